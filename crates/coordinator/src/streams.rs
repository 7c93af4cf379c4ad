//! Streams: the inputs that have a batch of files for each version.

use std::{
    collections::{BTreeMap, VecDeque},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use baton_connectors::{File, InputError};
use baton_host::Turn;
use baton_inputs::{Arrival, Asking, DataRoot, InputScope, pin_batches};
use baton_plan::{Graph, Scope, Source};
use baton_protocol::{
    Digest, Rank, Version,
    batch_digests::BatchDigest,
    cuts::TopicCut,
    pause::Condition,
    reasons::{Code, Reason},
    record::RunRecord,
};
use baton_runtime::{Body, Executor, Fault, Piece, Work};
use baton_submission::Submission;
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    CoordinatorService,
    balance::{Job, Slack, balance},
    batch_log::BatchLog,
    lease::Lease,
    splits::{MAX_SPLIT_BYTES, MOST_SPLITS},
    unreadable,
    worker_group::reaches_second_machine,
};

/// After this the run's status says that it is the data root that is waited for, and not the batch's writer.
const SLOW_LISTING: Duration = Duration::from_secs(3);
/// How often the coordinator asks others about a batch that it does not see, in case its own mount is missing or stale.
const ASKING_GAP: Duration = Duration::from_millis(500);
/// For so long an epoch waits for machines to confirm a batch, before its run is paused.
const VOTE_PATIENCE: Duration = Duration::from_secs(2);
/// How many versions' batches are pinned ahead, if so many may be in flight.
const MOST_VERSIONS_AHEAD: u64 = 16;
/// No more versions open for each write of the run's record than are pinned ahead. So a quick loop also pins the small batches
/// that it will reach within this time, up to so many.
const LEAD_TIME: Duration = Duration::from_millis(100);
const MOST_LEAD: usize = 24;
/// With more versions than this in flight, workers do not read ahead, as the later versions are reading while the first
/// ends.
const MOST_IN_FLIGHT_TO_READ_AHEAD: u64 = 3;

/// What the coordinator knows of the batches of the versions in flight.
#[derive(Default)]
pub(crate) struct Batches {
    /// Those that are being pinned before their version can open. The sender is dropped if they have not arrived.
    early: Arc<Mutex<BTreeMap<Version, EarlyPin>>>,
    /// When the latest versions opened.
    openings: Mutex<VecDeque<Instant>>,
    digests: Mutex<BTreeMap<Version, Digest>>,
    by_input: Mutex<BTreeMap<Version, ByInput>>,
    pub log: Arc<BatchLog>,
    /// The batch that the next version waits for, if other machines have been asked and do not confirm it.
    pub absent: Mutex<Option<AbsentBatch>>,
}

/// What a version has read of each stream of files, and of each topic.
type ByInput = (Vec<BatchDigest>, Vec<TopicCut>);
type EarlyPin = oneshot::Receiver<Vec<Vec<File>>>;

#[derive(Clone)]
pub(crate) struct AbsentBatch {
    pub input: usize,
    pub version: Version,
    pub folder: String,
    /// If it has arrived, and too few machines confirm it: since when, and who is waited for.
    pub unconfirmed: Option<(Instant, Reason)>,
    /// Whether it is that of a Kafka topic, whose time has yet to come.
    pub is_of_topic: bool,
}

impl AbsentBatch {
    pub fn arrival(&self) -> Condition {
        Condition::Batch { input: self.input, version: self.version }
    }

    /// The pause, if machines have been too few for longer than one takes to restart. A pause lets any worker end the
    /// wait, which matters if it is the coordinator that is cut off from most.
    pub fn overdue_vote(self) -> Option<(Condition, Reason)> {
        let (_, reason) = self.unconfirmed.filter(|(since, _)| since.elapsed() >= VOTE_PATIENCE)?;
        Some((Condition::Vote { input: self.input, version: self.version }, reason))
    }
}

impl Batches {
    /// Notes that a version opens now, and gives how many others have within the [`LEAD_TIME`].
    fn note_opening(&self) -> u64 {
        let mut openings = self.openings.lock();
        openings.retain(|opened_at| opened_at.elapsed() < LEAD_TIME);
        openings.truncate(MOST_LEAD);
        openings.push_front(Instant::now());
        openings.len() as u64 - 1
    }

    /// Notes what a version reads, just before it opens.
    pub fn note_read(&self, graph: &Graph, version: Version, batches: &[Vec<File>], cuts: Vec<TopicCut>) {
        self.digests.lock().insert(version, digest_of(batches));
        let streams = streams_of_files(graph).into_iter().map(|stream| digest_of_stream(&batches[stream]));
        self.by_input.lock().insert(version, (streams.collect(), cuts));
    }

    /// That of a version that is being saved.
    pub fn take_by_input(&self, version: Version) -> ByInput {
        self.digests.lock().remove(&version);
        self.by_input.lock().remove(&version).expect("a version has its batches before it opens")
    }

    /// The digest of what an open version reads. It is saved with the digest of the version's rows, so a version that
    /// is computed again from another batch is found out, even if the difference has only reached a carried table.
    pub fn digest(&self, version: Version) -> Option<Digest> {
        self.digests.lock().get(&version).copied()
    }
}

/// The positions of the inputs whose batches arrive as files.
fn streams_of_files(graph: &Graph) -> Vec<usize> {
    let inputs = graph.inputs.iter().enumerate();
    inputs.filter(|(_, input)| input.is_stream_of_files()).map(|(position, _)| position).collect()
}

/// For each input, the files that this version reads. Only the coordinator pins them, so all workers agree.
/// Meanwhile `reason` says which batch is awaited.
pub(crate) async fn await_batches(
    executor: &Executor,
    lease: &Lease,
    submission: &Submission,
    known: &Batches,
    version: Version,
    reason: &Mutex<Option<Reason>>,
) -> Result<Vec<Vec<File>>, Fault> {
    let inputs = &executor.plan.graph.inputs;
    let mut batches = vec![Vec::new(); inputs.len()];
    let streams = streams_of_files(&executor.plan.graph);
    let mut awaited = streams.clone();
    let folder = |&input: &usize| submission.inputs[input].scope.path.replace("{iteration}", &version.to_string());
    let early = known.early.lock().remove(&version);
    let (is_replay, mut is_proposed) = (version <= lease.record().saved_version(), false);
    if version == 1 {
        awaited.iter().for_each(|&input| batches[input] = submission.inputs[input].files.clone());
        awaited.retain(|&input| submission.inputs[input].scope.is_provisional && lease.record().saved_version() == 0);
    } else if let Some(early) = early
        && let Ok(early) = explain_if_slow(early, folder(&awaited[0]), reason).await
    {
        (batches, awaited, is_proposed, *reason.lock()) = (early, Vec::new(), true, None);
    }
    let (mut ask_at, mut unconfirmed_since) = (Instant::now(), None);
    while !awaited.is_empty() {
        let is_due = Instant::now() >= ask_at || unconfirmed_since.is_some();
        let asking = if is_due { Asking::Always } else { Asking::OnceSeenHere };
        let (root, worker_group) = (executor.data_root(), &executor.start.worker_group);
        let scopes = Vec::from_iter(awaited.iter().map(|&input| scope_of(submission, input, version)));
        let pinning = async {
            match is_replay {
                true => lease.old_batches.pin(root, submission, worker_group, (&awaited, &scopes), version).await,
                false => pin_batches(root, worker_group, &scopes, version, asking).await,
            }
        };
        let listed = explain_if_slow(pinning, folder(&awaited[0]), reason).await;
        if asking == Asking::Always {
            ask_at = Instant::now() + ASKING_GAP;
        }
        let mut unconfirmed = None;
        for (input, files) in std::mem::take(&mut awaited).into_iter().zip(listed) {
            if let Err(error) = &files {
                unreadable::note_lack(lease, error.is_out_of_sight()).await;
            }
            match files.map_err(|error| Fault::of_input(&inputs[input].name, &error))? {
                Arrival::Pinned(files) if version == 1 => confirm(&batches[input], &files, folder(&input))
                    .map_err(|error| Fault::of_input(&inputs[input].name, &error))?,
                Arrival::Pinned(files) => batches[input] = files,
                Arrival::Awaited => awaited.push(input),
                Arrival::Unconfirmed(why) => {
                    awaited.insert(0, input);
                    unconfirmed = Some(Reason::new(Code::InputUnconfirmed, why));
                }
            }
        }
        unconfirmed_since = unconfirmed.as_ref().map(|_| unconfirmed_since.unwrap_or_else(Instant::now));
        let incomplete = awaited.first().map(|input| format!("waiting for _SUCCESS in {}", folder(input)));
        *reason.lock() = unconfirmed.clone().or(incomplete.map(|text| Reason::new(Code::AwaitingBatch, text)));
        if asking == Asking::Always || awaited.is_empty() {
            let unconfirmed = unconfirmed_since.zip(unconfirmed);
            *known.absent.lock() = awaited.first().map(|&input| AbsentBatch {
                input,
                version,
                folder: folder(&input),
                unconfirmed,
                is_of_topic: false,
            });
        }
        if !awaited.is_empty() {
            sleep(baton_connectors::poll_gap(&submission.definition.data)).await;
        }
    }
    let digest = digest_of(&batches);
    // The first batches are part of the submission, and those of a saved version are part of its history.
    if !streams.is_empty() && version > lease.record().saved_version().max(1) {
        if !is_proposed {
            known.log.propose(version, digest);
        }
        if lease.record().batches.get(&version).is_some_and(|earlier| *earlier != digest) {
            let how = match streams.len() {
                1 => "an earlier attempt at this iteration had other files there",
                _ => "an earlier attempt at this iteration had other files there, or in the batch of another stream",
            };
            let changed = InputError::Changed { path: folder(&streams[0]), offset: 0, how: how.into() };
            return Err(Fault::of_input(&inputs[streams[0]].name, &changed));
        }
        known.log.await_durable(version).await;
    }
    Ok(batches)
}

/// A first batch is only pinned again if it is provisional, and must then be pinned as it was: with all its columns.
fn scope_of(submission: &Submission, input: usize, version: Version) -> InputScope {
    let scope = submission.inputs[input].scope.clone();
    if version == 1 { InputScope { omitted: Vec::new(), ..scope } } else { scope }
}

/// The workflow has been checked against the `submitted` batch, so the run cannot go on with another.
fn confirm(submitted: &[File], voted: &[File], path: String) -> Result<(), InputError> {
    let how = "most machines see other files there than the few that were up at submission";
    let is_same = baton_connectors::identity(submitted) == baton_connectors::identity(voted);
    is_same.then_some(()).ok_or_else(|| InputError::Changed { path, offset: 0, how: how.into() })
}

/// Whether an epoch would now get past this batch, be it with its rows or with an error. What this worker alone cannot
/// see, another will. A run that waits for a new batch to be confirmed is told for whom.
pub(crate) async fn has_arrived(
    service: &CoordinatorService,
    record: &mut RunRecord,
    submission: &Submission,
    input: usize,
    version: Version,
    asking: Asking,
) -> bool {
    if let Some(topic) = &submission.definition.inputs[input].topic {
        return service.fleet.host.now_ms() as i64 >= topic.timetable.until_ms(version);
    }
    let root = root_of(service, record, submission);
    let scope = std::slice::from_ref(&submission.inputs[input].scope);
    match pin_batches(root, &[], scope, version, asking).await.remove(0) {
        Ok(Arrival::Pinned(_)) => true,
        Ok(Arrival::Unconfirmed(reason)) => {
            // A worker that is cut off would name all others.
            if version > record.saved_version() && reaches_second_machine(&service.fleet).await {
                record.pause_until(Condition::Vote { input, version }, Reason::new(Code::InputUnconfirmed, reason));
            }
            false
        }
        Ok(Arrival::Awaited) => false,
        Err(error) => !error.is_local(),
    }
}

/// The data root of a run that has no epoch.
pub(crate) fn root_of<'a>(
    service: &'a CoordinatorService,
    record: &RunRecord,
    submission: &'a Submission,
) -> DataRoot<'a> {
    let turn = Turn::brief(&record.facts.owner, &record.run.id);
    DataRoot { inputs: &service.inputs, name: &submission.definition.data, turn }
}

pub(crate) fn digest_of_stream(batch: &[File]) -> BatchDigest {
    let writes = Some(Digest(baton_connectors::identity_of_writes(batch)));
    BatchDigest { contents: Digest(baton_connectors::identity(batch)), writes }
}

pub(crate) fn digest_of(batches: &[Vec<File>]) -> Digest {
    Digest::of_parts(batches.iter().map(|files| baton_connectors::identity(files).to_le_bytes()))
}

async fn explain_if_slow<T>(pinning: impl Future<Output = T>, folder: String, reason: &Mutex<Option<Reason>>) -> T {
    let mut pinning = pin!(pinning);
    if let Ok(pinned) = timeout(SLOW_LISTING, &mut pinning).await {
        return pinned;
    }
    *reason.lock() = Some(Reason::new(Code::InputSlow, format!("the data root is slow to say what is in {folder}")));
    pinning.await
}

/// Now that `opened` is open, begins to pin the batches of the next few versions, side by side. So a version need not
/// wait for its own pins, or for those of the versions before it.
pub(crate) fn pin_ahead(
    executor: &Arc<Executor>,
    lease: &Lease,
    submission: &Submission,
    known: &Batches,
    opened: Version,
) {
    let graph = &executor.plan.graph;
    let streams = streams_of_files(graph);
    // A request to a bucket would hold a thread that an open version may want.
    if streams.is_empty() || baton_connectors::is_bucket(&submission.definition.data) {
        return;
    }
    // A replay that does without votes must not wait for these.
    if lease.old_batches.unconfirmed().is_some() {
        return;
    }
    let saved = lease.record().saved_version();
    let near = opened + graph.in_flight.min(MOST_VERSIONS_AHEAD);
    let lead = if opened < saved { 0 } else { known.note_opening().saturating_sub(graph.in_flight - 1) };
    let is_due = |version: &Version| *version <= graph.iterations && !known.early.lock().contains_key(version);
    // The lead grows by one with each version, so a stream that has caught up looks for few batches in vain.
    let far = (near + 1..=near + lead).filter(is_due).take(2);
    for version in Vec::from_iter((opened + 1..=near).filter(is_due).chain(far)) {
        let ((pinned, pinning), early) = (oneshot::channel(), known.early.clone());
        early.lock().insert(version, pinning);
        // Only a version that waits for `opened` gains by reading ahead. In a grid the coordinator has few links.
        let reads_ahead = version == opened + graph.in_flight
            && graph.in_flight <= MOST_IN_FLIGHT_TO_READ_AHEAD
            && !executor.has_grid();
        let scopes = Vec::from_iter(streams.iter().map(|&input| submission.inputs[input].scope.clone()));
        let (coordinator, streams, log) = (executor.clone(), streams.clone(), known.log.clone());
        let asking = match version {
            _ if version <= saved => Asking::Once,
            _ if version <= near => Asking::OnceSeenHere,
            _ => Asking::IfSmall,
        };
        executor.spawn(async move {
            let mut batches = vec![Vec::new(); coordinator.plan.graph.inputs.len()];
            let (root, worker_group) = (coordinator.data_root(), &coordinator.start.worker_group);
            let found = pin_batches(root, worker_group, &scopes, version, asking).await;
            for (input, batch) in streams.into_iter().zip(found) {
                let Ok(Arrival::Pinned(files)) = batch else {
                    // The next version to open looks again, so that batches which arrive together share one write.
                    early.lock().retain(|&other, _| other != version || asking == Asking::Once);
                    return;
                };
                batches[input] = files;
            }
            log.propose(version, digest_of(&batches));
            if reads_ahead {
                announce(&coordinator, version, &batches);
            }
            let _ = pinned.send(batches);
        });
    }
}

/// Tells the workers what a version will read once it opens.
fn announce(executor: &Arc<Executor>, version: Version, batches: &[Vec<File>]) {
    for (rank, work) in share_out_batches(executor, version, batches, None).into_iter().enumerate() {
        if !work.stages.is_empty() {
            executor.send(rank, Body::ReadAhead { version, work });
        }
    }
}

/// Each worker's splits of the streams' batches. A `sole_reader` gets them all.
pub(crate) fn share_out_batches(
    executor: &Executor,
    version: Version,
    batches: &[Vec<File>],
    sole_reader: Option<Rank>,
) -> Vec<Work> {
    let worker_group = &executor.start.worker_group;
    let threads: usize = worker_group.iter().map(|member| member.threads).sum();
    let mut capacities = executor.start.capacities.clone();
    capacities.rotate_left(version as usize % worker_group.len());
    let ranks = Vec::from_iter(0..worker_group.len());
    let mut work = vec![Work::default(); worker_group.len()];
    let least_bytes = batches.iter().flatten().map(|file| file.bytes).fold(0, u64::saturating_add) / MOST_SPLITS;
    for (id, stage) in executor.plan.stages.iter().enumerate().filter(|(_, stage)| stage.scope == Scope::EachVersion) {
        let Source::Inputs { inputs, .. } = &stage.source else { continue };
        assert!(inputs.iter().all(|&input| executor.plan.graph.inputs[input].is_stream), "fixed inputs are read once");
        let bytes: u64 = inputs.iter().flat_map(|&input| &batches[input]).map(|file| file.bytes).sum();
        let split_bytes = (bytes / threads as u64).clamp(executor.start.tuning.min_split_bytes / 4, MAX_SPLIT_BYTES);
        let splits_of = |&input: &usize| {
            baton_connectors::split(&batches[input], split_bytes.max(least_bytes))
                .into_iter()
                .map(move |split| (input, split))
        };
        let splits: Vec<_> = inputs.iter().flat_map(splits_of).collect();
        let jobs: Vec<_> = splits.iter().map(|(_, split)| Job { weight: split.bytes(), holders: Vec::new() }).collect();
        for ((input, split), rank) in splits.into_iter().zip(balance(&jobs, (&capacities, &ranks), Slack::SMALL)) {
            // The largest split goes to another worker in each version, so versions that overlap even each other out.
            let rank = sole_reader.unwrap_or((rank + version as usize) % worker_group.len());
            work[rank].stages.entry(id).or_default().push(Piece::Split(input, split));
        }
    }
    work
}
