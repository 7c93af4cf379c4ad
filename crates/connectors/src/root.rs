//! Data roots, as a user writes them.

use std::time::Duration;

use crate::{InputError, InputSpec, error::Result, source};

/// Whether the root is a folder, of which each machine may have its own view. It is an error if it is no data root, or
/// not one that this process may read.
pub fn is_folder(root: &str) -> Result<bool, InputError> {
    Ok(source::open(root)?.store().is_some_and(|store| !store.is_remote()))
}

/// Where links lead the table at `path`, and its log.
pub fn places_of_table(root: &str, path: &str) -> Result<Vec<String>, InputError> {
    let source = source::open(root)?;
    let Some(store) = source.store() else { return Ok(Vec::new()) };
    let table = inside(path)?;
    let parts = [source::join(&table, source::delta::LOG), source::join(&table, "metadata"), table];
    Ok(store.real_places(path, &parts.map(|part| crate::File::logged(part, 0, false)))?.into_iter().flatten().collect())
}

/// Whether one machine's listing of an input may be wrong, so that others must confirm it.
pub fn needs_confirmation(root: &str, spec: &InputSpec) -> bool {
    spec.service.is_none() && is_folder(root) == Ok(true)
}

/// Whether a data root is in an object store, where every read waits for a network.
pub fn is_bucket(root: &str) -> bool {
    root.contains("://")
}

/// How long to wait before looking again for a stream's batch. In a bucket each look is paid for, and holds up a
/// thread.
pub fn poll_gap(root: &str) -> Duration {
    Duration::from_millis(if is_bucket(root) { 250 } else { 20 })
}

/// Whether a look at the data root meets no transient error. See [`InputError::is_transient`].
pub fn answers(root: &str) -> bool {
    let Ok(source) = source::open(root) else { return true };
    !source.store().is_some_and(|store| store.exists("_SUCCESS").is_err_and(|error| error.is_transient()))
}

/// A data root as workers need it: a folder is made absolute, and other kinds stay as they are. A folder need not
/// exist on this machine, which may be only a client.
pub fn resolve_root(root: &str) -> Result<String, InputError> {
    if !is_folder(root)? {
        return Ok(root.into());
    }
    let absolute = std::path::absolute(root).map_err(|error| InputError::io(root, error))?;
    let text = absolute.to_str().ok_or_else(|| InputError::path(root, "is in a folder whose name is not UTF-8"))?;
    Ok(if text == "/" { text } else { text.trim_end_matches('/') }.into())
}

/// A workflow's path without `.` and spare slashes. It may not lead out of the root, though a symbolic link that the
/// root's owner put there may, as far as `confine` lets it.
pub(crate) fn inside(path: &str) -> Result<String> {
    if path.starts_with('/') || path.contains("://") || path.split('/').any(|part| part == "..") {
        return Err(InputError::path(path, "leads out of the data root; give a path relative to it, without `..`"));
    }
    Ok(path.split('/').filter(|part| !matches!(*part, "" | ".")).collect::<Vec<_>>().join("/"))
}
