//! The changes of plan that a run has made. They are in its record, so that any later coordinator goes on by the newest
//! plan.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Version, text::LongText};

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
    /// Set while the run does without some optimizations.
    #[serde(default)]
    fallen: Option<Fallen>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Fallen {
    to: Fallback,
    /// The epoch that ended last for a lack, and the version that was saved by then.
    epoch: Epoch,
    after: Version,
    /// See [`Replans::lack_after`].
    lack: Lack,
    /// See [`Replans::keep_fallback`].
    #[serde(default)]
    is_kept: bool,
}

/// Why a plan could not go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lack {
    /// Of memory or disk.
    Room(LongText),
    /// Its work has taken too long, or has crashed.
    Halted(LongText),
}

/// What a run does without, as it has lacked room or time with it. They are tried in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fallback {
    /// No memory is spent to save time: not on settled rows, on fixed keys, or on cached columns.
    Frugal,
    /// No join, filter or expression is moved to where it may meet more rows.
    AsWritten,
    /// Every rule that has a switch is off.
    NoRules,
    /// As written, and no table is copied to every worker if it can be sharded. A hot key makes that far worse.
    Sharded,
    /// The same, with many shards and small batches. Their sizes are chosen by rows, which may be very wide.
    Piecemeal,
}

/// One change of plan.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replan {
    /// The epoch that it ended.
    pub epoch: Epoch,
    /// The version that was saved by then.
    pub after: Version,
    /// Why.
    pub reason: LongText,
}

/// Rows are counted by stretches of an epoch: its `first` version, the next two, the next four and so on. The first
/// tells most, and the others are for tables that grow. All workers count the same versions, or one that was ahead in
/// such a table would seem to have a hot key.
pub fn stretch_of(version: Version, first: Version) -> u32 {
    (version + 1 - first).ilog2()
}

impl Replans {
    /// Those that came of counted rows, the oldest first.
    pub fn changes(&self) -> &[Replan] {
        &self.changes
    }

    /// The same, and then the one that led to the present [`Fallback`].
    pub fn history(&self) -> Vec<Replan> {
        self.changes.iter().cloned().chain(self.fallen.iter().map(Fallen::change)).collect()
    }

    /// What the run does without, if anything.
    pub fn fallback(&self) -> Option<Fallback> {
        self.fallen.as_ref().map(|fallen| fallen.to)
    }

    /// What the run lacks, if its present plan has had this `latest` lack. That is what the first plan lacked, as a plainer
    /// one may fail at a step that is not to blame. But a halt goes first: resuming it lifts the limit on time. A lack
    /// counts only until a further version is `saved`.
    pub fn lack_after(&self, latest: Lack, saved: Version) -> Lack {
        match (self.fallen.as_ref().filter(|fallen| fallen.after >= saved).map(|fallen| &fallen.lack), &latest) {
            (None, _) | (Some(Lack::Room(_)), Lack::Halted(_)) => latest,
            (Some(earlier), _) => earlier.clone(),
        }
    }

    /// An epoch has ended for a `lack`, and the next is to have a plainer plan.
    pub fn fall_back(&mut self, to: Fallback, epoch: Epoch, after: Version, lack: Lack) {
        let (lack, is_kept) = (self.lack_after(lack, after), self.has_kept_fallback());
        (self.revision, self.fallen) = (None, Some(Fallen { to, epoch, after, lack, is_kept }));
    }

    /// The run is halted, and is to be resumed as it was written. With no limit on time, nothing would end work that the
    /// optimizer had added.
    pub fn keep_fallback(&mut self) {
        if let Some(fallen) = &mut self.fallen {
            (fallen.to, fallen.is_kept) = (Fallback::AsWritten, true);
        }
    }

    /// Whether the run has not had its optimized plan since it was halted.
    pub fn has_kept_fallback(&self) -> bool {
        self.fallen.as_ref().is_some_and(|fallen| fallen.is_kept)
    }

    /// The plainest plan has not helped, so the optimizations were not to blame.
    pub fn end_fallback(&mut self) {
        self.fallen = None;
    }

    /// What the planner is to be given.
    pub fn revision(&self) -> Option<&Bytes> {
        self.revision.as_ref()
    }

    /// Whether there may be another.
    pub fn has_room(&self) -> bool {
        !self.has_given_up && self.fallen.is_none() && self.changes.len() < MOST_REPLANS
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

impl Fallen {
    fn change(&self) -> Replan {
        let how = match self.to {
            Fallback::Frugal => "without the optimizations that take memory",
            Fallback::AsWritten => "with its joins and filters where they were written",
            Fallback::NoRules => "without the optimizer's rules",
            Fallback::Sharded => "with its tables sharded, not copied to every worker",
            Fallback::Piecemeal => "with a few rows at a time",
        };
        let (Lack::Room(cause) | Lack::Halted(cause)) = &self.lack;
        Replan { epoch: self.epoch, after: self.after, reason: format!("{cause}; the run goes on {how}").into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_that_no_plan_suits_is_paused_for_its_first_halt_or_else_its_first_lack() {
        let (room, halted) = (|cause: &str| Lack::Room(cause.into()), |cause: &str| Lack::Halted(cause.into()));
        let mut replans = Replans::default();
        replans.fall_back(Fallback::Frugal, 1, 0, room("first"));
        assert_eq!(replans.lack_after(room("second"), 0), room("first"));
        replans.fall_back(Fallback::AsWritten, 2, 0, halted("second"));
        assert_eq!(
            [room("third"), halted("third")].map(|it| replans.lack_after(it, 0)),
            [(); 2].map(|()| halted("second"))
        );
        replans.end_fallback();
        assert_eq!(replans, Replans::default());
    }

    #[test]
    fn a_lack_that_a_plainer_plan_has_overcome_is_no_reason_for_a_pause() {
        let (room, halted) = (Lack::Room("later".into()), Lack::Halted("first".into()));
        let mut replans = Replans::default();
        replans.fall_back(Fallback::AsWritten, 1, 0, halted);
        assert_eq!(replans.lack_after(room.clone(), 3), room);
        replans.fall_back(Fallback::NoRules, 2, 3, room.clone());
        assert_eq!(replans.lack_after(Lack::Room("last".into()), 3), room);
    }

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
