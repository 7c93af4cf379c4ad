//! A circuit breaker, which keeps a fleet's retries from swamping a catalog that is trying to come back.
//!
//! While the breaker is open, calls send nothing, and wait for probes that they all share. Each member has one probe at a time.
//! A member without a quorum holds a read until there is a leader, so the end of an outage is still noticed at once.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::endpoint::Endpoint;
use crate::http::CALL_WITHIN;

/// The mean time from the start of one probe of a member to the start of the next, if the first has failed by then.
const PROBE_EVERY: Duration = Duration::from_millis(400);
/// The mean time between the first probes of two members. If there is a quorum after all, one probe is enough.
const STAGGER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Breaker {
    /// The breaker is open until this has ended. The waiting calls drive it, so a client that is not used sends nothing.
    probing: Mutex<Option<Shared<BoxFuture<'static, Option<usize>>>>>,
    last_failure: Arc<Mutex<Option<String>>>,
}

impl Breaker {
    /// Opens the breaker, unless it is open. The probes begin with the member `first`.
    pub fn open(&self, endpoints: &Arc<[Endpoint]>, first: usize) {
        let mut probing = self.probing.lock();
        if probing.as_ref().is_none_or(|probing| probing.peek().is_some()) {
            *self.last_failure.lock() = None;
            *probing = Some(probe(endpoints.clone(), first, self.last_failure.clone()).boxed().shared());
        }
    }

    pub fn is_open(&self) -> bool {
        self.probing.lock().as_ref().is_some_and(|probing| probing.peek().is_none())
    }

    /// Waits while the breaker is open. Gives the member whose answer ended the wait, if one did.
    pub async fn closed(&self) -> Option<usize> {
        let probing = self.probing.lock().clone().filter(|probing| probing.peek().is_none())?;
        probing.await
    }

    /// Why the latest probe failed.
    pub fn last_failure(&self) -> Option<String> {
        self.last_failure.lock().clone()
    }
}

/// Gives the first member that can serve a read. It gives up if no member can be connected to: calls then burden no
/// one, and fail at once with the reason.
async fn probe(endpoints: Arc<[Endpoint]>, first: usize, last_failure: Arc<Mutex<Option<String>>>) -> Option<usize> {
    let count = endpoints.len();
    let send = |index: usize, at: Instant| {
        let endpoint = &endpoints[index];
        async move {
            if at > Instant::now() {
                sleep_until(at).await;
            }
            let (sent_at, outcome) = (Instant::now(), timeout(CALL_WITHIN, endpoint.read_stamped(&[])).await);
            (index, sent_at, outcome.unwrap_or_else(|_| Err(endpoint.failure("operation timed out", true))))
        }
    };
    let mut probes: FuturesUnordered<_> =
        (0..count).map(|turn| send((first + turn) % count, Instant::now() + jitter(STAGGER * turn as u32))).collect();
    let mut is_down = vec![false; count];
    while is_down.contains(&false) {
        let (index, sent_at, outcome) = probes.next().await?;
        let Err(failure) = outcome else { return Some(index) };
        is_down[index] = !failure.in_doubt;
        *last_failure.lock() = Some(failure.reason);
        probes.push(send(index, sent_at + jitter(PROBE_EVERY)));
    }
    None
}

/// All workers lose the catalog at the same moment, and should not all call it at the same moments afterwards.
fn jitter(mean: Duration) -> Duration {
    mean.mul_f64(rand::random_range(0.5..1.5))
}
