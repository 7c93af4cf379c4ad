//! A worker's parts, and the door through which its peers reach them.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use baton_catalog::Catalog;
use baton_host::Host;
use baton_net::{Peers, Service};
use baton_protocol::{Fence, codec, copies::Member};
use baton_store::{Shelf, Store};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    Tuning,
    admission::Desk,
    cluster::{self, Fleet, Registry, Witness},
    lead::{self, Duties},
    message::{Message, Reply, Request},
    meter::{self, Meters},
    share::{Memory, Share},
    shared::Shared,
    submission::Submissions,
};

/// How long a [`Request::Watch`] is held.
const WATCH_TIME: Duration = Duration::from_secs(1);

/// How a worker is set up.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its name, unique in the cluster.
    pub name: String,
    /// Its machine's label.
    pub machine: String,
    /// The host that it really runs on.
    pub host_name: String,
    /// Where its peers reach it.
    pub address: String,
    /// Its memory budget.
    pub memory_bytes: u64,
    /// The names of the PostgreSQL connections that it has been given.
    pub connections: Vec<String>,
    /// Whether it reports every marker, operator and checkpoint, as `tracing` events with the target `baton::trace`.
    pub trace: bool,
    /// The sizes that the runs which it leads go by.
    pub tuning: Tuning,
}

/// A running worker.
#[derive(Clone)]
pub struct Worker(pub(crate) Arc<Node>);

pub(crate) struct Node {
    pub config: Config,
    pub host: Host,
    pub catalog: Arc<dyn Catalog>,
    pub meters: Meters,
    pub fleet: Arc<Fleet>,
    pub registry: Registry,
    pub witness: Arc<Witness>,
    pub submissions: Submissions,
    pub shelf: Arc<Shelf>,
    pub store: Store,
    pub memory: Memory,
    pub desk: Desk,
    pub duties: Duties,
    /// The epochs that this worker is in.
    pub shares: Mutex<BTreeMap<Fence, Arc<Share>>>,
    pub is_registered: Shared<bool>,
}

/// Emits an event of the trace, if the node keeps one.
macro_rules! trace {
    ($node:expr, $($fields:tt)*) => {
        if $node.config.trace {
            tracing::info!(target: "baton::trace", $($fields)*);
        }
    };
}
pub(crate) use trace;

impl Worker {
    /// Starts serving, and joins the cluster as soon as the catalog answers.
    pub fn start(config: Config, host: Host, catalog: Arc<dyn Catalog>) -> Self {
        let node = Arc::new_cyclic(|node| {
            let memory = Memory::new(&host, config.memory_bytes);
            let me = Member {
                name: config.name.clone(),
                machine: config.machine.clone(),
                host: config.host_name.clone(),
                address: config.address.clone(),
                threads: host.runtime.threads(),
                table_bytes: memory.table_bytes(),
                draining: false,
            };
            let peers = Peers::start(host.clone(), me.address.clone(), Arc::new(Door(node.clone())));
            let fleet = Arc::new(Fleet::new(me, peers, catalog.clone()));
            let shelf = Arc::new(Shelf::new(host.clone(), config.machine.clone()));
            let store = Store::new(host.clone(), shelf.clone(), fleet.clone());
            let witness = Arc::new(Witness::new(host.clone(), fleet.clone()));
            Node {
                catalog: catalog.clone(),
                meters: Meters::default(),
                registry: Registry::new(host.clone(), catalog.clone(), fleet.clone(), witness.clone()),
                witness,
                submissions: Submissions::new(catalog, store.clone()),
                memory,
                desk: Desk::new(config.tuning.admission),
                duties: Duties::default(),
                shares: Mutex::default(),
                is_registered: Shared::default(),
                config,
                host,
                fleet,
                shelf,
                store,
            }
        });
        cluster::start_chores(&node);
        Self(node)
    }

    /// Waits until the worker is listed in the catalog.
    pub async fn ready(&self) {
        self.0.is_registered.until(|is_registered| *is_registered).await;
    }
}

impl Node {
    async fn answer(self: Arc<Self>, request: Request) -> Reply {
        let yes_or_no = |yes| if yes { Reply::Yes } else { Reply::No };
        match request {
            Request::Ping => self.alive(),
            Request::Refresh => yes_or_no(self.fleet.refresh().await.is_ok()),
            Request::Start(start) => match Share::join(&self, *start, None).await {
                Ok(share) => Reply::Started(share.start_row().await),
                Err(cause) => Reply::Failed(cause),
            },
            Request::Beat(fence) => match self.share(fence) {
                Some(share) => {
                    share.hear_lead();
                    self.alive()
                }
                None => Reply::No,
            },
            Request::Survey(survey) => Reply::Reading(meter::gather(&self, survey).await.map(Box::new)),
            Request::Apply(application, members) => Reply::Verdict(self.desk.apply(&self, *application, members).await),
            Request::Leave(run, epoch) => {
                self.desk.leave(&self, &run, epoch);
                Reply::Yes
            }
            Request::Queue(id) => Reply::Queue(self.desk.queue(id.as_deref())),
            Request::Lead(..) if self.fleet.is_draining() => Reply::No,
            Request::Lead(id, offer) => {
                lead::accept(&self, &id, offer);
                Reply::Yes
            }
            Request::Leads(id) => yes_or_no(self.duties.is_leading(&id)),
            Request::Witness(record) => yes_or_no(self.witness.keep(*record).await),
            Request::Canvass(_, members) if !self.witness.has_seen_all() || self.fleet.known().len() > members => {
                Reply::No
            }
            Request::Recall(id) | Request::Canvass(id, _) => {
                Reply::Record(self.witness.recall(&id).await.map(Box::new))
            }
            Request::Watch(id, sequence) => {
                yes_or_no(timeout(WATCH_TIME, self.witness.watch(&id, sequence)).await.is_ok())
            }
            Request::Effort(fence) => match self.share(fence) {
                Some(share) => share.efforts_of_row().await.map_or(Reply::No, Reply::Efforts),
                None => Reply::No,
            },
            Request::Adopt(fence, shard) => match self.share(fence) {
                Some(share) => yes_or_no(share.adopt(shard).await.is_some()),
                None => Reply::No,
            },
            Request::Rows { fence, table, shard, from_batch } => match self.share(fence) {
                Some(share) => share.rows_of(table, shard, from_batch).await.map_or(Reply::No, Reply::Rows),
                None => Reply::No,
            },
            Request::Shelf(baton_store::Request::Put(..)) if self.fleet.is_draining() => {
                Reply::Shelf(baton_store::Reply::Failed("it is being drained".into()))
            }
            Request::Shelf(request) => Reply::Shelf(self.shelf.handle(request).await),
        }
    }

    fn alive(&self) -> Reply {
        let draining = self.fleet.is_draining();
        let idle = draining && self.shares.lock().is_empty() && self.shelf.is_empty();
        Reply::Alive { draining, idle }
    }

    fn share(&self, fence: Fence) -> Option<Arc<Share>> {
        self.shares.lock().get(&fence).cloned()
    }
}

struct Door(Weak<Node>);

#[async_trait]
impl Service for Door {
    fn message(&self, bytes: Bytes) {
        match codec::decode::<Message>(&bytes) {
            // A message of an epoch that this worker has left, or was never in, has no one to hear it.
            Ok(Message { fence, from, body }) => {
                if let Some(share) = self.0.upgrade().and_then(|node| node.share(fence)) {
                    share.receive(from, body);
                }
            }
            Err(error) => tracing::warn!(%error, "dropped a message"),
        }
    }

    async fn request(&self, bytes: Bytes) -> Bytes {
        let reply = match (self.0.upgrade(), codec::decode(&bytes)) {
            (Some(node), Ok(request)) => node.answer(request).await,
            (None, _) => Reply::Failed("the worker is not running".into()),
            (_, Err(error)) => Reply::Failed(error.to_string()),
        };
        codec::encode(&reply)
    }
}
