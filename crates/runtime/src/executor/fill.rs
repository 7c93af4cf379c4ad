//! Fills a version's tables: with the rows that their edges bring, and with what this worker has kept.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use baton_plan::{Placement, TableId, Target};
use baton_protocol::{Digest, frame::Data};
use futures::future::try_join_all;

use super::{
    Executor,
    allowance::contain,
    inlet::{Rows, Taken},
    version::Opened,
};
use crate::{
    memory::{Keeping, Parts, SpillBuffer, Stored, split_key},
    message::{Fault, Piece, Supply},
};

/// Less than this is decoded on the spot, which is quicker than the way to a compute thread and back.
const INLINE_BYTES: usize = 64 << 10;

impl Opened {
    /// Collects a table's rows until all its channels have closed the version.
    pub async fn fill(&self, table: TableId) -> Result<(), Fault> {
        let (executor, version) = (&self.executor, self.version);
        let splits = self.splits_read_into(table);
        let count = splits.as_ref().map_or(executor.topology.parts(Target::Table(table)), Vec::len);
        let mut arrived = vec![Vec::new(); count];
        for (part, spill_buffer) in
            self.gather(Target::Table(table), 0, executor.tables.keeping(table), &AtomicU64::new(0)).await?
        {
            arrived[part % count].push(spill_buffer);
        }
        let arrived = try_join_all(
            arrived.into_iter().map(|spill_buffers| self.arranged(table, spill_buffers)).collect::<Vec<_>>(),
        )
        .await?;
        let schema = &executor.plan.tables[table].schema;
        let built = arrived.into_iter().map(|spill_buffers| Stored::new(schema.clone(), spill_buffers)).collect();
        self.keep(table, splits, &built);
        executor.tables.set(table, version, self.with_kept_parts(table, built)?);
        Ok(())
    }

    /// Puts all rows of one queue of an inlet to rest. Gives each batch with its part. All queues of the inlet add to
    /// `gathered_bytes`.
    pub async fn gather(
        &self,
        target: Target,
        queue: usize,
        keeping: Keeping,
        gathered_bytes: &AtomicU64,
    ) -> Result<Vec<(usize, Arc<SpillBuffer>)>, Fault> {
        let mut gathered = Vec::new();
        loop {
            let Taken { rows, is_last } = self.executor.take(target, self.version, queue).await;
            let (memory, bytes) = (self.executor.memory.clone(), rows.iter().map(|data| data.bytes).sum());
            let is_quick = bytes < INLINE_BYTES && memory.has_room(bytes, keeping);
            let spill_buffer = move |data: Data<Rows>| match data.rows {
                Rows::Buffered(spill_buffer) => Ok::<_, Fault>((data.part, spill_buffer)),
                rows => Ok((data.part, memory.buffer(rows.decode()?, keeping))),
            };
            let buffer_all = || rows.into_iter().map(spill_buffer).collect::<Result<Vec<_>, _>>();
            let spill_buffers = if is_quick {
                contain(buffer_all)
            } else {
                self.executor.compute(self.version, None, buffer_all).await
            }?;
            let bytes = spill_buffers.iter().map(|(_, spill_buffer)| spill_buffer.bytes as u64).sum::<u64>();
            self.executor.check_table(gathered_bytes.fetch_add(bytes, Relaxed) + bytes)?;
            gathered.extend(spill_buffers);
            if is_last {
                return Ok(gathered);
            }
        }
    }

    /// For a table that is kept split by split: the splits that its stage reads here.
    pub fn splits_read_into(&self, table: TableId) -> Option<Vec<Digest>> {
        let Some(Supply::Splits(_)) = self.work.tables.get(&table) else { return None };
        let key = |piece: &Piece| match piece {
            Piece::Split(input, split) => Some(split_key(&self.executor.plan, *input, split)),
            Piece::Saved(_) => None,
        };
        Some(self.work.stages.get(&self.senders(Target::Table(table)).next()?)?.iter().filter_map(key).collect())
    }

    /// Completes what has been built of a table with what this worker has kept of it.
    pub fn with_kept_parts(&self, table: TableId, built: Parts) -> Result<Parts, Fault> {
        let (plan, topology) = (&self.executor.plan, &self.executor.topology);
        let pinned = self.executor.pinned.lock();
        let shard = |(part, shard): (usize, &usize), needed: &BTreeSet<usize>| match () {
            () if self.wants(Target::Table(table), *shard) => built.get(part).cloned(),
            () if needed.contains(shard) => pinned.shard(table, plan.sizing.shards, *shard),
            // No lane of this shard runs, so it is never read.
            () => Some(Stored::new(plan.tables[table].schema.clone(), Vec::new())),
        };
        let parts = match self.work.tables.get(&table) {
            Some(Supply::Held) => pinned.whole(table),
            Some(Supply::Splits(splits)) => pinned.splits(table, splits).map(|kept| [built, kept].concat()),
            Some(Supply::Shards(needed)) => topology.shards.iter().enumerate().map(|own| shard(own, needed)).collect(),
            Some(Supply::Build) | None => Some(built),
        };
        parts.ok_or_else(|| Fault::garbled("the coordinator counts on a prepared table that this worker never had"))
    }

    fn keep(&self, table: TableId, splits: Option<Vec<Digest>>, built: &Parts) {
        let Executor { memory, plan, start, topology, .. } = &*self.executor;
        if let Some(splits) = splits {
            memory.prepared.keep_splits(plan, table, &splits, built);
        } else if plan.tables[table].placement == Placement::Sharded {
            let shards =
                topology.shards.iter().zip(built).filter(|(shard, _)| self.wants(Target::Table(table), **shard));
            shards.for_each(|(&shard, part)| memory.prepared.keep_shard(plan, table, shard, part));
        } else {
            memory.prepared.keep_whole(plan, table, &start.worker_group, start.fence, built);
        }
    }
}
