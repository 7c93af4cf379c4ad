//! Loop End, and the back edge: as soon as a version of the state is made, it goes to every worker in an `Open`.
//!
//! This is all the control that an iteration needs. It waits for the catalog only briefly, to record a stream's batch,
//! and for saving only at the ledger's bound on unsaved versions.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use baton_connectors::File;
use baton_host::Shared;
use baton_inputs::{Doubt, Verdict, inquire};
use baton_plan::{Scope, Source, Stage, StageId};
use baton_protocol::{
    BEFORE_LOOP, Digest, Rank, Version,
    checkpoint::Head,
    failure::Failure,
    ledger::{Finish, Ledger},
    reasons::{Code, Reason},
    record::{RunRecord, Saved},
    saving::{Occasion, Saving},
    turns::awaiting_client,
    view::Phase,
};
use baton_runtime::{
    Executor, Fault, Feedback, Hindrance, LoopLedger, Open, Piece, RetryableFailure, Work, evaluate_until,
};
use baton_submission::Submission;
use bytes::Bytes;
use futures::future::join4;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    given::Replacements,
    hindrances::Hindrances,
    inherited_batches::ParentsDigests,
    lease::Lease,
    old_batches,
    streams::{Batches, await_batches, pin_ahead, share_out_batches},
    topics::{Opening, Topics},
    turns::Turns,
    unreadable,
    work_stealing::SplitPool,
    worker_group::{Shortage, one_machine},
};

const SAVED_POLL: Duration = Duration::from_millis(4);
/// So many states are kept for a rehearsal, if each takes no more than this.
const REHEARSED_STATES: usize = 8;
const REHEARSED_BYTES: usize = 1 << 20;

pub(crate) struct LoopEnd {
    pub ledger: Shared<LoopLedger>,
    pub split_pool: SplitPool,
    /// The workers that stop or drain, and since when that is known.
    pub leavers: Shared<BTreeMap<Rank, Instant>>,
    /// Those of the versions that were opened last, if a standby could rehearse them.
    pub newest_states: Mutex<VecDeque<(Version, Vec<Bytes>)>>,
    /// Whether the epoch's plan carries errors as values. Only then does a failed expression fail the run.
    pub(crate) tracks_errors: bool,
    pub batches: Batches,
    pub(crate) turns: Turns,
    /// Only the opening of versions uses these.
    topics: Mutex<Topics>,
    parents_digests: Mutex<ParentsDigests>,
    workers: usize,
    has_begun: Mutex<bool>,
    /// The first `in_flight` versions of the state, for as long as a `start` has yet to add to them.
    first_states: Mutex<Vec<(Version, Vec<Bytes>)>>,
    replacements: Mutex<Replacements>,
    /// Whether the epoch computes saved versions again. A reader's word that a file is missing does not make it so.
    is_replaying: Mutex<bool>,
    /// The newest checkpoint that it has then made.
    pub(crate) replayed: Mutex<Option<Saved>>,
    /// The version that cannot open, because it reads an input that is fixed anew.
    pub(crate) due_refresh: Shared<Option<Version>>,
    /// The epoch's first version, if that is one such. No version then reads what the epoch prepares.
    pub(crate) outdated_first: Mutex<Option<Version>>,
    /// Why that input cannot be read.
    pub(crate) unrefreshed: Mutex<Option<Reason>>,
    /// The first that was reported.
    retryable_failure: Shared<Option<(Rank, RetryableFailure)>>,
    /// The earliest version that needs a column which the plan left out, and who reported it.
    outgrown_at: Mutex<Option<(Version, Rank)>>,
    /// For each version, the first read that has failed and has not been looked into, and who reported it.
    doubts: Shared<BTreeMap<Version, (Rank, Doubt)>>,
    /// Why nothing can be saved, if that is so: for each worker that cannot store its files, and for the saver.
    obstacles: Mutex<BTreeMap<Option<Rank>, Reason>>,
    pub(crate) hindrances: Mutex<Hindrances>,
    pub(crate) shortage: Mutex<Option<Shortage>>,
    /// Why nothing could be saved, if too many disks have stalled.
    pub(crate) stalled_disks: Mutex<Option<Reason>>,
    /// The batch of a stream that the next version waits for.
    awaited: Mutex<Option<Reason>>,
}

impl LoopEnd {
    pub(crate) fn new(workers: usize, tracks_errors: bool) -> Self {
        let (split_pool, has_begun, is_replaying, retryable_failure, obstacles, awaited) = Default::default();
        Self {
            ledger: Shared::new(Ledger::new(workers, 1, 0, 0)),
            split_pool,
            leavers: Shared::default(),
            newest_states: Mutex::default(),
            outgrown_at: Mutex::default(),
            tracks_errors,
            batches: Batches::default(),
            turns: Turns::default(),
            topics: Mutex::default(),
            parents_digests: Mutex::default(),
            doubts: Shared::default(),
            workers,
            has_begun,
            first_states: Mutex::default(),
            replacements: Mutex::default(),
            is_replaying,
            replayed: Mutex::default(),
            due_refresh: Shared::default(),
            outdated_first: Mutex::default(),
            unrefreshed: Mutex::default(),
            retryable_failure,
            obstacles,
            hindrances: Mutex::default(),
            shortage: Mutex::default(),
            stalled_disks: Mutex::default(),
            awaited,
        }
    }

    /// Puts the checkpoint's states back on the back edge, and opens the work before the loop.
    pub(crate) fn begin(
        &self,
        executor: &Arc<Executor>,
        head: &Head,
        replacements: Replacements,
        (common, own): (Work, Vec<Work>),
    ) {
        let graph = &executor.plan.graph;
        self.ledger.update(|ledger| {
            *ledger = Ledger::new(self.workers, graph.in_flight, head.version, executor.budget_bytes());
        });
        let blank = || vec![vec![Bytes::new(); graph.state.len()]; graph.in_flight as usize];
        let states = if head.version == 0 { blank() } else { head.pending.clone() };
        *self.first_states.lock() = (head.version + 1..).zip(states).collect();
        *self.replacements.lock() = replacements;
        *self.topics.lock() = Topics::after(head);
        if head.version > 0 && head.new_tables.state.is_empty() {
            self.set_start_state(Vec::new());
        }
        *self.has_begun.lock() = true;
        executor.open_everywhere(
            &Open { version: BEFORE_LOOP, last: false, saving: Saving::Now, state: Vec::new(), work: common },
            own,
        );
    }

    pub(crate) fn has_begun(&self) -> bool {
        *self.has_begun.lock()
    }

    /// Whether the next version waits for a stream's batch, or for a client.
    pub(crate) fn waits_for_input(&self) -> bool {
        self.batches.absent.lock().is_some() || self.turns.awaited().is_some()
    }

    /// Opens one version after another, up to `stop_after` if that is given.
    pub(crate) async fn run(
        &self,
        executor: &Arc<Executor>,
        lease: &Lease,
        submission: &Submission,
        stop_after: Option<Version>,
    ) -> Infallible {
        *self.is_replaying.lock() = stop_after.is_some();
        let log_batches = async {
            // A replay opens only saved versions. If the lease is lost, its renewal ends the epoch.
            if stop_after.is_none() {
                self.batches.log.write(lease, |record| self.report(record)).await;
            }
        };
        join4(
            self.open_versions(executor, lease, submission, stop_after),
            self.go_back_to_save(executor, lease),
            self.settle_doubts(executor, lease, submission),
            log_batches,
        )
        .await
        .0
    }

    /// Waits for a read that has failed, and gives it with its reporter.
    pub(crate) async fn first_doubt(&self) -> (Rank, Doubt) {
        self.doubts.wait(|doubts| doubts.values().next().cloned()).await
    }

    /// Turns each failed read into the run's error or a retryable failure, as the other workers' tries at it show.
    async fn settle_doubts(&self, executor: &Executor, lease: &Lease, submission: &Submission) -> Infallible {
        loop {
            let first = |doubts: &mut BTreeMap<Version, (Rank, Doubt)>| {
                doubts.first_key_value().map(|(v, it)| (*v, it.clone()))
            };
            let (version, (reporter, Doubt { input, error, probe })) = self.doubts.wait(first).await;
            let scope = executor.start.definition.outage_scope();
            let verdict = inquire(executor.data_root(), &executor.start.worker_group, &probe, scope).await;
            unreadable::note_lack(lease, matches!(verdict, Verdict::OutOfSight)).await;
            let is_fixed = executor.plan.graph.inputs.iter().any(|it| it.name == input && !it.is_stream);
            if let Verdict::Certain(error) = &verdict
                && is_fixed
                && submission.has_stream()
            {
                return unreadable::await_original(lease, &input, error).await;
            }
            let fault = match verdict {
                Verdict::Certain(error) => Fault::of_input(&input, &error),
                Verdict::Local | Verdict::OutOfSight => Fault::unreadable(&input, &error),
            };
            self.fault(reporter, version, fault);
            self.doubts.update(|doubts| doubts.remove(&version));
        }
    }

    /// Ends the epoch if it cannot get past a version whose carried rows were put off. The workers no longer have those, so the
    /// next epoch computes them again, and saves them.
    async fn go_back_to_save(&self, executor: &Executor, lease: &Lease) {
        let stranded = |ledger: &mut Ledger<_, _>| {
            let stop = ledger.failed().into_iter().chain(self.outgrown_at.lock().map(|(at, _)| at)).min()?;
            stop.checked_sub(1).filter(|&version| ledger.is_put_off(version))
        };
        let version = self.ledger.wait(stranded).await;
        *lease.must_save.lock() = Some(version);
        self.fault(executor.start.coordinator, version, Fault::RetryableFailure(RetryableFailure::Regroup));
    }

    async fn open_versions(
        &self,
        executor: &Arc<Executor>,
        lease: &Lease,
        submission: &Submission,
        stop_after: Option<Version>,
    ) -> Infallible {
        let (record, mut began) = (lease.record(), None);
        let was_replanned = record.replans.changes().last().is_some_and(|it| it.epoch + 1 == record.epoch);
        let (is_retry, has_stream) = (record.epoch > 1 && !was_replanned, submission.has_stream());
        let has_client = submission.has_client();
        let stops = [stop_after, lease.stops_after, *lease.must_save.lock()];
        loop {
            let openable = |ledger: &mut Ledger<_, _>| {
                ledger.openable().filter(|(version, _)| stop_after.is_none_or(|last| *version <= last))
            };
            let (version, mut state) = self.ledger.wait(openable).await;
            // The run's first version is whole already.
            if has_client && version > record.forked_at() + 1 {
                self.turns.await_answer(lease, version - 1).await.apply(&mut state);
                self.replacements.lock().apply(version, &mut state);
                self.ledger.update(|ledger| ledger.replace_state(version, state.clone()));
            }
            let is_wanted_at_once =
                has_stream || (has_client && version > record.saved_version() && lease.stops_after.is_none());
            let must_save =
                is_wanted_at_once || stops.contains(&Some(version)) || submission.is_outdated_in(version + 1);
            let occasion =
                Occasion { age: began.get_or_insert_with(tokio::time::Instant::now).elapsed(), must_save, is_retry };
            if let Err(fault) = self.open(executor, lease, submission, (version, occasion), &state).await {
                if let Fault::RetryableFailure(RetryableFailure::Unreadable(_)) = fault {
                    executor.data_root().inputs.note_outage(&executor.start.definition.data);
                }
                self.fault(executor.start.coordinator, version, fault);
                return std::future::pending().await;
            }
        }
    }

    /// Opens no further version, and waits until those under way are saved, so that the next epoch has none to do
    /// again.
    pub(crate) async fn wind_down(&self, lease: &Lease) {
        let newest = self.ledger.update(Ledger::wind_down);
        while lease.record().saved_version() < newest {
            sleep(SAVED_POLL).await;
        }
    }

    /// Waits for a reason to end the epoch. A missing column is one only once all earlier versions are saved: the next
    /// plan reads more of the inputs, and if that is damaged, the run must fail in the same iteration every time.
    pub(crate) async fn retryable_failure(&self) -> (Rank, RetryableFailure) {
        let is_due =
            |ledger: &mut Ledger<_, _>| self.outgrown_at.lock().filter(|(at, _)| *at <= ledger.saved_through() + 1);
        tokio::select! {
            biased;
            first = self.retryable_failure.wait(|retryable_failure| retryable_failure.clone()) => first,
            (_, reporter) = self.ledger.wait(is_due) => (reporter, RetryableFailure::PrunedColumn),
        }
    }

    /// Notes why a worker cannot store its files, or that it can again. `None` stands for the saver.
    pub(crate) fn note_obstacle(&self, writer: Option<Rank>, obstacle: Option<Reason>) {
        let mut obstacles = self.obstacles.lock();
        match obstacle {
            Some(obstacle) => obstacles.insert(writer, obstacle),
            None => obstacles.remove(&writer),
        };
    }

    /// Those who have an obstacle. That of the log of batches counts as the saver's.
    pub(crate) fn obstructed(&self) -> Vec<Option<Rank>> {
        let mut obstacles = self.obstacles.lock().clone();
        obstacles.extend(self.batches.log.obstacle().map(|obstacle| (None, obstacle)));
        obstacles.into_keys().filter(|writer| writer.is_none_or(|rank| rank < self.workers)).collect()
    }

    /// Tells the user what the run is waiting for.
    pub(crate) fn report(&self, record: &mut RunRecord) {
        let (left_out, one_machine) = match self.shortage.lock().clone() {
            Some(Shortage::LeftOut(reason)) => (Some(reason), None),
            Some(Shortage::OneMachine) => (None, Some(one_machine())),
            None => (None, None),
        };
        let one_machine = one_machine.or(self.stalled_disks.lock().clone());
        let mut hindrance = self.hindrances.lock().worst(record.reached_version());
        let pause = hindrance.take_if(|it| it.is_pause).map(|it| it.reason).or(self.unrefreshed.lock().clone());
        let obstacle = self.obstacles.lock().values().next().cloned();
        match obstacle.or(one_machine).or(self.batches.log.obstacle()).or(pause).or(self.turns.obstacle()) {
            Some(obstacle) => record.report(Phase::Paused, Some(obstacle)),
            None => {
                let client = self.turns.awaited().filter(|&iteration| record.answers.newest() < iteration);
                let awaited = self.awaited.lock().clone().or(client.map(|iteration| awaiting_client(iteration, "")));
                let phase = if awaited.is_some() { Phase::Running } else { record.retry_status.phase() };
                let mut reason = hindrance.map(|it| it.reason).or(awaited).or(record.retry_status.reason());
                if *self.is_replaying.lock() {
                    let replay = "saved versions are out of reach, and are being computed again";
                    reason = Some(Reason::new(Code::VersionsOutOfReach, replay).and(reason));
                }
                let probation = "a worker crashed while it was at work, so it is being tried on one worker";
                let probation = record.suspicion.probation.as_ref().map(|_| Reason::new(Code::OnProbation, probation));
                let reason = match reason {
                    Some(reason) => Some(reason.and(probation.or(left_out))),
                    None => probation.or(left_out),
                };
                record.report(phase, reason);
            }
        }
    }

    /// Why this version is the last, if it is.
    async fn finish_in(
        &self,
        executor: &Arc<Executor>,
        version: Version,
        state: &[Bytes],
    ) -> Result<Option<Finish>, Fault> {
        let graph = &executor.plan.graph;
        let is_at_limit = version == graph.iterations;
        if graph.until.is_none() {
            return Ok(is_at_limit.then_some(Finish::Counted));
        }
        let is_true = version > graph.in_flight
            && match evaluate_until(executor, version, state).await {
                // The run ends here whatever `until` says, so its error reaches no result.
                Err(Fault::Invalid(_)) if is_at_limit => false,
                Err(Fault::Evaluation(_)) if is_at_limit && self.tracks_errors => false,
                outcome => outcome?,
            };
        Ok(if is_true { Some(Finish::Converged) } else { is_at_limit.then_some(Finish::Unconverged) })
    }

    async fn open(
        &self,
        executor: &Arc<Executor>,
        lease: &Lease,
        submission: &Submission,
        (version, occasion): (Version, Occasion),
        state: &[Bytes],
    ) -> Result<(), Fault> {
        let graph = &executor.plan.graph;
        let finish = self.finish_in(executor, version, state).await?;
        let (known, reason) = (&self.batches, &self.awaited);
        // A scratch run needs no batches that it does not read, and they may be long gone.
        let scans = |stage: &Stage| stage.scope == Scope::EachVersion && matches!(stage.source, Source::Inputs { .. });
        let needs_batches = lease.stops_after.is_none() || executor.plan.stages.iter().any(scans);
        let (mut batches, mut cuts) = (vec![Vec::new(); graph.inputs.len()], Vec::new());
        if needs_batches {
            let opening = Opening { graph, lease, submission, known, reason, version };
            batches = await_batches(executor, lease, submission, known, version, reason).await?;
            let mut topics = std::mem::take(&mut *self.topics.lock());
            cuts = topics.cut(&opening, &mut batches).await?;
            *self.topics.lock() = topics;
            let mut digests = std::mem::take(&mut *self.parents_digests.lock());
            digests.check(&opening, &batches).await?;
            *self.parents_digests.lock() = digests;
        }
        // Only now, so that the input is no older than the batch.
        if submission.is_outdated_in(version) {
            self.due_refresh.update(|due| *due = Some(version));
            return std::future::pending().await;
        }
        known.note_read(graph, version, &batches, cuts);
        lease.real_places.lock().add(batches.iter().flatten().filter_map(File::real_place));
        // A scratch run ends here, but for its workers the iteration is what it was in its parent.
        let (last, finish) =
            (finish.is_some(), finish.or((lease.stops_after == Some(version)).then_some(Finish::Counted)));
        let saving = self.ledger.update(|ledger| {
            let saving = ledger.order_saving(occasion);
            ledger.open(version, finish);
            ledger.count_state(version, state.iter().map(Bytes::len).sum());
            saving
        });
        if executor.rehearsed_stages().next().is_some()
            && state.iter().map(Bytes::len).sum::<usize>() <= REHEARSED_BYTES
        {
            let mut newest = self.newest_states.lock();
            newest.push_back((version, state.to_vec()));
            if newest.len() > REHEARSED_STATES {
                newest.pop_front();
            }
        }
        let open = Open { version, last, saving, state: state.to_vec(), work: Work::default() };
        let sole_reader =
            old_batches::are_read_alone(lease, &executor.start.worker_group).then_some(executor.start.coordinator);
        executor.open_version(open, share_out_batches(executor, version, &batches, sole_reader)).await?;
        if needs_batches && finish.is_none() {
            pin_ahead(executor, lease, submission, &self.batches, version);
        }
        Ok(())
    }
}

impl Feedback for LoopEnd {
    fn ledger(&self) -> &Shared<LoopLedger> {
        &self.ledger
    }

    fn set_start_state(&self, started: Vec<Bytes>) {
        let states = std::mem::take(&mut *self.first_states.lock());
        for (version, mut state) in states {
            let new_tables = state.iter_mut().zip(&started).filter(|(table, _)| table.is_empty());
            new_tables.for_each(|(table, rows)| *table = rows.clone());
            self.set_state(version, state);
        }
    }

    /// Every version of the state passes here before any `Open` or `next` has it. So no operator sees an amendment early or late.
    fn set_state(&self, version: Version, mut state: Vec<Bytes>) {
        self.replacements.lock().apply(version, &mut state);
        self.ledger.update(|ledger| ledger.set_state(version, state));
    }

    fn take_input_digest(&self, version: Version) -> Digest {
        self.batches.digest(version).expect("a version has its batches before it opens")
    }

    fn take_split(&self, stage: StageId, wave: usize, rank: Rank) -> Option<Piece> {
        self.hindrances.lock().note_reading();
        self.split_pool.take(stage, wave, rank)
    }

    fn obstacle(&self, reporter: Rank, obstacle: Option<Reason>) {
        self.note_obstacle(Some(reporter), obstacle);
    }

    fn hindrance(&self, reporter: Rank, hindrance: Option<Hindrance>) {
        self.hindrances.lock().note(reporter, hindrance);
    }

    fn notice(&self, leaver: Rank) {
        self.leavers.update(|leavers| _ = leavers.entry(leaver).or_insert_with(Instant::now));
    }

    fn fault(&self, reporter: Rank, version: Version, fault: Fault) {
        let outdated_first = self.outdated_first.lock().filter(|_| version == BEFORE_LOOP);
        match fault {
            Fault::Evaluation(_) | Fault::Invalid(_) | Fault::Doubt(_) if outdated_first.is_some() => {
                self.due_refresh.update(|due| *due = outdated_first)
            }
            Fault::Evaluation(cause) if self.tracks_errors => self.fault(reporter, version, Fault::Invalid(cause)),
            Fault::Evaluation(_) => {
                self.fault(reporter, version, Fault::RetryableFailure(RetryableFailure::UntrackedError))
            }
            Fault::Invalid(error) => {
                let failure = Failure::from(error);
                let failure = if version == BEFORE_LOOP { failure } else { failure.in_iteration(version) };
                self.ledger.update(|ledger| ledger.fail(version, failure));
            }
            Fault::RetryableFailure(RetryableFailure::PrunedColumn) => self.ledger.update(|ledger| {
                ledger.wind_down();
                let (mut earliest, reported) = (self.outgrown_at.lock(), (version, reporter.min(self.workers - 1)));
                *earliest = Some(earliest.map_or(reported, |earliest| earliest.min(reported)));
            }),
            Fault::Doubt(doubt) => self.doubts.update(|doubts| {
                doubts.entry(version).or_insert((reporter, *doubt));
            }),
            Fault::RetryableFailure(retryable_failure) => self.retryable_failure.update(|first| {
                first.get_or_insert((reporter.min(self.workers - 1), retryable_failure));
            }),
        }
    }
}
