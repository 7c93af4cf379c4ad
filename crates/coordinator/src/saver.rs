//! Saves complete versions: first their files on two machines, then one fenced write to the run's record.
//!
//! One checkpoint is under way at a time, and takes all the versions that are complete by then. So a slow disk or
//! catalog makes checkpoints larger, and not the loop slower.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use baton_cluster::run_errors;
use baton_host::{MANY_BYTES, Turn};
use baton_protocol::{
    Digest, Version,
    batch_digests::FailedBatches,
    checkpoint::{
        CarriedBatch, CarriedRows, FileName, GROUP_WITH_CUTS, Head, NewTables, Retained, Segment, VersionOutput, pack,
    },
    codec::worth_sharing,
    ledger::{Cut, Ending, Ledger},
    reasons::Reason,
    record::{RunRecord, Saved},
    stored,
};
use baton_store::NotDurable;
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    contents::Contents,
    durability::Durability,
    lease::{Deposed, Lease},
    loop_end::LoopEnd,
    replay::Replay,
    retention::Retention,
};

/// The least time between checkpoints, but for the last. It keeps a quick run to a few catalog writes a second.
/// A run begins with one such gap, so one that ends within it has one checkpoint, which waits for no other.
const CHECKPOINT_GAP: Duration = Duration::from_millis(50);
/// With many runs at once it is this much for each, so that all together save no more than 200 times a second.
const CHECKPOINT_GAP_PER_RUN: Duration = Duration::from_millis(5);
/// A checkpoint costs the fleet as much as a tiny run does, and outranks every run. So as an epoch ages, the gap grows to
/// this part of its age, up to nearly that between the lease's own writes. A stream's rows are wanted at once.
const AGE_DIVISOR: u32 = 8;
const LONGEST_GAP: Duration = Duration::from_millis(300);
const RETRY: Duration = Duration::from_millis(500);
/// A last segment that fills less than this part of a file is replaced by a longer one, so that a long run has few.
const SMALL_SEGMENT_DIVISOR: usize = 64;
const FILES_AT_ONCE: usize = 8;
/// Fewer, if they would take more than this part of the worker's memory. Each is copied on its way to another machine.
const WRITING_DIVISOR: u64 = 16;
const FAILED_BATCHES_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Saver<'a> {
    lease: &'a Lease,
    loop_end: &'a LoopEnd,
    file_bytes: usize,
    group: usize,
    has_stream: bool,
    head: Head,
    history: Digest,
    /// The output of the head's versions, as it counts towards the quota. It means nothing in a replay.
    output_bytes: u64,
    /// The versions of the head's last segment, while it is small.
    tail: Vec<VersionOutput>,
    /// Set if saved versions are being computed again.
    replay: Option<&'a Replay>,
    retention: &'a Retention,
    /// What the head names, and is not durable yet.
    unwritten: Vec<(FileName, Contents)>,
    durability: Durability<'a>,
    began: Instant,
}

impl<'a> Saver<'a> {
    pub fn new(
        lease: &'a Lease,
        loop_end: &'a LoopEnd,
        head: Head,
        replay: Option<&'a Replay>,
        retention: &'a Retention,
        has_stream: bool,
    ) -> Self {
        let history = replay.map(|it| it.history).or(lease.record().saved.map(|it| it.history)).unwrap_or_default();
        let file_bytes = lease.service.tuning.file_bytes;
        let output_bytes = lease.record().usage.output_bytes;
        Self {
            durability: Durability::new(lease, loop_end, &head),
            lease,
            loop_end,
            file_bytes,
            group: if lease.record().facts.timetable.is_some() { GROUP_WITH_CUTS } else { 0 },
            has_stream,
            head,
            history,
            output_bytes,
            tail: Vec::new(),
            replay,
            retention,
            unwritten: Vec::new(),
            began: Instant::now(),
        }
    }

    /// Returns when the run has ended, what was lost has been saved again, or a file of the checkpoint is out of reach.
    /// If the loop `waits_for_saving`, there is no gap between checkpoints.
    pub async fn run(mut self, waits_for_saving: bool) -> Result<(), Deposed> {
        let ledger = &self.loop_end.ledger;
        if self.lease.record().saved.is_none() && !waits_for_saving {
            let _ = timeout(CHECKPOINT_GAP, ledger.until(Ledger::is_ending)).await;
        }
        let mut overtaken = None;
        loop {
            let cut = ledger.wait(Ledger::cut).await;
            if !cut.versions.is_empty() {
                self.lease.reservation.note_prepared();
            }
            let ending = cut.ending.clone();
            let saved = if cut.versions.is_empty() { overtaken.take() } else { Some(self.write(cut).await) };
            if let Some(replay) = self.replay {
                if ending.is_some() || self.head.version == replay.saved.head.version {
                    let unconfirmed = self.lease.old_batches.unconfirmed();
                    let end = |record: &mut RunRecord| replay.end(record, saved, ending.as_ref(), unconfirmed.as_ref());
                    return self.record(saved, ending.as_ref(), end).await.map(drop);
                }
                self.note_replayed(saved).await?;
            } else if ending.is_none() && !self.confirm_last_commit().await {
                overtaken = saved;
                continue;
            } else if !self.commit(saved, ending.as_ref()).await? || ending.is_some() {
                return Ok(());
            }
            ledger.update(Ledger::saved);
            if waits_for_saving {
                continue;
            }
            let gap = CHECKPOINT_GAP.max(CHECKPOINT_GAP_PER_RUN * self.lease.reservation.admitted() as u32);
            let _ = timeout(gap, ledger.until(Ledger::is_ending)).await;
            if let Some(more) =
                LONGEST_GAP.min(self.began.elapsed() / AGE_DIVISOR).checked_sub(gap).filter(|_| !self.has_stream)
            {
                let _ = timeout(more, ledger.until(Ledger::wants_saving)).await;
            }
        }
    }

    /// Any later epoch goes on from this checkpoint of a replay, unless a batch was read that another machine may have otherwise.
    async fn note_replayed(&self, saved: Option<Saved>) -> Result<(), Deposed> {
        *self.loop_end.replayed.lock() = saved;
        if saved.is_none() || self.lease.old_batches.unconfirmed().is_some() {
            return Ok(());
        }
        let change = |record: &mut RunRecord| {
            record.replayed = saved;
            self.loop_end.report(record);
        };
        self.lease.write(change).await.inspect(|()| self.trace("replayed", self.lease.record().base_version() + 1))
    }

    /// Comes between two commits, so that a run whose versions cannot be released pauses, or moves to a worker that can release
    /// them. That takes a dozen round trips, and one that ends has nothing left to pause. So this gives `false` as soon as the
    /// loop has ended, unless it has met an obstacle, and the last commit then stands for both.
    async fn confirm_last_commit(&self) -> bool {
        let is_obstructed = AtomicBool::new(false);
        let note = |obstacle: Option<Reason>| {
            is_obstructed.fetch_or(obstacle.is_some(), Relaxed);
            self.loop_end.note_obstacle(None, obstacle);
        };
        let is_over = |ledger: &Ledger<_, _>| ledger.is_ending() && !self.has_stream && !is_obstructed.load(Relaxed);
        tokio::select! {
            biased;
            () = self.loop_end.ledger.until(is_over) => false,
            () = self.lease.confirm(note) => true,
        }
    }

    /// Gives whether it could.
    async fn commit(&mut self, saved: Option<Saved>, ending: Option<&Ending>) -> Result<bool, Deposed> {
        let before = self.lease.record().saved_version();
        let Lease { service, run, epoch, .. } = self.lease;
        let error_file = match ending {
            Some(Ending::Failed(failure)) => Some(
                run_errors::save(&service.fleet.host, &service.store, run, *epoch, self.head.version + 1, failure)
                    .await,
            ),
            _ => None,
        };
        let failed_batches =
            if self.has_stream && error_file.is_some() { self.save_failed_batches().await } else { None };
        let (output_bytes, loop_end) = (self.output_bytes, self.loop_end);
        let change = |record: &mut RunRecord| {
            if !record.is_stopped() {
                record.error_file = error_file;
            }
            saved.into_iter().for_each(|saved| record.commit(saved));
            record.usage.output_bytes = output_bytes;
            loop_end.report(record);
            ending.into_iter().for_each(|ending| record.end(ending.clone()));
            record.batches.extend(failed_batches);
        };
        let is_committed = self.record(saved, ending, change).await?;
        if is_committed {
            self.retention.note_committed(&self.head);
            self.trace("committed", before + 1);
        }
        Ok(is_committed)
    }

    /// Gives the next version and the digest of its [`FailedBatches`]. Only previews need those, so the run fails without them too.
    async fn save_failed_batches(&self) -> Option<(Version, Digest)> {
        let (version, batches) = (self.head.version + 1, &self.loop_end.batches);
        let contents =
            stored::encode(&FailedBatches { all: batches.digest(version)?, streams: batches.take_by_input(version).0 });
        let digest = Digest::of(&contents);
        let saving = self.lease.service.store.put(&self.lease.run, FileName::irreplaceable(digest), contents);
        let shortfall = timeout(FAILED_BATCHES_TIMEOUT, saving).await.ok()?.err();
        // One copy will do, as repair makes the others.
        shortfall.is_none_or(|it| it.machines > 0).then_some((version, digest))
    }

    /// Makes the `change` that names `saved`, and gives whether it could. If no copy of one of the files is in reach,
    /// the next epoch must compute it again. So it must if a state that has been read is amended.
    async fn record(
        &mut self,
        saved: Option<Saved>,
        ending: Option<&Ending>,
        change: impl Fn(&mut RunRecord),
    ) -> Result<bool, Deposed> {
        // An error is that of the next iteration.
        let iteration = self.head.version + Version::from(matches!(ending, Some(Ending::Failed(_))));
        let newest_read = self.loop_end.ledger.peek(|ledger| ledger.newest_read_by(iteration));
        let (lease, is_made) = (self.lease, AtomicBool::new(false));
        let change = |record: &mut RunRecord| {
            is_made.store(!lease.is_outdated_by(record, newest_read), Relaxed);
            if is_made.load(Relaxed) {
                change(record);
            }
        };
        while !is_made.load(Relaxed) && !lease.is_outdated(newest_read).await {
            let Some(saved) = saved else {
                lease.write(&change).await?;
                continue;
            };
            if let Err(missing) = self.durability.commit((saved.head, &self.head), &change).await? {
                match self.replay {
                    None => lease.write(|record| record.missing = Some(missing.file)).await?,
                    Some(_) => lease.write(|record| record.replayed = None).await?,
                }
                return Ok(false);
            }
        }
        Ok(is_made.load(Relaxed))
    }

    /// Makes a checkpoint of the cut, and returns once its new files are durable.
    async fn write(&mut self, cut: Cut<Vec<Bytes>, (VersionOutput, Digest)>) -> Saved {
        let first = self.head.version + 1;
        self.head.version += cut.versions.len() as Version;
        // Also if the run ends here, as a fork may go on.
        (self.head.pending, self.head.new_tables) = (cut.pending, NewTables::default());
        let (mut outputs, mut inline, mut earlier_inline) = (Vec::new(), Vec::new(), Vec::new());
        for complete in cut.versions {
            let (mut output, digest) = complete.output;
            (output.streams, output.cuts) = self.loop_end.batches.take_by_input(complete.version);
            self.head.cuts.clone_from(&output.cuts);
            self.history = self.history.then(digest);
            self.output_bytes += output.stored_bytes();
            self.durability.add(&output);
            outputs.push(output);
            if complete.checkpoints.snapshots == complete.checkpoints.workers {
                let replaced = self.head.snapshot.replace(complete.version).filter(|_| self.has_stream);
                self.head.earlier = replaced.zip(Some(std::mem::take(&mut self.head.carried)));
                earlier_inline = std::mem::take(&mut inline);
            } else if complete.checkpoints.is_put_off {
                self.head.snapshot = Some(complete.version + 1);
            }
            for rows in complete.checkpoints.carried {
                match rows {
                    CarriedRows::Inline(batch) => inline.push(batch),
                    CarriedRows::Stored(file) => self.head.carried.push(file),
                }
            }
        }
        let files = self.add_carried(inline);
        self.head.carried.extend(files);
        if let Some((snapshot, files)) = self.head.earlier.take() {
            self.head.earlier = Some((snapshot, [files, self.add_carried(earlier_inline)].concat()));
        }
        self.head.pending_files.clear();
        let pending_bytes = self.head.pending.iter().flatten().map(Bytes::len).sum();
        if pending_bytes > self.file_bytes {
            let pending = std::mem::take(&mut self.head.pending);
            let states = worth_sharing(pending.iter().flatten());
            (self.head.pending_files, _) = self.add_files(pending, states, pending_bytes).await;
        }
        self.add_segments(outputs).await;
        self.retain();
        let head = self.add_file(stored::encode(&self.head));

        self.trace("writing", first);
        self.make_durable().await;
        self.trace("durable", first);
        Saved { head, history: self.history }
    }

    /// Drops what comes before the run's oldest checkpoint, and keeps this one back if that is due.
    fn retain(&mut self) {
        let base = self.lease.record().base_version();
        for passed in self.head.retained.extract_if(.., |retained| retained.head.version <= base) {
            self.output_bytes = self.output_bytes.saturating_sub(passed.output_bytes);
            self.head.segments.retain(|segment| segment.last > base);
            self.durability.forget_through(base);
        }
        if self.retention.wants(&self.head, base) {
            let bare = Head { segments: Vec::new(), earlier: None, retained: Vec::new(), ..self.head.clone() };
            let counted = self.head.retained.iter().map(|retained| retained.output_bytes).sum();
            let retained = Retained {
                head: self.add_file(stored::encode(&bare)),
                files: bare.files().into_iter().collect(),
                history: self.history,
                output_bytes: self.output_bytes.saturating_sub(counted),
                at_ms: self.lease.service.fleet.host.now_ms(),
            };
            self.head.retained.push(retained);
            self.tail.clear();
        }
    }

    fn add_carried(&mut self, batches: Vec<CarriedBatch>) -> Vec<FileName> {
        let files = pack(batches, self.file_bytes, |batch| batch.rows.len());
        files.iter().map(|batches| self.add_file(stored::encode(batches))).collect()
    }

    async fn add_segments(&mut self, outputs: Vec<VersionOutput>) {
        if !self.tail.is_empty() {
            self.head.segments.pop();
        }
        let mut versions = std::mem::take(&mut self.tail);
        versions.extend(outputs);
        for versions in pack(versions, self.file_bytes, VersionOutput::bytes) {
            let first = self.head.segments.last().map_or_else(|| self.lease.record().base_version(), |it| it.last) + 1;
            let states = worth_sharing(versions.iter().flat_map(|version| &version.state));
            let (files, bytes) =
                self.add_files(versions.clone(), states, versions.iter().map(VersionOutput::bytes).sum()).await;
            let last = first + versions.len() as Version - 1;
            let has_sink_files = versions.iter().flat_map(VersionOutput::files).next().is_some();
            self.head.segments.push(Segment { first, last, fence: self.lease.fence, files, has_sink_files });
            self.tail = if bytes < self.file_bytes / SMALL_SEGMENT_DIVISOR { versions } else { Vec::new() };
        }
        assert_eq!(self.head.segments.last().map(|segment| segment.last), Some(self.head.version), "no gap is saved");
    }

    /// Gives the files of a value of about so many `bytes`, and their size in all. They share its `states`.
    async fn add_files(
        &mut self,
        value: impl stored::Stored + Send + 'static,
        states: Vec<Bytes>,
        bytes: usize,
    ) -> (Vec<FileName>, usize) {
        let most_bytes = 2 * self.file_bytes;
        let cut = move || {
            let files = Contents::cut(stored::encode_sharing(&value, &states), most_bytes);
            Vec::from_iter(files.into_iter().map(|contents| (contents.digest(), contents)))
        };
        let files = compute_if_large(self.lease, bytes, cut).await;
        let size = files.iter().map(|(_, contents)| contents.bytes()).sum();
        (files.into_iter().map(|(digest, contents)| self.add_digested(digest, contents)).collect(), size)
    }

    fn add_file(&mut self, contents: Bytes) -> FileName {
        self.add_digested(Digest::of(&contents), contents.into())
    }

    fn add_digested(&mut self, digest: Digest, contents: Contents) -> FileName {
        let name = FileName { group: self.group, epoch: self.lease.epoch, version: self.head.version, digest };
        self.unwritten.push((name, contents));
        name
    }

    /// Full disks or too few machines pause the run, for as long as they last.
    async fn make_durable(&mut self) {
        let (service, run) = (&self.lease.service, &self.lease.run);
        let (lease, loop_end) = (self.lease, self.loop_end);
        let note = |error: NotDurable| loop_end.note_obstacle(None, Some(error.reason()));
        let put = async |(name, contents): (FileName, Contents)| {
            let pieces = contents.clone();
            let whole = compute_if_large(lease, contents.bytes_to_join(), move || pieces.join()).await;
            let outcome = service.store.put_reporting(run, name, whole, note).await;
            outcome.inspect_err(|error| note(error.clone())).err().map(|error| (error, (name, contents)))
        };
        let largest = self.unwritten.iter().fold(1, |most, (_, contents)| contents.bytes().max(most));
        let room = (service.executors.memory.budget_bytes / WRITING_DIVISOR).max(MANY_BYTES as u64);
        let at_once = (room as usize / largest).clamp(1, FILES_AT_ONCE);
        loop {
            let puts: Vec<_> = self.unwritten.drain(..).map(put).collect();
            let failed: Vec<_> = stream::iter(puts).buffer_unordered(at_once).collect().await;
            let (errors, unwritten): (Vec<_>, _) = failed.into_iter().flatten().unzip();
            self.unwritten = unwritten;
            self.loop_end.note_obstacle(None, errors.first().map(NotDurable::reason));
            if errors.is_empty() {
                return;
            }
            sleep(RETRY).await;
            let _ = service.fleet.refresh().await;
        }
    }

    fn trace(&self, event: &str, first: Version) {
        let (run, epoch, last) = (&self.lease.run.id, self.lease.epoch, self.head.version);
        if self.lease.service.executors.traces {
            tracing::info!(target: "baton::trace", event, run, epoch, first, last);
        }
    }
}

/// Work on many `bytes` goes to a compute thread, as the saver's task also sends the heartbeats and renews the lease.
async fn compute_if_large<T: Send + 'static>(
    lease: &Lease,
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let turn = || Turn::brief(&lease.record().facts.owner, &lease.run.id);
    if bytes < MANY_BYTES { work() } else { lease.service.fleet.host.compute(turn(), work).await }
}
