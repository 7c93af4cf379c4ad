//! What workers ask each other about members, records and checkpoint files, and how they answer.

use std::time::Duration;

use baton_net::Traffic;
use baton_protocol::{
    copies::Member,
    quorum::{Progress, Serial},
    record::RunRecord,
    recovery::{Revocations, Term, TermNumber, WitnessState},
    standing::{Standing, Standings},
    watermark::HighWatermark,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{Cluster, old_files, partial_partitions, revocations, rpc::Rpc, standings};

/// How long a [`Request::Watch`] is held.
const WATCH_TIME: Duration = Duration::from_secs(1);
/// A worker that takes longer over a health check is given no work, though its connection has not been given up yet.
const PING_TIME: Duration = Duration::from_secs(5);
/// The names of so many files make a small message.
const FEW_NAMES: usize = 256;

/// A call to another worker as a member of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Gets [`Reply::Alive`].
    Ping,
    /// Find out which of these workers are out of reach. Gets [`Reply::Alive`].
    ProbePeers(Vec<Member>),
    /// Gets [`Reply::Yes`] if one of these workers reaches a sound disk that the one who is asked does not.
    IsOutreached(Vec<Member>),
    /// Gets [`Reply::Yes`] if one of these members gives that answer to [`Request::CanKeepFiles`].
    ReachesAny(Vec<Member>),
    /// Gets [`Reply::Yes`] from a worker whose disk has just taken a file.
    CanKeepFiles,
    /// Has the worker read the list of members again. Gets [`Reply::Yes`].
    Refresh,
    /// Keep this record, in case the catalog goes back in time. Gets [`Reply::Fsynced`], or [`Reply::Outdated`].
    Witness(Box<RunRecord>),
    /// Keep these members and standings in mind, in case the catalog forgets them. Gets [`Reply::Fsynced`] from a
    /// witness, and [`Reply::Yes`] from another worker.
    Note(Vec<Member>, Standings),
    /// Gets [`Reply::Yes`] from a worker that reaches the catalog and can use its disk, as a witness must.
    CanWitness,
    /// Keep these revoked tokens in mind. Gets [`Reply::Fsynced`] from a witness.
    Revoke(Revocations),
    /// Call the witnesses, as the catalog needs a recovery. Gets [`Reply::Awaited`].
    Recover,
    /// The first round of a recovery. Gets [`Reply::State`].
    Inquire,
    /// The second: refuse earlier terms, and bring the catalog up to date. Gets [`Reply::Promised`]. For the serial, see
    /// [`Progress::gives_all`].
    Promise(Box<Term>, Serial),
    /// The newest record of this id that the worker has seen. Gets [`Reply::Record`].
    Recall(String),
    /// The same, but gets [`Reply::Canvassed`], or [`Reply::No`] from a worker that has not read the catalog since it
    /// started, or that knows of more members than this.
    Canvass(String, usize),
    /// Answers [`Reply::Yes`] once the record of this id is past this sequence number, or [`Reply::No`] after a while.
    Watch(String, u64),
    /// About the worker's checkpoint files. Gets [`Reply::LocalStore`].
    LocalStore(baton_store::Request),
    /// Read the list of members for a caller that cannot reach the catalog. Gets [`Reply::Members`].
    Members,
    /// Gets [`Reply::Process`], or [`Reply::No`] from a worker that has yet to list itself.
    Process,
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// It is so, or it is done.
    Yes,
    /// It is not.
    No,
    /// The answer to a health check.
    Alive {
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
        /// The members that must be heard before it can finish draining, or remove files that no run seems to need.
        awaited: Option<String>,
    },
    /// The record, if the worker has seen one.
    Record(Option<Box<RunRecord>>),
    /// The newest that a worker knows of a run.
    Canvassed {
        /// Its record.
        record: Option<Box<RunRecord>>,
        /// How far readers may see it.
        watermark: Option<HighWatermark>,
        /// The term that the worker has promised.
        promised: TermNumber,
    },
    /// It is on the disk of the machine with this label, whose worker has enrolled under this standing.
    Fsynced(String, Standing),
    /// The witness has promised a later term.
    Outdated,
    /// What the recovery is waiting for. If nothing, the term is worth reading again.
    Awaited(Option<String>),
    /// What a witness tells a recovery.
    State {
        /// Its name.
        name: String,
        /// What it has on disk.
        state: Box<WitnessState>,
        /// See [`Cluster::new`].
        bootstrap_expect: Option<usize>,
        /// See [`baton_protocol::quorum`].
        progress: Progress,
    },
    /// The witness refuses earlier terms from now on.
    Promised {
        /// Its name.
        name: String,
        /// As it was before it brought the catalog up to date.
        progress: Progress,
    },
    /// What its local store has answered.
    LocalStore(baton_store::Reply),
    /// Why there is no other answer.
    Failed(String),
    /// The members as they are now.
    Members(Vec<Member>),
    /// The worker as it would list itself.
    Process(Box<Member>),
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
            Self::LocalStore(baton_store::Request::Lacks(_, names)) if names.len() <= FEW_NAMES => Traffic::Control,
            Self::LocalStore(_) => Traffic::Bulk,
            _ => Traffic::Control,
        }
    }

    fn time_limit(&self) -> Option<Duration> {
        matches!(self, Self::Ping).then_some(PING_TIME)
    }
}

/// What the rest of the worker adds to the answer to a health check.
pub struct Health {
    /// Whether it is in an epoch of some run.
    pub is_working: bool,
    /// The data roots that it cannot read.
    pub outages: Vec<String>,
}

impl Cluster {
    /// Answers another worker.
    pub async fn answer(&self, request: Request, health: impl FnOnce() -> Health) -> Reply {
        let Self { fleet, registry, local_store, .. } = self;
        let (witness, name) = (&registry.witness, || fleet.me.name.clone());
        let yes_or_no = |yes| if yes { Reply::Yes } else { Reply::No };
        match request {
            Request::Ping if registry.witness.read_back.is_failing() => Reply::No,
            Request::Ping => self.alive(health()),
            Request::ProbePeers(members) => {
                partial_partitions::probe_peers(fleet, members).await;
                self.alive(health())
            }
            Request::IsOutreached(others) => yes_or_no(partial_partitions::is_outreached(fleet, &others).await),
            Request::ReachesAny(members) => yes_or_no(partial_partitions::reaches_any(fleet, &members).await),
            Request::CanKeepFiles => yes_or_no(partial_partitions::can_keep_files(fleet).await),
            Request::Refresh => yes_or_no(fleet.refresh().await.is_ok()),
            Request::Members => fleet.refresh().await.map_or(Reply::No, |members| Reply::Members(members.to_vec())),
            Request::Process if !fleet.is_listed() => Reply::No,
            Request::Process => Reply::Process(Box::new(Member { draining: fleet.is_draining(), ..fleet.me.clone() })),
            Request::Witness(record) => witness.acknowledge(*record).await,
            Request::Note(members, list) => standings::acknowledge(registry, &members, &list).await,
            Request::CanWitness => yes_or_no(witness.has_sound_disk().await && fleet.refresh().await.is_ok()),
            Request::Revoke(list) => revocations::acknowledge(registry, &list).await,
            Request::Recover => registry.recovery.coordinate().await.map_or(Reply::No, Reply::Awaited),
            Request::Inquire => {
                witness.until_read().await;
                let progress = witness.progress();
                let state = Box::new(witness.state.get().await);
                Reply::State { name: name(), state, bootstrap_expect: self.bootstrap_expect, progress }
            }
            Request::Promise(term, cutoff) => match registry.promise(&term, cutoff).await {
                Ok(progress) => Reply::Promised { name: name(), progress },
                Err(error) => Reply::Failed(error.to_string()),
            },
            Request::Canvass(_, members) if !witness.has_seen_all() || fleet.known().len() > members => Reply::No,
            Request::Canvass(id, _) => Reply::Canvassed {
                record: witness.recall(&id).await.map(Box::new),
                watermark: witness.watermarks.known(&id),
                promised: witness.state.promised(),
            },
            Request::Recall(id) => Reply::Record(witness.recall(&id).await.map(Box::new)),
            Request::Watch(id, sequence) => yes_or_no(timeout(WATCH_TIME, witness.watch(&id, sequence)).await.is_ok()),
            // Nor may others count on the copies that it has, or two that drain could each leave a file to the other.
            Request::LocalStore(request)
                if fleet.is_draining() && !matches!(request, baton_store::Request::Get(..)) =>
            {
                Reply::LocalStore(baton_store::Reply::Failed("it is being drained".into()))
            }
            Request::LocalStore(request @ baton_store::Request::Put(..)) => {
                Reply::LocalStore(old_files::put(self, request).await)
            }
            Request::LocalStore(request) => {
                if let baton_store::Request::Verify(run, files) = &request {
                    self.handovers.note(run, files.iter().copied());
                }
                Reply::LocalStore(local_store.handle(request).await)
            }
        }
    }

    fn alive(&self, Health { is_working, outages }: Health) -> Reply {
        let (fleet, draining) = (&self.fleet, self.fleet.is_draining());
        let idle = fleet.has_retired() && !is_working && self.local_store.is_empty();
        let has_stalled_disk = fleet.host.disk.is_stalled();
        let partial_partitions = fleet.partial_partitions.names();
        let awaited = if draining || self.old_files.has_waited_long() { self.old_files.awaited() } else { None };
        Reply::Alive { draining, idle, partial_partitions, outages, has_stalled_disk, awaited }
    }
}
