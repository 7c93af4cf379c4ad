//! A worker's memory budget. Rows at rest are counted against it, and go to disk when it is used up.
//!
//! Rows in motion are bounded by credit and by the size of a lane's step. What an operator accumulates is bounded by
//! the size of a shard: a run that would not fit gets many, and works on a few at a time. All of those
//! are counts and guesses, so `pressure` also watches the size of the process, and sends rows to disk as it grows.
//! If the process passes its budget all the same, `guard` stops the run or the request that has allocated the most.

mod begun_splits;
mod cache;
mod guard;
mod pressure;
mod rest;
mod rules;
mod spill_buffer;

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use baton_columns::{Allocator, Batch, Column, RuleCache};
use baton_host::{Disk, Host, Spilled};
use baton_operators::{KeyCache, Part, Reservation};
use baton_plan::{Placement, Plan, Role, Scope, TableId};
use parking_lot::Mutex;
use tokio::sync::Notify;

pub use self::cache::{CacheBudgets, CacheMetrics, Extent, Key, SplitKey, is_resumable, is_split_wise};
use self::{cache::Cache, pressure::Pressure};
pub(crate) use self::{
    cache::{FetchedMatches, Pinned, SkipperLoan, is_kept, is_lane_wise, shuffle_fingerprint, write_when_idle},
    guard::guard,
    rest::rest_when_idle,
    spill_buffer::{Counted, Parts, SpillBuffer, Stored},
};

/// What the process takes apart from its tables: its code, and the rows in motion. And what each compute thread needs.
const BASE_BYTES: u64 = 112 << 20;
const THREAD_BYTES: u64 = 16 << 20;
/// However full the process is, rows at rest may have this part of the budget, or every small table would go to disk.
const LEAST_TABLES_DIVISOR: u64 = 16;
/// A lane that reads an input holds its pages, and rows for every shard. It may take a third of this.
const READER_BYTES: u64 = 48 << 20;
/// A join keeps its table's rows once more, in one piece, and an index.
pub(crate) const LOOKUP_WEIGHT: u64 = 3;
/// The rows of a checkpoint stay in memory while the tables' budget is no fuller than this.
const SAVED_ROWS_PERCENT: u64 = 25;

/// How the rows of a table are kept.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Keeping {
    /// They stay in memory while the tables' budget is no fuller than this.
    up_to_percent: u64,
    /// Each of their bytes counts so many times.
    pub weight: u64,
}

impl Keeping {
    /// For rows that are soon read and dropped. Prepared rows leave room for them.
    pub const PASSING: Self = Self { up_to_percent: 100, weight: 1 };

    /// For the rows of a prepared table that no join looks up.
    pub const PREPARED: Self = Self { up_to_percent: 75, weight: 1 };

    /// For the rows that an operator has no room for. It needs half of the budget to work on them.
    pub const OVERFLOW: Self = Self { up_to_percent: 50, weight: 1 };

    /// For rows that must stay in memory.
    pub const RESIDENT: Self = Self { up_to_percent: u64::MAX, weight: 1 };

    /// For what only saves time. It leaves room for passing rows.
    const CACHED: Self = Self { up_to_percent: 85, weight: 1 };

    pub fn of(plan: &Plan, id: TableId) -> Self {
        let table = &plan.tables[id];
        let is_looked_up = plan.stages.iter().any(|stage| stage.lookups().contains(&id));
        let up_to_percent = match (table.placement, table.scope) {
            // Every lane needs all of it at once. The planner makes such a table only of what it expects to be small.
            (Placement::Replicated | Placement::Coordinator, _) if is_looked_up => Self::RESIDENT.up_to_percent,
            // Several times the carried table, and read once. The room is for the table that is made of it.
            _ if matches!(table.role, Role::SavedCarried(_)) => SAVED_ROWS_PERCENT,
            (_, Scope::Once) => Self::PREPARED.up_to_percent,
            _ => Self::PASSING.up_to_percent,
        };
        Self { up_to_percent, weight: if is_looked_up { LOOKUP_WEIGHT } else { 1 } }
    }

    pub fn may_spill(self) -> bool {
        self.up_to_percent != Self::RESIDENT.up_to_percent
    }
}

/// A worker's memory budget, and the rows that are counted against it.
pub struct Memory {
    pub(crate) cache: Cache,
    pub(crate) begun_splits: begun_splits::BegunSplits,
    pressure: Pressure,
    disk: Arc<dyn Disk>,
    /// For the whole process.
    pub budget_bytes: u64,
    /// The part of the budget that is for rows at rest.
    table_bytes: u64,
    held_bytes: Arc<AtomicU64>,
    /// The rows that have gone to disk for lack of room, by their size in memory.
    pub spilled_bytes: AtomicU64,
    /// Whether the last rows that should have gone to disk could not.
    is_disk_full: AtomicBool,
    /// Wakes the task that removes the cache's files when the disk runs short.
    spilling: Notify,
    /// How many the worker has joined.
    epochs: AtomicU64,
    /// Of the last one that it left.
    left_rules: Mutex<Option<(rules::Owner, Arc<RuleCache>)>>,
}

impl Memory {
    /// With nothing held.
    pub fn new(host: &Host, budget_bytes: u64, cache_budgets: CacheBudgets) -> Self {
        let working_bytes = BASE_BYTES + THREAD_BYTES * host.runtime.threads() as u64;
        // A quarter of the rest is for operators, and for what the allocator has not given back yet.
        let table_bytes = (budget_bytes.saturating_sub(working_bytes) / 4 * 3).max(budget_bytes / LEAST_TABLES_DIVISOR);
        Self {
            cache: Cache::new(host, budget_bytes, table_bytes, cache_budgets),
            spilling: Notify::new(),
            begun_splits: Default::default(),
            pressure: Pressure::new(host.runtime.clone(), budget_bytes),
            disk: host.disk.clone(),
            budget_bytes,
            table_bytes,
            held_bytes: Arc::default(),
            spilled_bytes: 0.into(),
            is_disk_full: false.into(),
            epochs: 0.into(),
            left_rules: Mutex::default(),
        }
    }

    /// The worker joins an epoch, which may not fit its memory, and may be its only one.
    pub(crate) fn begin_epoch(&self, is_tight: bool, is_alone: bool) {
        self.epochs.fetch_add(1, Relaxed);
        if is_tight || is_alone {
            Allocator::set_frugal(is_tight);
        }
    }

    /// The part of the budget that is for rows at rest.
    pub fn table_bytes(&self) -> u64 {
        self.table_bytes
    }

    /// How many lanes of a stage may read an input at once.
    pub(crate) fn readers(&self) -> usize {
        (self.budget_bytes / READER_BYTES).max(2) as usize
    }

    /// What the budget has for operators, once tables that no run is using have made way for `wanted_bytes`.
    pub(crate) fn make_room_for_operators(&self, wanted_bytes: u64) -> u64 {
        let room = || self.budget_bytes.saturating_sub(BASE_BYTES + self.held_bytes());
        while room() < wanted_bytes && self.cache.evict_one() {}
        room()
    }

    /// Why work that needs so many bytes is stopped on the worker with this name.
    pub(crate) fn lack_of_room(&self, bytes: u64, name: &str) -> String {
        format!(
            "it has come to about {} MiB at once, and {name} has {} MiB in all",
            bytes >> 20,
            self.budget_bytes >> 20
        )
    }

    /// Whether the last attempt to spill has failed.
    pub(crate) fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(Relaxed)
    }

    /// Whether rows at rest have filled both the memory and what they may have of the disk.
    pub(crate) fn is_exhausted(&self) -> bool {
        self.is_disk_full() && self.pressure.is_over(0)
    }

    /// See [`CacheMetrics`].
    pub fn cache_metrics(&self) -> CacheMetrics {
        self.cache.metrics()
    }

    /// The rows at rest that are in memory.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }

    /// Whether so many more bytes would stay in memory.
    pub(crate) fn has_room(&self, bytes: usize, keeping: Keeping) -> bool {
        let is_pressed = || self.is_worth_spilling(bytes as u64) && self.pressure.is_over(bytes as u64);
        self.is_within_count(bytes, keeping) && !(keeping.may_spill() && is_pressed())
    }

    fn is_worth_spilling(&self, more_bytes: u64) -> bool {
        self.held_bytes() + more_bytes > self.budget_bytes / LEAST_TABLES_DIVISOR
    }

    fn is_within_count(&self, bytes: usize, keeping: Keeping) -> bool {
        self.held_bytes.load(Relaxed) + bytes as u64 * keeping.weight <= self.limit_bytes(keeping)
    }

    fn limit_bytes(&self, keeping: Keeping) -> u64 {
        (self.table_bytes / 100).max(1).saturating_mul(keeping.up_to_percent)
    }

    /// Counts so many bytes among the rows at rest, until the result is dropped.
    pub(crate) fn count(&self, bytes: usize) -> Counted {
        Counted::new(bytes as u64, &self.held_bytes)
    }

    /// An empty cache of fixed keys, which grows only while there is room to spare.
    pub(crate) fn key_cache(self: &Arc<Self>) -> Arc<KeyCache> {
        let memory = self.clone();
        KeyCache::new(move |bytes| {
            while !memory.is_within_count(bytes, Keeping::CACHED) && memory.cache.evict_one() {}
            memory.drop_idle_for(bytes as u64);
            memory.has_room(bytes, Keeping::CACHED).then(|| Box::new(memory.count(bytes)) as Reservation)
        })
    }

    /// Whether even passing rows would go to disk now, and no idle entry of the cache can make way for them.
    pub(crate) fn is_short(&self) -> bool {
        !self.has_room(0, Keeping::PASSING) && !self.cache.evict_unawaited()
    }

    /// Puts a batch to rest. This may write to disk, so it belongs on a compute thread unless there is room.
    pub(crate) fn buffer(&self, batch: Batch, keeping: Keeping) -> Arc<SpillBuffer> {
        let bytes = batch.bytes();
        self.buffer_of(batch, bytes, keeping)
    }

    /// The same for a batch that takes only so many `bytes` of its own.
    pub(crate) fn buffer_of(&self, batch: Batch, bytes: usize, keeping: Keeping) -> Arc<SpillBuffer> {
        // The columns that come from the cache have been counted, and their weight is all that is left to add.
        let shared = batch.columns().iter().filter(|column| column.is_shareable()).map(Column::bytes).sum::<usize>();
        let counted = (bytes * keeping.weight as usize).saturating_sub(shared);
        let added = counted.div_ceil(keeping.weight as usize);
        let evict = if keeping.may_spill() && !self.is_disk_full() { Cache::evict_unawaited } else { Cache::evict_one };
        while !self.is_within_count(added, keeping) && evict(&self.cache) {}
        // With a full disk the rows stay in memory after all: that may cost time, where giving up would cost the run.
        if let Some(spilled) = (!self.has_room(added, keeping)).then(|| self.spill(&batch)).flatten() {
            return SpillBuffer::on_disk(&batch, spilled);
        }
        let spill_buffer = SpillBuffer::in_memory(batch, bytes, Counted::new(counted as u64, &self.held_bytes));
        if keeping.may_spill() {
            self.pressure.note(&spill_buffer);
        }
        spill_buffer
    }

    /// Whether so many spilled bytes could come back and stay, once idle entries of the cache have made way. `all_bytes` are
    /// those of their whole table.
    pub(crate) fn make_room_to_unspill(&self, bytes: usize, all_bytes: usize, keeping: Keeping) -> bool {
        // With no slack they would be the next to go.
        let wanted = bytes + bytes / 4;
        if (all_bytes as u64).saturating_mul(keeping.weight) > self.limit_bytes(keeping) {
            return false;
        }
        while !self.is_within_count(wanted, keeping) && self.cache.evict_unawaited() {}
        self.drop_idle_for(wanted as u64 * keeping.weight);
        self.is_within_count(wanted, keeping) && !self.pressure.is_over(wanted as u64 * keeping.weight)
    }

    /// Reads a batch back for good, if there is room. This belongs on a compute thread.
    pub(crate) fn unspill(&self, spill_buffer: &Arc<SpillBuffer>, keeping: Keeping) -> Option<()> {
        self.has_room(spill_buffer.bytes, keeping).then_some(())?;
        spill_buffer.move_back(spill_buffer.read().ok()?, self.count(spill_buffer.bytes * keeping.weight as usize));
        self.pressure.note(spill_buffer);
        Some(())
    }

    fn spill(&self, batch: &Batch) -> Option<Box<dyn Spilled>> {
        Allocator::set_frugal(true);
        self.spilling.notify_one();
        let spilled = self.disk.spill(batch.encode_to_spill().into()).ok();
        self.is_disk_full.store(spilled.is_none(), Relaxed);
        self.spilled_bytes.fetch_add(spilled.as_ref().map_or(0, |_| batch.bytes() as u64), Relaxed);
        spilled
    }

    /// Puts a whole part to rest. If it fits, it stays the very part that it is, with its indexes.
    pub(crate) fn store(&self, part: Part, keeping: Keeping) -> Arc<Stored> {
        let spill_buffers = part.batches().iter().map(|batch| self.buffer(batch.clone(), keeping)).collect();
        Stored::of_part(part, spill_buffers)
    }
}

#[cfg(test)]
#[tokio::test]
async fn spilled_rows_come_back_once_there_is_room() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (host, _) = Host::real(dir.path(), listener, 1, None).unwrap();
    let (memory, keeping) = (Memory::new(&host, 8 << 30, CacheBudgets::default()), Keeping::PREPARED);
    let values = Vec::from_iter((0..1000).map(f64::from));
    let batch = Batch::new(vec![Column::from_floats(values.clone(), None)], values.len());
    let other_rows = memory.count(memory.table_bytes() as usize);
    let buffer = memory.buffer(batch, keeping);
    let part = Stored::new(Arc::new(arrow::datatypes::Schema::empty()), vec![buffer.clone()]);
    assert!(!memory.make_room_to_unspill(part.bytes(), part.bytes(), keeping));
    assert!(memory.unspill(&buffer, keeping).is_none() && part.resident().is_none());

    drop(other_rows);
    assert!(!memory.make_room_to_unspill(part.bytes(), memory.table_bytes() as usize, keeping));
    assert!(memory.make_room_to_unspill(part.bytes(), part.bytes(), keeping));
    memory.unspill(&buffer, keeping).unwrap();
    part.reassemble();
    assert_eq!(part.resident().unwrap().batches()[0].column(0).floats().unwrap().to_vec(), values);
    assert_eq!(memory.held_bytes(), part.bytes() as u64);

    buffer.move_to(memory.spill(&buffer.batch().unwrap()).unwrap());
    assert!(part.resident().is_none() && memory.held_bytes() == 0);
}
