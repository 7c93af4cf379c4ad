//! The tokens that no longer count: for each name, those that were made up to some moment.
//!
//! The worker keeps the list safe. This is a copy of it that can be checked without waiting.

use std::time::Duration;

use baton_frontend::Worker;
use baton_protocol::{
    access::Revocations,
    view::{Refusal, Revoke},
};
use baton_security::{Bearer, Scope, is_valid_name, now_ms};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// For how long after its revocation a token may still read.
const STALE_AFTER: Duration = Duration::from_secs(1);

/// A thousand idle workers then ask the catalog 17 times a second.
const IDLE_GAP: Duration = Duration::from_secs(60);
const MAX_CLOCK_LEAD_MS: u64 = 10 * 60 * 1000;

/// Keeps the list within one entry of the catalog, as a name has at most 64 bytes.
const MAX_NAMES: usize = 10_000;

pub(crate) struct Revoked {
    worker: Worker,
    list: Mutex<Revocations>,
    /// When the last successful refresh began.
    fresh_at: Mutex<Option<Instant>>,
}

impl Revoked {
    pub async fn load(worker: Worker) -> Self {
        Self { list: worker.known_revocations().await.into(), worker, fresh_at: Mutex::default() }
    }

    pub fn check(&self, bearer: &Bearer) -> Result<(), Refusal> {
        let refuse = |why| Err(Refusal::Unauthenticated(format!("the token {why}; ask the operator for a new one")));
        // A worker that does not know its cluster yet has no fresh list either, and so answers nothing.
        if bearer.scope.as_ref().is_some_and(|scope| self.worker.identity().is_ok_and(|own| own != scope.cluster)) {
            return refuse("was made for another cluster");
        }
        let is_revoked = self.list.lock().get(&bearer.name).is_some_and(|&last| bearer.is_revoked_by(last));
        if is_revoked { refuse("has been revoked") } else { Ok(()) }
    }

    /// What a new token for this name must say.
    pub async fn scope(&self, name: &str) -> Result<Scope, Refusal> {
        self.refresh().await?;
        Ok(Scope { cluster: self.worker.identity()?, revocation: self.list.lock().get(name).copied().unwrap_or(0) })
    }

    /// Returns once the catalog and two machines have it.
    pub async fn add(&self, Revoke { name, up_to_ms }: Revoke) -> Result<(), Refusal> {
        if !is_valid_name(&name) {
            return Err(Refusal::Invalid("no token can have that name".into()));
        }
        // Nothing leaves the list, so a moment far ahead would spoil the name for good.
        if up_to_ms > now_ms() + MAX_CLOCK_LEAD_MS {
            return Err(Refusal::Invalid("that moment is still to come; check this machine's clock".into()));
        }
        if self.list.lock().keys().filter(|other| **other != name).count() >= MAX_NAMES {
            return Err(Refusal::Invalid(format!("the tokens of {MAX_NAMES} names are revoked; make a new authority")));
        }
        // The last one may have been dated by a fast clock. With the very same moment, this is a copy of that request.
        let last = self.scope(&name).await?.revocation;
        let up_to_ms = if up_to_ms < last { last + 1 } else { up_to_ms };
        tracing::info!(target: crate::AUDIT_TARGET, name, up_to_ms, "revoking tokens");
        let revoked = self.worker.revoke(&name, up_to_ms).await;
        self.copy_list().await;
        revoked
    }

    /// For a worker that nobody asks anything: it may have the last copy, or come to be needed as one.
    pub async fn keep_in_step(&self) {
        loop {
            sleep(if self.refresh().await.is_ok() { IDLE_GAP } else { STALE_AFTER }).await;
        }
    }

    pub async fn refresh_if_stale(&self) -> Result<(), Refusal> {
        let is_fresh = self.fresh_at.lock().is_some_and(|at| at.elapsed() < STALE_AFTER);
        if is_fresh { Ok(()) } else { self.refresh().await }
    }

    pub async fn refresh(&self) -> Result<(), Refusal> {
        let began = Instant::now();
        let refreshed = self.worker.refresh_revocations().await;
        self.copy_list().await;
        refreshed.map(|()| *self.fresh_at.lock() = Some(began))
    }

    /// The catalog's term, if the list is uncertain because that has not recovered yet.
    pub async fn recovering_term(&self) -> Result<Option<u64>, Refusal> {
        self.worker.recovering_term().await
    }

    /// Whether the other workers could bring the list up to date, where the catalog cannot.
    pub async fn canvass(&self) -> bool {
        let is_complete = self.worker.canvass_revocations().await;
        self.copy_list().await;
        is_complete
    }

    /// Another task may have copied a newer list meanwhile, so no moment is moved back.
    async fn copy_list(&self) {
        let known = self.worker.known_revocations().await;
        let mut list = self.list.lock();
        for (name, up_to_ms) in known {
            let copied = list.entry(name).or_default();
            *copied = up_to_ms.max(*copied);
        }
    }
}
