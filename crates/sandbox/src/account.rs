//! Charges the memory that is really allocated to the run or the request that is at work.
//!
//! An allocation cannot be refused, and a thread cannot be stopped from outside. So work calls [`check_memory`] or
//! [`ensure_memory`] between its steps, and learns there that its account has been stopped.
//!
//! Accounts count only in a process that has a [guard](crate::start_guard). The simulator has none, as the sizes depend
//! on addresses.

use std::{
    cell::Cell,
    collections::BTreeMap,
    future::poll_fn,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    pin::pin,
    sync::{Arc, OnceLock, Weak, atomic::Ordering::Relaxed},
    time::Instant,
};

use parking_lot::Mutex;

use crate::{
    guard,
    pages::{self, COUNTERS, NOBODY, counter},
};

/// A check looks at the process only once its thread has grown by this much.
const LOOK_BYTES: usize = 2 << 20;

/// The last id that was given, and the accounts that are open.
static OPEN: Mutex<(u32, BTreeMap<u32, Weak<Account>>)> = Mutex::new((NOBODY, BTreeMap::new()));

thread_local! {
    /// Whether the thread's payer was set by [`Account::run`], in which a check may wait and unwind.
    static IS_IN_RUN: Cell<bool> = const { Cell::new(false) };
}

/// Why an account was stopped. The message is a sentence about the work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Shortage(pub(crate) String);

type OnStop = Box<dyn Fn(&Shortage) + Send + Sync>;

/// The memory of one run or request in this process. What is left of it when this is dropped is nobody's.
pub struct Account {
    id: u32,
    limit_bytes: usize,
    pub(crate) is_optional: bool,
    shortage: OnceLock<(Shortage, Instant)>,
    on_stop: OnceLock<OnStop>,
}

impl Account {
    /// It is stopped if the process passes its budget while this holds the most.
    pub fn open() -> Arc<Self> {
        Self::limited(usize::MAX)
    }

    /// It is also stopped if it passes a limit of its own.
    pub fn limited(limit_bytes: usize) -> Arc<Self> {
        Self::new(limit_bytes, false)
    }

    /// The same, for memory that only saves time. It is stopped before any other kind.
    pub fn optional(limit_bytes: usize) -> Arc<Self> {
        Self::new(limit_bytes, true)
    }

    fn new(limit_bytes: usize, is_optional: bool) -> Arc<Self> {
        let account = Self::register(limit_bytes, is_optional);
        guard::wake();
        account
    }

    fn register(limit_bytes: usize, is_optional: bool) -> Arc<Self> {
        let with_id =
            |id| Arc::new(Self { id, limit_bytes, is_optional, shortage: OnceLock::new(), on_stop: OnceLock::new() });
        if !guard::is_started() {
            return with_id(NOBODY);
        }
        let (last_id, open) = &mut *OPEN.lock();
        let mut ids = (1..=COUNTERS as u32).map(|step| last_id.wrapping_add(step));
        let Some(id) = ids.find(|&id| id != NOBODY && counter(id).id.load(Relaxed) == NOBODY) else {
            return with_id(NOBODY);
        };
        counter(id).bytes.store(0, Relaxed);
        counter(id).is_stopped.store(false, Relaxed);
        counter(id).id.store(id, Relaxed);
        let account = with_id(id);
        open.insert(id, Arc::downgrade(&account));
        *last_id = id;
        account
    }

    /// What has been allocated for it and not yet freed, to within a quarter of a megabyte for each thread at work.
    pub fn bytes(&self) -> usize {
        if self.id == NOBODY { 0 } else { counter(self.id).bytes.load(Relaxed).max(0) as usize }
    }

    /// Why it has been stopped, if it has. That is final.
    pub fn shortage(&self) -> Option<Shortage> {
        self.shortage.get().map(|(shortage, _)| shortage.clone())
    }

    pub(crate) fn stopped_at(&self) -> Option<Instant> {
        self.shortage.get().map(|(_, at)| *at)
    }

    /// For an owner that may hold memory while none of its work comes to a check. `tell` is called on any thread, and
    /// must not wait. An account has one at most.
    pub fn on_stop(&self, tell: impl Fn(&Shortage) + Send + Sync + 'static) {
        let _ = self.on_stop.set(Box::new(tell));
    }

    /// See [`Payer`].
    pub fn payer(&self) -> Payer {
        Payer(self.id)
    }

    /// Does `work` at its expense, on a thread that may block. After an error, the caller must drop whatever `work` may
    /// have left half changed.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Result<T, Shortage> {
        let _scope = Scope::enter(self.id, true);
        check_memory(0)?;
        catch_unwind(AssertUnwindSafe(work))
            .map_err(|panic| panic.downcast().map_or_else(|other| resume_unwind(other), |shortage| *shortage))
    }

    pub(crate) fn stop(&self, shortage: Shortage) {
        if self.shortage.set((shortage.clone(), Instant::now())).is_ok() {
            counter(self.id).is_stopped.store(true, Relaxed);
            self.on_stop.get().inspect(|tell| tell(&shortage));
        }
    }

    pub(crate) fn any() -> bool {
        !OPEN.lock().1.is_empty()
    }

    pub(crate) fn all() -> Vec<Arc<Self>> {
        OPEN.lock().1.values().filter_map(Weak::upgrade).collect()
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        if self.id != NOBODY {
            let mut open = OPEN.lock();
            open.1.remove(&self.id);
            counter(self.id).id.store(NOBODY, Relaxed);
        }
    }
}

/// Names an account, to hand it to another thread. It does not keep the account open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payer(u32);

impl Payer {
    /// For work that is done for the whole process. Its checks never wait or fail.
    pub const NOBODY: Self = Self(NOBODY);

    /// Who pays for what this thread allocates.
    pub fn current() -> Self {
        Self(pages::payer())
    }

    /// Does `work` at its expense. Unlike in [`Account::run`], no check waits or unwinds.
    pub fn charge<T>(self, work: impl FnOnce() -> T) -> T {
        let _scope = Scope::enter(self.0, false);
        work()
    }

    /// The same for a future, whenever it is polled. Tasks that it spawns are not charged.
    pub async fn charge_future<F: Future>(self, future: F) -> F::Output {
        let mut future = pin!(future);
        poll_fn(|context| self.charge(|| future.as_mut().poll(context))).await
    }
}

/// The payer from before, and its [`IS_IN_RUN`].
struct Scope(u32, bool);

impl Scope {
    fn enter(id: u32, is_in_run: bool) -> Self {
        Self(pages::replace_payer(id), IS_IN_RUN.replace(is_in_run))
    }
}

impl Drop for Scope {
    fn drop(&mut self) {
        pages::replace_payer(self.0);
        IS_IN_RUN.set(self.1);
    }
}

/// Fails if this thread's payer has been stopped, or cannot have `more_bytes`, which the caller is about to allocate.
/// It costs next to nothing, but in [`Account::run`] it may wait while the process makes room.
#[inline]
pub fn check_memory(more_bytes: usize) -> Result<(), Shortage> {
    let id = pages::payer();
    let is_due = || pages::growth_bytes().saturating_add(more_bytes) >= LOOK_BYTES || guard::is_urgent();
    if id != NOBODY && (is_due() || counter(id).is_stopped.load(Relaxed)) { look(id, more_bytes) } else { Ok(()) }
}

/// The same, for code that cannot fail. It unwinds to [`Account::run`], and does nothing outside of that.
#[inline]
pub fn ensure_memory(more_bytes: usize) {
    if IS_IN_RUN.get()
        && let Err(shortage) = check_memory(more_bytes)
        && !std::thread::panicking()
    {
        resume_unwind(Box::new(shortage));
    }
}

/// The same, before `more_bytes` are appended to a buffer. If it has to move, it is there twice for a moment. If not,
/// nothing is allocated, but the process still grows as the buffer fills.
#[inline]
pub fn ensure_memory_to_append(length: usize, capacity: usize, more_bytes: usize) {
    pages::add_growth(more_bytes);
    ensure_memory(if length + more_bytes > capacity { length + more_bytes } else { more_bytes });
}

#[cold]
fn look(id: u32, more_bytes: usize) -> Result<(), Shortage> {
    pages::forget_growth();
    let Some(account) = OPEN.lock().1.get(&id).and_then(Weak::upgrade) else { return Ok(()) };
    let bytes = account.bytes().saturating_add(more_bytes);
    if bytes > account.limit_bytes {
        let (bytes, limit) = (bytes >> 20, account.limit_bytes >> 20);
        account.stop(Shortage(format!("it has come to about {bytes} MiB at once, and may have {limit} MiB")));
    }
    // Other work may be on a thread that answers the process's peers. The guard's own looks see to that.
    if account.shortage.get().is_none() && IS_IN_RUN.get() {
        guard::review(&account, more_bytes);
    }
    account.shortage().map_or(Ok(()), Err)
}
