//! Makes a prepared shard quick to read: in large batches, and in the order that suits the loop.
//!
//! Its rows came in small pieces from many lanes, and the loop would pay for each piece in every iteration.

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch};
use baton_plan::{Placement, Scope, TableId};

use super::{Executor, version::Opened};
use crate::{memory::SpillBuffer, message::Fault};

/// However little memory there is, a thread may use this much.
const LEAST_WORKING_BYTES: usize = 8 << 20;

impl Opened {
    /// The rows of one part of a table, which have just come.
    pub async fn arranged(
        &self,
        table: TableId,
        spill_buffers: Vec<Arc<SpillBuffer>>,
    ) -> Result<Vec<Arc<SpillBuffer>>, Fault> {
        let (executor, described) = (self.executor.clone(), &self.executor.plan.tables[table]);
        let is_prepared_shard = (described.scope, described.placement) == (Scope::Once, Placement::Sharded);
        let rows: usize = spill_buffers.iter().map(|spill_buffer| spill_buffer.rows).sum();
        let is_in_pieces = spill_buffers.len() > 1 + rows / (BATCH_ROWS / 4);
        if !(executor.program.arranges(table) || (is_prepared_shard && is_in_pieces && self.is_read_by_the_loop(table)))
        {
            return Ok(spill_buffers);
        }
        self.executor.compute(self.version, None, move || arrange(&executor, table, spill_buffers)).await
    }
}

/// Takes all rows at once if there is room, and else a stretch at a time.
fn arrange(
    executor: &Executor,
    table: TableId,
    spill_buffers: Vec<Arc<SpillBuffer>>,
) -> Result<Vec<Arc<SpillBuffer>>, Fault> {
    let (memory, keeping, threads) =
        (&executor.memory, executor.tables.keeping(table), executor.host.runtime.threads());
    let working_bytes = |spill_buffer: &Arc<SpillBuffer>| 2 * spill_buffer.bytes + 32 * spill_buffer.rows;
    let room = match spill_buffers.iter().map(working_bytes).sum::<usize>() {
        all if memory.has_room(all * threads, keeping) => all,
        _ => (memory.table_bytes() as usize / 4 / threads).max(LEAST_WORKING_BYTES),
    };
    let (mut spill_buffers, mut arranged) = (spill_buffers.into_iter().peekable(), Vec::new());
    while spill_buffers.peek().is_some() {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        while let Some(spill_buffer) = spill_buffers.next_if(|_| bytes <= room) {
            bytes += working_bytes(&spill_buffer);
            batches.push(spill_buffer.load()?);
        }
        let batches =
            if executor.program.arranges(table) { executor.program.arrange(table, batches) } else { joined(batches) };
        arranged.extend(batches.into_iter().map(|batch| memory.buffer(batch, keeping)));
    }
    Ok(arranged)
}

/// The same rows, in batches that are nearly full.
fn joined(batches: Vec<Batch>) -> Vec<Batch> {
    let (mut batches, mut joined) = (batches.into_iter().peekable(), Vec::new());
    while let Some(first) = batches.next() {
        let (mut rows, mut pieces) = (first.rows(), vec![first]);
        while let Some(piece) = batches.next_if(|piece| rows + piece.rows() <= BATCH_ROWS) {
            rows += piece.rows();
            pieces.push(piece);
        }
        joined.push(Batch::concat(&pieces).compact());
    }
    joined
}
