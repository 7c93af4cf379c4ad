//! Gives saved versions to clients. This is the only way out for state and rows, and it starts from a linearizable read
//! of the run's record: so whichever worker is asked, a client sees only what is saved, and never less than before. It
//! ends at what is [visible](baton_protocol::visible).

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use baton_cluster::{Reply, Request, machines, run_errors};
use baton_coordinator::consider;
use baton_protocol::{
    Version,
    checkpoint::{FileName, Head, RunKey, Segment, SinkBatch, VersionOutput},
    origin::{Origin, Tag},
    record::RunRecord,
    view::{EmptyTables, NamedTable, Page, Read, Refusal, SavedVersion},
};
use baton_store::{LocalStores, Missing, Store};
use futures::future::join;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Worker, unavailable};

/// A page takes no further segment once it is this large.
pub(crate) const PAGE_BYTES: usize = 8 << 20;
/// A client that wants to wait for longer asks again, which shows that it is still there.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(30);
/// How often the catalog is read for a client that waits, if the coordinator cannot say when something has changed.
pub(crate) const POLL: Duration = Duration::from_millis(100);
/// A run that has just been submitted is about to get a coordinator, so at first the gap is only this part of its age.
const POLL_AGE_DIVISOR: u32 = 3;
const LEAST_POLL: Duration = Duration::from_millis(2);
/// A search that has failed for so long is not made again. Workers are silent, and the client had better ask another.
const SEARCH_TIME: Duration = Duration::from_secs(1);
const REMEMBERED_MISSES: usize = 256;

/// The files that this worker has lately failed to find. One failure does not show that a file is lost.
#[derive(Default)]
pub(crate) struct Misses(Mutex<VecDeque<FileName>>);

impl Misses {
    /// Notes a miss, and tells whether it is not the file's first.
    fn is_repeated(&self, file: FileName) -> bool {
        let mut files = self.0.lock();
        let is_repeated = files.contains(&file);
        if !is_repeated {
            files.truncate(REMEMBERED_MISSES - 1);
            files.push_front(file);
        }
        is_repeated
    }
}

impl Worker {
    /// Saved versions of a run.
    pub async fn read(&self, id: &str, read: Read) -> Result<Page, Refusal> {
        let parts = &self.parts;
        let deadline = Instant::now() + Duration::from_millis(read.wait_ms).min(MAX_WAIT);
        let mut search_began = None;
        // A follower has just had all that there is, and the catalog need not be asked to say so again.
        let is_awaited = |seen: &RunRecord| {
            seen.coordinator.is_some() && !seen.phase.has_ended() && read.from > Some(seen.saved_version())
        };
        if let Some(seen) = parts.registry.seen.newest(id).filter(|seen| is_awaited(seen))
            && read.wait_ms > 0
            && self.check_access(&seen).await.is_ok()
        {
            let _ = timeout_at(deadline, self.await_change(&seen)).await;
        }
        loop {
            let entry = parts.registry.get(id).await.map_err(unavailable)?;
            let record = self.existing(&entry, id).await?;
            if let Some(from) = read.from.filter(|&from| from > record.forked_at() + 1) {
                require_retained(record, from)?;
            }
            let mut from = read.from.unwrap_or(record.saved_version()).max(record.base_version() + 1);
            if from > record.saved_version() && !record.phase.has_ended() && Instant::now() < deadline {
                let _ = timeout_at(deadline, self.await_change(record)).await;
                continue;
            }

            self.reserve(id, PAGE_BYTES).await?;
            let submission = parts.submissions.load(record).await?;
            let search_began = *search_began.get_or_insert_with(Instant::now);
            let (outputs, visible) = join(self.versions_from(record, from), parts.registry.visible(record)).await;
            let (mut outputs, visible) = (outputs?, visible.map_err(unavailable)?);
            if visible.is_behind(record) && read.from.is_none() {
                from = visible.version.max(record.base_version() + 1);
                outputs = self.versions_from(record, from).await?;
            } else if visible.is_behind(record) && from > visible.version {
                // The rest is withheld for now, and a follower asks again as soon as it is answered.
                let _ = timeout_at(deadline, sleep(POLL)).await;
            }
            match outputs {
                Ok(outputs) => {
                    let columns = submission.columns.clone();
                    let name = |(version, output)| name_tables(&columns, version, output, read.sinks);
                    let versions = Vec::from_iter((from..=visible.version).zip(outputs).map(name));
                    let mut status =
                        run_errors::status_with_data(&parts.store, &parts.registry.with_refusal(&entry, record))
                            .await
                            .up_to(&visible);
                    baton_scheduler::add_places(&parts.fleet, std::slice::from_mut(&mut status)).await;
                    return Ok(Page { status, columns, holders: self.holders(&versions), versions });
                }
                Err(Missing { file, .. }) => self.note_miss(&record.run, file, search_began).await?,
            }
        }
    }

    /// The versions of one page. A segment of several files comes only first, and only once there is room for it.
    pub(crate) async fn versions_from(
        &self,
        record: &RunRecord,
        from: Version,
    ) -> Result<Result<Vec<VersionOutput>, Missing>, Refusal> {
        require_retained(record, from)?;
        let segments = match segments_from(&self.parts.store, record, from).await {
            Ok(segments) => segments,
            Err(missing) => return Ok(Err(missing)),
        };
        self.reserve(&record.run.id, PAGE_BYTES * segments.first().map_or(1, |first| first.files.len())).await?;
        self.while_it_fits(load_page(&self.parts.store, &record.run, &segments, from)).await
    }

    /// A search has not found a file. Gives an error, unless the reader is to start again from the run's record.
    pub(crate) async fn note_miss(&self, run: &RunKey, file: FileName, search_began: Instant) -> Result<(), Refusal> {
        // A newer checkpoint may have replaced the file, or a new member may have it.
        let _ = self.parts.fleet.refresh().await;
        if self.misses.is_repeated(file) {
            if let Some(obstacle) = self.report_missing(run, file).await? {
                return Err(Refusal::Unavailable(obstacle));
            }
        } else if search_began.elapsed() < SEARCH_TIME {
            return Ok(());
        }
        Err(Refusal::Unavailable(self.no_copy()))
    }

    /// Has the run's coordinator look for the file, and compute the saved versions again if it finds none either.
    /// Gives the reason, if that has been tried in vain, or is held up.
    async fn report_missing(&self, run: &RunKey, file: FileName) -> Result<Option<String>, Refusal> {
        // The search may have taken seconds, and a coordinator writes more often than that.
        let entry = self.parts.registry.get(&run.id).await.map_err(unavailable)?;
        let Some(record) = entry.live().filter(|record| record.run == *run) else { return Ok(None) };
        if record.missing.is_none() {
            let mut noted = record.clone();
            noted.note_missing(file);
            self.parts.registry.swap(&entry, noted).await.map_err(unavailable)?;
            consider(&self.parts.coordinator, &run.id);
        }
        Ok(record
            .replay_obstacle()
            .map(|reason| reason.to_string())
            .or_else(|| Some(format!("{}. For now: {}", self.no_copy(), record.replay_delay()?))))
    }

    fn no_copy(&self) -> String {
        let name = &self.parts.fleet.me.name;
        format!("{name} reaches no copy of these versions; if no other worker does, they are computed again")
    }

    /// The workers that wrote the files of these versions' sinks, as far as they seem to be up.
    fn holders(&self, versions: &[SavedVersion]) -> BTreeMap<usize, String> {
        let batches = versions.iter().flat_map(|saved| saved.sinks.iter().flatten());
        let groups = BTreeSet::from_iter(batches.filter_map(SinkBatch::file).map(|file| file.group));
        if groups.is_empty() {
            return BTreeMap::new();
        }
        let (fleet, members) = (&self.parts.fleet, self.parts.fleet.known());
        let up = members.iter().filter(|member| !member.has_left() && !fleet.is_suspect(member));
        let addresses = BTreeMap::from_iter(up.map(|member| (Tag::of_worker(&member.name), &member.address)));
        let holder = |group| Some((group, addresses.get(&Origin::of(group)?.writer)?.to_string()));
        groups.into_iter().filter_map(holder).collect()
    }

    /// Waits until the run has saved a version after this one. Gives `false` if it has stopped, or that cannot be told.
    pub async fn await_later_version(&self, id: &str, version: Version) -> bool {
        while let Ok(entry) = self.parts.registry.get(id).await
            && let Some(record) = entry.live()
        {
            if record.saved_version() > version || record.is_stopped() {
                return record.saved_version() > version;
            }
            self.await_change(record).await;
        }
        false
    }

    /// Returns when the record may have changed.
    pub(crate) async fn await_change(&self, record: &RunRecord) {
        let (parts, id) = (&self.parts, &record.run.id);
        let hear_from_coordinator = async {
            let watch = Request::Watch { id: id.clone(), sequence: record.sequence };
            let Some(coordinator) = &record.coordinator else {
                // A run may stand in the queue for minutes, and most of its followers ask the worker that stands for
                // it.
                parts.coordinator.tasks.until_ended(id).await;
                let age = Duration::from_millis(parts.fleet.host.now_ms().abs_diff(record.facts.submitted_at_ms));
                return sleep((age / POLL_AGE_DIVISOR).clamp(LEAST_POLL, POLL)).await;
            };
            // If all its workers were on one machine, none may be left to take the run over.
            let is_on_one_machine =
                || machines(&Vec::from_iter(record.workers.iter().filter_map(|name| parts.fleet.named(name)))) == 1;
            match parts.fleet.call_at(&coordinator.name, &coordinator.address, &watch).await {
                Ok(Reply::Yes | Reply::No) => return,
                Err(_) if is_on_one_machine() => consider(&parts.coordinator, id),
                _ => {}
            }
            sleep(POLL).await;
        };
        tokio::select! {
            biased;
            () = parts.registry.seen.watch(id, record.sequence) => {}
            () = hear_from_coordinator => {}
        }
    }
}

fn require_retained(record: &RunRecord, version: Version) -> Result<(), Refusal> {
    let loss = (version <= record.base_version()).then(|| record.status().loss_of(version)).flatten();
    loss.map_or(Ok(()), |loss| Err(Refusal::Invalid(loss)))
}

async fn segments_from(store: &Store, record: &RunRecord, from: Version) -> Result<Vec<Segment>, Missing> {
    let Some(saved) = record.saved.filter(|saved| from <= saved.head.version) else { return Ok(Vec::new()) };
    let mut head: Head = store.load(&record.run, &[saved.head]).await?;
    head.segments.retain(|segment| segment.last >= from);
    Ok(head.segments)
}

async fn load_page(
    store: &Store,
    run: &RunKey,
    segments: &[Segment],
    from: Version,
) -> Result<Vec<VersionOutput>, Missing> {
    let mut outputs = Vec::new();
    for segment in segments {
        if segment.files.len() > 1 && !outputs.is_empty() {
            break;
        }
        let versions: Vec<VersionOutput> = store.load(run, &segment.files).await?;
        assert_eq!(versions.len() as u64, segment.last + 1 - segment.first, "a segment has each of its versions");
        outputs.extend(versions.into_iter().skip(from.saturating_sub(segment.first) as usize));
        if outputs.iter().map(VersionOutput::bytes).sum::<usize>() >= PAGE_BYTES {
            break;
        }
    }
    Ok(outputs)
}

fn name_tables(columns: &EmptyTables, version: Version, output: VersionOutput, with_sinks: bool) -> SavedVersion {
    let named = |(table, arrow): (&NamedTable, _)| NamedTable { name: table.name.clone(), arrow };
    let state = columns.state.iter().zip(output.state).map(named).collect();
    SavedVersion { version, state, sinks: if with_sinks { output.sinks } else { Vec::new() } }
}
