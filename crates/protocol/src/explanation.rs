//! A run's plan, with what each part of it has done. It is what `baton explain RUN` and the console show.
//!
//! The figures are summed over the workers of the run's newest epoch, and over the epochs that had its plan. They hold
//! no rows and no state, so they may speak of versions that are not saved yet. Busy time is compute threads' time.

use serde::{Deserialize, Serialize};

use crate::{Version, replans::Replan, view::RunStatus};

/// See the module.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    /// The run.
    pub status: RunStatus,
    /// The first version that the figures cover.
    pub first_version: Version,
    /// How many epochs they cover.
    pub epochs: u64,
    /// How many iterations they cover. One that was done again after a failure counts again.
    pub versions: u64,
    /// Workers of the epoch whose figures are missing, as they did not answer or have been restarted.
    pub absent: Vec<String>,
    /// When and why the run has changed its plan. The figures are of the newest.
    pub replans: Vec<Replan>,
    /// The work before the loop.
    pub once: Part,
    /// The work of all iterations.
    pub in_loop: Part,
    /// The epoch's newest iterations that all of its workers have ended. A run that has ended keeps none.
    pub iterations: Vec<Iteration>,
    /// Every stage, each after those that feed it.
    pub stages: Vec<Stage>,
    /// Every edge.
    pub edges: Vec<Edge>,
}

/// The work before the loop, or that in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Part {
    /// How long it has taken on the worker that took longest.
    pub elapsed_s: f64,
    /// Its steps, the dearest first.
    pub steps: Vec<Step>,
    /// Its workers, the busiest first.
    pub workers: Vec<Effort>,
}

/// What one query of the workflow, or the reading of one input, has cost.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Step {
    /// Such as ``step `scored` ``.
    pub name: String,
    /// The most rows that one of its operators took or gave.
    pub rows: u64,
    /// The size in memory of the rows that it read from an input, or sent on to other stages and tables.
    pub bytes: u64,
    /// What it sent to other workers.
    pub network_bytes: u64,
    /// Its time.
    pub busy_s: f64,
}

/// What one worker has done.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    /// Its name.
    pub worker: String,
    /// Its time.
    pub busy_s: f64,
    /// The rows that it sent to other workers.
    pub network_bytes: u64,
    /// The rows of sinks that it sorted.
    pub sorted_rows: u64,
}

/// Where one iteration's time went.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Iteration {
    /// The version that it read.
    pub version: Version,
    /// When the coordinator opened it, since its epoch began.
    pub opened_s: f64,
    /// Each worker's part.
    pub workers: Vec<Share>,
}

/// One worker's part of an iteration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    /// Its name.
    pub worker: String,
    /// How much longer the `Open` took to reach it than the quickest one has.
    pub late_s: f64,
    /// From that `Open` to its `Checkpoint`.
    pub elapsed_s: f64,
    /// For how long its threads were busy, on average.
    pub busy_s: f64,
}

/// When a stage runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum When {
    /// Before the loop.
    Once,
    /// In each iteration.
    InLoop,
    /// Inside Loop End, to see whether an iteration is the last. It has no figures of its own.
    Until,
}

/// Fused operators, between two exchanges.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stage {
    /// When it runs.
    pub when: When,
    /// Where it runs and what it reads, in words.
    pub title: String,
    /// The input that it reads, as its [`Step`] is named.
    pub input: Option<String>,
    /// The rows of its source, without the settled ones that it skipped. Its operators count those too.
    pub rows: u64,
    /// Their size in memory, if the source is an input.
    pub bytes: u64,
    /// Where the columns of a fixed input have come from.
    #[serde(default)]
    pub scanned: Scanned,
    /// All of its time.
    pub busy_s: f64,
    /// The part of that which went into getting its source's rows.
    pub reading_s: f64,
    /// The part that went into finding the rows that it can skip.
    pub settling_s: f64,
    /// The rows that those passes have read.
    #[serde(default)]
    pub settling_rows: u64,
    /// Which rows it can skip, or why it can skip none, in words.
    pub skipping: Vec<String>,
    /// How long after a version's `Open` it ended, in the mean, on the worker where that took longest.
    pub done_after_s: f64,
    /// The worker that it has kept busiest, and for how long. There is none if it has not run.
    pub slowest: Option<(String, f64)>,
    /// Which versions it is on, if it has run in the newest epoch.
    pub progress: Option<Progress>,
    /// Its operators, each before its readers.
    pub operators: Vec<Operator>,
}

/// Where the columns of fixed inputs have come from. A split counts once it has been read to its end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Scanned {
    /// The data root.
    pub source: Amount,
    /// The cache on a worker's disk.
    pub disk: Amount,
    /// The cache in its memory.
    pub memory: Amount,
}

/// So much of an input.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Amount {
    /// Each column of each split counts as one.
    pub columns: u64,
    /// Their rows, added up.
    pub values: u64,
    /// Their size in memory. A column that is cached is compact, so it is smaller than the same one that is not.
    pub bytes: u64,
}

impl Scanned {
    /// Each amount, with the word for where it is from.
    pub fn by_origin(&self) -> [(&'static str, Amount); 3] {
        [("source", self.source), ("disk", self.disk), ("memory", self.memory)]
    }

    /// Adds `other` to this.
    pub fn add(&mut self, other: &Self) {
        self.source.add(&other.source);
        self.disk.add(&other.disk);
        self.memory.add(&other.memory);
    }
}

impl Amount {
    /// Adds `other` to this.
    pub fn add(&mut self, other: &Self) {
        self.columns += other.columns;
        self.values += other.values;
        self.bytes += other.bytes;
    }
}

/// Which versions a stage is on. It is idle if `oldest` is past `newest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Progress {
    /// The oldest that some worker has yet to finish.
    pub oldest: Version,
    /// The newest that some worker has begun.
    pub newest: Version,
    /// A worker that has yet to finish `oldest`, if others have. Its channels are the ones that receivers wait for.
    pub behind: Option<String>,
}

/// One operator of a stage. Its figures grow whenever a lane ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operator {
    /// Its line in the stage's tree.
    pub line: String,
    /// The query that it came from.
    pub step: String,
    /// The rows that it was given.
    pub rows_in: u64,
    /// The rows that it gave.
    pub rows_out: u64,
    /// In the iterations that skipped rows: how many of the source's rows were run because of this operator.
    pub rows_in_doubt: u64,
    /// Of the rows that it was given, those that a compiled program took in its place.
    #[serde(default)]
    pub rows_in_program: u64,
    /// In the loop: how many the planner expected it to give in one iteration, if that was a guess or a count.
    pub expected_rows: Option<u64>,
    /// If it fetches by key: the size of the requests and the answers that have crossed the network.
    pub fetch_bytes: u64,
    /// Its own time.
    pub busy_s: f64,
    /// The edge, if it sends down one.
    pub edge: Option<usize>,
}

/// The way from a stage to a stage or a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edge {
    /// The stage that sends.
    pub from: usize,
    /// The stages that read what it brings.
    pub readers: Vec<usize>,
    /// What it ends in, if that is taken by Loop End or carried to the next iteration, and not read by a stage.
    pub end: Option<String>,
    /// Whether that is the next version of the state.
    pub is_feedback: bool,
    /// Whether rows may go to other workers.
    pub crosses_network: bool,
    /// The rows that were sent.
    pub rows: u64,
    /// Their size in memory.
    pub bytes: u64,
    /// What went to other workers, as encoded.
    pub network_bytes: u64,
    /// Back-pressure: how long lanes have waited for credit, added up.
    pub blocked_s: f64,
    /// How many are waiting now.
    pub blocked_lanes: u64,
    /// The markers in flight: for each version that the receivers have yet to pass, how many senders have closed it.
    pub markers: Vec<(Version, u64)>,
}
