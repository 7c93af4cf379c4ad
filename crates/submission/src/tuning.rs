//! Sizes that change how a run goes, and never what it gives. The simulator shrinks them, so that tiny workflows take
//! the paths of large ones. A worker group uses its coordinator's.

use std::time::Duration;

use baton_optimizer::{DisabledRules, Replanning};
use baton_plan::Strategy;
use baton_protocol::{Rank, admission::Policy, grid::Grid};
use serde::{Deserialize, Serialize};

/// See the module.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tuning {
    /// How the planner chooses where rows go.
    pub strategy: Strategy,
    /// The rewrite rules that the optimizer leaves out.
    pub disabled_rules: DisabledRules,
    /// When a run changes its plan, having counted its rows.
    pub replanning: Replanning,
    /// Whether a run tracks errors from the start, and not only once an expression has failed.
    pub always_tracks_errors: bool,
    /// A worker group of at least so many sends markers and small frames through the grid, and a smaller one sends all
    /// direct.
    pub grid_from_workers: usize,
    /// In the grid, a channel with more than this in a version sends it direct. A relayed byte crosses the network
    /// twice, and from about here on that costs more than packets, credit and acknowledgements of its own.
    pub quiet_bytes: usize,
    /// The windows of all channels that end on one worker add up to this. A sender may pass its window by half, so what
    /// a worker holds for alignment stays under one and a half times this, whatever the skew and the size of the data.
    pub credit_bytes: usize,
    /// No window is smaller, or credit would cost more packets than rows do.
    pub min_window_bytes: usize,
    /// A run gets at most a worker for so many rows. With fewer, another worker costs more in markers than it saves.
    pub rows_per_worker: u64,
    /// Likewise a shard.
    pub rows_per_shard: u64,
    /// Likewise a shard that keeps no further thread busy, and is there only so that a worker's rows can be spread.
    pub rows_per_spreading_shard: u64,
    /// The loop takes several shards in one lane, if an exchange would otherwise have a piece for fewer rows than this.
    pub rows_per_piece: u64,
    /// The workers' pace is measured over no less time.
    pub pace_time: Duration,
    /// When workers copy each other's rows, so that work can move within a version.
    #[serde(default)]
    pub sharing: Sharing,
    /// A worker is given this many hundredths of the splits that it must read from the source, and asks for more as it goes.
    pub given_percent: usize,
    /// A wave of a shuffle has about this much input for each thread. `None` leaves it to the kind of network.
    pub wave_bytes: Option<u64>,
    /// No split of an input is made smaller.
    pub min_split_bytes: u64,
    /// Splits with up to this much input in all are only copied when they change hands. More are read from their source as well.
    pub handed_bytes: u64,
    /// Loop End saves up to this much of a version's carried rows, from all workers together, which spares each of them
    /// an fsync. Beyond it they write their own files, so that no large table passes through one worker.
    pub inline_carried_bytes: usize,
    /// A version of a sink up to this size is sorted by the coordinator, and saved with the state. A larger one is cut
    /// into ranges, with a worker for each so many bytes, and those write their own files.
    pub sink_bytes_per_worker: u64,
    /// A run with a stream keeps its own copy of each fixed input up to this size.
    pub copied_input_bytes: u64,
    /// A checkpoint's files are cut to about this size, so that none holds up a socket or a disk for long.
    pub file_bytes: usize,
    /// However small a worker's budget, its operators may hold this much before a run is paused.
    pub least_operator_bytes: u64,
    /// How many runs go at once. The scheduler's counts.
    pub admission: Policy,
}

/// See [`Tuning::sharing`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sharing {
    /// Each row has one holder, as in the release before.
    #[default]
    Never,
    /// Once a long loop keeps them waiting.
    Auto,
    /// From the first version on, however few the rows.
    Always,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            strategy: Strategy::default(),
            disabled_rules: DisabledRules::default(),
            replanning: Replanning::default(),
            // `BATON_TRACK_ERRORS` in cli/src/config.rs tells what this gains, and why it is off.
            always_tracks_errors: false,
            grid_from_workers: 48,
            quiet_bytes: 16 << 10,
            credit_bytes: 20 << 20,
            min_window_bytes: 8 << 10,
            rows_per_worker: 100_000,
            rows_per_shard: 50_000,
            rows_per_spreading_shard: 800_000,
            rows_per_piece: 50_000,
            pace_time: Duration::from_millis(250),
            // `BATON_SHARING` in cli/src/config.rs tells what this gains, and why it is off.
            sharing: Sharing::Never,
            given_percent: 25,
            wave_bytes: None,
            min_split_bytes: 6 << 20,
            handed_bytes: 32 << 20,
            inline_carried_bytes: 2 << 20,
            sink_bytes_per_worker: 4 << 20,
            copied_input_bytes: 1 << 30,
            file_bytes: 8 << 20,
            least_operator_bytes: 512 << 20,
            admission: Policy::default(),
        }
    }
}

impl Tuning {
    /// The grid of such a worker group, if it has one.
    pub fn grid(&self, workers: usize, coordinator: Rank) -> Option<Grid> {
        self.has_grid(workers).then(|| Grid::new(workers, coordinator))
    }

    fn has_grid(&self, workers: usize) -> bool {
        workers >= self.grid_from_workers.max(2)
    }

    /// The same, with no more credit than suits a worker with this budget.
    pub fn within(self, memory_bytes: u64) -> Self {
        let most_credit_bytes = (memory_bytes / 16).max(2 << 20) as usize;
        Self { credit_bytes: self.credit_bytes.min(most_credit_bytes), ..self }
    }

    /// What a channel of such a worker group may send through a relay in one version, if it has relays.
    pub fn relayed_bytes(&self, workers: usize) -> Option<usize> {
        self.has_grid(workers).then_some(self.quiet_bytes)
    }
}
