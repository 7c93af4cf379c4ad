//! The one-way messages of an epoch: markers, rows and credit.

use std::collections::{BTreeMap, BTreeSet};

use baton_connectors::Split;
use baton_plan::{EdgeId, StageId, TableId, Target};
use baton_protocol::{
    Digest, Fence, Rank, Version,
    checkpoint::{CarriedRows, FileName},
    frame::Frame,
    relay::{Closing, Merged},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Fault;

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
    /// From Loop End: what the `Open` of that version will probably have this worker read.
    ReadAhead(Version, Work),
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
    /// From the coordinator: the epoch is over.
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
    /// Before the loop: the stages for which the coordinator has more splits, for whoever is done with its own.
    pub with_leftovers: BTreeSet<StageId>,
    /// Before the loop: the digest of the coordinator's plan, which all these numbers refer to.
    pub plan: Option<Digest>,
    /// Before the loop: the tables that are needed.
    pub tables: BTreeMap<TableId, Supply>,
    /// Before the loop: for each sharded stage or table, the shards that want rows.
    pub shards: BTreeMap<Target, BTreeSet<usize>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
