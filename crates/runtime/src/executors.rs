//! All the executors of one worker, and the way in for the calls and messages that are meant for them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use baton_cluster::{Fleet, Registry};
use baton_host::{
    Host, Shared, Turn,
    crash::{attribute, attribute_future},
};
use baton_inputs::Inputs;
use baton_plan::Replan;
use baton_protocol::{Fence, crashes::RunTag};
use baton_store::Store;
use baton_submission::Plans;
use parking_lot::Mutex;

use tokio::time::{Instant, timeout};

use crate::{
    executor::Executor,
    isolation::{CrashScope, Isolation, Permit},
    memory::{Memory, guard, rest_when_idle, write_when_idle},
    message::{Forecast, Message, Reply, Request},
    meter::{Meters, Reading, Survey, gather},
    neighbours::Neighbours,
    slow_workers::SlowWorkers,
};

/// A stopped epoch's jobs have ended by then, and what is left is other runs'.
const MEMORY_PATIENCE: Duration = Duration::from_millis(500);
/// Work for a run that has not begun is given up after this, as no `cancel` reaches it.
const FORECAST_TIME: Duration = Duration::from_secs(2);
/// An epoch that follows another is expected to reach its workers within this time.
pub const SUCCESSION_TIME: Duration = Duration::from_secs(3);
/// How much is written to find out whether the disk takes spilled rows.
const TRIAL_BYTES: usize = 1 << 20;

/// The epochs that this worker is in, and what they have in common.
pub struct Executors {
    /// The budget that they all draw on.
    pub memory: Arc<Memory>,
    /// Whether the worker reports every marker, operator and checkpoint.
    pub traces: bool,
    /// The rows of sinks in the ranges that this worker has sorted.
    pub sorted_sink_rows: AtomicU64,
    /// By owner, for how long runs have had this worker's compute threads.
    pub compute_times: Mutex<BTreeMap<String, Duration>>,
    /// What this worker has lately heard of others.
    pub slow_workers: SlowWorkers,
    pub(crate) host: Host,
    pub(crate) fleet: Arc<Fleet>,
    pub(crate) registry: Arc<Registry>,
    pub(crate) store: Store,
    pub(crate) inputs: Arc<Inputs>,
    /// What this worker has lately made of workflows.
    pub plans: Arc<Plans>,
    pub(crate) meters: Meters,
    pub(crate) isolation: Isolation,
    pub(crate) neighbours: Neighbours,
    pub(crate) running: Mutex<BTreeMap<Fence, Arc<Executor>>>,
    /// The epochs that this worker is still planning.
    pub(crate) planning: Mutex<BTreeSet<Fence>>,
    /// The ids of the runs whose epochs it has lately left, and when.
    left: Mutex<VecDeque<(Instant, String)>>,
    /// The ids that [`Executors::next_orphan`] has yet to give.
    pub(crate) orphans: Shared<BTreeSet<String>>,
}

impl Executors {
    /// None so far.
    pub fn new(
        fleet: Arc<Fleet>,
        registry: Arc<Registry>,
        store: Store,
        inputs: Arc<Inputs>,
        plans: Arc<Plans>,
        memory: Memory,
        traces: bool,
    ) -> Arc<Self> {
        let (host, memory, (meters, isolation, running, orphans, sorted_sink_rows)) =
            (fleet.host.clone(), Arc::new(memory), Default::default());
        Arc::new(Self {
            compute_times: Mutex::default(),
            slow_workers: SlowWorkers::default(),
            planning: Mutex::default(),
            left: Mutex::default(),
            memory,
            traces,
            sorted_sink_rows,
            host,
            fleet,
            registry,
            store,
            inputs,
            plans,
            meters,
            isolation,
            neighbours: Neighbours::default(),
            running,
            orphans,
        })
    }

    /// Starts the tasks that give memory back, and write the cache to disk, while there are no executors; and the guard
    /// of the budget.
    pub fn start(self: &Arc<Self>) {
        guard(self);
        self.host.spawn(rest_when_idle(self.clone()));
        self.host.spawn(write_when_idle(self.clone(), self.registry.clone()));
    }

    /// The executor of the epoch with this fence, if the worker is in it.
    pub fn get(&self, fence: Fence) -> Option<Arc<Executor>> {
        self.running.lock().get(&fence).cloned()
    }

    /// All of them.
    pub fn all(&self) -> Vec<Arc<Executor>> {
        self.running.lock().values().cloned().collect()
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.running.lock().len()
    }

    /// The ids of the runs that it has left within [`SUCCESSION_TIME`]. Their next epochs may count on its rows.
    pub fn lately_left(&self) -> BTreeSet<String> {
        self.left.lock().iter().filter(|(at, _)| at.elapsed() < SUCCESSION_TIME).map(|(_, id)| id.clone()).collect()
    }

    pub(crate) fn note_left(&self, id: &str) {
        let mut left = self.left.lock();
        while left.pop_front_if(|(at, _)| at.elapsed() >= SUCCESSION_TIME).is_some() {}
        left.push_back((Instant::now(), id.into()));
    }

    /// Whether the worker is about to be in one more.
    pub fn is_joining(&self) -> bool {
        !self.planning.lock().is_empty()
    }

    /// Waits until an executor has lost its coordinator and it is this worker's turn to take over. Gives the run's id.
    pub async fn next_orphan(&self) -> String {
        self.orphans.wait(BTreeSet::pop_first).await
    }

    /// Whether the run has an executor here, or a job on some thread.
    pub fn is_at_work(&self, run: RunTag) -> bool {
        self.host.runtime.is_at_work(run) || self.running.lock().values().any(|it| it.start.crash_scope.tag == run)
    }

    /// If the run is suspected of a crash, waits until no other suspect is at work on this worker.
    pub async fn isolate(&self, crash_scope: &CrashScope) -> Option<Permit> {
        self.isolation.admit(&*self.host.runtime, crash_scope).await
    }

    /// Waits briefly for the memory of an epoch that has lacked room. The next one reads its checkpoint before any check could refuse that.
    pub async fn wait_for_memory(&self) {
        let due = Instant::now() + MEMORY_PATIENCE;
        while self.memory.stays_over() && Instant::now() < due {
            tokio::time::sleep(MEMORY_PATIENCE / 50).await;
        }
    }

    /// The merged reading of those workers that have one and answer.
    pub async fn survey(&self, survey: Survey) -> Option<Reading> {
        gather(self, survey).await
    }

    /// Takes a one-way message. That of an epoch which this worker has left, or was never in, is dropped.
    pub fn receive(&self, Message { fence, from, body }: Message) {
        if let Some(executor) = self.get(fence) {
            attribute(executor.start.crash_scope.tag, || {
                executor.account.payer().charge(|| executor.receive(from, body))
            });
        }
    }

    /// Answers another worker, or this one.
    pub async fn answer(self: &Arc<Self>, request: Request) -> Reply {
        self.try_answer(request).await.unwrap_or(Reply::No)
    }

    async fn try_answer(self: &Arc<Self>, request: Request) -> Option<Reply> {
        Some(match request {
            Request::CompileAhead(forecast) => {
                let turn = Turn::brief(&forecast.owner, &forecast.id);
                _ = timeout(FORECAST_TIME, self.plans.compile_ahead(turn, &forecast.definition)).await;
                Reply::Yes
            }
            Request::PlanAhead(forecast) => {
                let Forecast { owner, id, definition, sizing } = *forecast;
                let account = baton_sandbox::Account::optional(usize::MAX);
                let (turn, revision) = (Turn::brief(&owner, &id), Replan::default());
                _ = timeout(FORECAST_TIME, self.plans.plan(turn, &account, &definition, sizing, &revision)).await;
                Reply::Yes
            }
            Request::Start(start) => {
                match attribute_future(start.crash_scope.tag, Executor::join(self, *start, None)).await {
                    Ok(executor) => Reply::Started(executor.start_row().await),
                    Err(cause) => Reply::Failed(cause.to_string()),
                }
            }
            Request::Heartbeat { fence, backlog } => {
                let executor = self.get(fence)?;
                executor.set_backlog(backlog);
                executor.hear_coordinator();
                executor.give_notice();
                Reply::Alive { draining: executor.must_leave() }
            }
            Request::IsRunning { fence } if self.planning.lock().contains(&fence) => Reply::Yes,
            Request::IsRunning { fence } => self.get(fence).map(|_| Reply::Yes)?,
            Request::Effort { fence, slow } => Reply::Efforts(self.get(fence)?.efforts_of_row(slow).await?),
            Request::Statistics { fence, stretch } => Reply::Counts(self.get(fence)?.statistics_of_row(stretch).await?),
            Request::NextSplit { fence, stage, wave, rank } => {
                Reply::Split(self.get(fence)?.loop_end.as_ref()?.take_split(stage, wave, rank))
            }
            Request::Adopt { fence, part, donor } => {
                let executor = self.get(fence)?;
                let adopting = executor.account.payer().charge_future(executor.clone().adopt(part, *donor));
                attribute_future(executor.start.crash_scope.tag, adopting).await.ok()?;
                Reply::Yes
            }
            Request::Shelve { fence, part, donor } => {
                let executor = self.get(fence)?;
                let shelving = executor.account.payer().charge_future(executor.clone().shelve(part, *donor));
                attribute_future(executor.start.crash_scope.tag, shelving).await?;
                Reply::Yes
            }
            Request::Rows { fence, part, from_batch, haste } => {
                Reply::Rows(self.get(fence)?.rows_of(part, from_batch, haste).await?)
            }
            Request::Rehearse { fence, states } => {
                let executor = self.get(fence)?;
                let rehearsing = executor.account.payer().charge_future(executor.rehearse(states));
                attribute_future(executor.start.crash_scope.tag, rehearsing).await?;
                Reply::Yes
            }
            Request::Lot { fence, stage, lot } => Reply::Lot(self.get(fence)?.offer_lot(stage, lot)?),
            Request::Pieces { fence, stage, lot, positions } => {
                Reply::Rows(self.get(fence)?.encode_pieces(stage, lot, positions).await?)
            }
            Request::Prepared { fence } => self.get(fence)?.until_row_is_prepared().await.map(|()| Reply::Yes)?,
            Request::File { fence, name: file } => {
                Reply::File(self.store.get(&self.get(fence)?.start.run, file).await.ok())
            }
            Request::AgreesOnPlan { fence, plan: digest } => {
                self.get(fence).is_none_or(|executor| executor.plan_digest() == digest).then_some(Reply::Yes)?
            }
            Request::Answer { fence, piece } => Reply::Answer(self.get(fence)?.piece_of_answer(piece).await),
            Request::Survey(survey) => Reply::Reading(self.survey(survey).await.map(Box::new)),
            Request::HeldByOthers { tag: run } => Reply::Bytes(self.held_by_others(run)),
            Request::CanSpill => {
                let disk = self.host.disk.clone();
                self.host
                    .compute(Turn::brief("", ""), move || disk.spill(vec![0; TRIAL_BYTES].into()).ok().map(drop))
                    .await?;
                Reply::Yes
            }
        })
    }
}
