//! Which versions a reader may be shown.
//!
//! A commit is in the catalog before the run's witnesses have it, and a catalog that goes back may lose it in between. So
//! a version, or the end of a run, is shown only once two witnesses have it, and the run's **high watermark** in the
//! catalog says so, as in Kafka. A worker that cannot reach two witnesses shows the run up to its watermark. That is never
//! less than any client has seen, and no recovery can take it back.

use serde::{Deserialize, Serialize};

use crate::{Digest, Version, record::RunRecord, recovery::TermNumber};

/// Stands for the newest record of an id that two witnesses are known to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HighWatermark {
    /// See [`RunRecord::age`].
    pub age: (TermNumber, u64),
    submission: Digest,
    /// Its newest saved version.
    pub version: Version,
    /// Whether it says that the run has finished, failed or been cancelled.
    pub has_ended: bool,
}

impl HighWatermark {
    /// The watermark once two witnesses have `record`.
    pub fn at(record: &RunRecord) -> Self {
        let (version, has_ended) = (record.saved_version(), record.phase.has_ended());
        Self { age: record.age(), submission: record.facts.submission, version, has_ended }
    }

    /// Whether the record has a version or an end that this lacks.
    pub fn is_behind(&self, record: &RunRecord) -> bool {
        (self.version, self.has_ended) < (record.saved_version(), record.phase.has_ended())
    }

    /// Whether it need not be raised for `record`.
    pub fn covers(&self, record: &RunRecord) -> bool {
        let is_of_its_term = (self.age.0, self.submission) == (record.term, record.facts.submission);
        self.age >= record.age() || (is_of_its_term && !self.is_behind(record))
    }

    /// How much of the record may be shown, where `term` is the catalog's current one. That is unknown if the watermark
    /// is behind and is of an earlier term, as it may have gone back with the catalog.
    pub fn visible(watermark: Option<Self>, record: &RunRecord, term: TermNumber) -> Option<Self> {
        let whole = Self::at(record);
        let nothing = Self { age: (0, 0), version: 0, has_ended: false, ..whole };
        let watermark = watermark.filter(|watermark| watermark.submission == whole.submission).unwrap_or(nothing);
        if watermark.is_behind(record) { (watermark.age.0 >= term).then_some(watermark) } else { Some(whole) }
    }
}
