//! Fills a version's tables: with the rows that their edges bring, and with what this worker has kept.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use baton_plan::{EdgeId, Placement, Role, TableId, Target};
use baton_protocol::{Digest, frame::Data};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::{
    Executor,
    allowance::contain,
    inlet::{Rows, Taken},
    version::Opened,
    waves::Resumed,
};
use crate::{
    memory::{Keeping, Key, Parts, SpillBuffer, SplitKey, Stored, is_kept, is_lane_wise},
    message::{Fault, Supply},
};

/// Less than this is decoded on the spot, which is quicker than the way to a compute thread and back.
const INLINE_BYTES: usize = 64 << 10;

/// What lanes have made of the tables that are [lane-wise](is_lane_wise): the finished parts, and the size of all rows.
#[derive(Default)]
pub(super) struct Built(Mutex<BTreeMap<TableId, (Vec<Keyed>, u64)>>);

type Keyed = (Key, Arc<Stored>);

impl Opened {
    /// Collects a table's rows until all its channels have closed the version.
    pub async fn fill(&self, table: TableId) -> Result<(), Fault> {
        let (executor, target) = (&self.executor, Target::Table(table));
        let count = executor.topology.parts(target);
        let mut arrived = vec![Vec::new(); count];
        // Tables that must stay in memory are limited together: each of many may be too small to be blamed for filling it.
        let (keeping, own_bytes) = (executor.tables.keeping(table), AtomicU64::new(0));
        let gathered_bytes = if keeping.may_spill() { &own_bytes } else { &self.resident_bytes };
        for (part, spill_buffer) in self.gather(target, 0, keeping, gathered_bytes).await? {
            arrived[part % count].push(spill_buffer);
        }
        let Executor { memory, plan, start, topology, .. } = &**executor;
        if is_lane_wise(plan, table) {
            assert!(arrived.iter().all(Vec::is_empty), "the rows of a lane-wise table stay with their lanes");
            let built = self.built.0.lock().remove(&table).unwrap_or_default().0;
            return self.complete(table, built);
        }
        if is_kept(plan, table) && plan.tables[table].placement == Placement::Sharded {
            let wanted = topology.shards.iter().zip(arrived).filter(|(shard, _)| self.wants(target, **shard));
            let finish = async |(&shard, rows): (&usize, Vec<_>)| {
                // Arranging copies the rows, and the waves would hold on to the originals.
                self.drop_waves(target, Some(shard));
                self.finish_part(table, Key::shard(plan, table, shard), rows).await
            };
            return self.complete(table, try_join_all(Vec::from_iter(wanted.map(finish))).await?);
        }
        let arrived = try_join_all(Vec::from_iter(arrived.into_iter().map(|rows| self.arranged(table, rows)))).await?;
        let parts =
            Parts::from_iter(arrived.into_iter().map(|rows| Stored::new(plan.tables[table].schema.clone(), rows)));
        if is_kept(plan, table) {
            // Two tables of one plan may have one fingerprint, and yet each is scattered in its own way.
            let build = Digest::of_value((start.fence, table)).0 as u64;
            memory.cache.keep_table(Key::whole(plan, table, &start.worker_group), &start.run, build, parts.clone());
        }
        executor.tables.set(table, self.version, parts);
        Ok(())
    }

    /// A lane has made so many more bytes of a lane-wise table.
    pub fn count_built(&self, table: TableId, bytes: usize) -> Result<(), Fault> {
        let mut built = self.built.0.lock();
        let (_, all_bytes) = built.entry(table).or_default();
        *all_bytes += bytes as u64;
        Ok(self.executor.check_table(*all_bytes)?)
    }

    /// A lane has made all of one part of a lane-wise table.
    pub async fn add_built(&self, table: TableId, key: Key, rows: Vec<Arc<SpillBuffer>>) -> Result<(), Fault> {
        let part = self.finish_part(table, key, rows).await?;
        self.built.0.lock().entry(table).or_default().0.push(part);
        Ok(())
    }

    /// A split that was to be read may have been copied by now. Gives whether the table of this edge has it so.
    pub fn add_arrived(&self, edge: EdgeId, split: SplitKey) -> Result<bool, Fault> {
        let Some((table, (key, part))) = self.arrived(edge, split) else { return Ok(false) };
        self.count_built(table, part.bytes())?;
        self.built.0.lock().entry(table).or_default().0.push((key, part));
        Ok(true)
    }

    /// The rows of such a split, and their table.
    pub fn arrived(&self, edge: EdgeId, split: SplitKey) -> Option<(TableId, Keyed)> {
        let Executor { memory, plan, start, may_use_cache, .. } = &*self.executor;
        let Target::Table(table) = plan.edges[edge].to else { return None };
        let key = (*may_use_cache && (start.is_standby || start.epoch > 1)).then(|| Key::split(plan, table, split))?;
        Some((table, (key, memory.cache.get(key)?.pop()?)))
    }

    /// A part is kept at once, so that it outlives the epoch even if the rest of its table is never finished.
    async fn finish_part(&self, table: TableId, key: Key, rows: Vec<Arc<SpillBuffer>>) -> Result<Keyed, Fault> {
        let part = Stored::new(self.executor.plan.tables[table].schema.clone(), self.arranged(table, rows).await?);
        self.executor.memory.cache.keep_table(key, &self.executor.start.run, 0, vec![part.clone()]);
        Ok((key, part))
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
        let parts =
            if let Target::Table(_) = target { 0..self.executor.topology.parts(target) } else { queue..queue + 1 };
        let resumed = self.resume(target, parts)?.map(|Resumed { kept, arrivals }| (kept, Some(arrivals)));
        let (mut gathered, mut arrivals) = resumed.unwrap_or_default();
        let tables = &self.executor.plan.tables;
        let is_saved = matches!(target, Target::Table(table) if matches!(tables[table].role, Role::SavedCarried(_)));
        loop {
            let Taken { rows, is_last, waves, whole_waves } = self.executor.take(target, self.version, queue).await;
            let (executor, bytes) = (self.executor.clone(), rows.iter().map(|data| data.bytes).sum());
            let is_quick = bytes < INLINE_BYTES && executor.memory.has_room(bytes, keeping);
            let spill_buffer = move |data: Data<Rows>| match data.rows {
                Rows::Buffered(spill_buffer) => Ok::<_, Fault>((data.part, spill_buffer)),
                rows if let Target::Table(table) = target => {
                    Ok((data.part, executor.tables.buffer(table, rows.decode()?, &executor.memory)))
                }
                rows => Ok((data.part, executor.memory.buffer(rows.decode()?, keeping))),
            };
            let buffer_all = || rows.into_iter().map(spill_buffer).collect::<Result<Vec<_>, _>>();
            let spill_buffers = if is_quick {
                contain(buffer_all)
            } else {
                self.executor.compute(self.version, None, buffer_all).await
            }?;
            let bytes = spill_buffers.iter().map(|(_, spill_buffer)| spill_buffer.bytes as u64).sum::<u64>();
            let all_bytes = gathered_bytes.fetch_add(bytes, Relaxed) + bytes;
            // A checkpoint is as large as its run was allowed to grow, so only a full disk can keep it out.
            if !is_saved || self.executor.memory.is_exhausted() {
                self.executor.check_table(all_bytes)?;
            }
            if let Some(arrivals) = &mut arrivals {
                let rows = spill_buffers.iter().zip(waves);
                rows.for_each(|((part, spill_buffer), wave)| arrivals.add(wave, *part, Some(spill_buffer.clone())));
                arrivals.keep(whole_waves);
            }
            gathered.extend(spill_buffers);
            if is_last {
                return Ok(gathered);
            }
        }
    }

    /// Sets a prepared table: the shards or splits that have been `built`, and what this worker has kept of it.
    pub fn complete(&self, table: TableId, mut built: Vec<Keyed>) -> Result<(), Fault> {
        let Executor { plan, start, topology, tables, pinned, movable, .. } = &*self.executor;
        let kept = |key: Key| Some((key, pinned.lock().parts.get(&key)?.first()?.clone()));
        let shard = |&shard: &usize, needed: &BTreeSet<usize>| match Key::shard(plan, table, shard) {
            key if self.wants(Target::Table(table), shard) => built.iter().find(|part| part.0 == key).cloned(),
            key if needed.contains(&shard) => kept(key),
            // No lane of this shard runs, so it is never read.
            key => Some((key, Stored::new(plan.tables[table].schema.clone(), Vec::new()))),
        };
        let parts: Option<Vec<Keyed>> = match &self.work.tables[&table] {
            Supply::Held => kept(Key::whole(plan, table, &start.worker_group)).map(|whole| vec![whole]),
            Supply::Shards(needed) => topology.shards.iter().map(|own| shard(own, needed)).collect(),
            Supply::Splits(splits) => built
                .drain(..)
                .map(Some)
                .chain(splits.iter().map(|&split| kept(Key::split(plan, table, split))))
                .collect(),
            Supply::Build => Some(built),
        };
        let parts = parts.ok_or_else(Fault::not_kept)?;
        // Or each resume of a run that was paused for its tables would add some more of them.
        if !tables.keeping(table).may_spill() {
            self.resident_bytes.fetch_add(parts.iter().map(|(_, part)| part.bytes() as u64).sum(), Relaxed);
        }
        if self.is_read_by_the_loop(table) {
            movable.lock().extend(parts.clone());
        }
        tables.set(table, self.version, parts.into_iter().map(|(_, part)| part).collect());
        Ok(())
    }
}
