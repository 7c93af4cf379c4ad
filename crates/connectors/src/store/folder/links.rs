//! Where symbolic links lead the files that a table's log names.

use std::{
    fs,
    path::{Path, PathBuf},
};

use crate::{InputError, error::Result};

/// See [`Store::real_places`](crate::store::Store::real_places). A file that is no link takes one system call.
pub(super) fn real_places(root: &Path, table: &str, files: &[String]) -> Result<Vec<Option<String>>> {
    let (named, mut places) = (Vec::from_iter(files.iter().map(|file| root.join(file))), Vec::new());
    for neighbours in named.chunk_by(|one, other| one.parent() == other.parent()) {
        let folder = resolve(neighbours[0].parent().unwrap_or(root), table)?;
        for file in neighbours {
            let real = match fs::symlink_metadata(file) {
                Ok(found) if found.is_file() => folder.join(file.file_name().unwrap_or_default()),
                _ => resolve(file, table)?,
            };
            places.push((real != *file).then(|| real.to_string_lossy().into()));
        }
    }
    Ok(places)
}

/// Follows the links in as much of `path` as can be seen. A file that will be pruned may be gone, or closed to this worker.
fn resolve(path: &Path, table: &str) -> Result<PathBuf> {
    for part in path.ancestors() {
        match fs::canonicalize(part).map_err(|error| InputError::io(table, error)) {
            Ok(real) => return Ok(real.iter().chain(path.iter().skip(part.iter().count())).collect()),
            Err(error) if error.is_transient() => return Err(error),
            Err(_) => {}
        }
    }
    Ok(path.into())
}
