//! Tells code deep inside a computation whose work it is doing: whether that is still wanted, and what it may take.

use std::{
    cell::RefCell,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;

thread_local!(static CURRENT: RefCell<Option<Arc<Supervisor>>> = const { RefCell::new(None) });

/// Stands for one owner of work, such as a run on one worker. A thread has one while it is inside [`Supervisor::run`].
pub struct Supervisor {
    is_cancelled: AtomicBool,
    memory_bytes: usize,
    /// A token bucket of processor time in sandboxes: its size, and what is in it.
    time: Option<(Duration, Mutex<Duration>)>,
    yield_thread: Box<dyn Fn() + Send + Sync>,
}

impl Supervisor {
    /// `memory_bytes` is one thread's share of the memory, from which callers derive their limits. `time` is how much
    /// processor time the owner's jobs may take beyond what they earn. `yield_thread` returns when it is again the
    /// owner's turn.
    pub fn new(memory_bytes: usize, time: Option<Duration>, yield_thread: impl Fn() + Send + Sync + 'static) -> Self {
        let time = time.map(|time| (time, Mutex::new(time)));
        Self { is_cancelled: false.into(), memory_bytes, time, yield_thread: Box::new(yield_thread) }
    }

    /// Runs `work` on this thread, on the owner's behalf.
    pub fn run<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Arc<Supervisor>>);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0.take());
            }
        }
        let _restore = Restore(CURRENT.replace(Some(self.clone())));
        work()
    }

    /// Has the owner's sandboxes killed.
    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    /// Whether this thread's work is no longer wanted.
    pub fn is_cancelled() -> bool {
        Self::with(|current| current.is_cancelled.load(Relaxed)).unwrap_or(false)
    }

    /// This thread's share of the memory, or zero if it has no supervisor.
    pub fn memory_bytes() -> usize {
        Self::with(|current| current.memory_bytes).unwrap_or(0)
    }

    /// The processor time that is left in the bucket, if there is a limit.
    pub fn time_left() -> Option<Duration> {
        Self::with(|current| current.time.as_ref().map(|(_, left)| *left.lock()))?
    }

    /// Puts into the bucket what a job has earned, and takes out what it has used.
    pub fn account(earned: Duration, used: Duration) {
        Self::with(|current| {
            let Some((size, left)) = &current.time else { return };
            let mut left = left.lock();
            *left = (*left + earned).saturating_sub(used).min(*size);
        });
    }

    pub(crate) fn yield_thread() {
        Self::with(|current| (current.yield_thread)());
    }

    fn with<T>(read: impl FnOnce(&Self) -> T) -> Option<T> {
        CURRENT.with_borrow(|current| current.as_deref().map(read))
    }
}
