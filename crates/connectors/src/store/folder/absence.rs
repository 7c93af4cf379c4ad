//! Tells a link that leads to nothing from one into a mount that is missing.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use crate::confine;

/// The kernel follows no longer chain of links.
const MAX_LINKS: usize = 41;

/// Whether a link certainly leads to nothing. Any other folder than its own may be a mount which this machine lacks.
pub(super) fn is_dangling(link: &Path) -> bool {
    folder_that_lacks(link).is_some_and(|folder| link.parent().and_then(real) == Some(folder))
}

/// Where `file` really should be, if that folder exists and the file does not. For a link, that is where it leads.
fn folder_that_lacks(file: &Path) -> Option<PathBuf> {
    fs::metadata(file).err().filter(|error| error.kind() == ErrorKind::NotFound)?;
    let beside = |name: &Path, target| Some(name.parent()?.join::<PathBuf>(target));
    let links = std::iter::successors(Some(file.to_owned()), |name| beside(name, fs::read_link(name).ok()?));
    real(links.take(MAX_LINKS).last()?.parent()?)
}

fn real(path: &Path) -> Option<PathBuf> {
    confine::with(path.to_owned(), fs::canonicalize).ok()
}
