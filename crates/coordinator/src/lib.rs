//! The coordinator of a run: the one worker that begins its epochs, holds Loop End, and commits its checkpoints.
//!
//! Every worker can coordinate any run, and another takes over if it is lost. Only the holder of the fence in the run's
//! record can commit. This crate does not know how a stage runs: it tells the runtime which versions to open.
//!
//! | files | what they hold |
//! | --- | --- |
//! | `takeover`, `reconciler`, `offer` | finding the runs that have no coordinator, and getting them admitted |
//! | `coordinate`, `epoch`, `start`, `lease` | one epoch after another; one of them; its workers' joining; its fenced writes to the record |
//! | `worker_group`, `sharding`, `forecast` | choosing an epoch's workers and shards, and having them plan early |
//! | `preparation`, `balance`, `keepers`, `work_stealing`, `streams`, `topics` | who reads which split, before the loop and in it |
//! | `handover`, `custody`, `replicas` | copying prepared rows between workers; who has which shard; a replicated table to those that lack it |
//! | `loop_end`, `batch_log`, `inherited_batches`, `saver`, `replay`, `old_batches` | opening versions, recording their batches, saving them, and computing lost ones again |
//! | `given`, `turns` | the checkpoint that a fork begins with, and amendments; a client's answers |
//! | `retention`, `refresh`, `errands` | letting old versions go; fixing inputs anew; what the front end is asked to do |
//! | `target/`, `replan` | ending an epoch on purpose: for other workers or shares, which a standby prepares; for a better plan |
//! | `failures`, `unreadable`, `other_plans` | machines that keep failing, cannot read or spill, or are of another release |
//! | `pauses`, `standstill` | runs that wait for room, for a batch or for a copy; runs that keep failing, while others wait |
//! | `quarantine`, `probation` | runs that crash workers |
//! | `hindrances`, `obstacles` | why an epoch that has not failed yet stands still, and whether other workers could save it |
//! | `progress` | what a run has left to do, for its rank and its expected end |
//! | `query` | the epochs of a query, which has no record and saves nothing |
//! | `readings` | a run's counts of rows and time, which are archived when it ends |

mod balance;
mod batch_log;
mod contents;
mod coordinate;
mod custody;
mod durability;
mod epoch;
mod errands;
mod failures;
mod fallback;
mod forecast;
mod given;
mod handover;
mod hindrances;
mod inherited_batches;
mod keepers;
mod lease;
mod loop_end;
mod obstacles;
mod offer;
mod old_batches;
mod other_plans;
mod pauses;
mod preparation;
mod probation;
mod progress;
mod quarantine;
mod query;
mod readings;
mod reconciler;
mod refresh;
mod replan;
mod replay;
mod replicas;
mod retention;
mod saver;
mod sharding;
mod splits;
mod stalled_disks;
mod standstill;
mod start;
mod streams;
mod takeover;
mod target;
mod topics;
mod turns;
mod unreadable;
mod work_stealing;
mod worker_group;
mod yielding;

use std::sync::Arc;

use baton_cluster::{Fleet, Registry, SentEntry, rpc::Rpc};
use baton_inputs::Inputs;
use baton_protocol::{crashes::RunTag, quota::Quota};
use baton_runtime::Executors;
use baton_store::Store;
use baton_submission::{Submissions, Tuning};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::{
    errands::{DeliveredRequest, RefreshRequest, Refreshed},
    forecast::{compile_ahead, plan_ahead},
    given::{amended_back_edge, amendments_of, first_checkpoint, given_files},
    offer::Offer,
    quarantine::UnreportedCrash,
    query::Answering,
    readings::Readings,
    refresh::{inherited_refreshes, refreshes_from},
    replay::{checkpoint_of, load_head},
    takeover::{CoordinatorTasks, begin, consider},
    topics::{inherited_cuts, saved_cuts},
    turns::answers_from,
};

/// What a worker needs to coordinate runs, and the runs that it is coordinating.
pub struct CoordinatorService {
    /// The workers to choose from.
    pub fleet: Arc<Fleet>,
    /// Whether the cluster is a copy.
    pub membership: Arc<baton_cluster::Membership>,
    /// Where epochs are claimed and checkpoints committed.
    pub registry: Arc<Registry>,
    /// Where checkpoint files go.
    pub store: Store,
    /// What the runs are to do.
    pub submissions: Arc<Submissions>,
    /// Which data this worker cannot read.
    pub inputs: Arc<Inputs>,
    /// A coordinator is also one of its run's workers.
    pub executors: Arc<Executors>,
    /// Where the counts of a run that has ended go.
    pub readings: Arc<Readings>,
    /// The sizes that its runs go by.
    pub tuning: Tuning,
    /// The limits on each of them.
    pub quota: Quota,
    /// How this worker's last process died.
    pub unreported_crash: UnreportedCrash,
    /// The runs that it sees to.
    pub tasks: CoordinatorTasks,
}

/// A call to a worker as a possible coordinator. The answer is yes or no.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "a variant's comment says what its fields are")]
pub enum Request {
    /// Coordinate the run with this id, if no one does. The answer is whether the worker will try.
    Coordinate { id: String, offer: Option<Offer> },
    /// Whether the worker is coordinating the run with this id.
    Coordinates { id: String },
    /// Whether this run may yet crash the worker, or has done so and that is not reported yet.
    IsAtWork { tag: RunTag },
    /// The record of the run with this id has a further answer of a client.
    Answered { id: String },
    /// As `Coordinate`, for a run that has had no epoch. It brings the run's entry and its submission.
    Begin { id: String, offer: Offer, entry: SentEntry, submission: Bytes },
}

impl Rpc for Request {
    const SERVICE: u8 = 4;
    type Reply = bool;

    fn failed(_: String) -> bool {
        false
    }
}

impl CoordinatorService {
    /// Starts the background tasks that look for runs without a coordinator.
    pub fn start(self: &Arc<Self>) {
        let (host, service) = (&self.fleet.host, self.clone());
        host.spawn(reconciler::run(self.clone()));
        host.spawn(reconciler::watch_for_outages(self.clone()));
        host.spawn(reconciler::answer_roll_calls(self.clone()));
        host.spawn(quarantine::follow_up(self.clone()));
        host.spawn(async move {
            loop {
                consider(&service, &service.executors.next_orphan().await);
            }
        });
    }

    /// Answers another worker.
    pub async fn answer(self: &Arc<Self>, request: Request) -> bool {
        match request {
            Request::Coordinate { .. } | Request::Begin { .. } if !self.fleet.takes_work() => false,
            Request::Coordinate { id, offer } => {
                takeover::accept(self, &id, offer);
                true
            }
            Request::Begin { id, offer, entry, submission } => {
                self.submissions.receive(&submission);
                takeover::take_up(self, &id, Some(offer), self.registry.received(entry));
                true
            }
            Request::Coordinates { id } => self.tasks.is_coordinating(&id),
            Request::Answered { id } => self.tasks.note_answer(&id),
            Request::IsAtWork { tag: run } => quarantine::is_at_work(self, run),
        }
    }
}
