//! A worker's memory budget. Rows at rest are counted against it, and go to disk when it is used up.
//!
//! Rows in motion are bounded by credit and by the size of a lane's step. What an operator accumulates is bounded by
//! the size of a shard: a run that would not fit gets many, and works on a few at a time.

mod prepared;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use arrow::datatypes::SchemaRef;
use baton_columns::{Allocator, Batch};
use baton_host::{Disk, Host, Spilled};
use baton_operators::Part;
use baton_plan::{Placement, Plan, Scope, TableId};

use self::prepared::Prepared;
pub(crate) use self::prepared::{Pinned, is_kept, is_split_wise, split_key};
use crate::message::{Fault, Setback};

/// What the process takes apart from its tables: its code, and the rows in motion. And what each compute thread needs.
const BASE_BYTES: u64 = 112 << 20;
const THREAD_BYTES: u64 = 16 << 20;
/// A join keeps its table's rows once more, in one piece, and an index.
const LOOKUP_WEIGHT: u64 = 3;

/// How the rows of a table are kept.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Keeping {
    /// They stay in memory while the tables' budget is no fuller than this.
    up_to_percent: u64,
    /// Each of their bytes counts so many times.
    weight: u64,
}

impl Keeping {
    /// For rows that are soon read and dropped. Prepared rows leave room for them.
    pub const PASSING: Self = Self { up_to_percent: 100, weight: 1 };

    /// For rows that must stay in memory.
    pub const RESIDENT: Self = Self { up_to_percent: u64::MAX, weight: 1 };

    pub fn of(plan: &Plan, id: TableId) -> Self {
        let table = &plan.tables[id];
        let is_looked_up = plan.stages.iter().any(|stage| stage.lookups().contains(&id));
        let up_to_percent = match (table.placement, table.scope) {
            // Every lane needs all of it at once. The planner makes such a table only of what it expects to be small.
            (Placement::Replicated | Placement::Lead, _) if is_looked_up => Self::RESIDENT.up_to_percent,
            (_, Scope::Once) => 75,
            _ => Self::PASSING.up_to_percent,
        };
        Self { up_to_percent, weight: if is_looked_up { LOOKUP_WEIGHT } else { 1 } }
    }
}

pub(crate) struct Memory {
    pub prepared: Prepared,
    disk: Arc<dyn Disk>,
    budget_bytes: u64,
    /// The part of the budget that is for rows at rest.
    table_bytes: u64,
    held_bytes: Arc<AtomicU64>,
    pub spilled_bytes: AtomicU64,
}

impl Memory {
    pub fn new(host: &Host, budget_bytes: u64) -> Self {
        let working_bytes = BASE_BYTES + THREAD_BYTES * host.runtime.threads() as u64;
        // A quarter of the rest is for operators, and for what the allocator has not given back yet.
        let table_bytes = (budget_bytes.saturating_sub(working_bytes) / 4 * 3).max(budget_bytes / 16);
        Self {
            prepared: Prepared::new(table_bytes),
            disk: host.disk.clone(),
            budget_bytes,
            table_bytes,
            held_bytes: Arc::default(),
            spilled_bytes: 0.into(),
        }
    }

    pub fn table_bytes(&self) -> u64 {
        self.table_bytes
    }

    /// What the budget has for operators, once tables that no run is using have made way for `wanted_bytes`.
    pub fn make_room_for_operators(&self, wanted_bytes: u64) -> u64 {
        let room = || self.budget_bytes.saturating_sub(BASE_BYTES + self.held_bytes());
        while room() < wanted_bytes && self.prepared.evict_one() {}
        room()
    }

    /// The rows at rest that are in memory.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes.load(Relaxed)
    }

    /// Whether so many more bytes would stay in memory.
    pub fn has_room(&self, bytes: usize, keeping: Keeping) -> bool {
        let limit = (self.table_bytes / 100).max(1).saturating_mul(keeping.up_to_percent);
        self.held_bytes.load(Relaxed) + bytes as u64 * keeping.weight <= limit
    }

    /// Puts a batch to rest. This may write to disk, so it belongs on a compute thread unless there is room.
    pub fn stash(&self, batch: Batch, keeping: Keeping) -> Arc<Stash> {
        let (rows, bytes) = (batch.rows(), batch.bytes());
        while !self.has_room(bytes, keeping) && self.prepared.evict_one() {}
        // With a full disk the rows stay in memory after all: that may cost time, where giving up would cost the run.
        let spilled = (!self.has_room(bytes, keeping)).then(|| self.spill(&batch)).flatten();
        self.spilled_bytes.fetch_add(spilled.as_ref().map_or(0, |_| bytes as u64), Relaxed);
        let place = spilled.map_or_else(
            || {
                let counted_bytes = bytes as u64 * keeping.weight;
                self.held_bytes.fetch_add(counted_bytes, Relaxed);
                Place::Memory { batch, counted_bytes, held_bytes: self.held_bytes.clone() }
            },
            Place::Disk,
        );
        Arc::new(Stash { rows, bytes, place })
    }

    fn spill(&self, batch: &Batch) -> Option<Box<dyn Spilled>> {
        Allocator::be_frugal();
        self.disk.spill(&batch.encode_to_spill()).ok()
    }

    /// Puts a whole part to rest. If it fits, it stays the very part that it is, with its indexes.
    pub fn store(&self, part: Part, keeping: Keeping) -> Arc<Stored> {
        let stashes: Vec<_> = part.batches().iter().map(|batch| self.stash(batch.clone(), keeping)).collect();
        let (schema, fits) = (part.schema().clone(), stashes.iter().all(|stash| stash.in_memory().is_some()));
        Arc::new(Stored { schema, stashes, resident: fits.then(|| Arc::new(part)) })
    }
}

/// One batch at rest.
pub(crate) struct Stash {
    pub rows: usize,
    pub bytes: usize,
    place: Place,
}

enum Place {
    Memory { batch: Batch, counted_bytes: u64, held_bytes: Arc<AtomicU64> },
    Disk(Box<dyn Spilled>),
}

impl Stash {
    pub fn in_memory(&self) -> Option<&Batch> {
        if let Place::Memory { batch, .. } = &self.place { Some(batch) } else { None }
    }

    /// The batch's own checksum finds damage on disk. That ends the epoch, and the rows are made again.
    pub fn load(&self) -> Result<Batch, Fault> {
        match &self.place {
            Place::Memory { batch, .. } => Ok(batch.clone()),
            Place::Disk(spilled) => {
                let batch = spilled.read().ok().and_then(|bytes| Batch::decode_spilled(bytes.into()).ok());
                batch.ok_or(Fault::Setback(Setback::DamagedSpill))
            }
        }
    }
}

impl Drop for Stash {
    fn drop(&mut self) {
        if let Place::Memory { counted_bytes, held_bytes, .. } = &self.place {
            held_bytes.fetch_sub(*counted_bytes, Relaxed);
        }
    }
}

/// What a worker has of a table: a part for each of its shards or splits, or else one. In the loop, one part may be
/// several shards.
pub(crate) type Parts = Vec<Arc<Stored>>;

/// One part of a table, at rest.
pub(crate) struct Stored {
    schema: SchemaRef,
    pub stashes: Vec<Arc<Stash>>,
    /// Set if nothing of it is on disk.
    resident: Option<Arc<Part>>,
}

impl Stored {
    pub fn new(schema: SchemaRef, stashes: Vec<Arc<Stash>>) -> Arc<Self> {
        let batches: Option<Vec<_>> = stashes.iter().map(|stash| stash.in_memory().cloned()).collect();
        let resident = batches.map(|batches| Arc::new(Part::new(schema.clone(), batches)));
        Arc::new(Self { schema, stashes, resident })
    }

    /// The rows of all of these, of which there is at least one. Nothing is copied.
    pub fn join(parts: &[&Arc<Self>]) -> Arc<Self> {
        match parts {
            [only] => Arc::clone(only),
            _ => Self::new(parts[0].schema.clone(), parts.iter().flat_map(|part| part.stashes.clone()).collect()),
        }
    }

    pub fn rows(&self) -> usize {
        self.stashes.iter().map(|stash| stash.rows).sum()
    }

    /// Its size, wherever it is.
    pub fn bytes(&self) -> usize {
        self.stashes.iter().map(|stash| stash.bytes).sum()
    }

    /// What it takes to load it and work on it, beyond what is counted for it at rest.
    pub fn loading_bytes(&self) -> usize {
        if self.resident.is_some() { 0 } else { self.bytes() * LOOKUP_WEIGHT as usize }
    }

    /// All of it, in memory for as long as the result is held.
    pub fn load(&self) -> Result<Arc<Part>, Fault> {
        if let Some(part) = &self.resident {
            return Ok(part.clone());
        }
        let batches = self.stashes.iter().map(|stash| stash.load()).collect::<Result<_, _>>()?;
        Ok(Arc::new(Part::new(self.schema.clone(), batches)))
    }
}
