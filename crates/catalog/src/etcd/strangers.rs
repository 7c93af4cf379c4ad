//! Tells this catalog's members from a machine that has gone to another cluster, and has kept its address.
//!
//! etcd's id of the cluster changes when ours is rebuilt, so it cannot tell. This client's catalog is the
//! [incarnation](super::incarnation) that most of its addresses have shown. A member that shows another is a stranger, or
//! the catalog has restarted, and a confirmed read finds out which.

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use serde_json::Value;
use tokio::time::timeout_at;

use super::{
    Client,
    gateway::{Failure, Gateway},
    incarnation::ObservedStamp,
    patience::Patience,
};
use crate::{Catalog, Unavailable};

impl Client {
    /// The answer of one member of this catalog. `read` sends a transaction that only reads, and ends with the stamp.
    pub(super) async fn ask_own<'a: 'b, 'b, F: Future<Output = Result<Value, Failure>> + Send + 'b>(
        &'a self,
        patience: Patience,
        read: impl Fn(&'b Gateway) -> F,
    ) -> Result<(&'a Gateway, Value), Unavailable> {
        let is_own = |answer: &Value| ObservedStamp::of(answer).incarnation() == Some(self.seen.lock().incarnation);
        let first = self.members.ask(patience.clone(), &read).await.map(|answer| (answer.from, answer.value))?;
        if is_own(&first.1) {
            return Ok((self.members.find(first.0), first.1));
        }
        let reason = |member: &Gateway| format!("{} is of another catalog, or this one has restarted", member.address);
        timeout_at(patience.deadline(), self.get("")).await.map_err(|_| Unavailable::no_quorum(reason(first.0)))??;
        if is_own(&first.1) {
            return Ok((self.members.find(first.0), first.1));
        }
        let read_own = |member| {
            let answer = read(member);
            async move {
                Some(answer.await?).filter(is_own).ok_or_else(|| Failure { reason: reason(member), in_doubt: false })
            }
        };
        let answer = self.members.ask(patience, read_own).await?;
        Ok((self.members.find(answer.from), answer.value))
    }

    /// Whether an incarnation that two members have shown is this catalog's. Two of five may both be strangers.
    pub(super) async fn is_of_most(&self, incarnation: u64, patience: &Patience) -> bool {
        let needed = self.members.len().div_ceil(2);
        if needed <= 2 || self.seen.lock().incarnation == incarnation {
            return true;
        }
        let answers = FuturesUnordered::from_iter(self.members.all().iter().map(Gateway::observe));
        let alike = answers.filter(|seen| ready(seen.as_ref().is_ok_and(|it| it.incarnation() == Some(incarnation))));
        timeout_at(patience.deadline(), alike.take(needed).count()).await == Ok(needed)
    }
}
