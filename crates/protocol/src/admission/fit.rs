//! What a demand comes to on the workers that there are.
//!
//! A run would like a worker for every so many rows, however few the fleet has, and workers differ in their threads. So only a
//! [`Capacity`] turns work into time, and only workers make one.

use std::time::Duration;

use super::Demand;
use crate::copies::Member;

const BRIEF_TIME: Duration = Duration::from_secs(3);

/// Some workers, and the threads that they have together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Capacity {
    workers: usize,
    threads: usize,
}

impl Capacity {
    /// That of exactly these workers.
    pub fn of<'a>(workers: impl IntoIterator<Item = &'a Member>) -> Self {
        let (workers, threads) = workers.into_iter().fold((0, 0), |(count, sum), it| (count + 1, sum + it.threads));
        Self { workers: usize::max(workers, 1), threads: usize::max(threads, 1) }
    }

    /// That of the members which have not left.
    pub fn of_fleet(members: &[Member]) -> Self {
        Self::of(members.iter().filter(|member| !member.has_left()))
    }

    /// How long they take for `work`, which is the time of one thread.
    pub fn time_for(self, work: Duration) -> Duration {
        work.div_f64(self.threads as f64)
    }

    /// The work that they can do in this `time`.
    pub fn work_in(self, time: Duration) -> Duration {
        time.mul_f64(self.threads as f64)
    }

    /// That of so many of them, or of all if they are fewer.
    pub(super) fn part(self, workers: usize) -> Self {
        let workers = workers.clamp(1, self.workers);
        Self { workers, threads: (self.threads * workers / self.workers).max(1) }
    }
}

/// A demand, resolved against a fleet or a placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fit {
    /// How many workers it gets.
    pub workers: usize,
    /// How long its work takes those, if it has them to itself.
    pub time: Duration,
    /// Whether it is expected to be over in a few seconds. A stream never is.
    pub is_brief: bool,
    has_end: bool,
}

impl Fit {
    /// Whether the run is expected to end within `time`.
    pub fn ends_within(self, time: Duration) -> bool {
        self.has_end && self.time < time
    }
}

impl Demand {
    /// What it comes to, if it has as many of these workers as it would like.
    pub fn on(&self, capacity: Capacity) -> Fit {
        let (own, has_end) = (capacity.part(self.workers), self.work.has_end());
        // At submission the work has all the iterations that `until` would allow.
        let foreseen = own.time_for(self.work.after(0, self.work.iterations).total());
        let time = own.time_for(self.work.total());
        Fit { workers: own.workers, time, is_brief: has_end && foreseen < BRIEF_TIME, has_end }
    }
}
