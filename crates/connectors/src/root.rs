//! Data roots, as a user writes them.

use std::time::Duration;

use baton_datagen::Spec;

use crate::{InputError, confine, error::Result, s3, storage::Storage, synthetic};

/// Where a run's inputs are.
pub(crate) enum Root {
    /// A folder, or a prefix in a bucket.
    Files(Storage),
    /// `synthetic:claims=N,seed=S`: the claims tables, made up as they are read.
    Synthetic(Spec),
}

impl Root {
    pub fn parse(root: &str) -> Result<Self> {
        confine::check_root(root)?;
        if let Some(settings) = root.strip_prefix("synthetic:") {
            return synthetic::parse(settings).map(Root::Synthetic).ok_or_else(|| {
                InputError::path(root, "is not a synthetic data root; write it like `synthetic:claims=1000000,seed=1`")
            });
        }
        if let Some((scheme, location)) = root.split_once("://") {
            let prefix = s3::Prefix::parse(location).filter(|_| scheme == "s3");
            let unknown = || InputError::path(root, "is not a data root; give a folder, or s3://bucket/prefix");
            return prefix.map(|prefix| Root::Files(Storage::S3(prefix))).ok_or_else(unknown);
        }
        Ok(Root::Files(Storage::Folder(root.into())))
    }
}

/// Whether the root is a folder, of which each machine may have its own view. It is an error if it is no data root, or
/// not one that this process may read.
pub fn is_folder(root: &str) -> Result<bool, InputError> {
    Ok(matches!(Root::parse(root)?, Root::Files(Storage::Folder(_))))
}

/// How long to wait before looking again for a stream's batch. In S3 each look is paid for, and holds up a thread.
pub fn poll_gap(root: &str) -> Duration {
    Duration::from_millis(if root.starts_with("s3://") { 250 } else { 20 })
}

/// Whether a look at the data root meets none of the trouble that [`InputError::is_transient`] means.
pub fn answers(root: &str) -> bool {
    let Ok(Root::Files(storage)) = Root::parse(root) else { return true };
    !storage.is_complete("").is_err_and(|error| error.is_transient())
}

/// A data root as workers need it: a folder is made absolute, and other kinds stay as they are. A folder need not
/// exist on this machine, which may be only a client.
pub fn resolve_root(root: &str) -> Result<String, InputError> {
    let Root::Files(Storage::Folder(folder)) = Root::parse(root)? else { return Ok(root.into()) };
    let absolute = std::path::absolute(folder).map_err(|error| InputError::io(root, error))?;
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
