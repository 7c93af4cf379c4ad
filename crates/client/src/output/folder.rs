//! A folder whose contents are not trusted: others may have written them, and may be changing them now.
//!
//! It is held open, and whatever is in it is reached from that handle by a single name, never through a link. So
//! nothing outside it can be written or removed.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind, Read},
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::{Path, PathBuf},
};

use crate::Error;

pub struct Folder {
    handle: File,
    /// For messages only.
    path: PathBuf,
}

impl Folder {
    /// Opens or makes it. The user has named this path, so it may have links.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let handle = fs::create_dir_all(path).and_then(|()| File::open(path)).map_err(failed(path))?;
        Ok(Self { handle, path: path.to_owned() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Opens or makes a folder in this one.
    pub fn folder(&self, name: &str) -> Result<Self, Error> {
        let path = self.path.join(name);
        match fs::create_dir(self.entry(name)?) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(failed(&path)(error)),
            _ => self.existing(name)?.ok_or_else(|| failed(&path)(ErrorKind::NotFound.into())),
        }
    }

    /// Opens a folder in this one, if there is anything of that name.
    pub fn existing(&self, name: &str) -> Result<Option<Self>, Error> {
        let handle = self.open_entry(name, OpenOptions::new().read(true), libc::O_DIRECTORY)?;
        Ok(handle.map(|handle| Self { handle, path: self.path.join(name) }))
    }

    /// The names in it. One that is not text is given with U+FFFD, and cannot be opened.
    pub fn names(&self) -> Result<Vec<String>, Error> {
        let entries = fs::read_dir(self.pinned()).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let names = entries.map_err(failed(&self.path))?.into_iter().map(|entry| entry.file_name());
        Ok(names.map(|name| name.to_string_lossy().into_owned()).collect())
    }

    /// Whether `name` is a file whose name `counts`, or a folder with such a file at any depth. A link is a file.
    pub fn has_files_in(&self, name: &str, counts: fn(&str) -> bool) -> Result<bool, Error> {
        fn has_files(path: &Path, counts: fn(&str) -> bool) -> bool {
            if !path.symlink_metadata().is_ok_and(|it| it.is_dir()) {
                return counts(&path.file_name().unwrap_or_default().to_string_lossy());
            }
            fs::read_dir(path).into_iter().flatten().flatten().any(|entry| has_files(&entry.path(), counts))
        }
        Ok(has_files(&self.entry(name)?, counts))
    }

    pub fn is_link_to_folder(&self, name: &str) -> Result<bool, Error> {
        self.entry(name).map(|entry| entry.is_symlink() && entry.is_dir())
    }

    /// Opens a file for reading, if it is there.
    pub fn file(&self, name: &str) -> Result<Option<File>, Error> {
        self.open_entry(name, OpenOptions::new().read(true), 0)
    }

    /// The contents of a small file, if it is there.
    pub fn read(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        const MAX_BYTES: u64 = 16 << 20;
        let Some(file) = self.file(name)? else { return Ok(None) };
        let mut contents = Vec::new();
        file.take(MAX_BYTES).read_to_end(&mut contents).map_err(failed(&self.path.join(name)))?;
        Ok(Some(contents))
    }

    /// Opens or makes a file that is only ever locked. It is not emptied, as it may be a hard link.
    pub fn lock_file(&self, name: &str) -> Result<File, Error> {
        let file = self.open_entry(name, OpenOptions::new().write(true).create(true), 0)?;
        file.ok_or_else(|| failed(&self.path)(ErrorKind::NotFound.into()))
    }

    /// Makes a file appear whole or not at all, also across a power cut. It is filled as `draft` in `drafts`.
    pub fn publish(
        &self,
        name: &str,
        (drafts, draft): (&Self, &str),
        fill: impl FnOnce(&File) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (draft, path) = (drafts.entry(draft)?, self.path.join(name));
        let (file, entry) = (File::create_new(&draft).map_err(failed(&path))?, self.entry(name)?);
        fill(&file)
            .and_then(|()| file.sync_data().and_then(|()| fs::rename(&draft, entry)).map_err(failed(&path)))
            .inspect_err(|_| drop(fs::remove_file(&draft)))
    }

    /// Removes a file, a link but not what it leads to, or a folder with all that is in it.
    pub fn remove(&self, name: &str) -> Result<(), Error> {
        let entry = self.entry(name)?;
        let is_folder = entry.symlink_metadata().is_ok_and(|it| it.is_dir());
        match if is_folder { fs::remove_dir_all(entry) } else { fs::remove_file(entry) } {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(failed(&self.path.join(name))(error)),
            _ => Ok(()),
        }
    }

    fn open_entry(&self, name: &str, options: &mut OpenOptions, flags: i32) -> Result<Option<File>, Error> {
        let (entry, path) = (self.entry(name)?, self.path.join(name));
        // A named pipe would otherwise block for ever.
        match options.custom_flags(flags | libc::O_NOFOLLOW | libc::O_NONBLOCK).open(&entry) {
            Ok(file) => Ok(Some(file)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(_) if entry.is_symlink() => {
                Err(Error::Output(format!("{} is a link; remove it, or choose another --out", path.display())))
            }
            Err(error) => Err(failed(&path)(error)),
        }
    }

    fn entry(&self, name: &str) -> Result<PathBuf, Error> {
        if !is_single_name(name) {
            return Err(Error::Output(format!("{name:?} cannot be a name in {}", self.path.display())));
        }
        Ok(self.pinned().join(name))
    }

    /// Leads to the folder that was opened, whatever has become of its path.
    fn pinned(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.handle.as_raw_fd()).into()
    }
}

pub fn is_single_name(name: &str) -> bool {
    !matches!(name, "" | "." | "..") && !name.contains(['/', '\0'])
}

pub fn failed(path: &Path) -> impl Fn(io::Error) -> Error {
    move |error| Error::Output(format!("cannot write {}: {error}", path.display()))
}
