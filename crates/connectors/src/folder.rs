//! Lists the files in a folder of this machine.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use crate::{
    File, InputError, confine,
    error::Result,
    file::{Layout, Revision, Stamp},
    mount,
    names::{self, Entry},
    parallel,
};

/// So many files are looked at in one call to the mount.
const FILES_PER_CALL: usize = 32;

/// Whether there is anything at `path`.
pub(crate) fn exists(root: &Path, path: &str) -> Result<bool> {
    mount::call(root, path, 0, |root, path| match confine::with(root.join(path), fs::metadata) {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(InputError::io(path, error)),
    })
}

/// The file at `path`, or the data files of that folder, by name.
pub(crate) fn list(root: &Path, path: &str) -> Result<Vec<File>> {
    let entries = match entries(root, path)? {
        Ok(entries) => entries,
        Err(error) if error.kind() == ErrorKind::NotADirectory => {
            return describe_all(root, path, vec![(path.into(), names::layout_of_single(path)?)]);
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Err(InputError::missing(path, format!("does not exist in {}", root.display())));
        }
        Err(error) => return Err(InputError::io(path, error)),
    };
    let files = names::data_files(path, entries)?;
    let groups = Vec::from_iter(files.chunks(FILES_PER_CALL));
    let described = parallel::map(&groups, 256 / FILES_PER_CALL, |files| describe_all(root, path, files.to_vec()));
    Ok(described.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

/// The names in a folder, which need not exist.
pub(crate) fn names_in(root: &Path, path: &str) -> Result<Vec<String>> {
    match entries(root, path)? {
        Ok(entries) => Ok(entries.into_iter().map(|entry| entry.name).collect()),
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(Vec::new()),
        Err(error) => Err(InputError::io(path, error)),
    }
}

/// The error for a pinned file that is not there. A mount point with nothing mounted on it is empty or absent, so the
/// file counts as removed only if the nearest folder above it has other things in it.
pub(crate) fn absence(root: &Path, path: &str) -> InputError {
    let has_entries = |folder: PathBuf| Ok(fs::read_dir(folder)?.next().is_some());
    let nearest = Path::new(path).ancestors().skip(1).find_map(|it| confine::with(root.join(it), has_entries).ok());
    match nearest {
        Some(true) => InputError::changed(path, 0, format!("it is no longer in {}", root.display())),
        _ => InputError::missing(path, format!("is not in {}, nor is anything else; is it mounted?", root.display())),
    }
}

/// The outer error is that of a mount that hangs.
fn entries(root: &Path, path: &str) -> Result<io::Result<Vec<Entry>>> {
    mount::call(root, path, 0, |root, path| Ok(confine::with(root.join(path), entries_in)))
}

fn entries_in(folder: PathBuf) -> io::Result<Vec<Entry>> {
    let entry = |entry: io::Result<fs::DirEntry>| {
        let entry = entry?;
        let kind = entry.file_type()?;
        let is_folder = kind.is_dir() || (kind.is_symlink() && entry.path().is_dir());
        Ok(Entry { name: entry.file_name().to_string_lossy().into_owned(), is_folder })
    };
    fs::read_dir(folder)?.map(entry).collect()
}

fn describe_all(root: &Path, path: &str, files: Vec<(String, Layout)>) -> Result<Vec<File>> {
    mount::call(root, path, 0, |root, _| {
        files.into_iter().map(|(file, layout)| describe(root, &file, layout)).collect()
    })
}

fn describe(root: &Path, path: &str, layout: Layout) -> Result<File> {
    // Opening a file makes NFS ask its server, where `stat` may answer from a cache. Opening a pipe would block.
    let look = |file: PathBuf| fs::metadata(&file)?.is_file().then(|| fs::File::open(file)?.metadata()).transpose();
    let metadata = confine::with(root.join(path), look).map_err(|error| InputError::io(path, error))?;
    let metadata = metadata.ok_or_else(|| InputError::path(path, "is not a regular file"))?;
    Ok(File { path: path.into(), bytes: metadata.len(), revision: Revision::Listed(Stamp::of(&metadata)), layout })
}
