//! Whether the partial half of an aggregate pays. Where it does not, it lets rows pass as they are.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use baton_columns::BATCH_ROWS;

/// A partial aggregate with this many groups asks itself whether it still pays.
pub(super) const TRIAL_GROUPS: usize = 3 * BATCH_ROWS;
/// After a trial that did not pay, so many of the next ones may end at so many groups, if hardly any has two rows.
const SHORT_TRIALS: usize = 63;
const SHORT_TRIAL_GROUPS: usize = BATCH_ROWS / 2;
/// It gives its groups and starts afresh when it has this many.
const MOST_GROUPS: usize = 32 * BATCH_ROWS;
/// After a trial that did not pay, this many rows pass unaggregated before the next.
const PASSING_ROWS: usize = 64 * BATCH_ROWS;

/// Shared by all lanes and versions of one operator.
#[derive(Default)]
pub(super) struct Trials {
    short_ones_left: AtomicUsize,
}

impl Trials {
    /// If a lane that has made so many groups of so many rows should start afresh: how many rows should first pass.
    pub fn verdict(&self, groups: usize, rows: usize) -> Option<usize> {
        if !pays(groups, rows) {
            self.short_ones_left.store(SHORT_TRIALS, Relaxed);
            return Some(PASSING_ROWS);
        }
        let is_hopeless = groups >= SHORT_TRIAL_GROUPS && 32 * groups > 31 * rows;
        if is_hopeless && self.short_ones_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok() {
            return Some(PASSING_ROWS);
        }
        (groups >= MOST_GROUPS).then_some(0)
    }
}

/// Four new groups from five rows, this far in, means that there are too many groups for any to fill up.
pub(super) fn pays(groups: usize, rows: usize) -> bool {
    groups < TRIAL_GROUPS || 5 * groups < 4 * rows
}
