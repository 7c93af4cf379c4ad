//! The restrictions that hold in the cluster: all that any member was last started with.
//!
//! Each worker declares its own under its name. So one that lacks a restriction opens nothing, and one is lifted once every
//! worker that had it has started without it, or is gone.

use std::sync::Arc;

use baton_catalog::{Revision, Unavailable, Write};
use baton_protocol::{access::Restrictions, record::RunRecord};

use crate::{
    membership::Membership,
    mirrors::layout::{FIRST_RESTRICTIONS, RESTRICTIONS, RESTRICTIONS_CHANGED, WAIVED},
    registry::{Registry, parse},
    restoration::to_json,
};

/// Only the restrictions at the time of an upgrade matter in [`FIRST_RESTRICTIONS`], and those come first.
const MOST_FIRST_BYTES: usize = 256 << 10;

/// Each worker's, as of a revision of [`RESTRICTIONS_CHANGED`].
#[derive(Clone, Default)]
pub(crate) struct Declared {
    revision: Option<Revision>,
    by_worker: Arc<[(String, Restrictions)]>,
}

impl Registry {
    /// Each restriction with the earliest groups that it is known to have had. A run from below feature level 13 has only the names of
    /// those that its submitter met.
    pub async fn first_restrictions(&self) -> Result<Restrictions, Unavailable> {
        Ok(self.get_json(FIRST_RESTRICTIONS).await?.unzip().0.unwrap_or_default())
    }

    async fn note_first_restrictions(&self, oldest_first: [&Restrictions; 2]) -> Result<(), Unavailable> {
        while oldest_first.iter().any(|it| **it != Restrictions::default()) {
            let (first, revision) = self.get_json::<Restrictions>(FIRST_RESTRICTIONS).await?.unzip();
            let mut first = first.unwrap_or_default();
            let has_grown = oldest_first.map(|it| first.add_new_names(it.clone())).contains(&true);
            let value = to_json(&first);
            if !has_grown
                || value.len() > MOST_FIRST_BYTES
                || self.catalog.swap(FIRST_RESTRICTIONS, revision, value).await?.is_some()
            {
                break;
            }
        }
        Ok(())
    }

    /// The restrictions despite which this run delivers.
    pub async fn waived(&self, record: &RunRecord) -> Result<Restrictions, Unavailable> {
        Ok(self.get_json(&waived_key(record)).await?.unzip().0.unwrap_or_default())
    }

    /// Replaces them.
    pub async fn waive(&self, record: &RunRecord, restrictions: &Restrictions) -> Result<(), Unavailable> {
        let write = Write::put(waived_key(record), to_json(restrictions), self.catalog.new_revision());
        self.catalog.transact(&[], &[write]).await.map(drop)
    }
}

fn waived_key(record: &RunRecord) -> String {
    format!("{WAIVED}{}", record.facts.submission)
}

impl Membership {
    /// Returns once these have replaced whatever this worker has declared before.
    pub async fn declare_restrictions(&self, own: &Restrictions) -> Result<(), Unavailable> {
        let (catalog, key) = (&self.registry.catalog, format!("{RESTRICTIONS}{}", self.registry.fleet.me.name));
        let before = self.registry.get_json::<Restrictions>(&key).await?.unzip().0.unwrap_or_default();
        self.registry.note_first_restrictions([&before, own]).await?;
        if before != *own {
            let revision = catalog.new_revision();
            let changed = Write::put(RESTRICTIONS_CHANGED, revision.to_string(), revision);
            catalog.transact(&[], &[Write::put(key, to_json(own), catalog.new_revision()), changed]).await?;
        }
        Ok(())
    }

    /// What other members have declared, by their names, if it is not the same as this worker's `own`.
    pub async fn restrictions_of_others(&self, own: &Restrictions) -> Result<Vec<(String, Restrictions)>, Unavailable> {
        let (fleet, declared) = (&self.registry.fleet, self.read_declared().await?);
        let differs = |(name, theirs): &&(String, Restrictions)| theirs != own && *name != fleet.me.name;
        let mut others = Vec::from_iter(declared.by_worker.iter().filter(differs).cloned());
        if !others.is_empty() {
            fleet.refresh().await?;
            others.retain(|(name, _)| fleet.named(name).is_none_or(|member| !member.gone));
        }
        Ok(others)
    }

    async fn read_declared(&self) -> Result<Declared, Unavailable> {
        let (catalog, known) = (&self.registry.catalog, self.declared.lock().clone());
        let revision = catalog.get(RESTRICTIONS_CHANGED).await?.map(|entry| entry.revision);
        if revision == known.revision {
            return Ok(known);
        }
        let entries = catalog.list(RESTRICTIONS).await?.into_iter();
        let by_worker = entries.map(|it| Ok((it.key[RESTRICTIONS.len()..].to_owned(), parse(&it.key, &it.value)?)));
        let declared = Declared { revision, by_worker: by_worker.collect::<Result<_, Unavailable>>()? };
        *self.declared.lock() = declared.clone();
        Ok(declared)
    }
}
