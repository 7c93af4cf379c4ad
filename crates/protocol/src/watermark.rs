//! Which versions a reader may be shown.
//!
//! A commit is in the catalog before the run's witnesses have it, and a catalog that goes back may lose it in between.
//! So a version is shown only once two witnesses have it, and the run's **high watermark** in the catalog says so, as
//! in Kafka. A worker that cannot reach two witnesses shows the run up to its watermark. That is never less than any
//! client has seen, and no recovery can take it back.

use serde::{Deserialize, Serialize};

use crate::{Digest, Version, record::RunRecord, recovery::TermNumber};

/// Stands for the newest record of an id that two witnesses are known to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWatermark {
    /// See [`RunRecord::age`].
    pub age: (TermNumber, u64),
    submission: Digest,
    version: Version,
}

impl HighWatermark {
    /// The watermark once two witnesses have `record`.
    pub fn at(record: &RunRecord) -> Self {
        Self { age: record.age(), submission: record.facts.submission, version: record.saved_version() }
    }

    /// Whether it need not be raised for `record`.
    pub fn covers(&self, record: &RunRecord) -> bool {
        let is_of_its_term = (self.age.0, self.submission) == (record.term, record.facts.submission);
        self.age >= record.age() || (is_of_its_term && self.version >= record.saved_version())
    }

    /// The newest of the record's versions that may be shown, where `term` is the catalog's current one. That is
    /// unknown if the watermark is behind and is of an earlier term, as it may have gone back with the catalog.
    pub fn visible(watermark: Option<Self>, record: &RunRecord, term: TermNumber) -> Option<Version> {
        let saved = record.saved_version();
        match watermark.filter(|watermark| watermark.submission == record.facts.submission) {
            Some(watermark) if watermark.version >= saved || watermark.age.0 >= term => {
                Some(watermark.version.min(saved))
            }
            _ => (saved == 0).then_some(0),
        }
    }
}
