//! The tokens that no longer count: for each name, those that were made up to some moment.
//!
//! The worker keeps the list safe. This is a copy of it that can be checked without waiting.

use std::sync::OnceLock;

use baton_frontend::Worker;
use baton_protocol::{
    access::{EVERYONE, Revocations},
    view::{Refusal, Revoke},
};
use baton_security::{Bearer, Scope, is_valid_name, now_ms};
use parking_lot::Mutex;

const MAX_CLOCK_LEAD_MS: u64 = 10 * 60 * 1000;

/// Keeps the list within one entry of the catalog, as a name has at most 64 bytes.
const MAX_NAMES: usize = 10_000;

pub(crate) struct Revoked {
    worker: Worker,
    list: Mutex<Revocations>,
    /// See [`Scope::copy`]. It is known from the first refresh on.
    copy: OnceLock<Option<String>>,
}

impl Revoked {
    pub async fn load(worker: Worker) -> Self {
        Self { list: worker.known_revocations().await.into(), worker, copy: OnceLock::new() }
    }

    pub fn check(&self, bearer: &Bearer) -> Result<(), Refusal> {
        let refuse = |why| Err(Refusal::Unauthenticated(format!("the token {why}; ask the operator for a new one")));
        // A worker that does not know its cluster yet has no fresh list either, and so answers nothing.
        let is_foreign = |scope: &Scope| {
            self.worker.identity().is_ok_and(|own| own != scope.cluster)
                || (scope.copy.is_some() && self.copy.get().is_some_and(|own| *own != scope.copy))
        };
        if bearer.scope.as_ref().is_some_and(is_foreign) {
            return refuse("was made for another cluster");
        }
        let is_revoked_for = |name: &str| self.list.lock().get(name).is_some_and(|&last| bearer.is_revoked_by(last));
        match &bearer.scope {
            _ if is_revoked_for(&bearer.name) => refuse("has been revoked"),
            _ if !is_revoked_for(EVERYONE) => Ok(()),
            Some(_) => {
                refuse("has been revoked with all others, as the cluster has lost the disks that knew which ones count")
            }
            None => refuse("was made for no cluster"),
        }
    }

    /// What a new token for this name must say. An operator may need one to help a catalog recover.
    pub async fn scope(&self, name: &str) -> Result<Scope, Refusal> {
        let least = match self.refresh().await {
            Ok(()) => 0,
            Err(refusal) => self.recovering_term().await?.ok_or(refusal)?.1,
        };
        self.known_scope(name, least)
    }

    /// The same by what this worker knows, with at `least` that number.
    pub fn known_scope(&self, name: &str, least: u64) -> Result<Scope, Refusal> {
        let list = self.list.lock();
        let revocation = [name, EVERYONE].iter().filter_map(|&name| list.get(name).copied()).fold(least, u64::max);
        Ok(Scope { cluster: self.worker.identity()?, revocation, copy: self.copy.get().cloned().flatten() })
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
        if self.list.lock().keys().filter(|other| **other != name && *other != EVERYONE).count() >= MAX_NAMES {
            return Err(Refusal::Invalid(format!("the tokens of {MAX_NAMES} names are revoked; make a new authority")));
        }
        tracing::info!(target: crate::AUDIT_TARGET, name, up_to_ms, "revoking tokens");
        let revoked = self.worker.revoke(&name, up_to_ms).await;
        self.copy_list().await;
        revoked
    }

    pub async fn refresh(&self) -> Result<(), Refusal> {
        let refreshed = self.worker.refresh_revocations().await;
        self.copy_list().await;
        refreshed?;
        if self.copy.get().is_none() {
            let _ = self.copy.set(self.worker.read_copy_identity().await?);
        }
        Ok(())
    }

    /// The tag and the least number of the catalog's term, if the list is uncertain because it has not recovered yet.
    pub async fn recovering_term(&self) -> Result<Option<(u64, u64)>, Refusal> {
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
