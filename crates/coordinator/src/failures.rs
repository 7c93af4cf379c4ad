//! What a coordinator does about failing machines: it reports the failures that it meets, and hands the run over if its
//! own machine keeps failing. The policy is in [`baton_protocol::backoff`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_cluster::Fleet;
use baton_protocol::{admission::Placement, copies::Member, record::RunRecord};
use baton_runtime::RetryableFailure;
use baton_store::LocalStores;
use tokio::time::{sleep, timeout};

use crate::{
    Offer, Request,
    offer::TIME_TO_CLAIM,
    worker_group::{first_available, lot},
};

/// Workers of so many other machines are asked whether this one is cut off, and get so long to answer.
const BYSTANDERS: usize = 8;
const BYSTANDER_TIMEOUT: Duration = Duration::from_millis(500);

/// Finds out which machine's failure has ended an epoch, if any, and reports it.
pub(crate) async fn diagnose(fleet: &Arc<Fleet>, worker_group: &[Member], retryable_failure: &RetryableFailure) {
    let &RetryableFailure::Lost { worker, is_dead, .. } = retryable_failure else { return };
    let Some(lost) = worker_group.get(worker) else { return };
    // A process that has died may be back already. One that answers after a silence may only have a bad link.
    if !is_dead && (fleet.health_check(lost).await.is_some() || fleet.has_stalled_disk(lost)) {
        return;
    }
    let members = fleet.known();
    let is_cut_off = !is_dead && {
        let bystanders = worker_group.iter().chain(members.iter().filter(|member| !fleet.is_suspect(member)));
        let bystanders =
            bystanders.filter(|it| !it.draining && it.machine != lost.machine && it.machine != fleet.me.machine);
        let mut machines = BTreeSet::new();
        let bystanders = Vec::from_iter(bystanders.filter(|it| machines.insert(&it.machine)).take(BYSTANDERS));
        !bystanders.is_empty()
            && !matches!(timeout(BYSTANDER_TIMEOUT, first_available(fleet, bystanders)).await, Ok(Some(_)))
    };
    let failed = if is_cut_off { members.iter().find(|member| member.name == fleet.me.name) } else { Some(lost) };
    // It has been in this epoch, so any earlier failure of it had ended.
    report(fleet, failed.map(|member| Member { failures: member.failures.up(), ..member.clone() }));
}

/// Counts a failure for the machine of each of these workers, as they were listed before they failed. It holds here at
/// once, and recovery does not wait for the catalog to have it.
pub(crate) fn report(fleet: &Arc<Fleet>, lost: impl IntoIterator<Item = Member>) {
    let one_for_each_machine = BTreeMap::from_iter(lost.into_iter().map(|member| (member.machine.clone(), member)));
    for member in one_for_each_machine.into_values() {
        let (fleet, member) = (fleet.clone(), Member { failures: member.failures.down(), ..member });
        fleet.observe_failures([&member]);
        fleet.host.clone().spawn(async move { _ = fleet.list_failures(&member).await });
    }
}

/// Asks `successor` to coordinate the run, which has no coordinator, and gives it time to. The run keeps its
/// `placement`, if it has just been admitted.
pub(crate) async fn hand_over(fleet: &Fleet, record: &RunRecord, placement: Option<Placement>, successor: &Member) {
    tracing::info!(run = record.run.id, to = successor.name, "this machine is unfit, so another is to coordinate");
    let offer = placement.map(|placement| Offer { epoch: record.epoch, placement });
    if let Ok(true) = fleet.call(successor, &Request::Coordinate { id: record.run.id.clone(), offer }).await {
        sleep(TIME_TO_CLAIM).await;
    }
}

/// Asks the `candidates` in turn to coordinate a run that this worker has given up, until one will.
pub(crate) async fn find_successor(fleet: &Fleet, record: &RunRecord, candidates: &[Member]) {
    let mut successors = Vec::from_iter(candidates.iter().filter(|it| it.name != fleet.me.name && !it.draining));
    successors.sort_by_cached_key(|member| {
        (record.retry_status.unable.contains(&member.name), fleet.is_suspect(member), lot(fleet, member))
    });
    for successor in successors {
        if matches!(
            fleet.call(successor, &Request::Coordinate { id: record.run.id.clone(), offer: None }).await,
            Ok(true)
        ) {
            return;
        }
    }
}
