//! Limits what all sandboxes take together. Each has a limit of its own, but jobs that give way to others pile up.
//!
//! Most jobs take a fraction of their limit, so nothing is set aside for them. If their real sizes pass the common limit,
//! a large one is killed, and its caller [tries again](crate::Retries). The first in line, mostly the oldest, is spared.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Instant,
};

use parking_lot::Mutex;

use crate::{Stop, Supervisor, pool::POLL_GAP};

/// The limit is this part of a worker's budget, or else so many bytes.
const BUDGET_DIVISOR: u64 = 2;
const LEAST_BYTES: u64 = 512 << 20;
/// Killing a smaller sandbox would gain little.
const SMALL_BYTES: u64 = 32 << 20;

static LIMIT_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
/// The sandboxes that have a job, the first in line first. None has been waited for, so each id is still its own.
static AT_WORK: Mutex<Vec<Entry>> = Mutex::new(Vec::new());

struct Entry {
    process_id: u32,
    is_killed: bool,
}

/// Sets the common limit, for a worker with this much memory. Until then there is none.
pub fn limit_total(budget_bytes: u64) {
    LIMIT_BYTES.store((budget_bytes / BUDGET_DIVISOR).max(LEAST_BYTES), Relaxed);
}

/// A sandbox counts until this is dropped, which must be before it is waited for.
pub(crate) struct Counted(u32);

impl Counted {
    pub fn new(process_id: u32, goes_first: bool) -> Self {
        let mut line = AT_WORK.lock();
        let place = if goes_first { 0 } else { line.len() };
        line.insert(place, Entry { process_id, is_killed: false });
        Self(process_id)
    }

    /// Why it has been killed for the others' sake, if it has.
    pub fn cause_of_death(self) -> Option<Stop> {
        let is_killed = AT_WORK.lock().iter().any(|entry| entry.process_id == self.0 && entry.is_killed);
        is_killed.then(|| Stop::Crowded(LIMIT_BYTES.load(Relaxed)))
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        AT_WORK.lock().retain(|entry| entry.process_id != self.0);
    }
}

/// Whether [`enforce`] has anything to look at.
pub(crate) fn is_shared() -> bool {
    AT_WORK.lock().len() > 1
}

/// Kills the last large sandboxes in line until the rest fit.
pub(crate) fn enforce() {
    let sizes = sizes();
    let mut total: u64 = sizes.iter().map(|(_, bytes)| bytes).sum();
    let large = Vec::from_iter(sizes.into_iter().filter(|(_, bytes)| *bytes > SMALL_BYTES));
    for (process_id, bytes) in large.into_iter().skip(1).rev() {
        if total > LIMIT_BYTES.load(Relaxed)
            && let Some(entry) = AT_WORK.lock().iter_mut().find(|entry| entry.process_id == process_id)
        {
            // SAFETY: it takes no pointer.
            unsafe { libc::kill(process_id as libc::pid_t, libc::SIGKILL) };
            (entry.is_killed, total) = (true, total - bytes);
        }
    }
}

/// Comes before a job is tried again.
pub(crate) fn wait_for_room(deadline: Instant, may_yield: bool) {
    let is_crowded = || sizes().iter().map(|(_, bytes)| bytes).sum::<u64>() > LIMIT_BYTES.load(Relaxed) / 2;
    while is_crowded() && Instant::now() < deadline && !Supervisor::is_cancelled() {
        thread::sleep(POLL_GAP);
        if may_yield {
            Supervisor::yield_thread();
        }
    }
}

fn sizes() -> Vec<(u32, u64)> {
    let alive = Vec::from_iter(AT_WORK.lock().iter().filter(|entry| !entry.is_killed).map(|entry| entry.process_id));
    alive.into_iter().map(|process_id| (process_id, own_bytes(process_id).unwrap_or(0))).collect()
}

/// What a process has in memory, apart from the program's code, which all share. Only Linux tells.
fn own_bytes(process_id: u32) -> Option<u64> {
    let pages = std::fs::read_to_string(format!("/proc/{process_id}/statm")).ok()?;
    let mut pages = pages.split(' ').skip(1).map(|count| count.parse::<u64>().ok());
    let (resident, shared) = (pages.next()??, pages.next()??);
    // SAFETY: it takes no pointer.
    Some(resident.saturating_sub(shared) * unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64)
}
