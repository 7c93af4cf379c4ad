//! What one worker asks of another, and what it gets back.

use std::{collections::BTreeMap, time::Duration};

use baton_host::Turn;
use baton_plan::{Count, Replan, Sizing, StageId, TableId};
use baton_protocol::{
    Digest, Epoch, Fence, Rank, Version,
    admission::{Application, Demand, Place, Verdict},
    checkpoint::RunKey,
    copies::Member,
    crashes::RunTag,
    record::RunRecord,
    recovery::{Revocations, Term, TermNumber, WitnessState},
    watermark::HighWatermark,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Piece, RetryableFailure};
use crate::{
    Tuning, admission,
    coordinator::Offer,
    inputs,
    meter::{Reading, Survey},
    plans::Forecast,
    quarantine::Custody,
    submission::Definition,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Gets [`Reply::Alive`].
    Ping,
    /// Find out which of these workers are out of reach. Gets [`Reply::Alive`].
    Sound(Vec<Member>),
    /// Has the worker read the list of members again. Gets [`Reply::Yes`].
    Refresh,
    /// Plan this run, as it will probably begin soon. Gets [`Reply::Yes`].
    Expect(Box<Forecast>),
    /// Join an epoch. Gets [`Reply::Started`].
    Start(Box<Start>),
    /// The coordinator is alive. Gets [`Reply::Alive`] from a worker that is still in the epoch, and else
    /// [`Reply::No`].
    Beat(Fence),
    /// To the scheduler, from a worker that knows of so many members. Gets [`Reply::Verdict`], perhaps after a while.
    Apply(Box<Application>, usize),
    /// To the scheduler: this epoch needs no reservation. Gets [`Reply::Yes`].
    Leave(RunKey, Epoch),
    /// To the scheduler: the standard piece of work has lately taken this worker so long. Gets [`Reply::Yes`].
    SpeedProbe(String, Duration),
    /// To the scheduler: where the run with this id stands, or all that wait. Gets [`Reply::Queue`].
    Queue(Option<String>),
    /// Coordinator the run with this id, if no one does. Gets [`Reply::Yes`] if the worker will try.
    Coordinate(String, Option<Offer>),
    /// Whether the worker is coordinating the run with this id.
    Coordinates(String),
    /// Keep this record, in case the catalog goes back in time. Gets [`Reply::Fsynced`], or [`Reply::Outdated`].
    Witness(Box<RunRecord>),
    /// Keep this new worker in mind, in case the catalog forgets it. Gets [`Reply::Fsynced`] from a witness.
    Enrol(Member),
    /// Keep these revoked tokens in mind. Gets [`Reply::Fsynced`] from a witness.
    Revoke(Revocations),
    /// Call the witnesses, as the catalog needs a recovery. Gets [`Reply::Awaited`].
    Recover,
    /// The first round of a recovery. Gets [`Reply::State`].
    Inquire,
    /// The second: refuse earlier terms, and bring the catalog up to date. Gets [`Reply::Promised`].
    Promise(Box<Term>),
    /// The newest record of this id that the worker has seen. Gets [`Reply::Record`].
    Recall(String),
    /// The same, but gets [`Reply::Canvassed`], or [`Reply::No`] from a worker that has not read the catalog since it
    /// started, or that knows of more members than this.
    Canvass(String, usize),
    /// Answers [`Reply::Yes`] once the record of this id is past this sequence number, or [`Reply::No`] after a while.
    Watch(String, u64),
    /// How busy the epoch has kept the worker. Gets [`Reply::Efforts`].
    Effort(Fence),
    /// To the coordinator: one more split for this stage to read before the loop. Gets [`Reply::Leftover`].
    Leftover(Fence, StageId),
    /// Copy this shard from its owner, so as to own it in the next epoch. Gets [`Reply::Yes`] once that is done.
    Adopt(Fence, usize),
    /// Gets [`Reply::Rows`]: the next batches of one shard of a prepared table.
    Rows {
        fence: Fence,
        table: TableId,
        shard: usize,
        from_batch: usize,
    },
    LocalStore(baton_store::Request),
    /// About the files below this data root, for the run with this tag or else 0. Gets [`Reply::Input`].
    Input(String, Box<inputs::Question>, RunTag),
    /// What these workers have done in an epoch. Gets [`Reply::Reading`].
    Survey(Survey),
    /// How many rows this stretch of the epoch has had. Gets [`Reply::Counts`].
    Statistics(Fence, u32),
    /// Whether this run may yet crash the worker, or has done so and that is not reported yet.
    IsAtWork(RunTag),
    /// Whether the worker's disk has room for spilled rows.
    CanSpill,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Yes,
    No,
    Alive {
        draining: bool,
        idle: bool,
        /// The workers that it is known not to reach.
        partial_partitions: Vec<String>,
        /// The data roots that it cannot read.
        outages: Vec<String>,
    },
    Started(Joined),
    /// Its own, and if it is a hub, that of each of its row.
    Efforts(Vec<(Rank, Effort)>),
    Rows(Vec<Bytes>),
    Leftover(Option<Piece>),
    Verdict(Verdict),
    Queue(Vec<Place>),
    Record(Option<Box<RunRecord>>),
    /// The newest record, watermark and term that a worker knows of.
    Canvassed {
        record: Option<Box<RunRecord>>,
        watermark: Option<HighWatermark>,
        promised: TermNumber,
    },
    /// On the machine with this label.
    Fsynced(String),
    /// The witness has promised a later term.
    Outdated,
    /// What the recovery is waiting for. If nothing, the term is worth reading again.
    Awaited(Option<String>),
    State {
        name: String,
        state: Box<WitnessState>,
        /// See [`Config::bootstrap_expect`](crate::Config::bootstrap_expect).
        bootstrap_expect: usize,
    },
    Promised {
        name: String,
        is_durable: bool,
    },
    LocalStore(baton_store::Reply),
    Input(Box<inputs::Answer>),
    Reading(Option<Box<Reading>>),
    Failed(String),
    /// By row counter of the plan: its own, and if it is a hub, added to those of its row.
    Counts(Vec<Count>),
}

/// What one worker has done in an epoch so far.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    pub versions: u64,
    /// For how long they took all of its compute threads.
    pub busy: Duration,
}

/// What a worker needs to join an epoch. It makes the plan itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Start {
    pub run: RunKey,
    /// In case the run crashes the worker.
    pub custody: Custody,
    pub epoch: Epoch,
    pub fence: Fence,
    /// By rank.
    pub worker_group: Vec<Member>,
    pub coordinator: Rank,
    pub definition: Definition,
    pub demand: Demand,
    pub sizing: Sizing,
    pub revision: Replan,
    /// The owner of each shard.
    pub owners: Vec<Rank>,
    /// By rank, each worker's due share of the work that is not sharded.
    pub capacities: Vec<u64>,
    /// In the loop, a worker joins its shards into at most so many parts.
    pub parts_each: usize,
    pub tuning: Tuning,
    /// The data may not fit in memory, so a sharded stage works on only a few of its shards at a time.
    pub is_tight: bool,
    /// Its functions have no limit of time.
    pub may_be_slow: bool,
    /// The first version to run.
    pub first: Version,
}

impl Start {
    /// A place in the queue for the compute threads. Of this run's jobs, the one with the least `rank` goes first.
    pub fn turn(&self, rank: u64) -> Turn {
        Turn {
            workers: self.worker_group.len() as u32,
            is_brief: self.demand.bytes <= self.tuning.admission.small_bytes,
            rank,
            ..admission::turn(&self.demand.analyst, &self.run.id)
        }
    }
}

/// What a worker holds, and if it is a hub, each of its row. Or else a retryable failure, and who reports it.
pub(crate) type Joined = Result<Vec<(Rank, Holdings)>, (Rank, RetryableFailure)>;

/// The prepared tables that a worker has from earlier epochs and runs.
pub(crate) type Holdings = BTreeMap<TableId, Holding>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Holding {
    /// Its whole share, as the epoch with this fence built it.
    Whole(Fence),
    /// The rows that come from these splits.
    Splits(Vec<Digest>),
    /// These of its shards.
    Shards(Vec<usize>),
}
