//! The one-way messages of an epoch: markers, rows and credit.

use std::collections::{BTreeMap, BTreeSet};

use baton_cluster::LaterField;
use baton_connectors::Split;
use baton_plan::{EdgeId, StageId, TableId, Target};
use baton_protocol::{
    Digest, Fence, Rank, Version,
    checkpoint::{Checkpoints, FileName},
    codec::{self, Malformed},
    frame::Frame,
    message,
    reasons::Reason,
    relay::{Closing, Merged},
    sharing::{Ask, Grant},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Fault, Fetching, SinkStep};
use crate::SplitKey;

/// A message of the epoch with this fence. Those of one stream from one worker to another arrive in order, or the
/// epoch ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// The epoch's.
    pub fence: Fence,
    /// The sender.
    pub from: Rank,
    /// What it says.
    pub body: Body,
}

/// The first byte of a message with the names of its fields. That of one without is 0.
const NAMED: u8 = 1;

impl Message {
    /// Its bytes, in parts. Those of its fields that are among `shared` are parts of their own, and are not copied.
    pub fn encode_sharing(&self, shared: &[Bytes]) -> Vec<Bytes> {
        match self.body.is_control() {
            true => message::encode_sharing(&[NAMED], self, shared),
            false => codec::encode_sharing(&(0u8, self), shared),
        }
    }

    /// The same in one piece.
    pub fn encode(&self) -> Bytes {
        if self.body.is_control() { message::encode(&[NAMED], self) } else { codec::encode(&(0u8, self)) }
    }

    /// Reads what either has written.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        match bytes {
            [NAMED, rest @ ..] => message::decode(rest),
            _ => codec::decode::<(u8, Self)>(bytes).map(|(_, message)| message),
        }
    }

    /// Each channel is a stream, and so are credit, fetches, the rows of sinks, and all the rest. So a marker waits behind
    /// the rows of its own channel, and not behind those of other channels or runs.
    pub fn stream(&self, to: Rank) -> u64 {
        let kind = match self.body {
            Body::Credit(..) | Body::Sink { step: SinkStep::Credit(_), .. } | Body::Share { .. } => 1,
            Body::Fetch(_) => 2,
            Body::Sink { step: SinkStep::Shipment(_) | SinkStep::Offers(_), .. } | Body::Convoy { .. } => 3,
            Body::Frames(edge, _) | Body::Closing(edge, _) | Body::Merged(edge, _) => 4 + edge as u64,
            _ => 0,
        };
        // The streams of many pairs share a gateway's link. If two got one number, they would only wait for each other.
        self.fence ^ (kind << 40 | (self.from as u64) << 20 | to as u64)
    }
}

/// A message on its way through gateways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward {
    /// Its receiver.
    pub to: Rank,
    /// See [`Message::stream`].
    pub stream: u64,
    /// The [`Message`], encoded.
    pub message: Bytes,
}

/// What a [`Message`] says. The first variants carry rows, and go by position: see [`Body::is_control`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum Body {
    /// The next frames of one channel.
    Frames(EdgeId, Vec<Frame<Bytes>>),
    /// Against the flow of that channel: so many bytes may follow.
    Credit(EdgeId, usize),
    /// Before the loop: between the askers and the holders of a join that fetches by key.
    Fetch(Fetching),
    /// To a relay: some senders' quiet channels of that edge have ended a version.
    Closing(EdgeId, Closing<Bytes>),
    /// From a relay to a receiver: so have those of a whole row, or all.
    Merged(EdgeId, Merged<Bytes>),
    /// To a gateway. The envelope names the first sender.
    Forward(Forward),
    /// The back edge: from Loop End to every worker.
    Open(Open),
    /// The same, to a hub: once for its whole row, with each worker's own work.
    OpenRow { open: Open, own: Vec<(Rank, Work)> },
    /// From Loop End: what the `Open` of that version will probably have this worker read.
    ReadAhead { version: Version, work: Work },
    /// To Loop End, or to the hub on the way: `Checkpoint` has passed through all the stages of some workers.
    Checkpoint { version: Version, checkpoints: Checkpoints },
    /// To Loop End, in place of that.
    Fault { version: Version, fault: Fault },
    /// A step in sorting one version of the sink at this position of the workflow.
    Sink { version: Version, sink: usize, step: SinkStep },
    /// To Loop End: why the sender cannot make its files durable, or that it can again.
    Obstacle(Option<Reason>),
    /// To Loop End: what the sender has long been waiting for, or that it no longer is.
    Hindrance(Option<Hindrance>),
    /// From the coordinator: the epoch is over.
    Stop,
    /// To Loop End: the sender stops or drains, and would like to leave the epoch.
    Notice,
    /// Between the owner and the helper of a lot: which of them runs its pieces in one version.
    Share { version: Version, stage: StageId, lot: usize, step: ShareStep },
    /// From the coordinator, in place of [`Self::Stop`]: another epoch is to follow, and will want this one's tables.
    Interrupt,
    /// To the leader of a convoy, which sends it on once it has the same from all members. A large message goes by itself.
    Convoy { to: Rank, topic: Topic, version: Version, forward: Option<Forward> },
}

/// What the messages of one convoy are about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// The end of a version on this edge.
    Closing(EdgeId),
    /// The rows of the sink at this position of the workflow.
    Offers(usize),
    /// The end of a version on the whole worker.
    Checkpoint,
}

/// What those two say.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShareStep {
    /// From the helper.
    Ask(Ask),
    /// From the owner.
    Grant(Grant),
}

impl Body {
    /// Whether it is sent with the names of its fields. The others are many, and neither they nor their places here ever change.
    fn is_control(&self) -> bool {
        !matches!(
            self,
            Self::Frames(..)
                | Self::Credit(..)
                | Self::Fetch(_)
                | Self::Closing(..)
                | Self::Merged(..)
                | Self::Forward(_)
                | Self::Convoy { .. }
        )
    }
}

/// What a worker has long been waiting for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hindrance {
    /// For the run's status.
    pub reason: Reason,
    /// Whether the run counts as paused by it. One that waits for an input does not.
    pub is_pause: bool,
}

/// The marker that begins a version on one worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Open {
    /// Its number.
    pub version: Version,
    /// Whether it is the run's last.
    pub last: bool,
    /// What becomes of its carried rows.
    #[serde(default)]
    pub saving: baton_protocol::saving::Saving,
    /// Each state table, as an Arrow IPC stream.
    pub state: Vec<Bytes>,
    /// What this worker does in it.
    pub work: Work,
}

impl Open {
    /// The same for one worker, which has `own` to do besides the work that all have.
    pub(crate) fn with(&self, own: Work) -> Self {
        let mut open = self.clone();
        open.work.stages.extend(own.stages);
        open.work.tables.extend(own.tables);
        open.work.shards.extend(own.shards);
        open.work.replicas.extend(own.replicas);
        open
    }
}

/// What differs between workers in one version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Work {
    /// What each stage reads. Before the loop, a stage runs only if it is listed, be it with nothing to read.
    pub stages: BTreeMap<StageId, Vec<Piece>>,
    /// Before the loop: the stages for which the coordinator has more splits, for whoever is done with its own.
    pub may_steal: BTreeSet<StageId>,
    /// Before the loop: the digest of the coordinator's plan, which all these numbers refer to.
    pub plan: Option<Digest>,
    /// Before the loop: the tables that are needed.
    pub tables: BTreeMap<TableId, Supply>,
    /// Before the loop: those of them that this worker first copies, and from whom.
    #[serde(default)]
    pub replicas: BTreeMap<TableId, Rank>,
    /// Before the loop: for each sharded stage or table, the shards that want rows.
    pub shards: BTreeMap<Target, BTreeSet<usize>>,
    /// Before the loop: the stages and tables whose rows come in waves.
    pub waves: BTreeMap<Target, Waves>,
    /// In a grid: for each edge, how many columns relay it.
    pub columns: Vec<usize>,
    /// The newest version that every worker had finished when this one was opened.
    pub complete_through: Version,
    /// Only tests send it.
    #[serde(skip_deserializing, skip_serializing_if = "LaterField::is_absent")]
    pub later: LaterField,
}

/// How far a shuffle that can be resumed has come in earlier epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waves {
    /// Of the splits that each wave has.
    pub digest: Digest,
    /// How many there are, at most [`Self::MOST`].
    pub count: usize,
    /// For each shard, a bit for each wave whose rows its owner has kept.
    pub kept: Vec<u8>,
}

impl Waves {
    /// With more, a failure would lose less, and every run would send more markers and smaller batches.
    pub const MOST: usize = u8::BITS as usize;

    /// Whether the shard's owner has the rows of this wave.
    pub fn is_kept(&self, shard: usize, wave: usize) -> bool {
        self.kept[shard] >> wave & 1 == 1
    }
}

/// Something that a stage reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Piece {
    /// A split of the input at this position of the workflow.
    Split(usize, Split),
    /// A file of the checkpoint.
    Saved(FileName),
    /// The splits that follow belong to the next wave.
    EndOfWave,
}

/// Where a prepared table comes from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Supply {
    /// Its edges fill it.
    Build,
    /// The worker has it.
    Held,
    /// The worker has the rows of these splits, and its stage, if it runs, reads the others.
    Splits(Vec<SplitKey>),
    /// These shards are needed. Their owners have those that want no rows.
    Shards(BTreeSet<usize>),
}
