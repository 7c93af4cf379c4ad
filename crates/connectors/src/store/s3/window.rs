//! Paces the reads from a bucket, so that a wide run cannot overwhelm its store. See journal/pacing-s3.md.
//!
//! The fleet may have so many bytes on request, and each worker has an equal share. Within that share it keeps a congestion
//! window, as TCP does. So the workers give way to a store that is overloaded, without a word between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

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

static FLEET_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
static WORKERS: AtomicU64 = AtomicU64::new(1);

/// Sets how much all workers together may have on request from one bucket.
pub fn limit_bucket_reads(bytes: u64) {
    FLEET_BYTES.store(bytes, Relaxed);
}

/// Says how many workers share that.
pub fn share_buckets(workers: usize) {
    WORKERS.store(workers.max(1) as u64, Relaxed);
}

fn share_bytes() -> u64 {
    (FLEET_BYTES.load(Relaxed) / WORKERS.load(Relaxed)).min(MOST_SHARE_BYTES)
}

/// Of one bucket, in this process.
#[derive(Debug, Default)]
pub(super) struct Window {
    state: watch::Sender<State>,
}

/// When a request is due, and its number.
type Ticket = (Instant, u64);

#[derive(Debug, Default)]
struct State {
    requested_bytes: u64,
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
        self.queue.insert((now + delay, self.tickets));
        (now + delay, self.tickets)
    }
}

/// A request's place in the queue, and then in the window, through all its attempts.
pub(super) struct Permit<'a> {
    window: &'a Window,
    ticket: Ticket,
    bytes: u64,
}

impl Window {
    /// Waits for room. A request that is alone always has it. Readers that have asked for little go first.
    pub async fn admit(&self, reader: u64, bytes: u64) -> Permit<'_> {
        let mut ticket = None;
        self.state.send_if_modified(|state| ticket.replace(state.enqueue(reader, bytes)).is_some());
        let mut permit = Permit { window: self, ticket: ticket.expect("it was just drawn"), bytes: 0 };
        let bytes = bytes.max(REQUEST_BYTES);
        let fits =
            |it: &State| it.requested_bytes == 0 || it.requested_bytes + it.yielded_bytes + bytes <= share_bytes();
        let mut changes = self.state.subscribe();
        let enter = |state: &mut State| {
            let may_go = state.queue.first() == Some(&permit.ticket) && fits(state);
            if may_go {
                state.queue.pop_first();
                state.requested_bytes += bytes;
            }
            may_go
        };
        while !self.state.send_if_modified(enter) {
            changes.changed().await.expect("the sender is this window's");
        }
        permit.bytes = bytes;
        permit
    }

    /// Notes how an attempt has ended.
    pub fn note(&self, is_overloaded: bool) {
        self.state.send_modify(|State { yielded_bytes, .. }| match is_overloaded {
            true => *yielded_bytes = share_bytes().min(*yielded_bytes + REQUEST_BYTES),
            false => *yielded_bytes = yielded_bytes.saturating_sub(REQUEST_BYTES / ANSWERS_PER_REFUSAL),
        });
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.window.state.send_modify(|state| {
            state.queue.remove(&self.ticket);
            state.requested_bytes -= self.bytes;
        });
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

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
