//! About how long things take, in nanoseconds on the busiest worker. Only the ratios matter.

use super::spread::{Move, Spread};
use crate::{Sizing, analysis::Estimate};

/// A byte through one worker's network, between a loopback socket and a slow link.
const BYTE: f64 = 5.0;
/// Picking, encoding and decoding a row that is sent.
const SENT_ROW: f64 = 15.0;
/// A marker or a small frame.
const MESSAGE: f64 = 10_000.0;
/// Opening and closing a stage.
pub(super) const STAGE: f64 = 30_000.0;
/// A row through a filter or a projection.
pub(super) const SCAN: f64 = 2.0;
/// A row that is looked up, or added to a group, where the table fits the cache.
pub(super) const PROBE: f64 = 5.0;
/// A row that is put in a join's index, or that starts a group.
pub(super) const INSERT: f64 = 25.0;
/// A row that is sorted.
pub(super) const SORT: f64 = 120.0;

/// The threads of a worker. The plan must not depend on the real number, which may differ between workers.
const THREADS: f64 = 4.0;
/// A broadcast table beyond this may not fit beside a worker's own share of the rows.
const MOST_BROADCAST_BYTES: f64 = 512e6;
/// A key with more rows than this for each value is a category, and one value may have a third of the rows.
const CROWDED_ROWS_PER_KEY: f64 = 64.0;

/// Prices work on one cluster.
pub(super) struct Prices {
    workers: f64,
    shards: f64,
    most_broadcast_bytes: f64,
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
        let most_broadcast_bytes = MOST_BROADCAST_BYTES.min(sizing.table_bytes as f64 / 4.0);
        Self { most_broadcast_bytes, workers: sizing.workers.max(1) as f64, shards: sizing.shards.max(1) as f64 }
    }

    /// How many lanes have some of the rows.
    pub fn lanes(&self, spread: &Spread) -> f64 {
        match spread {
            Spread::Everywhere | Spread::Lead => 1.0,
            Spread::Scattered => self.workers * THREADS,
            Spread::Sharded(_) => self.shards,
        }
    }

    /// Spending `nanoseconds` in all, on rows that are spread in this way.
    pub fn work(&self, spread: &Spread, nanoseconds: f64) -> f64 {
        nanoseconds * share(spread, self.lanes(spread).min(self.workers * THREADS))
    }

    /// Taking rows from one place to another.
    pub fn moving(&self, load: Load, from: &Spread, how: &Move, to: &Spread) -> f64 {
        let bytes = load.rows * load.row_bytes.max(1.0);
        let (sent, received, messages) = match how {
            Move::Stay => return 0.0,
            Move::Lead => (bytes, bytes, self.workers),
            Move::Broadcast if from.is_one_lane() => (bytes * self.workers, bytes, self.workers),
            Move::Broadcast => (bytes * self.workers, bytes, self.workers * THREADS),
            Move::Hash(_) => {
                let frames = (self.lanes(from) * self.shards).min(load.rows) / self.workers / THREADS;
                (bytes, bytes * share(to, self.workers), self.workers + frames + self.shards / self.workers)
            }
        };
        let network = (sent * share(from, self.workers)).max(received) * BYTE;
        let may_not_fit = matches!(how, Move::Broadcast | Move::Lead) && bytes > self.most_broadcast_bytes;
        let time = STAGE + messages * MESSAGE + network + self.work(from, load.rows * SENT_ROW);
        if may_not_fit { time * 1e6 } else { time }
    }
}

/// The share of the rows that the busiest of so many `takers` gets.
fn share(spread: &Spread, takers: f64) -> f64 {
    match spread {
        Spread::Everywhere | Spread::Lead => 1.0,
        Spread::Scattered => 1.0 / takers,
        Spread::Sharded(sharding) => sharding.hottest.max(1.0 / takers),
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
