//! Revoked tokens and restricted data. The cluster keeps both, as safely as a run's record.

use baton_protocol::{
    access::{Clearance, Restrictions, Revocations, revocation_moment},
    record::RunRecord,
    view::{Control, Phase, Refusal},
};
use baton_submission::Groups;

use crate::{
    Worker,
    runs::{Terms, check_owner},
    unavailable,
};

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

    /// See [`Membership::open_term`](baton_cluster::Membership::open_term).
    pub async fn open_term(&self) -> Result<(u64, u64), Refusal> {
        self.parts.membership.open_term().await.map_err(unavailable)
    }

    /// See [`Membership::revocations_while_closed`](baton_cluster::Membership::revocations_while_closed).
    pub async fn revocations_while_closed(&self) -> Result<Option<Revocations>, Refusal> {
        self.parts.membership.revocations_while_closed().await.map_err(unavailable)
    }

    /// Revokes the tokens that were made for `name` up to that moment.
    pub async fn revoke(&self, name: &str, up_to_ms: u64) -> Result<(), Refusal> {
        self.parts.membership.revoke(name, up_to_ms).await.map_err(unavailable)
    }

    /// See [`Membership::read_copy_identities`](baton_cluster::Membership::read_copy_identities).
    pub async fn read_copy_identities(&self) -> Result<Vec<String>, Refusal> {
        self.parts.membership.read_copy_identities().await.map_err(unavailable)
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
    /// a batch may have led into one. Those that a `resume` has waived do not count.
    pub async fn may_deliver(&self, id: &str, uid: &str) -> Result<bool, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.meant(&entry, id, &mut Some(uid.into())).await?;
        self.has_right_to_deliver(record).await
    }

    async fn has_right_to_deliver(&self, record: &RunRecord) -> Result<bool, Refusal> {
        let submission = self.parts.submissions.load(record).await.map_err(Refusal::Unavailable)?;
        if matches!(submission.groups, Groups::Known(None)) {
            return Ok(true);
        }
        let mut all = Restrictions::clone(&self.clearance.restrictions);
        for (_, theirs) in self.restrictions_of_others(&self.clearance.restrictions).await? {
            all.add(&theirs);
        }
        let groups = match &submission.groups {
            _ if self.has_lost_its_groups(record).await? => &[],
            Groups::Known(groups) => groups.as_deref().unwrap_or_default(),
            Groups::Unknown => {
                let first = self.parts.registry.first_restrictions().await.map_err(unavailable)?;
                all.remove_met_at_submission(&record.facts.sources, &first);
                &[]
            }
        };
        let are_met = |restrictions: Restrictions| {
            let clearance = Clearance { restrictions: restrictions.into(), groups: Some(groups.into()) };
            clearance.meets_all(&record.facts.sources, &record.real_places)
        };
        if are_met(all.clone()) {
            return Ok(true);
        }
        let waived = self.parts.registry.waived(record).await.map_err(unavailable)?;
        all.data.retain(|it| !waived.data.contains(it));
        all.connections.retain(|it| !waived.connections.contains(it));
        Ok(are_met(all))
    }

    /// Whether it is cancelled, and the token that submitted it is revoked. That is how someone is taken out of a group.
    async fn has_lost_its_groups(&self, record: &RunRecord) -> Result<bool, Refusal> {
        if record.phase != Phase::Cancelled {
            return Ok(false);
        }
        self.refresh_revocations().await?;
        let revoked = self.known_revocations().await.remove(&*record.facts.owner);
        Ok(revoked.is_some_and(|number| revocation_moment(number) >= record.facts.submitted_at_ms))
    }

    /// The part of such a `cancel` that takes back what a `resume` has waived.
    pub(crate) async fn end_waivers(&self, record: &RunRecord) -> Result<(), Refusal> {
        if !record.facts.destinations.is_empty() && self.has_lost_its_groups(record).await? {
            self.parts.registry.waive(record, &Restrictions::default()).await.map_err(unavailable)?;
        }
        Ok(())
    }

    /// The part of a `resume` that lets a run deliver despite the restrictions that stop it, which the client meets. Tells whether any did.
    pub(crate) async fn release_delivery(&self, id: &str, terms: &mut Terms) -> Result<bool, Refusal> {
        if *self.clearance.restrictions == Restrictions::default() {
            return Ok(false);
        }
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.meant(&entry, id, &mut terms.uid).await?;
        check_owner(record, terms.owner.as_deref())?;
        let binding = self.clearance.restrictions.over(&record.facts.sources, &record.real_places);
        // An admin who ends a pause or lifts a quota may be doing that for an outsider.
        let mut resumed = record.clone();
        let has_other_aim = terms.owner.is_none() && resumed.control(Control::Resume).is_ok() && resumed != *record;
        if has_other_aim
            || record.facts.destinations.is_empty()
            || binding == Restrictions::default()
            || terms.quote.is_carried_out(record)
            || self.has_right_to_deliver(record).await?
        {
            return Ok(false);
        }
        record.clone().take_order(terms.quote)?;
        self.check_permission().await?;
        self.parts.registry.waive(record, &binding).await.map_err(unavailable)?;
        Ok(true)
    }

    /// See [`baton_connectors::guard_links_into`].
    pub fn guard_links_into(&self, restrictions: &Restrictions) {
        baton_connectors::guard_links_into(restrictions.data.iter().map(|it| (&*it.name, &*it.real_name)));
    }
}
