//! An operator who declares workers gone, but only where no rule could safely do without them.
//!
//! Those cases are the two waits of the fault model in `docs/guarantees.md`, and in
//! `journal/bugs/N-inputs-a-second-shared-store.md`. In any other, runs must go on by themselves, so
//! a wait that the code could have avoided is not hidden.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_frontend::Worker;
use baton_mirror::{Header, Roster};
use baton_protocol::copies::Member;
use tokio::time::sleep;

use crate::{
    clients::ask,
    cluster::{Cluster, Role, name},
    copies::report_on,
    faults::Fault,
    world::NodeId,
};

/// How long runs wait for mirrors before an operator looks into it.
const DELAY: Duration = Duration::from_secs(20);

/// What clients count, and so complain of.
const TOO_FEW_VOTES: &str = "refusals and statuses which said that too few machines could compare an input";

/// What the operator does, for as long as the story lasts.
pub async fn forget_lost_workers(cluster: Arc<Cluster>) {
    let (world, mut waiting_since) = (&cluster.world, Duration::ZERO);
    loop {
        sleep(Duration::from_secs(1)).await;
        let count = world.drives.lock().len();
        let absent =
            Vec::from_iter((0..count).filter(|&node| cluster.role(node) == Role::Gone).chain(cut_off(&cluster)));
        // One that was drained is never forgotten, whatever the roster says.
        let lost = absent.iter().filter(|node| !cluster.drained.lock().contains(node));
        let due = Vec::from_iter(lost.filter_map(|&node| Some((node, necessity(&cluster, node, &absent)?))));
        if due.is_empty() {
            waiting_since = world.now();
        }
        for (node, why) in due.into_iter().filter(|_| world.now() > waiting_since + DELAY) {
            let forget = async move |worker: Worker| worker.forget(&name(node)).await;
            if let Some(Ok(())) = ask(&cluster, world.chance.pick(&cluster.nodes()), forget).await {
                let fault = cluster.lasting_fault.lock().filter(|_| cluster.role(node) != Role::Gone);
                let trouble = fault.map_or(Fault::Loss, |(fault, _)| fault);
                world.count(format!("workers that an operator declared gone: {why} ({trouble:?})"));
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
        let votes = |member: Member| !member.gone && !member.draining;
        let listed = Vec::from_iter((0..count).filter(|&node| entry_of(&cluster, node).is_some_and(votes)));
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

/// Whether the catalog has it as a member that is not gone.
pub fn is_listed(cluster: &Cluster, node: NodeId) -> bool {
    entry_of(cluster, node).is_some_and(|member| !member.gone)
}

fn entry_of(cluster: &Cluster, node: NodeId) -> Option<Member> {
    let entry = cluster.world.catalog.lock().entries.get(&format!("workers/{}", name(node))).map(|it| it.value.clone());
    entry.and_then(|value| serde_json::from_slice::<Member>(&value).ok())
}

/// Why nothing can safely go on without this one of the `absent` nodes.
fn necessity(cluster: &Cluster, node: NodeId, absent: &[NodeId]) -> Option<&'static str> {
    let state = cluster.world.catalog.lock().state()?;
    let is_absent = |mirror: &String| absent.iter().any(|&node| name(node) == *mirror);
    // A newcomer counts from the batch that names it, also if it is lost before that is confirmed.
    let pending = state.control.pending.as_ref().map(|batch| batch.roster.clone());
    let rosters = Vec::from_iter(rosters(cluster).into_iter().chain(pending));
    let mut own = rosters
        .iter()
        .filter(|it| it.machine_of(&name(node)).is_some() && !state.control.forgotten.contains(&name(node)));
    if state.control.is_open {
        return own
            .any(|it| it.machines_with(|mirror| !is_absent(mirror)) <= it.spares() + 1)
            .then_some("at most f + 1 are left");
    }
    let drives = cluster.world.drives.lock();
    let is_blank = |mirror: &String| {
        (0..drives.len()).any(|node| name(node) == *mirror && report_on(&drives[node]).noted.is_none())
    };
    own.any(|it| it.machines_with(|mirror| is_absent(mirror) || is_blank(mirror)) > it.spares())
        .then_some("more than f are dead")
}

/// Those that may be in force.
pub fn rosters(cluster: &Cluster) -> Vec<Roster<String>> {
    let control = cluster.world.catalog.lock().state().map(|state| state.control).unwrap_or_default();
    let copies = Vec::from_iter(
        cluster.nodes().into_iter().filter_map(|node| report_on(&cluster.world.drives.lock()[node]).copy),
    );
    let newest =
        copies.into_iter().filter(|_| !control.is_open).chain(control.base.clone()).max_by_key(|it| it.position);
    let Some(Header { roster, outgoing, .. }) = newest else { return Vec::new() };
    outgoing.into_iter().filter(|_| control.confirmed().is_none()).chain([roster]).collect()
}

/// The nodes that cannot do what is waited for, for as long as the runs last.
fn cut_off(cluster: &Cluster) -> Vec<NodeId> {
    let Some((fault, machine)) = *cluster.lasting_fault.lock() else { return Vec::new() };
    let is_unable = |node: &NodeId| match fault {
        // A third machine reaches both ends of a broken path, and a slow disk answers in the end.
        Fault::BrokenPath | Fault::SlowDisk => false,
        // An opening needs its report. A batch needs the catalog's tag, and perhaps a snapshot.
        Fault::CatalogOutOfReach => true,
        // An opening needs only what the disk had.
        Fault::FullDisk => is_open(cluster),
        Fault::StalledDisk => is_open(cluster) || !cluster.has_read_disk(*node),
        _ => true,
    };
    cluster.nodes_on(machine).into_iter().filter(is_unable).collect()
}

fn is_open(cluster: &Cluster) -> bool {
    cluster.world.catalog.lock().state().is_some_and(|state| state.control.is_open)
}
