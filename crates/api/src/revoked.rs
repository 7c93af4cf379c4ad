//! The tokens that no longer count: for each name, those that were made up to some moment.
//!
//! The worker keeps the list safe. This is a copy of it that can be checked without waiting.

use std::sync::OnceLock;

use baton_frontend::Worker;
use baton_protocol::{
    access::{EVERYONE, Revocations, last_revocation, revocation_moment, revocation_number, term_mark},
    view::{Refusal, Revoke},
};
use baton_security::{Bearer, Recovery, Scope, is_valid_name, now_ms};
use parking_lot::Mutex;

const MAX_CLOCK_LEAD_MS: u64 = 10 * 60 * 1000;

/// Keeps the list within one entry of the catalog, as a name has at most 64 bytes.
const MAX_NAMES: usize = 10_000;

pub(crate) struct Revoked {
    worker: Worker,
    list: Mutex<Revocations>,
    /// What [`Scope::copy`] may be, ending with this site's own. They are known from the first refresh on.
    copies: OnceLock<Vec<String>>,
    /// Set once the list has been up to date.
    was_complete: OnceLock<()>,
}

impl Revoked {
    pub async fn load(worker: Worker) -> Self {
        Self {
            list: worker.known_revocations().await.into(),
            worker,
            copies: OnceLock::new(),
            was_complete: OnceLock::new(),
        }
    }

    pub fn check(&self, bearer: &Bearer) -> Result<(), Refusal> {
        let Some(scope) = &bearer.scope else { return refuse("was made for no cluster") };
        let was_complete = self.was_complete.get().is_some();
        let mark = self.list.lock().get(EVERYONE).copied().map(revocation_moment);
        let is_spared = mark.is_some() && scope.term.map(term_mark) == mark;
        // A worker that does not know its cluster yet has no fresh list either, and so answers nothing.
        let is_foreign = if scope.cluster.is_empty() {
            was_complete && !is_spared
        } else {
            self.worker.identity().is_ok_and(|own| own != scope.cluster)
                || scope.copy.as_ref().zip(self.copies.get()).is_some_and(|(copy, known)| !known.contains(copy))
        };
        let is_revoked_for = |name: &str| self.list.lock().get(name).is_some_and(|&last| bearer.is_revoked_by(last));
        if is_foreign {
            refuse("was made for another cluster")
        } else if is_revoked_for(&bearer.name) {
            refuse("has been revoked")
        } else if is_revoked_for(EVERYONE) && !is_spared {
            refuse("has been revoked with all others, as the cluster has lost the disks that knew which ones count")
        } else {
            Ok(())
        }
    }

    /// Refuses a token that was made after a revocation which the list lacks. If that is fresh, the cluster has gone on from older disks.
    /// Its numbers may then be lower than the token's, so that nothing here could revoke that.
    pub fn check_history(&self, bearer: &Bearer) -> Result<(), Refusal> {
        match &bearer.scope {
            Some(scope) if scope.revocation > last_revocation(&self.list.lock(), &bearer.name) => {
                refuse("is newer than the disks that this cluster was started from")
            }
            _ => Ok(()),
        }
    }

    /// What a new token for this name must say. An operator may need one to help a catalog recover.
    pub async fn scope(&self, name: &str) -> Result<Scope, Refusal> {
        match self.refresh().await {
            Ok(()) => self.known_scope(name, &Revocations::new()),
            Err(refusal) => self.scope_while_closed(name, self.recovering_term().await?.ok_or(refusal)?).await,
        }
    }

    /// The same in a `term` that has not opened. It never may, and one with a lower count may open instead. So the token gets
    /// no number from it, but only those of revocations that have been made.
    pub async fn scope_while_closed(&self, name: &str, term: u64) -> Result<Scope, Refusal> {
        let term = Some(term);
        let Some(in_catalog) = self.worker.revocations_while_closed().await? else {
            // No revocation that a restore brings is above this number, and every other is.
            return Ok(Scope { cluster: String::new(), revocation: revocation_number(1, 0), copy: None, term });
        };
        self.canvass().await;
        Ok(Scope { term, ..self.known_scope(name, &in_catalog)? })
    }

    fn known_scope(&self, name: &str, more: &Revocations) -> Result<Scope, Refusal> {
        let revocation = last_revocation(&self.list.lock(), name).max(last_revocation(more, name));
        let copy = self.copies.get().and_then(|copies| copies.last().cloned());
        Ok(Scope { cluster: self.worker.identity()?, revocation, copy, term: None })
    }

    /// Whether the token was made to help the present term open, and its name has not been revoked since.
    pub async fn is_for_open_term(&self, bearer: &Bearer) -> Result<bool, Refusal> {
        let Some(recovery) = Recovery::among(&bearer.groups) else { return Ok(false) };
        let (term, least) = self.worker.open_term().await?;
        // Below feature level 13 a number is only a date.
        let is_earlier = |&last: &u64| last <= least && revocation_moment(last) < bearer.issued_at_ms;
        Ok(recovery.term == term && self.list.lock().get(&bearer.name).is_none_or(is_earlier))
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
        let _ = self.was_complete.set(());
        if self.copies.get().is_none() {
            let _ = self.copies.set(self.worker.read_copy_identities().await?);
        }
        Ok(())
    }

    /// The tag of the catalog's term, if the list is uncertain because it has not recovered yet.
    pub async fn recovering_term(&self) -> Result<Option<u64>, Refusal> {
        self.worker.recovering_term().await
    }

    /// Whether the other workers could bring the list up to date, where the catalog cannot.
    pub async fn canvass(&self) -> bool {
        let is_complete = self.worker.canvass_revocations().await;
        self.copy_list().await;
        if is_complete {
            let _ = self.was_complete.set(());
        }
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

fn refuse(why: &str) -> Result<(), Refusal> {
    Err(Refusal::Unauthenticated(format!("the token {why}; ask the operator for a new one")))
}
