//! Gives the catalog the runs that it has gone on without. That takes more faults than the rule allows for, such as backups of the
//! catalog and of every machine that it then listed. So nothing is promised here, but that saved versions are not thrown away.
//!
//! A worker whose disk knows of such a batch removes no file, and is no mirror, until some copy that has the batch was rescued.
//! Its [old files](crate::old_files) stay for longer.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use baton_catalog::{Range, Unavailable};
use baton_mirror::{Header, Position};
use baton_protocol::{
    checkpoint::{FileName, RunKey},
    reasons::{Code, Reason},
    record::RunRecord,
    turns::RecordedAnswer,
    view::{Control, Phase},
};
use baton_store::{LocalStore, Reply, Request};
use bytes::Bytes;
use tokio::time::sleep;

use crate::{
    cluster::Cluster,
    fleet::name_some,
    mirrors::{
        layout::{Changes, ENROLLED, LINEAGE, RUNS},
        lineage::{Lineage, covers},
        state::{pack, unpack},
    },
    old_files::Files,
    registry::{Registry, parse, submission_key},
};

const RETRY: Duration = Duration::from_millis(250);
/// A look for newer copies lists every member, and a dead one may be awaited for long.
const LOOK_GAP_PER_MEMBER: Duration = Duration::from_millis(50);
/// So much of an id leaves room for what a run gets if its own has been taken.
const KEPT_ID_BYTES: usize = 100;
/// Is in the id of such a run. A later copy may yet give it more versions.
pub(crate) const RECOVERED: &str = "-recovered-";
const LOST_AMENDMENT: &str = "recovered: the catalog had lost writes, and an amendment may be lost with them. `baton show` lists those that count";

pub(crate) async fn run(cluster: Arc<Cluster>) {
    let (follower, mut moved_for) = (&cluster.membership.follower, BTreeSet::new());
    loop {
        let overlooked = follower.overlooked.peek(|it| *it);
        match (cluster.old_files.get(&*cluster.fleet.host.disk).await, overlooked) {
            (Err(_), _) => {}
            (Ok(old), Some(overlooked)) => _ = rejoin(&cluster, old, overlooked).await,
            (Ok(old), None) if old.is_empty() => {
                follower.overlooked.until(Option::is_some).await;
                continue;
            }
            (Ok(old), None) => {
                let _ = await_newer_copies(&cluster, old, &mut moved_for).await;
                sleep(LOOK_GAP_PER_MEMBER * cluster.fleet.size() as u32).await;
            }
        }
        sleep(RETRY).await;
    }
}

/// Lets this worker be a mirror again, once the batch has been rescued.
async fn rejoin(cluster: &Cluster, mut old: Files, overlooked: Position) -> io::Result<()> {
    let follower = &cluster.membership.follower;
    for (run, files) in cluster.local_store.inventory().await? {
        old.entry(run).or_default().extend(files);
    }
    while follower.overlooked.peek(|it| *it == Some(overlooked)) {
        if rescue(cluster, &mut old, overlooked).await.is_ok()
            && cluster.old_files.set(&*cluster.fleet.host.disk, old.clone()).await.is_ok()
            && follower.local.wipe().await.is_ok()
        {
            follower.overlooked.update(|it| *it = None);
            follower.gate.doubts.notify_one();
        }
        sleep(RETRY).await;
    }
    Ok(())
}

/// Moves the `old` files after each further rescue, and leaves the rest to repair once there can be no more.
async fn await_newer_copies(
    cluster: &Cluster,
    mut old: Files,
    moved_for: &mut BTreeSet<Position>,
) -> Result<(), Unavailable> {
    let found = cluster.registry.catalog.read(&[Range::key(LINEAGE), Range::prefix(ENROLLED).keys_only()]).await?;
    let Lineage { rescued, lost_mirrors: mut unheard, .. } =
        unpack(&found[0].first().ok_or(Unavailable::Restarted)?.value)?;
    // A worker enrols only after its own copy has been rescued.
    found[1].iter().for_each(|entry| _ = unheard.remove(&entry.key[ENROLLED.len()..]));
    if rescued != *moved_for {
        move_all(cluster, &mut old).await?;
        *moved_for = rescued;
        if !unheard.is_empty() && !old.is_empty() {
            tracing::warn!(
                "this worker keeps its old files, as the catalog had lost runs, and these may know of more: {}. \
                 Start them, or run `baton forget WORKER` for each that is gone for good",
                name_some(unheard.iter())
            );
        }
    }
    if unheard.is_empty() {
        // Repair goes by the records that this worker has seen.
        cluster.registry.get_many(&Vec::from_iter(std::mem::take(&mut old).into_keys().map(|run| run.id))).await?;
    }
    cluster.old_files.set(&*cluster.fleet.host.disk, old).await.map_err(|error| Unavailable::Other(error.to_string()))
}

/// No old file waits for this worker any more. Gives whether any might have.
pub(crate) async fn forget(registry: &Registry, name: &str) -> Result<bool, Unavailable> {
    let Some(entry) = registry.catalog.get(LINEAGE).await? else { return Ok(false) };
    let mut lineage: Lineage = unpack(&entry.value)?;
    let was_awaited = lineage.lost_mirrors.remove(name);
    if was_awaited {
        registry.catalog.swap(LINEAGE, Some(entry.revision), pack(&lineage)).await?.ok_or(Unavailable::Restarted)?;
    }
    Ok(was_awaited)
}

async fn rescue(cluster: &Cluster, old: &mut Files, overlooked: Position) -> Result<(), Unavailable> {
    let (Cluster { membership, registry, .. }, local) = (cluster, &cluster.membership.follower.local);
    let entry = registry.catalog.get(LINEAGE).await?.ok_or(Unavailable::Restarted)?;
    let mut lineage: Lineage = unpack(&entry.value)?;
    if let Some(header @ Header { position: own, .. }) = local.head().await.report.copy
        && !covers(&lineage.rescued, own)
        && !covers(&lineage.opened_at, own)
    {
        tracing::warn!("this worker has what the catalog had lost; putting it back");
        let mut copy = Changes::new();
        local.replay(own, |changes| copy.extend(changes)).await?;
        registry.rescue_restrictions(&copy).await?;
        for (key, value) in copy.iter().filter(|(key, _)| key.starts_with(RUNS)) {
            if let Some(Ok(lost)) = value.as_ref().map(|value| parse::<RunRecord>(key, value)) {
                let submission = copy.get(&submission_key(lost.facts.submission)).cloned().flatten();
                put_back(registry, lost, &submission.unwrap_or_default()).await?;
            }
        }
        membership.store_revocations(&membership.known_revocations().await).await?;
        lineage.rescued.insert(own);
        lineage.lost_mirrors.extend(header.rosters().flat_map(|roster| roster.mirrors()).cloned());
        registry.catalog.swap(LINEAGE, Some(entry.revision), pack(&lineage)).await?.ok_or(Unavailable::Restarted)?;
    }
    if !lineage.rescued.is_empty() {
        move_all(cluster, old).await?;
    }
    covers(&lineage.rescued, overlooked).then_some(()).ok_or(Unavailable::Restarted)
}

async fn put_back(registry: &Registry, mut lost: RunRecord, submission: &Bytes) -> Result<(), Unavailable> {
    lost.coordinator = None;
    // An older copy may have brought back a run that this one knows to be deleted.
    for earlier in registry.list_prefixed(&recovered_prefix(&lost.run.id)).await? {
        let entry = registry.get(&earlier.run.id).await?;
        if let Some(mut deleted) = entry.live().filter(|it| follows(&lost, it)).cloned() {
            deleted.delete(lost.facts.submitted_at_ms);
            registry.swap(&entry, deleted).await?.ok_or(Unavailable::Restarted)?;
        }
    }
    loop {
        let entry = registry.get(&lost.run.id).await?;
        match &entry.record {
            Some(now) if now.facts.submission == lost.facts.submission => match merged_or_held(now, &lost) {
                Some(record) => registry.swap(&entry, record).await?,
                None => return Ok(()),
            },
            Some(now) if !follows(&lost, now) => {
                set_aside(&mut lost);
                continue;
            }
            _ => registry.create(&entry, lost.clone(), submission).await?,
        };
    }
}

/// Whether one run has taken the id after the other's delete.
fn follows(later: &RunRecord, earlier: &RunRecord) -> bool {
    later.first_order > earlier.orders
        && later.run.generation > earlier.run.generation
        && later.facts.submitted_at_ms > earlier.facts.submitted_at_ms
}

/// Two histories of a run cannot both stay. If the one that goes has an amendment or an answer of its own, the run stops and says so.
fn merged_or_held(now: &RunRecord, lost: &RunRecord) -> Option<RunRecord> {
    let record = merged(now, lost);
    let mut kept = record.as_ref().unwrap_or(now).clone();
    let has_all_of = |other: &RunRecord| {
        let is_kept = |it: &RecordedAnswer| {
            kept.answers.recent.contains(it)
                || kept.answers.recent.first().is_some_and(|own| own.iteration > it.iteration)
        };
        let has_answers = other.answers.recent.iter().all(is_kept);
        let (own, other) = (&kept.amendments, &other.amendments);
        has_answers
            && other.earlier.is_none_or(|_| other.earlier == own.earlier)
            && other.recent.iter().all(|it| own.recent.contains(it))
    };
    let reason = Some(Reason::new(Code::Recovered, LOST_AMENDMENT));
    if kept.is_deleted() || (has_all_of(now) && has_all_of(lost)) || kept.reason == reason {
        return record;
    }
    tracing::warn!(run = kept.run.id, "{LOST_AMENDMENT}");
    if kept.control(Control::Pause).is_err() && kept.reason.is_some() {
        return record;
    }
    Some(RunRecord { reason, ..kept })
}

/// The most versions and the last order that either record of a run has, unless `now` has both.
fn merged(now: &RunRecord, lost: &RunRecord) -> Option<RunRecord> {
    if now.is_deleted() || lost.is_deleted() {
        return (!now.is_deleted()).then(|| lost.clone());
    } else if lost.saved_version() <= now.saved_version() && lost.orders <= now.orders {
        return None;
    }
    let furthest = if lost.saved_version() > now.saved_version() { lost } else { now };
    let steered = if lost.orders > now.orders { lost } else { now };
    let (epoch, orders, commands) = (now.epoch.max(lost.epoch), steered.orders, steered.commands.clone());
    let mut record = RunRecord { epoch, orders, commands, coordinator: None, ..furthest.clone() };
    // If this is refused, the run had ended before.
    let _ = record.control(match (now.phase, steered.phase) {
        (Phase::Cancelled, _) | (_, Phase::Cancelled) => Control::Cancel,
        _ if steered.held => Control::Pause,
        _ => Control::Resume,
    });
    Some(record)
}

/// Gives an id of its own to a run whose id has been taken. It does not go on by itself, as the other mostly does the same work.
fn set_aside(record: &mut RunRecord) {
    let id = std::mem::take(&mut record.run.id);
    record.run.id = format!("{}{:.8}", recovered_prefix(&id), record.facts.submission.to_string());
    if !record.is_stopped() && record.control(Control::Pause).is_ok() {
        let cause = format!("the catalog had lost this run, and another has taken its id {id}");
        record.reason = Some(Reason::new(Code::Recovered, format!("recovered: {cause}. `baton resume` goes on")));
    }
}

fn recovered_prefix(id: &str) -> String {
    format!("{id:.KEPT_ID_BYTES$}{RECOVERED}")
}

/// Takes those that it has moved off the list.
async fn move_all(Cluster { registry, local_store, .. }: &Cluster, old: &mut Files) -> Result<(), Unavailable> {
    for run in Vec::from_iter(old.keys().cloned()) {
        if move_files(registry, local_store, &run, &old[&run]).await? {
            old.remove(&run);
        }
    }
    Ok(())
}

/// Copies a run's files to those that were set aside from its name. Repair removes the ones that a record does not need, but
/// for originals that look as if they were still to be committed. Gives whether there is such a run.
async fn move_files(
    registry: &Registry,
    store: &LocalStore,
    run: &RunKey,
    files: &BTreeSet<FileName>,
) -> Result<bool, Unavailable> {
    let recovered = registry.list_prefixed(&recovered_prefix(&run.id)).await?.into_iter();
    let recovered = Vec::from_iter(recovered.filter(|it| !it.is_deleted() && it.run.generation == run.generation));
    let Some(now) = registry.get(&run.id).await?.record.filter(|_| !recovered.is_empty()) else { return Ok(false) };
    for file in files {
        for record in &recovered {
            let outcome = match store.handle(Request::Get { run: run.clone(), name: *file }).await {
                _ if store.lists(&record.run, file) => continue,
                Reply::Contents(bytes) => {
                    store.handle(Request::Put { run: record.run.clone(), name: *file, contents: bytes }).await
                }
                other => other,
            };
            if !matches!(outcome, Reply::Fsynced(_) | Reply::Lacking) {
                return Err(Unavailable::Other(format!("{file} cannot be copied: {outcome:?}")));
            }
        }
        if now.run < *run
            || (now.run == *run && !file.is_irreplaceable() && now.saved.is_none_or(|it| file.is_after(&it.head)))
        {
            store.remove(run, file).await;
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use baton_protocol::{
        Digest,
        checkpoint::is_valid_id,
        record::{Facts, Saved},
    };

    use super::*;

    fn submitted(at_ms: u64, deleted: Option<&RunRecord>) -> RunRecord {
        let (name, owner, destinations, sources, settings) = Default::default();
        let (submission, request, parent, stops_after) = (Digest(at_ms.into()), Digest(0), None, None);
        let (iterations, submitted_at_ms) = (9, at_ms);
        let facts = Facts {
            edition: baton_protocol::edition::EDITION,
            timetable: None,
            revocation: None,
            name,
            owner,
            iterations,
            submitted_at_ms,
            submission,
            request,
            destinations,
            sources,
            settings,
            parent,
            stops_after,
        };
        RunRecord::new("x".repeat(128), facts, deleted)
    }

    fn run(version: u64, orders: &[Control]) -> RunRecord {
        let mut record = submitted(1, None);
        record.commit(Saved { head: FileName { group: 0, epoch: 1, version, digest: Digest(2) }, history: Digest(3) });
        for &order in orders {
            record.take_order(Default::default()).and_then(|()| record.control(order)).unwrap();
        }
        record
    }

    #[test]
    fn a_missed_order_is_carried_out_once_unless_more_were_given_since() {
        let lost = run(1, &[Control::Pause]);
        let paused = merged(&run(2, &[]), &lost).unwrap();
        assert!(paused.held && paused.saved_version() == 2 && merged(&paused, &lost).is_none());
        assert_eq!(merged(&run(2, &[Control::Pause, Control::Resume]), &lost), None);
    }

    #[test]
    fn a_delete_counts_whichever_record_has_it() {
        let mut deleted = run(1, &[]);
        deleted.delete(1);
        assert!(merged(&run(2, &[]), &deleted).unwrap().is_deleted());
        assert_eq!(merged(&deleted, &run(2, &[Control::Pause])), None);
    }

    #[test]
    fn lost_versions_return_after_a_cancel_and_the_cancel_stands() {
        for orders in [&[][..], &[Control::Pause], &[Control::Pause, Control::Resume]] {
            let lost = run(3, orders);
            let record = merged(&run(2, &[Control::Cancel]), &lost).unwrap();
            assert_eq!((record.phase, record.saved_version()), (Phase::Cancelled, 3));
            assert_eq!(merged(&record, &lost), None);
        }
    }

    #[test]
    fn a_run_gives_way_only_to_one_that_followed_its_delete() {
        let mut lost = run(3, &[]);
        let (twin, successor) = (submitted(2, None), submitted(2, Some(&lost)));
        assert!(follows(&successor, &lost) && !follows(&twin, &lost) && !follows(&lost, &successor));
        assert!(!follows(&successor, &run(3, &[Control::Pause])), "it has had an order since");
        assert!(!follows(&successor, &submitted(3, None)), "the delete was that of another run");
        set_aside(&mut lost);
        assert!(lost.held && is_valid_id(&lost.run.id) && lost.run.id.contains(RECOVERED));
    }
}
