//! What a coordinator has measured in its epochs of a run, and what that means for reading lost rows again.

use std::time::Duration;

use baton_protocol::balance::Prices;
use baton_runtime::Executor;
use parking_lot::Mutex;

/// A large split may not be read to its end in a shorter epoch.
const SHORT_EPOCH: Duration = Duration::from_secs(5);

/// See the module.
#[derive(Default)]
pub(crate) struct Timings {
    /// The longest that the work before the loop has taken. The current epoch alone would mislead, as it may have found
    /// all its tables made.
    pub preparation: Mutex<Duration>,
    /// For how long a version has last kept this worker busy.
    version: Mutex<Option<Duration>>,
    /// How many epochs in a row have ended soon, and before the loop.
    cut_short: Mutex<u32>,
}

/// How an epoch that is not its run's first shares out the splits. A first one makes the shares even, for later runs too.
#[derive(Clone, Copy)]
pub(crate) struct Recovery {
    pub prices: Prices,
    /// The last two epochs ended soon, and before the loop. Only whole splits outlast an epoch, so they should be small.
    pub is_hurried: bool,
}

impl Timings {
    /// An epoch has ended at this `age`.
    pub fn note_epoch(&self, executor: &Executor, age: Duration) {
        let (mut version, mut preparation) = (self.version.lock(), self.preparation.lock());
        if !executor.is_prepared() {
            *preparation = preparation.max(age);
        }
        let mut cut_short = self.cut_short.lock();
        *cut_short = if !executor.is_prepared() && age < SHORT_EPOCH { *cut_short + 1 } else { 0 };
        *version = executor.time_per_version().or(*version);
    }

    pub fn recovery(&self, Executor { start, plan, .. }: &Executor) -> Option<Recovery> {
        let guess = start.demand.work;
        let threads = start.worker_group.iter().map(|member| member.threads as u32).sum::<u32>().max(1);
        let left = plan.graph.iterations.saturating_sub(start.first - 1);
        let prices = Prices {
            reading: (guess.preparing / threads).max(*self.preparation.lock()),
            iterating_seconds: self.version.lock().unwrap_or(guess.iteration / threads).as_secs_f64() * left as f64,
        };
        (start.epoch > 1).then_some(Recovery { prices, is_hurried: *self.cut_short.lock() >= 2 })
    }
}
