//! What can go wrong with an input.

use std::{fmt::Display, io};

use serde::{Deserialize, Serialize};

/// An input cannot be read. Paths are relative to the data root.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
pub enum InputError {
    /// The data root or a path in it is wrong, or does not hold what it should.
    #[error("`{path}` {problem}")]
    Path {
        /// The root or path.
        path: String,
        /// What is wrong with it, as the rest of a sentence.
        problem: String,
    },
    /// This machine sees nothing there. Its mount may be missing, so that says nothing certain about the data.
    #[error("`{path}` {problem}")]
    Missing {
        /// The file or folder.
        path: String,
        /// What is missing, as the rest of a sentence.
        problem: String,
    },
    /// A file is not as it was when it was pinned.
    #[error("`{path}` has changed since it became part of the run: {how}")]
    Changed {
        /// The file.
        path: String,
        /// Where in it.
        offset: u64,
        /// What gave it away.
        how: String,
    },
    /// A file is not valid in its format.
    #[error("`{path}` is damaged: {cause}")]
    Damaged {
        /// The file.
        path: String,
        /// What the decoder found.
        cause: String,
    },
    /// Decoding a file has reached a limit. Whether the file is valid is not known, so this must not fail a run.
    #[error("decoding `{path}` {cause}")]
    TooCostly {
        /// The file.
        path: String,
        /// What happened, as the rest of a sentence.
        cause: String,
    },
    /// A file may be valid, but its schema is one that no run can use.
    #[error("`{path}` {problem}")]
    Unsupported {
        /// The file.
        path: String,
        /// What is wrong with it, as the rest of a sentence.
        problem: String,
    },
    /// A file's columns are not those of its input.
    #[error("`{path}` has other columns than the rest of its input: {difference}")]
    Columns {
        /// The file.
        path: String,
        /// The first difference.
        difference: String,
    },
    /// A file that has had no survey cannot be read as its input says.
    #[error("{message}")]
    Misfit {
        /// The file.
        path: String,
        /// It names the file, the cell and the options to give.
        message: String,
    },
    /// An object store refused. In mid-run that counts as transient: credentials expire, and are replaced.
    #[error("cannot read `{path}`: {cause}")]
    Denied {
        /// The object or folder.
        path: String,
        /// The store's answer, and what to do about it.
        cause: String,
    },
    /// The operating system refused, or an object store did not answer.
    #[error("cannot read `{path}`: {cause}")]
    Io {
        /// The file or folder.
        path: String,
        /// The system's message.
        cause: String,
        /// See [`InputError::is_transient`].
        transient: bool,
    },
    /// A file and its partition's folder disagree. It is in no message, as it needs no second opinion.
    #[error(
        "`{path}` has other values in `{column}` than its folder's name; rename the folders to read the files' values, \
         or declare `{column}` under `columns` as VARCHAR to read the folders'"
    )]
    Shadowed {
        /// The file.
        path: String,
        /// Its name is in the path.
        column: String,
    },
}

impl InputError {
    /// Whether this is the machine's fault and not the data's, so that trying again, or elsewhere, may work.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Io { transient: true, .. } | Self::Denied { .. })
    }

    /// Whether this machine could not look at the data. Otherwise it has looked, and found something wrong with its copy.
    pub fn is_local(&self) -> bool {
        matches!(self, Self::Missing { .. } | Self::Io { .. } | Self::Denied { .. })
    }

    /// Whether this machine has looked, and the data is not there or not open to it. Trying again will not change that.
    pub fn is_out_of_sight(&self) -> bool {
        self.is_local() && !self.is_transient()
    }

    /// The error without anything that was read from the file. A decoder may quote any value, and a CSV file without a
    /// header has a row of data for its columns' names.
    pub fn summary(&self) -> String {
        match self {
            Self::Path { path, .. } | Self::Unsupported { path, .. } => format!("`{path}` cannot be used as an input"),
            Self::Damaged { path, .. } => format!("`{path}` is damaged"),
            Self::Misfit { path, .. } => format!("`{path}` has a value that does not fit its column"),
            Self::Columns { path, .. } => format!("`{path}` has other columns than the rest of its input"),
            Self::TooCostly { .. }
            | Self::Shadowed { .. }
            | Self::Missing { .. }
            | Self::Changed { .. }
            | Self::Denied { .. }
            | Self::Io { .. } => self.to_string(),
        }
    }

    /// The input is changing, or its copies disagree. It may be in order a moment later.
    pub fn unsettled(path: &str, cause: impl Display) -> Self {
        Self::Io { path: path.into(), cause: cause.to_string(), transient: true }
    }

    pub(crate) fn missing(path: &str, problem: impl Display) -> Self {
        Self::Missing { path: path.into(), problem: problem.to_string() }
    }

    pub(crate) fn path(path: &str, problem: impl Display) -> Self {
        Self::Path { path: path.into(), problem: problem.to_string() }
    }

    pub(crate) fn changed(path: &str, offset: u64, how: impl Display) -> Self {
        Self::Changed { path: path.into(), offset, how: how.to_string() }
    }

    pub(crate) fn damaged(path: &str, cause: impl Display) -> Self {
        Self::Damaged { path: path.into(), cause: cause.to_string() }
    }

    pub(crate) fn left_out(path: &str) -> Self {
        Self::damaged(path, "it refers to bytes of a column that was left out of the run")
    }

    pub(crate) fn unsupported(path: &str, problem: impl Display) -> Self {
        Self::Unsupported { path: path.into(), problem: problem.to_string() }
    }

    pub(crate) fn columns(path: &str, difference: impl Display) -> Self {
        Self::Columns { path: path.into(), difference: difference.to_string() }
    }

    pub(crate) fn denied(path: &str, cause: impl Display) -> Self {
        Self::Denied { path: path.into(), cause: cause.to_string() }
    }

    pub(crate) fn io(path: &str, error: io::Error) -> Self {
        use libc::{EACCES, EINVAL, EISDIR, ELOOP, ENAMETOOLONG, ENOENT, ENOTDIR, EPERM};
        let transient = match error.raw_os_error() {
            // These come from how the files are laid out, as does a link that leads out of the allowed roots.
            Some(EINVAL | EISDIR | ELOOP | ENAMETOOLONG | ENOTDIR) | None => {
                return Self::path(path, format!("cannot be read: {error}"));
            }
            Some(EACCES | ENOENT | EPERM) => false,
            Some(_) => true,
        };
        Self::Io { path: path.into(), cause: error.to_string(), transient }
    }
}

pub(crate) type Result<T, E = InputError> = std::result::Result<T, E>;
