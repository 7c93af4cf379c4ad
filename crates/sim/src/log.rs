//! The log of a replay, in simulated time.

use std::{cell::Cell, fmt, io::IsTerminal};

use tokio::time::Instant;
use tracing_subscriber::{
    EnvFilter,
    fmt::{format::Writer, time::FormatTime},
};

thread_local! {
    static BEGAN: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Prints the events of the simulator and of the workers that pass `filter`.
pub fn log_to_stdout(filter: &str) {
    let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter)).with_timer(SimulatedTime);
    log.with_ansi(std::io::stdout().is_terminal()).with_target(false).init();
}

/// Counts this thread's times from now.
pub(crate) fn start_clock() {
    BEGAN.set(Some(Instant::now()));
}

struct SimulatedTime;

impl FormatTime for SimulatedTime {
    fn format_time(&self, to: &mut Writer) -> fmt::Result {
        write!(to, "{:8.3}", BEGAN.get().map_or(0.0, |began| began.elapsed().as_secs_f64()))
    }
}
