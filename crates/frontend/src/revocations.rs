//! Revoking tokens. The cluster keeps the list, as safely as a run's record.

use baton_protocol::{access::Revocations, view::Refusal};

use crate::{Worker, unavailable};

impl Worker {
    /// The revocations that this worker has heard of.
    pub async fn known_revocations(&self) -> Revocations {
        self.parts.membership.known_revocations().await
    }

    /// Returns once this worker has heard of every revocation that had been acknowledged when this was called.
    pub async fn refresh_revocations(&self) -> Result<(), Refusal> {
        self.parts.membership.refresh_revocations().await.map_err(unavailable)
    }

    /// Whether it could hear of them all from the other workers, without the catalog.
    pub async fn canvass_revocations(&self) -> bool {
        self.parts.membership.canvass_revocations().await
    }

    /// See [`Membership::recovering_term`](baton_cluster::Membership::recovering_term).
    pub async fn recovering_term(&self) -> Result<Option<u64>, Refusal> {
        self.parts.membership.recovering_term().await.map_err(unavailable)
    }

    /// Revokes the tokens that were made for `name` up to that moment.
    pub async fn revoke(&self, name: &str, up_to_ms: u64) -> Result<(), Refusal> {
        self.parts.membership.revoke(name, up_to_ms).await.map_err(unavailable)
    }
}
