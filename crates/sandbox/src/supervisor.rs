//! Tells code deep inside a computation whose work it is doing: whether that is still wanted, and what it may take.

use std::{
    cell::{Cell, RefCell},
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;

/// How long work goes on in the process before it offers its thread to other work.
const TIME_SLICE: Duration = Duration::from_millis(50);
/// The size of the token bucket for [speculation](Supervisor::speculate).
const SPECULATION_TIME: Duration = Duration::from_secs(5);

thread_local! {
    static IS_SPECULATING: Cell<bool> = const { Cell::new(false) };
    static CURRENT: RefCell<Option<Arc<Supervisor>>> = const { RefCell::new(None) };
    /// When this thread's work is next to offer its thread. `None` while it must keep it.
    static SLICE_END: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Stands for one owner of work, such as a run on one worker. A thread has one while it is inside [`Supervisor::run`].
pub struct Supervisor {
    is_cancelled: AtomicBool,
    memory_bytes: usize,
    time: Option<Bucket>,
    speculation_time: Bucket,
    yield_thread: Box<dyn Fn() + Send + Sync>,
}

/// Cancels a [`Supervisor`] when it is dropped.
pub struct CancelOnDrop(pub Arc<Supervisor>);

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.cancel();
    }
}

/// What [`Supervisor::checkpoint`] unwinds with.
struct Abandoned;

/// A token bucket of processor time in sandboxes: its size, and what is in it.
type Bucket = (Duration, Mutex<Duration>);

impl Supervisor {
    /// `memory_bytes` is one thread's share of the memory, from which callers derive their limits. `time` is how much
    /// processor time the owner's jobs may take beyond what they earn. `yield_thread` returns when it is again the
    /// owner's turn.
    pub fn new(memory_bytes: usize, time: Option<Duration>, yield_thread: impl Fn() + Send + Sync + 'static) -> Self {
        let full = |size| (size, Mutex::new(size));
        let (time, speculation_time) = (time.map(full), full(SPECULATION_TIME));
        Self { is_cancelled: false.into(), memory_bytes, time, speculation_time, yield_thread: Box::new(yield_thread) }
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
        with_slice_end(Some(coarse_now() + TIME_SLICE), work)
    }

    /// The same, for work that may end at a [`Self::checkpoint`]. Gives `None` if it has.
    pub fn run_while_wanted<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> Option<T> {
        match self.run(|| catch_unwind(AssertUnwindSafe(work))) {
            Ok(result) => Some(result),
            Err(panic) if panic.is::<Abandoned>() => None,
            Err(panic) => resume_unwind(panic),
        }
    }

    /// Called between the steps of long work that has no way to fail, such as planning. It lets other work have this
    /// thread, and unwinds to [`Self::run_while_wanted`] if nobody waits for the result any longer. It also
    /// does what [`ensure_memory`](crate::ensure_memory) does.
    pub fn checkpoint() {
        Self::yield_if_due();
        if Self::is_cancelled() {
            resume_unwind(Box::new(Abandoned));
        }
        crate::ensure_memory(0);
    }

    /// Runs `work`, for which other threads may be waiting on a lock. If it yielded, those could take every thread, and
    /// it would never get one back.
    pub fn without_yielding<T>(work: impl FnOnce() -> T) -> T {
        with_slice_end(None, work)
    }

    /// Runs `work` that may apply functions to values which no row brings to them, and whose caller has another way if it
    /// fails. Its time comes from a bucket of its own, which is limited even where the owner's is not.
    pub fn speculate<T>(work: impl FnOnce() -> T) -> T {
        struct Restore(bool);
        impl Drop for Restore {
            fn drop(&mut self) {
                IS_SPECULATING.set(self.0);
            }
        }
        let _restore = Restore(IS_SPECULATING.replace(true));
        work()
    }

    /// Whether this is speculation, and that has once overdrawn its bucket. It then gets no more sandboxes.
    pub fn has_speculated_in_vain() -> bool {
        IS_SPECULATING.get() && Self::time_left().is_some_and(|left| left.is_zero())
    }

    /// Called between the steps of long work. Once in each time slice, it lets other work have this thread.
    pub fn yield_if_due() {
        if SLICE_END.get().is_some_and(|end| end <= coarse_now()) {
            Self::yield_thread();
        }
    }

    /// Has the owner's work end at its next check, and its sandboxes killed.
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
        Self::with(|current| current.bucket().map(|(_, left)| *left.lock()))?
    }

    /// Puts into the bucket what a job has earned, and takes out what it has used.
    pub fn account(earned: Duration, used: Duration) {
        Self::with(|current| {
            let Some((size, left)) = current.bucket() else { return };
            let mut left = left.lock();
            *left = (*left + earned).saturating_sub(used).min(*size);
        });
    }

    fn bucket(&self) -> Option<&Bucket> {
        if IS_SPECULATING.get() { Some(&self.speculation_time) } else { self.time.as_ref() }
    }

    pub(crate) fn yield_thread() {
        if SLICE_END.get().is_some() {
            Self::with(|current| (current.yield_thread)());
            SLICE_END.set(Some(coarse_now() + TIME_SLICE));
        }
    }

    fn with<T>(read: impl FnOnce(&Self) -> T) -> Option<T> {
        CURRENT.with_borrow(|current| current.as_deref().map(read))
    }
}

/// The time as of the kernel's last tick, a few milliseconds ago. It is read before each operation on a column, where a
/// precise clock took 1% of a run's processor time.
fn coarse_now() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC_COARSE;
    #[cfg(not(target_os = "linux"))]
    const CLOCK: libc::clockid_t = libc::CLOCK_MONOTONIC;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live value.
    unsafe { libc::clock_gettime(CLOCK, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn with_slice_end<T>(end: Option<Duration>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<Duration>);
    impl Drop for Restore {
        fn drop(&mut self) {
            SLICE_END.set(self.0);
        }
    }
    let _restore = Restore(SLICE_END.replace(end));
    work()
}

#[test]
fn speculation_has_a_limit_of_its_own() {
    for time in [None, Some(Duration::from_secs(1))] {
        Arc::new(Supervisor::new(0, time, || ())).run(|| {
            assert!(!Supervisor::speculate(Supervisor::has_speculated_in_vain));
            Supervisor::speculate(|| Supervisor::account(Duration::ZERO, Duration::MAX));
            assert!(Supervisor::speculate(Supervisor::has_speculated_in_vain));
            assert!(Supervisor::time_left() == time && !Supervisor::has_speculated_in_vain());
        });
    }
}

#[test]
fn long_work_yields_unless_others_wait_for_it() {
    let (yielded, yields) = std::sync::mpsc::channel();
    let long_step = || {
        std::thread::sleep(2 * TIME_SLICE);
        Supervisor::yield_if_due();
    };
    Arc::new(Supervisor::new(0, None, move || yielded.send(()).unwrap())).run(|| {
        Supervisor::without_yielding(long_step);
        Supervisor::without_yielding(Supervisor::yield_thread);
        assert_eq!(yields.try_iter().count(), 0);
        long_step();
        assert_eq!(yields.try_iter().count(), 1);
    });
}
