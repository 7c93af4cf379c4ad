//! Copies the prepared rows of a shard or a split to their next owner, while the loop goes on; and a replicated table
//! to a worker that has joined without it.

use std::sync::Arc;

use baton_columns::Batch;
use baton_plan::{Placement, TableId};
use baton_protocol::{BEFORE_LOOP, Rank, Version};
use bytes::Bytes;

use super::Executor;
use crate::{
    memory::{Key, SplitKey, Stored, is_kept},
    message::{Fault, Movable, Reply, Request},
};

/// About this part of a worker's memory is given at a time, within these bounds. Each chunk waits for a thread on two
/// workers, which may be busy with shorter runs.
const CHUNK_DIVISOR: u64 = 192;
const LEAST_CHUNK_BYTES: u64 = 2 << 20;
const MOST_CHUNK_BYTES: u64 = 16 << 20;
/// The copy goes ahead of the loop's work, or the slowest worker, which is never idle, would never get to it.
const URGENT: Version = BEFORE_LOOP;

impl Executor {
    /// Fetches the rows from their owner, and leaves them where the next epoch looks for prepared tables.
    pub(crate) async fn adopt(self: Arc<Self>, owner: Rank, part: Movable) -> Option<()> {
        let cache = &self.memory.cache;
        let movable =
            Some(self.movable_parts(part)).filter(|it| !it.is_empty() || !matches!(part, Movable::Whole(_)))?;
        for (table, key) in movable {
            let parts = match cache.get(key) {
                Some(parts) => parts,
                None => {
                    let parts = vec![self.copy_rows(owner, table, part).await?];
                    cache.keep_table(key, &self.start.run, self.start.fence, parts.clone());
                    parts
                }
            };
            if let Movable::Whole(_) = part {
                self.pinned.lock().parts.insert(key, parts);
            }
        }
        Some(())
    }

    async fn copy_rows(&self, owner: Rank, table: TableId, part: Movable) -> Option<Arc<Stored>> {
        let (owner, mut spill_buffers) = (self.start.worker_group.get(owner)?, Vec::new());
        loop {
            let request = Request::Rows { fence: self.start.fence, table, part, from_batch: spill_buffers.len() };
            let Reply::Rows(batches) = self.fleet.call(owner, &request).await.ok()? else { return None };
            if batches.is_empty() {
                return Some(Stored::new(self.plan.tables[table].schema.clone(), spill_buffers));
            }
            let (memory, keeping) = (self.memory.clone(), self.tables.keeping(table));
            let spill_buffer = move |bytes| Some(memory.buffer(Batch::decode(bytes).ok()?, keeping));
            let buffer_all = || Ok::<_, Fault>(batches.into_iter().map(spill_buffer).collect::<Option<Vec<_>>>());
            spill_buffers.extend(self.compute(URGENT, None, buffer_all).await.ok()??);
        }
    }

    /// What a split's rows take in a table, if this worker has brought them into the epoch in its memory.
    pub fn kept_bytes(&self, table: TableId, split: SplitKey) -> Option<u64> {
        Some(self.pinned.lock().parts.get(&Key::split(&self.plan, table, split))?.first()?.bytes() as u64)
    }

    /// The next batches of rows that this worker has. There are none after the last.
    pub(crate) async fn rows_of(&self, table: TableId, part: Movable, from_batch: usize) -> Option<Vec<Bytes>> {
        let (_, key) = self.movable_parts(part).into_iter().find(|(movable, _)| *movable == table)?;
        // The cache's entry may be replaced between two calls, by another run's with the same rows in other batches.
        let part = match part {
            Movable::Whole(_) => self.pinned.lock().parts.get(&key)?.first()?.clone(),
            _ => self.movable.lock().get(&key)?.clone(),
        };
        let chunk_bytes =
            (self.memory.budget_bytes / CHUNK_DIVISOR).clamp(LEAST_CHUNK_BYTES, MOST_CHUNK_BYTES) as usize;
        let encode = move || {
            let (mut batches, mut bytes) = (Vec::new(), 0);
            for spill_buffer in part.spill_buffers.iter().skip(from_batch) {
                if bytes >= chunk_bytes {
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

    /// Shards and splits are moved only of the tables that the loop reads. A new epoch makes or restores all others.
    fn movable_parts(&self, part: Movable) -> Vec<(TableId, Key)> {
        let plan = &self.plan;
        if let Movable::Whole(fingerprint) = part {
            // Plans have not been compared yet, so only its contents can name the table.
            let is_it = |&table: &TableId| {
                let baton_plan::Table { placement, fingerprint: own, .. } = plan.tables[table];
                self.may_use_cache && is_kept(plan, table) && placement == Placement::Replicated && own == fingerprint
            };
            return Vec::from_iter(
                (0..plan.tables.len()).find(is_it).map(|table| (table, Key::whole(plan, table, &[]))),
            );
        }
        let key = |table: TableId| match part {
            Movable::Shard(shard) if is_kept(plan, table) && plan.tables[table].placement == Placement::Sharded => {
                Some((table, Key::shard(plan, table, shard)))
            }
            Movable::Split(of, split) if of == table => Some((table, Key::split(plan, table, split))),
            _ => None,
        };
        plan.tables_read_in_loop().filter_map(key).collect()
    }
}
