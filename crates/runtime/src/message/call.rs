//! What one worker asks of another about a run, and what it gets back.

use std::{collections::BTreeMap, time::Duration};

use baton_cluster::rpc::Rpc;
use baton_host::Turn;
use baton_net::Traffic;
use baton_plan::{Count, Replan, Sizing, StageId, TableId, Target};
use baton_protocol::{
    Digest, Epoch, Fence, Rank, Version,
    admission::Demand,
    checkpoint::{FileName, RunKey},
    copies::Member,
    crashes::RunTag,
};
use baton_submission::{Definition, Tuning};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Piece, RetryableFailure};
use crate::{
    Key, SplitKey,
    isolation::CrashScope,
    meter::{Reading, Survey},
};

/// A call to a worker about its part in runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum Request {
    /// Compile this workflow, which has not been accepted yet, and so must not be planned. Gets [`Reply::Yes`].
    CompileAhead(Box<Forecast>),
    /// Plan this run, as it will probably begin soon. Gets [`Reply::Yes`].
    PlanAhead(Box<Forecast>),
    /// Join an epoch. Gets [`Reply::Started`].
    Start(Box<Start>),
    /// The coordinator is alive, and this is now the run's [backlog](Start::backlog). Gets [`Reply::Alive`] from a worker
    /// that is still in the epoch, and else [`Reply::No`].
    Heartbeat { fence: Fence, backlog: Duration },
    /// To the coordinator, or from a hub to its row, when heartbeats are overdue. Gets [`Reply::Yes`] from a worker that
    /// is still in the epoch.
    IsRunning { fence: Fence },
    /// How busy the epoch has kept the worker. Gets [`Reply::Efforts`].
    Effort {
        /// The epoch's.
        fence: Fence,
        /// Who has been slow so far, once the coordinator can tell.
        #[serde(default)]
        slow: Option<crate::SlowRanks>,
    },
    /// To the coordinator: one more split to read before the loop. Gets [`Reply::Split`].
    NextSplit {
        /// The epoch's.
        fence: Fence,
        /// The one that will read it.
        stage: StageId,
        /// The one that the caller is on.
        wave: usize,
        /// The caller.
        rank: Rank,
    },
    /// Copy this part of a prepared table, and keep it for the epoch. Gets [`Reply::Yes`] once that is done.
    Adopt { fence: Fence, part: Key, donor: Box<Donor> },
    /// Gets [`Reply::Rows`]: the batches of such a part, after those that the caller has already.
    Rows { fence: Fence, part: Key, from_batch: usize, haste: Haste },
    /// Gets [`Reply::Yes`] once the worker has done the work before the loop, and if it is a hub, each of its row has.
    Prepared { fence: Fence },
    /// To a newcomer in a standby: settle rows for these states of the loop. Gets [`Reply::Yes`] once that is done.
    Rehearse { fence: Fence, states: Vec<(Version, Vec<Bytes>)> },
    /// What these workers have done in an epoch. Gets [`Reply::Reading`].
    Survey(Survey),
    /// How many rows this stretch of the epoch has had. Gets [`Reply::Counts`].
    Statistics { fence: Fence, stretch: u32 },
    /// Whether the worker's disk has room for spilled rows.
    CanSpill,
    /// How much of the worker's memory the runs beside this one take. Gets [`Reply::Bytes`].
    HeldByOthers { tag: RunTag },
    /// To the coordinator: find this file of the checkpoint for a worker that reaches no copy. Gets [`Reply::File`].
    File { fence: Fence, name: FileName },
    /// Gets [`Reply::Yes`] unless the worker has made a plan with another digest for this epoch.
    AgreesOnPlan { fence: Fence, plan: Digest },
    /// A piece that the worker [holds](super::Held) of the answer to a query. Gets [`Reply::Answer`].
    Answer { fence: Fence, piece: usize },
    /// From its helper: what a lot of the stage's rows has, if it may be copied. Gets [`Reply::Lot`].
    Lot { fence: Fence, stage: StageId, lot: usize },
    /// Gets [`Reply::Rows`]: the first few of the pieces at these positions.
    Pieces { fence: Fence, stage: StageId, lot: usize, positions: Vec<usize> },
    /// Copy this part of a prepared table onto the disk, for a later epoch. Gets [`Reply::Yes`] once that is done.
    Shelve { fence: Fence, part: Key, donor: Box<Donor> },
}

/// A worker that prepared rows are copied from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Donor {
    /// Who it is.
    pub member: Member,
    /// The epoch in which it has them.
    pub fence: Fence,
    /// How soon it is to give them.
    pub haste: Haste,
}

/// Where the giving of rows stands among a worker's jobs for their run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Haste {
    /// Ahead of the loop's, as the rows can come by no other way. The slowest worker is never idle.
    Urgent,
    /// Behind the loop's, as the taker reads them from their source meanwhile. Every version waits for a busy giver.
    Spare,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// It is so, or it is done.
    Yes,
    /// It is not, or the worker is not in that epoch.
    No,
    /// The worker is still in the epoch.
    Alive {
        /// Whether it drains, and can stay no longer.
        draining: bool,
    },
    /// The worker has joined the epoch.
    Started(Joined),
    /// Its own, and if it is a hub, that of each of its row.
    Efforts(Vec<(Rank, Effort)>),
    /// Encoded batches. There are none after the last.
    Rows(Vec<Bytes>),
    /// A split, if one is left.
    Split(Option<Piece>),
    /// Merged over those workers that have one.
    Reading(Option<Box<Reading>>),
    /// By row counter of the plan: its own, and if it is a hub, added to those of its row.
    Counts(Vec<Count>),
    /// Its contents, unless no copy is in reach.
    File(Option<Bytes>),
    /// Encoded batches of the answer to a query.
    Answer(Result<Vec<Bytes>, super::Fault>),
    /// The names of its pieces, in the order in which they are granted.
    Lot(Vec<Digest>),
    /// An amount of memory.
    Bytes(u64),
    /// Why there is no other answer.
    Failed(String),
}

impl Rpc for Request {
    const SERVICE: u8 = 3;
    type Reply = Reply;

    fn failed(cause: String) -> Reply {
        Reply::Failed(cause)
    }

    fn traffic(&self) -> Traffic {
        if matches!(
            self,
            Self::Rows { .. } | Self::Rehearse { .. } | Self::Pieces { .. } | Self::File { .. } | Self::Answer { .. }
        ) {
            Traffic::Bulk
        } else {
            Traffic::Control
        }
    }
}

/// A run that has not been accepted yet, and how it will probably be sized.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forecast {
    /// Its analyst.
    pub owner: String,
    /// Its id.
    pub id: String,
    /// Its workflow and inputs.
    pub definition: Definition,
    /// What the planner will be told of its workers.
    pub sizing: Sizing,
}

/// What one worker has done in an epoch so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    /// How many it has finished.
    pub versions: u64,
    /// For how long they took all of its compute threads, apart from the passes that settle rows.
    pub busy: Duration,
    /// The same for those passes, each of which serves many versions.
    pub settling: Duration,
    /// For what part of the last seconds its process was held still. Jobs that are shorter than its waking moments hide that.
    #[serde(default)]
    pub held_still: f64,
    /// The seconds that each of the newest versions has added to `busy`, in a ring.
    recent: [f32; Self::RECENT as usize],
}

impl Effort {
    /// So many versions are known singly.
    pub const RECENT: u64 = 16;

    /// One more version has ended, with these totals.
    pub(crate) fn add_version(&mut self, busy: Duration, settling: Duration) {
        self.recent[(self.versions % Self::RECENT) as usize] = (busy - self.busy).as_secs_f32();
        (self.versions, self.busy, self.settling) = (self.versions + 1, busy, settling);
    }

    /// The seconds of the version that came after so many, if it has ended lately.
    pub fn seconds_of(&self, earlier: u64) -> Option<f64> {
        let is_known = earlier < self.versions && self.versions <= earlier + Self::RECENT;
        is_known.then(|| self.recent[(earlier % Self::RECENT) as usize].into())
    }

    /// The seconds that a version has taken on average, since an earlier reading.
    pub fn per_version_since(self, earlier: Self) -> f64 {
        let busy: Duration = self.busy.saturating_sub(earlier.busy);
        busy.as_secs_f64() / self.versions.saturating_sub(earlier.versions).max(1) as f64
    }

    /// The seconds that it has spent beyond so many for each version.
    pub fn seconds_beyond(self, per_version: f64) -> f64 {
        self.settling.as_secs_f64() + (self.busy.as_secs_f64() - per_version * self.versions as f64).max(0.0)
    }
}

/// What a worker needs to join an epoch. It makes the plan itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Start {
    /// The run.
    pub run: RunKey,
    /// In case the run crashes the worker.
    pub crash_scope: CrashScope,
    /// Which of its epochs this is.
    pub epoch: Epoch,
    /// The random number that all the epoch's messages carry.
    pub fence: Fence,
    /// Whether it only prepares tables, beside that epoch of the run. No record has its fence, so it can save nothing.
    #[serde(default)]
    pub is_standby: bool,
    /// Whether its scans wait for an object that no worker can read. A query's and a standby's give up.
    #[serde(default)]
    pub awaits_store: bool,
    /// By rank.
    pub worker_group: Vec<Member>,
    /// See [`Turn::is_fleet_wide`].
    #[serde(default)]
    pub is_fleet_wide: bool,
    /// Which of them is the coordinator.
    pub coordinator: Rank,
    /// The workflow and its inputs.
    pub definition: Definition,
    /// For each input, the name of the run's own copy of it.
    pub copies: Vec<Option<baton_protocol::checkpoint::FileName>>,
    /// The run whose files those copies are.
    pub copies_of: RunKey,
    /// What the run was admitted with.
    pub demand: Demand,
    /// Its [rank among the runs](baton_protocol::admission::Outlook::backlog), until a heartbeat brings another.
    pub backlog: Duration,
    /// What the planner is told of the workers.
    pub sizing: Sizing,
    /// What the planner is told of the rows that earlier epochs have counted.
    pub revision: Replan,
    /// The owner of each shard.
    pub owners: Vec<Rank>,
    /// By rank, each worker's due share of the work that is not sharded.
    pub capacities: Vec<u64>,
    /// In the loop, a worker joins its shards into at most so many parts.
    pub parts_each: usize,
    /// The coordinator's, which all its workers go by.
    pub tuning: Tuning,
    /// The data may not fit in memory, so a sharded stage works on only a few of its shards at a time.
    pub is_tight: bool,
    /// Its functions have no limit of time.
    pub may_be_slow: bool,
    /// The run has lacked room, so its scans neither read cached columns nor keep any.
    pub is_frugal: bool,
    /// No plan has had room for whole batches, so lanes take a few rows at a time. Such a run is also tight.
    pub is_piecemeal: bool,
    /// Whether such lanes look out for a stage that explodes. They do not once that has been a false alarm.
    pub may_estimate: bool,
    /// Whether workers offer the prepared tables on their disks. They do not once one has been found damaged.
    pub may_restore: bool,
    /// The first version to run.
    pub first: Version,
    /// The tables that the checkpoint before that version lacks.
    pub new_tables: baton_protocol::checkpoint::NewTables,
}

impl Start {
    /// Whether the epoch begins by filling the table with this role: from a `start`, or else from the checkpoint.
    pub fn begins_with(&self, role: baton_plan::Role) -> bool {
        use baton_plan::Role::{SavedCarried, StartCarried, StartState};
        match role {
            _ if self.is_standby => false,
            StartState(table) => self.first == 1 || self.new_tables.state.contains(&table),
            StartCarried(table) => self.first == 1 || self.new_tables.carried.contains(&table),
            SavedCarried(table) => !self.begins_with(StartCarried(table)),
            _ => false,
        }
    }

    /// Whether a worker that joins this leaves the `other`. A run has one epoch at a time, and beside it one standby.
    pub(crate) fn supersedes(&self, other: &Self) -> bool {
        self.run == other.run
            && (other.epoch < self.epoch || (other.epoch == self.epoch && other.is_standby && self.is_standby))
    }

    /// A place in the queue for the compute threads. Of this run's jobs, the one with the least `rank` goes first.
    pub fn turn(&self, rank: u64) -> Turn {
        Turn {
            workers: self.worker_group.len() as u32,
            is_fleet_wide: self.is_fleet_wide,
            backlog: Some(self.backlog),
            rank,
            ..self.brief_turn()
        }
    }

    /// One for a short job, which interrupts the run's others.
    pub(crate) fn brief_turn(&self) -> Turn {
        Turn::brief(&self.demand.analyst, &self.run.id)
    }
}

/// What a worker holds, and if it is a hub, each of its row. Or else a retryable failure, and who reports it.
pub type Joined = Result<Vec<(Rank, Holdings)>, (Rank, RetryableFailure)>;

/// What a worker has for a plan from earlier epochs and runs, in memory or on disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// Its prepared tables.
    pub tables: BTreeMap<TableId, Holding>,
    /// For each input, the splits of which it has any column, and how many of those that the plan reads.
    pub columns: BTreeMap<usize, BTreeMap<SplitKey, usize>>,
    /// For each shuffle, and the [digest](super::Waves::digest) of its waves: each shard and wave that it has.
    pub waves: BTreeMap<(Target, Digest), Vec<(usize, usize)>>,
}

/// What a worker has of one prepared table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// All of its part, from the build with this number. Each table of each epoch has its own.
    Whole(u64),
    /// The rows that come from these splits.
    Splits(Vec<SplitKey>),
    /// These of its shards.
    Shards(Vec<usize>),
}
