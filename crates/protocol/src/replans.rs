//! The changes of plan that a run has made. They are in its record, so that any later coordinator goes on by the newest
//! plan.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Version, text::Reason};

/// A run whose sizes swing must not spend its time changing plans.
const MOST_REPLANS: usize = 3;

/// See the module.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replans {
    changes: Vec<Replan>,
    /// What the planner makes the newest plan from, unless that is the first.
    revision: Option<Bytes>,
    /// A later plan has run out of memory, so the run keeps to its first.
    has_given_up: bool,
}

/// One change of plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replan {
    /// The epoch that it ended.
    pub epoch: Epoch,
    /// The version that was saved by then.
    pub after: Version,
    /// Why.
    pub reason: Reason,
}

/// Rows are counted by stretches of an epoch: its `first` version, the next two, the next four and so on. The first
/// tells most, and the others are for tables that grow. All workers count the same versions, or one that was ahead in
/// such a table would seem to have a hot key.
pub fn stretch_of(version: Version, first: Version) -> u32 {
    (version + 1 - first).ilog2()
}

impl Replans {
    /// All of them, the oldest first.
    pub fn changes(&self) -> &[Replan] {
        &self.changes
    }

    /// What the planner is to be given.
    pub fn revision(&self) -> Option<&Bytes> {
        self.revision.as_ref()
    }

    /// Whether there may be another.
    pub fn has_room(&self) -> bool {
        !self.has_given_up && self.changes.len() < MOST_REPLANS
    }

    /// An epoch ends for a better plan. It can do so only once, so a write that is made twice does no harm.
    pub fn add(&mut self, epoch: Epoch, after: Version, reason: &str, revision: &Bytes) {
        self.changes.retain(|change| change.epoch != epoch);
        self.changes.push(Replan { epoch, after, reason: reason.into() });
        self.revision = Some(revision.clone());
    }

    /// Begins with a first plan again, as what was counted was of another graph, or for another worker group.
    pub fn forget(&mut self) {
        self.revision = None;
    }

    /// Rows that were counted as few may have become many. Goes back to the first plan for good, if this is not it.
    pub fn give_up(&mut self, epoch: Epoch, after: Version, cause: &str) {
        if self.revision.take().is_some() {
            self.has_given_up = true;
            self.changes.push(Replan {
                epoch,
                after,
                reason: format!("{cause}; the run goes back to its first plan").into(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_changes_its_plan_only_so_often() {
        let mut replans = Replans::default();
        for epoch in [1, 1, 2, 2, 3] {
            assert!(replans.has_room());
            replans.add(epoch, epoch, "", &Bytes::new());
        }
        replans.forget();
        assert_eq!((replans.changes().len(), replans.has_room()), (MOST_REPLANS, false));
    }

    #[test]
    fn a_run_that_has_gone_back_to_its_first_plan_keeps_it() {
        let mut replans = Replans::default();
        replans.add(1, 1, "", &Bytes::new());
        (0..2).for_each(|_| replans.give_up(2, 9, "no room"));
        assert_eq!((replans.changes().len(), replans.revision(), replans.has_room()), (2, None, false));
    }
}
