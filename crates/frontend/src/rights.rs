//! Revoked tokens and restricted data. The cluster keeps both, as safely as a run's record.

use baton_protocol::{
    access::{Restrictions, Revocations},
    view::Refusal,
};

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
    pub async fn recovering_term(&self) -> Result<Option<(u64, u64)>, Refusal> {
        self.parts.membership.recovering_term().await.map_err(unavailable)
    }

    /// Revokes the tokens that were made for `name` up to that moment.
    pub async fn revoke(&self, name: &str, up_to_ms: u64) -> Result<(), Refusal> {
        self.parts.membership.revoke(name, up_to_ms).await.map_err(unavailable)
    }

    /// See [`Membership::declare_restrictions`](baton_cluster::Membership::declare_restrictions).
    pub async fn declare_restrictions(&self, own: &Restrictions) -> Result<(), Refusal> {
        self.parts.membership.declare_restrictions(own).await.map_err(unavailable)
    }

    /// See [`Membership::restrictions_of_others`](baton_cluster::Membership::restrictions_of_others).
    pub async fn restrictions_of_others(&self, own: &Restrictions) -> Result<Vec<(String, Restrictions)>, Refusal> {
        self.parts.membership.restrictions_of_others(own).await.map_err(unavailable)
    }

    /// See [`baton_connectors::guard_links_into`].
    pub fn guard_links_into(&self, restrictions: &Restrictions) {
        baton_connectors::guard_links_into(restrictions.data.iter().map(|it| (&*it.name, &*it.real_name)));
    }
}
