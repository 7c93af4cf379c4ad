//! From the queue to a coordinator. Whoever is given a run waits for its turn; the scheduler then names a placement,
//! and one of it to coordinator.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{
    Epoch,
    admission::{Demand, Placement},
    record::RunRecord,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::accept;
use crate::{
    admission::{queue_up, time_limit},
    message::{Reply, Request},
    node::Node,
};

/// A worker that has agreed to coordinate may be unable to, for want of the catalog. It gets this long.
pub(super) const TIME_TO_CLAIM: Duration = Duration::from_secs(2);

/// Leave to begin a run without asking the scheduler again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// The epoch in the run's record when it was admitted.
    pub epoch: Epoch,
    pub placement: Placement,
}

/// Waits for the run's turn. Gives its placement, if this worker is to coordinate it.
pub(super) async fn await_turn(
    node: &Arc<Node>,
    record: &RunRecord,
    demand: &Demand,
) -> Result<Option<Placement>, Unavailable> {
    let Some((placement, coordinator)) = queue_up(node, record, demand).await? else { return Ok(None) };
    let (id, offer) = (record.run.id.clone(), Offer { epoch: record.epoch, placement });
    let members = node.fleet.known();
    let Some(coordinator) = members.iter().find(|member| member.name == coordinator && member.name != node.config.name)
    else {
        return Ok(Some(offer.placement));
    };
    let request = Request::Coordinate(id.clone(), Some(offer.clone()));
    let reply = timeout(time_limit(node, demand), node.fleet.call(coordinator, &request)).await;
    if !matches!(reply.inspect_err(|_| node.fleet.suspect(&coordinator.name)), Ok(Ok(Reply::Yes))) {
        return Ok(Some(offer.placement));
    }
    let this = node.clone();
    node.host.spawn(async move {
        sleep(TIME_TO_CLAIM).await;
        if this.witness.recall(&id).await.is_some_and(|seen| seen.epoch == offer.epoch) {
            accept(&this, &id, Some(offer));
        }
    });
    Ok(None)
}
