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

    /// Does `work` on the disk that the launcher waits for. It stops waiting if etcd ends, so this may outlast the start of the next.
    pub fn attend<T>(&self, work: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        *self.at_disk_since.lock() = Some(began);
        let outcome = work();
        self.at_disk_since.lock().take_if(|since| *since == began);
        outcome
    }
}

#[test]
fn the_end_of_abandoned_work_does_not_hide_the_next() {
    let (presence, [has_begun, may_end]) = (Presence::default(), [2, 2].map(std::sync::Barrier::new));
    std::thread::scope(|scope| {
        let abandoned = scope.spawn(|| presence.attend(|| (has_begun.wait(), may_end.wait())));
        has_begun.wait();
        std::thread::sleep(Duration::from_millis(20));
        presence.attend(|| {
            may_end.wait();
            abandoned.join().unwrap();
            assert!(presence.at_disk_since.lock().is_some());
        });
    });
    assert!(presence.at_disk_since.lock().is_none());
}
