//! Paces the reads from a bucket, so that a wide run cannot overwhelm its store. See journal/pacing-s3.md.
//!
//! The fleet may have so many bytes on request, and each worker has an equal share. Within that share it keeps a congestion
//! window, as TCP does. So the workers give way to a store that is overloaded, without a word between them.
//! Each run that reads is sure of an equal part of the window, and of one request, however long those of others stay in it.
//!
//! What is on request beyond the store's delay times the rate of decoding only stands in the network's queues, and every
//! message of a short run waits behind it. So while runs share a worker, a bulk reader gets no more than that.
//! Even one request from each worker can saturate the machines or the store, so a long reader also rests while answers come late.
//! They may be late for other reasons, so it never rests for longer than it waits for an answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::http::READ_TIMEOUT;

/// A request counts for at least so much, as a store works about as hard for a smaller one.
const REQUEST_BYTES: u64 = 256 << 10;
/// One worker has no use for more, and a larger window would take longer to shrink.
const MOST_SHARE_BYTES: u64 = 64 << 20;
/// A refusal takes one request from the window, and so many answers give it back. So about one request in so many is refused.
const ANSWERS_PER_REFUSAL: u64 = 16;
/// A reader is a long one once it has read for so long.
const LONG_READING: Duration = Duration::from_secs(5);
/// What a reader has asked for is forgotten after a pause of this length.
const READER_PAUSE: Duration = Duration::from_secs(8);
/// A reader is a bulk one once it has asked for so much.
const BRIEF_BYTES: u64 = 8 << 20;
/// A thread decodes less than this.
const DECODED_BYTES_PER_S: f64 = 256e6;
/// An answer that takes more than so many times the least delay has stood in a queue.
const USUAL_SPREAD: u32 = 4;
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

/// A request's reader, and its number.
type Ticket = (u64, u64);

#[derive(Debug, Default)]
struct State {
    /// The shortest time that an answer has taken to begin.
    least_delay: Option<Duration>,
    /// The moving mean of that time.
    recent_delay: Duration,
    /// How much less than its share the window is.
    yielded_bytes: u64,
    tickets: u64,
    readers: BTreeMap<u64, Reader>,
}

/// The requests of one run, by their numbers.
#[derive(Debug, Default)]
struct Reader {
    /// They go in the order in which they have come, which is that in which they are needed.
    queue: BTreeSet<u64>,
    /// Those in the window, with their bytes.
    entered: BTreeMap<u64, u64>,
    entered_bytes: u64,
    /// Since it last paused.
    asked_bytes: u64,
    began: Option<Instant>,
    /// When a request of it last ended.
    left_at: Option<Instant>,
}

impl Reader {
    fn is_reading(&self) -> bool {
        !self.queue.is_empty() || !self.entered.is_empty()
    }
}

impl State {
    fn enqueue(&mut self, reader: u64, bytes: u64) -> Ticket {
        self.readers.retain(|_, it| it.is_reading() || it.left_at.is_some_and(|at| at.elapsed() < READER_PAUSE));
        self.tickets += 1;
        let own = self.readers.entry(reader).or_default();
        own.asked_bytes += bytes;
        own.began.get_or_insert_with(Instant::now);
        own.queue.insert(self.tickets);
        (reader, self.tickets)
    }

    /// For how long this reader leaves a place in the window of a shared worker unused.
    fn rest(&self, reader: u64) -> Duration {
        let is_long = self.readers[&reader].began.is_some_and(|began| began.elapsed() >= LONG_READING);
        let lateness = self.recent_delay.saturating_sub(USUAL_SPREAD * self.least_delay.unwrap_or_default());
        if is_long { (USUAL_SPREAD * lateness).min(self.recent_delay) } else { Duration::ZERO }
    }

    /// Moves the request from its reader's queue into the window, if it is its turn and there is room.
    fn enter(&mut self, (reader, number): Ticket, bytes: u64, threads_if_shared: Option<u64>) -> bool {
        let own = &self.readers[&reader];
        if own.queue.first() != Some(&number) {
            return false;
        }
        let pipe_bytes = (self.least_delay.unwrap_or_default().as_secs_f64() * DECODED_BYTES_PER_S) as u64;
        let is_pipe_full = |threads| own.entered.len() as u64 >= threads && own.entered_bytes >= threads * pipe_bytes;
        let room_bytes = share_bytes().saturating_sub(self.yielded_bytes);
        let all_bytes: u64 = self.readers.values().map(|it| it.entered_bytes).sum();
        let own_part_bytes = room_bytes / self.readers.values().filter(|it| it.is_reading()).count() as u64;
        let fits =
            own.entered.is_empty() || own.entered_bytes + bytes <= own_part_bytes || all_bytes + bytes <= room_bytes;
        let may_go = fits && !(own.asked_bytes > BRIEF_BYTES && threads_if_shared.is_some_and(is_pipe_full));
        if may_go {
            let own = self.readers.get_mut(&reader).expect("it has a request");
            own.queue.remove(&number);
            own.entered.insert(number, bytes);
            own.entered_bytes += bytes;
        }
        may_go
    }

    fn leave(&mut self, (reader, number): Ticket) {
        let own = self.readers.get_mut(&reader).expect("it has a request");
        own.queue.remove(&number);
        own.entered_bytes -= own.entered.remove(&number).unwrap_or(0);
        own.left_at = Some(Instant::now());
    }
}

/// A request's place in the queue, and then in the window, through all its attempts.
pub(super) struct Permit<'a> {
    window: &'a Window,
    ticket: Ticket,
    entered_at: Option<Instant>,
}

impl Window {
    /// Waits for room. A reader's only request always has it.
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
            state.recent_delay = (7 * state.recent_delay + delay.min(READ_TIMEOUT)) / 8;
            false
        });
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.window.state.send_modify(|state| state.leave(self.ticket));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_long_reader_rests_only_while_answers_come_late_and_for_half_of_the_time_at_most() {
        let window = Window::default();
        drop(window.admit(1, 1).await);
        tokio::time::advance(LONG_READING).await;
        for (delay_ms, rest_ms) in [(10, 0), (35, 0), (70, 69), (2000, 1999), (10, 0)] {
            for _ in 0..100 {
                let permit = window.admit(1, 2 * BRIEF_BYTES).await;
                tokio::time::advance(Duration::from_millis(delay_ms)).await;
                permit.note_answer();
            }
            drop(window.admit(2 + delay_ms, BRIEF_BYTES).await);
            assert_eq!([1, 2 + delay_ms].map(|reader| window.state.borrow().rest(reader).as_millis()), [rest_ms, 0]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_shared_worker_a_bulk_reader_asks_for_no_more_than_the_stores_delay_needs() {
        const BYTES: u64 = 2 << 20;
        for (threads, delay_ms, at_once) in [(None, 2, 16), (Some(1), 2, 1), (Some(4), 2, 4), (Some(1), 30, 4)] {
            let window = Window::default();
            for delay_ms in [delay_ms, 500] {
                let permit = window.admit(1, 2 * BRIEF_BYTES).await;
                tokio::time::advance(Duration::from_millis(delay_ms)).await;
                permit.note_answer();
            }
            let mut state = window.state.send_replace(State::default());
            let bulk = [(); 16].map(|()| state.enqueue(1, BYTES));
            assert_eq!(bulk.iter().filter(|ticket| state.enter(**ticket, BYTES, threads)).count(), at_once);
            let brief = state.enqueue(2, BYTES);
            assert!(state.enter(brief, BYTES, threads), "it need not wait for those that are held back");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn every_reader_has_its_part_of_the_window_however_long_the_requests_of_others_stay() {
        const BYTES: u64 = MOST_SHARE_BYTES / 12;
        let window = Window::default();
        let fill = |reader| Vec::from_iter(std::iter::from_fn(|| window.admit(reader, BYTES).now_or_never()));
        let (mut first, second, third) = (fill(1), fill(2), fill(3));
        assert_eq!([first.len(), second.len(), third.len()], [12, 6, 4]);
        assert!(window.admit(4, 2 * MOST_SHARE_BYTES).now_or_never().is_some(), "one request always has room");
        first.clear();
        assert_eq!(fill(1).len(), 4, "it gets no more than its part again");
        drop((second, third));
        assert_eq!(fill(1).len(), 12);
    }
}
