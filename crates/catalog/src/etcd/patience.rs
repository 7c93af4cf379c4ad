//! How long a call waits for its answer, and before it sends another copy.
//!
//! Most calls have a fixed deadline. But a large read may rightly take longer: the next attempt would take as long, and
//! copies only slow it down. So its deadline counts from the last sign that it is on its way. One sign is that more of the
//! answer arrives. The other is for a long list, of which etcd sends nothing until it has all: the member is asked every
//! second to count the entries, which it can do only with a quorum. So a lost quorum is noticed as soon as by any call.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use super::{
    breaker::Breaker,
    gateway::{Gateway, number},
    incarnation::read_stamp,
};
use crate::{
    Entry, Unavailable,
    http::{CALL_WITHIN, READ_WITHIN},
};

/// A request that takes less gives no signs, so quick answers that are of no use cannot keep a call going.
const SLOW: Duration = Duration::from_secs(1);
/// If etcd takes long over fewer entries, that is by a fault.
const MANY_ENTRIES: u64 = 256;
/// If a smaller list takes long, that says nothing about the next.
const LARGE_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub(super) struct Patience {
    /// The deadline until there has been a sign.
    pub first_deadline: Instant,
    /// The longest that the call may take.
    pub limit: Duration,
    /// For a list, a transaction that counts its entries.
    count: Option<Value>,
    /// How long the same list took the last time, if it is large.
    usual: Duration,
    last_sign: Arc<Mutex<Option<Instant>>>,
}

/// A fixed deadline.
impl From<Instant> for Patience {
    fn from(first_deadline: Instant) -> Self {
        Self { first_deadline, limit: CALL_WITHIN, count: None, usual: Duration::ZERO, last_sign: Arc::default() }
    }
}

impl Patience {
    /// For a call that begins now, and whose deadline is fixed.
    pub fn fixed() -> Self {
        (Instant::now() + CALL_WITHIN).into()
    }

    /// For a read that begins now, and may be large.
    pub fn for_read() -> Self {
        Self { limit: READ_WITHIN, ..Self::fixed() }
    }

    /// For a request that is known to take long, so that no copies are sent while there are signs.
    pub fn for_slow_request(&self) -> Self {
        Self { usual: self.usual.max(CALL_WITHIN), ..self.clone() }
    }

    pub fn deadline(&self) -> Instant {
        let latest = self.first_deadline + (self.limit - CALL_WITHIN);
        self.last_sign.lock().map_or(self.first_deadline, |at| latest.min(at + CALL_WITHIN))
    }

    /// Notes a sign that a request which was sent at this time is on its way.
    pub fn note_sign(&self, sent_at: Instant) {
        if sent_at.elapsed() >= SLOW {
            *self.last_sign.lock() = Some(Instant::now());
        }
    }

    /// For how long a copy that is sent now holds back the next, if the first was sent at this time. A member that gives
    /// signs may still be far slower than another, or have lost one connection. So the copies only grow rare.
    pub fn holds_back_for(&self, first_sent_at: Instant) -> Duration {
        let worked = self.last_sign.lock().map_or(Duration::ZERO, |at| at.saturating_duration_since(first_sent_at));
        (2 * self.usual).max(4 * worked)
    }

    /// No copy is held back beyond this. The signs have then ceased, and the other members need some time.
    pub fn holds_back_until(&self) -> Instant {
        self.deadline() - CALL_WITHIN / 2
    }

    /// Waits for an `attempt` at `member`. Meanwhile it asks whether the list is long, and the member has a quorum.
    pub async fn watch<T>(&self, member: &Gateway, breaker: &Breaker, attempt: impl Future<Output = T>) -> T {
        let Some(count) = &self.count else { return attempt.await };
        let sent_at = Instant::now();
        let probes = async {
            loop {
                sleep(SLOW).await;
                breaker.closed().await;
                if let Ok(Some((answer, _))) = member.read_stamped(count, &Self::fixed()).await
                    && number(&answer["responses"][0]["response_range"]["count"]) >= MANY_ENTRIES
                {
                    self.note_sign(sent_at);
                }
            }
        };
        tokio::select! {
            biased;
            outcome = attempt => outcome,
            never = probes => never,
        }
    }

    /// The error of a call that is given up. It blames the quorum unless there has just been a sign.
    pub fn give_up(&self, reason: String) -> Unavailable {
        match self.last_sign.lock().is_some_and(|at| at.elapsed() < CALL_WITHIN / 2) {
            true => Unavailable(format!("the catalog did not finish a large answer: {reason}")),
            false => Unavailable::no_quorum(reason),
        }
    }
}

/// How long each large list took the last time.
#[derive(Default)]
pub(super) struct ListTimes(Mutex<BTreeMap<String, Duration>>);

impl ListTimes {
    /// Has `read` list the keys in this `range`, with the patience that they need.
    pub async fn time<F: Future<Output = Result<Vec<Entry>, Unavailable>>>(
        &self,
        mut range: Value,
        read: impl FnOnce(Patience) -> F,
    ) -> Result<Vec<Entry>, Unavailable> {
        let (name, began) = (range["key"].to_string(), Instant::now());
        let usual = self.0.lock().get(&name).copied().unwrap_or_default();
        range["count_only"] = true.into();
        let count = Some(json!({ "success": [{ "request_range": range }, read_stamp()] }));
        let entries = read(Patience { count, usual, ..Patience::for_read() }).await?;
        match entries.iter().map(|entry| entry.key.len() + entry.value.len()).sum() {
            LARGE_BYTES.. => self.0.lock().insert(name, began.elapsed()),
            _ => self.0.lock().remove(&name),
        };
        Ok(entries)
    }
}
