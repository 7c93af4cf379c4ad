//! From the queue to a coordinator. Whoever is given a run waits for its turn; the scheduler then names a placement,
//! and one of its workers as the coordinator.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_cluster::{Entry, Fleet};
use baton_protocol::{
    Epoch,
    admission::{Demand, Placement, RENEWAL_GAP, WorkerRing},
    record::RunRecord,
    view::Phase,
};
use baton_scheduler::queue_up;
use baton_submission::Submission;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    CoordinatorService, Request, coordinate::step_down_alone, forecast, takeover::accept,
    worker_group::reaches_second_machine,
};

/// A worker that has agreed to coordinate may be unable to, for want of the catalog. It gets this long.
pub(crate) const TIME_TO_CLAIM: Duration = Duration::from_secs(2);

/// Leave to begin a run without asking the scheduler again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// The epoch in the run's record when it was admitted.
    pub epoch: Epoch,
    /// The workers that the scheduler has given it.
    pub placement: Placement,
}

/// Waits for the run's turn. Gives its placement, if this worker is to coordinate it.
pub(crate) async fn await_turn(
    service: &Arc<CoordinatorService>,
    (entry, record): (&Entry, &RunRecord),
    submission: &Submission,
    demand: &Demand,
) -> Result<Option<Placement>, Unavailable> {
    let Some((mut placement, coordinator)) = queue_unless_alone(service, record, demand).await? else {
        return Ok(None);
    };
    if make_offer(service, (entry, record), submission, &placement, &coordinator).await {
        return Ok(None);
    }
    // Coordinated from here, the run would no longer be on one machine.
    if coordinator != service.fleet.me.name
        && let Some(next) = next_machine(&service.fleet, demand, &placement, &coordinator)
    {
        placement = next;
        if make_offer(service, (entry, record), submission, &placement, &placement[0]).await {
            return Ok(None);
        }
    }
    Ok(Some(placement))
}

/// The stand-ins for a run that suits one machine, if that of its `coordinator` is of no use.
fn next_machine(fleet: &Fleet, demand: &Demand, placement: &[String], coordinator: &str) -> Option<Placement> {
    let members = fleet.known();
    let refused = fleet.named(coordinator).filter(|_| demand.suits_one_machine(&members))?.machine;
    let ring = WorkerRing::new(&members, demand);
    let usable = ring.around(placement).filter(|it| it.machine != refused && !it.draining && !it.has_left());
    let mut next = Vec::from_iter(usable.take(demand.workers).map(|it| it.name.clone()));
    next.sort_unstable();
    (!next.is_empty()).then_some(next)
}

/// Gives whether `coordinator` is another worker, and has agreed.
async fn make_offer(
    service: &Arc<CoordinatorService>,
    (entry, record): (&Entry, &RunRecord),
    submission: &Submission,
    placement: &[String],
    coordinator: &str,
) -> bool {
    forecast::plan_on(service, record, submission, placement);
    let (id, offer) = (record.run.id.clone(), Offer { epoch: record.epoch, placement: placement.to_vec() });
    let Some(coordinator) = service.fleet.named(coordinator).filter(|it| it.name != service.fleet.me.name) else {
        return false;
    };
    let request = match service.submissions.sent(record).filter(|_| record.epoch == 0) {
        Some(submission) => Request::Begin { id: id.clone(), offer: offer.clone(), entry: entry.sent(), submission },
        None => Request::Coordinate { id: id.clone(), offer: Some(offer.clone()) },
    };
    let time_limit = baton_scheduler::time_limit(&service.fleet, &submission.demand);
    let reply = timeout(time_limit, service.fleet.call(&coordinator, &request)).await;
    if !matches!(reply.inspect_err(|_| service.fleet.suspect(&coordinator.name)), Ok(Ok(true))) {
        return false;
    }
    let this = service.clone();
    service.fleet.host.spawn(async move {
        sleep(TIME_TO_CLAIM).await;
        if this.registry.seen.newest(&id).is_some_and(|seen| seen.epoch == offer.epoch) {
            accept(&this, &id, Some(offer));
        }
    });
    true
}

/// With one machine left it is not the queue that a run waits for. So it leaves the queue, and is paused until another
/// machine answers. If this worker is only cut off, another takes the run up.
async fn queue_unless_alone(
    service: &CoordinatorService,
    record: &RunRecord,
    demand: &Demand,
) -> Result<Option<(Placement, String)>, Unavailable> {
    let CoordinatorService { fleet, registry, .. } = service;
    let until_alone = async {
        sleep(RENEWAL_GAP).await;
        while reaches_second_machine(fleet).await {
            sleep(RENEWAL_GAP).await;
        }
    };
    if record.phase != Phase::Paused || reaches_second_machine(fleet).await {
        tokio::select! {
            biased;
            turn = queue_up(fleet, registry, record, demand) => return turn,
            () = until_alone => {}
        }
    }
    let entry = registry.get(&record.run.id).await?;
    if let Some(now) = entry.live().filter(|now| (&now.run, now.epoch) == (&record.run, record.epoch)) {
        step_down_alone(service, &entry, now.clone()).await?;
        baton_scheduler::withdraw(fleet, now).await;
    }
    Ok(None)
}
