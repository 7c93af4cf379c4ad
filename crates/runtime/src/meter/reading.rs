//! What a meter shows. Two readings merge into one, so a worker group's is little larger than one worker's.
//!
//! Times are floats, and ranks that were picked by time are of fixed width. So no time can change the size of a
//! message, which would keep the simulator from replaying it.

use std::collections::BTreeMap;

use baton_plan::{Plan, Replan, Sizing, Stage};
use baton_protocol::{
    Epoch, Rank, Version,
    explanation::Scanned,
    stored::{Stored, format8},
};
use serde::{Deserialize, Serialize};

use super::timeline::Timeline;

/// What one or more workers have counted of a run: rows, bytes and time, by stage and by edge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// The newest epoch that was counted.
    pub epoch: Epoch,
    /// The first version that was counted, and in how many epochs.
    pub(super) first: Version,
    pub(super) epochs: u64,
    /// With the submission, these give the plan that the lists below follow.
    pub sizing: Sizing,
    /// See `sizing`.
    pub revision: Replan,
    pub(super) stages: Vec<StageReading>,
    pub(super) tables: Vec<Standing>,
    pub(super) edges: Vec<EdgeReading>,
    pub(super) workers: BTreeMap<Rank, WorkerReading>,
}

impl Stored for Reading {
    type Format8 = format8::Reading;
    // The catalog has one for every run that has ended.
    const HAS_NAMES: bool = false;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct StageReading {
    pub rows: u64,
    pub bytes: u64,
    pub scanned: Scanned,
    pub busy_s: f64,
    pub reading_s: f64,
    pub settling_s: f64,
    pub settling_rows: u64,
    /// How many versions a worker has finished it in.
    pub slots: u64,
    /// The mean over those; of several workers, the most.
    pub done_after_s: f64,
    pub slowest: Suspect,
    /// Of the workers that are on the oldest version, the busiest.
    pub behind: Suspect,
    pub standing: Standing,
    pub operators: Vec<OperatorReading>,
}

/// A worker, and how busy a stage has kept it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Suspect {
    rank: [u8; 4],
    pub busy_s: f64,
}

/// How far workers have come with a stage or a table. One that has not begun it is not counted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Standing {
    /// How many workers have each version as the first that they have not finished.
    pub unfinished: BTreeMap<Version, u64>,
    pub newest_begun: Version,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct OperatorReading {
    pub rows_in: u64,
    pub rows_out: u64,
    /// Of a fetch: its requests and its answers.
    pub network_bytes: u64,
    pub rows_in_doubt: u64,
    pub busy_s: f64,
    /// It is stored without names, so a new field comes last.
    #[serde(default)]
    pub rows_in_program: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct EdgeReading {
    pub rows: u64,
    pub bytes: u64,
    pub network_bytes: u64,
    pub encoding_s: f64,
    pub blocked_s: f64,
    pub blocked_lanes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct WorkerReading {
    pub name: String,
    /// How many iterations it has finished.
    pub versions: u64,
    pub once: Totals,
    pub in_loop: Totals,
    #[serde(default)]
    pub timeline: Timeline,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Totals {
    pub busy_s: f64,
    pub elapsed_s: f64,
    pub network_bytes: u64,
    pub sinks: SinkWork,
}

/// The part of a worker's totals that went into sorting sinks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct SinkWork {
    /// The rows in its own ranges.
    pub rows: u64,
    pub busy_s: f64,
}

impl Reading {
    pub(super) fn new(plan: &Plan, epoch: Epoch, first: Version) -> Self {
        let stage = |stage: &Stage| StageReading {
            operators: vec![OperatorReading::default(); stage.operators().len()],
            ..StageReading::default()
        };
        Self {
            epoch,
            first,
            epochs: 1,
            sizing: plan.sizing,
            revision: plan.replan.clone(),
            stages: plan.stages.iter().map(stage).collect(),
            tables: vec![Standing::default(); plan.tables.len()],
            edges: vec![EdgeReading::default(); plan.edges.len()],
            workers: BTreeMap::new(),
        }
    }

    /// Keeps what has been done, and forgets what was under way.
    pub(super) fn continued(mut self, epoch: Epoch) -> Self {
        let standings = self.stages.iter_mut().map(|stage| &mut stage.standing).chain(&mut self.tables);
        standings.for_each(|standing| *standing = Standing::default());
        self.edges.iter_mut().for_each(|edge| edge.blocked_lanes = 0);
        Self { epoch, epochs: self.epochs + 1, ..self }
    }

    /// Leaves out the workers' timelines, which are too large to keep for every run.
    pub fn totals(mut self) -> Self {
        self.workers.values_mut().for_each(|worker| worker.timeline = Timeline::default());
        self
    }

    /// Whether its lists are as long as the plan's. One that came from another release may not be.
    pub fn fits(&self, plan: &Plan) -> bool {
        let operators = self.stages.iter().map(|stage| stage.operators.len());
        (self.tables.len(), self.edges.len()) == (plan.tables.len(), plan.edges.len())
            && operators.eq(plan.stages.iter().map(|stage| stage.operators().len()))
    }

    /// Adds the reading of other workers of the same epoch.
    pub(super) fn merged(mut self, other: Self) -> Self {
        self.stages.iter_mut().zip(other.stages).for_each(|(stage, other)| stage.merge(other));
        self.tables.iter_mut().zip(other.tables).for_each(|(table, other)| table.merge(other));
        for (edge, other) in self.edges.iter_mut().zip(other.edges) {
            edge.rows += other.rows;
            edge.bytes += other.bytes;
            edge.network_bytes += other.network_bytes;
            edge.encoding_s += other.encoding_s;
            edge.blocked_s += other.blocked_s;
            edge.blocked_lanes += other.blocked_lanes;
        }
        self.workers.extend(other.workers);
        Self { first: self.first.min(other.first), epochs: self.epochs.max(other.epochs), ..self }
    }
}

impl StageReading {
    fn merge(&mut self, other: Self) {
        let place = |stage: &Self| (stage.standing.oldest().unwrap_or(Version::MAX), -stage.behind.busy_s);
        if place(&other) < place(self) {
            self.behind = other.behind;
        }
        if other.slowest.busy_s > self.slowest.busy_s {
            self.slowest = other.slowest;
        }
        self.slots = self.slots.max(other.slots);
        self.rows += other.rows;
        self.bytes += other.bytes;
        self.scanned.add(&other.scanned);
        self.busy_s += other.busy_s;
        self.reading_s += other.reading_s;
        self.settling_s += other.settling_s;
        self.settling_rows += other.settling_rows;
        self.done_after_s = self.done_after_s.max(other.done_after_s);
        self.standing.merge(other.standing);
        self.operators.iter_mut().zip(other.operators).for_each(|(operator, other)| operator.add(other));
    }
}

impl Suspect {
    pub fn new(rank: Rank, busy_s: f64) -> Self {
        Self { rank: (rank as u32).to_le_bytes(), busy_s }
    }

    pub fn rank(&self) -> Rank {
        u32::from_le_bytes(self.rank) as Rank
    }
}

impl Standing {
    /// The one worker that this is of has begun a version, perhaps ahead of the epoch's `first`.
    pub fn begin(&mut self, version: Version, first: Version) {
        self.newest_begun = self.newest_begun.max(version);
        if self.unfinished.is_empty() {
            self.unfinished.insert(version.min(first), 1);
        }
    }

    /// It has finished one, and so all before it.
    pub fn finish(&mut self, version: Version) {
        let unfinished = self.unfinished.pop_first().map_or(0, |(unfinished, _)| unfinished);
        self.unfinished.insert(unfinished.max(version + 1), 1);
    }

    /// The oldest version that some worker has not finished.
    pub fn oldest(&self) -> Option<Version> {
        self.unfinished.keys().next().copied()
    }

    /// How many workers have finished a version.
    pub fn finishers(&self, version: Version) -> u64 {
        self.unfinished.range(version + 1..).map(|(_, workers)| workers).sum()
    }

    fn merge(&mut self, other: Self) {
        self.newest_begun = self.newest_begun.max(other.newest_begun);
        for (version, workers) in other.unfinished {
            *self.unfinished.entry(version).or_default() += workers;
        }
    }
}

impl OperatorReading {
    pub fn add(&mut self, other: Self) {
        self.rows_in += other.rows_in;
        self.rows_out += other.rows_out;
        self.network_bytes += other.network_bytes;
        self.rows_in_doubt += other.rows_in_doubt;
        self.rows_in_program += other.rows_in_program;
        self.busy_s += other.busy_s;
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::codec;

    use super::*;

    fn stage(rank: Rank, finished: Version, busy_s: f64) -> StageReading {
        let suspect = Suspect::new(rank, busy_s);
        let mut stage = StageReading { busy_s, slowest: suspect, behind: suspect, ..Default::default() };
        stage.standing.begin(1, 1);
        stage.standing.finish(finished);
        stage
    }

    fn merged(stages: impl IntoIterator<Item = StageReading>) -> StageReading {
        let mut all = StageReading::default();
        stages.into_iter().for_each(|stage| all.merge(stage));
        all
    }

    #[test]
    fn the_worker_that_is_behind_need_not_be_the_busiest() {
        let all = merged([stage(0, 9, 5.0), stage(1, 7, 1.0), StageReading::default(), stage(3, 7, 2.0)]);
        assert_eq!((all.slowest.rank(), all.behind.rank(), all.busy_s), (0, 3, 8.0));
        assert_eq!((all.standing.oldest(), all.standing.finishers(7), all.standing.finishers(8)), (Some(8), 3, 1));
    }

    #[test]
    fn no_time_changes_the_size_of_a_reading() {
        let size = |first_s, second_s| codec::encode(&merged([stage(0, 9, first_s), stage(999, 9, second_s)])).len();
        assert_eq!(size(0.0, 1e9), size(1e-9, 0.0));
    }
}
