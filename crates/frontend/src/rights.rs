//! Revoked tokens and restricted data. The cluster keeps both, as safely as a run's record.

use baton_protocol::{
    access::{Clearance, Restrictions, Revocations},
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

    /// See [`Membership::read_copy_identity`](baton_cluster::Membership::read_copy_identity).
    pub async fn read_copy_identity(&self) -> Result<Option<String>, Refusal> {
        self.parts.membership.read_copy_identity().await.map_err(unavailable)
    }

    /// See [`Membership::declare_restrictions`](baton_cluster::Membership::declare_restrictions).
    pub async fn declare_restrictions(&self, own: &Restrictions) -> Result<(), Refusal> {
        self.parts.membership.declare_restrictions(own).await.map_err(unavailable)
    }

    /// See [`Membership::restrictions_of_others`](baton_cluster::Membership::restrictions_of_others).
    pub async fn restrictions_of_others(&self, own: &Restrictions) -> Result<Vec<(String, Restrictions)>, Refusal> {
        self.parts.membership.restrictions_of_others(own).await.map_err(unavailable)
    }

    /// The same worker, for [`Worker::may_deliver`]. It was started with these restrictions.
    pub fn for_delivery(&self, own: &Restrictions) -> Self {
        Self { clearance: Clearance { restrictions: own.clone().into(), groups: None }, ..self.clone() }
    }

    /// Whether those who submitted this run may read all that it has saved. A restriction may have come since, and a refresh or
    /// a batch may have led into one.
    pub async fn may_deliver(&self, id: &str, uid: &str) -> Result<bool, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.meant(&entry, id, &mut Some(uid.into())).await?;
        let submission = self.parts.submissions.load(record).await.map_err(Refusal::Unavailable)?;
        let Some(groups) = submission.groups.as_deref() else { return Ok(true) };
        let mut all = Restrictions::clone(&self.clearance.restrictions);
        for (_, theirs) in self.restrictions_of_others(&self.clearance.restrictions).await? {
            all.add(&theirs);
        }
        let clearance = Clearance { restrictions: all.into(), groups: Some(groups.into()) };
        Ok(clearance.meets_all(&record.facts.sources, &record.real_places))
    }

    /// See [`baton_connectors::guard_links_into`].
    pub fn guard_links_into(&self, restrictions: &Restrictions) {
        baton_connectors::guard_links_into(restrictions.data.iter().map(|it| (&*it.name, &*it.real_name)));
    }
}
