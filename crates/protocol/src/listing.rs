//! Which runs a client wants listed. A list has the latest submission first, and then goes by id.

use serde::{Deserialize, Serialize};

use crate::view::{Phase, RunStatus};

/// The most runs in one page.
pub const MAX_PAGE_RUNS: usize = 1000;

/// What is left out restricts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RunQuery {
    /// Only so many. A page that has fewer is the last.
    pub limit: Option<usize>,
    /// Only those after the run with this [`RunStatus::cursor`].
    pub after: Option<String>,
    /// Only this person's.
    pub owner: Option<String>,
    /// Only those of the workflow with this name.
    pub name: Option<String>,
    /// Only those in this phase.
    pub phase: Option<Phase>,
    /// Only those that have not ended, or have yet to deliver.
    pub active: bool,
    /// Only those that are known to have ended before this moment, in milliseconds since 1970.
    pub ended_before_ms: Option<u64>,
}

/// What a query asks about, and changes only once in a run's life.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    owner: String,
    name: String,
    /// How and when.
    ended: Option<(Phase, u64)>,
}

impl Label {
    /// The run's phase, if it has ended.
    pub fn ending(&self) -> Option<Phase> {
        self.ended.map(|(phase, _)| phase)
    }
}

impl RunStatus {
    /// Its place in a list: `SUBMITTED_AT_MS:ID`.
    pub fn cursor(&self) -> String {
        format!("{}:{}", self.submitted_at_ms, self.id)
    }

    /// A run of disk format 8 does not say when it ended, so its label has the earliest moment that it could have.
    pub fn label(&self) -> Label {
        let ended = self.phase.has_ended().then(|| (self.phase, self.ended_at_ms.unwrap_or(self.submitted_at_ms)));
        Label { owner: self.owner.clone(), name: self.name.clone(), ended }
    }
}

impl RunQuery {
    /// Whether no run that has ended and is delivered is wanted.
    pub fn is_of_active_runs(&self) -> bool {
        self.active || self.phase.is_some_and(|phase| !phase.has_ended())
    }

    /// Whether a run with this label may be wanted.
    pub fn may_want(&self, Label { owner, name, ended }: &Label) -> bool {
        let fits_end = match *ended {
            Some((phase, at_ms)) => {
                self.phase.is_none_or(|it| it == phase) && self.ended_before_ms.is_none_or(|it| at_ms < it)
            }
            None => self.phase.is_none_or(|phase| !phase.has_ended()) && self.ended_before_ms.is_none(),
        };
        fits_end && self.owner.as_ref().is_none_or(|it| it == owner) && self.name.as_ref().is_none_or(|it| it == name)
    }

    /// Whether this one is, on some page. Whether it is `active` is not looked at, as that needs its deliveries.
    pub fn wants(&self, run: &RunStatus) -> bool {
        let is_end_known = self.ended_before_ms.is_none() || run.ended_at_ms.is_some();
        is_end_known && self.may_want(&run.label()) && self.phase.is_none_or(|phase| phase == run.phase)
    }
}
