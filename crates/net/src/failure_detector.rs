//! How long a peer may be silent.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// How often a peer that owes something gives a sign of life, and how often its caller looks for one.
pub(crate) const TICK: Duration = Duration::from_millis(250);
pub(crate) const SILENCE: Duration = Duration::from_millis(1500);

/// Counts silence in ticks that this node was there to see, because the clock also runs while it is paused.
pub(crate) struct FailureDetector {
    quiet: Duration,
    limit: Duration,
}

impl FailureDetector {
    pub fn lasting(limit: Duration) -> FailureDetector {
        FailureDetector { quiet: Duration::ZERO, limit }
    }

    /// Lets one tick go by, and tells whether there is timeout left.
    pub async fn tick(&mut self) -> bool {
        let before = Instant::now();
        sleep(TICK).await;
        // Whatever held up this node may have held up the peer too, or what this node had for it.
        self.quiet = if before.elapsed() > 2 * TICK { Duration::ZERO } else { self.quiet + TICK };
        self.quiet < self.limit
    }

    pub async fn run_out(mut self) {
        while self.tick().await {}
    }
}
