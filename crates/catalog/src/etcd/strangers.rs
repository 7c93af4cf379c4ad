//! Tells this catalog's members from a machine that has gone to another cluster, and has kept its address.
//!
//! etcd's id of the cluster changes when ours is rebuilt, so it cannot tell. This client's catalog is the
//! [incarnation](super::incarnation) that most of its addresses have shown. A member that shows another is a stranger, or
//! the catalog has restarted, and a confirmed read finds out which.

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use super::{
    Client,
    endpoint::{Endpoint, Failure},
    stamp::ObservedStamp,
};
use crate::{Catalog, Unavailable};

impl Client {
    /// A member of this catalog that has just answered.
    pub(super) async fn own_member(&self, deadline: Instant) -> Result<&Endpoint, Unavailable> {
        let is_own = |stamp: &ObservedStamp| stamp.incarnation() == Some(self.seen.lock().incarnation);
        let (member, stamp) = self.members.ask(deadline, Endpoint::observe).await.map(|it| (it.from, it.value))?;
        if is_own(&stamp) {
            return Ok(member);
        }
        let reason = |member: &Endpoint| format!("{} is of another catalog, or this one has restarted", member.address);
        timeout_at(deadline, self.read(&[])).await.map_err(|_| Unavailable::no_quorum(reason(member)))??;
        if is_own(&stamp) {
            return Ok(member);
        }
        let observe_own = |member| async move {
            let stamp = Some(Endpoint::observe(member).await?).filter(is_own);
            stamp.ok_or_else(|| Failure { reason: reason(member), in_doubt: false })
        };
        Ok(self.members.ask(deadline, observe_own).await?.from)
    }

    /// Whether an incarnation that two members have shown is this catalog's. Two of five may both be strangers.
    pub(super) async fn is_of_most(&self, incarnation: u64, deadline: Instant) -> bool {
        let needed = self.members.len().div_ceil(2);
        if needed <= 2 || self.seen.lock().incarnation == incarnation {
            return true;
        }
        let answers = FuturesUnordered::from_iter(self.members.all().iter().map(Endpoint::observe));
        let alike = answers.filter(|seen| ready(seen.as_ref().is_ok_and(|it| it.incarnation() == Some(incarnation))));
        timeout_at(deadline, alike.take(needed).count()).await == Ok(needed)
    }
}
