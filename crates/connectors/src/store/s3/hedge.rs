//! Sends a read again if its answer is far later than usual, and takes whichever good one begins first.
//!
//! A wide run makes so many requests that some always stall, and its loop waits for the last. Second requests are paid for by
//! first ones, so a store that is slow for all gets few more. See journal/stalled-reads.md.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// An answer is late after so many times the usual delay.
const LATE_FACTOR: u32 = 8;
const LEAST_WAIT: Duration = Duration::from_millis(100);
/// So many second requests can be saved up. A worker begins with those, for the sake of its first small run.
const MOST_SAVED: u64 = 16;
/// Half of them are kept for reads that have waited so many times over. A busy machine makes many answers a little late, and
/// those would leave nothing for one that has really stalled.
const STALLED_FACTOR: u32 = 3;
/// For one read. Among a million reads, some stall twice.
const MOST_REQUESTS: usize = 3;
const LOGGED_DELAY: Duration = Duration::from_secs(1);

static PERCENT: AtomicU64 = AtomicU64::new(0);

/// Sets how many of a hundred reads may be sent a second time.
pub fn limit_second_reads(percent: u64) {
    PERCENT.store(percent, Relaxed);
}

/// Of one bucket, in this process.
#[derive(Debug)]
pub(super) struct Hedger {
    percent: u64,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    /// The moving mean of the time that an answer takes to begin.
    usual_delay: Duration,
    /// In hundredths of a request.
    debt: u64,
}

impl Default for Hedger {
    fn default() -> Self {
        Self { percent: PERCENT.load(Relaxed), state: Mutex::default() }
    }
}

impl Hedger {
    /// Gives the first outcome of `send` that `is_final`, or else the last. `has_room` is asked before it is called again.
    pub async fn run<F: Future>(
        &self,
        send: impl Fn() -> F,
        has_room: impl Fn() -> bool,
        is_final: impl Fn(&F::Output) -> bool,
    ) -> F::Output {
        let (began, mut requests, mut sent) = (Instant::now(), FuturesUnordered::from_iter([send()]), 1);
        let wait = LEAST_WAIT.max(LATE_FACTOR * self.state.lock().usual_delay);
        let outcome = loop {
            if let Ok(Some(outcome)) = timeout(wait, requests.next()).await {
                if requests.is_empty() || is_final(&outcome) {
                    break outcome;
                }
            } else if sent < MOST_REQUESTS && has_room() && self.borrow(began.elapsed() >= STALLED_FACTOR * wait) {
                requests.push(send());
                sent += 1;
            }
        };
        let state = &mut *self.state.lock();
        if began.elapsed() > LOGGED_DELAY {
            let (took, debt, has_room) = (began.elapsed(), state.debt, has_room());
            tracing::debug!(?took, ?wait, requests = sent, debt, has_room, "the store has answered late");
        }
        state.debt = state.debt.saturating_sub(self.percent);
        // One stall must not make the next look usual.
        state.usual_delay = (31 * state.usual_delay + began.elapsed().min(wait)) / 32;
        outcome
    }

    fn borrow(&self, has_stalled: bool) -> bool {
        let most = if has_stalled { MOST_SAVED } else { MOST_SAVED / 2 };
        let debt = &mut self.state.lock().debt;
        let may_borrow = self.percent > 0 && *debt + 100 <= 100 * most;
        *debt += if may_borrow { 100 } else { 0 };
        may_borrow
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The longest of 1,000 reads, and how many requests they took.
    async fn play(percent: u64, has_room: bool, delay_ms: impl Fn(u64) -> u64) -> (u128, u64) {
        let (hedger, requests, mut longest) = (Hedger { percent, state: Mutex::default() }, Cell::new(0), 0);
        for _ in 0..1000 {
            let began = Instant::now();
            let send = || tokio::time::sleep(Duration::from_millis(delay_ms(requests.replace(requests.get() + 1))));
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
            ([(5000, true), (0, false), (10, true)], (true, 210)),
            ([(900, false), (0, false), (0, false)], (false, 900)),
            ([(10, false), (0, true), (0, true)], (false, 10)),
        ] {
            let (hedger, sent, began) = (Hedger { percent: 5, state: Mutex::default() }, Cell::new(0), Instant::now());
            let send = || {
                let (delay_ms, is_good) = answers[sent.replace(sent.get() + 1)];
                async move {
                    tokio::time::sleep(Duration::from_millis(delay_ms)).await;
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
        assert_eq!(play(5, true, |number| if number < 2 { 5000 } else { 10 }).await, (210, 1002));
        let crowded = |number| match number {
            _ if number % 100 == 99 => 5000,
            _ if number % 100 < 30 && number % 3 == 0 => 190,
            _ => 1,
        };
        assert!(play(5, true, crowded).await.0 < 1000, "answers that are a little late leave room for stalls");
        assert!(play(5, true, |_| 2000).await.1 <= 1000 + MOST_SAVED + 1);
        assert!(play(5, true, |number| if number % 10 == 0 { 60_000 } else { 1 }).await.1 <= 1050 + MOST_SAVED);
    }
}
