//! A run's saved versions, each once and in order, from whichever nodes are up.
//!
//! The reader alone keeps the position, and every request names it. So it does not matter which node answers.

use baton_protocol::{
    Version,
    view::{Page, Read, Refusal, RunStatus},
};
use tokio::task::JoinSet;

use crate::{Client, Error};

/// How long a node holds a follower's request while there is nothing new. A change of phase shows no later than this.
pub(crate) const WAIT_MS: u64 = 1000;

/// How far to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Until {
    /// To the version that is saved now. A long outage is an error.
    Saved,
    /// Until the run ends, through outages of any length.
    End,
}

/// What a reader has to tell.
#[derive(Debug)]
pub enum Event {
    /// The run's status, and the next versions, if any.
    Page(Box<Page>),
    /// No node could answer, for this reason. The reader goes on trying.
    Outage(Error),
}

/// Reads a run's versions.
pub struct Versions {
    client: Client,
    id: String,
    sinks: bool,
    until: Until,
    next: Version,
    /// The last version to read, once that is known.
    last: Option<Version>,
    /// Which run of this id is being read.
    uid: Option<String>,
    failures: u32,
    _learner: JoinSet<()>,
}

impl Client {
    /// Reads the versions of a run from `first` on; with `sinks`, their released batches too. The rows of
    /// those come from [`Client::sink_rows`].
    pub fn versions(&self, id: &str, first: Version, sinks: bool, until: Until) -> Versions {
        let mut learner = JoinSet::new();
        if until == Until::End {
            learner.spawn(self.clone().learn_addresses());
        }
        let (client, id) = (self.clone(), id.to_owned());
        Versions { client, id, sinks, until, next: first, last: None, uid: None, failures: 0, _learner: learner }
    }

    /// The state of the newest saved version, if there is one.
    pub async fn newest(&self, id: &str) -> Result<Page, Error> {
        let read = Read { from: None, sinks: false, wait_ms: 0 };
        self.persist(|failures| async move {
            let page = self.attempt_read(id, read, failures).await?;
            // An earlier reader may have seen a later version than this node knows of.
            let is_stale = may_be_behind(&page.status) || (page.versions.is_empty() && page.status.saved_version > 0);
            if is_stale { Err(self.reject_stale(&page.status)) } else { Ok(page) }
        })
        .await
    }

    /// Leaves a node whose answer was of no use.
    pub(crate) fn reject_stale(&self, status: &RunStatus) -> Error {
        self.move_on();
        let fallback = if status.unconfirmed { "no catalog quorum" } else { "a saved version is out of reach" };
        Refusal::Unavailable(status.reason.clone().unwrap_or_else(|| fallback.to_owned())).into()
    }
}

impl Versions {
    /// What happened next, or `None` after the last page. The first call never gives `None`.
    pub async fn next(&mut self) -> Result<Option<Event>, Error> {
        if self.last.is_some_and(|last| self.next > last) {
            return Ok(None);
        }
        let page = match self.until {
            Until::Saved => self.client.persist(|failures| self.attempt(failures)).await?,
            Until::End => match self.attempt(self.failures).await {
                Err(error) if error.is_outage() => {
                    self.failures = self.failures.saturating_add(1);
                    return Ok(Some(Event::Outage(error)));
                }
                outcome => outcome?,
            },
        };
        if *self.uid.get_or_insert_with(|| page.status.uid.clone()) != page.status.uid {
            return Err(Refusal::NotFound(format!("run {} was deleted, and another has its id", self.id)).into());
        }
        self.next = self.next.max(page.status.first_version());
        if self.next == page.status.first_version() && !page.versions.is_empty() {
            self.next = page.status.oldest_version;
        }
        for saved in &page.versions {
            assert_eq!(saved.version, self.next, "a page holds consecutive versions from the one asked for");
            self.next += 1;
        }
        if page.status.phase.has_ended() || (self.until == Until::Saved && self.last.is_none()) {
            self.last = Some(page.status.saved_version);
        }
        self.failures = 0;
        Ok(Some(Event::Page(Box::new(page))))
    }

    async fn attempt(&self, failures: u32) -> Result<Page, Error> {
        let wait_ms = if self.until == Until::End { WAIT_MS } else { 0 };
        let read = Read { from: Some(self.next), sinks: self.sinks, wait_ms };
        let page = self.client.attempt_read(&self.id, read, failures).await?;
        let status = &page.status;
        let is_stuck = page.versions.is_empty() && (may_be_behind(status) || status.saved_version >= self.next);
        let cannot_tell_the_end = self.until == Until::Saved && self.last.is_none() && may_be_behind(status);
        if is_stuck || cannot_tell_the_end { Err(self.client.reject_stale(status)) } else { Ok(page) }
    }
}

/// Whether the run may have gone on without this node's knowing.
fn may_be_behind(status: &RunStatus) -> bool {
    status.unconfirmed && !status.phase.has_ended()
}
