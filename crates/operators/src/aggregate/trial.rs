//! Whether the partial half of an aggregate pays. Where it does not, it lets rows pass as they are.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use baton_columns::BATCH_ROWS;
use baton_sandbox::Supervisor;

/// A partial aggregate with this many groups asks itself whether it still pays.
pub(super) const TRIAL_GROUPS: usize = 3 * BATCH_ROWS;
/// After a trial that did not pay, so many of the next ones may end at so many groups, if hardly any has two rows.
const SHORT_TRIALS: usize = 63;
const SHORT_TRIAL_GROUPS: usize = BATCH_ROWS / 2;
/// It gives its groups and starts afresh when it has this many.
const MOST_GROUPS: usize = 32 * BATCH_ROWS;
/// Groups of over so many bytes each may take this part of a thread's memory, or this much if that is more.
const WIDE_GROUP_BYTES: usize = 512;
const MEMORY_DIVISOR: usize = 4;
const LEAST_FULL_BYTES: usize = 32 << 20;
/// After a trial that did not pay, this many rows pass unaggregated before the next.
const PASSING_ROWS: usize = 64 * BATCH_ROWS;
/// A lane that ends with so many rows, in nearly as many groups, shows that the operator does not pay.
const LEAST_JUDGED_ROWS: usize = BATCH_ROWS / 8;
/// So many lanes then let their rows pass from the start, before one tries again.
const PASSING_LANES: usize = 63;

/// Shared by all lanes and versions of one operator.
#[derive(Default)]
pub(super) struct Trials {
    short_ones_left: AtomicUsize,
    passing_lanes_left: AtomicUsize,
}

impl Trials {
    /// How many of its first rows a new lane should let pass.
    pub fn begin_lane(&self) -> usize {
        let passes = self.passing_lanes_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        if passes { PASSING_ROWS } else { 0 }
    }

    /// Notes that a lane has made so many groups of all the rows that it had. The lanes of a stream or of a wide fleet
    /// often end before any [`Self::verdict`].
    pub fn end_lane(&self, groups: usize, rows: usize) {
        if rows >= LEAST_JUDGED_ROWS {
            self.passing_lanes_left.store(if 10 * groups > 9 * rows { PASSING_LANES } else { 0 }, Relaxed);
        }
    }

    /// If a lane that has made so many groups of so many rows should start afresh: how many rows should first pass.
    pub fn verdict(&self, groups: usize, rows: usize) -> Option<usize> {
        if !pays(groups, rows) {
            self.short_ones_left.store(SHORT_TRIALS, Relaxed);
            return Some(PASSING_ROWS);
        }
        let is_hopeless = groups >= SHORT_TRIAL_GROUPS && 32 * groups > 31 * rows;
        (is_hopeless && self.short_ones_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok())
            .then_some(PASSING_ROWS)
    }
}

/// Four new groups from five rows, this far in, means that there are too many groups for any to fill up.
pub(super) fn pays(groups: usize, rows: usize) -> bool {
    groups < TRIAL_GROUPS || 5 * groups < 4 * rows
}

/// Whether it should start afresh, which wide groups bring about long before [`MOST_GROUPS`]. One lane may see all the
/// groups of a run, which fit only once they are spread over the workers.
pub(super) fn is_full(groups: usize, held_bytes: usize) -> bool {
    groups >= MOST_GROUPS
        || (held_bytes > LEAST_FULL_BYTES.max(WIDE_GROUP_BYTES * groups)
            && held_bytes > Supervisor::memory_bytes() / MEMORY_DIVISOR)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_lanes_that_gain_nothing_let_later_ones_pass_until_one_gains() {
        let trials = Trials::default();
        trials.end_lane(100, 100);
        assert_eq!(trials.begin_lane(), 0);
        trials.end_lane(9_800, 10_000);
        assert_eq!((0..1000).take_while(|_| trials.begin_lane() > 0).count(), PASSING_LANES);
        trials.end_lane(9_800, 10_000);
        trials.end_lane(5_000, 10_000);
        assert_eq!(trials.begin_lane(), 0);
    }
}
