//! Gets an answer from whichever member can give one.
//!
//! A paused or cut-off member looks just like a slow one. So a request is not given up after a short wait: the next
//! member is asked as well, and the first answer wins. Only what is safe to do twice may be sent this way.
//! A large read is an exception, as its copies would slow each other down: see [`Patience`].
//!
//! A call that has asked every member in vain opens the [`Breaker`], and no call sends more until that has closed.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use futures::{
    StreamExt,
    stream::{BoxStream, FuturesUnordered},
};
use tokio::time::{Instant, sleep_until};

use super::{
    breaker::Breaker,
    gateway::{Failure, Gateway},
    patience::Patience,
};
use crate::Unavailable;

/// The wait before a second member is asked. It doubles once, so that an overloaded cluster is not buried.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(200);

pub(super) struct Members {
    gateways: Vec<Gateway>,
    /// The member that last answered first.
    preferred: AtomicUsize,
    /// The one that last confirmed another's answer.
    second: AtomicUsize,
    breaker: Breaker,
}

pub(super) struct Answer<'a, T> {
    pub value: T,
    pub from: &'a Gateway,
    /// The attempts that are still under way.
    pub others: BoxStream<'a, Result<T, Failure>>,
    /// Whether an attempt has failed after it may have reached a member.
    pub any_lost: bool,
}

impl Members {
    pub fn new(gateways: Vec<Gateway>) -> Members {
        let first = rand::random_range(0..gateways.len());
        let (preferred, second) = (first.into(), ((first + 1) % gateways.len()).into());
        Members { gateways, preferred, second, breaker: Breaker::default() }
    }

    pub fn len(&self) -> usize {
        self.gateways.len()
    }

    pub fn all(&self) -> &[Gateway] {
        &self.gateways
    }

    pub async fn ask<'a, T: 'a, F: Future<Output = Result<T, Failure>> + Send + 'a>(
        &'a self,
        patience: impl Into<Patience>,
        attempt: impl Fn(&'a Gateway) -> F,
    ) -> Result<Answer<'a, T>, Unavailable> {
        self.ask_among((0..self.len()).collect(), &self.preferred, patience.into(), attempt).await
    }

    /// The same, but any other member than `first` must answer.
    pub async fn ask_another<'a, T: 'a, F: Future<Output = Result<T, Failure>> + Send + 'a>(
        &'a self,
        first: &Gateway,
        patience: impl Into<Patience>,
        attempt: impl Fn(&'a Gateway) -> F,
    ) -> Result<Answer<'a, T>, Unavailable> {
        let others = (0..self.len()).filter(|&index| Some(index) != self.index_of(first));
        self.ask_among(others.collect(), &self.second, patience.into(), attempt).await
    }

    /// The same, but only `member` may answer.
    pub async fn ask_only<'a, T: 'a, F: Future<Output = Result<T, Failure>> + Send + 'a>(
        &'a self,
        member: &Gateway,
        patience: Patience,
        attempt: impl Fn(&'a Gateway) -> F,
    ) -> Result<Answer<'a, T>, Unavailable> {
        self.ask_among(self.index_of(member).into_iter().collect(), &AtomicUsize::default(), patience, attempt).await
    }

    /// After `second` has contradicted another member. Either may be wrong, so the pairs take turns until two agree.
    pub fn take_next_pair(&self, second: &Gateway) {
        let index = self.index_of(second).unwrap_or_default();
        let first = self.preferred.swap(index, Ordering::Relaxed);
        let third = (1..self.len()).map(|step| (index + step) % self.len()).find(|&other| other != first);
        self.second.store(third.unwrap_or(first), Ordering::Relaxed);
    }

    /// The same member, borrowed for longer than the call that it has answered.
    pub fn find(&self, member: &Gateway) -> &Gateway {
        &self.gateways[self.index_of(member).expect("it is one of these")]
    }

    fn index_of(&self, member: &Gateway) -> Option<usize> {
        self.gateways.iter().position(|gateway| std::ptr::eq(gateway, member))
    }

    async fn ask_among<'a, T: 'a, F: Future<Output = Result<T, Failure>> + Send + 'a>(
        &'a self,
        asked: Vec<usize>,
        preferred: &AtomicUsize,
        patience: Patience,
        attempt: impl Fn(&'a Gateway) -> F,
    ) -> Result<Answer<'a, T>, Unavailable> {
        let (count, mut first) = (asked.len(), 0);
        let mut attempts = FuturesUnordered::new();
        let (mut begun, mut any_lost, mut next_at) = (0, false, Instant::now());
        let (began, mut held_until) = (next_at, next_at);
        let mut reason = String::from("no member answered in time");
        loop {
            let is_due = async {
                // A timer would round the first attempt's wait up to a millisecond.
                let due_at = || next_at.max(held_until.min(patience.holds_back_until()));
                while due_at() > Instant::now() {
                    sleep_until(due_at()).await;
                }
                if begun > 0 && begun % count == 0 {
                    self.breaker.open(&self.gateways, self.preferred.load(Ordering::Relaxed));
                }
                if let Some(index) = self.breaker.closed().await {
                    self.preferred.store(index, Ordering::Relaxed);
                }
            };
            tokio::select! {
                biased;
                Some((index, outcome)) = attempts.next() => match outcome {
                    Ok(value) => {
                        preferred.store(index, Ordering::Relaxed);
                        let others = attempts.map(|(_, outcome)| outcome).boxed();
                        return Ok(Answer { value, from: &self.gateways[index], others, any_lost });
                    }
                    // The others would say the same, and one that is down must not have the last word.
                    Err(failure) if failure.is_full() => return Err(Unavailable::no_quorum(failure.reason)),
                    // A read that has broken off so late is not begun anew, as that could go on for minutes.
                    Err(failure) if failure.in_doubt && Instant::now() > patience.first_deadline => {
                        any_lost = true;
                        if attempts.is_empty() {
                            return Err(patience.give_up(failure.reason));
                        }
                    }
                    Err(Failure { reason: latest, in_doubt }) => {
                        (any_lost, held_until) = (any_lost | in_doubt, began);
                        if begun >= count && attempts.is_empty() && !any_lost {
                            return Err(Unavailable::no_quorum(latest));
                        }
                        reason = if attempts.is_empty() { latest } else { reason };
                        // Straight on to the next member, with a rest after each round.
                        if begun % count != 0 {
                            next_at = Instant::now();
                        }
                    }
                },
                () = sleep_until(patience.deadline()) => {
                    if patience.deadline() > Instant::now() {
                        continue;
                    }
                    // A call that has only waited knows no reason of its own.
                    let of_probes = self.breaker.last_failure().filter(|_| begun == 0);
                    return Err(patience.give_up(of_probes.unwrap_or(reason)));
                }
                () = is_due => {
                    if begun % count == 0 {
                        first = preferred.load(Ordering::Relaxed);
                    }
                    let mut turns = (first..).map(|index| index % self.len()).filter(|index| asked.contains(index));
                    let index = turns.nth(begun % count).expect("it goes round for ever");
                    let (member, watcher) = (&self.gateways[index], patience.clone());
                    let outcome = attempt(member);
                    attempts.push(async move { (index, watcher.watch(member, &self.breaker, outcome).await) });
                    held_until = Instant::now() + patience.holds_back_for(began);
                    begun += 1;
                    // Each further copy that a member is still working on slows down those before it.
                    let earlier_copies = ((attempts.len() - 1) / count).min(4);
                    next_at = Instant::now() + ASK_ANOTHER_AFTER * (begun.min(2) << earlier_copies) as u32;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        etcd::gateway::FULL,
        http::{Address, Http},
    };

    #[tokio::test]
    async fn a_slow_member_is_not_buried_under_copies_of_one_request() {
        let address = Address::parse("127.0.0.1:1").unwrap();
        let (members, copies) = (Members::new(vec![Gateway::new(Http::new(None), address)]), AtomicUsize::new(0));
        let never_answer = |_| {
            copies.fetch_add(1, Ordering::Relaxed);
            std::future::pending::<Result<(), Failure>>()
        };
        assert!(members.ask(Instant::now() + Duration::from_secs(3), never_answer).await.is_err());
        assert!(copies.into_inner() <= 4);
    }

    #[tokio::test]
    async fn a_member_that_is_down_does_not_hide_that_the_others_are_full() {
        let gateway = || Gateway::new(Http::new(None), Address::parse("127.0.0.1:1").unwrap());
        for (down, is_silent) in (0..3).flat_map(|down| [(down, false), (down, true)]) {
            let members = Members::new(vec![gateway(), gateway(), gateway()]);
            let write = async |member| match members.index_of(member) == Some(down) {
                true if is_silent => std::future::pending::<Result<(), Failure>>().await,
                true => Err(Failure { reason: "connection refused".into(), in_doubt: false }),
                false => Err(Failure { reason: FULL.into(), in_doubt: true }),
            };
            let error = members.ask(Instant::now() + Duration::from_secs(5), write).await.err().unwrap();
            assert!(error.0.contains(FULL), "{error}");
        }
    }
}
