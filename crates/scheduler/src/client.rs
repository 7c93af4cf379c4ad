//! What any worker asks of the scheduler, and how it finds it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_cluster::Fleet;
use baton_protocol::{
    admission::{CHOOSY_FROM_WORKERS, Demand, Place, Placement},
    copies::Member,
    reasons::{Code, Reason},
    record::RunRecord,
    view::{Phase, RunStatus},
};
use baton_store::LocalStores;
use tokio::time::timeout;

use crate::{Reply, Request};

/// A status does not wait longer for its place in the queue.
const PLACE_TIMEOUT: Duration = Duration::from_millis(500);
/// A run may be over before a dead worker is known for dead, so it waits no longer than this if there are plenty of others.
const WORKER_TIMEOUT: Duration = Duration::from_millis(400);

/// How long a run waits for a worker of its placement before it takes another.
pub fn time_limit(fleet: &Fleet, demand: &Demand) -> Duration {
    let has_plenty = fleet.size() >= CHOOSY_FROM_WORKERS.max(demand.workers.saturating_mul(4));
    if has_plenty { WORKER_TIMEOUT } else { Duration::MAX }
}

/// Where a run would go if it applied now; nowhere if it would have to wait, or the scheduler does not answer.
pub async fn foresee(fleet: &Fleet, demand: Demand) -> Placement {
    match timeout(PLACE_TIMEOUT, ask_scheduler(fleet, &Request::Foresee(Box::new(demand)))).await {
        Ok(Some(Reply::Placement(placement))) => placement,
        _ => Placement::new(),
    }
}

/// The places of the runs that wait, or of the one with this id; none if the scheduler does not answer.
pub async fn places(fleet: &Fleet, id: Option<&str>) -> BTreeMap<String, Place> {
    ask_for_queue(fleet, id).await.0
}

/// The same, and why none of them could save, if too few disks answer.
async fn ask_for_queue(fleet: &Fleet, id: Option<&str>) -> (BTreeMap<String, Place>, Option<Reason>) {
    match timeout(PLACE_TIMEOUT, ask_scheduler(fleet, &Request::Queue { id: id.map(Into::into) })).await {
        Ok(Some(Reply::Queue { places, lack_of_disks })) => {
            (places.into_iter().map(|place| (place.id.clone(), place)).collect(), lack_of_disks)
        }
        _ => Default::default(),
    }
}

/// Tells those that are queued their places. No record has them, as one admission would change them all. While too few
/// disks answer they are shown as paused, like the runs before them, also if their turn has just come. The scheduler keeps
/// their places.
///
/// Gives the runs that their reasons end with, by the ids of those that wait. See [`Place::behind`].
pub async fn add_places(fleet: &Fleet, statuses: &mut [RunStatus]) -> BTreeMap<String, String> {
    let mut ahead = BTreeMap::new();
    let queued: Vec<_> = statuses.iter_mut().filter(|status| status.phase == Phase::Queued).collect();
    let (mut places, lack_of_disks) = match &queued[..] {
        [] => return ahead,
        [only] => ask_for_queue(fleet, Some(&only.id)).await,
        _ => ask_for_queue(fleet, None).await,
    };
    for status in queued {
        if let Some(lack) = &lack_of_disks {
            status.pause_for(lack);
        } else if let Some(Place { id, place, reason, behind, work, ends_in }) = places.remove(&status.id) {
            ahead.extend(behind.map(|behind| (id, behind)));
            status.place = Some(place);
            status.explain(&Reason::new(Code::Queued, reason));
            status.expected_end_ms = work.end_ms(fleet.host.now_ms(), ends_in);
        }
    }
    ahead
}

/// Takes a run out of the queue that a user has just stopped, or its turn would come and hold up the others. The
/// reservation of one that has a coordinator is given back by that coordinator.
pub async fn withdraw(fleet: &Fleet, before: &RunRecord) {
    if before.wants_coordinator() && before.coordinator.is_none() {
        let _ = timeout(
            PLACE_TIMEOUT,
            ask_scheduler(fleet, &Request::Leave { run: before.run.clone(), epoch: before.epoch + 1 }),
        )
        .await;
    }
}

/// `None` if it does not answer, after which the next in line is the scheduler.
pub(crate) async fn ask_scheduler(fleet: &Fleet, request: &Request) -> Option<Reply> {
    let members = fleet.known();
    fleet.call(candidates(fleet, &members).next().unwrap_or(&fleet.me), request).await.ok()
}

/// The scheduler, and those who would follow it.
pub(crate) fn candidates<'a>(fleet: &'a Fleet, members: &'a [Member]) -> impl Iterator<Item = &'a Member> + Send {
    succession(members).filter(|member| !is_passed_over(fleet, member))
}

/// The order in which workers become the scheduler. The first of each machine come before all others, or a machine that
/// is silent would be waited for once for each of its workers.
pub(crate) fn succession(members: &[Member]) -> impl Iterator<Item = &Member> + Send {
    let (staying, mut machines) = (members.iter().filter(|member| !member.has_left()), BTreeSet::new());
    staying.clone().filter(move |member| machines.insert(&member.machine)).chain(staying)
}

/// Whether `member` is not to be the scheduler just now.
pub(crate) fn is_passed_over(fleet: &Fleet, member: &Member) -> bool {
    member.name != fleet.me.name && fleet.is_suspect(member)
}
