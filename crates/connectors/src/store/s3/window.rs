//! Paces the reads from a bucket, so that a wide run cannot overwhelm its store. See journal/pacing-s3.md.
//!
//! The fleet may have so many bytes on request, and each worker has an equal share. Within that share it keeps a congestion
//! window, as TCP does. So the workers give way to a store that is overloaded, without a word between them.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tokio::sync::{Mutex, watch};

/// A request counts for at least so much, as a store works about as hard for a smaller one.
const REQUEST_BYTES: u64 = 256 << 10;
/// One worker has no use for more, and a larger window would take longer to shrink.
const MOST_SHARE_BYTES: u64 = 64 << 20;
/// A refusal takes one request from the window, and so many answers give it back. So about one request in so many is refused.
const ANSWERS_PER_REFUSAL: u64 = 16;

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
    /// Requests go in the order in which they have come, which is that in which they are needed.
    queue: Mutex<()>,
    state: watch::Sender<State>,
}

#[derive(Debug, Default)]
struct State {
    requested_bytes: u64,
    /// How much less than its share the window is.
    yielded_bytes: u64,
}

/// A request's place in the window, through all its attempts.
pub(super) struct Permit<'a>(&'a Window, u64);

impl Window {
    /// Waits for room. A request that is alone always has it.
    pub async fn admit(&self, bytes: u64) -> Permit<'_> {
        let (_turn, bytes) = (self.queue.lock().await, bytes.max(REQUEST_BYTES));
        let fits =
            |it: &State| it.requested_bytes == 0 || it.requested_bytes + it.yielded_bytes + bytes <= share_bytes();
        self.state.subscribe().wait_for(fits).await.expect("the sender is this window's");
        self.state.send_modify(|state| state.requested_bytes += bytes);
        Permit(self, bytes)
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
        self.0.state.send_modify(|state| state.requested_bytes -= self.1);
    }
}
