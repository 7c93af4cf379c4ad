//! Whether a launcher gives its report. Without its disk it can neither vote nor give up its data, so the others must do without it,
//! as if it were dead.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// Longer than a slow disk takes to check a whole catalog.
const STALLED_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Presence {
    pub refuses_writes: AtomicBool,
    at_disk_since: Mutex<Option<Instant>>,
}

impl Presence {
    pub fn is_absent(&self) -> bool {
        self.refuses_writes.load(Relaxed) || self.at_disk_since.lock().is_some_and(|it| it.elapsed() > STALLED_AFTER)
    }

    /// Does `work` on the disk that the launcher waits for.
    pub fn attend<T>(&self, work: impl FnOnce() -> T) -> T {
        *self.at_disk_since.lock() = Some(Instant::now());
        let outcome = work();
        *self.at_disk_since.lock() = None;
        outcome
    }
}
