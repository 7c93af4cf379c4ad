//! Reads, in which a second member confirms what a first has said.
//!
//! A member that has misread its disk once may have skipped a write. Its old value then has a good checksum, so no check of
//! one answer can tell. But etcd numbers its writes and keeps some seconds of history. So the second member is asked what it
//! had when it had carried out as many writes as the first. Other writes that are under way cannot disturb that.
//!
//! Single keys are seldom written just while they are read. So for those the second member is asked beside the first, and
//! about that moment only if the two differ.

use std::{sync::Arc, time::Duration};

use etcd_client::{KeyValue, TxnOp};
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, pending},
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use super::{
    CONFIRMING_MEMBERS, Client, Seen, dissent,
    endpoint::{Endpoint, Failure},
    failover::QUICK,
    full,
    operations::{NOW, read_revisions, read_values, revisions, with_values},
    unless_out_of_step,
};
use crate::{Entry, Range, Revision, Unavailable, http::CALL_WITHIN};

const PAUSE_AFTER_DISSENT: Duration = Duration::from_millis(20);

/// What some ranges held at one moment, and the member that has said so.
pub(super) struct Snapshot<'a> {
    pub entries: Vec<Vec<Entry>>,
    pub seen: Seen,
    pub from: &'a Endpoint,
}

impl Client {
    /// A member whose answer is damaged is passed over.
    pub(super) async fn snapshot(&self, ranges: &[Range]) -> Result<Snapshot<'_>, Unavailable> {
        let (deadline, count) = (Instant::now() + CALL_WITHIN, ranges.len());
        let present = &[read_revisions(ranges, NOW), read_values(ranges)].concat();
        let entries = |found: &[Vec<KeyValue>]| with_values(revisions(found.get(..count)?)?, ranges, &found[count..]);
        if self.members.len() < CONFIRMING_MEMBERS {
            let answer =
                self.members.ask(deadline, self.in_turn(|member| read_checked(member, present, entries))).await?;
            let (entries, seen) = answer.value.ok_or_else(full)?;
            return Ok(self.believe(entries, seen, answer.from));
        }
        loop {
            let first =
                self.members.ask(deadline, self.in_turn(|member| read_checked(member, &present[..count], revisions)));
            let read_early = |member| {
                let read = read_checked(member, present, entries).map(|answer| answer.ok().flatten());
                (member, read.boxed().shared(), Instant::now())
            };
            let early = self.members.likely_second().filter(|_| ranges.iter().all(Range::is_key)).map(read_early);
            let drive = OptionFuture::from(early.as_ref().map(|(_, read, _)| read.clone())).then(|_| pending());
            let (from, claim) = tokio::select! {
                biased;
                answer = first => answer.map(|answer| (answer.from, answer.value))?,
                never = drive => never,
            };
            // One that was sent during an election may hang long after it.
            let early = early.filter(|(.., sent_at)| sent_at.elapsed() < QUICK);
            let (claimed, then) = claim.ok_or_else(full)?;
            // After a large answer etcd may have forgotten that moment. The second member's present must then be the same.
            let is_late = Instant::now() > deadline;
            let (moment, until) = if is_late { (NOW, Instant::now() + CALL_WITHIN) } else { (then.writes, deadline) };

            let operations = &[&read_revisions(ranges, moment), &present[..]].concat();
            let check = |found: &[Vec<KeyValue>]| revisions(found.get(..count)?).zip(entries(&found[count..]));
            let claimed = &claimed;
            let ask = self.in_turn(|member| {
                let early = early.clone().filter(|(asked, ..)| std::ptr::eq(*asked, member)).map(|(_, read, _)| read);
                async move {
                    match OptionFuture::from(early).await.flatten() {
                        Some((has, seen)) if seen.writes >= then.writes && writes_in(&has).eq(writes_in(claimed)) => {
                            Ok(Some(Some(((claimed.clone(), has), seen))))
                        }
                        _ => unless_out_of_step(read_checked(member, operations, check)).await,
                    }
                }
            });
            let (second, answer) = self.members.ask_another(from, until, ask).await.map(|it| (it.from, it.value))?;
            let mut obstacle = match is_late {
                true => Unavailable::Other("the catalog changed while it gave a large answer".into()),
                false => dissent(from, second),
            };
            // Whichever of the two is sound, the second had every write that was done when this read began.
            if let Some(((had, entries), seen)) = answer.map(|it| it.ok_or_else(full)).transpose()?
                && (&had, seen.incarnation) == (claimed, then.incarnation)
            {
                match self.confirm_with_most(&[from, second], Some(seen.incarnation), until).await {
                    Ok(()) => return Ok(self.believe(entries, seen, second)),
                    Err(too_few) => obstacle = too_few,
                }
            }
            self.members.take_next_pair(second);
            if Instant::now() + PAUSE_AFTER_DISSENT > deadline {
                return Err(obstacle);
            }
            sleep(PAUSE_AFTER_DISSENT).await;
        }
    }

    /// Holds a copy of a read back while its member works on another. etcd may drop a write without a word, but answers every read.
    fn in_turn<'a, F: Future + Send + 'a>(
        &'a self,
        read: impl Fn(&'a Endpoint) -> F,
    ) -> impl Fn(&'a Endpoint) -> BoxFuture<'a, F::Output> {
        let turns = Vec::from_iter(self.members.all().iter().map(|_| Arc::new(Mutex::new(()))));
        move |member| {
            let (turn, read) =
                (turns[self.members.index_of(member).expect("it is one of these")].clone(), read(member));
            Box::pin(async move {
                let _turn = turn.lock().await;
                read.await
            })
        }
    }

    fn believe(&self, entries: Vec<Vec<Entry>>, seen: Seen, from: &Endpoint) -> Snapshot<'_> {
        self.note(seen);
        Snapshot { entries, seen, from: self.members.find(from) }
    }
}

fn writes_in(entries: &[Vec<Entry>]) -> impl Iterator<Item = (&str, Revision)> {
    entries.iter().flatten().map(|entry| (&*entry.key, entry.revision))
}

/// Gives nothing if etcd is too full to say which incarnation it is.
async fn read_checked<T>(
    member: &Endpoint,
    operations: &[TxnOp],
    check: impl Fn(&[Vec<KeyValue>]) -> Option<T>,
) -> Result<Option<(T, Seen)>, Failure> {
    let Some((reply, incarnation)) = member.read_stamped(operations).await? else { return Ok(None) };
    Ok(Some((check(&reply.found).ok_or_else(|| member.damaged(false))?, Seen { incarnation, writes: reply.writes })))
}
