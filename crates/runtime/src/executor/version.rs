//! One version on one worker, from its `Open` to its `Checkpoint`.
//!
//! All of its stages and tables are under way at once, each waiting for what it needs. Several versions are under way
//! at once too, and meet only where they take turns on a channel, and in the carried tables.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicU64},
};

use arrow::{array::RecordBatch, datatypes::DataType};
use baton_columns::{Batch, Iteration, ipc};
use baton_host::{Shared, in_place};
use baton_operators::Part;
use baton_plan::{EdgeId, EvalError, Role, Scope, Source, StageId, TableId, Target};
use baton_protocol::{BEFORE_LOOP, Digest, Version, grid::Way, saving::Saving};
use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, future::try_join4, stream::FuturesUnordered};

use super::{
    Executor, ahead::Begun, carried, carried_files, feedback, fetch, fill::Built, stage, whereabouts::Findings,
};
use crate::{
    memory::Keeping,
    message::{Fault, Open, RetryableFailure, Supply, Work},
};

/// A version, with the only copy of its state that this worker has.
pub(super) struct Opened {
    pub executor: Arc<Executor>,
    pub version: Version,
    pub last: bool,
    pub saving: Saving,
    pub digest: Digest,
    pub encoded_state: Vec<Bytes>,
    pub state: Vec<RecordBatch>,
    pub iteration: Arc<Iteration>,
    /// Stages take turns at compiling their rules, so that none compiles what another is at.
    pub binding: tokio::sync::Mutex<()>,
    pub work: Work,
    pub begun: Begun,
    pub built: Built,
    /// Before the loop: the stages that have read their inputs.
    pub read_stages: Shared<BTreeSet<StageId>>,
    pub whereabouts: Findings,
    /// The size of all its tables that cannot be spilled.
    pub resident_bytes: AtomicU64,
}

/// An `Open` has come round the back edge.
pub(super) fn open(executor: &Arc<Executor>, open: Open) -> Result<(), Fault> {
    if open.work.plan.is_some_and(|of_coordinator| of_coordinator != executor.plan_digest()) {
        return Err(Fault::RetryableFailure(RetryableFailure::OtherPlan));
    }
    let version = open.version;
    executor.meter.open_version(version);
    let opened = Opened::new(executor, open)?;
    let (run, epoch, state) = (&executor.start.run.id, executor.start.epoch, opened.digest);
    trace!(executor, event = "opened", run, epoch, version, %state);
    opened.targets().try_for_each(|target| executor.inlets.expect(target, version, opened.digest))?;
    executor.spawn_for(version, async move { opened.run().await });
    Ok(())
}

pub(super) fn decode_state(executor: &Executor, state: &[Bytes]) -> Result<Vec<RecordBatch>, Fault> {
    let decode = |table: &Bytes| executor.with_room(2 * table.len(), || ipc::decode(table))?.map_err(Fault::garbled);
    state.iter().map(decode).collect()
}

/// A state table, as operators read it.
pub(super) fn part_of(executor: &Executor, rows: &RecordBatch) -> Result<Part, EvalError> {
    let convert = || in_place(rows.get_array_memory_size(), || Batch::from_arrow(rows));
    Ok(Part::new(rows.schema(), vec![executor.with_room(overhead_bytes(rows), convert)?]))
}

/// What a table may take beside its values in another form: a view of each text, or a mark and padding for each value.
pub(super) fn overhead_bytes(rows: &RecordBatch) -> usize {
    let of_type = |kind: &DataType| if kind.is_primitive() || *kind == DataType::Boolean { 2 } else { 16 };
    rows.num_rows() * rows.columns().iter().map(|column| of_type(column.data_type())).sum::<usize>()
}

impl Opened {
    pub fn new(
        executor: &Arc<Executor>,
        Open { version, last, saving, state: encoded_state, work }: Open,
    ) -> Result<Arc<Self>, Fault> {
        let state = decode_state(executor, &encoded_state)?;
        Ok(Arc::new(Self {
            executor: executor.clone(),
            iteration: Arc::new(Iteration::new(version, last, state.clone(), executor.rules.clone())),
            digest: Digest::of_parts(&encoded_state),
            begun: executor.ahead.open(version),
            binding: tokio::sync::Mutex::default(),
            built: Built::default(),
            read_stages: Shared::default(),
            whereabouts: Findings::default(),
            resident_bytes: 0.into(),
            version,
            last,
            saving,
            encoded_state,
            state,
            work,
        }))
    }

    async fn run(self: &Arc<Self>) -> Result<(), Fault> {
        let (executor, version) = (&self.executor, self.version);
        self.restore().await?;
        self.provide_tables()?;
        let dataflow = FuturesUnordered::new();
        for stage in self.stages() {
            dataflow.push(executor.meter.follow(Target::Stage(stage), version, stage::run(self, stage)).boxed());
            for number in 0..executor.outlines[stage].fetches {
                dataflow.push(fetch::serve(self, (stage, number)).boxed());
            }
        }
        for target in self.targets() {
            if let Target::Table(table) = target {
                dataflow.push(executor.meter.follow(target, version, self.fill(table)).boxed());
            }
        }
        let (dataflow, is_prepared) = (dataflow.try_collect::<()>(), self.wait_until_prepared());
        let (_, carried, _, _) = try_join4(dataflow, carried::run(self), feedback::run(self), is_prepared).await?;

        for target in self.targets() {
            executor.inlets.pass_checkpoint(target, version).await;
        }
        executor.count_version(version);
        executor.keys.end_version(version);
        if executor.memory.is_short() {
            executor.keys.clear();
        }
        executor.tables.release(version, |table| version == BEFORE_LOOP && self.is_read_by_the_loop(table));
        let (run, epoch) = (&executor.start.run.id, executor.start.epoch);
        trace!(
            executor,
            event = "checkpoint",
            run,
            epoch,
            version,
            most_held_bytes = executor.inlets.take_most_held_bytes()
        );
        executor.meter.add_version(version);
        if version == BEFORE_LOOP {
            *executor.pinned.lock() = Default::default();
            self.work.waves.keys().for_each(|&target| self.drop_waves(target, None));
            executor.memory.cache.end_preparation();
            executor.memory.begun_splits.release(executor.start.fence);
            executor.is_prepared.update(|is_prepared| *is_prepared = true);
        } else {
            let mut checkpoint = carried_files::save(self, carried).await?;
            executor.busy_time.end_version();
            checkpoint.balance = executor.sharing.end_version(version, executor.effort());
            executor.send_checkpoint(version, checkpoint);
        }
        Ok(())
    }

    /// No version may be saved while the work before the loop can still fail, even if it did not need all of that.
    async fn wait_until_prepared(&self) -> Result<(), Fault> {
        self.executor.is_prepared.until(|is_prepared| *is_prepared || self.version == BEFORE_LOOP).await;
        Ok(())
    }

    /// Sets the tables that no edge fills: the state, or before the loop those that this worker has kept.
    fn provide_tables(&self) -> Result<(), Fault> {
        let executor = &self.executor;
        self.provide_state(Role::State, &self.state)?;
        for &table in self.work.tables.keys().filter(|&&table| !self.is_live(Target::Table(table))) {
            if executor.topology.hosts(executor.plan.tables[table].placement) {
                self.complete(table, Vec::new())?;
            }
        }
        Ok(())
    }

    pub fn provide_state(&self, role: fn(usize) -> Role, state: &[RecordBatch]) -> Result<(), Fault> {
        let Executor { memory, tables, .. } = &*self.executor;
        for (position, rows) in state.iter().enumerate() {
            if let Some(table) = tables.with_role(role(position)) {
                tables.set(table, self.version, vec![memory.store(part_of(&self.executor, rows)?, Keeping::RESIDENT)]);
            }
        }
        Ok(())
    }

    /// Whether a shard of a stage or a table wants rows. After a failure, only those that were lost do.
    pub fn wants(&self, target: Target, shard: usize) -> bool {
        self.work.shards.get(&target).is_none_or(|shards| shards.contains(&shard))
    }

    /// Compiles the rule sets that a stage applies, unless that is done. This is for a compute thread.
    pub fn bind_rules(&self, stage: StageId) {
        self.executor.outlines[stage].rule_calls.iter().for_each(|call| self.iteration.bind_ahead(call));
    }

    /// The way that an edge's quiet channels take through the grid.
    pub fn way(&self, edge: EdgeId) -> Way {
        self.executor.topology.way(edge, self.version, self.work.columns[edge])
    }

    /// The stages that run on this worker.
    fn stages(&self) -> impl Iterator<Item = StageId> {
        let (stages, topology) = (&self.executor.plan.stages, &self.executor.topology);
        (0..stages.len()).filter(|&stage| self.is_live(Target::Stage(stage)) && topology.hosts(stages[stage].placement))
    }

    /// The stages and tables on this worker that edges lead to.
    fn targets(&self) -> impl Iterator<Item = Target> {
        let (plan, topology) = (&self.executor.plan, &self.executor.topology);
        let stages = self.stages().filter(|&stage| matches!(plan.stages[stage].source, Source::Edges));
        let tables = (0..plan.tables.len()).map(Target::Table);
        let tables = tables.filter(|&table| self.is_live(table) && topology.hosts(topology.placement(table)));
        stages.map(Target::Stage).chain(tables)
    }

    /// The stage's edges whose rows are wanted.
    pub fn live_edges(&self, stage: StageId) -> Vec<EdgeId> {
        let edges = &self.executor.plan.edges;
        (0..edges.len()).filter(|&edge| edges[edge].from == stage && self.is_live(edges[edge].to)).collect()
    }

    /// Whether a stage runs in this version, or a table is filled by its edges.
    fn is_live(&self, target: Target) -> bool {
        let plan = &self.executor.plan;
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

    pub fn senders(&self, target: Target) -> impl Iterator<Item = StageId> {
        self.executor.plan.edges.iter().filter(move |edge| edge.to == target).map(|edge| edge.from)
    }

    pub fn is_read_by_the_loop(&self, table: TableId) -> bool {
        self.executor.plan.tables_read_in_loop().any(|read| read == table)
    }
}
