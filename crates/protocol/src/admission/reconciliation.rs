//! What a scheduler does that may have had a predecessor.
//!
//! No one tells a worker that it has become the scheduler, or that another was for a while. But every run calls the
//! scheduler each second. So after a silence it has the catalog read, and admits no large run until each run that is under way
//! or queued there has called. In an idle cluster there is none, and that costs only the read.
//!
//! The next in line knows no silence, as impatient small runs call it too. So a run that has waited elsewhere has the same effect.

use std::{collections::BTreeSet, time::Duration};

use super::RENEWAL_GAP;
use crate::checkpoint::RunKey;

/// It takes the other workers longer than this to give up a scheduler that is silent.
const SILENCE: Duration = RENEWAL_GAP.saturating_mul(2);
/// A coordinator may take a second to notice that a scheduler is back, and another to renew. A dead one takes about as
/// long to be replaced.
const LONGEST_WAIT: Duration = RENEWAL_GAP.saturating_mul(3);

#[derive(Debug, Default)]
pub(super) struct Reconciliation {
    called_at: Option<Duration>,
    ends_at: Duration,
    /// The runs that are under way or queued by the catalog, once that has been read.
    holders: Option<BTreeSet<RunKey>>,
    /// Those that have called since the silence.
    callers: BTreeSet<RunKey>,
}

impl Reconciliation {
    /// Gives whether the catalog must be read.
    pub fn note_call(&mut self, now: Duration, run: &RunKey, has_waited_elsewhere: bool) -> bool {
        let ends_silence = self.called_at.replace(now).is_none_or(|before| now > before + SILENCE);
        let begins = ends_silence || (has_waited_elsewhere && now >= self.ends_at);
        if begins {
            (self.ends_at, self.holders, self.callers) = (now + LONGEST_WAIT, None, BTreeSet::new());
        }
        if now < self.ends_at {
            self.callers.insert(run.clone());
        }
        begins
    }

    /// A run that leaves will not call again.
    pub fn note_departure(&mut self, run: &RunKey) {
        if self.holders.as_ref().is_none_or(|holders| holders.contains(run)) {
            self.callers.insert(run.clone());
        }
    }

    pub fn note_holders(&mut self, holders: BTreeSet<RunKey>) {
        self.holders = Some(holders);
    }

    pub fn is_under_way(&self, now: Duration) -> bool {
        now < self.ends_at && self.holders.as_ref().is_none_or(|holders| !holders.is_subset(&self.callers))
    }
}
