//! The order of the queue, and what a run in it is told.

use std::{collections::BTreeMap, time::Duration};

use super::{Awaited, Kind, run::Run};
use crate::checkpoint::RunKey;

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
        /// The run that has the most of those workers' memory.
        largest: Option<RunKey>,
    },
}

impl Obstacle {
    /// Also gives the id of the run that the words end with.
    pub fn describe(&self, place: usize, runs: &BTreeMap<RunKey, Run>) -> (String, Option<String>) {
        let (cause, behind) = match self {
            Self::NewScheduler => ("the queue has just moved to another worker".into(), None),
            Self::Preparing(id) => {
                ("the tables that it will share are being prepared by another run".into(), Some(id.clone()))
            }
            Self::Crowd => ("the fleet is full of wide runs, and more at once would slow all of them".into(), None),
            Self::Memory { bytes_each, workers, largest } => {
                let mib = bytes_each.div_ceil(1 << 20);
                let need = format!(
                    "it needs about {mib} MiB of memory on each of {workers} workers, which the runs before it have"
                );
                match largest.as_ref().and_then(|key| Some((key, runs.get(key)?))) {
                    Some((key, run)) => {
                        let id = (run.demand.kind == Kind::Run).then(|| key.id.clone());
                        (format!("{need}; the largest of them {}", doing(run)), id)
                    }
                    None => (need, None),
                }
            }
        };
        (format!("number {place} in the queue: {cause}"), behind)
    }
}

fn doing(run: &Run) -> &'static str {
    match run.reservation().map(|reservation| reservation.awaits) {
        None => "is about to begin",
        Some(Awaited::Reader) => "is a query whose answer is being read",
        Some(_) if run.demand.kind != Kind::Run => "is a query",
        Some(Awaited::Processor) => "is at work",
        Some(Awaited::Store) => "waits for an input",
        Some(Awaited::Batch) => "waits for its next batch",
        Some(Awaited::Client) => "waits for its client",
        Some(Awaited::Mending) => "waits for a file that it has lost",
    }
}
