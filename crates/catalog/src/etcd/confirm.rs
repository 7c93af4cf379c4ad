//! Has a second member confirm what a first has said.
//!
//! A member that has misread its disk once may have skipped a write. Its old value then has a good checksum, so no check of
//! one answer can tell. But etcd numbers its writes and keeps some seconds of history. So the second member is asked what it
//! had when it had carried out as many writes as the first. Other writes that are under way cannot disturb that.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    Client, Swap, answers,
    failover::Answer,
    full,
    gateway::{Failure, Gateway, encode, number},
    incarnation::{ObservedStamp, read_stamp},
    patience::Patience,
    record::{REVISIONS, VALUES},
};
use crate::{Entry, Revision, Unavailable};

/// With fewer addresses than these, a client cannot do without one of them, and so believes any.
const CONFIRMING_MEMBERS: usize = 3;
const PAUSE_AFTER_DISSENT: Duration = Duration::from_millis(20);

/// A member's answer to a swap.
pub(super) struct Claim<'a> {
    pub from: &'a Gateway,
    pub answer: Value,
    /// What the key was at afterwards.
    pub revision: Option<Revision>,
}

impl Client {
    /// `range` gives the keys that are meant within a family. A member whose answer is damaged is passed over.
    pub(super) async fn read(
        &self,
        patience: Patience,
        range: impl Fn(&str) -> Value,
    ) -> Result<Vec<Entry>, Unavailable> {
        let [values, revisions] = &[VALUES, REVISIONS].map(|family| json!({ "request_range": range(family) }));
        if self.members.len() < CONFIRMING_MEMBERS {
            let transaction = &json!({ "success": [values, revisions, read_stamp()] });
            let read = self
                .members
                .ask(patience.clone(), |member| read_checked(member, transaction, &patience, answers::entries));
            let (entries, seen) = read.await?.value.ok_or_else(full)?;
            self.note(&seen);
            return Ok(entries);
        }
        loop {
            let (from, claimed, then) = self.read_revisions(&patience, revisions).await?;
            // After so long, etcd may have forgotten that moment. Both members are then asked at once, about a new one.
            let is_stale = Instant::now() > patience.first_deadline;
            let moment = match is_stale {
                true => from.revision().await.map_err(|failure| Unavailable::no_quorum(failure.reason))?,
                false => then.writes,
            };
            let earlier = &as_of(revisions, moment);
            let claim = async {
                if !is_stale {
                    return Ok(Some((claimed, then.incarnation)));
                }
                let (claimed, now) = self.read_revisions_again(from, &patience, earlier).await?;
                // The moment means nothing in another incarnation.
                Ok((now.incarnation == then.incarnation).then_some((claimed, then.incarnation)))
            };

            let transaction = &json!({ "success": [values, revisions, earlier, read_stamp()] });
            let check = |answer: &Value| answers::entries(answer).zip(answers::revisions(answer, 2));
            let ask = async |member| {
                let read = read_checked(member, transaction, &patience, check);
                // A late copy may find the moment forgotten, while the answer to an earlier one is on its way.
                if Instant::now() > patience.first_deadline {
                    read.await.map(Some)
                } else {
                    unless_out_of_step(read).await
                }
            };
            let (claim, second) = tokio::try_join!(claim, self.members.ask_another(from, patience.clone(), ask))?;
            let mut too_few = None;
            // Whichever of the two is sound, the second had every write that was done when this read began.
            if let Some(((entries, had), seen)) = second.value.map(|it| it.ok_or_else(full)).transpose()?
                && Some((had, seen.incarnation)) == claim
            {
                if self.is_of_most(seen.incarnation, &patience).await {
                    self.note(&seen);
                    return Ok(entries);
                }
                too_few = Some(Unavailable::no_quorum(format!(
                    "{} and {} agree, but {} of the {} members must show that this is the cluster's catalog",
                    from.address,
                    second.from.address,
                    self.members.len().div_ceil(2),
                    self.members.len()
                )));
            }
            self.members.take_next_pair(second.from);
            if Instant::now() + PAUSE_AFTER_DISSENT > patience.first_deadline {
                return Err(too_few.unwrap_or_else(|| dissent(from, second.from)));
            }
            drop(second.others);
            sleep(PAUSE_AFTER_DISSENT).await;
        }
    }

    /// What any one member gives for an `operation` that reads revisions.
    async fn read_revisions(
        &self,
        patience: &Patience,
        operation: &Value,
    ) -> Result<(&Gateway, Vec<Entry>, Seen), Unavailable> {
        let transaction = &json!({ "success": [operation, read_stamp()] });
        let ask = |member| read_checked(member, transaction, patience, |answer| answers::revisions(answer, 0));
        let Answer { value, from, .. } = self.members.ask(patience.clone(), ask).await?;
        let (revisions, seen) = value.ok_or_else(full)?;
        Ok((self.members.find(from), revisions, seen))
    }

    /// The same from one `member`, which has been slow. Any other might be the one that is to confirm it.
    async fn read_revisions_again(
        &self,
        member: &Gateway,
        patience: &Patience,
        operation: &Value,
    ) -> Result<(Vec<Entry>, Seen), Unavailable> {
        let transaction = &json!({ "success": [operation, read_stamp()] });
        let ask = |member| read_checked(member, transaction, patience, |answer| answers::revisions(answer, 0));
        self.members.ask_only(member, patience.for_slow_request(), ask).await?.value.ok_or_else(full)
    }

    /// Whether the swap has been carried out. `before` is what this client had seen when it was sent.
    pub(super) async fn confirm(
        &self,
        swap: &Swap,
        claim: &Claim<'_>,
        before: Seen,
        deadline: Instant,
    ) -> Result<bool, Unavailable> {
        let has_written = claim.revision == Some(swap.revision);
        if self.members.len() < CONFIRMING_MEMBERS {
            return Ok(has_written);
        }
        let (now, writes) = (json!({ "request_range": { "key": encode(&swap.revision_key) } }), writes(&claim.answer));
        let transaction = &json!({ "success": [now, as_of(&now, writes), read_stamp()] });
        let claimed = ObservedStamp::of(&claim.answer).incarnation();
        let ask = |member| {
            unless_out_of_step(async move {
                let answer = Gateway::call(member, "kv/txn", transaction).await?;
                let at = |operation| Some(answers::revisions(&answer, operation)?.pop().map(|entry| entry.revision));
                let (now, then) = at(0).zip(at(1)).ok_or_else(|| member.damaged(false))?;
                Ok((now, then, ObservedStamp::of(&answer).incarnation() == claimed))
            })
        };
        let second = self.members.ask_another(claim.from, deadline, ask).await?;
        // A member that has skipped a write counts too few, and would be confirmed by the time before that write.
        let is_behind = claimed == Some(before.incarnation) && writes < before.writes;
        match second.value {
            Some((now, then, _)) if now == Some(swap.revision) || (then == claim.revision && has_written) => Ok(true),
            Some((_, then, is_same_catalog)) if then == claim.revision && is_same_catalog && !is_behind => Ok(false),
            _ => {
                self.members.take_next_pair(second.from);
                Err(dissent(claim.from, second.from))
            }
        }
    }
}

/// Which incarnation gave an answer, and after how many writes.
#[derive(Clone, Copy, Default)]
pub(super) struct Seen {
    pub incarnation: u64,
    pub writes: u64,
}

pub(super) fn writes(answer: &Value) -> u64 {
    number(&answer["header"]["revision"])
}

/// Gives nothing if etcd is too full to say which incarnation it is.
async fn read_checked<T>(
    member: &Gateway,
    transaction: &Value,
    patience: &Patience,
    check: impl Fn(&Value) -> Option<T>,
) -> Result<Option<(T, Seen)>, Failure> {
    let Some((answer, incarnation)) = member.read_stamped(transaction, patience).await? else { return Ok(None) };
    Ok(Some((check(&answer).ok_or_else(|| member.damaged(false))?, Seen { incarnation, writes: writes(&answer) })))
}

fn as_of(operation: &Value, writes: u64) -> Value {
    let mut operation = operation.clone();
    operation["request_range"]["revision"] = writes.into();
    operation
}

/// Gives nothing if the member has not come to that many writes, or has long passed them.
async fn unless_out_of_step<T>(call: impl Future<Output = Result<T, Failure>>) -> Result<Option<T>, Failure> {
    match call.await {
        Err(failure) if failure.reason.contains("mvcc: required revision") => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn dissent(one: &Gateway, other: &Gateway) -> Unavailable {
    Unavailable::no_quorum(format!("{} and {} disagree", one.address, other.address))
}
