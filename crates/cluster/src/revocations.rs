//! Keeps the list of revoked tokens as safe as a run's record: a revocation is acknowledged once two witnesses have it
//! on disk, and the witnesses give it back to a catalog that has restarted before that is believed.
//!
//! The list only grows, so any two copies can be merged.

use baton_catalog::{Catalog, Unavailable};
use baton_protocol::{
    copies::{DURABLE_COPIES, Member},
    quorum::Progress,
    recovery::{Revocations, TermNumber},
    stored::{seal, unseal},
};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::timeout;

use crate::{
    Registry, Reply, Request, machines,
    witness::{MAX_CANVASSED, WITNESS_TIMEOUT},
    witness_state::StoredState,
};

/// The list is sealed there, as a flipped bit must not come to lock someone out of the whole fleet.
const KEY: &str = "revoked";

impl Registry {
    /// The revocations that this worker has heard of.
    pub async fn known_revocations(&self) -> Revocations {
        self.witness.state.peek(|state| state.revoked.clone()).await
    }

    /// Returns once this worker has heard of every revocation that had been acknowledged when this was called.
    pub async fn refresh_revocations(&self) -> Result<(), Unavailable> {
        loop {
            let trust = self.recovery.trust().await;
            // Even a catalog that is still recovering may have news.
            exchange(&*self.catalog, &self.witness.state).await?;
            if trust?.era == self.catalog.era() {
                return Ok(());
            }
        }
    }

    /// The same without the catalog, if it can be done. Two machines have each revocation, so all but one must answer.
    /// As in a [recovery](baton_protocol::quorum), one may be absent only if the others have caught up.
    pub async fn canvass_revocations(&self) -> bool {
        let members = self.fleet.known();
        let mut unheard = Vec::from_iter(members.iter().filter(|member| !member.gone));
        if unheard.len() > MAX_CANVASSED || machines(unheard.iter().copied()) < DURABLE_COPIES {
            return false;
        }
        let (mut unsure, mut blank) = (unheard.clone(), Vec::new());
        let is_known = |other: &Member| other.gone || members.iter().any(|member| member.name == other.name);
        let ask = async |member| (member, timeout(WITNESS_TIMEOUT, self.fleet.call(member, &Request::Inquire)).await);
        let mut replies = FuturesUnordered::from_iter(unheard.iter().copied().map(ask));
        while let Some((member, reply)) = replies.next().await {
            let Ok(Ok(Reply::State { state, progress, .. })) = reply else { continue };
            self.witness.state.note_revocations(&state.revoked).await;
            // Members that have joined since may be the two.
            if !state.members.iter().all(is_known) {
                continue;
            }
            unheard.retain(|other| other.name != member.name);
            unsure.retain(|other| other.name != member.name || progress == Progress::FromDisk);
            blank.extend((!state.is_enrolled).then_some(member));
            let are_few = |members: &[&Member]| machines(members.iter().copied()) < DURABLE_COPIES;
            if are_few(&unsure) || (unheard.is_empty() && are_few(&blank)) {
                return true;
            }
        }
        false
    }

    /// The present term, if its recovery is under way. No revocation has then been acknowledged since it began.
    pub async fn recovering_term(&self) -> Result<Option<TermNumber>, Unavailable> {
        let (term, ..) = self.recovery.current_term().await?;
        Ok((!term.is_recovered).then_some(term.number))
    }

    /// Revokes the tokens that were made for `name` up to that moment.
    pub async fn revoke(&self, name: &str, up_to_ms: u64) -> Result<(), Unavailable> {
        self.witness.state.note_revocations(&Revocations::from([(name.to_owned(), up_to_ms)])).await;
        self.fleet.refresh().await?;
        self.share_revocations().await
    }

    /// Returns once the catalog and two machines have all revocations that this worker or the catalog has.
    pub(crate) async fn share_revocations(&self) -> Result<(), Unavailable> {
        let term = self.recovery.trust().await?.term.number;
        self.refresh_revocations().await?;
        Ok(self.attest(term, KEY, &Request::Revoke(self.known_revocations().await), usize::MAX).await?)
    }
}

/// Acts as a witness of these revocations.
pub(crate) async fn acknowledge(registry: &Registry, list: &Revocations) -> Reply {
    let state = &registry.witness.state;
    state.note_revocations(list).await;
    let is_kept = state.update(|_| {}).await.is_ok() && !registry.fleet.is_draining();
    registry.witness.fsynced().filter(|_| is_kept).unwrap_or(Reply::No)
}

/// Gives the catalog and this worker what the other has.
pub(crate) async fn exchange(catalog: &dyn Catalog, state: &StoredState) -> Result<(), Unavailable> {
    loop {
        let entry = catalog.get(KEY).await?;
        let theirs: Revocations = entry.as_ref().and_then(|entry| unseal(&entry.value)).unwrap_or_default();
        let merged = state.note_revocations(&theirs).await;
        let revision = entry.map(|entry| entry.revision);
        if merged == theirs || catalog.swap(KEY, revision, seal(&merged)).await?.is_some() {
            return Ok(());
        }
    }
}
