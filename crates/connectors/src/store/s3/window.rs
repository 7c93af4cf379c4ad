//! Paces the reads from a bucket, so that a wide run cannot overwhelm its store. See journal/pacing-s3.md.
//!
//! The fleet may have so many bytes on request, and each worker has an equal share. Within that share it keeps a congestion
//! window, as TCP does. So the workers give way to a store that is overloaded, without a word between them.
//!
//! What is on request beyond the store's delay times the rate of decoding only stands in the network's queues, and every
//! message of a short run waits behind it. So while runs share a worker, a bulk reader gets no more than that.
//! Even one request from each worker can saturate the machines, so a very large reader also rests while answers come late.
//! They may be late for other reasons, so it never rests for longer than it waits for an answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

/// A request counts for at least so much, as a store works about as hard for a smaller one.
const REQUEST_BYTES: u64 = 256 << 10;
/// One worker has no use for more, and a larger window would take longer to shrink.
const MOST_SHARE_BYTES: u64 = 64 << 20;
/// A refusal takes one request from the window, and so many answers give it back. So about one request in so many is refused.
const ANSWERS_PER_REFUSAL: u64 = 16;
/// The requests of a reader that has asked for so much let those of others pass for so long, and in proportion before that.
const BULK_BYTES: u64 = 128 << 20;
const MOST_DELAY: Duration = Duration::from_secs(4);
/// A reader is a bulk one once it has asked for so much.
const BRIEF_BYTES: u64 = 8 << 20;
/// A thread decodes less than this.
const DECODED_BYTES_PER_S: f64 = 256e6;
/// An answer that takes more than so many times the least delay has stood in a queue.
const USUAL_SPREAD: u32 = 4;
const LONGEST_REST: Duration = Duration::from_millis(100);
/// Where runs have met, more are expected for so long.
const SHARED_TIME: Duration = Duration::from_secs(60);

static FLEET_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
static WORKERS: AtomicU64 = AtomicU64::new(1);
/// Until when runs are taken to share this worker, and its threads.
static SHARED: Mutex<Option<(Instant, u64)>> = Mutex::new(None);

/// Sets how much all workers together may have on request from one bucket.
pub fn limit_bucket_reads(bytes: u64) {
    FLEET_BYTES.store(bytes, Relaxed);
}

/// Says how many workers share that.
pub fn share_buckets(workers: usize) {
    WORKERS.store(workers.max(1) as u64, Relaxed);
}

/// Says that a run has begun beside another on this worker, which has so many threads.
pub fn spare_the_network(threads: usize) {
    *SHARED.lock() = Some((Instant::now() + SHARED_TIME, threads as u64));
}

fn threads_if_shared() -> Option<u64> {
    SHARED.lock().and_then(|(until, threads)| (Instant::now() < until).then_some(threads))
}

fn share_bytes() -> u64 {
    (FLEET_BYTES.load(Relaxed) / WORKERS.load(Relaxed)).min(MOST_SHARE_BYTES)
}

/// Of one bucket, in this process.
#[derive(Debug, Default)]
pub(super) struct Window {
    state: watch::Sender<State>,
}

/// When a request is due, its number, and its reader if that is a bulk one.
type Ticket = (Instant, u64, Option<u64>);

#[derive(Debug, Default)]
struct State {
    requested_bytes: u64,
    /// The requests in the window, with their bytes.
    entered: BTreeMap<Ticket, u64>,
    /// The shortest time that an answer has taken to begin.
    least_delay: Option<Duration>,
    /// The moving mean of that time.
    recent_delay: Duration,
    /// How much less than its share the window is.
    yielded_bytes: u64,
    queue: BTreeSet<Ticket>,
    tickets: u64,
    /// How much each reader has asked for since it last paused, and when it last asked.
    readers: BTreeMap<u64, (u64, Instant)>,
}

impl State {
    /// One reader's requests stay in the order in which they have come, which is that in which they are needed.
    fn enqueue(&mut self, reader: u64, bytes: u64) -> Ticket {
        let now = Instant::now();
        self.readers.retain(|_, (_, last)| now < *last + 2 * MOST_DELAY);
        let (asked_bytes, last) = self.readers.entry(reader).or_insert((0, now));
        (*asked_bytes, *last, self.tickets) = (*asked_bytes + bytes, now, self.tickets + 1);
        let delay = MOST_DELAY.mul_f64((*asked_bytes as f64 / BULK_BYTES as f64).min(1.0));
        let ticket = (now + delay, self.tickets, (*asked_bytes > BRIEF_BYTES).then_some(reader));
        self.queue.insert(ticket);
        ticket
    }

    /// For how long this reader leaves a place in the window of a shared worker unused.
    fn rest(&self, reader: u64) -> Duration {
        let is_large = self.readers.get(&reader).is_some_and(|(asked_bytes, _)| *asked_bytes >= BULK_BYTES);
        let lateness = self.recent_delay.saturating_sub(USUAL_SPREAD * self.least_delay.unwrap_or_default());
        if is_large { (USUAL_SPREAD * lateness).min(self.recent_delay).min(LONGEST_REST) } else { Duration::ZERO }
    }

    /// Moves the request from the queue into the window, if it is its turn and there is room.
    fn enter(&mut self, ticket: Ticket, bytes: u64, threads_if_shared: Option<u64>) -> bool {
        let pipe_bytes = (self.least_delay.unwrap_or_default().as_secs_f64() * DECODED_BYTES_PER_S) as u64;
        let is_pipe_full = |(reader, threads)| {
            let own = || self.entered.iter().filter(|(it, _)| it.2 == Some(reader)).map(|(_, bytes)| bytes);
            own().count() as u64 >= threads && own().sum::<u64>() >= threads * pipe_bytes
        };
        let next = self.queue.iter().find(|it| !it.2.zip(threads_if_shared).is_some_and(is_pipe_full));
        let fits = self.entered.is_empty() || self.requested_bytes + self.yielded_bytes + bytes <= share_bytes();
        let may_go = next == Some(&ticket) && fits;
        if may_go {
            self.queue.remove(&ticket);
            self.entered.insert(ticket, bytes);
            self.requested_bytes += bytes;
        }
        may_go
    }
}

/// A request's place in the queue, and then in the window, through all its attempts.
pub(super) struct Permit<'a> {
    window: &'a Window,
    ticket: Ticket,
    entered_at: Option<Instant>,
}

impl Window {
    /// Waits for room. A request that is alone always has it. Readers that have asked for little go first.
    pub async fn admit(&self, reader: u64, bytes: u64) -> Permit<'_> {
        let mut ticket = None;
        self.state.send_if_modified(|state| ticket.replace(state.enqueue(reader, bytes)).is_some());
        let mut permit = Permit { window: self, ticket: ticket.expect("it was just drawn"), entered_at: None };
        let bytes = bytes.max(REQUEST_BYTES);
        let mut changes = self.state.subscribe();
        let enter = |state: &mut State| state.enter(permit.ticket, bytes, threads_if_shared());
        while !self.state.send_if_modified(enter) {
            changes.changed().await.expect("the sender is this window's");
        }
        let rest = threads_if_shared().map(|_| self.state.borrow().rest(reader));
        if let Some(rest) = rest.filter(|rest| !rest.is_zero()) {
            tokio::time::sleep(rest).await;
        }
        permit.entered_at = Some(Instant::now());
        permit
    }

    /// Whether the store has lately said that it is overloaded.
    pub fn has_yielded(&self) -> bool {
        self.state.borrow().yielded_bytes > 0
    }

    /// Notes how an attempt has ended.
    pub fn note(&self, is_overloaded: bool) {
        self.state.send_modify(|State { yielded_bytes, .. }| match is_overloaded {
            true => *yielded_bytes = share_bytes().min(*yielded_bytes + REQUEST_BYTES),
            false => *yielded_bytes = yielded_bytes.saturating_sub(REQUEST_BYTES / ANSWERS_PER_REFUSAL),
        });
    }
}

impl Permit<'_> {
    /// Notes that the object's bytes have begun to come.
    pub fn note_answer(&self) {
        let Some(delay) = self.entered_at.map(|at| at.elapsed()) else { return };
        self.window.state.send_if_modified(|state| {
            state.least_delay = Some(state.least_delay.map_or(delay, |least| least.min(delay)));
            state.recent_delay = (7 * state.recent_delay + delay) / 8;
            false
        });
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.window.state.send_modify(|state| {
            state.queue.remove(&self.ticket);
            state.requested_bytes -= state.entered.remove(&self.ticket).unwrap_or(0);
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_very_large_reader_rests_only_while_answers_come_late_and_for_half_of_the_time_at_most() {
        let window = Window::default();
        for (delay_ms, rest_ms) in [(10, 0), (35, 0), (70, 69), (200, 100), (10, 0)] {
            for _ in 0..30 {
                let permit = window.admit(1, BULK_BYTES).await;
                tokio::time::advance(Duration::from_millis(delay_ms)).await;
                permit.note_answer();
            }
            drop(window.admit(2, BULK_BYTES / 8).await);
            assert_eq!([1, 2].map(|reader| window.state.borrow().rest(reader).as_millis()), [rest_ms, 0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_shared_worker_a_bulk_reader_asks_for_no_more_than_the_stores_delay_needs() {
        const BYTES: u64 = 2 << 20;
        for (threads, delay_ms, at_once) in [(None, 2, 16), (Some(1), 2, 1), (Some(4), 2, 4), (Some(1), 30, 4)] {
            let window = Window::default();
            for delay_ms in [delay_ms, 500] {
                let permit = window.admit(1, BULK_BYTES).await;
                tokio::time::advance(Duration::from_millis(delay_ms)).await;
                permit.note_answer();
            }
            let mut state = window.state.send_replace(State::default());
            let bulk = [(); 16].map(|()| state.enqueue(1, BYTES));
            assert_eq!(bulk.iter().filter(|ticket| state.enter(**ticket, BYTES, threads)).count(), at_once);
            tokio::time::advance(MOST_DELAY).await;
            let brief = state.enqueue(2, BYTES);
            assert!(state.enter(brief, BYTES, threads), "it need not wait for those that are held back");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_reader_passes_a_bulk_one_but_not_for_ever() {
        for (waited, passes) in [(Duration::ZERO, true), (MOST_DELAY, false)] {
            let window = Window::default();
            let first = window.admit(1, BULK_BYTES).await;
            assert!(window.admit(3, 1).now_or_never().is_none(), "one that is given up must leave the queue");
            let (mut bulk, mut small) = (pin!(window.admit(1, BULK_BYTES)), pin!(window.admit(2, 1)));
            assert!(bulk.as_mut().now_or_never().is_none());
            tokio::time::advance(waited).await;
            assert!(small.as_mut().now_or_never().is_none());
            drop(first);
            let admitted = (bulk.now_or_never(), small.now_or_never());
            assert_eq!((admitted.0.is_some(), admitted.1.is_some()), (!passes, passes));
        }
    }
}
