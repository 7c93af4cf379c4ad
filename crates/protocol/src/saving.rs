//! When carried rows are saved. See journal/large-carried-tables.md.
//!
//! A worker may put off rows that are dear to save. A checkpoint cannot end at such a version, so it is saved, and released, together with a
//! later one. Loop End orders a snapshot once the loop has run for many times as long as that takes.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Version;

/// The loop runs for so many times as long as a snapshot takes, before one is ordered.
const LOOP_TIMES: u32 = 10;
/// Small tables are saved whole at least this often, so that the changes before can be removed.
const SMALL_SNAPSHOT_PERIOD: u64 = 16;
/// They are saved whole sooner if that adds no more than this part to what is written.
const SNAPSHOT_COST_DIVISOR: u64 = 4;
/// However few rows change, a restore should not read the files of more versions.
const MOST_VERSIONS_OF_CHANGES: u64 = 256;
/// Saving a row costs as much as the loop spends on a few. So changes are cheap if they are one in so many.
const ROWS_PER_CHEAP_CHANGE: u64 = 16;

/// What an `Open` says about its version's carried rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Saving {
    /// A checkpoint must be able to end here.
    #[default]
    Now,
    /// A worker may put them off.
    IfCheap,
    /// Every worker saves all of its rows, and those replace all earlier ones.
    Snapshot,
}

/// What a worker saves in one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Share {
    /// It puts its rows off.
    Nothing,
    /// Those that the version has written or deleted.
    Changes,
    /// All its rows, and those that it has deleted since it last saved any.
    Snapshot,
}

/// The size of some carried rows.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// How many they are.
    pub rows: u64,
    /// Whether they are so few that saving them does not count.
    pub is_small: bool,
}

/// What one worker has saved of its carried rows in an epoch.
#[derive(Debug)]
pub struct Arrears {
    /// Whether it has rows that no file has, and that it knows only as part of its tables.
    is_behind: bool,
    /// The rows and the versions that it has saved as changes, since its last snapshot.
    changed_rows: u64,
    versions: u64,
}

impl Arrears {
    /// It `is_behind` if a table begins with the rows of its `start`.
    pub fn new(is_behind: bool) -> Self {
        Self { is_behind, changed_rows: 0, versions: 0 }
    }

    /// What to save of a version that has made these `changes`, and left these `tables`. Versions must come in order.
    pub fn share(&mut self, version: Version, order: Saving, tables: Size, changes: Size) -> Share {
        let are_many = !changes.is_small && changes.rows * ROWS_PER_CHEAP_CHANGE > tables.rows;
        let share = match order {
            Saving::IfCheap if !tables.is_small && (self.is_behind || are_many) => Share::Nothing,
            Saving::IfCheap if !tables.is_small => Share::Changes,
            Saving::Snapshot => Share::Snapshot,
            _ if self.is_behind || is_snapshot(version, tables, changes.rows) => Share::Snapshot,
            _ => Share::Changes,
        };
        *self = match share {
            Share::Changes => {
                Self { is_behind: false, changed_rows: self.changed_rows + changes.rows, versions: self.versions + 1 }
            }
            _ => Self::new(share == Share::Nothing),
        };
        share
    }

    /// Whether Loop End should order a snapshot of these `tables`. Small ones get theirs unasked.
    pub fn wants_snapshot(&self, tables: Size) -> bool {
        let has_many_changes = 2 * self.changed_rows > tables.rows || self.versions >= MOST_VERSIONS_OF_CHANGES;
        self.is_behind || (!tables.is_small && has_many_changes)
    }
}

/// Whether a worker saves all of its carried rows in `version`, and not only the `changed` ones.
///
/// A restore reads the last snapshot and all changes since, so tables that change much get snapshots often. A snapshot
/// replaces earlier files only if every worker takes it in the same version. Workers decide alone, but their periods are
/// powers of two, so they all meet at the longest of them.
fn is_snapshot(version: Version, Size { rows, is_small }: Size, changed: u64) -> bool {
    let longest = if is_small { SMALL_SNAPSHOT_PERIOD } else { MOST_VERSIONS_OF_CHANGES };
    let period = (SNAPSHOT_COST_DIVISOR * rows.saturating_sub(changed)).div_ceil(changed.max(1));
    (version - 1).is_multiple_of(period.min(longest).next_power_of_two())
}

/// What Loop End knows of a version that it is about to open, beside its ledger.
#[derive(Clone, Copy, Debug, Default)]
pub struct Occasion {
    /// How long ago the epoch's first version opened.
    pub age: Duration,
    /// Whether a checkpoint must be able to end at it: it is the epoch's last, or its rows are wanted at once.
    pub must_save: bool,
    /// Whether an earlier epoch has failed. This one may be as short, so it saves its first version, and then whenever its age has doubled.
    pub is_retry: bool,
}

/// When Loop End orders snapshots.
#[derive(Debug)]
pub(crate) struct Schedule {
    first: Version,
    /// The last snapshot that it has ordered, and the epoch's age then.
    ordered: (Version, Duration),
    /// What the next will take, if a worker has asked for it.
    cost: Option<Duration>,
    /// Whether a worker has put off rows since the last.
    is_behind: bool,
}

impl Schedule {
    pub fn after(saved: Version) -> Self {
        Self { first: saved + 1, ordered: (saved, Duration::ZERO), cost: None, is_behind: false }
    }

    /// The version of the last snapshot that it has ordered.
    pub fn last(&self) -> Version {
        self.ordered.0
    }

    /// Some workers have finished a `version`, and perhaps ask for a snapshot of this `cost`.
    pub fn note(&mut self, version: Version, is_put_off: bool, cost: Option<Duration>) {
        if version > self.last() {
            self.is_behind |= is_put_off;
            self.cost = self.cost.max(cost);
        }
    }

    /// The loop `is_pressed` if it cannot go on for long unless more is saved.
    pub fn order(&mut self, version: Version, occasion: Occasion, is_pressed: bool) -> Saving {
        let (Occasion { age, must_save, is_retry }, (_, then)) = (occasion, self.ordered);
        let wait = |cost: Duration| (cost * LOOP_TIMES).min(if is_retry { then } else { Duration::MAX });
        let is_due = self.cost.is_some_and(|cost| age.saturating_sub(then) >= wait(cost));
        if is_due || (self.is_behind && (must_save || is_pressed)) {
            (self.ordered, self.cost, self.is_behind) = ((version, age), None, false);
            Saving::Snapshot
        } else if must_save || (is_retry && version == self.first) {
            Saving::Now
        } else {
            Saving::IfCheap
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The versions up to 300 in which a worker with a million rows saves a snapshot, and how many it puts off. Each takes a
    /// second, and a snapshot four.
    fn run(changed: u64, is_retry: bool, must_save: bool) -> (Vec<Version>, usize) {
        let (mut schedule, mut arrears) = (Schedule::after(0), Arrears::new(true));
        let [tables, changes] = [1_000_000, changed].map(|rows| Size { rows, is_small: rows < 1000 });
        let shares = Vec::from_iter((1..=300).map(|version| {
            let occasion = Occasion { age: Duration::from_secs(version - 1), must_save, is_retry };
            let share = arrears.share(version, schedule.order(version, occasion, false), tables, changes);
            let cost = (!must_save && arrears.wants_snapshot(tables)).then_some(Duration::from_secs(4));
            schedule.note(version, share == Share::Nothing, cost);
            share
        }));
        let snapshots = (1..).zip(&shares).filter(|(_, share)| **share == Share::Snapshot).map(|(version, _)| version);
        (snapshots.collect(), shares.iter().filter(|share| **share == Share::Nothing).count())
    }

    #[test]
    fn a_table_that_is_rewritten_is_saved_for_a_tenth_of_the_time() {
        assert_eq!(run(1_000_000, false, false), (vec![41, 81, 121, 161, 201, 241, 281], 293));
    }

    #[test]
    fn after_a_failure_no_more_than_half_of_an_epoch_is_unsaved() {
        assert_eq!(run(1_000_000, true, false).0[..8], [1, 3, 5, 9, 17, 33, 65, 105]);
    }

    #[test]
    fn few_changes_are_saved_at_once_and_seldom_need_a_snapshot() {
        assert_eq!(run(10, false, false), (vec![41, 298], 40));
        assert_eq!(run(5000, true, false), (vec![1, 103, 205], 0));
    }

    #[test]
    fn what_must_be_saved_is_never_put_off() {
        let (snapshots, put_off) = run(1_000_000, false, true);
        assert_eq!((snapshots.len(), put_off), (300, 0));
    }

    #[test]
    fn snapshots_are_as_frequent_as_they_are_cheap() {
        let tables = Size { rows: 1000, is_small: true };
        let snapshots = |changed| Vec::from_iter((1..=20).filter(|&version| is_snapshot(version, tables, changed)));
        assert_eq!([10, 40_000].map(|changed| run(changed, false, true).0), [vec![1, 257], vec![1, 129, 257]]);
        assert_eq!((snapshots(0), snapshots(200), snapshots(500)), (vec![1, 17], vec![1, 17], vec![1, 5, 9, 13, 17]));
        assert_eq!((snapshots(900).len(), snapshots(1000).len()), (20, 20));
    }
}
