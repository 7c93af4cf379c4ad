//! How long a peer may be silent.

use std::time::Duration;

use tokio::time::{Instant, sleep};

/// How often a peer that owes something gives a sign of life, and how often its caller looks for one.
pub(crate) const TICK: Duration = Duration::from_millis(250);
const QUIET_TICKS: u32 = 6;

/// Counts silence in ticks that this node was there to see, because the clock also runs while it is paused.
#[derive(Default)]
pub(crate) struct Patience {
    quiet_ticks: u32,
}

impl Patience {
    /// Lets one tick go by, and tells whether there is patience left.
    pub async fn tick(&mut self) -> bool {
        let before = Instant::now();
        sleep(TICK).await;
        // Whatever held up this node may have held up the peer too, or what this node had for it.
        self.quiet_ticks = if before.elapsed() > 2 * TICK { 0 } else { self.quiet_ticks + 1 };
        self.quiet_ticks < QUIET_TICKS
    }

    pub async fn run_out(mut self) {
        while self.tick().await {}
    }
}
