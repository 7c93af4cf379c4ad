//! Gets an answer from whichever member can give one.
//!
//! A paused or cut-off member looks just like a slow one. So a request is not given up after a short wait: the next
//! member is asked as well, and the first answer wins. Only what is safe to do twice may be sent this way.
//! That wait grows with the time that answers have lately taken, so an overloaded cluster gets no copies.
//!
//! A call that has asked every member in vain opens the [`Breaker`], and no call sends more until that has closed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    stream::{BoxStream, FuturesUnordered},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{
    breaker::Breaker,
    endpoint::{Endpoint, Failure},
};
use crate::{
    Unavailable,
    http::{CALL_WITHIN, READ_WITHIN},
};

/// The least wait before a second member is asked. It doubles for the third.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(200);
/// A cluster that takes longer is sent nothing on the off chance.
pub(super) const QUICK: Duration = Duration::from_millis(100);

pub(super) struct Members {
    endpoints: Arc<[Endpoint]>,
    /// A moving average of the time from a request to its answer.
    latency: Mutex<Duration>,
    /// The member that last answered first.
    preferred: AtomicUsize,
    /// The one that last confirmed another's answer.
    second: AtomicUsize,
    breaker: Breaker,
}

pub(super) struct Answer<'a, T> {
    pub value: T,
    pub from: &'a Endpoint,
    /// The attempts that are still under way.
    pub others: BoxStream<'a, Result<T, Failure>>,
    /// Whether an attempt has failed after it may have reached a member.
    pub any_lost: bool,
}

impl Members {
    pub fn new(endpoints: Vec<Endpoint>) -> Members {
        let first = rand::random_range(0..endpoints.len());
        let (preferred, second) = (first.into(), ((first + 1) % endpoints.len()).into());
        Members {
            endpoints: endpoints.into(),
            latency: Mutex::default(),
            preferred,
            second,
            breaker: Breaker::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.endpoints.len()
    }

    pub fn all(&self) -> &[Endpoint] {
        &self.endpoints
    }

    pub async fn ask<'a, T: 'a, F: Future<Output = Result<T, Failure>> + Send + 'a>(
        &'a self,
        deadline: Instant,
        attempt: impl Fn(&'a Endpoint) -> F,
    ) -> Result<Answer<'a, T>, Unavailable> {
        self.ask_among((0..self.len()).collect(), &self.preferred, deadline, attempt).await
    }

    /// The same, but any other member than `first` must answer.
    pub async fn ask_another<'a, T: 'a, F: Future<Output = Result<T, Failure>> + Send + 'a>(
        &'a self,
        first: &Endpoint,
        deadline: Instant,
        attempt: impl Fn(&'a Endpoint) -> F,
    ) -> Result<Answer<'a, T>, Unavailable> {
        let others = (0..self.len()).filter(|&index| Some(index) != self.index_of(first));
        self.ask_among(others.collect(), &self.second, deadline, attempt).await
    }

    /// The member that will probably confirm the next answer, while all is well.
    pub fn likely_second(&self) -> Option<&Endpoint> {
        let [first, second] = [&self.preferred, &self.second].map(|index| index.load(Ordering::Relaxed));
        (first != second && *self.latency.lock() < QUICK && !self.breaker.is_open()).then(|| &self.endpoints[second])
    }

    /// After `second` has contradicted another member. Either may be wrong, so the pairs take turns until two agree.
    pub fn take_next_pair(&self, second: &Endpoint) {
        let index = self.index_of(second).unwrap_or_default();
        let first = self.preferred.swap(index, Ordering::Relaxed);
        let third = (1..self.len()).map(|step| (index + step) % self.len()).find(|&other| other != first);
        self.second.store(third.unwrap_or(first), Ordering::Relaxed);
    }

    /// The same member, borrowed for longer than the call that it has answered.
    pub fn find(&self, member: &Endpoint) -> &Endpoint {
        &self.endpoints[self.index_of(member).expect("it is one of these")]
    }

    pub fn index_of(&self, member: &Endpoint) -> Option<usize> {
        self.endpoints.iter().position(|endpoint| std::ptr::eq(endpoint, member))
    }

    fn note_latency(&self, took: Duration) {
        let mut latency = self.latency.lock();
        *latency = (*latency * 3 + took) / 4;
    }

    /// How long a member has before the next is asked too.
    fn patience(&self) -> Duration {
        (*self.latency.lock() * 3).clamp(ASK_ANOTHER_AFTER, CALL_WITHIN / 2)
    }

    async fn ask_among<'a, T: 'a, F: Future<Output = Result<T, Failure>> + Send + 'a>(
        &'a self,
        asked: Vec<usize>,
        preferred: &AtomicUsize,
        deadline: Instant,
        attempt: impl Fn(&'a Endpoint) -> F,
    ) -> Result<Answer<'a, T>, Unavailable> {
        let (count, mut first) = (asked.len(), 0);
        let mut attempts = FuturesUnordered::new();
        let (mut begun, mut any_lost, mut next_at) = (0, false, Instant::now());
        let mut ends_at = deadline;
        let mut reason = String::from("no member answered in time");
        loop {
            let is_due = async {
                // A timer would round the first attempt's wait up to a millisecond.
                if next_at > Instant::now() {
                    sleep_until(next_at).await;
                }
                if begun > 0 && begun % count == 0 {
                    self.breaker.open(&self.endpoints, self.preferred.load(Ordering::Relaxed));
                }
                if let Some(index) = self.breaker.closed().await {
                    self.preferred.store(index, Ordering::Relaxed);
                }
            };
            tokio::select! {
                biased;
                Some((index, took, outcome)) = attempts.next() => match outcome {
                    Ok(value) => {
                        preferred.store(index, Ordering::Relaxed);
                        self.note_latency(took);
                        let others = attempts.map(|(_, _, outcome)| outcome).boxed();
                        return Ok(Answer { value, from: &self.endpoints[index], others, any_lost });
                    }
                    // The others would say the same, and one that is down must not have the last word.
                    Err(failure) if failure.is_full() => return Err(Unavailable::NoQuorum(failure.reason)),
                    Err(Failure { reason: latest, in_doubt }) => {
                        any_lost |= in_doubt;
                        if begun >= count && attempts.is_empty() && !any_lost {
                            return Err(Unavailable::NoQuorum(latest));
                        }
                        reason = if attempts.is_empty() { latest } else { reason };
                        // Straight on to the next member, with a rest after each round.
                        if begun % count != 0 {
                            next_at = Instant::now();
                        }
                    }
                },
                () = sleep_until(ends_at) => {
                    // A large answer may rightly take longer, and so may what waits behind it.
                    ends_at += ASK_ANOTHER_AFTER;
                    let is_arriving = asked.iter().any(|&index| self.endpoints[index].is_answer_arriving());
                    if is_arriving && !attempts.is_empty() && ends_at < deadline + (READ_WITHIN - CALL_WITHIN) {
                        continue;
                    }
                    // A call that has only waited knows no reason of its own.
                    let of_probes = self.breaker.last_failure().filter(|_| begun == 0);
                    return Err(Unavailable::NoQuorum(of_probes.unwrap_or(reason)));
                }
                () = is_due, if ends_at == deadline => {
                    if begun % count == 0 {
                        first = preferred.load(Ordering::Relaxed);
                    }
                    let mut turns = (first..).map(|index| index % self.len()).filter(|index| asked.contains(index));
                    let index = turns.nth(begun % count).expect("it goes round for ever");
                    let (sent_at, outcome) = (Instant::now(), attempt(&self.endpoints[index]));
                    attempts.push(outcome.map(move |outcome| (index, sent_at.elapsed(), outcome)));
                    begun += 1;
                    // Each further copy that a member is still working on slows down those before it.
                    let earlier_copies = ((attempts.len() - 1) / count).min(4);
                    next_at = Instant::now() + self.patience() * (begun.min(2) << earlier_copies) as u32;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        etcd::endpoint::FULL,
        http::{Address, Http},
    };

    #[tokio::test]
    async fn a_slow_member_is_not_buried_under_copies_of_one_request() {
        let address = Address::parse("127.0.0.1:1").unwrap();
        let (members, copies) = (Members::new(vec![Endpoint::new(Http::new(None), address)]), AtomicUsize::new(0));
        let never_answer = |_| {
            copies.fetch_add(1, Ordering::Relaxed);
            std::future::pending::<Result<(), Failure>>()
        };
        assert!(members.ask(Instant::now() + Duration::from_secs(3), never_answer).await.is_err());
        assert!(copies.into_inner() <= 4);
    }

    #[tokio::test]
    async fn a_member_that_is_down_does_not_hide_that_the_others_are_full() {
        let endpoint = || Endpoint::new(Http::new(None), Address::parse("127.0.0.1:1").unwrap());
        for (down, is_silent) in (0..3).flat_map(|down| [(down, false), (down, true)]) {
            let members = Members::new(vec![endpoint(), endpoint(), endpoint()]);
            let write = async |member| match members.index_of(member) == Some(down) {
                true if is_silent => std::future::pending::<Result<(), Failure>>().await,
                true => Err(Failure { reason: "connection refused".into(), in_doubt: false }),
                false => Err(Failure { reason: FULL.into(), in_doubt: true }),
            };
            let error = members.ask(Instant::now() + Duration::from_secs(5), write).await.err().unwrap();
            assert!(error.to_string().contains(FULL), "{error}");
        }
    }
}
