//! Tells a file that has been removed from one whose mount is missing.
//!
//! A mount point with nothing mounted on it may be absent or empty, or hold anything at all. So only something that is
//! known to belong in a folder shows that it is the right one.

use std::{
    fs,
    io::ErrorKind,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use crate::confine;

/// The kernel follows no longer chain of links.
const MAX_LINKS: usize = 41;

/// Whether `file` is not there, although its folder still holds one of the `neighbours` that it had.
pub(super) fn is_removed(file: &Path, mut neighbours: impl Iterator<Item = PathBuf>) -> bool {
    folder_that_lacks(file).is_some_and(|folder| neighbours.any(|neighbour| holds(&folder, &neighbour)))
}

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

/// Whether `file` exists, and the way to it leads through a name in the real `folder`. Another mount on that name shows
/// nothing, as it may lie on a bare mount point.
fn holds(folder: &Path, file: &Path) -> bool {
    let Some(place) = real(file) else { return false };
    let device = |path: &Path| fs::symlink_metadata(path).ok().map(|metadata| metadata.dev());
    let is_inside = |name: &Path| name.parent().and_then(real).is_some_and(|parent| parent == folder);
    file.ancestors().chain(place.ancestors()).any(|name| is_inside(name) && device(name) == device(folder))
}

fn real(path: &Path) -> Option<PathBuf> {
    confine::with(path.to_owned(), fs::canonicalize).ok()
}
