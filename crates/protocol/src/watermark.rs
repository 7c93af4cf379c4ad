//! Which versions a reader may be shown.
//!
//! A commit is in the catalog before the run's witnesses have it, and a catalog that goes back may lose it in between. So
//! a version, an epoch, a pause, a resume or an end is shown only once two witnesses have it, and the run's **high watermark**
//! in the catalog says so, as in Kafka. A worker that cannot reach two witnesses shows the run up to its watermark. That is never
//! less than any client has seen, and no recovery can take it back.

use serde::{Deserialize, Serialize};

use crate::{Digest, Version, record::RunRecord, recovery::TermNumber};

/// Why a record is not on two disks, unless witnesses are known to be lacking.
pub const UNSYNCED: &str =
    "a checkpoint needs 2 machines, and two have yet to sync the run's record. A disk may be slow, stalled or full";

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
    /// See [`RunRecord::attempts`].
    #[serde(default)]
    pub attempts: u64,
    /// Its count of orders, and whether it was [held](RunRecord::held).
    #[serde(default)]
    steering: (u64, bool),
    /// Set by [`HighWatermark::visible`] if the run has been paused or resumed since.
    #[serde(skip)]
    pub withholds_order: bool,
    /// Set by [`HighWatermark::visible`] if the record's epoch is not confirmed, and clients may have seen more than this has.
    #[serde(skip)]
    pub withholds_epoch: bool,
    /// Set by a worker that knows why something is withheld: fewer than two machines answer and count as witnesses.
    #[serde(skip)]
    pub lacks_witnesses: bool,
}

impl HighWatermark {
    /// The watermark once two witnesses have `record`.
    pub fn at(record: &RunRecord) -> Self {
        let (version, has_ended) = (record.saved_version(), record.phase.has_ended());
        let (submission, steering) = (record.facts.submission, (record.orders, record.held));
        Self {
            age: record.age(),
            submission,
            version,
            has_ended,
            attempts: record.attempts(),
            steering,
            withholds_order: false,
            withholds_epoch: false,
            lacks_witnesses: false,
        }
    }

    /// Whether the record has a version, an end or an epoch that this lacks.
    pub fn is_behind(&self, record: &RunRecord) -> bool {
        (self.version, self.has_ended) < (record.saved_version(), record.phase.has_ended())
            || self.attempts < record.attempts()
    }

    /// Whether the record has nothing that a client may be told and this lacks.
    pub fn has_all_of(&self, record: &RunRecord) -> bool {
        (self.submission, self.steering) == (record.facts.submission, (record.orders, record.held))
            && !self.is_behind(record)
    }

    /// See [`HighWatermark::lacks_witnesses`].
    pub fn explained(self, lacks_witnesses: bool) -> Self {
        Self { lacks_witnesses, ..self }
    }

    /// Why `what` is not shown yet.
    pub fn reason(&self, what: &str) -> String {
        match self.lacks_witnesses {
            true => format!("too few workers: two machines must have {what} on disk before it is shown"),
            false => UNSYNCED.into(),
        }
    }

    /// Whether it need not be raised for `record`.
    pub fn covers(&self, record: &RunRecord) -> bool {
        self.age >= record.age() || (self.age.0 == record.term && self.has_all_of(record))
    }

    /// How much of the record may be shown, where `term` is the catalog's current one. That is unknown if the watermark
    /// is behind and is of an earlier term, as it may have gone back with the catalog.
    pub fn visible(watermark: Option<Self>, record: &RunRecord, term: TermNumber) -> Option<Self> {
        let whole = Self::at(record);
        let nothing = Self { age: (0, 0), version: 0, has_ended: false, attempts: 0, steering: (0, false), ..whole };
        let watermark = watermark.filter(|watermark| watermark.submission == whole.submission).unwrap_or(nothing);
        // An epoch alone must not keep a run from saying why it has paused.
        let withholds_epoch = watermark.age.0 < term && watermark.attempts < whole.attempts;
        let watermark = if withholds_epoch { Self { attempts: whole.attempts, ..watermark } } else { watermark };
        let withholds_order = watermark.age < record.age() && watermark.steering.1 != record.held;
        let shown = if watermark.is_behind(record) { (watermark.age.0 >= term).then_some(watermark)? } else { whole };
        Some(Self { withholds_order, withholds_epoch, ..shown })
    }
}
