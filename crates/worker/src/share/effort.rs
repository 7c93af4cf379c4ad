//! Measures how busy an epoch keeps this worker, so that the lead can tell the slow from the fast.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::message::Effort;

pub(super) struct Timesheet {
    threads: u32,
    state: Mutex<State>,
}

struct State {
    /// Jobs that are on a compute thread or wait for one. Waiting counts, as a worker that others keep busy is slow
    /// too.
    jobs: u32,
    since: Instant,
    busy: Duration,
    /// As of the end of the newest version.
    effort: Effort,
}

/// Counts as one job until it is dropped.
pub(super) struct Job<'a>(&'a Timesheet);

impl Timesheet {
    pub fn new(threads: usize) -> Self {
        let state = State { jobs: 0, since: Instant::now(), busy: Duration::ZERO, effort: Effort::default() };
        Self { threads: threads as u32, state: Mutex::new(state) }
    }

    pub fn job(&self) -> Job<'_> {
        self.update(|state| state.jobs += 1);
        Job(self)
    }

    pub fn end_version(&self) {
        self.update(|state| state.effort = Effort { versions: state.effort.versions + 1, busy: state.busy });
    }

    pub fn effort(&self) -> Effort {
        self.state.lock().effort
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.busy += (now - state.since) * state.jobs.min(self.threads) / self.threads;
        state.since = now;
        change(state);
    }
}

impl Drop for Job<'_> {
    fn drop(&mut self) {
        self.0.update(|state| state.jobs -= 1);
    }
}
