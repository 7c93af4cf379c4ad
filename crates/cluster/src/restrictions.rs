//! The cluster's restrictions, which are one mirrored key. A worker adds those of its options as it starts, and only an admin
//! lifts one. Each worker's options are noted too, as other groups take the place of those that no member names any more.

use baton_catalog::{Revision, Unavailable};
use baton_protocol::{
    record::RunRecord,
    restrictions::{Restriction, Restrictions},
};
use serde::{Deserialize, Serialize};

use crate::{
    membership::Membership,
    mirrors::layout::{Changes, DECLARED, RESTRICTIONS, WAIVED},
    registry::{Registry, parse},
    restoration::to_json,
};

/// The restrictions that this process was started with.
#[derive(Clone, Default)]
pub(crate) struct Own {
    restrictions: Restrictions,
    /// From then on they are the cluster's, and an admin can lift them.
    are_imposed: bool,
}

/// A reader's word that a run may deliver despite some restrictions.
#[derive(Default, Serialize, Deserialize)]
pub struct Waiver {
    /// Which.
    #[serde(flatten)]
    pub restrictions: Restrictions,
    /// The last revocation of the run's owner at that time. The next one ends the waiver.
    #[serde(default)]
    pub revocation: Option<u64>,
}

impl Registry {
    /// The run's waiver, which may be empty.
    pub async fn waiver(&self, record: &RunRecord) -> Result<Waiver, Unavailable> {
        Ok(self.get_json(&waiver_key(record)).await?.unzip().0.unwrap_or_default())
    }

    /// Replaces it.
    pub async fn waive(&self, record: &RunRecord, waiver: &Waiver) -> Result<(), Unavailable> {
        self.catalog.put(&waiver_key(record), to_json(waiver)).await
    }

    /// Gives the restrictions once the catalog and two machines have the `change`.
    pub async fn change_restrictions(&self, change: impl Fn(&mut Restrictions)) -> Result<Restrictions, Unavailable> {
        loop {
            let (before, revision) = self.read_restrictions().await?;
            let mut all = before.clone();
            change(&mut all);
            if (revision.is_some() && all == before)
                || self.catalog.swap(RESTRICTIONS, revision, to_json(&all)).await?.is_some()
            {
                return Ok(all);
            }
        }
    }

    /// Puts back the restrictions in a mirror's `copy` of what the catalog has lost.
    pub(crate) async fn rescue_restrictions(&self, copy: &Changes) -> Result<(), Unavailable> {
        let Some(Some(value)) = copy.get(RESTRICTIONS) else { return Ok(()) };
        let lost = parse(RESTRICTIONS, value)?;
        self.change_restrictions(|all| all.add(&lost)).await.map(drop)
    }

    /// Releases before 0.2 have stored only each worker's own.
    async fn read_restrictions(&self) -> Result<(Restrictions, Option<Revision>), Unavailable> {
        match self.get_json(RESTRICTIONS).await? {
            Some((all, revision)) => Ok((all, Some(revision))),
            None => Ok((self.declared_by(|_| true).await?, None)),
        }
    }

    async fn declared_by(&self, is_wanted: impl Fn(&str) -> bool) -> Result<Restrictions, Unavailable> {
        let mut all = Restrictions::default();
        for entry in self.catalog.list(DECLARED).await?.iter().filter(|it| is_wanted(&it.key[DECLARED.len()..])) {
            all.add(&parse(&entry.key, &entry.value)?);
        }
        Ok(all)
    }
}

fn waiver_key(record: &RunRecord) -> String {
    format!("{WAIVED}{}", record.facts.submission)
}

impl Membership {
    /// This worker's options, which bind its answers from now on.
    pub fn start_with_restrictions(&self, restrictions: Restrictions) {
        *self.own_restrictions.lock() = Own { restrictions, are_imposed: false };
    }

    /// A linearizable read of the restrictions that are in force, and of those that were lifted.
    pub async fn restrictions(&self) -> Result<Restrictions, Unavailable> {
        let own = self.own_restrictions.lock().clone();
        let (mut all, _) = self.registry.read_restrictions().await?;
        own.add_to(&mut all);
        Ok(all)
    }

    /// Returns once the cluster has this worker's restrictions.
    pub async fn impose_restrictions(&self) -> Result<(), Unavailable> {
        let (registry, own) = (&self.registry, self.own_restrictions.lock().clone());
        let all = registry.change_restrictions(|all| own.add_to(all)).await?;
        if own.are_imposed {
            return Ok(());
        }
        let key = format!("{DECLARED}{}", registry.fleet.me.name);
        if registry.get_json::<Restrictions>(&key).await?.unzip().0.unwrap_or_default() != own.restrictions {
            registry.catalog.put(&key, to_json(&own.restrictions)).await?;
        }
        if all.iter().any(|it| own.has_other_groups_than(it)) {
            registry.fleet.refresh().await?;
            let named = registry.declared_by(|name| registry.fleet.named(name).is_none_or(|it| !it.gone)).await?;
            let stays = |it: &Restriction| !own.has_other_groups_than(it) || named.has_had(it);
            let replace = |all: &mut Restrictions| {
                *all = all.filter(stays);
                own.add_to(all);
            };
            registry.change_restrictions(replace).await?;
        }
        self.own_restrictions.lock().are_imposed = true;
        Ok(())
    }
}

impl Own {
    /// Those that it has imposed are added again only if the catalog has lost them.
    fn add_to(&self, all: &mut Restrictions) {
        all.add(&self.restrictions.filter(|it| !self.are_imposed || !all.has_had(it)));
    }

    fn has_other_groups_than(&self, other: &Restriction) -> bool {
        other.is_in_force()
            && self.restrictions.iter().any(|it| it.has_subject_of(other))
            && !self.restrictions.has_had(other)
    }
}
