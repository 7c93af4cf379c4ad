//! What has kept a run from saving, as far as its next coordinator and its users need to know.

use serde::{Deserialize, Serialize};

use crate::{
    Digest,
    reasons::{Code, Reason},
    text::LongText,
    view::Phase,
};

/// If more than these cannot read an input, it is hardly their fault.
const MAX_UNABLE: usize = 4;
/// After so many replays in vain, a run only waits for the vote on its batches.
const MAX_TRIED_COPIES: usize = 8;

/// It stays in the run's record until a version is saved.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryStatus {
    /// Why the last epoch ended, if that was a worker's own failure or its loss.
    pub cause: Option<LongText>,
    /// The workers that last failed to read an input, or to spill. Others are tried in their place.
    pub unable: Vec<String>,
    /// Whether no worker at all could see that input. It may be gone, or only not mounted.
    #[serde(default)]
    pub lacks_input: bool,
    /// How often it has been tried again after a pause that [backs off](crate::pause::Condition::backs_off).
    pub fruitless_pauses: u32,
    /// The copies of its streams from which a replay has failed, when [no vote](crate::pause::Condition::Vote) could be had.
    #[serde(default)]
    pub tried_copies: Vec<Digest>,
    /// Whether a coordinator has given such a replay away, as the others could not read its copy.
    #[serde(default)]
    pub gave_way: bool,
}

impl RetryStatus {
    /// Whether the run may do better without this worker: it is not the second time that it is unable, and only a few
    /// others have been.
    pub fn is_worth_replacing(&self, worker: &str) -> bool {
        self.unable.len() < MAX_UNABLE && self.unable.iter().all(|other| other != worker)
    }

    /// A worker could not read an input, or could not spill.
    pub fn note_unable(&mut self, worker: &str, cause: &str) {
        self.cause = Some(format!("{worker}: {cause}").into());
        self.unable.retain(|other| other != worker);
        self.unable.insert(0, worker.into());
        self.unable.truncate(MAX_UNABLE);
    }

    /// Whether a replay from this copy of the run's streams may do better than those before.
    pub fn is_worth_trying(&self, copy: Digest) -> bool {
        self.tried_copies.len() < MAX_TRIED_COPIES && !self.tried_copies.contains(&copy)
    }

    /// A replay from this copy has failed. Each time counts, as a worker with a new copy may not get to coordinate.
    pub fn note_tried(&mut self, copy: Digest) {
        self.tried_copies.push(copy);
        self.tried_copies.truncate(MAX_TRIED_COPIES);
    }

    /// A worker of the last epoch has failed. An input that cannot be read stays the more useful thing to tell.
    pub fn note_lost(&mut self, worker: &str) {
        if self.unable.is_empty() {
            self.cause = Some(format!("{worker} was lost, so the run goes on from what is saved").into());
        }
    }

    /// The last epoch has ended on purpose, so an earlier loss is no longer why nothing is saved.
    pub fn note_regrouped(&mut self) {
        if self.unable.is_empty() && self.cause.is_some() {
            self.cause = Some("its workers or its plan have changed, so the run goes on from what is saved".into());
        }
    }

    /// The last epoch's coordinator reaches no other machine, so the worker that it has taken for lost may well be sound.
    pub fn note_cut_off(&mut self, coordinator: &str) {
        if self.unable.is_empty() {
            self.cause =
                Some(format!("{coordinator} reached no other machine, so the run goes on from what is saved").into());
        }
    }

    /// The phase of a run that is being tried again. One that can only wait for its input is not running.
    pub fn phase(&self) -> Phase {
        if self.lacks_input && self.cause.is_some() { Phase::Paused } else { Phase::Running }
    }

    /// What a run's status says of it.
    pub fn reason(&self) -> Option<Reason> {
        let (code, state) = match self.lacks_input {
            true => (
                Code::InputMissing,
                "no worker sees an input; mount it or put it back, and the run goes on by itself, or else `baton cancel` it",
            ),
            false => (Code::Retrying, "retrying"),
        };
        self.cause.as_ref().map(|cause| Reason::new(code, format!("{state}: {cause}")))
    }
}
