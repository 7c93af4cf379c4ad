//! How much of a run a client may be shown. A catalog that restarts may lose a write that was not confirmed.

use crate::{
    Version,
    reasons::{Code, Reason},
    record::RunRecord,
    view::{Phase, RunStatus},
};

/// Why a record is not confirmed, unless machines are known to be lacking.
pub const UNSYNCED: &str = "a checkpoint needs 2 machines or more, and some have yet to sync the run's record. A disk may be slow, stalled or full";

/// How much of a record is confirmed, and so may be shown. That is never less than any client has seen.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Visible {
    /// The newest version that is released.
    pub version: Version,
    has_ended: bool,
    epoch: u64,
    /// Whether the run has been paused or resumed since.
    withholds_order: bool,
    /// Why the rest is not confirmed yet.
    reason: Reason,
}

impl Visible {
    /// Of `record`, if that is the newest record of its id that is `confirmed`. The `obstacle` is what is known to keep the rest back.
    pub fn of(record: &RunRecord, confirmed: Option<&RunRecord>, obstacle: Option<Reason>) -> Self {
        let reason = obstacle.unwrap_or_else(|| Reason::new(Code::TooFewDisks, UNSYNCED));
        let confirmed = confirmed.filter(|it| it.facts.submission == record.facts.submission);
        let (version, has_ended, epoch, held) =
            confirmed.map(|it| (it.saved_version(), it.phase.has_ended(), it.epoch, it.held)).unwrap_or_default();
        Self { version, has_ended, epoch, withholds_order: held != record.held, reason }
    }

    /// Whether the record has a version, an end or an epoch that this lacks.
    pub fn is_behind(&self, record: &RunRecord) -> bool {
        (self.version, self.has_ended) < (record.saved_version(), record.phase.has_ended()) || self.epoch < record.epoch
    }
}

impl RunStatus {
    /// The run as far as it may be shown.
    pub fn up_to(mut self, visible: &Visible) -> Self {
        if self.phase.has_ended() && !visible.has_ended || (visible.withholds_order && !self.phase.has_ended()) {
            self.pause_for(&visible.reason);
            self.ended_at_ms = None;
            (self.ended_by, self.converged) = (None, None);
        }
        // Its own reason would be about a later version than the one at which it seems to stand.
        if self.phase == Phase::Running && visible.version < self.saved_version {
            self.explain(&visible.reason);
            self.phase = if visible.reason.code == Code::TooFewWorkers { Phase::Paused } else { Phase::Running };
        }
        self.saved_version = self.saved_version.min(visible.version);
        self.epoch = self.epoch.min(Some(visible.epoch));
        self
    }
}
