//! How much of a run a client may be shown. A catalog that restarts may lose a write that was not confirmed.

use crate::{
    Version,
    record::RunRecord,
    view::{Phase, RunStatus},
};

/// How the reason of a run that lacks machines begins.
pub const TOO_FEW_WORKERS: &str = "too few workers";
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
    reason: String,
}

impl Visible {
    /// Of `record`, if that is the newest record of its id that is `confirmed`.
    pub fn of(record: &RunRecord, confirmed: Option<&RunRecord>, reason: String) -> Self {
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
            (self.phase, self.reason, self.ended_at_ms) = (Phase::Paused, Some(visible.reason.clone()), None);
            (self.ended_by, self.converged) = (None, None);
        }
        // Its own reason would be about a later version than the one at which it seems to stand.
        if self.phase == Phase::Running && visible.version < self.saved_version {
            self.reason = Some(visible.reason.clone());
            self.phase = if visible.reason.starts_with(TOO_FEW_WORKERS) { Phase::Paused } else { Phase::Running };
        }
        self.saved_version = self.saved_version.min(visible.version);
        self.epoch = self.epoch.min(Some(visible.epoch));
        self
    }
}
