//! A worker's parts, and how they are put together.

use std::{collections::BTreeMap, sync::Arc};

use baton_catalog::Catalog;
use baton_connectors::DigestCache;
use baton_host::Host;
use baton_net::Peers;
use baton_protocol::{Fence, access::Clearance, copies::Member, crashes::Crash, quota::Quota};
use baton_store::{LocalStore, Store};
use parking_lot::Mutex;

use crate::{
    Tuning,
    admission::AdmissionQueue,
    clients::Misses,
    cluster::{
        self, Fleet, Recovery, Registry, Submissions, Witness, outages::Outages, partial_partitions::PartialPartitions,
    },
    coordinator::Duties,
    dispatch::Dispatcher,
    dry_run::DryRuns,
    executor::Executor,
    memory::Memory,
    meter::Meters,
    plans::Plans,
    quarantine::{self, Isolation},
    shared::Shared,
};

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
    /// If no worker that answers has its disk, so many must answer before the catalog is believed.
    pub bootstrap_expect: usize,
    /// Its memory budget.
    pub memory_bytes: u64,
    /// The names of the PostgreSQL connections that it has been given.
    pub connections: Vec<String>,
    /// Whether it reports every marker, operator and checkpoint, as `tracing` events with the target `baton::trace`.
    pub trace: bool,
    /// The sizes that the runs which it coordinates go by.
    pub tuning: Tuning,
    /// The limits on each run that it coordinates.
    pub quota: Quota,
    /// How its last process died, if that was in a run's work.
    pub last_crash: Option<Crash>,
}

/// A running worker, as one client sees it.
#[derive(Clone)]
pub struct Worker(pub(crate) Arc<Node>, pub(crate) Clearance);

pub(crate) struct Node {
    pub config: Config,
    pub host: Host,
    pub catalog: Arc<dyn Catalog>,
    pub meters: Meters,
    pub fleet: Arc<Fleet>,
    pub partial_partitions: PartialPartitions,
    pub outages: Outages,
    pub digests: DigestCache,
    pub recovery: Arc<Recovery>,
    pub registry: Registry,
    pub witness: Arc<Witness>,
    pub submissions: Submissions,
    pub dry_runs: DryRuns,
    pub plans: Plans,
    pub local_store: Arc<LocalStore>,
    pub store: Store,
    pub misses: Misses,
    pub memory: Memory,
    pub admission_queue: AdmissionQueue,
    pub duties: Duties,
    pub isolation: Isolation,
    /// Whether [`Config::last_crash`], if there is one, is in the catalog.
    pub has_reported_crash: Shared<bool>,
    /// The epochs that this worker is in.
    pub executors: Mutex<BTreeMap<Fence, Arc<Executor>>>,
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
                life: host.runtime.random(),
                threads: host.runtime.threads(),
                table_bytes: memory.table_bytes(),
                draining: false,
                failures: Default::default(),
                gone: false,
            };
            let peers = Peers::start(host.clone(), me.address.clone(), Arc::new(Dispatcher(node.clone())));
            let fleet = Arc::new(Fleet::new(me, peers, catalog.clone()));
            let local_store = Arc::new(LocalStore::new(host.clone(), config.machine.clone()));
            let store = Store::new(host.clone(), local_store.clone(), fleet.clone());
            let witness = Arc::new(Witness::new(host.clone(), fleet.clone(), catalog.clone()));
            let recovery = Recovery::new(host.clone(), catalog.clone(), fleet.clone(), witness.clone());
            Node {
                catalog: catalog.clone(),
                meters: Meters::default(),
                registry: Registry::new(
                    host.clone(),
                    catalog.clone(),
                    fleet.clone(),
                    witness.clone(),
                    recovery.clone(),
                ),
                recovery,
                witness,
                dry_runs: DryRuns::new(&host),
                submissions: Submissions::new(catalog, store.clone(), fleet.clone()),
                plans: Plans::default(),
                memory,
                admission_queue: AdmissionQueue::new(config.tuning.admission),
                duties: Duties::default(),
                isolation: Isolation::default(),
                has_reported_crash: Shared::new(config.last_crash.is_none()),
                misses: Misses::default(),
                partial_partitions: PartialPartitions::default(),
                outages: Outages::default(),
                digests: DigestCache::default(),
                executors: Mutex::default(),
                is_registered: Shared::default(),
                config,
                host,
                fleet,
                local_store,
                store,
            }
        });
        cluster::start_chores(&node);
        node.host.spawn(quarantine::follow_up(node.clone()));
        Self(node, Clearance::default())
    }

    /// Waits until the worker is listed in the catalog, and is a witness. With a new disk, that takes a catalog
    /// that has recovered.
    pub async fn ready(&self) {
        self.0.is_registered.until(|is_registered| *is_registered).await;
        self.0.witness.state.until_enrolled().await;
    }
}
