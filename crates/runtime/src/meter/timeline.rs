//! When a worker's newest versions opened and ended, and how busy each kept it.
//!
//! Totals cannot tell a machine that is always slow from one that takes turns with others, or either from slow markers.
//! Each worker goes by its own clock. So an `Open` is late by what it took beyond the quickest one to that worker.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::{
    Version,
    explanation::{Iteration, Share},
};
use serde::{Deserialize, Serialize};

const VERSIONS_KEPT: usize = 32;

/// One worker's, in one epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Timeline {
    is_coordinators: bool,
    threads: usize,
    /// In the order of their versions.
    entries: VecDeque<Entry>,
}

/// Times are since the epoch began on that worker.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Entry {
    version: Version,
    opened_s: f64,
    ended_s: Option<f64>,
    busy_s: f64,
}

impl Timeline {
    pub fn new(is_coordinators: bool, threads: usize) -> Self {
        Self { is_coordinators, threads, entries: VecDeque::new() }
    }

    pub fn open(&mut self, version: Version, now_s: f64) {
        if self.entries.len() >= VERSIONS_KEPT {
            self.entries.pop_front();
        }
        self.entries.push_back(Entry { version, opened_s: now_s, ended_s: None, busy_s: 0.0 });
    }

    /// Loop End's jobs may outlast the version on this worker, and are then no part of its time.
    pub fn add_job(&mut self, version: Version, busy_s: f64) {
        self.entry(version)
            .filter(|entry| entry.ended_s.is_none())
            .into_iter()
            .for_each(|entry| entry.busy_s += busy_s);
    }

    pub fn end(&mut self, version: Version, now_s: f64) {
        self.entry(version).into_iter().for_each(|entry| entry.ended_s = Some(now_s));
    }

    fn entry(&mut self, version: Version) -> Option<&mut Entry> {
        self.entries.iter_mut().rfind(|entry| entry.version == version)
    }
}

/// The versions that all of these workers have ended. Without the coordinator's timeline there are none.
pub(super) fn iterations(workers: &[(&str, &Timeline)]) -> Vec<Iteration> {
    let Some((_, coordinators)) = workers.iter().find(|(_, timeline)| timeline.is_coordinators) else {
        return Vec::new();
    };
    let begun = |entry: &Entry| Iteration { version: entry.version, opened_s: entry.opened_s, workers: Vec::new() };
    let mut all = BTreeMap::from_iter(coordinators.entries.iter().map(|entry| (entry.version, begun(entry))));
    for (worker, timeline) in workers {
        let lags = timeline.entries.iter().filter_map(|it| Some((it, it.opened_s - all.get(&it.version)?.opened_s)));
        let lags = Vec::from_iter(lags);
        let least_lag_s = lags.iter().map(|(_, lag_s)| *lag_s).fold(f64::INFINITY, f64::min);
        for (entry, lag_s) in lags {
            let share = entry.ended_s.map(|ended_s| Share {
                worker: (*worker).to_owned(),
                late_s: lag_s - least_lag_s,
                elapsed_s: ended_s - entry.opened_s,
                busy_s: entry.busy_s / timeline.threads.max(1) as f64,
            });
            all.entry(entry.version).and_modify(|iteration| iteration.workers.extend(share));
        }
    }
    all.into_values().filter(|iteration| iteration.workers.len() == workers.len()).collect()
}

#[test]
fn lateness_does_not_depend_on_when_a_workers_clock_began() {
    let (mut coordinator, mut other) = (Timeline::new(true, 1), Timeline::new(false, 4));
    for (version, late_s) in [(1, 0.0), (2, 0.25), (3, 0.0)] {
        let now_s = version as f64;
        coordinator.open(version, now_s);
        coordinator.end(version, now_s + 0.75);
        other.open(version, 100.0 + now_s + late_s);
        other.add_job(version, 2.0);
        if version < 3 {
            other.end(version, 100.75 + now_s);
        }
    }
    let found = iterations(&[("other", &other), ("coordinator", &coordinator)]);
    let figures =
        found.iter().map(|it| (it.version, it.workers[0].late_s, it.workers[0].elapsed_s, it.workers[0].busy_s));
    assert_eq!(Vec::from_iter(figures), [(1, 0.0, 0.75, 0.5), (2, 0.25, 0.5, 0.5)]);
}
