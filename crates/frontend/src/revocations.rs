//! Revoking tokens. The registry keeps the list, as safely as a run's record.

use baton_protocol::{
    recovery::{Revocations, TermNumber},
    view::Refusal,
};

use crate::{Worker, unavailable};

impl Worker {
    /// The revocations that this worker has heard of.
    pub async fn known_revocations(&self) -> Revocations {
        self.parts.registry.known_revocations().await
    }

    /// Returns once this worker has heard of every revocation that had been acknowledged when this was called.
    pub async fn refresh_revocations(&self) -> Result<(), Refusal> {
        self.parts.registry.refresh_revocations().await.map_err(unavailable)
    }

    /// Whether it could hear of them all from the other workers, without the catalog.
    pub async fn canvass_revocations(&self) -> bool {
        self.parts.registry.canvass_revocations().await
    }

    /// See [`Registry::recovering_term`](baton_cluster::Registry::recovering_term).
    pub async fn recovering_term(&self) -> Result<Option<TermNumber>, Refusal> {
        self.parts.registry.recovering_term().await.map_err(unavailable)
    }

    /// Revokes the tokens that were made for `name` up to that moment.
    pub async fn revoke(&self, name: &str, up_to_ms: u64) -> Result<(), Refusal> {
        self.parts.registry.revoke(name, up_to_ms).await.map_err(unavailable)
    }
}
