//! Sends a read again if its answer is far later than usual, and takes whichever good one begins first.
//!
//! A wide run makes so many requests that some always stall, and its loop waits for the last. But where a server is only
//! slow, a copy goes to the same server and slows it further. So a copy that is late too is withdrawn, and each counts as lost
//! until it has won: the next one goes only for a read that is several times as late. The first request always stays.
//! See journal/stalled-reads.md and journal/a-slow-store-is-no-fault.md.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::http::READ_TIMEOUT;

/// An answer is late after so many times the usual delay. A read is copied again once it is so many times as old.
const LATE_FACTOR: u32 = 8;
const LEAST_WAIT: Duration = Duration::from_millis(100);
/// After a copy, a read must be so many times as late to get one. That patience wears off so many times slower than time passes.
const PATIENCE_FACTOR: u32 = 4;
const FORGETTING_FACTOR: u32 = 8;
/// A copy stays for so many times the wait for a late answer. It stays longer for an old read, whose first request may be lost.
const STAY_FACTOR: u32 = 4;
/// A request may be lost, so a read gets a fresh one at least this often.
pub(super) const LONGEST_GAP: Duration = Duration::from_secs(40);
/// So many second requests can be saved up. A worker begins with those, for the sake of its first small run.
const MOST_SAVED: u64 = 16;
const LOGGED_DELAY: Duration = Duration::from_secs(1);

static PERCENT: AtomicU64 = AtomicU64::new(0);

/// Sets how many of a hundred reads may be sent a second time before they are overdue.
pub fn limit_second_reads(percent: u64) {
    PERCENT.store(percent, Relaxed);
}

/// Of one bucket, in this process.
#[derive(Debug)]
pub(super) struct Hedger {
    percent: u64,
    state: Mutex<State>,
    has_won: Notify,
}

#[derive(Debug, Default)]
struct State {
    /// The moving mean of the time that an answer takes to begin.
    usual_delay: Duration,
    /// In hundredths of a request.
    debt: u64,
    /// When the patience will have worn off.
    patient_until: Option<Instant>,
}

impl State {
    /// How long a request must have gone unanswered, going by how copies have fared.
    fn patience(&self) -> Duration {
        self.patient_until.map_or(Duration::ZERO, |until| (until - Instant::now()) / FORGETTING_FACTOR)
    }

    fn set_patience(&mut self, patience: Duration) {
        self.patient_until = Some(Instant::now() + FORGETTING_FACTOR * patience.min(LONGEST_GAP));
    }
}

impl Default for Hedger {
    fn default() -> Self {
        Self::new(PERCENT.load(Relaxed))
    }
}

impl Hedger {
    fn new(percent: u64) -> Self {
        Self { percent, state: Mutex::default(), has_won: Notify::new() }
    }

    /// Gives the first outcome of `send` that `is_final`, or else the last. `has_room` is asked before it is called again.
    pub async fn run<F: Future>(
        &self,
        send: impl Fn() -> F,
        has_room: impl Fn() -> bool,
        is_final: impl Fn(&F::Output) -> bool,
    ) -> F::Output {
        let wait = (LATE_FACTOR * self.state.lock().usual_delay).clamp(LEAST_WAIT, READ_TIMEOUT);
        let (began, mut first, mut copy) = (Instant::now(), Box::pin(send()), None);
        // When the last request was sent, and how long the read had waited by then since the one before.
        let (mut sent, mut sent_at, mut waited_before) = (1, began, Duration::ZERO);
        let (waited, outcome) = loop {
            tokio::select! {
                biased;
                outcome = &mut first => match copy.take().filter(|_| !is_final(&outcome)) {
                    Some(copy) => first = copy,
                    None => break (None, outcome),
                },
                Some(outcome) = OptionFuture::from(copy.as_mut()) => match is_final(&outcome) {
                    true => break (Some(waited_before), outcome),
                    false => copy = None,
                },
                () = self.has_won.notified() => {}
                () = sleep(LEAST_WAIT) => {}
            }
            let (age_then, waited) = (sent_at - began, sent_at.elapsed());
            copy.take_if(|_| waited >= (STAY_FACTOR * wait).max(age_then / LATE_FACTOR).min(LONGEST_GAP));
            let gap = if sent == 1 { wait } else { ((LATE_FACTOR - 1) * age_then).min(2 * READ_TIMEOUT) };
            if copy.is_none() && waited >= gap && self.may_copy(waited, sent == 1, &has_room) {
                (copy, sent, sent_at, waited_before) = (Some(Box::pin(send())), sent + 1, Instant::now(), waited);
            }
        };
        let state = &mut *self.state.lock();
        if let Some(waited) = waited {
            state.set_patience(state.patience().min(waited / 2));
            self.has_won.notify_waiters();
        } else if sent > 1 {
            state.set_patience(state.patience().max(2 * began.elapsed()));
        }
        if began.elapsed() > LOGGED_DELAY {
            let (took, debt, patience) = (began.elapsed(), state.debt, state.patience());
            tracing::debug!(?took, ?wait, requests = sent, debt, ?patience, "the store has answered late");
        }
        state.debt = state.debt.saturating_sub(self.percent);
        // One stall must not make the next look usual.
        state.usual_delay = (31 * state.usual_delay + began.elapsed().min(wait)) / 32;
        outcome
    }

    /// Only a read's first copy adds to the patience, or one object that never answers would end all hedging.
    fn may_copy(&self, waited: Duration, is_first: bool, has_room: impl Fn() -> bool) -> bool {
        let state = &mut *self.state.lock();
        if waited < state.patience() {
            return false;
        } else if waited < READ_TIMEOUT {
            if self.percent == 0 || state.debt + 100 > 100 * MOST_SAVED || !has_room() {
                return false;
            }
            state.debt += 100;
        }
        if is_first {
            state.set_patience(PATIENCE_FACTOR * waited);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::{StreamExt, future::join_all, stream};

    use super::*;

    /// The longest of 1,000 reads, and how many requests they took.
    async fn play(percent: u64, has_room: bool, delay_ms: impl Fn(u64) -> u64) -> (u128, u64) {
        let (hedger, requests, mut longest) = (Hedger::new(percent), Cell::new(0), 0);
        for _ in 0..1000 {
            let began = Instant::now();
            let send = || sleep(Duration::from_millis(delay_ms(requests.replace(requests.get() + 1))));
            hedger.run(send, || has_room, |()| true).await;
            longest = longest.max(began.elapsed().as_millis());
        }
        (longest, requests.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_that_fails_spoils_no_other() {
        for (answers, wanted) in [
            ([(150, true), (0, false), (0, false)], (true, 150)),
            ([(120, false), (30, true), (0, false)], (true, 130)),
            ([(5000, true), (0, false), (10, true)], (true, 810)),
            ([(900, false), (0, false), (0, false)], (false, 900)),
            ([(10, false), (0, true), (0, true)], (false, 10)),
        ] {
            let (hedger, sent, began) = (Hedger::new(5), Cell::new(0), Instant::now());
            let send = || {
                let (delay_ms, is_good) = answers[sent.replace(sent.get() + 1)];
                async move {
                    sleep(Duration::from_millis(delay_ms)).await;
                    is_good
                }
            };
            assert_eq!((hedger.run(send, || true, |is_good| *is_good).await, began.elapsed().as_millis()), wanted);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_costs_little_and_a_slow_store_gets_few_more_requests() {
        let stalling = |number| if number % 100 == 0 { 5000 } else { 10 };
        assert_eq!(play(5, true, stalling).await, (110, 1011));
        assert_eq!(play(0, true, stalling).await, (5000, 1000));
        assert_eq!(play(5, false, stalling).await, (5000, 1000));
        assert_eq!(play(5, true, |number| if number < 2 { 5000 } else { 10 }).await, (810, 1002));
        let crowded = |number| match number {
            _ if number % 100 == 99 => 5000,
            _ if number % 100 < 30 && number % 3 == 0 => 190,
            _ => 1,
        };
        assert!(play(5, true, crowded).await.0 < 1000, "answers that are a little late leave room for stalls");
        assert!(play(5, true, |_| 2000).await.1 <= 1000 + MOST_SAVED + 1);
        assert!(play(5, true, |number| if number % 10 == 0 { 9000 } else { 1 }).await.1 <= 1050 + MOST_SAVED);
    }

    /// A copy goes to the server of its original. Whatever that one's delay, and however many reads are under way.
    #[tokio::test(start_paused = true)]
    async fn a_slow_server_gets_few_copies_as_they_lose() {
        for (delay_ms, at_once) in [300, 2_000, 15_000, 35_000].into_iter().flat_map(|it| [(it, 2), (it, 32)]) {
            let (hedger, slow) = (&Hedger::new(5), &Cell::new(0));
            let read = async |number: u64| {
                let is_slow = number.is_multiple_of(25);
                let send = || {
                    slow.set(slow.get() + u64::from(is_slow));
                    sleep(Duration::from_millis(if is_slow { delay_ms } else { 1 }))
                };
                hedger.run(send, || true, |()| true).await
            };
            stream::iter(0..25 * 200).for_each_concurrent(at_once, read).await;
            // Once a read takes nearly as long as the longest gap, it must be taken for lost more often.
            let most = if delay_ms > 30_000 { 300 } else { 220 };
            assert!(slow.get() <= most, "{} requests for 200 reads of {delay_ms} ms, {at_once} at once", slow.get());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn copies_take_little_of_the_time_of_a_store_that_is_slow_for_all() {
        struct Served<'a>(Instant, &'a Cell<Duration>);
        impl Drop for Served<'_> {
            fn drop(&mut self) {
                self.1.set(self.1.get() + self.0.elapsed());
            }
        }
        for delay in [2, 5, 13, 30, 100].map(Duration::from_secs) {
            let (hedger, served) = (Hedger::new(5), Cell::default());
            let send = async || {
                let _served = Served(Instant::now(), &served);
                sleep(delay).await
            };
            for _ in 0..3 {
                hedger.run(send, || true, |()| true).await;
            }
            assert!(served.get() < (3 * delay).mul_f64(1.4), "{:?} for three reads of {delay:?}", served.get());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn requests_that_are_lost_together_are_overtaken_one_after_another() {
        let (hedger, began) = (&Hedger::new(0), Instant::now());
        let read = async |_| {
            let is_first = Cell::new(true);
            let send = || sleep(Duration::from_millis(if is_first.replace(false) { 999_000 } else { 10 }));
            hedger.run(send, || true, |()| true).await
        };
        join_all((0..100).map(read)).await;
        assert_eq!(began.elapsed().as_secs(), 11);
    }
}
