//! Reads prepared tables back from the worker's disk, where the coordinator counts on parts that are not in memory;
//! and copies the replicated tables that it lacks.

use std::sync::Arc;

use baton_columns::Batch;
use baton_plan::{TableId, Target};
use baton_protocol::BEFORE_LOOP;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};

use super::{Executor, version::Opened};
use crate::{
    memory::{Key, Parts, Stored},
    message::{Fault, RetryableFailure, Supply},
};

impl Opened {
    /// Afterwards all kept parts of the tables that this version needs are pinned in memory.
    pub async fn restore(&self) -> Result<(), Fault> {
        if self.version == BEFORE_LOOP {
            let Executor { memory, plan, start, pinned, .. } = &*self.executor;
            memory.cache.pin_work(plan, start, &self.work, &mut pinned.lock());
        }
        let replicate = |(&table, &from)| self.executor.clone().replicate(table, from);
        try_join_all(Vec::from_iter(self.work.replicas.iter().map(replicate))).await?;
        let tables = self.work.tables.keys().copied();
        let tables = tables.filter(|&table| self.executor.topology.hosts(self.executor.plan.tables[table].placement));
        let mut wanted =
            Vec::from_iter(tables.flat_map(|table| self.kept_keys(table).into_iter().map(move |key| (table, key))));
        wanted.retain(|(_, key)| !self.executor.pinned.lock().parts.contains_key(key));
        let restoring = Vec::from_iter(wanted.into_iter().map(|(table, key)| self.restore_part(table, key)));
        // One more than there are threads, so that reading overlaps with decoding.
        let at_once = self.executor.host.runtime.threads().min(self.executor.memory.readers()) + 1;
        stream::iter(restoring).buffer_unordered(at_once).try_collect::<()>().await?;
        if self.version == BEFORE_LOOP {
            let Executor { memory, plan, start, pinned, .. } = &*self.executor;
            pinned.lock().files.clear();
            if !start.is_standby {
                memory.cache.drop_superseded(plan, &start.run, &pinned.lock().wanted);
            }
        }
        Ok(())
    }

    /// The parts of a table that this worker does not have to build.
    fn kept_keys(&self, table: TableId) -> Vec<Key> {
        let (plan, shards) = (&self.executor.plan, &self.executor.topology.shards);
        match &self.work.tables[&table] {
            Supply::Build => Vec::new(),
            Supply::Held => vec![Key::whole(plan, table, &self.executor.start.worker_group)],
            Supply::Splits(splits) => splits.iter().map(|&split| Key::split(plan, table, split)).collect(),
            Supply::Shards(needed) => {
                let is_kept = |shard: &&usize| needed.contains(shard) && !self.wants(Target::Table(table), **shard);
                shards.iter().filter(is_kept).map(|&shard| Key::shard(plan, table, shard)).collect()
            }
        }
    }

    async fn restore_part(&self, table: TableId, key: Key) -> Result<(), Fault> {
        let parts = self.executor.read_back(table, key).await?;
        self.executor.pinned.lock().parts.insert(key, parts);
        Ok(())
    }
}

impl Executor {
    /// Reads a part of a prepared table from its file into the cache.
    pub(super) async fn read_back(self: &Arc<Self>, table: TableId, key: Key) -> Result<Parts, Fault> {
        let (executor, file) = (self.clone(), self.memory.cache.files.read(key).await);
        let decode = move || {
            let (memory, keeping) = (&executor.memory, executor.tables.keeping(table));
            let batches = file.and_then(|file| memory.cache.files.decode(key, &file));
            let batches = batches.ok_or(Fault::RetryableFailure(RetryableFailure::DamagedCache))?;
            let spill_buffers = batches.iter().map(Batch::compact).map(|batch| memory.buffer(batch, keeping)).collect();
            let parts = vec![Stored::new(executor.plan.tables[table].schema.clone(), spill_buffers)];
            memory.cache.keep_table(key, &executor.start.run, executor.start.fence, parts.clone());
            Ok(parts)
        };
        self.compute(BEFORE_LOOP, None, decode).await
    }
}
