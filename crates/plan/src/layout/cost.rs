//! About how long things take, in nanoseconds on the busiest worker. Only the ratios matter.

use super::spread::{Move, Spread};
use crate::{Sizing, analysis::Estimate};

/// A byte sent or received, for a worker of one thread: 50 MB/s. The network is taken to grow with the machine.
const BYTE: f64 = 20.0;
/// Likewise a marker or a small frame.
const MESSAGE: f64 = 100_000.0;
/// Picking, encoding and decoding a row that is sent.
const SENT_ROW: f64 = 15.0;
/// Opening and closing a stage.
pub(super) const STAGE: f64 = 50_000.0;
/// A row through a filter or a projection.
pub(super) const SCAN: f64 = 1.0;
/// A row that finds its one match, or its group.
pub(super) const PROBE: f64 = 3.0;
/// A row that comes out of a join with several matches to a key. All its columns are copied.
pub(super) const PAIR: f64 = 12.0;
/// A row that is put in a join's index, or that starts a group.
pub(super) const INSERT: f64 = 20.0;
/// A row that is sorted.
pub(super) const SORT: f64 = 80.0;

/// A table beyond this may not fit on one worker, beside that worker's own share of the rows.
const MOST_GATHERED_BYTES: f64 = 512e6;
/// A key with more rows than this for each value is a category, and one value may have a third of the rows.
const CROWDED_ROWS_PER_KEY: f64 = 64.0;

/// Prices work on one cluster.
pub(super) struct Prices {
    /// How many workers there are.
    pub workers: f64,
    /// There is a shard for each thread.
    threads: f64,
    most_gathered_bytes: f64,
}

/// Rows to move.
#[derive(Clone, Copy)]
pub(super) struct Load {
    /// How many.
    pub rows: f64,
    /// The size of each.
    pub row_bytes: f64,
}

impl Prices {
    /// For the cluster of a run.
    pub fn new(sizing: Sizing) -> Self {
        let workers = sizing.workers.max(1) as f64;
        let most_gathered_bytes = MOST_GATHERED_BYTES.min(sizing.table_bytes as f64 / 4.0);
        Self { most_gathered_bytes, workers, threads: (sizing.shards as f64 / workers).max(1.0) }
    }

    /// How many lanes have some of the rows.
    pub fn lanes(&self, spread: &Spread) -> f64 {
        if spread.is_one_lane() { 1.0 } else { self.workers * self.threads }
    }

    /// Spending `nanoseconds` in all, on rows that are spread in this way.
    pub fn work(&self, spread: &Spread, nanoseconds: f64) -> f64 {
        nanoseconds * share(spread, self.lanes(spread))
    }

    /// Taking rows from one place to another.
    pub fn moving(&self, load: Load, from: &Spread, how: &Move, to: &Spread) -> f64 {
        let bytes = load.rows * load.row_bytes.max(1.0);
        let sent = bytes * share(from, self.workers);
        // Each lane's rows for each shard are a frame of their own.
        let frames = match how {
            Move::Stay => return 0.0,
            Move::Lead => self.lanes(from),
            Move::Broadcast => self.lanes(from) + self.workers,
            Move::Hash(_) => 2.0 * (self.lanes(from) * self.threads).min(load.rows / self.workers).max(self.workers),
        };
        let traffic = match how {
            Move::Broadcast => sent * self.workers + bytes,
            Move::Hash(_) => sent + bytes * share(to, self.workers),
            Move::Stay | Move::Lead => bytes,
        };
        let messages = (frames / self.threads).max(self.workers);
        let time = STAGE + (messages * MESSAGE + traffic * BYTE) / self.threads + self.work(from, load.rows * SENT_ROW);
        if to.is_one_lane() && bytes > self.most_gathered_bytes { time * 1e6 } else { time }
    }
}

/// The share of the rows that the busiest of so many `takers` gets.
fn share(spread: &Spread, takers: f64) -> f64 {
    match spread {
        Spread::Everywhere | Spread::Lead => 1.0,
        Spread::Scattered => 1.0 / takers,
        Spread::Sharded(sharding) => sharding.hottest + (1.0 - sharding.hottest) / takers,
    }
}

/// Whether a key with so many `values` among these rows is likely to have hot ones.
pub(super) fn is_crowded(estimate: &Estimate, values: f64) -> bool {
    estimate.rows > values * CROWDED_ROWS_PER_KEY
}

/// The share of the rows that the most common of so many `values` may have.
pub(super) fn hottest(estimate: &Estimate, values: f64) -> f64 {
    (1.0 / values).max(if is_crowded(estimate, values) { 1.0 / 3.0 } else { 0.0 })
}
