//! The places where files are kept. A store knows names and bytes, and nothing of formats or rows.

pub(crate) mod copy;
pub(crate) mod folder;
mod open_file;
pub(crate) mod s3;

use std::ops::Range;

use baton_digest::Digest;
use bytes::Bytes;

pub(crate) use self::{
    open_file::{OpenFile, TAIL_BYTES},
    s3::Pending,
};
use crate::{File, InputError, by_column::BlockColumns, error::Result, file::Revision};

/// How many requests to a remote store are in flight for one listing or one survey.
pub(crate) const REQUESTS_AT_ONCE: usize = 128;

/// What is to be pinned of a file whose columns are stored apart.
pub(crate) struct Coverage {
    pub footer: Range<u64>,
    /// Of the footer as it was read for this.
    pub footer_digest: Digest,
    /// For each column that may be read, what its reader may touch.
    pub columns: Vec<(String, Vec<Range<u64>>)>,
    pub block_columns: Vec<BlockColumns>,
}

impl Coverage {
    pub fn ranges(&self) -> impl Iterator<Item = &Range<u64>> {
        self.columns.iter().flat_map(|(_, ranges)| ranges).chain([&self.footer])
    }
}

/// A data root that has files. Paths are relative to it, and have been checked not to lead out of it.
pub(crate) trait Store: Send + Sync {
    /// Whether it is a service, which all machines see alike and where each request waits. Otherwise it is a file
    /// system, of which each machine may have a view of its own.
    fn is_remote(&self) -> bool;

    /// What a [location](Store::locations) is relative to, with a slash at its end.
    fn top(&self) -> String {
        "/".into()
    }

    /// What is at `path`. It is an error if there is nothing.
    fn find(&self, path: &str) -> Result<Found>;

    /// Describes each of the `files` of the folder `path`, in order.
    fn stat(&self, path: &str, files: &[String]) -> Result<Vec<Stat>>;

    /// Describes each of the `files` that a bucket has, in order. They may be anywhere, and nothing is listed.
    fn stat_objects(&self, files: &[String]) -> Result<Vec<Option<Stat>>> {
        Ok(files.iter().map(|_| None).collect())
    }

    /// The files in the folder `path`, as one listing shows them: with their ETags in a bucket, and otherwise as [`File::logged`].
    fn log_files(&self, path: &str) -> Result<Vec<File>>;

    /// Whether there is a file at `path`.
    fn exists(&self, path: &str) -> Result<bool>;

    /// What tells the folder at `path` from its copies, and stays the same while files come and go in it.
    fn folder_id(&self, _path: &str) -> Option<u128> {
        None
    }

    /// [`File::real_place`], for the files of the folder `path`.
    fn real_place(&self, _path: &str) -> Result<Option<String>> {
        Ok(None)
    }

    /// Where each of the `files` of the table at `path` is, if a link leads to it. None is opened, and none need exist.
    fn real_places(&self, _path: &str, files: &[File]) -> Result<Vec<Option<String>>> {
        Ok(vec![None; files.len()])
    }

    /// Where the folder `path` is in the whole file system or bucket, without a slash at either end: as it is named, and
    /// as it really is if that differs.
    fn locations(&self, path: &str) -> Result<Vec<String>>;

    /// Whether the folder at such a `location` holds a name that `is_wanted`, or else any name. It is an error if that
    /// cannot be told, unless the folder is closed to this worker and outside the data root, or outside the prefix that its
    /// credentials are for. An error names `path`, for whose sake it is looked at.
    fn has_name_at(&self, path: &str, location: &str, is_wanted: Option<fn(&str) -> bool>) -> Result<bool>;

    /// Pins files that [need it](File::needs_digest) to their contents: all of each, unless it has a coverage.
    fn digest(&self, files: &[(File, Option<Coverage>)], _block_bytes: u64) -> Result<Vec<File>> {
        files.iter().map(|(file, _)| Err(listed_elsewhere(file))).collect()
    }

    /// Opens a few such files. Nothing checks what is read from them, so that must not become rows.
    fn open_listed(&self, files: &[File]) -> Result<Vec<OpenFile>> {
        files.iter().map(|file| Err(listed_elsewhere(file))).collect()
    }

    /// Opens a pinned file, and reads its `tail`.
    fn open(&self, file: &File, tail: Range<u64>) -> Result<(Box<dyn Handle>, Bytes)>;
}

/// Why the folder at `location` must be listed, as the rest of a sentence.
fn may_be_a_log(location: &str) -> String {
    let last = location.rmatch_indices('/').nth(1).map_or(location, |(at, _)| &location[at + 1..]);
    format!("may be part of a table, as `{last}/` cannot be listed")
}

fn listed_elsewhere(file: &File) -> InputError {
    InputError::path(&file.path, "was listed in a folder")
}

/// A file that a store has open. A read gives the pinned bytes or an error, and never other bytes.
pub(crate) trait Handle: Send + Sync {
    /// The range lies within the file.
    fn read(&self, range: Range<u64>) -> Result<Bytes>;

    /// Whether a read waits for a network, so that it pays to [`Handle::request`] bytes ahead.
    fn is_remote(&self) -> bool {
        false
    }

    /// Begins a read, if the file is remote.
    fn request(&self, _range: Range<u64>) -> Option<Pending> {
        None
    }

    /// Reading this much more costs about as much as another read.
    fn gap_bytes(&self) -> u64 {
        256 << 10
    }
}

pub(crate) enum Found {
    File(Stat),
    /// With every name in it, hidden or not.
    Folder(Vec<Entry>),
}

/// A name in a folder. A symbolic link counts as what it leads to.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    pub name: String,
    pub is_folder: bool,
    /// Why it could never be read as a data file, as the rest of a sentence.
    pub flaw: Option<&'static str>,
}

/// What a listing says about a file.
pub(crate) struct Stat {
    pub bytes: u64,
    pub revision: Revision,
    /// See [`File::real_place`].
    pub real_place: Option<String>,
}
