//! Revoked tokens and restricted data. The cluster keeps both, as safely as a run's record.

use baton_cluster::Waiver;
use baton_protocol::{
    access::{Clearance, Revocations, is_revoked_since, last_revocation},
    delivery::TOPICS,
    record::RunRecord,
    restrictions::Restrictions,
    view::{Control, Refusal},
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

    /// See [`Membership::start_with_restrictions`](baton_cluster::Membership::start_with_restrictions).
    pub fn start_with_restrictions(&self, own: Restrictions) {
        self.guard_links_into(&own);
        self.parts.membership.start_with_restrictions(own);
    }

    /// See [`Membership::impose_restrictions`](baton_cluster::Membership::impose_restrictions).
    pub async fn impose_restrictions(&self) -> Result<(), Refusal> {
        self.parts.membership.impose_restrictions().await.map_err(unavailable)
    }

    /// See [`Membership::restrictions`](baton_cluster::Membership::restrictions).
    pub async fn restrictions(&self) -> Result<Restrictions, Refusal> {
        self.parts.membership.restrictions().await.map_err(unavailable)
    }

    /// Those that the client meets. The name of another may hold a partition's value.
    pub async fn shown_restrictions(&self) -> Result<Restrictions, Refusal> {
        Ok(self.restrictions().await?.filter(|it| self.clearance.meets(it)))
    }

    /// Lifts the restrictions that go by this name, and gives them.
    pub async fn lift(&self, name: &str) -> Result<Restrictions, Refusal> {
        let lift = |all: &mut Restrictions| all.lift(name, self.parts.fleet.host.now_ms());
        let all = self.parts.registry.change_restrictions(lift).await.map_err(unavailable)?;
        let unknown = || Refusal::NotFound("no restriction has that name; `baton status` lists them".into());
        Some(all.filter(|it| it.goes_by(name))).filter(|lifted| !lifted.is_empty()).ok_or_else(unknown)
    }

    /// The number of the last revocation of this name's tokens, if the cluster has tokens.
    pub(crate) async fn last_revocation(&self, name: &str) -> Option<u64> {
        self.permission.as_ref()?;
        Some(last_revocation(&self.known_revocations().await, name))
    }

    /// Whether those who submitted this run may read all that it has saved. A restriction may have come since, and a refresh or
    /// a batch may have led into one. Those that a `resume` has waived do not count.
    pub async fn may_deliver(&self, id: &str, uid: &str) -> Result<bool, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.meant(&entry, id, &mut Some(uid.into())).await?;
        self.has_right_to_deliver(record).await
    }

    /// Refuses to write the run's rows to a table that is really at `place`. See [`check_place`].
    pub async fn may_write(&self, id: &str, uid: &str, place: &str) -> Result<(), Refusal> {
        let restrictions = self.restrictions().await?;
        if restrictions.is_empty() {
            return Ok(());
        }
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.meant(&entry, id, &mut Some(uid.into())).await?;
        let groups = match &self.parts.submissions.load(record).await?.groups {
            Groups::Known(groups) => groups.as_deref().map(Into::into),
            Groups::Unknown => Some([].into()),
        };
        let binding = restrictions.over(&*self.sources_of(record).await?, &record.real_places);
        check_place(&Clearance { restrictions: restrictions.into(), groups }, &binding, place)
    }

    async fn has_right_to_deliver(&self, record: &RunRecord) -> Result<bool, Refusal> {
        let binding = self.restrictions_over(record).await?;
        if binding.is_empty() {
            return Ok(true);
        }
        self.refresh_revocations().await?;
        let revocations = self.known_revocations().await;
        // That is how someone is taken out of a group.
        let is_revoked_since = |noted| is_revoked_since(&revocations, &record.facts.owner, noted);
        let groups = match &self.parts.submissions.load(record).await?.groups {
            Groups::Known(groups) if !is_revoked_since(record.facts.revocation) => groups.as_deref().map(Into::into),
            _ => Some([].into()),
        };
        let submitter = Clearance { groups, ..Clearance::default() };
        let unmet = binding.filter(|it| !submitter.meets(it));
        if unmet.is_empty() {
            return Ok(true);
        }
        let waiver = self.parts.registry.waiver(record).await.map_err(unavailable)?;
        Ok(!is_revoked_since(waiver.revocation) && unmet.iter().all(|it| waiver.restrictions.has_had(it)))
    }

    async fn restrictions_over(&self, record: &RunRecord) -> Result<Restrictions, Refusal> {
        let all = self.restrictions().await?;
        if all.is_empty() {
            return Ok(all);
        }
        Ok(all.over(&*self.sources_of(record).await?, &record.real_places))
    }

    /// The part of a `resume` that lets a run deliver despite the restrictions that stop it, which the client meets. Tells whether any did.
    pub(crate) async fn release_delivery(&self, id: &str, terms: &mut Terms) -> Result<bool, Refusal> {
        if self.clearance.restrictions.is_empty() {
            return Ok(false);
        }
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.meant(&entry, id, &mut terms.uid).await?;
        check_owner(record, terms.owner.as_deref())?;
        // An admin who ends a pause or lifts a quota may be doing that for an outsider.
        let mut resumed = record.clone();
        let has_other_aim = terms.owner.is_none() && resumed.control(Control::Resume).is_ok() && resumed != *record;
        if has_other_aim
            || record.facts.destinations.is_empty()
            || terms.quote.is_carried_out(record)
            || self.has_right_to_deliver(record).await?
        {
            return Ok(false);
        }
        record.clone().take_order(terms.quote)?;
        let restrictions = self.clearance.restrictions.over(&*self.sources_of(record).await?, &record.real_places);
        let waiver = Waiver { restrictions, revocation: self.last_revocation(&record.facts.owner).await };
        self.check_permission().await?;
        self.parts.registry.waive(record, &waiver).await.map_err(unavailable)?;
        Ok(true)
    }

    /// See [`baton_connectors::guard_links_into`].
    pub fn guard_links_into(&self, restrictions: &Restrictions) {
        let in_force = restrictions.data.iter().filter(|it| it.is_in_force());
        baton_connectors::guard_links_into(in_force.map(|it| (&*it.name, &*it.real_name)));
    }
}

/// A run's `submitter` must be allowed to read the table or topic at `place`, and nobody may be who does not meet the restrictions that bind the run.
pub(crate) fn check_place(submitter: &Clearance, binding: &Restrictions, place: &str) -> Result<(), Refusal> {
    let connection = place.strip_prefix(TOPICS).and_then(|rest| rest.split('/').next());
    connection.map_or_else(|| submitter.check_place(place), |name| submitter.check_connection(name))?;
    if binding.iter().all(|it| submitter.restrictions.is_as_closed_as(place, it)) {
        return Ok(());
    }
    let option = if connection.is_some() { "--restrict-postgres" } else { "--restrict-data" };
    Err(Refusal::Forbidden(format!(
        "the run reads restricted data, and more groups may read {place}; an operator restricts that with {option}"
    )))
}
