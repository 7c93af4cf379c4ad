//! One version on one worker, from its `Open` to its `Checkpoint`.
//!
//! All of its stages and tables are under way at once, each waiting for what it needs. Several versions are under way
//! at once too, and meet only where they take turns on a channel, and in the carried tables.

use std::{collections::BTreeSet, sync::Arc};

use arrow::array::RecordBatch;
use baton_columns::{Batch, Iteration};
use baton_operators::Part;
use baton_plan::{EdgeId, Placement, Role, Scope, Source, StageId, TableId, Target};
use baton_protocol::{BEFORE_LOOP, Digest, Version, frame::Data};
use bytes::Bytes;
use futures::{
    FutureExt, TryStreamExt,
    future::{try_join_all, try_join4},
    stream::FuturesUnordered,
};

use super::{
    Share, carried, feedback,
    inlet::{Rows, Taken},
    memory::{Keeping, Stash, Stored},
    split_key, stage,
    tables::Parts,
};
use crate::{
    ipc,
    message::{Fault, Open, Piece, Supply, Work},
    node::trace,
};

/// Less than this is decoded on the spot, which is quicker than the way to a compute thread and back.
const INLINE_BYTES: usize = 64 << 10;

/// A version, with the only copy of its state that this worker has.
pub(super) struct Opened {
    pub share: Arc<Share>,
    pub version: Version,
    pub last: bool,
    pub digest: Digest,
    pub encoded_state: Vec<Bytes>,
    pub state: Vec<RecordBatch>,
    pub iteration: Arc<Iteration>,
    pub work: Work,
}

/// An `Open` has come round the back edge.
pub(super) fn open(share: &Arc<Share>, Open { version, last, state: encoded_state, work }: Open) -> Result<(), Fault> {
    if work.plan.is_some_and(|of_lead| of_lead != share.plan_digest()) {
        return Err(Fault::garbled("this worker has made another plan than the lead: is it of another release?"));
    }
    let state = decode_state(&encoded_state)?;
    let opened = Arc::new(Opened {
        share: share.clone(),
        iteration: Arc::new(Iteration::new(version, last, state.clone(), share.rules.clone())),
        digest: Digest::of_parts(&encoded_state),
        version,
        last,
        encoded_state,
        state,
        work,
    });
    let (run, epoch, state) = (&share.start.run.id, share.start.epoch, opened.digest);
    trace!(share.node, event = "opened", run, epoch, version, %state);
    opened.targets().try_for_each(|target| share.inlets.expect(target, version, opened.digest))?;
    share.spawn(async move {
        if let Err(fault) = opened.run().await {
            opened.share.report(version, fault);
        }
    });
    Ok(())
}

pub(super) fn decode_state(state: &[Bytes]) -> Result<Vec<RecordBatch>, Fault> {
    state.iter().map(|table| ipc::decode(table).map_err(Fault::garbled)).collect()
}

/// A state table, as operators read it.
pub(super) fn part_of(rows: &RecordBatch) -> Part {
    Part::new(rows.schema(), vec![Batch::from_arrow(rows)])
}

impl Opened {
    async fn run(self: &Arc<Self>) -> Result<(), Fault> {
        let (share, version) = (&self.share, self.version);
        self.provide_tables()?;
        let dataflow = FuturesUnordered::new();
        for stage in self.stages() {
            dataflow.push(share.meter.follow(Target::Stage(stage), version, stage::run(self, stage)).boxed());
        }
        for target in self.targets() {
            if let Target::Table(table) = target {
                dataflow.push(share.meter.follow(target, version, self.fill(table)).boxed());
            }
        }
        let (dataflow, is_prepared) = (dataflow.try_collect::<()>(), self.wait_until_prepared());
        let (_, carried, _, _) = try_join4(dataflow, carried::run(self), feedback::run(self), is_prepared).await?;

        for target in self.targets() {
            share.inlets.pass_checkpoint(target, version).await;
        }
        share.tables.release(version, |table| version == BEFORE_LOOP && self.is_read_by_the_loop(table));
        let (run, epoch) = (&share.start.run.id, share.start.epoch);
        trace!(
            share.node,
            event = "checkpoint",
            run,
            epoch,
            version,
            most_held_bytes = share.inlets.take_most_held_bytes()
        );
        share.meter.add_version(version);
        if version == BEFORE_LOOP {
            *share.pinned.lock() = Default::default();
            share.is_prepared.update(|is_prepared| *is_prepared = true);
        } else {
            let carried = carried::save(self, carried).await?;
            share.timesheet.end_version();
            share.send_checkpoint(version, carried);
        }
        Ok(())
    }

    /// No version may be saved while the work before the loop can still fail, even if it did not need all of that.
    async fn wait_until_prepared(&self) -> Result<(), Fault> {
        self.share.is_prepared.until(|is_prepared| *is_prepared || self.version == BEFORE_LOOP).await;
        Ok(())
    }

    /// Sets the tables that no edge fills: the state, or before the loop those that this worker has kept.
    fn provide_tables(&self) -> Result<(), Fault> {
        let share = &self.share;
        self.provide_state(Role::State, &self.state);
        for &table in self.work.tables.keys().filter(|&&table| !self.is_live(Target::Table(table))) {
            if share.topology.hosts(share.plan.tables[table].placement) {
                share.tables.set(table, self.version, self.with_kept_parts(table, Vec::new())?);
            }
        }
        Ok(())
    }

    pub fn provide_state(&self, role: fn(usize) -> Role, state: &[RecordBatch]) {
        let Share { node, tables, .. } = &*self.share;
        for (position, rows) in state.iter().enumerate() {
            if let Some(table) = tables.with_role(role(position)) {
                tables.set(table, self.version, vec![node.memory.store(part_of(rows), Keeping::RESIDENT)]);
            }
        }
    }

    /// Completes what has been built of a table with what this worker has kept of it.
    fn with_kept_parts(&self, table: TableId, built: Parts) -> Result<Parts, Fault> {
        let (plan, topology) = (&self.share.plan, &self.share.topology);
        let pinned = self.share.pinned.lock();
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
        parts.ok_or_else(|| Fault::garbled("the lead counts on a prepared table that this worker never had"))
    }

    fn keep(&self, table: TableId, splits: Option<Vec<Digest>>, built: &Parts) {
        let Share { node, plan, start, topology, .. } = &*self.share;
        if let Some(splits) = splits {
            node.memory.prepared.keep_splits(plan, table, &splits, built);
        } else if plan.tables[table].placement == Placement::Sharded {
            let shards =
                topology.shards.iter().zip(built).filter(|(shard, _)| self.wants(Target::Table(table), **shard));
            shards.for_each(|(&shard, part)| node.memory.prepared.keep_shard(plan, table, shard, part));
        } else {
            node.memory.prepared.keep_whole(plan, table, &start.crew, start.fence, built);
        }
    }

    /// Whether a shard of a stage or a table wants rows. After a failure, only those that were lost do.
    pub fn wants(&self, target: Target, shard: usize) -> bool {
        self.work.shards.get(&target).is_none_or(|shards| shards.contains(&shard))
    }

    /// Collects a table's rows until all its channels have closed the version.
    async fn fill(&self, table: TableId) -> Result<(), Fault> {
        let (share, version) = (&self.share, self.version);
        let splits = self.splits_read_into(table);
        let count = splits.as_ref().map_or(share.topology.parts(Target::Table(table)), Vec::len);
        let mut arrived = vec![Vec::new(); count];
        for (part, stash) in self.gather(Target::Table(table), 0, share.tables.keeping(table)).await? {
            arrived[part % count].push(stash);
        }
        let arrived =
            try_join_all(arrived.into_iter().map(|stashes| self.arranged(table, stashes)).collect::<Vec<_>>()).await?;
        let schema = &share.plan.tables[table].schema;
        let built = arrived.into_iter().map(|stashes| Stored::new(schema.clone(), stashes)).collect();
        self.keep(table, splits, &built);
        share.tables.set(table, version, self.with_kept_parts(table, built)?);
        Ok(())
    }

    /// Puts all rows of one queue of an inlet to rest. Gives each batch with its part.
    pub async fn gather(
        &self,
        target: Target,
        queue: usize,
        keeping: Keeping,
    ) -> Result<Vec<(usize, Arc<Stash>)>, Fault> {
        let (mut gathered, mut gathered_bytes) = (Vec::new(), 0);
        loop {
            let Taken { rows, is_last } = self.share.take(target, self.version, queue).await;
            let (node, bytes) = (self.share.node.clone(), rows.iter().map(|data| data.bytes).sum());
            let is_quick = bytes < INLINE_BYTES && node.memory.has_room(bytes, keeping);
            let stash = move |data: Data<Rows>| match data.rows {
                Rows::Stashed(stash) => Ok::<_, Fault>((data.part, stash)),
                rows => Ok((data.part, node.memory.stash(rows.decode()?, keeping))),
            };
            let stash_all = || rows.into_iter().map(stash).collect::<Result<Vec<_>, _>>();
            let stashes = if is_quick { stash_all() } else { self.share.compute(self.version, None, stash_all).await }?;
            gathered_bytes += stashes.iter().map(|(_, stash)| stash.bytes as u64).sum::<u64>();
            self.share.check_table(gathered_bytes)?;
            gathered.extend(stashes);
            if is_last {
                return Ok(gathered);
            }
        }
    }

    /// For a table that is kept split by split: the splits that its stage reads here.
    pub fn splits_read_into(&self, table: TableId) -> Option<Vec<Digest>> {
        let Some(Supply::Splits(_)) = self.work.tables.get(&table) else { return None };
        let key = |piece: &Piece| match piece {
            Piece::Split(input, split) => Some(split_key(&self.share.plan, *input, split)),
            Piece::Saved(_) => None,
        };
        Some(self.work.stages.get(&self.senders(Target::Table(table)).next()?)?.iter().filter_map(key).collect())
    }

    /// The stages that run on this worker.
    fn stages(&self) -> impl Iterator<Item = StageId> {
        let (stages, topology) = (&self.share.plan.stages, &self.share.topology);
        (0..stages.len()).filter(|&stage| self.is_live(Target::Stage(stage)) && topology.hosts(stages[stage].placement))
    }

    /// The stages and tables on this worker that edges lead to.
    fn targets(&self) -> impl Iterator<Item = Target> {
        let (plan, topology) = (&self.share.plan, &self.share.topology);
        let stages = self.stages().filter(|&stage| matches!(plan.stages[stage].source, Source::Edges));
        let tables = (0..plan.tables.len()).map(Target::Table);
        let tables = tables.filter(|&table| self.is_live(table) && topology.hosts(topology.placement(table)));
        stages.map(Target::Stage).chain(tables)
    }

    /// The stage's edges whose rows are wanted.
    pub fn live_edges(&self, stage: StageId) -> Vec<EdgeId> {
        let edges = &self.share.plan.edges;
        (0..edges.len()).filter(|&edge| edges[edge].from == stage && self.is_live(edges[edge].to)).collect()
    }

    /// Whether a stage runs in this version, or a table is filled by its edges.
    fn is_live(&self, target: Target) -> bool {
        let plan = &self.share.plan;
        match target {
            Target::Stage(stage) if self.version == BEFORE_LOOP => self.work.stages.contains_key(&stage),
            Target::Stage(stage) => plan.stages[stage].scope == Scope::EachVersion,
            Target::Table(table) if self.version == BEFORE_LOOP => match self.work.tables.get(&table) {
                Some(Supply::Build) => true,
                Some(Supply::Splits(_)) => self.senders(target).any(|stage| self.is_live(Target::Stage(stage))),
                Some(Supply::Shards(_)) => self.work.shards.get(&target).is_some_and(|shards| !shards.is_empty()),
                Some(Supply::Held) | None => false,
            },
            Target::Table(table) => {
                let is_given =
                    matches!(plan.tables[table].role, Role::State(_) | Role::NewestState(_) | Role::Carried(_));
                plan.tables[table].scope == Scope::EachVersion && !is_given
            }
        }
    }

    fn senders(&self, target: Target) -> impl Iterator<Item = StageId> {
        self.share.plan.edges.iter().filter(move |edge| edge.to == target).map(|edge| edge.from)
    }

    pub fn is_read_by_the_loop(&self, table: TableId) -> bool {
        let mut stages = self.share.plan.stages.iter().filter(|stage| stage.scope != Scope::Once);
        stages.any(|stage| stage::tables_read(stage).contains(&table))
    }
}
