//! Data roots. Each kind of storage is one variant of [`Root`].

use std::path::Path;

use baton_datagen::Spec;

use crate::{InputError, confine, error::Result, synthetic};

/// Where a run's inputs are.
pub(crate) enum Root<'a> {
    /// A folder that every worker sees at this path.
    Folder(&'a Path),
    /// `synthetic:claims=N,seed=S`: the claims tables, made up as they are read.
    Synthetic(Spec),
}

impl<'a> Root<'a> {
    pub fn parse(root: &'a str) -> Result<Self> {
        confine::check_root(root)?;
        if let Some(settings) = root.strip_prefix("synthetic:") {
            return synthetic::parse(settings).map(Root::Synthetic).ok_or_else(|| {
                InputError::path(root, "is not a synthetic data root; write it like `synthetic:claims=1000000,seed=1`")
            });
        }
        if root.contains("://") {
            return Err(InputError::path(root, "is a kind of data root that Baton cannot read yet; use a folder"));
        }
        Ok(Root::Folder(Path::new(root)))
    }
}

/// A data root as workers need it: a folder is made absolute, and other kinds stay as they are. A folder need not
/// exist on this machine, which may be only a client.
pub fn resolve_root(root: &str) -> Result<String, InputError> {
    let Root::Folder(folder) = Root::parse(root)? else { return Ok(root.into()) };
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
