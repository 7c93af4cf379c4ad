//! What workers ask each other about members, records and checkpoint files.

use std::time::Duration;

use baton_mirror::Term;
use baton_net::Traffic;
use baton_protocol::{access::Revocations, copies::Member, record::RunRecord};
use serde::{Deserialize, Serialize};

use crate::rpc::Rpc;

/// A worker that takes longer over a health check is given no work, though its connection has not been given up yet.
const PING_TIME: Duration = Duration::from_secs(5);
/// The names of so many files make a small message.
const FEW_NAMES: usize = 256;

/// A call to another worker as a member of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum Request {
    /// Gets [`Reply::Alive`].
    Ping,
    /// Find out which of these workers are out of reach. Gets [`Reply::Alive`].
    ProbePeers { members: Vec<Member> },
    /// Gets [`Reply::Yes`] if one of these workers reaches a sound disk that the one who is asked does not.
    IsOutreached { others: Vec<Member> },
    /// Gets [`Reply::Yes`] if one of these members gives that answer to [`Request::CanKeepFiles`].
    ReachesAny { members: Vec<Member> },
    /// Gets [`Reply::Yes`] from a worker whose disk has just taken a file.
    CanKeepFiles,
    /// Can you work at this [feature level](crate::Membership::feature_level)?
    HasLevel { level: u16 },
    /// Has the worker read the list of members again. Gets [`Reply::Yes`].
    Refresh,
    /// Gets [`Reply::Yes`] from a worker that reaches the catalog and can use its disk, as a mirror must.
    CanMirror,
    /// Read the record of this id for a caller that cannot reach the catalog. Gets [`Reply::Records`].
    Read { id: String },
    /// Gets [`Reply::Records`] with what the worker has seen of this id, or [`Reply::No`] from one that has not read the catalog
    /// since it started, or that knows of more members than this.
    Canvass { id: String, members: usize },
    /// Gets [`Reply::Revocations`], or [`Reply::No`] likewise.
    Revocations { members: usize },
    /// Answers [`Reply::Yes`] once the record of this id is past this sequence number, or [`Reply::No`] after a while.
    Watch { id: String, sequence: u64 },
    /// About the worker's checkpoint files. Gets [`Reply::LocalStore`].
    LocalStore(baton_store::Request),
    /// Read the list of members for a caller that cannot reach the catalog. Gets [`Reply::Members`].
    Members,
    /// Gets [`Reply::Process`], or [`Reply::No`] from a worker that has yet to list itself.
    Process,
    /// Gets [`Reply::No`] from a worker whose disk is too full to take a file.
    HasRoom,
    /// Gets [`Reply::Vitals`].
    Vitals,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum Reply {
    /// It is so, or it is done.
    Yes,
    /// It is not.
    No,
    /// The answer to a health check.
    Alive {
        /// The number of its release.
        version: String,
        /// Whether the worker has been asked to hand over its work and its files.
        draining: bool,
        /// Whether it has done so.
        idle: bool,
        /// The workers that it is known not to reach.
        partial_partitions: Vec<String>,
        /// The data roots that it cannot read.
        outages: Vec<String>,
        /// Whether its own disk does not answer.
        has_stalled_disk: bool,
        /// Whether its disk knows of runs that the catalog has lost.
        awaits_rescue: bool,
    },
    /// The newest record of an id, and the newest that is confirmed, each with the term in which it was read.
    Records { newest: Option<(Term, Box<RunRecord>)>, confirmed: Option<(Term, Box<RunRecord>)> },
    /// The revoked tokens that the worker knows of.
    Revocations(Revocations),
    /// What its local store has answered.
    LocalStore(baton_store::Reply),
    /// Why there is no other answer.
    Failed(String),
    /// The members as they are now.
    Members(Vec<Member>),
    /// The worker as it would list itself.
    Process(Box<Member>),
    /// How it fares.
    Vitals(Vitals),
}

/// How a worker has fared in the last seconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vitals {
    /// How long the speed probe takes it, with the time for which it is kept from the processor.
    pub probe_time: Duration,
    /// The part of its compute threads' time for which they had jobs.
    pub load: f64,
    /// The size of its process.
    pub resident_bytes: Option<u64>,
    /// What that may be.
    pub budget_bytes: u64,
}

impl Rpc for Request {
    const SERVICE: u8 = 0;
    type Reply = Reply;

    fn failed(cause: String) -> Reply {
        Reply::Failed(cause)
    }

    fn traffic(&self) -> Traffic {
        match self {
            // A commit waits for this, so it should not queue behind files.
            Self::LocalStore(baton_store::Request::Lacks { names, .. }) if names.len() <= FEW_NAMES => Traffic::Control,
            Self::LocalStore(_) => Traffic::Bulk,
            _ => Traffic::Control,
        }
    }

    fn time_limit(&self) -> Option<Duration> {
        matches!(self, Self::Ping).then_some(PING_TIME)
    }
}
