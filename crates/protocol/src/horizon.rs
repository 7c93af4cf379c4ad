//! When a deleted run's tombstone may go.
//!
//! A disk of any age may come back with the live record of a deleted run. Without a tombstone, the catalog would look
//! as if it had lost the run. The **horizon** tells the two apart: a run that was submitted before it, and that the
//! catalog does not have, was deleted.
//!
//! The horizon is kept in the catalog, and so goes back in time with it. It moves only to a moment that this very
//! catalog noted two turns earlier. So neither an old disk nor one wrong clock can carry it past a run that the catalog
//! has only just lost.

use serde::{Deserialize, Serialize};

use crate::{checkpoint::RunKey, record::RunRecord};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// The time from one turn to the next. A tombstone stays for two or three of them.
pub const TURN_MS: u64 = 15 * DAY_MS;

/// See the module. All times are milliseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    /// When the last three turns were made, or 0. The first of them is the horizon.
    turns_ms: [u64; 3],
}

impl Horizon {
    /// The next horizon, if a turn is due.
    pub fn turned(&self, now_ms: u64) -> Option<Self> {
        let [_, next, last] = self.turns_ms;
        (now_ms.saturating_sub(last) >= TURN_MS).then_some(Self { turns_ms: [next, last, now_ms] })
    }

    /// The generation of a run that is submitted now, in place of the deleted one that had its id, if any. It counts
    /// on from the start of the day, so that copies of one submission agree on it.
    pub fn generation(&self, now_ms: u64, deleted: Option<&RunKey>) -> u64 {
        // A clock that is far behind must not put a new run behind the horizon.
        let today_ms = now_ms.max(self.turns_ms[2]) / DAY_MS * DAY_MS;
        deleted.map_or(today_ms, |old| today_ms.max(old.generation + 1))
    }

    /// Where the sequence numbers of a new record begin: above those of any tombstone that is gone, which a witness
    /// may still have.
    pub fn first_sequence(&self) -> u64 {
        self.turns_ms[1]
    }

    /// The horizon itself.
    pub fn moment_ms(&self) -> u64 {
        self.turns_ms[0]
    }

    /// When the last turn was made.
    pub fn last_turn_ms(&self) -> u64 {
        self.turns_ms[2]
    }

    /// Whether this run must have been deleted, if the catalog does not have it.
    pub fn has_passed(&self, run: &RunKey) -> bool {
        run.generation < self.turns_ms[0]
    }

    /// Whether this is a tombstone that is no longer needed.
    pub fn replaces(&self, record: &RunRecord) -> bool {
        self.has_passed(&record.run) && record.deleted_at_ms.is_some_and(|at_ms| at_ms < self.turns_ms[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_MS: u64 = 20_000 * DAY_MS + 5;

    fn run(horizon: &Horizon, now_ms: u64) -> RunKey {
        RunKey { id: "run".into(), generation: horizon.generation(now_ms, None) }
    }

    fn after_turns(turns: u64) -> Horizon {
        (0..turns).fold(Horizon::default(), |horizon, turn| horizon.turned(NOW_MS + turn * TURN_MS).unwrap())
    }

    #[test]
    fn a_catalog_that_has_lost_everything_passes_no_run_for_two_turns() {
        let old = run(&Horizon::default(), NOW_MS - 1000 * DAY_MS);
        assert_eq!([1, 2, 3].map(|turns| after_turns(turns).has_passed(&old)), [false, false, true]);
        assert_eq!(after_turns(1).turned(NOW_MS + TURN_MS - 1), None);
    }

    #[test]
    fn an_old_disk_or_a_clock_that_is_ahead_passes_no_run_that_the_disk_lacks() {
        let backup = after_turns(3);
        let later = run(&backup, NOW_MS + 2 * TURN_MS);
        let restored = backup.turned(NOW_MS + 1000 * TURN_MS).unwrap();
        assert!(!restored.has_passed(&later));
        assert_eq!(restored.turned(NOW_MS + 1000 * TURN_MS + 1), None);
    }

    #[test]
    fn a_clock_that_is_behind_puts_no_run_behind_the_next_horizon() {
        assert!(!after_turns(4).has_passed(&run(&after_turns(3), 0)));
    }
}
