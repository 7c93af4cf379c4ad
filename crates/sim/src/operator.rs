//! An operator who declares workers gone, but only where no rule could safely do without them.
//!
//! Those cases are under "What cannot be had" in `journal/evidence-for-the-catalog.md`, and in
//! `journal/bugs/N-inputs-a-second-shared-store.md`. In any other, runs must go on by themselves, so
//! a wait that the code could have avoided is not hidden.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_frontend::Worker;
use baton_protocol::{
    copies::Member,
    standing::{Stage, Standing, Standings},
    view::WorkerStatus,
};
use tokio::time::sleep;

use crate::{
    clients::ask,
    cluster::{Cluster, Role, name},
    faults::Fault,
    world::{MachineId, NodeId},
};

/// How long runs wait for the catalog's recovery, or for new witnesses, before an operator looks into it.
const DELAY: Duration = Duration::from_secs(20);

/// What clients count, and so complain of.
const TOO_FEW_VOTES: &str = "refusals and statuses which said that too few machines could compare an input";

/// What the operator does, for as long as the story lasts.
pub async fn forget_lost_workers(cluster: Arc<Cluster>) {
    let (world, mut waiting_since, mut struck_off) = (&cluster.world, Duration::ZERO, BTreeSet::new());
    loop {
        sleep(Duration::from_secs(1)).await;
        let (standings, count) = (standings(&cluster), world.drives.lock().len());
        let gone = Vec::from_iter((0..count).filter(|&node| cluster.role(node) == Role::Gone));
        // One that was drained, retired or forgotten is never forgotten again, not even after a restore.
        struck_off.extend(gone.iter().copied().filter(|&node| !standings.is_needed(&name(node))));
        if is_recovered(&cluster) && !has_applicant(&cluster) {
            waiting_since = world.now();
        } else if world.now() > waiting_since + DELAY {
            let lost = gone.into_iter().filter(|node| !struck_off.contains(node));
            let absent = Vec::from_iter(lost.chain(cut_off(&cluster)));
            for &node in &absent {
                let Some(why) = necessity(&cluster, cluster.machine(node), &absent) else { continue };
                let forget = async move |worker: Worker| worker.forget(&name(node)).await;
                if let Some(Ok(())) = ask(&cluster, world.chance.pick(&cluster.nodes()), forget).await {
                    let fault = cluster.lasting_fault.lock().filter(|_| cluster.role(node) != Role::Gone);
                    let trouble = fault.map_or(Fault::Loss, |(fault, _)| fault);
                    world.count(format!("workers that an operator declared gone: {why} ({trouble:?})"));
                }
            }
        }
    }
}

/// A client has been given this `reason` for a refusal, or in a status.
pub fn note_reason(cluster: &Cluster, reason: &str) {
    if reason.contains("too few workers confirm") {
        cluster.world.count(TOO_FEW_VOTES);
    }
}

/// While half of the machines are absent, the others cannot know that their store is the fleet's. So those that are lost are
/// declared gone, once clients have been asked to do that for a while.
pub async fn restore_majority(cluster: Arc<Cluster>) {
    let (world, mut earlier) = (&cluster.world, 0);
    loop {
        sleep(DELAY).await;
        let refusals = world.counts.lock().get(TOO_FEW_VOTES).copied().unwrap_or(0);
        if refusals == std::mem::replace(&mut earlier, refusals) {
            continue;
        }
        let count = world.drives.lock().len();
        let listed = Vec::from_iter((0..count).filter(|&node| is_listed(&cluster, node)));
        let lost = Vec::from_iter(listed.iter().copied().filter(|&node| cluster.role(node) == Role::Gone));
        let troubled = cluster.lasting_fault.lock().map(|(_, machine)| machine);
        let machines = BTreeSet::from_iter(listed.iter().map(|&node| cluster.machine(node)));
        let staying = listed.iter().filter(|node| !lost.contains(node)).map(|&node| cluster.machine(node));
        let present = BTreeSet::from_iter(staying.filter(|&machine| Some(machine) != troubled));
        if 2 * present.len() > machines.len() {
            continue;
        }
        for node in lost {
            let forget = async move |worker: Worker| worker.forget(&name(node)).await;
            if let Some(Ok(())) = ask(&cluster, world.chance.pick(&cluster.nodes()), forget).await {
                world.count("workers that an operator declared gone: no majority for an input (Loss)");
            }
        }
    }
}

/// Declares a worker gone that was lost before it checked in, once the list of workers asks for that. Only the story of that
/// request does so. The wait is not always necessary, so random seeds must show it.
pub async fn free_old_files(cluster: Arc<Cluster>) {
    let world = &cluster.world;
    loop {
        sleep(3 * DELAY).await;
        let count = world.drives.lock().len();
        for node in (0..count).filter(|&node| cluster.role(node) == Role::Gone && is_unheard(&cluster, node)) {
            let forget = async move |worker: Worker| match is_awaited(&worker.workers().await?, node) {
                true => worker.forget(&name(node)).await.map(|()| true),
                false => Ok(false),
            };
            if let Some(Ok(true)) = ask(&cluster, world.chance.pick(&cluster.nodes()), forget).await {
                world.count("workers that an operator declared gone: it never checked in (Loss)");
            }
        }
    }
}

/// Whether some worker says that it keeps files for this node's sake, and asks for `baton forget`.
pub fn is_awaited(workers: &[WorkerStatus], node: NodeId) -> bool {
    let mut requests = workers.iter().filter_map(|it| it.reason.as_ref()).filter(|it| it.contains("baton forget"));
    requests.any(|reason| reason.split([' ', ',', '.']).any(|word| word == name(node)))
}

/// Whether the catalog cannot tell that it has all of this member's records. One that has finished a drain is never such.
fn is_unheard(cluster: &Cluster, node: NodeId) -> bool {
    let standing = standings(cluster).of(&name(node));
    let has_checked_in = checked_in_as(cluster, node).is_some_and(|noted| noted.is_in_turn_of(standing));
    is_listed(cluster, node) && standing.stage < Stage::Relieved && !has_checked_in
}

/// The standing in its note, unless that is missing or blank.
pub fn checked_in_as(cluster: &Cluster, node: NodeId) -> Option<Standing> {
    let note = cluster.world.catalog.lock().entries.get(&format!("checked-in/{}", name(node))).cloned()?;
    let (signed, standing): (String, Standing) = serde_json::from_slice(&note.value).expect("it is a note");
    (signed == name(node)).then_some(standing)
}

/// Whether the catalog has it as a member that is not gone.
fn is_listed(cluster: &Cluster, node: NodeId) -> bool {
    let entry = cluster.world.catalog.lock().entries.get(&format!("members/{}", name(node))).map(|it| it.value.clone());
    entry.and_then(|value| serde_json::from_slice::<Member>(&value).ok()).is_some_and(|member| !member.gone)
}

/// Why nothing can safely go on without word from this machine, which has one of the `absent` witnesses.
fn necessity(cluster: &Cluster, machine: MachineId, absent: &[NodeId]) -> Option<&'static str> {
    let is_other = |other: &MachineId| *other != machine;
    let blank = cluster.machines_with_new_disks();
    let has_enrolled = |node| cluster.world.catalog.lock().entries.contains_key(&format!("enrolled/{}", name(node)));
    let present = cluster.staying_machines(|node| !absent.contains(&node));
    if present.iter().all(|other| blank.contains(other)) {
        // It might come back to an emptied catalog, and recover that without knowing of the new ones.
        Some("the last witness")
    } else if is_recovered(cluster) {
        // A new worker's name would be on one disk alone.
        let known = cluster.staying_machines(|node| !absent.contains(&node) && has_enrolled(node));
        (known.len() < 2).then_some("one of two")
    } else if absent.iter().any(|&node| is_other(&cluster.machine(node))) {
        // A change may be on just these two.
        Some("two are absent")
    } else {
        // The other's disk may be an old one, for all that a recovery can tell.
        cluster.machines_that_lag().iter().any(is_other).then_some("another has only its disk")
    }
}

/// The nodes that cannot do what is waited for, for as long as the runs last.
fn cut_off(cluster: &Cluster) -> Vec<NodeId> {
    let Some((fault, machine)) = *cluster.lasting_fault.lock() else { return Vec::new() };
    let is_unable = |node: &NodeId| match fault {
        // A third machine reaches both ends of a broken path, and a slow disk answers in the end.
        Fault::BrokenPath | Fault::SlowDisk => false,
        // A recovery needs its writes. A new worker needs only its answer, which takes the catalog's tag.
        Fault::CatalogOutOfReach => !is_recovered(cluster) || !cluster.has_tag(*node),
        // A recovery needs only what the disk had. A new worker needs its name written there.
        Fault::FullDisk => is_recovered(cluster),
        Fault::StalledDisk => is_recovered(cluster) || !cluster.has_read_disk(*node),
        _ => true,
    };
    cluster.nodes_on(machine).into_iter().filter(is_unable).collect()
}

/// Whether some worker is not a witness yet, and not through a fault of its own machine.
fn has_applicant(cluster: &Cluster) -> bool {
    let lasting =
        cluster.lasting_fault.lock().filter(|(fault, _)| !matches!(fault, Fault::BrokenPath | Fault::SlowDisk));
    cluster.machines_with_new_disks().into_iter().any(|new| lasting.is_none_or(|(_, machine)| machine != new))
}

fn is_recovered(cluster: &Cluster) -> bool {
    cluster.world.catalog.lock().recovered_term().is_some()
}

pub fn standings(cluster: &Cluster) -> Standings {
    let entry = cluster.world.catalog.lock().entries.get("standings").map(|entry| entry.value.clone());
    entry.map(|value| serde_json::from_slice(&value).expect("the entry holds standings")).unwrap_or_default()
}
