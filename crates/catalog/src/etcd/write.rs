//! Transactions. As with a [read](super::read), a second member confirms the outcome.

use std::time::Duration;

use etcd_client::{Compare, Txn, TxnOp};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use super::{
    CONFIRMING_MEMBERS, Client, Seen, dissent,
    endpoint::{Endpoint, FULL, Failure, Reply},
    full,
    operations::{self, NOW, is_at, read_local_revision, read_revisions, revisions},
    unless_out_of_step,
};
use crate::{Catalog, Condition, Entry, Range, Revision, Unavailable, Write, http::CALL_WITHIN};

/// How long a refused transaction waits to hear what became of its other copies.
const LATE_ANSWERS_WITHIN: Duration = Duration::from_millis(500);

struct Transaction<'a> {
    conditions: &'a [Condition],
    /// One of the entries that it puts, by which its success shows.
    proof: Option<&'a Entry>,
    /// Whether that entry must replace a certain revision. That one never returns, so at most one copy takes effect.
    may_be_repeated: bool,
    when: Vec<Compare>,
    then: Vec<TxnOp>,
    otherwise: Vec<TxnOp>,
}

/// A member's answer to a transaction.
struct Claim<'a> {
    from: &'a Endpoint,
    reply: Reply,
    has_written: bool,
    /// The key that shows the outcome, as it was afterwards. A success that only removes has none.
    evidence: Option<(&'a str, Option<Revision>)>,
}

impl<'a> Transaction<'a> {
    fn new(conditions: &'a [Condition], writes: &'a [Write]) -> Self {
        let mut puts = writes.iter().filter_map(Write::entry);
        let replacement = puts.clone().find(|put| conditions.iter().any(|(key, at)| *key == put.key && at.is_some()));
        Self {
            conditions,
            proof: replacement.or_else(|| puts.next()),
            may_be_repeated: replacement.is_some(),
            when: conditions.iter().flat_map(|(key, revision)| is_at(key, *revision)).collect(),
            then: writes.iter().flat_map(operations::write).collect(),
            otherwise: read_revisions(&Vec::from_iter(conditions.iter().map(|(key, _)| Range::key(key))), NOW),
        }
    }

    async fn send(&'a self, member: &'a Endpoint) -> Result<Claim<'a>, Failure> {
        self.claim(member, member.transact(&self.when, &self.then, &self.otherwise).await?)
    }

    fn as_part(&self) -> Txn {
        Txn::new().when(&*self.when).and_then(&*self.then).or_else(&*self.otherwise)
    }

    fn claim(&'a self, member: &'a Endpoint, reply: Reply) -> Result<Claim<'a>, Failure> {
        let success = self.proof.map(|proof| (&*proof.key, Some(proof.revision)));
        let found = revisions(&reply.found).ok_or_else(|| member.damaged(true))?;
        let found =
            Vec::from_iter(self.conditions.iter().zip(&found).map(|((key, _), found)| (&**key, revision_of(found))));
        if reply.has_succeeded || success.is_some_and(|success| found.contains(&success)) {
            return Ok(Claim { from: member, reply, has_written: true, evidence: success });
        }
        // A refusal counts only if it shows a condition that does not hold.
        let unmet = found.into_iter().zip(self.conditions).find(|(found, expected)| found.1 != expected.1);
        Ok(Claim {
            from: member,
            reply,
            has_written: false,
            evidence: Some(unmet.ok_or_else(|| member.damaged(true))?.0),
        })
    }
}

impl Client {
    pub(super) async fn write(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        let transaction = Transaction::new(conditions, writes);
        let (deadline, before) = (Instant::now() + CALL_WITHIN, *self.seen.lock());
        let claims = match transaction.may_be_repeated {
            true => self.send_until_answered(deadline, &transaction).await,
            false => self.send_once(deadline, |member| transaction.send(member)).await.map(|claim| vec![claim]),
        };
        for claim in claims.map_err(or_full)? {
            let claims = [(&transaction, claim)];
            if self.confirm(&claims, before, deadline).await?.remove(0)? {
                if transaction.proof.is_some() {
                    self.note_write(&claims[0].1.reply).await?;
                }
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes several transactions in one request. Each puts something, and none writes a key that another has.
    pub(super) async fn write_each(
        &self,
        all: &[(Vec<Condition>, Vec<Write>)],
    ) -> Result<Vec<Result<bool, Unavailable>>, Unavailable> {
        let transactions = &Vec::from_iter(all.iter().map(|(conditions, writes)| Transaction::new(conditions, writes)));
        let (deadline, before) = (Instant::now() + CALL_WITHIN, *self.seen.lock());
        let parts = Vec::from_iter(transactions.iter().map(Transaction::as_part));
        let send = |member| async move {
            let replies = Endpoint::transact_each(member, parts.into_iter()).await?;
            Result::<Vec<_>, _>::from_iter(
                transactions.iter().zip(replies).map(|(it, reply)| Ok((it, it.claim(member, reply)?))),
            )
        };
        let claims = self.send_once(deadline, send).await.map_err(or_full)?;
        let outcomes = self.confirm(&claims, before, deadline).await?;
        if outcomes.contains(&Ok(true)) {
            self.note_write(&claims[0].1.reply).await?;
        }
        Ok(outcomes)
    }

    async fn note_write(&self, reply: &Reply) -> Result<(), Unavailable> {
        match reply.stamp.current() {
            Some(stamp) => self.note(Seen { incarnation: stamp.incarnation, writes: reply.writes }),
            // Just after an election only a later read can tell which incarnation has taken the write.
            None => drop(self.read(&[]).await?),
        }
        Ok(())
    }

    /// For a write that could take effect twice if it were sent twice: a late copy of a removal would remove the
    /// key's next life, and a late copy of a creation would bring it back. It goes to a member that has just answered,
    /// and has shown that it is one of ours, as such a write would succeed in any catalog.
    async fn send_once<'a, T, F: Future<Output = Result<T, Failure>>>(
        &'a self,
        deadline: Instant,
        send: impl FnOnce(&'a Endpoint) -> F,
    ) -> Result<T, Unavailable> {
        let member = self.own_member(deadline).await?;
        let answer = timeout_at(deadline, send(member)).await;
        let answer = answer.map_err(|_| Unavailable::NoQuorum(format!("{} did not answer in time", member.address)))?;
        answer.map_err(|failure| Unavailable::NoQuorum(failure.reason))
    }

    /// Gives the answer that says that a copy has taken effect, or else those of all copies.
    async fn send_until_answered<'a>(
        &'a self,
        deadline: Instant,
        transaction: &'a Transaction<'a>,
    ) -> Result<Vec<Claim<'a>>, Unavailable> {
        let mut answer = self.members.ask(deadline, |member| transaction.send(member)).await?;
        let mut claims = vec![answer.value];
        // One copy may have succeeded, and have been overwritten since. So it is a refusal only if all were refused.
        let deadline = deadline.min(Instant::now() + LATE_ANSWERS_WITHIN);
        let in_doubt = || Unavailable::NoQuorum("a member stopped answering in the middle of a write".into());
        loop {
            if let Some(success) = claims.pop_if(|claim| claim.has_written) {
                return Ok(vec![success]);
            }
            match timeout_at(deadline, answer.others.next()).await.map_err(|_| in_doubt())? {
                Some(Ok(claim)) => claims.push(claim),
                Some(Err(failure)) => answer.any_lost |= failure.in_doubt,
                None if answer.any_lost => return Err(in_doubt()),
                None => return Ok(claims),
            }
        }
    }

    /// Whether each transaction has been carried out. All claims are from one answer. `before` is what this client had seen when
    /// they were sent.
    async fn confirm(
        &self,
        claims: &[(&Transaction<'_>, Claim<'_>)],
        before: Seen,
        deadline: Instant,
    ) -> Result<Vec<Result<bool, Unavailable>>, Unavailable> {
        let Claim { from, reply, .. } = &claims[0].1;
        let (writes, incarnation) = (reply.writes, reply.stamp.incarnation());
        let as_claimed = || claims.iter().map(|(_, claim)| Ok(claim.has_written)).collect();
        if self.members.len() < CONFIRMING_MEMBERS {
            return Ok(as_claimed());
        }
        // Only a transaction that goes alone may have none.
        let Some(evidence) = Option::<Vec<_>>::from_iter(claims.iter().map(|(_, claim)| claim.evidence)) else {
            self.confirm_with_most(&[from], incarnation, deadline).await?;
            return Ok(as_claimed());
        };
        let keys = &Vec::from_iter(evidence.iter().map(|(key, _)| Range::key(key)));
        let operations = &[NOW, writes].map(|moment| read_revisions(keys, moment)).concat();
        // Only this write can have brought its revisions to a member. So one that has them need not ask the others whether it is
        // up to date, which takes one or two round trips more.
        let proofs = claims.iter().map(|(transaction, claim)| transaction.proof.filter(|_| claim.has_written));
        let proofs = &Option::<Vec<_>>::from_iter(proofs);
        let ask = |member| {
            unless_out_of_step(async move {
                if let Some(proofs) = proofs {
                    let own = Vec::from_iter(proofs.iter().map(|proof| Some(proof.revision)));
                    let reads = Vec::from_iter(proofs.iter().map(|proof| read_local_revision(&proof.key)));
                    let reply = Endpoint::read_locally(member, &reads).await?;
                    let found =
                        revisions(&reply.found).map(|found| Vec::from_iter(found.iter().map(|it| revision_of(it))));
                    if found.as_ref() == Some(&own) && reply.stamp.incarnation() == incarnation {
                        return Ok((own.repeat(2), true));
                    }
                }
                let reply = Endpoint::read(member, operations).await?;
                let found = revisions(&reply.found).filter(|found| found.len() == 2 * keys.len());
                let found =
                    Vec::from_iter(found.ok_or_else(|| member.damaged(false))?.iter().map(|it| revision_of(it)));
                Ok((found, reply.stamp.incarnation() == incarnation))
            })
        };
        let second = self.members.ask_another(from, deadline, ask).await?;
        // A member that has skipped a write counts too few, and would be confirmed by the time before that write.
        let is_behind = incarnation == Some(before.incarnation) && writes < before.writes;
        let judge = |at: usize| {
            let ((transaction, claim), (key, claimed)) = (&claims[at], evidence[at]);
            let is_ours = |revision| {
                transaction.proof.is_some_and(|proof| (&*proof.key, Some(proof.revision)) == (key, revision))
            };
            match second.value.as_ref().map(|(found, is_same)| (found[at], found[keys.len() + at], *is_same)) {
                Some((now, then, _)) if is_ours(now) || (then == claimed && claim.has_written) => Ok(true),
                Some((_, then, is_same_catalog)) if then == claimed && is_same_catalog && !is_behind => Ok(false),
                _ => Err(dissent(from, second.from)),
            }
        };
        let outcomes = Vec::from_iter((0..claims.len()).map(judge));
        if outcomes.iter().any(Result::is_err) {
            self.members.take_next_pair(second.from);
        }
        if outcomes.iter().any(Result::is_ok) {
            self.confirm_with_most(&[from, second.from], incarnation, deadline).await?;
        }
        Ok(outcomes)
    }
}

fn or_full(error: Unavailable) -> Unavailable {
    if matches!(&error, Unavailable::NoQuorum(said) if said.contains(FULL)) { full() } else { error }
}

fn revision_of(found: &[Entry]) -> Option<Revision> {
    found.first().map(|entry| entry.revision)
}
