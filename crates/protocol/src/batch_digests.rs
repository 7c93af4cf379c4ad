//! What is kept of a stream's batches. The files themselves are not, so whoever repeats an iteration compares their digests.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Version,
    checkpoint::FileName,
    record::RunRecord,
    stored::{Never, Stored},
    view::Phase,
};

/// Tells a batch from any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchDigest {
    /// Of the bytes that were pinned. It depends on which columns those were.
    pub contents: Digest,
    /// Of when the files were last written. Only this can vouch for the other columns.
    pub writes: Option<Digest>,
}

/// What an [`InheritedBatches::file`] holds.
pub type BatchDigests = BTreeMap<Version, BatchDigest>;

impl Stored for BatchDigests {
    type Format8 = Never;
}

/// What the iteration read in which a run has failed. See [`RunRecord::failed_batches`].
#[derive(Serialize, Deserialize)]
pub struct FailedBatches {
    /// See [`crate::checkpoint::VersionOutput::batches`].
    pub all: Digest,
    /// See [`crate::checkpoint::VersionOutput::streams`].
    pub streams: Vec<BatchDigest>,
}

impl Stored for FailedBatches {
    type Format8 = Never;
}

impl RunRecord {
    /// The file with its [`FailedBatches`], if it has failed after it had found them.
    pub fn failed_batches(&self) -> Option<FileName> {
        let digest = self.batches.get(&(self.reached_version() + 1)).filter(|_| self.phase == Phase::Failed);
        digest.copied().map(FileName::irreplaceable)
    }
}

/// Some batches that a run must find as an ancestor has read them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InheritedBatches {
    /// What each digest covers.
    pub of: Digested,
    /// The versions for which the file counts.
    pub versions: RangeInclusive<Version>,
    /// An irreplaceable file of the run.
    pub file: Digest,
}

/// What a [`BatchDigest`] covers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Digested {
    /// One stream of files.
    Stream {
        /// Its name.
        input: String,
        /// The columns that its pins may have left out.
        omitted: Vec<String>,
    },
    /// All the inputs with these names together, as in [`crate::checkpoint::VersionOutput::batches`].
    All(Vec<String>),
}
