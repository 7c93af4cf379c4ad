//! Admission, as workers speak it. The decisions are in [`baton_protocol::admission`].
//!
//! The scheduler is the first worker, by name, that is not suspected of being dead. Each worker finds it for itself, so
//! a worker that reaches no other is its own.

mod admission_queue;
mod demand;
mod reservation;
mod speed_probe;

use std::{collections::BTreeMap, time::Duration};

use baton_host::Turn;
use baton_protocol::{
    Digest,
    admission::{CHOOSY_FROM_WORKERS, Demand, Place},
    copies::Member,
    record::RunRecord,
    view::{Phase, RunStatus},
};
use baton_store::LocalStores;
use tokio::time::timeout;

pub(crate) use self::{
    admission_queue::{AdmissionQueue, attend},
    demand::{demand, prepared_tables, with_room, workers},
    reservation::{Reservation, queue_up},
    speed_probe::report_speed_probes,
};
use crate::{
    message::{Reply, Request},
    node::Node,
};

/// A status does not wait longer for its place in the queue.
const PLACE_TIMEOUT: Duration = Duration::from_millis(500);
/// A small run may be over before a dead worker is known for dead, so it waits no longer than this for one.
const SMALL_RUN_TIMEOUT: Duration = Duration::from_millis(400);

/// How long a run waits for a worker of its placement before it takes another, if there are plenty.
pub(crate) fn time_limit(node: &Node, demand: &Demand) -> Duration {
    let has_plenty = node.fleet.known().len() >= CHOOSY_FROM_WORKERS.max(demand.workers.saturating_mul(4));
    let is_small = demand.bytes <= node.config.tuning.admission.small_bytes;
    if has_plenty && is_small { SMALL_RUN_TIMEOUT } else { Duration::MAX }
}

/// A place in the queue for the compute threads, for a job of this analyst's run that only this worker does.
pub(crate) fn turn(analyst: &str, id: &str) -> Turn {
    let number = |name: &str| Digest::of(name.as_bytes()).0 as u64;
    Turn { analyst: number(analyst), run: number(id), workers: 1, is_brief: true, rank: 0 }
}

/// The places of the runs that wait, or of the one with this id; none if the scheduler does not answer.
pub(crate) async fn places(node: &Node, id: Option<&str>) -> BTreeMap<String, Place> {
    match timeout(PLACE_TIMEOUT, ask_scheduler(node, &Request::Queue(id.map(Into::into)))).await {
        Ok(Some(Reply::Queue(places))) => places.into_iter().map(|place| (place.id.clone(), place)).collect(),
        _ => BTreeMap::new(),
    }
}

/// Tells those that are queued their places. No record has them, as one admission would change them all.
pub(crate) async fn add_places(node: &Node, statuses: &mut [RunStatus]) {
    let queued: Vec<_> = statuses.iter_mut().filter(|status| status.phase == Phase::Queued).collect();
    let mut places = match &queued[..] {
        [] => return,
        [only] => places(node, Some(&only.id)).await,
        _ => places(node, None).await,
    };
    for status in queued {
        if let Some(Place { place, reason, .. }) = places.remove(&status.id) {
            (status.place, status.reason) = (Some(place), Some(reason));
        }
    }
}

/// Takes a run out of the queue that a user has just stopped, or its turn would come and hold up the others. The
/// reservation of one that has a coordinator is given back by that coordinator.
pub(crate) async fn withdraw(node: &Node, before: &RunRecord) {
    if before.wants_coordinator() && before.coordinator.is_none() {
        let _ =
            timeout(PLACE_TIMEOUT, ask_scheduler(node, &Request::Leave(before.run.clone(), before.epoch + 1))).await;
    }
}

/// `None` if it does not answer, after which the next in line is the scheduler.
async fn ask_scheduler(node: &Node, request: &Request) -> Option<Reply> {
    let members = node.fleet.known();
    let scheduler = members.iter().find(|member| !is_passed_over(node, member)).unwrap_or(&node.fleet.me);
    node.fleet.call(scheduler, request).await.ok()
}

fn is_passed_over(node: &Node, member: &Member) -> bool {
    member.name != node.config.name && node.fleet.is_suspect(member)
}
