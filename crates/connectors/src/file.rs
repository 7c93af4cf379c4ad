//! What is known about a pinned file.

use std::{
    cmp::Ordering,
    hash::{Hash, Hasher},
};

use serde::{Deserialize, Serialize};

/// A file as it was when it was pinned. Two pins of an unchanged file are equal, though they serialise differently.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct File {
    /// Its path in the data root.
    pub path: String,
    /// Its size.
    pub bytes: u64,
    pub(crate) revision: Revision,
    /// A hash of its end, which in Parquet holds every column chunk's size and range of values. Files of a stream's
    /// batch are pinned unopened, and have none.
    pub(crate) tail_hash: Option<u64>,
    pub(crate) layout: Layout,
    pub(crate) witness: Witness,
}

impl File {
    /// Whether it is in a bucket. Then no row group is cut: each piece would ask for the header of every page before
    /// it.
    pub(crate) fn is_object(&self) -> bool {
        matches!(self.revision, Revision::Object { .. })
    }
}

/// What tells one write of a file from another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Revision {
    /// In a folder: when it was last written, in nanoseconds since 1970.
    Modified(i64),
    /// In a bucket: its ETag, and its version if the bucket keeps them.
    Object { tag: String, version: Option<String> },
}

/// A file's format, and where it is best cut.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Layout {
    /// It can be cut at any row, but most cheaply between row groups, if it is known how many there are.
    Parquet { row_groups: Option<u64> },
    /// It can be cut only at these offsets, where a record is known to begin.
    Csv { cuts: Vec<u64> },
    /// It can be cut at any row.
    Synthetic,
}

/// Who pinned a file, and when. This says nothing about the contents, so it takes no part in comparisons.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub machine: u64,
    pub time_ns: i64,
}

impl PartialEq for Witness {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Witness {}

impl PartialOrd for Witness {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Witness {
    fn cmp(&self, _: &Self) -> Ordering {
        Ordering::Equal
    }
}

impl Hash for Witness {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}
