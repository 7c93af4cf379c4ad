//! One epoch, as the coordinator sees it: it starts the worker group from the last checkpoint, runs Loop End and the
//! saver, and watches for whatever ends the epoch.

use std::{convert::Infallible, sync::Arc, time::Duration};

use baton_protocol::{
    Rank,
    checkpoint::Head,
    copies::Member,
    reasons::{Code, Reason},
    record::RunRecord,
};
use baton_runtime::{CrashScope, RetryableFailure, USUAL_STAY};
use baton_submission::Submission;
use tokio::time::{Instant, sleep};

use crate::{
    custody::Custody,
    given::lacks_file,
    given::{Replacements, amendments_of, first_checkpoint},
    handover,
    lease::{Deposed, Lease, RENEWAL_GAP},
    loop_end::LoopEnd,
    obstacles, old_batches, preparation, probation, progress, refresh, replan,
    replay::{Replay, checkpoint_of, load_head},
    retention::Retention,
    saver::Saver,
    splits::Recovery,
    stalled_disks,
    start::{self, Setting},
    streams::AbsentBatch,
    target::{Course, Steering},
    unreadable,
    worker_group::{Blocklist, Gathered, Shortage},
    yielding::{self, Wait},
};

/// How often a lost file is looked for again.
const REVIEW_GAP: Duration = Duration::from_secs(1);
/// The feature level from which workers know [`Body::Interrupt`](baton_runtime::Body::Interrupt).
const INTERRUPT_LEVEL: u16 = 16;

pub(crate) enum Outcome {
    /// The run has ended, or is no longer this worker's to coordinate.
    Done,
    /// What this worker of the worker group has reported.
    RetryableFailure(Rank, RetryableFailure),
}

impl From<Deposed> for Outcome {
    fn from(_: Deposed) -> Self {
        Self::Done
    }
}

/// What an epoch goes on from.
struct Beginning {
    head: Head,
    replay: Option<Replay>,
    replacements: Replacements,
    /// In a replay, it may be an earlier one than the run's newest.
    submission: Arc<Submission>,
}

struct Coordinating<'a> {
    lease: &'a Lease,
    submission: &'a Submission,
    worker_group: &'a [Member],
    rank: Rank,
    loop_end: Arc<LoopEnd>,
    crash_scope: CrashScope,
}

pub(crate) async fn run(
    lease: &Lease,
    submission: &Submission,
    gathered: &Gathered,
    blocklist: &Blocklist,
    course: &Course,
    crash_scope: CrashScope,
    lack_of_disks: Option<Reason>,
) -> Outcome {
    let Gathered { ref worker_group, needs_another_coordinator, .. } = *gathered;
    let rank = start::own_rank(&lease.service, worker_group);
    if needs_another_coordinator {
        return Outcome::RetryableFailure(rank, RetryableFailure::Unreadable("the data root does not answer".into()));
    }
    let tracks_errors = lease.record().tracks_errors || lease.service.tuning.always_tracks_errors;
    let loop_end = Arc::new(LoopEnd::new(worker_group.len(), tracks_errors));
    let coordinating = Coordinating { lease, submission, worker_group, rank, loop_end, crash_scope };
    *coordinating.loop_end.shortage.lock() = gathered.left_out.clone().map(Shortage::LeftOut);
    *coordinating.loop_end.stalled_disks.lock() = lack_of_disks;
    gathered.leavers.iter().for_each(|&leaver| baton_runtime::Feedback::notice(&*coordinating.loop_end, leaver));
    let heartbeats = start::heartbeats(lease, (worker_group, lease.fence), || coordinating.loop_end.has_begun());
    let outcome = tokio::select! {
        biased;
        Err(outcome) = Box::pin(coordinating.work(blocklist, course)) => outcome,
        (reporter, retryable_failure) = coordinating.loop_end.retryable_failure() => Outcome::RetryableFailure(reporter, retryable_failure),
        retryable_failure = heartbeats => Outcome::RetryableFailure(rank, retryable_failure),
        never = stalled_disks::watch(lease, &coordinating.loop_end, worker_group) => match never {},
        (writer, cause) = obstacles::find_outreached(&lease.service.fleet, worker_group, rank, &coordinating.loop_end) => Outcome::RetryableFailure(writer, cause),
        Err(outcome) = coordinating.renew() => outcome,
        () = yielding::take_turns(lease, &coordinating.loop_end) => Outcome::Done,
    };
    let executor = lease.service.executors.get(lease.fence);
    if let Some(executor) = executor {
        if matches!(&outcome, Outcome::RetryableFailure(_, RetryableFailure::OtherPlan)) {
            let _ = lease.renewed_during(blocklist.other_plans.find(&lease.service.fleet, &executor)).await;
        }
        // After any other failure the run may pause, or need the room for another plan.
        use RetryableFailure::{Lost, Regroup, Unreadable};
        let goes_on = matches!(outcome, Outcome::RetryableFailure(_, Lost { .. } | Regroup | Unreadable(_)));
        start::stop(&lease.service, &executor, goes_on && lease.service.membership.feature_level() >= INTERRUPT_LEVEL);
        if let Outcome::RetryableFailure(_, cause) = &outcome
            && coordinating.loop_end.has_begun()
        {
            course.note_end(&executor, &coordinating.loop_end, cause);
        }
    }
    outcome
}

impl Coordinating<'_> {
    async fn work(&self, blocklist: &Blocklist, course: &Course) -> Result<Infallible, Outcome> {
        let (service, record) = (&self.lease.service, self.lease.record());
        let Beginning { head, replay, replacements, submission } = self.await_beginning(&record).await;
        let (submission, is_newest) = (&*submission, submission.refreshed_for == self.submission.refreshed_for);
        let lost = replay.as_ref().map(|replay| replay.missing.file);
        if lost != record.missing {
            self.lease.write(|record| record.set_missing(lost)).await?;
        }
        if lost.is_none() && record.is_stopped() {
            self.lease.write(|record| record.coordinator = None).await?;
            return Err(Outcome::Done);
        }

        let crash_scope = &self.crash_scope;
        let setting = Setting { lease: self.lease, submission, is_newest, head: &head, blocklist, crash_scope };
        let (start, began) = (setting.describe(&record, self.worker_group), Instant::now());
        let joined = start::join_all(service, start, self.loop_end.clone()).await;
        let (executor, mut holdings) =
            joined.map_err(|(reporter, cause)| Outcome::RetryableFailure(reporter, cause))?;
        let (start_time, split_pool) = (began.elapsed(), &self.loop_end.split_pool);
        let (keepers, evens_out) = course.for_recovery();
        let (evens_out, is_hurried) = (evens_out || executor.start.is_tight, record.fruitless_epochs() > 2);
        if record.epoch > 1 {
            handover::bring_shards(&service.fleet, &executor, &mut holdings).await;
        }
        let custody = &Custody::of(&executor.plan, &holdings);
        let recovery = Recovery { keepers: &keepers, evens_out, is_hurried, awaited: &Default::default() };
        let recovery = (record.epoch > 1).then_some(recovery);
        let capacities = course.capacities(&executor, &holdings, &service.executors.slow_workers);
        let work = preparation::share_out(&executor, submission, (holdings, &capacities), &head, recovery, split_pool);
        handover::copy_ahead(&service.fleet, &executor, split_pool.to_copy()).await;
        if record.epoch > 1 {
            let (sharing_time, (splits, most_splits_each)) = (began.elapsed() - start_time, split_pool.to_read());
            let (run, epoch) = (&record.run.id, record.epoch);
            tracing::info!(
                run,
                epoch,
                ?start_time,
                ?sharing_time,
                splits,
                most_splits_each,
                lost_bytes = split_pool.unread_bytes(),
                scanned_bytes = split_pool.scanned_bytes(),
                "what was lost is read again"
            );
        }
        // What is computed again stops at the saved version, where it must match what clients may have seen.
        let stop_after = replay.as_ref().map(|replay| replay.saved.head.version);
        *self.loop_end.outdated_first.lock() = Some(head.version + 1).filter(|&first| submission.is_outdated_in(first));
        self.loop_end.begin(&executor, &head, replacements, work);
        let steering = Steering { setting, executor: &executor, loop_end: &self.loop_end, course, custody, start_time };
        let has_stream = submission.has_stream();
        let asks_client = submission.has_client() && lost.is_none() && self.lease.stops_after.is_none();
        let retained_versions = executor.plan.graph.retained_versions.filter(|_| self.lease.stops_after.is_none());
        let retention = Retention::new(retained_versions, &head);
        let planned_until =
            executor.plan.graph.iterations.min(submission.lasts_until(head.version + 1).unwrap_or(u64::MAX));
        let is_on_probation = record.suspicion.probation.is_some();
        tokio::select! {
            biased;
            ended = Saver::new(self.lease, &self.loop_end, head.clone(), replay.as_ref(), &retention, has_stream).run(asks_client) => ended?,
            never = self.loop_end.run(&executor, self.lease, submission, stop_after) => match never {},
            never = progress::report(self.lease, &self.loop_end, &executor) => match never {},
            reviewed = self.review(replay.as_ref()) => reviewed?,
            given = old_batches::take_turns(self.lease, &self.loop_end, submission), if lost.is_some() => given?,
            refreshed = refresh::run(self.lease, &self.loop_end, &retention) => refreshed?,
            retained = retention.run(self.lease), if lost.is_none() => retained?,
            served = probation::serve(self.lease), if is_on_probation => served?,
            () = Box::pin(steering.run()), if !is_on_probation => {}
            planned = replan::improve(self.lease, &self.loop_end, &executor, planned_until), if lost.is_none() => planned?,
        }
        let is_still_led = self.lease.record().is_coordinated_under(self.lease.fence);
        Err(if is_still_led { Outcome::RetryableFailure(self.rank, RetryableFailure::Regroup) } else { Outcome::Done })
    }

    async fn await_beginning(&self, record: &RunRecord) -> Beginning {
        loop {
            let found = self.beginning(record).await;
            self.loop_end.note_obstacle(None, found.as_ref().err().cloned());
            if let Ok(beginning) = found {
                return beginning;
            }
            sleep(REVIEW_GAP).await;
            let _ = self.lease.service.fleet.refresh().await;
        }
    }

    async fn beginning(&self, record: &RunRecord) -> Result<Beginning, Reason> {
        let (service, store) = (&self.lease.service, &self.lease.service.store);
        let explain = |missing| lacks_file("an amendment, or its oldest checkpoint, is", &missing);
        let replayed = self.lease.replayed.lock().take().or(record.replayed);
        let (head, replay) = match (record.saved, checkpoint_of(store, record).await) {
            (Some(_), Ok(head)) => (head, None),
            (saved, found) => {
                let (head, from) = match replayed {
                    Some(replayed) if let Ok(head) = load_head(store, record, replayed.head).await => {
                        (head, Some(replayed))
                    }
                    _ => (first_checkpoint(store, record, self.submission).await.map_err(explain)?, record.oldest),
                };
                let is_resumed = record.replayed.is_some() && from == record.replayed;
                let history = from.map(|from| from.history).unwrap_or_default();
                (head, saved.zip(found.err()).map(|(saved, missing)| Replay { saved, missing, history, is_resumed }))
            }
        };
        let amendments = amendments_of(store, record).await.map_err(explain)?;
        let replacements = Replacements::load(store, record, &amendments, head.version).await.map_err(explain)?;
        let submission = service.submission_at(record, head.version + 1).await?;
        Ok(Beginning { head, replay, replacements, submission })
    }

    async fn renew(&self) -> Result<Infallible, Outcome> {
        let service = &self.lease.service;
        let began = Instant::now();
        loop {
            let sequence = self.lease.record().sequence;
            sleep(RENEWAL_GAP).await;
            // The coordinator's executor ends itself if its link to itself breaks, and is ended by a newer epoch.
            let must_leave = match service.executors.get(self.lease.fence) {
                Some(executor) => {
                    executor.give_notice();
                    executor.must_leave()
                }
                None if self.loop_end.has_begun() => true,
                None => {
                    service.fleet.is_draining()
                        && (matches!(self.wait(), Wait::Mending) || began.elapsed() > USUAL_STAY)
                }
            };
            if must_leave {
                return Err(Outcome::RetryableFailure(self.rank, RetryableFailure::Regroup));
            }
            if let Some((vote, reason)) = self.wait().batch().and_then(AbsentBatch::overdue_vote)
                && self.lease.record().missing.is_none()
            {
                self.lease.write(|record| record.pause_until(vote.clone(), reason.clone())).await?;
                return Err(Outcome::Done);
            }
            // A scratch run reads what was complete once, so no writer is about to finish it.
            if let Some(batch) =
                self.wait().batch().filter(|it| self.lease.stops_after.is_some() && it.unconfirmed.is_none())
            {
                let reason =
                    Reason::new(Code::AwaitingBatch, format!("the batch in {} is no longer there", batch.folder));
                self.lease.write(|record| record.pause_until(batch.arrival(), reason.clone())).await?;
                return Err(Outcome::Done);
            }
            if began.elapsed() > unreadable::INPUT_FOUND_AFTER {
                unreadable::note_lack(self.lease, false).await;
            }
            if self.lease.record().sequence == sequence {
                self.lease.write(|record| self.loop_end.report(record)).await?;
            }
            let next = self.lease.record().reached_version() + 1;
            if self.lease.is_outdated(self.loop_end.ledger.peek(|ledger| ledger.newest_read_by(next))).await {
                return Err(Outcome::RetryableFailure(self.rank, RetryableFailure::Regroup));
            }
        }
    }

    fn wait(&self) -> Wait {
        Wait::of(self.lease, &self.loop_end)
    }

    /// Returns when a file of the checkpoint has gone missing, or has been found again; or when the `replay` lacks a
    /// batch. That was complete once, so no writer is about to finish it.
    async fn review(&self, replay: Option<&Replay>) -> Result<(), Deposed> {
        let (service, mut missed_at) = (&self.lease.service, None);
        loop {
            sleep(REVIEW_GAP).await;
            let record = self.lease.record();
            if record.missing.is_some() {
                let missing = checkpoint_of(&service.store, &record).await.err();
                let since = *missed_at.get_or_insert_with(Instant::now);
                if missing.as_ref().is_some_and(|missing| missing.is_worth_awaiting(since)) {
                    continue;
                }
                let is_whole = missing.is_none();
                if is_whole {
                    missed_at = None;
                    self.lease.write(|record| record.set_missing(None)).await?;
                }
                if is_whole == replay.is_some() {
                    return Ok(());
                }
            }
            let absent = self.loop_end.batches.absent.lock().clone();
            if let Some((replay, batch)) = replay.zip(absent) {
                let error =
                    Reason::new(Code::AwaitingBatch, format!("the batch in {} is no longer there", batch.folder));
                return self.lease.write(|record| replay.give_up(record, batch.arrival(), &error)).await;
            }
        }
    }
}
