//! What clients ask of a worker. Any worker can answer any of it, through its [`Worker`].
//!
//! The HTTP API and the delivery to a database call nothing else. This crate checks who may see a run, and turns the
//! cluster's records and files into answers. It knows nothing of HTTP, or of how a version is computed.
//!
//! | file | what it holds |
//! | --- | --- |
//! | `submit`, `capture`, `refresh` | accepting a run; reading its inputs that are not files; fixing inputs anew |
//! | `query` | answering a query |
//! | `sweep`, `amend` | accepting a run for each of many settings; giving a live run new rows for its state |
//! | `turns` | asking a client for the next version of a state table, and taking its answer |
//! | `forks/` | runs that go on from a saved version of another, and the questions that such runs answer |
//! | `runs` | a run's status; pausing, resuming, cancelling and deleting it |
//! | `list` | the runs, filtered and in pages |
//! | `pages`, `sink_rows` | reading saved versions, and the rows of large sinks |
//! | `outline`, `explain` | a run's tables; its plan, with what each part has done |
//! | `provenance` | a run's workflow, parameters and pinned files |
//! | `request`, `room`, `stalls` | the threads and the memory that one request may take |
//! | `deliveries`, `sink_writers` | how far sinks have been delivered to a database; having it asked anew |
//! | `deliverer`, `ranks` | what any worker does for delivery; which of two runs with a `key` is the later |
//! | `workers`, `metrics` | the fleet, and this worker's own figures |
//! | `rights` | revoked tokens, and the restrictions of all workers |
//! | `backup`, `restore` | handing out all runs with their files, and taking them in |

mod amend;
mod backup;
mod capture;
mod cuts;
mod deliverer;
mod deliveries;
mod delivery_rights;
mod explain;
mod forks;
mod list;
mod lost_columns;
mod metrics;
mod outline;
mod pages;
mod places;
mod progress_marks;
mod provenance;
mod query;
mod ranks;
mod readers;
mod refresh;
mod request;
mod restore;
mod rights;
mod room;
mod runs;
mod sink_rows;
mod sink_writers;
mod stalls;
mod submit;
mod sweep;
mod turns;
mod workers;

use std::sync::Arc;

use baton_catalog::{Catalog, Unavailable};
use baton_cluster::{Cluster, Entry, Fleet, Membership, Registry, SubmissionStore};
use baton_coordinator::CoordinatorService;
use baton_inputs::Inputs;
use baton_protocol::{access::Clearance, record::RunRecord, view::Refusal};
use baton_runtime::Executors;
use baton_store::{LocalStore, Store};
use baton_submission::{Plans, Submissions};
use futures::future::BoxFuture;

use crate::{pages::Misses, readers::EarlierRuns, request::Request, restore::Uploads, room::Room};

pub use baton_columns::ipc::{
    arrow_bytes, decode as decode_table, encode as encode_table, from_wire as decode_sink_rows, schema_of,
};

pub use crate::{
    capture::{Decode, Readable, Reading},
    deliverer::{Deliverer, DelivererReply, DelivererRequest, Sight},
    forks::{KeyPath, Predecessor, Question},
    metrics::WorkerMetrics,
    progress_marks::Gap,
    ranks::RANK_STEP,
    request::{AUDIT_TARGET, MAX_AUDIT_FIELD_BYTES},
    restore::Part,
    room::Reservation,
    runs::Terms,
    sink_writers::{Database, ProgressReply, ProgressRequest, Scrutiny, SinkWriters},
    stalls::Transfer,
};

/// A running worker, as one client sees it.
#[derive(Clone)]
pub struct Worker {
    parts: Arc<Parts>,
    clearance: Clearance,
    permission: Option<Arc<Permission>>,
    earlier_runs: Arc<EarlierRuns>,
    misses: Arc<Misses>,
    uploads: Arc<Uploads>,
    room: Arc<Room>,
    /// The databases that inputs can be read from, by connection.
    readables: Arc<parking_lot::Mutex<std::collections::BTreeMap<String, Arc<dyn Readable>>>>,
    deliverer: Arc<std::sync::OnceLock<Arc<dyn Deliverer>>>,
    /// Held while a request has a run planned again, so that all such requests together take one thread.
    planning: Arc<tokio::sync::Mutex<()>>,
    /// Held while a submission with long lists of files is stored.
    storing: Arc<tokio::sync::Mutex<()>>,
    request: Option<Arc<Request>>,
}

/// Finds out whether a client may still make changes.
pub type Permission = dyn Fn() -> BoxFuture<'static, Result<(), Refusal>> + Send + Sync;

/// What a [`Worker`] answers from.
pub struct Parts {
    /// For the reports on deliveries.
    pub catalog: Arc<dyn Catalog>,
    /// This worker as a member, for when it stops.
    pub cluster: Arc<Cluster>,
    /// The members.
    pub fleet: Arc<Fleet>,
    /// This worker's place among them.
    pub membership: Arc<Membership>,
    /// The runs' records.
    pub registry: Arc<Registry>,
    /// Their files.
    pub store: Store,
    /// Those of the files that are on this worker.
    pub local_store: Arc<LocalStore>,
    /// For pinning a submission's inputs.
    pub inputs: Arc<Inputs>,
    /// For checking its workflow.
    pub plans: Arc<Plans>,
    /// The accepted submissions.
    pub submissions: Arc<Submissions>,
    /// The same, as they are stored.
    pub stored_submissions: Arc<SubmissionStore>,
    /// What this worker is running.
    pub executors: Arc<Executors>,
    /// It is told of each run that needs a coordinator.
    pub coordinator: Arc<CoordinatorService>,
    /// The names of the database connections that this worker has been given.
    pub connections: Vec<String>,
    /// Those of them that it delivers to at the moment.
    pub sink_writers: Arc<SinkWriters>,
}

impl Worker {
    /// With the default clearance.
    pub fn new(parts: Parts) -> Self {
        let room = Room::new(parts.executors.memory.budget_bytes);
        Self {
            parts: Arc::new(parts),
            clearance: Clearance::default(),
            permission: None,
            earlier_runs: Arc::default(),
            misses: Arc::default(),
            uploads: Arc::default(),
            room,
            readables: Arc::default(),
            deliverer: Arc::default(),
            planning: Arc::default(),
            storing: Arc::default(),
            request: None,
        }
    }

    /// See [`Membership::until_joined`].
    pub async fn ready(&self) {
        self.parts.membership.until_joined().await;
    }

    /// See [`Membership::has_read_disk`].
    pub fn has_read_disk(&self) -> bool {
        self.parts.membership.has_read_disk()
    }

    /// See [`CoordinatorService::await_crash_report`].
    pub async fn await_crash_report(&self, uid: &str, taken_over_at: tokio::time::Instant) {
        self.parts.coordinator.await_crash_report(uid, taken_over_at).await;
    }

    /// See [`CoordinatorService::on_behalf_of`].
    pub async fn on_behalf_of<T>(&self, id: &str, uid: &str, work: impl Future<Output = T>) -> Result<T, String> {
        self.parts.coordinator.on_behalf_of(id, uid, work).await
    }

    /// Where this worker's sink writers make themselves known.
    pub fn sink_writers(&self) -> &SinkWriters {
        &self.parts.sink_writers
    }

    /// The same worker, showing only the runs that `clearance` lets a client read, and accepting only such runs.
    pub fn for_client(&self, clearance: Clearance, permission: Arc<Permission>) -> Self {
        Self { clearance, permission: Some(permission), ..self.clone() }
    }

    /// Comes right before the write that makes a change, as a request may have waited long since it was let in.
    pub(crate) async fn check_permission(&self) -> Result<(), Refusal> {
        match &self.permission {
            Some(permission) => permission().await,
            None => Ok(()),
        }
    }

    /// The run's record, if the client may read the run. Every answer about one run starts from here. A client may take
    /// "there is no run" for the answer to its delete, so that must be confirmed too.
    pub(crate) async fn existing<'a>(&self, entry: &'a Entry, id: &str) -> Result<&'a RunRecord, Refusal> {
        if let Some(tombstone) = entry.record.as_ref().filter(|record| record.is_deleted()) {
            self.parts.registry.confirm(tombstone).await.map_err(unavailable)?;
        }
        let record = entry.live().ok_or_else(|| Refusal::NotFound(format!("there is no run {id}")))?;
        self.check_access(record).await.map(|()| record)
    }
}

pub(crate) fn unavailable(error: Unavailable) -> Refusal {
    Refusal::Unavailable(error.to_string())
}
