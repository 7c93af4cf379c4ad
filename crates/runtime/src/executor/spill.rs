//! What a lane does with rows for which it has no room: those that its joins look up, and those that its operators hold.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use baton_columns::Batch;
use baton_operators::{Block, Part, Spill};
use baton_plan::{EvalError, Placement};
use baton_sandbox::check_memory;

use super::{Executor, lane::Slot};
use crate::memory::{Keeping, LOOKUP_WEIGHT, SpillBuffer, Stored};

/// However little a worker has for its tables, its lanes are sized as if it had this.
const LEAST_TABLE_BYTES: usize = 64 << 20;
/// What a join takes for each row of a table beside its columns.
const INDEX_BYTES: usize = 16;

/// One lane's.
struct LaneSpill {
    executor: Arc<Executor>,
    bytes: AtomicU64,
}

struct Buffers(Vec<Arc<SpillBuffer>>);

impl Executor {
    /// Shards are sized so that those of all threads take this together. One that takes it alone has a hot key.
    fn room_bytes(&self) -> usize {
        (self.memory.table_bytes() as usize).max(LEAST_TABLE_BYTES) / 2
    }

    pub(super) fn lane_spill(self: &Arc<Self>) -> Arc<dyn Spill> {
        Arc::new(LaneSpill { executor: self.clone(), bytes: 0.into() })
    }
}

impl Slot {
    /// What the lane of `part` looks rows up in, each also in blocks if it is too large. A table that was broadcast is not,
    /// as a plan that shards it is far better.
    pub(super) fn lookups(&self, part: usize) -> impl Iterator<Item = (&Arc<Stored>, Option<Arc<Part>>)> {
        let executor = &*self.opened.executor;
        self.lookups.iter().zip(&executor.outlines[self.stage].lookups).map(move |(parts, &table)| {
            let (rows, placement) = (&parts[part % parts.len()], executor.plan.tables[table].placement);
            (rows, (placement != Placement::Replicated).then(|| in_blocks(rows, executor)).flatten())
        })
    }
}

fn in_blocks(rows: &Stored, executor: &Executor) -> Option<Arc<Part>> {
    let weight = |bytes: usize, rows: usize| bytes * LOOKUP_WEIGHT as usize + rows * INDEX_BYTES;
    // One that is in memory may have its index already.
    let most_bytes = executor.room_bytes() * if rows.resident().is_some() { 2 } else { 1 };
    (weight(rows.bytes(), rows.rows()) > most_bytes).then_some(())?;
    let block_bytes = executor.room_bytes() / 2 / executor.host.runtime.threads();
    let (mut blocks, mut filled) = (Vec::<Vec<_>>::new(), usize::MAX);
    for spill_buffer in rows.spill_buffers.iter().filter(|it| it.rows > 0) {
        if filled >= block_bytes {
            blocks.push(Vec::new());
            filled = 0;
        }
        filled += weight(spill_buffer.bytes, spill_buffer.rows);
        blocks.last_mut()?.push(spill_buffer.clone());
    }
    let blocks = blocks.into_iter().map(|block| Box::new(Buffers(block)) as Box<dyn Block>);
    Some(Arc::new(Part::in_blocks(rows.schema().clone(), blocks.collect())))
}

impl Spill for LaneSpill {
    fn room_bytes(&self) -> usize {
        self.executor.room_bytes()
    }

    /// A window spills each row twice, and with its keys. So far it may grow like a table.
    fn put(&self, rows: Batch) -> Result<Box<dyn Block>, EvalError> {
        let bytes = rows.bytes() as u64;
        self.executor.check_table((self.bytes.fetch_add(bytes, Relaxed) + bytes) / 4)?;
        Ok(Box::new(Buffers(vec![self.executor.memory.buffer(rows, Keeping::OVERFLOW)])))
    }
}

impl Block for Buffers {
    fn bytes(&self) -> usize {
        self.0.iter().map(|spill_buffer| spill_buffer.bytes).sum()
    }

    fn load(&self) -> Result<Batch, EvalError> {
        check_memory(self.bytes())?;
        let damaged = |_| EvalError::Interrupted("rows that it had spilled to disk cannot be read back".into());
        let batches = self.0.iter().map(|spill_buffer| spill_buffer.read().map_err(damaged));
        Ok(Batch::concat(&batches.collect::<Result<Vec<_>, _>>()?))
    }
}
