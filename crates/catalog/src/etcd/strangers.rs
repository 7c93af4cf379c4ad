//! Tells this catalog's members from a machine that has gone to another cluster, and has kept its address.
//!
//! etcd's id of the cluster changes when ours is rebuilt, so it cannot tell. This client's catalog is the
//! [incarnation](super::incarnation) that most of its addresses have shown. A member that shows another is a stranger, or
//! the catalog has restarted, and a confirmed read finds out which.

use std::time::Duration;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tokio::time::{Instant, timeout_at};

use super::{
    Client,
    endpoint::{Endpoint, Failure},
    stamp::ObservedStamp,
};
use crate::{Catalog, Unavailable};

/// A large answer may have used up all of a call's time.
const LEAST_WAIT: Duration = Duration::from_secs(1);

impl Client {
    /// A member of this catalog that has just answered.
    pub(super) async fn own_member(&self, deadline: Instant) -> Result<&Endpoint, Unavailable> {
        let is_own = |stamp: &ObservedStamp| stamp.incarnation() == Some(self.seen.lock().incarnation);
        let (member, stamp) = self.members.ask(deadline, Endpoint::observe).await.map(|it| (it.from, it.value))?;
        if is_own(&stamp) {
            return Ok(member);
        }
        let reason = |member: &Endpoint| format!("{} is of another catalog, or this one has restarted", member.address);
        timeout_at(deadline, self.read(&[])).await.map_err(|_| Unavailable::NoQuorum(reason(member)))??;
        if is_own(&stamp) {
            return Ok(member);
        }
        let observe_own = |member| async move {
            let stamp = Some(Endpoint::observe(member).await?).filter(is_own);
            stamp.ok_or_else(|| Failure { reason: reason(member), in_doubt: false })
        };
        Ok(self.members.ask(deadline, observe_own).await?.from)
    }

    /// Fails unless most members are of the incarnation in which these `witnesses` have answered, and so have all that those had.
    /// Two of five may both be strangers. Nor does etcd's own quorum prove it, as that counts members that have diverged.
    pub(super) async fn confirm_with_most(
        &self,
        witnesses: &[&Endpoint],
        incarnation: Option<u64>,
        deadline: Instant,
    ) -> Result<(), Unavailable> {
        let (all, most) = (self.members.len(), self.members.len() / 2 + 1);
        let needed = most.saturating_sub(witnesses.len());
        let others = self.members.all().iter().filter(|&member| !witnesses.iter().any(|&it| std::ptr::eq(it, member)));
        let answers = FuturesUnordered::from_iter(others.map(Endpoint::observe));
        let alike = answers.filter(|seen| ready(seen.as_ref().is_ok_and(|it| it.incarnation() == incarnation)));
        if timeout_at(deadline.max(Instant::now() + LEAST_WAIT), alike.take(needed).count()).await == Ok(needed) {
            return Ok(());
        }
        Err(Unavailable::NoQuorum(format!(
            "{} has answered, but {most} of the {all} members must show that this is the cluster's catalog",
            witnesses[0].address
        )))
    }
}
