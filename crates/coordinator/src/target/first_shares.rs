//! A wide loop's rows cost nothing to move before they are prepared. So a worker that an earlier run has just found slow
//! is given fewer splits from the start. Shards keep their owners, as later runs look for them there.
//!
//! See journal/what-slow-machines-get.md.

use std::collections::BTreeMap;

use baton_runtime::{Executor, Holding, Holdings, SlowWorkers, Start};

use super::prospect::ODD_DIVISOR;

/// A split that changes hands is read from its source, though its columns were cached. A shorter loop may not repay that.
const LEAST_ITERATIONS: u64 = 30;
/// A machine may have recovered, and one that has next to no rows cannot show that.
const LEAST_SPEED: f64 = 0.25;

/// The speeds by which a run's splits were dealt, of those workers that got fewer.
#[derive(Default)]
pub(super) struct FirstShares(BTreeMap<String, f64>);

impl FirstShares {
    /// For a run's first epoch. Rows that are prepared stay where they are.
    pub fn new(executor: &Executor, holdings: &[Holdings], known: &SlowWorkers) -> Self {
        let Executor { plan, start, .. } = executor;
        let is_held = |table| {
            holdings.iter().any(|it| matches!(it.tables.get(&table), Some(Holding::Splits(held)) if !held.is_empty()))
        };
        if !executor.has_grid()
            || start.is_tight
            || start.demand.work.after(0, plan.graph.iterations).iterations < LEAST_ITERATIONS
            || plan.tables_read_in_loop().any(is_held)
        {
            return Self::default();
        }
        let speeds = start.worker_group.iter().filter_map(|it| Some((it.name.clone(), known.speed_of(&it.name)?)));
        let mut slow = Vec::from_iter(speeds);
        slow.sort_by(|one, other| one.1.total_cmp(&other.1));
        slow.truncate(start.worker_group.len() / ODD_DIVISOR);
        if !slow.is_empty() {
            tracing::info!(run = start.run.id, ?slow, "workers that were slow get fewer splits");
        }
        Self(slow.into_iter().collect())
    }

    /// By rank, each worker's due share of the splits that the loop reads.
    pub fn capacities(&self, start: &Start) -> Vec<u64> {
        let speeds = start.worker_group.iter().map(|it| self.0.get(&it.name).map_or(1.0, |it| it.max(LEAST_SPEED)));
        speeds
            .zip(&start.capacities)
            .map(|(speed, &capacity)| (capacity as f64 * speed).round().max(1.0) as u64)
            .collect()
    }
}
