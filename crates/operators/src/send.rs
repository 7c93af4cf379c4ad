//! Gathers a lane's rows into batches that are worth a message, by shard if the route asks for that.

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch, Selection, hash_rows, shard_of};
use baton_plan::{EdgeId, Plan, Route, Scope, Target};

use crate::{
    Output, Result,
    lane::{Downstream, Operation},
    order::Buckets,
    waiting::Waiting,
};

/// A batch of this size is sent, however few rows it has.
const FULL_BYTES: usize = 4 << 20;
/// The most that wait for all shards together, if the worker has memory to spare.
const MOST_WAITING_BYTES: usize = 32 << 20;
/// Rows are split only when each shard will get about this many, because every piece has a fixed cost.
const PIECE_ROWS: usize = 512;

pub(crate) struct SenderSpec {
    edge: EdgeId,
    key: Option<Vec<usize>>,
    shards: usize,
    most_waiting_bytes: usize,
    /// A prepared table is read in every iteration, so its batches are worth making large and narrow.
    is_prepared: bool,
}

impl SenderSpec {
    pub fn new(plan: &Plan, edge: EdgeId) -> Self {
        let key = if let Route::Hash(key) = &plan.edges[edge].route { Some(key.clone()) } else { None };
        let is_prepared =
            matches!(plan.edges[edge].to, Target::Table(table) if plan.tables[table].scope == Scope::Once);
        let most_waiting_bytes = (plan.sizing.table_bytes as usize / 32).clamp(1 << 20, MOST_WAITING_BYTES);
        Self { edge, key, most_waiting_bytes, shards: plan.sizing.shards, is_prepared }
    }

    fn send(&self, waiting: &mut Waiting, shard: Option<usize>, next: &mut Downstream) {
        if let Some(batch) = waiting.take() {
            let batch = if self.is_prepared { batch.compact() } else { batch };
            next.send(Output { edge: self.edge, shard, batch });
        }
    }

    /// Adds rows for one destination, in their order. No batch grows beyond [`BATCH_ROWS`] by this.
    fn add(&self, waiting: &mut Waiting, batch: Batch, shard: Option<usize>, next: &mut Downstream) {
        if waiting.rows + batch.rows() > BATCH_ROWS {
            self.send(waiting, shard, next);
        }
        waiting.add(batch);
        let full_rows = if self.is_prepared { BATCH_ROWS } else { BATCH_ROWS / 2 };
        if waiting.rows >= full_rows || waiting.bytes >= FULL_BYTES {
            self.send(waiting, shard, next);
        }
    }
}

pub(crate) struct Sender {
    spec: Arc<SenderSpec>,
    unsplit: Waiting,
    by_shard: Vec<Waiting>,
}

impl Sender {
    pub fn new(spec: Arc<SenderSpec>) -> Self {
        Self { spec, unsplit: Waiting::default(), by_shard: Vec::new() }
    }

    fn split(&mut self, next: &mut Downstream) {
        let Some(key) = &self.spec.key else { return };
        let Some(batch) = self.unsplit.take() else { return };
        let shards = self.spec.shards;
        self.by_shard.resize_with(shards, Waiting::default);
        if shards == 1 {
            return self.spec.add(&mut self.by_shard[0], batch, Some(0), next);
        }
        let hashes = hash_rows(batch.project(key).columns(), batch.rows());
        let targets: Vec<u32> = hashes.iter().map(|&hash| shard_of(hash, shards) as u32).collect();
        let Buckets { rows, starts } = Buckets::new(&targets, shards);
        let sorted = batch.take(&Selection::new(rows));
        for (shard, ends) in starts.windows(2).enumerate().filter(|(_, ends)| ends[0] < ends[1]) {
            let piece = sorted.slice(ends[0] as usize, (ends[1] - ends[0]) as usize);
            self.spec.add(&mut self.by_shard[shard], piece, Some(shard), next);
        }
        if self.by_shard.iter().map(|waiting| waiting.bytes).sum::<usize>() > self.spec.most_waiting_bytes {
            self.send_shards(next);
        }
    }

    fn send_shards(&mut self, next: &mut Downstream) {
        for (shard, waiting) in self.by_shard.iter_mut().enumerate() {
            self.spec.send(waiting, Some(shard), next);
        }
    }
}

impl Operation for Sender {
    fn push(&mut self, batch: Batch, next: &mut Downstream) -> Result<()> {
        if self.spec.key.is_none() {
            self.spec.add(&mut self.unsplit, batch, None, next);
            return Ok(());
        }
        self.unsplit.add(batch);
        if self.unsplit.rows >= PIECE_ROWS * self.spec.shards || self.unsplit.bytes >= self.spec.most_waiting_bytes / 2
        {
            self.split(next);
        }
        Ok(())
    }

    fn finish(&mut self, next: &mut Downstream) -> Result<()> {
        self.split(next);
        self.send_shards(next);
        self.spec.send(&mut self.unsplit, None, next);
        Ok(())
    }
}
