//! Does work again whose sandbox has been killed through no fault of its own.

use std::time::{Duration, Instant};

use crate::{Job, Limits, Stop, Task, total};

/// How often work is tried again if the machine, or someone outside, has stopped it.
const MAX_FAILURES: usize = 2;
/// How long work gives way to older jobs. Those may be idle, and wait for this very work or for its thread.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);

/// The attempts at one step of some work. There is no limit on those that were [crowded out](Stop::Crowded), which is no
/// failure of the machine. Work that loses patience goes before all others, and then has twice the patience. So two jobs
/// cannot keep each other from ending.
#[derive(Default)]
pub struct Retries {
    failures: usize,
    /// Since when it has been giving way.
    since: Option<Instant>,
    times_first: u32,
    goes_first: bool,
}

impl Retries {
    /// Begins an attempt.
    pub fn start(&self, task: Task, limits: Limits, request: &[u8]) -> Result<Job, Stop> {
        Job::start_ranked(task, limits, request, self.goes_first)
    }

    /// Waits until another attempt may do better, or gives `stop` back if none will.
    pub fn wait_after(&mut self, stop: Stop, may_yield: bool) -> Result<(), Stop> {
        match stop {
            Stop::Crowded(_) => {}
            Stop::Unavailable(_) if self.failures < MAX_FAILURES => self.failures += 1,
            stop => return Err(stop),
        }
        let deadline = *self.since.get_or_insert_with(Instant::now) + FIRST_PATIENCE * (1 << self.times_first.min(16));
        total::wait_for_room(deadline, may_yield);
        self.goes_first = Instant::now() >= deadline;
        if self.goes_first {
            (self.since, self.times_first) = (None, self.times_first + 1);
        }
        Ok(())
    }
}
