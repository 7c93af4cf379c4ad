//! The last defence of a process's memory. Past its limit the process sheds what it can, and if that is not enough, it
//! stops the account that holds the most.
//!
//! Shedding takes locks and writes to disk, and a check may be made with any lock held. So the guard has a thread of
//! its own for that, and work that finds the process over its limit waits for the thread, for a bounded time.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};

use crate::{Account, Shortage};

/// How often the thread looks by itself, for memory that grows where there is no check.
const LOOK_GAP: Duration = Duration::from_millis(100);
/// While no account is open, and the process is small.
const IDLE_LOOK_GAP: Duration = Duration::from_secs(2);
/// From half the limit on. A block takes memory only as it is filled, which no check notices.
const CLOSE_LOOK_GAP: Duration = Duration::from_millis(10);
/// Work waits no longer for room. The disk may have stalled, or the work may hold a lock that shedding needs.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// Other work waits for a step that allocates this much, if there may be no room for both.
const LARGE_STEP_BYTES: usize = 8 << 20;
/// It is taken to be over when its thread next asks, or after so long.
const STEP_TIME: Duration = Duration::from_secs(1);
/// Work waits no longer for a stopped account to free its memory, which may need the very thread that waits.
const LEAVING_TIME: Duration = Duration::from_secs(2);
/// If all accounts together hold less than this part of the limit, then they are not why the process is over it.
const LEAST_SHARE_DIVISOR: usize = 4;
/// Nor if they hold less than this. With a tiny budget, a process that has worked for a while is near its limit by itself.
const LEAST_SHARE_BYTES: usize = 40 << 20;

static GUARD: OnceLock<Guard> = OnceLock::new();
/// Set while the thread sheds to save an account from being stopped.
static IS_URGENT: AtomicBool = AtomicBool::new(false);

/// What the guard needs to know of its process.
pub trait Guarded: Send + Sync {
    /// How much memory the process really has.
    fn resident_bytes(&self) -> usize;
    /// Frees what can be made again or can go to disk, until there is room for `wanted_bytes` or nothing is left.
    fn shed(&self, wanted_bytes: usize);
    /// Why work that has come to so many bytes is stopped.
    fn reason(&self, bytes: usize) -> String;
}

struct Guard {
    process: Box<dyn Guarded>,
    limit_bytes: usize,
    rounds: Mutex<Rounds>,
    changed: Condvar,
    /// Only one thread at a time picks an account, or two would be stopped where one is enough.
    picking: Mutex<()>,
    /// The large steps that are under way, with their bytes and when they began.
    steps: Mutex<Vec<(ThreadId, usize, Instant)>>,
}

/// Of shedding.
#[derive(Default)]
struct Rounds {
    is_idle: bool,
    begun: u64,
    ended: u64,
    /// Set if work waits for the next one.
    wanted_bytes: Option<usize>,
}

/// From now on accounts count, and the process is kept to `limit_bytes`. A process has one guard: the first.
pub fn start_guard(process: impl Guarded + 'static, limit_bytes: usize) -> io::Result<()> {
    let (process, (rounds, changed, picking, steps)) = (Box::new(process), Default::default());
    if GUARD.set(Guard { process, limit_bytes, rounds, changed, picking, steps }).is_err() {
        return Ok(());
    }
    thread::Builder::new().name("baton-guard".into()).spawn(|| GUARD.wait().watch()).map(drop)
}

pub(crate) fn is_started() -> bool {
    GUARD.get().is_some()
}

/// Whether all work should come to [`review`] now, however little it has allocated.
#[inline]
pub(crate) fn is_urgent() -> bool {
    IS_URGENT.load(Relaxed)
}

/// Sees to it that there is room for `more_bytes`, which may mean that `asker` is stopped.
pub(crate) fn review(asker: &Account, more_bytes: usize) {
    let Some(guard) = GUARD.get() else { return };
    guard.begin_step(asker, more_bytes);
    if !guard.is_over(more_bytes, 0) {
        return;
    }
    let before = Census::take(Some(asker), more_bytes);
    if asker.is_optional {
        return asker.stop(Shortage(guard.process.reason(asker.bytes().saturating_add(more_bytes))));
    }
    // Whoever is the cause, a large step must not come on top of what can be shed.
    if more_bytes >= LARGE_STEP_BYTES || guard.must_stop_one(&before, before.leaving_bytes) {
        guard.await_shedding(more_bytes);
        guard.stop_largest(Some(asker), &before);
    }
    guard.await_leaving(asker, more_bytes, &before);
}

/// An account has been opened.
pub(crate) fn wake() {
    if let Some(guard) = GUARD.get()
        && std::mem::take(&mut guard.rounds.lock().is_idle)
    {
        guard.changed.notify_all();
    }
}

impl Guard {
    fn watch(&self) {
        loop {
            let (is_large, mut rounds) = (self.is_over(self.limit_bytes / 2, 0), self.rounds.lock());
            rounds.is_idle = !is_large && !Account::any();
            self.changed.wait_while_for(&mut rounds, |it| it.is_idle && it.wanted_bytes.is_none(), IDLE_LOOK_GAP);
            let gap = if is_large && Account::any() { CLOSE_LOOK_GAP } else { LOOK_GAP };
            self.changed.wait_while_for(&mut rounds, |it| !it.is_idle && it.wanted_bytes.is_none(), gap);
            let wanted_bytes = rounds.wanted_bytes.take();
            rounds.begun += 1;
            drop(rounds);
            if wanted_bytes.is_some() || self.is_over(0, 0) {
                let before = Census::take(None, 0);
                IS_URGENT.store(self.must_stop_one(&before, before.leaving_bytes), Relaxed);
                self.process.shed(wanted_bytes.unwrap_or(0));
                // Those who wait know what they are about to allocate, so they pick better.
                if wanted_bytes.is_none() {
                    self.stop_largest(None, &before);
                }
                IS_URGENT.store(false, Relaxed);
            }
            self.rounds.lock().ended += 1;
            self.changed.notify_all();
        }
    }

    /// The process's size does not show what other threads are about to allocate, so they could all be given the same room.
    /// Small steps wait too, as many of them fit into the time of a large one.
    fn begin_step(&self, asker: &Account, bytes: usize) {
        let (this_thread, deadline) = (thread::current().id(), Instant::now() + LONGEST_WAIT);
        loop {
            let mut steps = self.steps.lock();
            steps.retain(|(thread, _, began)| *thread != this_thread && began.elapsed() < STEP_TIME);
            if asker.shortage().is_some() {
                return;
            }
            let all_bytes = steps.iter().fold(bytes, |sum, (_, bytes, _)| sum.saturating_add(*bytes));
            if steps.is_empty() || !self.is_over(all_bytes, 0) || Instant::now() > deadline {
                return steps.extend((bytes >= LARGE_STEP_BYTES).then(|| (this_thread, bytes, Instant::now())));
            }
            drop(steps);
            thread::sleep(CLOSE_LOOK_GAP);
        }
    }

    /// Memory that is about to be freed spares other accounts, but is no room until the system has it back.
    fn await_leaving(&self, asker: &Account, more_bytes: usize, before: &Census) {
        let deadline = Instant::now() + LEAVING_TIME;
        let is_leaving = |account: &Arc<Account>| {
            account.stopped_at().is_some_and(|at| at.elapsed() < LEAVING_TIME) && account.bytes() >= LARGE_STEP_BYTES
        };
        let mut was_leaving = before.leaving_bytes >= LARGE_STEP_BYTES;
        while asker.shortage().is_none() && self.is_over(more_bytes, 0) && Instant::now() < deadline {
            let is_leaving = Account::all().iter().any(is_leaving);
            if is_leaving {
                thread::sleep(CLOSE_LOOK_GAP);
            } else if was_leaving {
                self.await_shedding(more_bytes);
            } else {
                return;
            }
            was_leaving = is_leaving;
        }
    }

    /// Waits for the end of a round that has yet to begin.
    fn await_shedding(&self, more_bytes: usize) {
        let mut rounds = self.rounds.lock();
        let begun = rounds.begun;
        rounds.wanted_bytes = rounds.wanted_bytes.max(Some(more_bytes));
        self.changed.notify_all();
        self.changed.wait_while_for(&mut rounds, |rounds| rounds.ended <= begun, LONGEST_WAIT);
    }

    fn is_over(&self, more_bytes: usize, leaving_bytes: usize) -> bool {
        self.process.resident_bytes().saturating_sub(leaving_bytes).saturating_add(more_bytes) > self.limit_bytes
    }

    fn must_stop_one(&self, census: &Census, leaving_bytes: usize) -> bool {
        let least_bytes = (self.limit_bytes / LEAST_SHARE_DIVISOR).max(LEAST_SHARE_BYTES);
        census.staying_bytes > least_bytes && self.is_over(census.more_bytes, leaving_bytes)
    }

    /// `before` is from before the shedding.
    fn stop_largest(&self, asker: Option<&Account>, before: &Census) {
        let _alone = self.picking.lock();
        loop {
            let now = Census::take(asker, before.more_bytes);
            // What has been freed since then may not have gone back to the system yet.
            let freed_bytes =
                before.staying_bytes.saturating_add(before.leaving_bytes).saturating_sub(now.staying_bytes);
            let is_moot = asker.is_some_and(|asker| asker.shortage().is_some());
            if is_moot || !self.must_stop_one(&now, now.leaving_bytes.max(freed_bytes)) {
                return;
            }
            let Some((account, bytes)) =
                now.staying.iter().max_by_key(|(account, bytes)| (account.is_optional, *bytes))
            else {
                return;
            };
            account.stop(Shortage(self.process.reason(*bytes)));
        }
    }
}

/// The accounts at one moment.
struct Census {
    /// Those that have not been stopped, with their bytes. The asker's include `more_bytes`.
    staying: Vec<(Arc<Account>, usize)>,
    staying_bytes: usize,
    /// What the stopped ones are about to free.
    leaving_bytes: usize,
    more_bytes: usize,
}

impl Census {
    fn take(asker: Option<&Account>, more_bytes: usize) -> Self {
        let mut census = Self { staying: Vec::new(), staying_bytes: 0, leaving_bytes: 0, more_bytes };
        for account in Account::all() {
            let is_asker = asker.is_some_and(|asker| asker.payer() == account.payer());
            if account.shortage().is_some() {
                census.leaving_bytes += account.bytes();
                continue;
            }
            let bytes = account.bytes().saturating_add(if is_asker { more_bytes } else { 0 });
            census.staying_bytes = census.staying_bytes.saturating_add(bytes);
            census.staying.push((account, bytes));
        }
        census
    }
}
