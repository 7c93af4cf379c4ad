//! The order of the queue, and what a run in it is told.

use std::{collections::BTreeMap, time::Duration};

use super::run::Run;

/// Gives each run its backlog: the work that is left of it, and of those of its analyst's runs that have less left.
///
/// If analysts shared the fleet equally, and each did their shortest run first, runs would end in the order of their
/// backlogs. So a hundred runs of one analyst hold up another's like run by one.
pub(super) fn note_backlogs<'a>(runs: impl Iterator<Item = &'a mut Run>) {
    let mut runs = Vec::from_iter(runs);
    runs.sort_by_cached_key(|run| (run.demand.ranked_work(), run.arrived));
    let mut sums = BTreeMap::<&str, Duration>::new();
    for Run { demand, backlog, .. } in runs {
        let sum = sums.entry(&demand.analyst).or_default();
        *sum += demand.ranked_work();
        *backlog = *sum;
    }
}

/// What a run is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Obstacle {
    /// The scheduler is new, and has not heard from every coordinator yet.
    NewScheduler,
    /// The run with this id is making the same tables.
    Preparing(String),
    /// The fleet has as many wide runs as it [takes at once](super::crowding).
    Crowd,
    Memory {
        bytes_each: u64,
        workers: usize,
    },
}

impl Obstacle {
    pub fn describe(&self, place: usize) -> String {
        let cause = match self {
            Self::NewScheduler => "the queue has just moved to another worker".into(),
            Self::Preparing(id) => format!("run {id} is preparing the tables that it will share"),
            Self::Crowd => "the fleet is full of wide runs, and more at once would slow all of them".into(),
            Self::Memory { bytes_each, workers } => format!(
                "it needs about {} MiB of memory on each of {workers} workers, which the runs before it have",
                bytes_each.div_ceil(1 << 20)
            ),
        };
        format!("number {place} in the queue: {cause}")
    }
}
