//! Keeps this worker's checkpoint files in order: removes those that are no longer needed, checks the rest, and copies
//! them to replicas that lack them. Every holder of a file does so, and so a lost copy is made again while any is left.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_catalog::{Era, Unavailable};
use baton_protocol::{
    checkpoint::{FileName, Head, RunKey},
    late_records::recovered_prefix,
    record::RunRecord,
};
use baton_store::{LocalStores, Purpose, Request};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{Cluster, Entry, old_files, orphans, retirement};

const PAUSE: Duration = Duration::from_secs(1);
/// A local store with many runs is gone through more slowly, so that repair stays cheap.
const PAUSE_PER_RUN: Duration = Duration::from_millis(20);
const LISTING_PAUSE_PER_RUN: Duration = Duration::from_millis(5);
/// So that a run whose replicas are slow holds up no other.
const RUNS_AT_ONCE: usize = 8;
/// A search waits for every member that is alive, however slow. The next round tries again.
pub(crate) const LOAD_TIMEOUT: Duration = Duration::from_secs(10);
/// Each member lengthens the time between one worker's questions to the witnesses by this.
const INQUIRY_GAP_PER_MEMBER: Duration = Duration::from_millis(50);
/// How much is read back in one round, to find damage before a reader does.
const SCRUB_BYTES: usize = 4 << 20;
const SCRUB_FILES: usize = 32;

/// What is remembered of a run from one round to the next.
#[derive(Default)]
struct Known {
    head: Option<KnownHead>,
    /// The era of the catalog in which that was seen to have the submission.
    has_submission_in: Option<Era>,
    /// Whether the last round has kept files only because they are [old](old_files).
    has_waiting_files: bool,
}

/// A run's newest head that this worker has read.
struct KnownHead {
    name: FileName,
    head: Head,
    files: BTreeSet<FileName>,
}

/// Looks at the disk. This has a task of its own, so that a failed disk is noticed however long a round of repair takes.
pub(crate) async fn watch_disk(cluster: Arc<Cluster>) {
    let (mut scrubbed, mut scrubbed_records) = (0, 0);
    loop {
        if let Err(error) = cluster.local_store.discover().await {
            tracing::warn!(%error, "cannot list the checkpoint files");
        }
        let inventory = cluster.local_store.inventory();
        sleep(PAUSE + LISTING_PAUSE_PER_RUN * inventory.len() as u32).await;
        scrub(&cluster, &inventory, &mut scrubbed).await;
        cluster.registry.witness.scrub(&mut scrubbed_records).await;
    }
}

pub(crate) async fn run(cluster: Arc<Cluster>) {
    let (mut known, mut inquired_at) = (BTreeMap::<RunKey, Known>::new(), Instant::now());
    loop {
        sleep(PAUSE).await;
        let inventory = cluster.local_store.inventory();
        if !inventory.is_empty() {
            recheck_suspects(&cluster).await;
        }
        if inquired_at.elapsed() > INQUIRY_GAP_PER_MEMBER * cluster.fleet.size() as u32 {
            inquire(&cluster, &inventory).await;
            inquired_at = Instant::now();
        }
        if inventory.is_empty() && cluster.fleet.is_draining() && !cluster.fleet.has_retired() {
            let _ = retirement::hand_over(&cluster.registry).await;
        }
        let (began, has_quorum) = (Instant::now(), AtomicBool::new(true));
        let mut rounds = Vec::new();
        for ((run, files), place) in inventory.into_iter().zip(0..) {
            let known = known.remove(&run).unwrap_or_default();
            rounds.push(look_after(&cluster, run, files, known, began + PAUSE_PER_RUN * place, &has_quorum));
        }
        known = stream::iter(rounds).buffer_unordered(RUNS_AT_ONCE).collect().await;
        cluster.old_files.note_round(known.values().any(|known| known.has_waiting_files));
        // Not within the round, or a recovered run's part of it might remove a copy that the release has counted on.
        let waiting = known.iter().filter(|(_, known)| known.has_waiting_files && has_quorum.load(Relaxed));
        let releases = Vec::from_iter(waiting.map(|(run, _)| old_files::release(&cluster, run)));
        stream::iter(releases).buffer_unordered(RUNS_AT_ONCE).count().await;
        cluster.handovers.release(&cluster.registry, &has_quorum).await;
    }
}

/// One run's part of a round, which begins no sooner than `due`.
async fn look_after(
    cluster: &Cluster,
    run: RunKey,
    files: Vec<FileName>,
    mut known: Known,
    due: Instant,
    has_quorum: &AtomicBool,
) -> (RunKey, Known) {
    sleep_until(due).await;
    if has_quorum.load(Relaxed) {
        has_quorum.fetch_and(restore_submission(cluster, &run, &files, &mut known).await.is_ok(), Relaxed);
    }
    let held = cluster.old_files.of(&run);
    let is_held = |file: &FileName| held.has(file, cluster.registry.term());
    let (mut files, garbage) = find_garbage(cluster, &run, files, &mut known.head).await;
    let (mut waiting, garbage): (Vec<_>, Vec<_>) = garbage.into_iter().partition(is_held);
    remove(cluster, &run, &garbage).await;
    // To whoever took them over they would be new, and might be garbage.
    waiting.extend(files.extract_if(.., |file| cluster.fleet.is_draining() && is_held(file)));
    waiting.extend(orphans::sweep(cluster, &run, &files, is_held).await);
    known.has_waiting_files = !waiting.is_empty();
    repair(cluster, &run, &files, is_held).await;
    (run, known)
}

async fn scrub(cluster: &Cluster, inventory: &[(RunKey, Vec<FileName>)], position: &mut usize) {
    let files = inventory.iter().flat_map(|(run, files)| files.iter().map(move |file| (run, file)));
    let next: Vec<_> = files.skip(*position).take(SCRUB_FILES).collect();
    let mut bytes = 0;
    for (run, file) in &next {
        bytes += cluster.local_store.get(run, file).await.map_or(0, |contents| contents.len());
        *position += 1;
        if bytes >= SCRUB_BYTES {
            return;
        }
    }
    if next.len() < SCRUB_FILES {
        *position = 0;
    }
}

/// Whoever keeps the workers' files is seldom a witness of their run, and in a large cluster seldom reads every record.
/// Yet many of these files are soon garbage, so it asks how far their runs have come.
async fn inquire(cluster: &Cluster, inventory: &[(RunKey, Vec<FileName>)]) {
    for (run, _) in inventory.iter().filter(|(_, files)| files.iter().any(|file| file.group > 0)) {
        if cluster.registry.witness.recall(&run.id).await.is_none_or(|record| record.wants_coordinator()) {
            cluster.registry.witness.consult(&run.id).await;
        }
    }
}

/// Repair passes over suspects, so those that are back must be cleared.
async fn recheck_suspects(cluster: &Cluster) {
    let members = cluster.fleet.known();
    let suspects = members.iter().filter(|member| cluster.fleet.is_suspect(member));
    join_all(suspects.map(|member| cluster.fleet.is_available(member)).collect::<Vec<_>>()).await;
}

/// Whoever has a submission's spare copy sees to it, after each start of its own or of the catalog, that the catalog
/// has it too. Whoever has the head and no spare takes one from the catalog, as every spare may have been lost.
async fn restore_submission(
    cluster: &Cluster,
    run: &RunKey,
    files: &[FileName],
    remembered: &mut Known,
) -> Result<(), Unavailable> {
    let era = cluster.registry.era();
    let Some(known) = cluster.registry.witness.recall(&run.id).await.filter(|known| known.run == *run) else {
        return Ok(());
    };
    if files.contains(&known.large_submission_file()) {
        return Ok(());
    } else if !files.contains(&known.submission_file()) {
        let has_head = known.saved.is_some_and(|saved| files.contains(&saved.head));
        if has_head
            && !cluster.fleet.is_draining()
            && let Some(bytes) = cluster.submissions.read(known.facts.submission).await?
        {
            cluster.local_store.handle(Request::Put(run.clone(), known.submission_file(), bytes)).await;
        }
    } else if remembered.has_submission_in != Some(era) {
        if let Some(record) = cluster.registry.get(&run.id).await?.live()
            && !cluster.submissions.restore(record).await?
        {
            return Ok(());
        }
        remembered.has_submission_in = Some(era);
    }
    Ok(())
}

/// Gives the files that are worth keeping, and the garbage. An out-of-date record only keeps more, unless a late one has
/// followed it. So [old files](old_files) and [those from a drain](crate::handovers) must wait for a newer one.
async fn find_garbage(
    cluster: &Cluster,
    run: &RunKey,
    files: Vec<FileName>,
    newest: &mut Option<KnownHead>,
) -> (Vec<FileName>, Vec<FileName>) {
    let Some(record) = cluster.registry.witness.recall_whole(&run.id).await else { return (files, Vec::new()) };
    if record.run < *run {
        return find_originals(cluster, run, files, record.is_deleted()).await;
    }
    // Witnesses come and go with the files.
    cluster.registry.witness.keep_twice(record.clone()).await;
    let is_deleted = record.is_deleted() || record.run != *run;
    let mut known = None;
    if let Some(saved) = record.saved.filter(|_| !is_deleted) {
        if newest.as_ref().is_none_or(|known| known.name != saved.head) {
            let Ok(Ok(head)) = timeout(LOAD_TIMEOUT, cluster.store.load::<Head>(run, &[saved.head])).await else {
                return (files, Vec::new());
            };
            *newest = Some(KnownHead { name: saved.head, files: head.files(), head });
        }
        known = newest.as_ref();
    }
    let is_named = |file: &_| known.is_some_and(|known| known.files.contains(file) || known.head.has_sink_file(file));
    let (kept, garbage): (Vec<_>, Vec<_>) =
        files.into_iter().partition(|file| !is_deleted && (is_named(file) || may_be_needed(&record, file)));
    // A record of an earlier term may be one that the recovery has passed over. A read gives the next round a newer
    // one.
    if !garbage.is_empty() && cluster.registry.term() != Some(record.term) {
        let _ = cluster.registry.get(&run.id).await;
        return (kept, Vec::new());
    }
    (kept, garbage)
}

/// The same, where the id's record is of an earlier generation than the files. Mostly that record is out of date. But the files
/// may also be those of a run that has lost its id to that one, and has copies of them under a recovered id.
async fn find_originals(
    cluster: &Cluster,
    run: &RunKey,
    files: Vec<FileName>,
    is_id_free: bool,
) -> (Vec<FileName>, Vec<FileName>) {
    let mut set_aside = cluster.registry.witness.recall_prefixed(&recovered_prefix(&run.id)).await;
    set_aside.retain(|record| record.run.generation >= run.generation);
    // Only the files of epoch 0 are written before their record.
    let has_record = |file: &FileName| file.epoch > 0 || (file.is_irreplaceable() && !is_id_free);
    let is_original = |file: &FileName| set_aside.iter().any(|it| has_record(file) || it.submission_file() == *file);
    let is_earlier = |entry: Entry| entry.record.is_some_and(|record| record.run < *run);
    if files.iter().any(is_original) && cluster.registry.get(&run.id).await.is_ok_and(is_earlier) {
        return files.into_iter().partition(|file| !is_original(file));
    }
    (files, Vec::new())
}

async fn remove(cluster: &Cluster, run: &RunKey, files: &[FileName]) {
    for file in files {
        cluster.local_store.remove_unless(run, file, || cluster.handovers.has(run, file)).await;
    }
}

/// Whether a file that the committed head does not name must stay all the same.
fn may_be_needed(record: &RunRecord, file: &FileName) -> bool {
    let head = record.saved.map(|saved| saved.head);
    let has_ended = (1..=record.displaced_epoch).contains(&file.epoch);
    let may_go_on = !has_ended && (record.wants_coordinator() || file.epoch > record.epoch);
    let may_yet_be_committed = may_go_on && head.is_none_or(|head| file.is_after(&head));
    if file.is_irreplaceable() {
        return true;
    }
    *file == record.submission_file() || [head, record.error_file].contains(&Some(*file)) || may_yet_be_committed
}

/// A replica may lack a file because it has heard that the run is deleted. In a large fleet this worker may not hear
/// that for many minutes, and would send the file again in every round. So it asks the witnesses before it sends any.
async fn repair(cluster: &Cluster, run: &RunKey, files: &[FileName], is_held: impl Fn(&FileName) -> bool) {
    let is_deleted = |record: RunRecord| record.run > *run || (record.run == *run && record.is_deleted());
    let is_wanted =
        cluster.registry.witness.consult(&run.id).map(|record| !record.is_some_and(is_deleted)).boxed().shared();
    let (irreplaceable, others): (Vec<_>, Vec<_>) = files.iter().copied().partition(FileName::is_irreplaceable);
    let groups = others.chunk_by(|a, b| a.group == b.group).chain([&irreplaceable[..]]);
    for group in Vec::from_iter(groups.filter(|group| !group.is_empty())) {
        // Asked first: had this worker learnt of it halfway, it might have counted its own copy.
        let purpose = if cluster.fleet.is_draining() { Purpose::Handover } else { Purpose::Upkeep };
        let machines = cluster.store.repair(run, group, purpose, is_wanted.clone()).await;
        if machines >= cluster.store.needed_copies(&group[0])
            && purpose == Purpose::Handover
            && is_term_current(cluster).await
        {
            for file in group.iter().filter(|file| !is_held(file)) {
                cluster.local_store.remove(run, file).await;
            }
        }
    }
}

/// Ends a handover. If a term has begun that this worker has not heard of, the peers may go by a record that lacks the files.
/// In one that begins after this read, the files are old to them.
async fn is_term_current(cluster: &Cluster) -> bool {
    cluster.registry.recovery.current_number().await.is_ok_and(|term| cluster.registry.term() == Some(term))
}
