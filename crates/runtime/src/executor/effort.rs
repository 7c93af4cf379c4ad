//! Measures how busy an epoch keeps this worker, so that the coordinator can tell the slow from the fast.
//!
//! Only a job's time on a thread counts. That grows if the machine is slow, or another process takes from it; but not
//! with the other runs on this worker, which come and go too quickly for any shard to move in time. Work that is done
//! once is counted apart, as it says nothing of how long the next versions will take.

use std::time::Duration;

use parking_lot::Mutex;

use super::Executor;
use crate::message::Effort;

/// What a job is for.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    /// The work before the loop.
    Preparing,
    /// Rows that change hands while someone waits for them. The job is brief, and interrupts the run's others: a copy has many
    /// such jobs in a row, and one step of a first version may take seconds.
    Moving,
    /// Rows that are given away, copied or read ahead whenever the run leaves a thread idle.
    Giving,
    /// Compiling a version's rules. That goes ahead of the run's other jobs.
    Binding,
    /// One version.
    Iterating,
    /// A pass that settles rows for many versions.
    Settling,
}

pub(super) struct BusyTime {
    threads: u32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    busy: Duration,
    settling: Duration,
    /// As of the end of the newest version.
    effort: Effort,
}

impl BusyTime {
    pub fn new(threads: usize) -> Self {
        Self { threads: threads as u32, state: Mutex::default() }
    }

    pub fn add_job(&self, purpose: Purpose, on_a_thread: Duration) {
        match purpose {
            Purpose::Preparing | Purpose::Moving | Purpose::Giving | Purpose::Binding => {}
            Purpose::Iterating => self.state.lock().busy += on_a_thread / self.threads,
            Purpose::Settling => self.state.lock().settling += on_a_thread / self.threads,
        }
    }

    pub fn end_version(&self) {
        let state = &mut *self.state.lock();
        state.effort.add_version(state.busy, state.settling);
    }
}

impl Executor {
    pub(super) fn count_job(&self, purpose: Purpose, on_a_thread: Duration) {
        self.busy_time.add_job(purpose, on_a_thread);
        let (mut times, owner) = (self.executors.compute_times.lock(), &self.start.demand.analyst);
        match times.get_mut(owner) {
            Some(time) => *time += on_a_thread,
            None => _ = times.insert(owner.clone(), on_a_thread),
        }
    }

    /// For how long a version has kept all of this worker's threads busy on average, once one has ended.
    pub fn time_per_version(&self) -> Option<Duration> {
        let Effort { versions, busy, .. } = self.busy_time.state.lock().effort;
        (versions > 0).then(|| busy.div_f64(versions as f64))
    }

    /// Gives the run's later jobs and messages another rank among those of other runs.
    pub fn set_backlog(&self, backlog: Duration) {
        *self.backlog.lock() = backlog;
    }

    pub(super) fn backlog(&self) -> Duration {
        *self.backlog.lock()
    }

    pub(super) fn effort(&self) -> Effort {
        self.busy_time.state.lock().effort
    }
}
