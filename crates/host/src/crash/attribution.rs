//! Says for each thread whose work it is doing. A tag is any number but 0, which stands for no one's.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;

/// A panic that leaves marked work stops the process within this time, if at all.
const UNWINDING_SECONDS: u64 = 3;

thread_local! {
    /// It needs neither setting up nor dropping, so a signal handler may read it.
    static TAG: Cell<u64> = const { Cell::new(0) };
    /// The same, for other threads to read.
    static PUBLISHED: Arc<AtomicU64> = {
        let (published, mut threads) = (Arc::default(), THREADS.lock());
        threads.retain(|thread| thread.strong_count() > 0);
        threads.push(Arc::downgrade(&published));
        published
    };
}

static SAMPLER: OnceLock<Thread> = OnceLock::new();
static IS_AWAITED: AtomicBool = AtomicBool::new(false);
static THREADS: Mutex<Vec<Weak<AtomicU64>>> = Mutex::new(Vec::new());
/// The tag of the last work that ended in a panic, and when. The abort comes later, and may come on another thread.
static PANICKED: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

/// Does `work` under this tag. So is any job done that it gives to [`Host::compute`](crate::Host::compute).
pub fn attribute<T>(tag: u64, work: impl FnOnce() -> T) -> T {
    let _scope = Scope { outer: replace(tag) };
    work()
}

/// The same for a future, whenever it is polled. Tasks that it spawns are not marked.
pub async fn attribute_future<F: Future>(tag: u64, future: F) -> F::Output {
    let mut future = pin!(future);
    poll_fn(|context| attribute(tag, || future.as_mut().poll(context))).await
}

/// The tag of the work that this thread is doing.
pub fn current_tag() -> u64 {
    TAG.get()
}

/// The tag of the work that has led to a fatal signal on this thread.
pub(super) fn fatal_tag() -> u64 {
    let is_unwinding = now_seconds().saturating_sub(PANICKED[1].load(Relaxed)) <= UNWINDING_SECONDS;
    if TAG.get() == 0 && is_unwinding { PANICKED[0].load(Relaxed) } else { TAG.get() }
}

/// The distinct tags of all threads.
pub(crate) fn all_tags() -> Vec<u64> {
    let mut tags = Vec::from_iter(THREADS.lock().iter().filter_map(Weak::upgrade).map(|tag| tag.load(Relaxed)));
    tags.retain(|&tag| tag != 0);
    tags.sort_unstable();
    tags.dedup();
    tags
}

struct Scope {
    outer: u64,
}

impl Drop for Scope {
    fn drop(&mut self) {
        let tag = replace(self.outer);
        if tag != 0 && std::thread::panicking() {
            PANICKED[0].store(tag, Relaxed);
            PANICKED[1].store(now_seconds(), Relaxed);
        }
    }
}

/// Returns once some thread begins marked work, or after this time. For one thread only.
pub(super) fn await_work(limit: Duration) {
    SAMPLER.get_or_init(thread::current);
    IS_AWAITED.store(true, Relaxed);
    if all_tags().is_empty() {
        thread::park_timeout(limit);
    }
}

fn replace(tag: u64) -> u64 {
    if tag != 0 && IS_AWAITED.load(Relaxed) && IS_AWAITED.swap(false, Relaxed) {
        SAMPLER.get().into_iter().for_each(Thread::unpark);
    }
    let _ = PUBLISHED.try_with(|published| published.store(tag, Relaxed));
    TAG.replace(tag)
}

fn now_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[test]
fn a_tag_lasts_as_long_as_its_work_or_its_panic() {
    attribute(7, || assert_eq!((attribute(9, current_tag), fatal_tag(), all_tags().contains(&7)), (9, 7, true)));
    assert_eq!((current_tag(), fatal_tag()), (0, 0));
    assert!(std::panic::catch_unwind(|| attribute(5, || panic!("on purpose"))).is_err());
    assert_eq!((current_tag(), fatal_tag()), (0, 5));
}
