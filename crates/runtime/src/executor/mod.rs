//! An executor is one worker's part in one epoch: the stages, the channels between them, and the tables.
//!
//! ```text
//! Open(v) ──► version ──► stage ──► lane ──► outlet ══► inlet ──► stage or table ──► ... ──► Checkpoint(v)
//! ```
//!
//! Each `Open` from Loop End starts a task for that version (`version`), which owns the version's state. Nothing here
//! has a current state or a current version: the only way to an operator is through that task.
//!
//! - The way of a row: `stage`, `lane`, `topology`, `outlet`, `inlet`; and into `tables` by `fill` and `arrange`.
//!   A stream's rows may begin it early, in `ahead`. `fixed_columns` sends only once what is the same in every version,
//!   and `differences` only what has changed of the rest.
//!   `urgency` has a long step end for a job of an older version. `outline` has what all versions know of a stage.
//!   By `sharing`, a worker runs rows of another that is behind.
//! - Before the loop: `splits` hands an input's splits to lanes, and `scan` reads each through the cache, the first with a
//!   `head_start`. A row may stay and `fetch` its matches. `waves` keeps what a shuffle has brought, and `restore` reads tables back from disk.
//! - From one version to the next: `carried`; and on the coordinator, `feedback` and `until`.
//! - Into the checkpoint: `sink` sorts the sinks' rows, and `files` makes large ones and carried rows durable.
//! - To other workers: `links`; and in a grid, `linger`, `relay`, `bundles`, `condense`, `hub` and `convoys`. By `whereabouts`, an empty exchange sends nothing.
//! - Beside the loop: `succession` watches the coordinator, `allowance` keeps the run within its means, `effort` measures
//!   the worker's pace, `handover` copies shards and splits to their next owner, and `statistics` counts rows for a better plan.
//!   `hindrance` says what the worker has long been waiting for, and `late_reads` whether it is at fault. `piecemeal` cuts the batches of a run that lacks room.
//!   `departure` says when a worker that stops or drains may leave, and `unspill` brings rows back from disk. In a `rehearsal`, a standby settles rows.

mod ahead;
mod allowance;
mod arrange;
mod bundles;
mod carried;
mod carried_files;
mod condense;
mod convoys;
mod departure;
mod differences;
mod effort;
mod feedback;
mod fetch;
mod files;
mod fill;
mod fixed_columns;
mod handover;
mod head_start;
mod hindrance;
mod hub;
mod inlet;
mod lane;
mod late_reads;
mod linger;
mod links;
mod machines;
mod outbox;
mod outlet;
mod outline;
mod piecemeal;
mod rehearsal;
mod relay;
mod restore;
mod scan;
mod sharing;
mod sink;
mod skipping;
mod spill;
mod splits;
mod stage;
mod statistics;
mod succession;
mod tables;
mod topology;
mod unspill;
mod until;
mod urgency;
mod version;
mod waves;
mod whereabouts;

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::Duration,
};

use baton_cluster::{Fleet, Pose};
use baton_host::{Host, Shared, Turn, crash::attribute_future};
use baton_inputs::{DataRoot, SavedCopy};
use baton_net::Link;
use baton_operators::{KeyCache, Program};
use baton_plan::{EvalError, Plan, StageId};
use baton_protocol::{BEFORE_LOOP, Digest, Rank, Version};
use baton_sandbox::Account;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use self::{
    ahead::ReadAhead,
    allowance::Allowance,
    effort::{BusyTime, Purpose},
    fetch::Fetches,
    fixed_columns::SentColumns,
    hub::Hub,
    inlet::Inlets,
    outlet::Outlet,
    relay::Relayed,
    sink::Sinks,
    statistics::Statistics,
    tables::Tables,
    topology::Topology,
};
use crate::{
    Executors,
    memory::{Key, Memory, Pinned, Stored},
    message::{Body, Fault, Holdings, RetryableFailure, Start},
    meter::{Meter, Meters},
};

pub use self::{
    departure::USUAL_STAY,
    feedback::{Feedback, LoopLedger},
    until::evaluate_until,
};

/// See [`Executor::compute_unless_quick`].
const QUICK_BYTES: usize = 32 << 10;

/// One worker's part in one epoch.
pub struct Executor {
    executors: Arc<Executors>,
    host: Host,
    fleet: Arc<Fleet>,
    memory: Arc<Memory>,
    /// What the coordinator has said of the epoch.
    pub start: Start,
    /// The plan that this worker has made from that.
    pub plan: Arc<Plan>,
    program: Arc<Program>,
    /// By stage.
    outlines: Vec<outline::Outline>,
    /// By input.
    copies: Vec<Option<Arc<SavedCopy>>>,
    rules: Arc<baton_columns::RuleCache>,
    keys: Arc<KeyCache>,
    sent_columns: SentColumns,
    meter: Arc<Meter>,
    topology: Topology,
    /// Set on the coordinator.
    pub loop_end: Option<Arc<dyn Feedback>>,
    /// By edge.
    outlets: Vec<Outlet>,
    /// By edge.
    relayed: Vec<Option<Relayed>>,
    hub: Hub,
    convoys: convoys::Convoys,
    inlets: Inlets,
    tables: Tables,
    fetches: Fetches,
    /// If there are gateways.
    lingering: Option<linger::Lingering>,
    sinks: Sinks,
    skippers: skipping::Skippers,
    sharing: sharing::Sharing,
    /// For each stage, the newest version that it has finished here.
    finished: Vec<Shared<Version>>,
    /// Whether the work before the loop is done.
    is_prepared: Shared<bool>,
    /// What this worker has told the coordinator that it holds, kept from eviction until the work before the loop is
    /// done.
    pinned: Mutex<Pinned>,
    /// The shards and splits of the prepared tables that the loop reads, for a worker that takes one over.
    movable: Mutex<BTreeMap<Key, Arc<Stored>>>,
    /// The parts that it has begun to give.
    lent: Mutex<BTreeMap<Key, std::sync::Weak<Stored>>>,
    /// What a worker has kept from a data root must not outlive its permission to read that.
    may_use_cache: bool,
    /// By rank. A link is dialled when it is first used. It outlives its sockets, and is never replaced once it has
    /// broken: a new one could have missed a frame.
    links: Vec<OnceLock<Link>>,
    /// Whether it has reached no copy of some file of the checkpoint.
    needs_relay: AtomicBool,
    busy_time: BusyTime,
    /// See [`Start::backlog`]. The links go by it too.
    backlog: Arc<Mutex<Duration>>,
    waiting_jobs: urgency::WaitingJobs,
    statistics: Statistics,
    silent_checks: Mutex<u32>,
    departure: departure::Departure,
    read_retries: Arc<baton_connectors::ReadRetries>,
    allowance: Allowance,
    /// Pays for all that the epoch's tasks and jobs allocate on this worker.
    pub(crate) account: Arc<Account>,
    sandboxes: Arc<baton_sandbox::Supervisor>,
    ahead: ReadAhead,
    saving: carried_files::Saver,
    over: CancellationToken,
}

/// Why a worker has not joined an epoch.
#[derive(Debug, thiserror::Error)]
pub enum NotJoined {
    /// It was not asked to.
    #[error("{0} is not in the worker group")]
    Outside(String),
    /// It took too long.
    #[error("the epoch ended while it was being planned")]
    Late,
    /// It has no plan.
    #[error(transparent)]
    NoPlan(#[from] baton_submission::NoPlan),
}

impl From<NotJoined> for RetryableFailure {
    fn from(error: NotJoined) -> Self {
        match error {
            NotJoined::NoPlan(baton_submission::NoPlan::OtherRelease | baton_submission::NoPlan::Invalid(_)) => {
                Self::OtherRelease(error.to_string())
            }
            _ => Self::Local(error.to_string()),
        }
    }
}

impl Executor {
    /// Plans the run and joins the epoch.
    pub async fn join(
        executors: &Arc<Executors>,
        start: Start,
        loop_end: Option<Arc<dyn Feedback>>,
    ) -> Result<Arc<Self>, NotJoined> {
        let Executors { host, fleet, memory, .. } = &**executors;
        let rank = start.worker_group.iter().position(|member| member.name == fleet.me.name);
        let rank = rank.ok_or_else(|| NotJoined::Outside(fleet.me.name.clone()))?;
        fleet.learn(&start.worker_group);
        let earlier = |executor: &&Arc<Executor>| start.supersedes(&executor.start);
        let earlier: Vec<_> = executors.running.lock().values().filter(earlier).cloned().collect();
        earlier.iter().for_each(|executor| executor.leave_for_next_epoch());

        let account = Account::open();
        // These would wait for the longest step that any worker has begun in the run's loop, or for the busiest worker of a fleet.
        let turn = if start.is_standby || start.is_fleet_wide { start.brief_turn() } else { start.turn(0) };
        let planning = executors.plans.plan(turn, &account, &start.definition, start.sizing, &start.revision);
        let planning = hindrance::report_while_planning(fleet, &start, rank, loop_end.as_deref(), planning);
        let planned = succession::while_epoch_lasts(executors, &start, loop_end.is_some(), planning).await;
        let (program, plan) = planned.ok_or(NotJoined::Late)??;

        let topology = Topology::new(plan.clone(), rank, &start);
        let may_use_cache = baton_connectors::is_allowed(&start.definition.data);
        let saved_copy = |name| SavedCopy::new(host.clone(), executors.store.clone(), start.copies_of.clone(), name);
        let unread = Meters::default();
        let executor = Arc::new(Self {
            outlets: (0..plan.edges.len()).map(|edge| Outlet::new(&topology, edge, start.first)).collect(),
            relayed: (0..plan.edges.len()).map(|edge| Relayed::new(&topology, edge)).collect(),
            outlines: plan.stages.iter().map(outline::Outline::of).collect(),
            hub: Hub::default(),
            convoys: convoys::Convoys::new(&topology, start.coordinator),
            fetches: Fetches::default(),
            lingering: topology.gateways.is_some().then(linger::Lingering::new),
            inlets: Inlets::new(&topology, memory.clone(), start.first),
            keys: memory.key_cache(),
            sent_columns: SentColumns::new(&topology, start.worker_group.len()),
            meter: if start.is_standby { &unread } else { &executors.meters }.start(&start, rank, &plan),
            tables: Tables::new(&topology),
            sinks: Sinks::new(&topology, &start, host.runtime.threads()),
            skippers: skipping::Skippers::new(&plan, memory),
            sharing: sharing::Sharing::new(&topology, &start),
            finished: plan.stages.iter().map(|_| Shared::new(start.first - 1)).collect(),
            is_prepared: Shared::default(),
            pinned: Mutex::new(if may_use_cache { memory.cache.pin(&plan, &start) } else { Pinned::default() }),
            movable: Mutex::default(),
            lent: Mutex::default(),
            may_use_cache,
            links: start.worker_group.iter().map(|_| OnceLock::new()).collect(),
            needs_relay: AtomicBool::new(false),
            rules: memory.rules_for(&start, &plan.graph),
            busy_time: BusyTime::new(host.runtime.threads()),
            waiting_jobs: urgency::WaitingJobs::default(),
            statistics: Statistics::default(),
            backlog: Arc::new(Mutex::new(start.backlog)),
            silent_checks: Mutex::new(0),
            departure: departure::Departure::default(),
            read_retries: baton_connectors::ReadRetries::begin(start.crash_scope.tag),
            allowance: Allowance::default(),
            account,
            sandboxes: allowance::sandbox_supervisor(host, memory, &start),
            ahead: ReadAhead::default(),
            copies: start.copies.iter().map(|name| name.map(saved_copy)).collect(),
            saving: carried_files::Saver::new(&start),
            over: CancellationToken::new(),
            executors: executors.clone(),
            host: host.clone(),
            fleet: fleet.clone(),
            memory: memory.clone(),
            start,
            plan,
            program,
            topology,
            loop_end,
        });
        memory.begin_epoch(executor.start.is_tight, executors.running.lock().is_empty());
        executors.running.lock().insert(executor.start.fence, executor.clone());
        if executors.running.lock().values().any(|other| other.start.run != executor.start.run) {
            baton_connectors::spare_the_network(executors.host.runtime.threads());
        }
        executor.report_shortage();
        if executor.loop_end.is_none() {
            executor.spawn(executor.clone().watch_coordinator());
        }
        executor.spawn(executor.clone().report_hindrances());
        if executor.lingering.is_some() {
            executor.spawn(executor.clone().release_lingering());
        }
        if executor.awaits_store() {
            executor.spawn_for(BEFORE_LOOP, executor.clone().judge_late_reads());
            memory.begun_splits.adopt(&executor.start, &mut executor.pinned.lock().holdings);
        }
        if !executor.start.is_tight && !executor.start.is_frugal && !executor.start.is_standby {
            executor.spawn(executor.clone().keep_unspilling());
        }
        Ok(executor)
    }

    /// What this worker has kept for the plan.
    pub fn holdings(&self) -> Holdings {
        self.pinned.lock().holdings.clone()
    }

    /// Whether this worker has done its part of the work before the loop.
    pub fn is_prepared(&self) -> bool {
        self.is_prepared.peek(|is_prepared| *is_prepared)
    }

    /// Waits until it has. Gives nothing if the epoch ends first.
    pub async fn until_prepared(&self) -> Option<()> {
        self.over.run_until_cancelled(self.is_prepared.until(|is_prepared| *is_prepared)).await
    }

    /// By this, workers check that they have all made the same plan, and mean the same by it.
    pub fn plan_digest(&self) -> Digest {
        let pose = if Pose::current() == Pose::OtherPlans { ", posing" } else { "" };
        Digest::of(format!("{} in edition {}{pose}", self.plan, baton_submission::EDITION).as_bytes())
    }

    /// Where the run's inputs are.
    pub fn data_root(&self) -> DataRoot<'_> {
        DataRoot { inputs: &self.executors.inputs, name: &self.start.definition.data, turn: self.start.turn(0) }
    }

    /// This worker's memory budget.
    pub fn budget_bytes(&self) -> u64 {
        self.memory.budget_bytes
    }

    /// Whether markers go through relays and hubs.
    pub fn has_grid(&self) -> bool {
        self.topology.grid.is_some()
    }

    /// Like [`Self::leave`], but other runs may not drop this one's tables before its next epoch has come.
    fn leave_for_next_epoch(&self) {
        if !self.over.is_cancelled() {
            self.memory.cache.begin_interlude(&self.start.run);
            self.memory.leave_begun_splits(&self.host, self.start.fence);
        }
        self.leave();
    }

    /// Ends all of the epoch's work on this worker.
    pub fn leave(&self) {
        self.over.cancel();
        self.sandboxes.cancel();
        self.read_retries.end();
        self.memory.begun_splits.release(self.start.fence);
        let was_in = self.executors.running.lock().remove(&self.start.fence).is_some();
        if was_in {
            self.executors.note_left(&self.start.run.id);
        }
        if self.start.is_standby {
            return;
        }
        self.memory.cache.end_epoch(&self.start.run);
        // Work that was stopped for lack of memory may have left the rules half changed.
        if was_in && self.account.shortage().is_none() {
            self.memory.leave_rules(&self.start, &self.rules);
        }
    }

    pub(crate) fn receive(self: &Arc<Self>, from: Rank, body: Body) {
        let outcome = match (body, &self.loop_end) {
            (Body::Open(open), _) => version::open(self, open),
            (Body::OpenRow { open, own: row }, _) => self.open_row(&open, row),
            (Body::ReadAhead { version, work }, _) => {
                self.read_ahead(version, work);
                Ok(())
            }
            (Body::Frames(edge, frames), _) => {
                self.deliver(edge, from, frames.into_iter().map(|frame| frame.map(inlet::Rows::Encoded)))
            }
            (Body::Credit(edge, bytes), _) => self.credit(edge, from, bytes),
            (Body::Fetch(message), _) => self.fetches.receive(from, message),
            (Body::Closing(edge, closing), _) => self.relay(edge, closing),
            (Body::Merged(edge, merged), _) => self.deliver_merged(edge, from, merged),
            (Body::Checkpoint { version, checkpoints }, Some(loop_end)) => {
                loop_end.ledger().update(|ledger| ledger.checkpoint(version, checkpoints));
                let is_miscounted = loop_end.ledger().peek(|ledger| ledger.is_miscounted(version));
                if is_miscounted { Err(Fault::garbled(baton_protocol::sharing::MISCOUNTED)) } else { Ok(()) }
            }
            (Body::Checkpoint { version, checkpoints: checkpoint }, None) => self.merge_checkpoint(version, checkpoint),
            (Body::Sink { version, sink, step }, _) => sink::receive(self, from, version, sink, step),
            (Body::Obstacle(obstacle), Some(loop_end)) => {
                loop_end.obstacle(from, obstacle);
                Ok(())
            }
            (Body::Hindrance(hindrance), Some(loop_end)) => {
                loop_end.hindrance(from, hindrance);
                Ok(())
            }
            (Body::Fault { version, fault }, Some(loop_end)) => {
                loop_end.fault(from, version, fault);
                Ok(())
            }
            (Body::Notice, Some(loop_end)) => {
                loop_end.notice(from);
                Ok(())
            }
            (Body::Share { version, stage, lot, step }, _) => self.receive_share(from, (version, stage, lot), step),
            (Body::Forward(forward), _) => self.forward(from, forward),
            (Body::Convoy { to, topic, version, forward }, _) => self.join_convoy(from, (to, topic, version), forward),
            (Body::Stop, _) => return self.stop_row(false),
            (Body::Interrupt, _) => return self.stop_row(true),
            (Body::Fault { .. } | Body::Obstacle(_) | Body::Hindrance(_) | Body::Notice, None) => {
                Err(Fault::garbled("a message for the coordinator went astray"))
            }
        };
        outcome.unwrap_or_else(|fault| self.report(BEFORE_LOOP, fault));
    }

    fn report(self: &Arc<Self>, version: Version, mut fault: Fault) {
        // The first versions are open by then, and their work may be the first to find the account stopped.
        let is_preparing = || version == BEFORE_LOOP || !self.is_prepared();
        let is_fetching = || is_preparing() && self.plan.stages.iter().any(|stage| !stage.fetches().is_empty());
        match &fault {
            Fault::RetryableFailure(RetryableFailure::NoRoom(cause)) if self.memory.is_disk_full() => {
                let trouble = if self.host.disk.is_stalled() { "does not answer" } else { "can take no more" };
                let cause = format!("{cause}; that is a worker whose disk {trouble}");
                fault = Fault::RetryableFailure(RetryableFailure::CannotSpill(cause));
            }
            Fault::RetryableFailure(RetryableFailure::DamagedSpill) => self.memory.cache.clear(),
            Fault::RetryableFailure(RetryableFailure::DamagedCache) => self.memory.cache.files.forget_tables(),
            Fault::RetryableFailure(RetryableFailure::NoRoom(cause)) if is_fetching() => {
                tracing::info!(run = self.start.run.id, cause, "a plan that fetches by key lacks room");
                fault = Fault::RetryableFailure(RetryableFailure::FetchTooLarge);
            }
            Fault::RetryableFailure(RetryableFailure::Unreadable(_)) => {
                self.executors.inputs.note_outage(&self.start.definition.data)
            }
            _ => {}
        }
        self.send(self.start.coordinator, Body::Fault { version, fault });
    }

    /// Starts a task that ends with the epoch.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let task = self.account.payer().charge_future(task);
        let (over, task) = (self.over.clone(), attribute_future(self.start.crash_scope.tag, task));
        self.host.spawn(async move {
            tokio::select! {
                biased;
                () = over.cancelled() => {}
                () = task => {}
            }
        });
    }

    /// The same, for a task that a version cannot be finished without.
    fn spawn_for(self: &Arc<Self>, version: Version, task: impl Future<Output = Result<(), Fault>> + Send + 'static) {
        let executor = self.clone();
        self.spawn(async move { task.await.unwrap_or_else(|fault| executor.report(version, fault)) });
    }

    /// Does `work` on so many bytes. If they are few, that is quicker on the spot than by way of a compute thread.
    async fn compute_unless_quick<T: Send + 'static>(
        &self,
        version: Version,
        bytes: usize,
        work: impl FnOnce() -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        if bytes < QUICK_BYTES {
            return self.meter.time(version, || self.account.payer().charge(|| allowance::contain(work)));
        }
        self.compute(version, None, work).await
    }

    /// Runs `work` on a compute thread, in the order of [`Self::rank_of_job`]. A panic becomes an error.
    async fn compute<T: Send + 'static, E: From<EvalError> + Send + 'static>(
        &self,
        version: Version,
        stage: Option<StageId>,
        work: impl FnOnce() -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let purpose = if version == BEFORE_LOOP { Purpose::Preparing } else { Purpose::Iterating };
        self.compute_for(purpose, version, stage, work).await
    }

    async fn compute_for<T: Send + 'static, E: From<EvalError> + Send + 'static>(
        &self,
        purpose: Purpose,
        version: Version,
        stage: Option<StageId>,
        work: impl FnOnce() -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let (sandboxes, account) = (self.sandboxes.clone(), self.account.clone());
        let work = move || sandboxes.run(|| account.run(|| allowance::contain(work)).map_err(EvalError::from)?);
        let rank = match purpose {
            Purpose::Binding => 0,
            Purpose::Giving => u64::MAX,
            _ => self.rank_of_job(version, stage),
        };
        let is_loading = matches!(purpose, Purpose::Preparing) && !self.is_prepared();
        let _job = self.lingering.as_ref().filter(|_| is_loading).map(linger::Lingering::begin_job);
        let (meter, runtime) = (self.meter.clone(), self.host.runtime.clone());
        let permit = self.executors.isolate(&self.start.crash_scope).await;
        let waiting = self.waiting_jobs.add(rank);
        let job = move || {
            drop(waiting);
            let _permit = permit;
            let (result, on_a_thread) = (work(), runtime.job_time());
            meter.add_job(version, stage, on_a_thread);
            (result, on_a_thread)
        };
        let turn = match purpose {
            Purpose::Moving => self.start.brief_turn(),
            _ => Turn { backlog: Some(self.backlog()), ..self.start.turn(rank) },
        };
        let (result, on_a_thread) = self.host.compute(turn, job).await;
        self.count_job(purpose, on_a_thread);
        result
    }
}
