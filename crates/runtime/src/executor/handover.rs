//! Copies a shard's prepared rows to its next owner, while the loop goes on.

use std::sync::Arc;

use baton_columns::Batch;
use baton_plan::{Placement, TableId};
use baton_protocol::{BEFORE_LOOP, Version};
use bytes::Bytes;

use super::Executor;
use crate::{
    memory::{Stored, is_kept},
    message::{Fault, Reply, Request},
};

/// About this much is asked for at a time.
const CHUNK_BYTES: usize = 2 << 20;
/// The copy goes ahead of the loop's work, or the slowest worker, which is never idle, would never get to it.
const URGENT: Version = BEFORE_LOOP;

impl Executor {
    /// Fetches the shard from its owner, and leaves it where the next epoch looks for prepared tables.
    pub(crate) async fn adopt(self: Arc<Self>, shard: usize) -> Option<()> {
        let owner = &self.start.worker_group[*self.start.owners.get(shard)?];
        let prepared = &self.memory.prepared;
        for table in self.movable_tables().into_iter().filter(|&table| !prepared.has_shard(&self.plan, table, shard)) {
            let mut spill_buffers = Vec::new();
            loop {
                let request = Request::Rows { fence: self.start.fence, table, shard, from_batch: spill_buffers.len() };
                let Reply::Rows(batches) = self.fleet.call(owner, &request).await.ok()? else { return None };
                if batches.is_empty() {
                    break;
                }
                let (memory, keeping) = (self.memory.clone(), self.tables.keeping(table));
                let spill_buffer = move |bytes| Some(memory.buffer(Batch::decode(bytes).ok()?, keeping));
                let buffer_all = || Ok::<_, Fault>(batches.into_iter().map(spill_buffer).collect::<Option<Vec<_>>>());
                spill_buffers.extend(self.compute(URGENT, None, buffer_all).await.ok()??);
            }
            let part = Stored::new(self.plan.tables[table].schema.clone(), spill_buffers);
            prepared.keep_shard(&self.plan, table, shard, &part);
        }
        Some(())
    }

    /// The next batches of one of this worker's shards. There are none after the last.
    pub(crate) async fn rows_of(&self, table: TableId, shard: usize, from_batch: usize) -> Option<Vec<Bytes>> {
        let part = self.topology.shards.binary_search(&shard).ok()?;
        if !self.movable_tables().contains(&table) {
            return None;
        }
        let part = self.tables.try_get(table, BEFORE_LOOP)?.swap_remove(part);
        let encode = move || {
            let (mut batches, mut bytes) = (Vec::new(), 0);
            for spill_buffer in part.spill_buffers.iter().skip(from_batch) {
                if bytes >= CHUNK_BYTES {
                    break;
                }
                let batch = spill_buffer.load()?.encode();
                bytes += batch.len();
                batches.push(batch);
            }
            Ok::<_, Fault>(batches)
        };
        self.compute(URGENT, None, encode).await.ok()
    }

    /// The sharded prepared tables that the loop reads. A new epoch makes or restores all others.
    fn movable_tables(&self) -> Vec<TableId> {
        let is_movable =
            |&table: &TableId| is_kept(&self.plan, table) && self.plan.tables[table].placement == Placement::Sharded;
        self.plan.tables_read_in_loop().filter(is_movable).collect()
    }
}
