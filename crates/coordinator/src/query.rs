//! Answers a query: one version of a run that has no record in the catalog, and saves nothing.
//!
//! The worker that was asked coordinates, and nobody takes over from it. An epoch computes the whole answer before it sends a row, so
//! an error of the query comes in place of all rows. An epoch that fails is followed by another, unless it has sent some.
//!
//! A query takes turns as a run does, but loses all its work by that, and so gives way only once. Once its answer is computed it only
//! gives up its reservation: the rows are at rest, and spill when others need the memory.

use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};

use baton_inputs::{Doubt, Verdict, inquire};
use baton_protocol::{
    Fence, Rank,
    admission::{Awaited, Capacity, Demand, Kind},
    checkpoint::Head,
    copies::Member,
    crashes::CrashLog,
    ledger::{Ending, Finish, Ledger},
    queries::AnswerFrame,
    record::RunRecord,
    view::Refusal,
};
use baton_runtime::{CrashScope, Executor, Fault, Feedback, Open, RetryableFailure, Work, fan_out};
use baton_scheduler::Reservation;
use baton_submission::Submission;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use tokio::{
    sync::mpsc::Sender,
    time::{Instant, sleep},
};

use crate::{
    CoordinatorService, fallback,
    given::Replacements,
    loop_end::LoopEnd,
    preparation, sharding, start,
    worker_group::{self, Blocklist, Leavers, Width},
};

/// So many epochs may end for a machine's fault. No crash is held against a query, so this bounds the harm of one that causes them.
const MOST_FAILURES: u32 = 4;
const BACKOFF_STEP: Duration = Duration::from_millis(50);
const HEARTBEAT_GAP: Duration = Duration::from_millis(250);
/// So many pieces of the answer are on their way to the coordinator.
const PIECES_AHEAD: usize = 12;
/// A brief query ranks as if it had this part of its work. The guess is that for a run, which prepares many columns and
/// mostly has to fetch them. If it proves long after all, each worker ranks it by the time that it has taken.
const BRIEF_DIVISOR: u32 = 16;

/// Why an epoch has not given the whole answer.
enum Stop {
    /// No other would.
    Refused(Refusal),
    /// What this worker of the worker group has reported.
    Failed(Rank, RetryableFailure),
    /// Another needs its place.
    GaveWay,
}

/// A query that this worker is answering.
pub struct Answering<'a> {
    /// The worker.
    pub service: &'a Arc<CoordinatorService>,
    /// It exists only here, and has what the query's epochs have found out.
    pub record: RunRecord,
    /// What is asked.
    pub submission: &'a Submission,
    /// The answer's columns, as an Arrow stream.
    pub columns: Bytes,
    /// Gets the answer's head and its rows.
    pub client: &'a Sender<AnswerFrame>,
}

impl Answering<'_> {
    /// Returns once the client has been sent all rows. If this is dropped, the work ends on every worker.
    pub async fn run(mut self) -> Result<(), Refusal> {
        let Self { service, submission, .. } = self;
        let (fleet, mut demand) = (&service.fleet, submission.demand.clone());
        let (mut placement, mut reservation) = (Vec::new(), None);
        let (mut blocklist, mut failures, mut admitted_at) = (Blocklist::default(), 0, Instant::now());
        loop {
            if reservation.is_none() && (demand.workers > 1 || !self.is_brief()) {
                let admission = baton_scheduler::admit_unrecorded(fleet, &self.record, &demand).await;
                (placement, reservation, admitted_at) = (admission.0, Some(admission.1), Instant::now());
            }
            self.record.epoch += 1;
            let worker_group = self.gather(&placement, &blocklist).await;
            placement = worker_group::names(&worker_group);
            self.record.workers = placement.clone();
            self.record.layout = sharding::layout(service, submission.rows, submission.footprint_bytes, &worker_group);
            reservation.iter().for_each(|it| it.begin(self.record.epoch, placement.clone()));

            let mut has_sent = false;
            let (reporter, failure) =
                match self.epoch(&worker_group, &blocklist, (&demand, reservation.as_ref()), &mut has_sent).await {
                    Ok(()) => return Ok(()),
                    Err(Stop::Refused(refusal)) => return Err(refusal),
                    Err(Stop::Failed(reporter, failure)) => (reporter, failure),
                    Err(Stop::GaveWay) => {
                        tracing::info!(
                            query = self.record.run.id,
                            "the query has had its turn, and goes back to the queue"
                        );
                        // Taken for brief, it would pass the one that it has made way for.
                        demand.work.preparing += Capacity::of(&worker_group).work_in(admitted_at.elapsed());
                        (demand.kind, reservation) = (Kind::RepeatedQuery, None);
                        continue;
                    }
                };
            tracing::warn!(query = self.record.run.id, ?failure, has_sent, "the epoch ends early");
            blocklist.other_plans.add_earlier(service, &failure).await;
            blocklist.note(fleet, &worker_group, reporter, &failure);
            let cause = in_words(&worker_group, reporter, &failure);
            if has_sent {
                return Err(Refusal::Unavailable(cause));
            } else if !self.change_plan(&worker_group, failure.clone()).await? {
                if failures == MOST_FAILURES || !fleet.takes_work() {
                    return Err(Refusal::Unavailable(cause));
                }
                worker_group::look_for_partial_partitions(fleet, &worker_group, reporter, &failure).await;
                sleep(BACKOFF_STEP * failures).await;
                failures += 1;
            }
        }
    }

    fn is_brief(&self) -> bool {
        self.submission.demand.on(Capacity::of_fleet(&self.service.fleet.known())).is_brief
    }

    /// A worker that reaches no other does it all.
    async fn gather(&self, placement: &[String], blocklist: &Blocklist) -> Vec<Member> {
        let (Self { service, submission, .. }, fleet) = (self, &self.service.fleet);
        if submission.demand.workers > 1 {
            let mut width = Width::of(fleet, &self.record, submission);
            // Those that the scheduler has chosen have the input in their caches, so this worker takes the place of none.
            width.wanted += usize::from(!placement.contains(&fleet.me.name));
            if let Ok(gathered) =
                worker_group::gather(service, placement, width, submission, blocklist, Leavers::Go).await
            {
                return gathered.worker_group;
            }
        }
        vec![fleet.me.clone()]
    }

    /// Gives whether the failure was the plan's, and the next epoch will have another.
    async fn change_plan(&mut self, worker_group: &[Member], failure: RetryableFailure) -> Result<bool, Refusal> {
        let record = &mut self.record;
        let needed = match failure {
            RetryableFailure::PrunedColumn => &mut record.all_rule_columns,
            RetryableFailure::UnbrokenTie => &mut record.all_tie_breakers,
            RetryableFailure::UntrackedError => &mut record.tracks_errors,
            RetryableFailure::FetchTooLarge => &mut record.must_not_fetch,
            RetryableFailure::NoRoom(_) | RetryableFailure::Halted(_) => {
                let (replans, failure) =
                    fallback::plainer_plan(self.service, record, self.submission, worker_group, failure).await;
                record.replans = replans;
                return match failure {
                    RetryableFailure::NoRoom(cause) => Err(Refusal::Invalid(format!("too little room: {cause}"))),
                    RetryableFailure::Halted(cause) => Err(Refusal::Invalid(cause)),
                    _ => Ok(true),
                };
            }
            _ => return Ok(false),
        };
        Ok(!std::mem::replace(needed, true))
    }

    async fn epoch(
        &self,
        worker_group: &[Member],
        blocklist: &Blocklist,
        (demand, reservation): (&Demand, Option<&Reservation>),
        has_sent: &mut bool,
    ) -> Result<(), Stop> {
        let Self { service, record, submission, .. } = self;
        let (fleet, fence) = (&service.fleet, service.fleet.host.runtime.random());
        let rank = worker_group.iter().position(|it| it.name == fleet.me.name).expect("it is in its worker group");
        let called = fan_out::called_by_coordinator(&service.tuning, worker_group.len(), rank);
        let _epoch = Epoch { service, fence, called: &called };
        let tracks_errors = record.tracks_errors || service.tuning.always_tracks_errors;
        let loop_end = Arc::new(LoopEnd::new(worker_group.len(), tracks_errors));
        let divisor = if demand.kind == Kind::Query && self.is_brief() { BRIEF_DIVISOR } else { 1 };
        let backlog =
            || reservation.map_or_else(|| submission.demand.work.total(), |it| it.outlook().backlog) / divisor;

        let heartbeat = async |other: Rank| -> Result<Infallible, RetryableFailure> {
            loop {
                sleep(HEARTBEAT_GAP).await;
                match other == rank {
                    true if service.executors.get(fence).map_or(loop_end.has_begun(), |it| it.must_leave()) => {
                        return Err(RetryableFailure::Regroup);
                    }
                    true => {}
                    false => {
                        fan_out::heartbeat(fleet, worker_group, other, fence, backlog(), loop_end.has_begun()).await?
                    }
                }
            }
        };
        let heartbeats = FuturesUnordered::from_iter(called.iter().copied().chain([rank]).map(heartbeat));
        let work = async {
            let crash_scope = CrashScope::outside_epochs(record.tag(), &CrashLog::default());
            let epoch = start::Identity { fence, crash_scope, backlog: backlog() };
            let start = start::describe(service, record, submission, worker_group, blocklist, epoch);
            let (executor, holdings) =
                start::join_all(service, start, loop_end.clone()).await.map_err(|it| Stop::Failed(it.0, it.1))?;
            let (head, pool) = (Head::default(), &loop_end.split_pool);
            let work = preparation::share_out(
                &executor,
                submission,
                (holdings, &executor.start.capacities),
                &head,
                None,
                pool,
            );
            loop_end.begin(&executor, &head, Replacements::default(), work);
            let asked = async || match reservation {
                Some(reservation) => reservation.told_to_yield().await,
                None => std::future::pending().await,
            };
            tokio::select! {
                biased;
                computed = self.within_time(compute(&executor, &loop_end)) => computed?,
                () = asked(), if demand.kind == Kind::Query => return Err(Stop::GaveWay),
            }
            reservation.iter().for_each(|it| it.note_prepared());
            let mut sending = pin!(self.send_rows(&executor, has_sent));
            let make_way = async {
                // Most answers have been sent by then, and the scheduler is spared a call.
                sleep(HEARTBEAT_GAP).await;
                reservation.iter().for_each(|it| it.note_awaited(Awaited::Reader));
                asked().await;
            };
            tokio::select! {
                biased;
                sent = &mut sending => return sent,
                () = make_way => reservation.iter().for_each(|it| it.give_back()),
            }
            sending.await
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            (reporter, failure) = loop_end.retryable_failure() => Err(Stop::Failed(reporter, failure)),
            Err(failure) = heartbeats.try_collect::<Vec<_>>() => Err(Stop::Failed(rank, failure)),
        }
    }

    async fn within_time(&self, work: impl Future<Output = Result<(), Stop>>) -> Result<(), Stop> {
        let Some(limit) = self.service.quota.time else { return work.await };
        let cause = format!("the query has run for longer than --max-run-time, which is {limit:?}");
        tokio::time::timeout(limit, work).await.map_err(|_| Stop::Refused(Refusal::Invalid(cause)))?
    }

    async fn send_rows(&self, executor: &Executor, has_sent: &mut bool) -> Result<(), Stop> {
        let pieces = executor.answer();
        let (rows, bytes) = (pieces.iter().map(|it| it.rows).sum(), pieces.iter().map(|it| it.bytes).sum::<u64>());
        if let Some(limit) = self.service.quota.output_bytes.filter(|&limit| bytes > limit) {
            let cause = format!("the query's rows take {bytes} bytes, and --max-run-output is {limit}");
            return Err(Stop::Refused(Refusal::Invalid(cause)));
        }
        let fetch = async |piece| executor.fetch_answer(piece).await.map_err(|fault| stop_for(piece.holder, fault));
        let mut fetched = pin!(stream::iter(pieces).map(fetch).buffered(PIECES_AHEAD));
        let mut head = Some(AnswerFrame::Head { rows, columns: self.columns.clone() });
        loop {
            let batches = fetched.try_next().await?;
            let is_end = batches.is_none();
            for frame in head.take().into_iter().chain(batches.into_iter().flatten().map(AnswerFrame::Rows)) {
                *has_sent = true;
                let gone = |_| Stop::Refused(Refusal::Unavailable("the client has gone".into()));
                self.client.send(frame).await.map_err(gone)?;
            }
            if is_end {
                return Ok(());
            }
        }
    }
}

/// Ends the epoch on every worker when it is dropped.
struct Epoch<'a> {
    service: &'a CoordinatorService,
    fence: Fence,
    called: &'a [Rank],
}

impl Drop for Epoch<'_> {
    fn drop(&mut self) {
        if let Some(executor) = self.service.executors.get(self.fence) {
            executor.stop(self.called, false);
        }
    }
}

/// Opens the only version, and returns once that is complete.
async fn compute(executor: &Arc<Executor>, loop_end: &LoopEnd) -> Result<(), Stop> {
    let (graph, start) = (&executor.plan.graph, &executor.start);
    let open = async {
        let (version, state) = loop_end.ledger.wait(|ledger| ledger.openable()).await;
        loop_end.batches.note_read(graph, version, &[], Vec::new());
        loop_end.ledger.update(|ledger| ledger.open(version, Some(Finish::Counted)));
        let open =
            Open { version, last: graph.iterations == 1, saving: Default::default(), state, work: Work::default() };
        if let Err(fault) = executor.open_version(open, vec![Work::default(); start.worker_group.len()]).await {
            loop_end.fault(start.coordinator, version, fault);
        }
        std::future::pending::<Infallible>().await
    };
    let settle_doubt = async {
        let (reporter, Doubt { input, error, probe }) = loop_end.first_doubt().await;
        let scope = start.definition.outage_scope();
        let fault = match inquire(executor.data_root(), &start.worker_group, &probe, scope).await {
            Verdict::Certain(error) => Fault::of_input(&input, &error),
            Verdict::Local | Verdict::OutOfSight => Fault::unreadable(&input, &error),
        };
        stop_for(reporter, fault)
    };
    tokio::select! {
        biased;
        ending = loop_end.ledger.wait(|ledger| Ledger::cut(ledger)?.ending) => match ending {
            Ending::Finished(_) => Ok(()),
            Ending::Failed(failure) => Err(refuse(failure.message_with_data())),
        },
        never = open => match never {},
        stop = settle_doubt => Err(stop),
    }
}

fn stop_for(reporter: Rank, fault: Fault) -> Stop {
    match fault {
        Fault::Invalid(error) | Fault::Evaluation(error) => {
            refuse(baton_protocol::failure::Failure::from(error).message_with_data())
        }
        Fault::RetryableFailure(failure) => Stop::Failed(reporter, failure),
        Fault::Doubt(doubt) => Stop::Failed(reporter, RetryableFailure::Unreadable(doubt.error.summary())),
    }
}

fn refuse(message: &str) -> Stop {
    Stop::Refused(Refusal::Invalid(message.trim_start_matches("iteration 1: ").into()))
}

fn in_words(worker_group: &[Member], reporter: Rank, failure: &RetryableFailure) -> String {
    let name = |rank: Rank| &worker_group.get(rank).unwrap_or(&worker_group[reporter]).name;
    match failure {
        RetryableFailure::Lost { worker, cause, .. } => format!("{} was lost: {cause}", name(*worker)),
        RetryableFailure::NoRoom(cause)
        | RetryableFailure::CannotSpill(cause)
        | RetryableFailure::Halted(cause)
        | RetryableFailure::OtherRelease(cause)
        | RetryableFailure::Unreadable(cause)
        | RetryableFailure::Local(cause) => format!("{}: {cause}", name(reporter)),
        RetryableFailure::OtherPlan => format!("{} has made another plan: is it of another release?", name(reporter)),
        RetryableFailure::DamagedSpill | RetryableFailure::DamagedCache => {
            format!("{} cannot read back rows from its disk", name(reporter))
        }
        _ => "a worker has left the query".into(),
    }
}
