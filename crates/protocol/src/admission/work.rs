//! How much a run has left to do. That decides its rank, and when it is expected to end.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A loop with `until` is taken to go on for at least so many more iterations.
const SETTLING_ITERATIONS: u64 = 16;
/// About 30 years. No estimate is greater, so sums of them cannot overflow.
const FOR_EVER_SECONDS: f64 = 1e9;

/// Times are those of all the run's threads together. They are guessed at submission, and measured once it runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Work {
    /// Before the loop.
    pub preparing: Duration,
    /// In each iteration.
    pub iteration: Duration,
    /// How many of those are foreseen.
    pub iterations: u64,
    /// How far ahead that can be known.
    pub horizon: Horizon,
}

/// What ends a run's present stretch of work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Horizon {
    /// Its last iteration.
    #[default]
    LastIteration,
    /// Its `until`, at the latest in the last iteration.
    Until,
    /// A batch that has not come yet.
    Batch,
    /// Nothing but a user.
    Endless,
}

impl Work {
    /// The same, for a run that has `done` so many iterations in this stretch, and may have so many more. Where the end
    /// is unknown, as many are foreseen again. So the estimate doubles as it is passed.
    pub fn after(self, done: u64, most_left: u64) -> Self {
        let foreseen = match self.horizon {
            Horizon::LastIteration => most_left,
            Horizon::Until | Horizon::Endless => done.max(SETTLING_ITERATIONS),
            Horizon::Batch => done.max(1),
        };
        Self { iterations: foreseen.min(most_left), ..self }
    }

    /// All of it.
    pub fn total(&self) -> Duration {
        let seconds = self.preparing.as_secs_f64() + self.iteration.as_secs_f64() * self.iterations as f64;
        Duration::from_secs_f64(seconds.min(FOR_EVER_SECONDS))
    }

    /// When the run ends, if this takes so long. No one knows when a stream's batches will come.
    pub fn end_ms(&self, now_ms: u64, time_left: Duration) -> Option<u64> {
        self.has_end().then(|| now_ms + time_left.as_millis() as u64)
    }

    pub(super) fn has_end(&self) -> bool {
        matches!(self.horizon, Horizon::LastIteration | Horizon::Until)
    }
}
