//! Files in a folder of this machine: listing them, and reading them only while they are as they were pinned.
//!
//! A file counts as unchanged if its size and modification time are the pinned ones, before and after it is read.
//!
//! On a fleet each machine may instead hold a copy of its own, with another modification time. A copy is accepted if
//! this is not the machine that pinned the file, the copy has not been touched since the pin, and its size and its end
//! match. So a change is still an error. That the copies were equal to begin with is checked only that far.

use std::{
    fs::{self, Metadata},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::LazyLock,
    time::UNIX_EPOCH,
};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    File, InputError, confine,
    error::Result,
    file::{Layout, Revision, Witness},
    names,
};

/// Tells this machine from others.
static MACHINE: LazyLock<u64> = LazyLock::new(|| {
    let mut name = [0_u8; 256];
    // SAFETY: it writes no more than the length that it is given.
    unsafe { libc::gethostname(name.as_mut_ptr().cast(), name.len()) };
    xxh3_64(&[&name[..], &fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default()].concat())
});

/// Whether the writer of a stream's batch has finished it.
pub(crate) fn is_complete(root: &Path, folder: &str) -> Result<bool> {
    match confine::with(root.join(folder).join("_SUCCESS"), fs::metadata) {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(InputError::io(folder, error)),
    }
}

/// The file at `path`, or the data files directly in that folder, by name.
pub(crate) fn list(root: &Path, path: &str) -> Result<Vec<File>> {
    let witness = Witness { machine: *MACHINE, time_ns: UNIX_EPOCH.elapsed().map_or(0, |time| time.as_nanos() as i64) };
    let names = match confine::with(root.join(path), names_in) {
        Ok(names) => names,
        Err(error) if error.kind() == ErrorKind::NotADirectory => {
            return Ok(vec![describe(root, path.into(), names::layout_of_single(path)?, witness)?]);
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Err(InputError::path(path, format!("does not exist in {}", root.display())));
        }
        Err(error) => return Err(InputError::io(path, error)),
    };
    let files = names::data_files(path, names)?;
    files.into_iter().map(|(file, layout)| describe(root, file, layout, witness)).collect()
}

fn names_in(folder: PathBuf) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn describe(root: &Path, path: String, layout: Layout, witness: Witness) -> Result<File> {
    let metadata = confine::with(root.join(&path), fs::metadata).map_err(|error| InputError::io(&path, error))?;
    if !metadata.is_file() {
        return Err(InputError::path(&path, "is not a file; folders inside an input's folder are not read"));
    }
    let revision = Revision::Modified(modified_ns(&metadata));
    Ok(File { path, bytes: metadata.len(), revision, tail_hash: None, layout, witness })
}

fn modified_ns(metadata: &Metadata) -> i64 {
    metadata.mtime().wrapping_mul(1_000_000_000).wrapping_add(metadata.mtime_nsec())
}

/// A pinned file, open for reading.
pub(crate) struct LocalFile {
    path: String,
    bytes: u64,
    modified_ns: i64,
    handle: fs::File,
}

impl LocalFile {
    /// Opens a file, if it is still as it was pinned.
    pub fn open(root: &Path, file: &File) -> Result<Self> {
        let path = &file.path;
        let handle = confine::with(root.join(path), fs::File::open).map_err(|error| match error.kind() {
            ErrorKind::NotFound => InputError::changed(path, format!("it is no longer in {}", root.display())),
            _ => InputError::io(path, error),
        })?;
        let metadata = handle.metadata().map_err(|error| InputError::io(path, error))?;
        let (bytes, modified_ns) = (metadata.len(), modified_ns(&metadata));
        if bytes != file.bytes {
            return Err(InputError::changed(path, format!("it had {} bytes, and now has {bytes}", file.bytes)));
        }
        // Unlike the modification time, the time of the last change of any kind cannot be set back.
        let touched_ns = metadata.ctime().saturating_mul(1_000_000_000).saturating_add(metadata.ctime_nsec());
        let is_untouched_copy = file.witness.machine != *MACHINE && touched_ns < file.witness.time_ns;
        if Revision::Modified(modified_ns) != file.revision && !is_untouched_copy {
            return Err(InputError::changed(path, "it has been written again"));
        }
        Ok(Self { path: path.clone(), bytes, modified_ns, handle })
    }

    pub fn read(&self, offset: u64, length: u64) -> Result<Bytes> {
        let mut buffer = vec![0; length as usize];
        self.handle.read_exact_at(&mut buffer, offset).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => InputError::changed(&self.path, "it was cut short while it was being read"),
            _ => InputError::io(&self.path, error),
        })?;
        Ok(buffer.into())
    }

    /// Checks that nothing has written to the file since it was opened.
    pub fn check_unchanged(&self) -> Result<()> {
        let metadata = self.handle.metadata().map_err(|error| InputError::io(&self.path, error))?;
        if (metadata.len(), modified_ns(&metadata)) != (self.bytes, self.modified_ns) {
            return Err(InputError::changed(&self.path, "it was written to while it was being read"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::{OpenFile, Storage};

    /// A file as another machine pinned its own copy, `later_ns` after this one was made.
    fn pinned_elsewhere(root: &Path, contents: &str, later_ns: i64) -> File {
        fs::write(root.join("a.csv"), "a\n1\n").unwrap();
        let mut file = list(root, "a.csv").unwrap().remove(0);
        let written_ns = modified_ns(&fs::metadata(root.join("a.csv")).unwrap());
        file.witness = Witness { machine: !*MACHINE, time_ns: written_ns + later_ns };
        file.revision = Revision::Modified(written_ns - 5);
        file.tail_hash = Some(xxh3_64(contents.as_bytes()));
        file
    }

    #[test]
    fn another_machines_copy_is_read_only_if_it_is_alike_and_older_than_the_pin() {
        let root = tempfile::tempdir().unwrap();
        let storage = Storage::Folder(root.path().into());
        let opens = |contents, later_ns| OpenFile::open(&storage, &pinned_elsewhere(root.path(), contents, later_ns));
        assert!(opens("a\n1\n", 1_000_000_000).is_ok());
        assert!(matches!(opens("a\n2\n", 1_000_000_000), Err(InputError::Changed { .. })));
        assert!(matches!(opens("a\n1\n", -1), Err(InputError::Changed { .. })));
    }
}
