//! Everything that workers say to each other: calls, and the one-way messages of an epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use arrow::error::ArrowError;
use baton_connectors::{InputError, Split};
use baton_plan::{EdgeId, EvalError, Sizing, StageId, TableId, Target};
use baton_protocol::{
    Digest, Epoch, Fence, Rank, Version,
    admission::{Application, Demand, Place, Verdict},
    checkpoint::{CarriedRows, FileName, RunKey},
    copies::Member,
    frame::Frame,
    record::RunRecord,
    relay::{Closing, Merged},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Tuning,
    lead::Offer,
    meter::{Reading, Survey},
    submission::Definition,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Gets [`Reply::Alive`].
    Ping,
    /// Has the worker read the list of members again. Gets [`Reply::Yes`].
    Refresh,
    /// Join an epoch. Gets [`Reply::Started`].
    Start(Box<Start>),
    /// The lead is alive. Gets [`Reply::Alive`] from a worker that is still in the epoch, and else [`Reply::No`].
    Beat(Fence),
    /// To the usher, from a worker that knows of so many members. Gets [`Reply::Verdict`], perhaps after a while.
    Apply(Box<Application>, usize),
    /// To the usher: this epoch needs no seat. Gets [`Reply::Yes`].
    Leave(RunKey, Epoch),
    /// To the usher: where the run with this id stands, or all that wait. Gets [`Reply::Queue`].
    Queue(Option<String>),
    /// Lead the run with this id, if no one does. Gets [`Reply::Yes`] if the worker will try.
    Lead(String, Option<Offer>),
    /// Whether the worker is leading the run with this id.
    Leads(String),
    /// Keep this record, in case the catalog goes back in time. Gets [`Reply::Yes`] once it is fsynced.
    Witness(Box<RunRecord>),
    /// The newest record of this id that the worker has seen. Gets [`Reply::Record`].
    Recall(String),
    /// The same, but gets [`Reply::No`] from a worker that has not read the catalog since it started, or that knows of
    /// more members than this.
    Canvass(String, usize),
    /// Answers [`Reply::Yes`] once the record of this id is past this sequence number, or [`Reply::No`] after a while.
    Watch(String, u64),
    /// How busy the epoch has kept the worker. Gets [`Reply::Efforts`].
    Effort(Fence),
    /// Copy this shard from its owner, so as to own it in the next epoch. Gets [`Reply::Yes`] once that is done.
    Adopt(Fence, usize),
    /// Gets [`Reply::Rows`]: the next batches of one shard of a prepared table.
    Rows {
        fence: Fence,
        table: TableId,
        shard: usize,
        from_batch: usize,
    },
    Shelf(baton_store::Request),
    /// What these workers have done in an epoch. Gets [`Reply::Reading`].
    Survey(Survey),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Yes,
    No,
    Alive {
        draining: bool,
        idle: bool,
    },
    Started(Joined),
    /// Its own, and if it is a hub, that of each of its row.
    Efforts(Vec<(Rank, Effort)>),
    Rows(Vec<Bytes>),
    Verdict(Verdict),
    Queue(Vec<Place>),
    Record(Option<Box<RunRecord>>),
    Shelf(baton_store::Reply),
    Reading(Option<Box<Reading>>),
    Failed(String),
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
    pub epoch: Epoch,
    pub fence: Fence,
    /// By rank.
    pub crew: Vec<Member>,
    pub lead: Rank,
    pub definition: Definition,
    pub demand: Demand,
    pub sizing: Sizing,
    /// The owner of each shard.
    pub owners: Vec<Rank>,
    /// By rank, each worker's due share of the work that is not sharded.
    pub capacities: Vec<u64>,
    /// In the loop, a worker joins its shards into at most so many parts.
    pub parts_each: usize,
    pub tuning: Tuning,
    /// The data may not fit in memory, so a sharded stage works on only a few of its shards at a time.
    pub is_tight: bool,
    /// The first version to run.
    pub first: Version,
}

impl Start {
    pub fn turn(&self, rank: u64) -> baton_host::Turn {
        let alone = crate::admission::turn(&self.demand.analyst, &self.run.id, rank);
        baton_host::Turn { workers: self.crew.len() as u32, ..alone }
    }
}

/// What a worker holds, and if it is a hub, each of its row. Or else a setback, and who reports it.
pub(crate) type Joined = Result<Vec<(Rank, Holdings)>, (Rank, Setback)>;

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

/// A message of the epoch with this fence. Those from one worker to another arrive in order, or the epoch ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    pub fence: Fence,
    pub from: Rank,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// The back edge: from Loop End to every worker.
    Open(Open),
    /// The same, to a hub: once for its whole row, with each worker's own work.
    OpenRow(Open, Vec<(Rank, Work)>),
    /// The next frames of one channel.
    Frames(EdgeId, Vec<Frame<Bytes>>),
    /// Against the flow of that channel: so many bytes may follow.
    Credit(EdgeId, usize),
    /// To a relay: the sender's quiet channels of that edge have ended a version.
    Closing(EdgeId, Closing<Bytes>),
    /// From a relay: so have those of its whole row.
    Merged(EdgeId, Merged<Bytes>),
    /// To Loop End, or to the hub on the way: `Checkpoint` has passed through all the stages of so many workers.
    Checkpoint { version: Version, workers: usize, carried: Vec<CarriedRows> },
    /// To Loop End, in place of that.
    Fault(Version, Fault),
    /// From the lead: the epoch is over.
    Stop,
}

/// The marker that begins a version on one worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Open {
    pub version: Version,
    pub last: bool,
    /// Each state table, as an Arrow IPC stream.
    pub state: Vec<Bytes>,
    pub work: Work,
}

impl Open {
    /// The same for one worker, which has `own` to do besides the work that all have.
    pub fn with(&self, own: Work) -> Self {
        let mut open = self.clone();
        open.work.stages.extend(own.stages);
        open.work.tables.extend(own.tables);
        open.work.shards.extend(own.shards);
        open
    }
}

/// What differs between workers in one version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Work {
    /// What each stage reads. Before the loop, a stage runs only if it is listed, be it with nothing to read.
    pub stages: BTreeMap<StageId, Vec<Piece>>,
    /// Before the loop: the digest of the lead's plan, which all these numbers refer to.
    pub plan: Option<Digest>,
    /// Before the loop: the tables that are needed.
    pub tables: BTreeMap<TableId, Supply>,
    /// Before the loop: for each sharded stage or table, the shards that want rows.
    pub shards: BTreeMap<Target, BTreeSet<usize>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    /// A split of the input at this position of the workflow.
    Split(usize, Split),
    /// A file of the checkpoint.
    Saved(FileName),
}

/// Where a prepared table comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Supply {
    /// Its edges fill it.
    Build,
    /// The worker has it.
    Held,
    /// The worker has the rows of these splits, and its stage, if it runs, reads the others.
    Splits(Vec<Digest>),
    /// These shards are needed. Their owners have those that want no rows.
    Shards(BTreeSet<usize>),
}

/// Why a version cannot be finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Fault {
    /// The workflow or its data is at fault, and always will be. The run fails.
    Invalid(String),
    /// Another epoch may do better.
    Setback(Setback),
}

/// Why an epoch has to end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Setback {
    /// A worker is dead, or else is out of reach.
    Lost { worker: Rank, is_dead: bool, cause: String },
    /// No one in reach has this file of the checkpoint.
    Missing(FileName),
    /// A rule names a column that the plan left out.
    PrunedRuleColumn,
    /// Rows that the reporter had spilled could not be read back.
    DamagedSpill,
    /// The run needs more memory or disk than the reporter has.
    NoRoom(String),
    /// Other workers should run it.
    Regroup,
    /// Trouble on the worker that reports it.
    Local(String),
}

impl Fault {
    /// Bytes from a peer that make no sense. That is never the workflow's fault.
    pub fn garbled(error: impl std::fmt::Display) -> Self {
        Self::Setback(Setback::Local(error.to_string()))
    }

    /// An error in reading the input with this name.
    pub fn of_input(name: &str, error: &InputError) -> Self {
        let cause = format!("input `{name}`: {error}");
        if error.is_transient() { Self::Setback(Setback::Local(cause)) } else { Self::Invalid(cause) }
    }
}

impl From<EvalError> for Fault {
    fn from(error: EvalError) -> Self {
        match error {
            EvalError::Invalid(cause) => Self::Invalid(cause),
            EvalError::NoRoom(cause) => Self::Setback(Setback::NoRoom(cause)),
            EvalError::PrunedRuleColumn(_) => Self::Setback(Setback::PrunedRuleColumn),
        }
    }
}

impl From<ArrowError> for Fault {
    fn from(error: ArrowError) -> Self {
        EvalError::from(error).into()
    }
}

impl Setback {
    pub fn lost(worker: Rank, error: &baton_net::NetError) -> Self {
        Self::Lost { worker, is_dead: error.is_gone(), cause: error.to_string() }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::codec::{decode, encode};
    use proptest::prelude::*;

    use super::*;

    fn decode_as_anything(bytes: &[u8]) {
        let _ = (decode::<Request>(bytes), decode::<Reply>(bytes), decode::<Message>(bytes));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        // Small bytes are valid tags and lengths, so they lead deep into a message.
        #[test]
        fn no_bytes_make_a_decoder_panic(bytes in prop::collection::vec(prop_oneof![4 => 0u8..8, 1 => any::<u8>()], 0..300)) {
            decode_as_anything(&bytes);
        }

        // Random bytes never get as far as a valid schema, whose decoder is Arrow's.
        #[test]
        fn no_damage_to_an_inputs_snapshot_makes_its_decoder_panic(damage in prop::collection::vec(any::<(usize, u8)>(), 1..4)) {
            let mut bytes = encode(&baton_connectors::pin("synthetic:claims=10", "claims").unwrap()).to_vec();
            for (position, byte) in damage {
                let position = position % bytes.len();
                bytes[position] = byte;
            }
            let _ = decode::<baton_connectors::Snapshot>(&bytes);
        }
    }
}
