//! Measures how busy an epoch keeps this worker, so that the coordinator can tell the slow from the fast.
//!
//! Only a job's time on a thread counts. That grows if the machine is slow, or another process takes from it; but not
//! with the other runs on this worker, which come and go too quickly for any shard to move in time.

use std::time::Duration;

use parking_lot::Mutex;

use crate::message::Effort;

pub(super) struct BusyTime {
    threads: u32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    busy: Duration,
    /// As of the end of the newest version.
    effort: Effort,
}

impl BusyTime {
    pub fn new(threads: usize) -> Self {
        Self { threads: threads as u32, state: Mutex::default() }
    }

    pub fn add_job(&self, on_a_thread: Duration) {
        self.state.lock().busy += on_a_thread / self.threads;
    }

    pub fn end_version(&self) {
        let state = &mut *self.state.lock();
        state.effort = Effort { versions: state.effort.versions + 1, busy: state.busy };
    }

    pub fn effort(&self) -> Effort {
        self.state.lock().effort
    }
}
