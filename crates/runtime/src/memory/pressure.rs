//! Keeps the process within its budget by its size as the system gives it, whatever has made it grow.
//!
//! No count sees everything: an index may be several times its rows, and the allocator keeps what has been freed. So a
//! lane that finds the process near its budget stops to make room, and the other lanes wait for it.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use baton_columns::Allocator;
use baton_host::Runtime;
use baton_sandbox::Payer;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Memory, SpillBuffer};

/// The system is asked no more often.
const LOOK_GAP_MICROSECONDS: u64 = 1000;
/// The line is this part of the budget below it, for what lanes take between two batches.
const HEADROOM_DIVISOR: u64 = 7;
const LEAST_HEADROOM_BYTES: u64 = 32 << 20;
/// Room is made in steps of this part of the budget.
const STEP_DIVISOR: u64 = 32;
const LEAST_STEP_BYTES: u64 = 4 << 20;

pub(super) struct Pressure {
    runtime: Arc<dyn Runtime>,
    line_bytes: u64,
    step_bytes: u64,
    started: Instant,
    /// In microseconds since then.
    next_look: AtomicU64,
    /// At the last look; or zero, if the system does not tell.
    resident_bytes: AtomicU64,
    /// The least that the process has had since room was last made. Until it has grown again, there is none to make.
    least_bytes: AtomicU64,
    making_room: Mutex<()>,
    /// The oldest first. Those are prepared rows, which are written once, where a version's would be written each time.
    spillable: Mutex<VecDeque<Weak<SpillBuffer>>>,
}

impl Pressure {
    pub fn new(runtime: Arc<dyn Runtime>, budget_bytes: u64) -> Self {
        Self {
            runtime,
            line_bytes: budget_bytes.saturating_sub((budget_bytes / HEADROOM_DIVISOR).max(LEAST_HEADROOM_BYTES)),
            step_bytes: (budget_bytes / STEP_DIVISOR).max(LEAST_STEP_BYTES),
            started: Instant::now(),
            next_look: 0.into(),
            resident_bytes: 0.into(),
            least_bytes: 0.into(),
            making_room: Mutex::default(),
            spillable: Mutex::default(),
        }
    }

    /// Whether so many more bytes would take the process over the line.
    pub fn is_over(&self, bytes: u64) -> bool {
        let now = self.started.elapsed().as_micros() as u64;
        if now >= self.next_look.load(Relaxed) {
            self.next_look.store(now + LOOK_GAP_MICROSECONDS, Relaxed);
            self.look();
        }
        let resident_bytes = self.resident_bytes.load(Relaxed);
        resident_bytes > 0 && resident_bytes + bytes > self.line_bytes
    }

    fn look(&self) -> u64 {
        let resident_bytes = self.runtime.resident_bytes().unwrap_or(0);
        self.resident_bytes.store(resident_bytes, Relaxed);
        self.least_bytes.fetch_min(resident_bytes, Relaxed);
        resident_bytes
    }

    /// The spill buffer may be sent to disk later.
    pub fn note(&self, spill_buffer: &Arc<SpillBuffer>) {
        let mut spillable = self.spillable.lock();
        if spillable.len() == spillable.capacity() {
            spillable.retain(|spill_buffer| spill_buffer.strong_count() > 0);
            let alive = spillable.len();
            spillable.reserve(alive);
        }
        spillable.push_back(Arc::downgrade(spill_buffer));
    }

    fn oldest(&self) -> Option<Arc<SpillBuffer>> {
        let mut spillable = self.spillable.lock();
        std::iter::from_fn(|| spillable.pop_front()).find_map(|spill_buffer| spill_buffer.upgrade())
    }

    fn trim(&self) {
        Allocator::trim();
        self.runtime.release_program();
        self.least_bytes.store(self.look(), Relaxed);
    }
}

impl Memory {
    /// Tries to keep `wanted_bytes` free below the line. This may write to disk, so it belongs on a compute thread.
    pub(crate) fn make_room(&self, wanted_bytes: u64) {
        let pressure = &self.pressure;
        if !pressure.is_over(wanted_bytes) {
            return;
        }
        let _alone = pressure.making_room.lock();
        Allocator::set_frugal(true);
        if pressure.resident_bytes.load(Relaxed) > pressure.least_bytes.load(Relaxed) + pressure.step_bytes {
            pressure.trim();
        }
        // The rows may be any run's, and the guard may be waiting for this lock.
        let free = || Payer::NOBODY.charge(|| self.free(pressure.step_bytes));
        while pressure.is_over(wanted_bytes) && self.is_worth_spilling(0) && free() {
            pressure.trim();
        }
    }

    /// Gives freed memory back to the system. Gives whether the process is still over the line.
    pub(crate) fn stays_over(&self) -> bool {
        self.pressure.is_over(0) && {
            baton_host::in_place(usize::MAX, || self.pressure.trim());
            self.pressure.is_over(0)
        }
    }

    /// Makes room too, before a run is stopped. It trusts no count, so it also drops what seems too small to be worth it.
    pub(super) fn shed(&self, wanted_bytes: u64) {
        self.left_rules.lock().take();
        self.begun_splits.forget();
        self.pressure.trim();
        self.make_room(wanted_bytes);
        if self.pressure.is_over(wanted_bytes) {
            while self.cache.evict_one() {}
            self.pressure.trim();
        }
    }

    /// Likewise, for memory that only saves time: it drops what no run is using, and nothing else.
    pub(super) fn drop_idle_for(&self, wanted_bytes: u64) {
        let pressure = &self.pressure;
        if !pressure.is_over(wanted_bytes) {
            return;
        }
        let _alone = pressure.making_room.lock();
        let least_held = self.held_bytes().saturating_sub(wanted_bytes + pressure.step_bytes);
        let mut has_evicted = false;
        while self.held_bytes() > least_held && self.cache.evict_unawaited() {
            has_evicted = true;
        }
        if has_evicted
            || pressure.resident_bytes.load(Relaxed) > pressure.least_bytes.load(Relaxed) + pressure.step_bytes
        {
            pressure.trim();
        }
    }

    /// Drops what no run is using, then sends rows to disk, and last drops a column that is awaited. Gives whether it has freed anything.
    fn free(&self, bytes: u64) -> bool {
        let (before, mut freed_bytes) = (self.held_bytes(), 0);
        while freed_bytes < bytes && self.cache.evict_unawaited() {
            freed_bytes = before.saturating_sub(self.held_bytes());
        }
        while freed_bytes < bytes
            && let Some(spill_buffer) = self.pressure.oldest()
        {
            let Some(spilled) = spill_buffer.batch().and_then(|batch| self.spill(&batch)) else {
                self.pressure.note(&spill_buffer);
                break;
            };
            spill_buffer.move_to(spilled);
            freed_bytes += spill_buffer.bytes as u64;
        }
        freed_bytes > 0 || self.begun_splits.forget() || self.cache.evict_one()
    }
}
