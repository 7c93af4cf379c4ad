//! From the queue to a lead. Whoever is given a run waits for its turn; the usher then names a team, and one of it to
//! lead.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{
    Epoch,
    admission::{Demand, Team},
    record::RunRecord,
};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::accept;
use crate::{
    admission::{patience, queue_up},
    message::{Reply, Request},
    node::Node,
};

/// A worker that has agreed to lead may be unable to, for want of the catalog. It gets this long.
pub(super) const TIME_TO_CLAIM: Duration = Duration::from_secs(2);

/// Leave to begin a run without asking the usher again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// The epoch in the run's record when it was admitted.
    pub epoch: Epoch,
    pub team: Team,
}

/// Waits for the run's turn. Gives its team, if this worker is to lead it.
pub(super) async fn await_turn(
    node: &Arc<Node>,
    record: &RunRecord,
    demand: &Demand,
) -> Result<Option<Team>, Unavailable> {
    let Some((team, lead)) = queue_up(node, record, demand).await? else { return Ok(None) };
    let (id, offer) = (record.run.id.clone(), Offer { epoch: record.epoch, team });
    let members = node.fleet.known();
    let Some(lead) = members.iter().find(|member| member.name == lead && member.name != node.config.name) else {
        return Ok(Some(offer.team));
    };
    let request = Request::Lead(id.clone(), Some(offer.clone()));
    let reply = timeout(patience(node, demand), node.fleet.call(lead, &request)).await;
    if !matches!(reply.inspect_err(|_| node.fleet.suspect(&lead.name)), Ok(Ok(Reply::Yes))) {
        return Ok(Some(offer.team));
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
