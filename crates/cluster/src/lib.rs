//! A worker as a member of the cluster: which other workers there are, whether they answer, and the runs' records.
//!
//! The catalog (etcd, or the embedded one) lists the members, and holds one record for each run. A catalog can lose
//! writes when it restarts, so workers also keep the records on their own disks, as witnesses. This crate knows nothing
//! of plans or rows.
//!
//! | files | what they hold |
//! | --- | --- |
//! | `fleet`, `partial_partitions` | the members, calls to them, and which of them do not answer |
//! | `departures` | which of them have left, and no longer count |
//! | `roll_call` | whether a worker that reaches no other machine is the last one, or only cut off |
//! | `sound_disks` | whether enough machines have disks that answer |
//! | `identity`, `drains` | which cluster this worker belongs to; who may leave it |
//! | `rpc`, `message` | typed calls, which the crates above use too; and this crate's own |
//! | `registry`, `event_log` | the runs' records in the catalog, and the log of changes |
//! | `witness`, `witness_state`, `kept` | the copies of those records on this worker's disk |
//! | `attest` | when a change is on two witnesses |
//! | `standings`, `enrolment`, `retirement` | who the witnesses are, and how a worker becomes one or stops being one |
//! | `catch_up` | when a worker of a large fleet reads every record |
//! | `watermarks` | how far readers may see each run |
//! | `recovery`, `late_records` | bringing a restarted catalog up to date from the witnesses |
//! | `check_in`, `old_files` | which files must stay until it has heard every member |
//! | `handovers` | which must stay because a draining worker counts on them |
//! | `submissions`, `run_errors`, `crash_log`, `revocations` | what else is kept durably |
//! | `room`, `leftovers` | when the catalog is too full for a new run, and what is then removed from it |
//! | `pieces` | the large submissions of disk format 8 |
//! | `repair`, `spares`, `orphans` | background tasks that replace lost copies of files, and remove old ones |

mod attest;
mod catch_up;
mod check_in;
mod crash_log;
mod departures;
mod drains;
mod enrolled;
mod enrolment;
mod event_log;
mod fleet;
mod handovers;
mod identity;
mod kept;
mod late_records;
mod leftovers;
mod message;
mod old_files;
mod orphans;
pub mod partial_partitions;
mod pieces;
mod read_back;
mod recovery;
mod registry;
mod repair;
mod retirement;
mod revocations;
mod roll_call;
mod room;
pub mod rpc;
pub mod run_errors;
mod shared_reads;
mod sound_disks;
mod spares;
mod standings;
mod submissions;
mod watermarks;
mod witness;
mod witness_state;

use std::sync::Arc;

use baton_catalog::Catalog;
use baton_host::Host;
use baton_net::Peers;
use baton_protocol::copies::Member;
use baton_store::{LocalStore, Store};

pub use crate::{
    crash_log::report_crash,
    fleet::{Fleet, machines},
    message::{Health, Reply, Request},
    orphans::LONGEST_SUBMISSION,
    recovery::Recovery,
    registry::{Entry, Registry},
    roll_call::RollCall,
    room::{DEFAULT_CATALOG_BYTES, MOST_CATALOG_BYTES},
    submissions::SubmissionStore,
    witness::Witness,
};

/// One worker's membership. The crates above are handed those of its parts that they need.
pub struct Cluster {
    /// The members.
    pub fleet: Arc<Fleet>,
    /// The runs' records.
    pub registry: Arc<Registry>,
    /// The runs' submissions.
    pub submissions: Arc<SubmissionStore>,
    /// The checkpoint files on this worker's disk.
    pub local_store: Arc<LocalStore>,
    /// Those on all workers.
    pub store: Store,
    old_files: old_files::OldFiles,
    handovers: handovers::Handovers,
    tag_reads: shared_reads::SharedReads<()>,
    orphans: orphans::Orphans,
    bootstrap_expect: Option<usize>,
}

impl Cluster {
    /// For the worker `me`. Nothing happens until [`Cluster::start`]. If no worker that answers has its disk,
    /// `bootstrap_expect` workers must answer before the catalog is believed. With no number, none are enough.
    /// No run is accepted while the catalog holds more than `catalog_bytes`.
    pub fn new(
        me: Member,
        host: &Host,
        peers: Peers,
        catalog: Arc<dyn Catalog>,
        bootstrap_expect: Option<usize>,
        memory_bytes: u64,
        catalog_bytes: u64,
    ) -> Arc<Self> {
        let local_store = Arc::new(LocalStore::new(host.clone(), me.machine.clone(), memory_bytes));
        let fleet = Arc::new(Fleet::new(me, host.clone(), peers, catalog.clone()));
        let store = Store::new(host.clone(), local_store.clone(), fleet.clone());
        let registry = Registry::new(host.clone(), catalog.clone(), fleet.clone());
        let room = room::Room::new(registry.clone(), catalog_bytes);
        let submissions = Arc::new(SubmissionStore::new(catalog, store.clone(), fleet.clone(), room));
        Arc::new(Self {
            fleet,
            registry,
            submissions,
            local_store,
            store,
            old_files: Default::default(),
            handovers: Default::default(),
            tag_reads: shared_reads::SharedReads::new(),
            orphans: Default::default(),
            bootstrap_expect,
        })
    }

    /// Joins the cluster as soon as the catalog answers, and starts the background tasks.
    pub fn start(self: &Arc<Self>) {
        let (host, witness) = (&self.fleet.host, self.registry.witness.clone());
        host.spawn(enrolment::run(self.registry.clone()));
        host.spawn(late_records::run(self.clone()));
        host.spawn(check_in::run(self.registry.clone()));
        host.spawn(old_files::run(self.clone()));
        host.spawn(repair::watch_disk(self.clone()));
        host.spawn(retirement::run(self.registry.clone()));
        host.spawn(repair::run(self.clone()));
        host.spawn(spares::run(self.clone()));
        host.spawn(async move { witness.read_disk().await });
    }
}
