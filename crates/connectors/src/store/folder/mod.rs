//! Files in a folder that every worker sees at the same path. They are pinned by digests of their contents.

mod absence;
mod digests;
mod links;
mod listed_file;
mod local_file;
mod mount;

use std::{
    fs,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Component, Path, PathBuf},
};

use bytes::Bytes;

pub(crate) use self::digests::{ByColumn, DIGEST_BYTES, Digests};
use self::local_file::LocalFile;
pub use self::{digests::block_bytes, mount::watch_mounts};
use super::{Coverage, Entry, Found, Handle, OpenFile, Stat, Store, may_be_a_log};
use crate::{
    File, InputError, confine,
    error::Result,
    file::{Revision, Stamp, fingerprint},
    listing, parallel,
    source::join,
};

/// So many files are opened in one call to the mount, or so many looked at.
const FILES_PER_CALL: usize = 32;
const NAMES_PER_CALL: usize = 256;

pub(crate) struct Folder(PathBuf);

impl Folder {
    /// Knows any data root that is not a URL.
    pub fn parse(root: &str) -> Option<Self> {
        (!root.contains("://")).then(|| Self(root.into()))
    }
}

impl Store for Folder {
    fn is_remote(&self) -> bool {
        false
    }

    fn find(&self, path: &str) -> Result<Found> {
        match entries(&self.0, path)? {
            Ok(entries) => Ok(Found::Folder(entries)),
            Err(error) if error.kind() == ErrorKind::NotADirectory => {
                mount::call(&self.0, path, 0, stat).map(Found::File)
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(InputError::missing(path, format!("does not exist in {}", self.0.display())))
            }
            Err(error) => Err(InputError::io(path, error)),
        }
    }

    fn stat(&self, path: &str, files: &[String]) -> Result<Vec<Stat>> {
        let groups = Vec::from_iter(files.chunks(NAMES_PER_CALL));
        let stats = parallel::map(&groups, 1, |files| {
            let files = files.to_vec();
            mount::call(&self.0, path, 0, move |root, path| stat_all(root, path, &files))
        });
        Ok(stats.into_iter().collect::<Result<Vec<Vec<_>>>>()?.into_iter().flatten().collect())
    }

    fn log_files(&self, path: &str) -> Result<Vec<File>> {
        let entries = entries(&self.0, path)?.map_err(|error| InputError::io(path, error))?;
        listing::check(path, &entries)?;
        let mut sizes = Vec::new();
        for entries in entries.chunks(NAMES_PER_CALL) {
            let names = Vec::from_iter(entries.iter().filter(|entry| !entry.is_folder).map(|entry| entry.name.clone()));
            let look = move |root: &Path, path: &str| {
                let size = |name: String| match confine::with(root.join(path).join(&name), fs::metadata) {
                    // A writer's temporary file.
                    Err(error) if error.kind() == ErrorKind::NotFound => None,
                    found => Some(found.map(|file| (name, file.len())).map_err(|error| InputError::io(path, error))),
                };
                names.into_iter().filter_map(size).collect::<Result<Vec<_>>>()
            };
            sizes.extend(mount::call(&self.0, path, 0, look)?);
        }
        Ok(sizes.into_iter().map(|(name, bytes)| File::logged(join(path, &name), bytes, false)).collect())
    }

    fn exists(&self, path: &str) -> Result<bool> {
        mount::call(&self.0, path, 0, |root, path| match confine::with(root.join(path), fs::metadata) {
            Ok(_) => Ok(true),
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(false),
            Err(error) => Err(InputError::io(path, error)),
        })
    }

    fn folder_id(&self, path: &str) -> Option<u128> {
        // The id becomes part of a submission, and a simulation must repeat itself although its folders are made anew.
        if mount::are_simulated() {
            return Some(fingerprint(self.0.join(path)));
        }
        let look = |root: &Path, path: &str| Ok(confine::with(root.join(path), fs::metadata).ok());
        let folder = mount::call(&self.0, path, 0, look).ok()??;
        Some(fingerprint((folder.ino(), folder.created().ok())))
    }

    fn real_place(&self, path: &str) -> Result<Option<String>> {
        let real = self.locations(path)?.pop().map(|location| format!("/{location}"));
        Ok(real.filter(|real| Path::new(real) != self.0.join(path)))
    }

    fn real_places(&self, path: &str, files: &[File]) -> Result<Vec<Option<String>>> {
        let places = parallel::map(&Vec::from_iter(files.chunks(NAMES_PER_CALL)), 1, |files| {
            let files = Vec::from_iter(files.iter().map(|file| file.path.clone()));
            mount::call(&self.0, path, 0, move |root, path| links::real_places(root, path, &files))
        });
        Ok(places.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }

    fn locations(&self, path: &str) -> Result<Vec<String>> {
        mount::call(&self.0, path, 0, |root, path| {
            let named = std::path::absolute(root.join(path));
            // A name with `..` leads out of some of the folders that it mentions.
            let leads_out = root.components().any(|part| part == Component::ParentDir);
            let both = (!leads_out).then_some(named).into_iter().chain([fs::canonicalize(root.join(path))]);
            let text = |location: PathBuf| location.to_string_lossy().trim_matches('/').to_owned();
            let locations = both.map(|location| location.map(text)).collect::<io::Result<Vec<_>>>();
            let mut locations = locations.map_err(|error| InputError::io(path, error))?;
            locations.dedup();
            Ok(locations)
        })
    }

    fn has_name_at(&self, path: &str, location: &str, is_wanted: Option<fn(&str) -> bool>) -> Result<bool> {
        use ErrorKind::*;
        let (folder, doubt) = (Path::new("/").join(location), may_be_a_log(location));
        mount::call(&self.0, path, 0, move |root, path| {
            // A table may begin above the allowed roots. But a link must not tell of what else is outside them.
            let entries = fs::symlink_metadata(&folder).and_then(|found| match found.is_symlink() {
                true => confine::with(folder.clone(), entries_in),
                false => entries_in(folder.clone()),
            });
            match entries {
                Ok(entries) => Ok(entries.iter().any(|entry| is_wanted.is_none_or(|is_wanted| is_wanted(&entry.name)))),
                Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
                Err(error) if error.kind() == PermissionDenied => {
                    let mut roots = [std::path::absolute(root), fs::canonicalize(root)].into_iter().flatten();
                    match is_wanted {
                        // Its own name is evidence enough.
                        None => Ok(true),
                        Some(_) if roots.any(|root| folder.starts_with(root)) => {
                            Err(InputError::path(path, format!("{doubt}; let the workers list it, or rename it")))
                        }
                        Some(_) => Ok(false),
                    }
                }
                Err(error) => Err(InputError::io(path, error)),
            }
        })
    }

    fn digest(&self, files: &[(File, Option<Coverage>)], block_bytes: u64) -> Result<Vec<File>> {
        digests::digest(&self.0, files, block_bytes)
    }

    fn open_listed(&self, files: &[File]) -> Result<Vec<OpenFile>> {
        listed_file::open(&self.0, files)
    }

    fn open(&self, file: &File, tail: Range<u64>) -> Result<(Box<dyn Handle>, Bytes)> {
        let local = LocalFile::open(&self.0, file)?;
        let tail = local.read_tail(tail.start)?;
        Ok((Box::new(local), tail))
    }
}

/// Does `work`, which looks at `path` and perhaps at more. If `root` is a folder, one helper thread is woken for all of
/// its calls to the mount. Each of those still has a time limit of its own.
pub(crate) fn on_one_helper<T: Send + 'static>(
    root: &str,
    path: &str,
    work: impl FnOnce(&str, &str) -> Result<T> + Send + 'static,
) -> Result<T> {
    if !crate::is_folder(root)? {
        return work(root, path);
    }
    let name = root.to_owned();
    mount::call(Path::new(root), path, 0, move |_, path| work(&name, path))
}

/// The outer error is that of a mount that hangs.
fn entries(root: &Path, path: &str) -> Result<io::Result<Vec<Entry>>> {
    mount::call(root, path, 0, |root, path| Ok(confine::with(root.join(path), entries_in)))
}

/// It stops once there are more than [`listing::check`] lets pass.
fn entries_in(folder: PathBuf) -> io::Result<Vec<Entry>> {
    let entry = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let kind = entry.file_type()?;
        let is_folder = kind.is_dir() || (kind.is_symlink() && entry.path().is_dir());
        let flaw = match entry.file_name().to_str() {
            None => Some("has a name that is not UTF-8; rename it"),
            Some(_) if kind.is_symlink() && absence::is_dangling(&entry.path()) => {
                Some("is a link to a file that does not exist")
            }
            Some(_) => None,
        };
        Ok(Entry { name: entry.file_name().to_string_lossy().into_owned(), is_folder, flaw })
    };
    let mut bytes = 0;
    let is_needed = |entry: &io::Result<Entry>| {
        let before = bytes;
        bytes += entry.as_ref().map_or(0, listing::entry_bytes);
        !listing::is_too_large(before)
    };
    fs::read_dir(folder)?.map(entry).take_while(is_needed).collect()
}

fn stat(root: &Path, path: &str) -> Result<Stat> {
    // Opening a file makes NFS ask its server, where `stat` may answer from a cache. Opening a pipe would block.
    let open = |file: &Path| Ok((fs::File::open(file)?.metadata()?, fs::canonicalize(file)?));
    let look = |file: PathBuf| fs::metadata(&file)?.is_file().then(|| open(&file)).transpose();
    let found = confine::with(root.join(path), look).map_err(|error| InputError::io(path, error))?;
    let (metadata, real) = found.ok_or_else(|| InputError::path(path, "is not a regular file"))?;
    let real_place = (real != root.join(path)).then(|| real.to_string_lossy().into());
    Ok(Stat { bytes: metadata.len(), revision: Revision::Listed(Stamp::of(&metadata)), real_place })
}

/// Of some `files` in the folder `path`. Most machines do this for every file, so one that is no link takes one system call.
fn stat_all(root: &Path, path: &str, files: &[String]) -> Result<Vec<Stat>> {
    let look = |folder: PathBuf| {
        let real = fs::canonicalize(&folder)?;
        let real_place = (real != root.join(path)).then(|| real.to_string_lossy().into_owned());
        let of_file = |file: &String| match fs::symlink_metadata(folder.join(file.rsplit('/').next().unwrap_or(file))) {
            Ok(it) if it.is_file() => {
                Ok(Stat { bytes: it.len(), revision: Revision::Listed(Stamp::of(&it)), real_place: real_place.clone() })
            }
            _ => stat(root, file),
        };
        Ok(files.iter().map(of_file).collect())
    };
    confine::with(root.join(path), look).map_err(|error| InputError::io(path, error))?
}
