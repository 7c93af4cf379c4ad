//! Leaves the attempts to open to one worker at a time, or else each of n workers would read n reports. Several do no harm.

use std::{sync::Arc, time::Duration};

use baton_catalog::{Entry, Revision, Unavailable};
use baton_mirror::{Position, Term};
use baton_protocol::stored::{Never, Stored};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{
    local::LocalMirror,
    open::{Attempt, attempt},
    reports::report_key,
    state::{pack, unpack},
};
use crate::fleet::Fleet;

pub(crate) const NOTICE: &str = "mirrors/opener";
/// The log gives the reason for a wait after this long, and then ever more seldom.
const FIRST_WARNING: Duration = Duration::from_secs(5);
const RENEWAL_GAP: Duration = Duration::from_millis(500);
const LEASE: Duration = Duration::from_secs(2);
/// The opener looks this often at first, so that the last worker of a new fleet is noticed at once.
const FIRST_PAUSE: Duration = Duration::from_millis(2);
const PAUSE: Duration = Duration::from_millis(200);
/// The others look less often in a large fleet.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(3);

/// The opener's lease, and what it tells the others.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Notice {
    term: Term,
    /// The [`life`](baton_protocol::copies::Member::life) of the opener.
    opener: u64,
    reason: Unavailable,
    /// Whoever has this copy is to take over.
    newest: Option<Position>,
}

impl Stored for Notice {
    type Format8 = Never;
}

/// This worker's part in opening one term.
pub(crate) struct Opener {
    pub term: Term,
    began: Instant,
    warn_after: Duration,
    /// The notice's revision, and when that was first seen.
    seen: (Option<Revision>, Instant),
}

impl Opener {
    pub fn new(term: Term) -> Self {
        Self { term, began: Instant::now(), warn_after: FIRST_WARNING, seen: (None, Instant::now()) }
    }

    /// Takes in the notice, and makes an attempt if that is up to this worker. Gives the reason for clients, and when to look again.
    pub async fn step(
        &mut self,
        fleet: &Arc<Fleet>,
        local: &LocalMirror,
        entry: Option<&Entry>,
    ) -> Result<(Unavailable, Duration), Unavailable> {
        let revision = entry.map(|entry| entry.revision);
        if self.seen.0 != revision {
            self.seen = (revision, Instant::now());
        }
        let found = entry.and_then(|entry| unpack::<Notice>(&entry.value).ok()).filter(|it| it.term == self.term);
        let (copy, is_expired) = (local.head().await.report.position(), self.seen.1.elapsed() > LEASE);
        let is_own = |it: &Notice| if it.newest.is_some() { it.newest == copy } else { it.opener == fleet.me.life };
        let at_first = || Unavailable::Closed("the catalog has just started, and is hearing its workers".into());
        let reason = found.as_ref().map_or_else(at_first, |it| it.reason.clone());
        if self.began.elapsed() > self.warn_after {
            tracing::warn!("{reason}");
            self.warn_after *= 4;
        }
        if !is_expired && !found.as_ref().is_none_or(is_own) {
            return Ok((reason, PAUSE + PAUSE_PER_MEMBER * fleet.size() as u32));
        }
        let mut notice = Notice { term: self.term, opener: fleet.me.life, reason, newest: None };
        if (found.as_ref() != Some(&notice) || self.seen.1.elapsed() > RENEWAL_GAP)
            && !self.post(fleet, &notice).await?
        {
            return Ok((notice.reason, Duration::ZERO));
        }
        let renew = async {
            loop {
                sleep(RENEWAL_GAP).await;
                let _ = self.post(fleet, &notice).await;
            }
        };
        let outcome = tokio::select! {
            biased;
            outcome = attempt(fleet, local) => outcome?,
            never = renew => never,
        };
        let before = notice.clone();
        match outcome {
            Attempt::Over => return Ok((notice.reason, Duration::ZERO)),
            Attempt::Waits(reason) => notice.reason = reason,
            // It has not come forward, and may have died since its report. If not, it reports again.
            Attempt::LeftTo(holder, newest) if found.is_some_and(|it| it.newest == Some(newest)) => {
                fleet.catalog.remove(&report_key(&holder)).await?;
            }
            Attempt::LeftTo(_, newest) => notice.newest = Some(newest),
        }
        if notice != before {
            self.post(fleet, &notice).await?;
        }
        Ok((notice.reason, (self.began.elapsed() / 16).clamp(FIRST_PAUSE, PAUSE)))
    }

    async fn post(&mut self, fleet: &Fleet, notice: &Notice) -> Result<bool, Unavailable> {
        let revision = fleet.catalog.swap(NOTICE, self.seen.0, pack(notice)).await?;
        self.seen = revision.map_or(self.seen, |_| (revision, Instant::now()));
        Ok(revision.is_some())
    }
}
