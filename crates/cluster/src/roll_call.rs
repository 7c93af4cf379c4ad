//! Tells the death of all other machines from this one's being cut off. No call between workers can do that.
//!
//! A worker that reaches no second machine opens a **roll call**, which is one entry in the catalog. Any worker that does
//! reach one answers it, by removing the entry. Only a roll call that stays open shows an outage. This decides what a
//! status says, and nothing else.

use std::time::Duration;

use baton_catalog::{Range, Revision, Unavailable, Watch};
use baton_protocol::copies::DURABLE_COPIES;
use tokio::time::{Instant, sleep};

use crate::{Fleet, machines};

const KEY: &str = "roll-call";
/// Enough for a worker to see the entry, and to get past a silent member to one that answers.
const ANSWER_TIME: Duration = Duration::from_millis(2500);
/// With a slow catalog the time is that of so many calls to it, and half of the above.
const CALLS_TO_ANSWER: u32 = 6;
const LOOK_GAP: Duration = Duration::from_millis(250);

/// A roll call that is open.
#[derive(Clone, Copy)]
pub struct RollCall {
    revision: Revision,
    /// When this worker first saw it.
    since: Instant,
    /// The longest that a call about it has taken.
    slowest_call: Duration,
    /// Whether a call that began after the time for answers has still found it.
    is_unanswered: bool,
}

impl Fleet {
    /// For a worker that reaches no second machine: whether no other does either. This may wait for the answers.
    pub async fn is_outage(&self) -> Result<bool, Unavailable> {
        let Some(mut open) = self.open_roll_call().await? else { return Ok(true) };
        while !open.is_unanswered {
            sleep(LOOK_GAP).await;
            match self.roll_call().await? {
                Some(now) if now.revision == open.revision => open = now,
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// The same, as far as that is known without a wait.
    pub(crate) async fn is_known_outage(&self) -> bool {
        self.open_roll_call().await.is_ok_and(|opened| opened.is_none_or(|it| it.is_unanswered))
    }

    /// Opens a roll call, unless one is open. Whoever does so while it still looks for a second machine need not wait
    /// afterwards. Gives none if no answer is possible.
    pub async fn open_roll_call(&self) -> Result<Option<RollCall>, Unavailable> {
        if !self.may_have_roll_calls() {
            return Ok(None);
        }
        loop {
            if let Some(open) = self.roll_call().await? {
                return Ok(Some(open));
            }
            let began = Instant::now();
            match self.catalog.swap(KEY, None, Default::default()).await {
                Ok(Some(revision)) => return Ok(Some(self.note_roll_call(revision, began))),
                Ok(None) => {}
                Err(error) if error.is_refusal() => return Ok(None),
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether there are enough machines for a run to do without one of them.
    pub fn may_have_roll_calls(&self) -> bool {
        machines(self.known().iter().filter(|member| !member.draining && !member.gone)) > DURABLE_COPIES
    }

    /// The roll call that is open, if any.
    pub async fn roll_call(&self) -> Result<Option<RollCall>, Unavailable> {
        let began = Instant::now();
        let found = self.catalog.get(KEY).await;
        if found.is_err() {
            // The others may not have been able to answer either, so their time begins again.
            self.last_roll_call.lock().take_if(|last| !last.is_unanswered);
        }
        Ok(found?.map(|entry| self.note_roll_call(entry.revision, began)))
    }

    /// Waits until one seems to be.
    pub async fn until_roll_call(&self) -> Result<(), Unavailable> {
        Watch::new(self.catalog.clone(), Range::key(KEY)).until(|open| !open.is_empty()).await
    }

    /// Says that this worker has reached a second machine since it saw the roll call.
    pub async fn answer_roll_call(&self, roll_call: RollCall) -> Result<(), Unavailable> {
        self.catalog.remove_at(KEY, roll_call.revision).await
    }

    /// Notes that it was found open, by a call that `began` then.
    fn note_roll_call(&self, revision: Revision, began: Instant) -> RollCall {
        let mut last = self.last_roll_call.lock();
        last.take_if(|last| last.revision != revision);
        let new = RollCall { revision, since: Instant::now(), slowest_call: Duration::ZERO, is_unanswered: false };
        let open = last.get_or_insert(new);
        open.slowest_call = open.slowest_call.max(began.elapsed());
        open.is_unanswered |=
            began >= open.since + ANSWER_TIME.max(ANSWER_TIME / 2 + CALLS_TO_ANSWER * open.slowest_call);
        *open
    }
}
