//! The order of the queue, and what a run in it is told.

use std::{collections::BTreeMap, time::Duration};

/// Puts runs, each given with its analyst and its arrival, in the order of their turns.
///
/// Analysts take turns: everyone's first run comes before anyone's second. An analyst has stood in line since their
/// first waiting run arrived or, if that is later, since they were last served. So a hundred runs of one analyst hold
/// up another's by one, and no run is passed for ever.
pub(super) fn in_turn<'a, T: Ord>(
    runs: impl Iterator<Item = (T, &'a str, Duration)>,
    served: impl Fn(&str) -> Option<Duration>,
) -> Vec<T> {
    let mut lines = BTreeMap::<_, Vec<_>>::new();
    for (run, analyst, arrived) in runs {
        lines.entry(analyst).or_default().push((arrived, run));
    }
    let mut order = Vec::new();
    for (analyst, mut line) in lines {
        line.sort();
        let since = (line[0].0.max(served(analyst).unwrap_or_default()), served(analyst));
        order.extend(line.into_iter().enumerate().map(|(round, (_, run))| (round, since, run)));
    }
    order.sort();
    order.into_iter().map(|(_, _, run)| run).collect()
}

/// What a run is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Obstacle {
    /// The scheduler is new, and has not heard from every coordinator yet.
    NewScheduler,
    /// The run with this id is making the same tables.
    Preparing(String),
    Slots,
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
            Self::Slots => "its workers are busy with the runs before it".into(),
            Self::Memory { bytes_each, workers } => format!(
                "it needs about {} MiB of memory on each of {workers} workers, which the runs before it have",
                bytes_each.div_ceil(1 << 20)
            ),
        };
        format!("number {place} in the queue: {cause}")
    }
}
