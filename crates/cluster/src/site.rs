//! Lets a copy of a cluster's folders find out that it is one.
//!
//! The [tag](crate::identity) keeps the workers of the two apart, but changes with every restart, so it is of no use to a backup's place
//! or a database. What lasts is that a catalog's addresses are fixed. The catalog notes those by which its workers know it. If the
//! first worker of a term knows it by none of them, this is a copy: it gets an identity of its own, and holds its deliveries.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_catalog::{Revision, Unavailable, Write};
use baton_mirror::Term;
use baton_protocol::{
    backup::{Descent, Restoration},
    copies::Member,
    record::RunRecord,
};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    membership::Membership,
    message::Request,
    mirrors::{
        layout::{RESTORED, SITE},
        lineage::Lineage,
        state::Look,
    },
    restoration::to_json,
};

const PING_TIMEOUT: Duration = Duration::from_secs(2);
const NOTED_AT_ONCE: usize = 32;

/// The addresses of a cluster's catalog.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CatalogAddresses {
    /// Where it is.
    pub own: BTreeSet<String>,
    /// Where those are that it is a copy of.
    pub originals: BTreeSet<String>,
}

/// One of the clusters that may have grown out of the same folders.
#[derive(Clone, Serialize, Deserialize)]
pub struct Site {
    /// As backups and databases have it. Only a copy's differs from that in tokens.
    pub identity: String,
    /// In every spelling that a worker was given.
    pub addresses: CatalogAddresses,
    /// The lives of the members that a copy did not reach when it began. They may be the original's.
    pub strangers: BTreeSet<u64>,
    /// The identities of those that it is a copy of, oldest first.
    #[serde(default)]
    ancestors: Vec<String>,
    /// See [`Descent::site`].
    number: u64,
    /// The last in which a worker has found the catalog at these addresses.
    term: Term,
}

/// What one worker knows of its site.
#[derive(Default)]
pub(crate) struct Whereabouts {
    given: Mutex<CatalogAddresses>,
    found: Mutex<Option<Arc<Site>>>,
}

impl Membership {
    /// Comes before the first call of [`Membership::site`].
    pub fn set_catalog_addresses(&self, addresses: CatalogAddresses) {
        *self.whereabouts.given.lock() = addresses;
    }

    /// Only the first call of a term asks the catalog.
    pub async fn site(&self) -> Result<Arc<Site>, Unavailable> {
        loop {
            let term = self.registry.gate.last_pass().map(|pass| pass.term);
            if let Some(site) = self.whereabouts.found.lock().clone().filter(|site| Some(site.term) == term) {
                return Ok(site);
            }
            self.look_at_site().await?;
        }
    }

    /// Comes before a run is computed. In a copy it returns once the handovers are noted, so that those have none of its own versions.
    /// Any other cluster waits for no write.
    pub async fn part_from_original(&self) -> Result<(), Unavailable> {
        let given = self.whereabouts.given.lock().clone();
        if given.own.is_empty() || self.whereabouts.found.lock().is_some() {
            return Ok(());
        }
        let found = self.registry.get_json::<Site>(SITE).await?;
        if found.map_or(!given.originals.is_empty(), |(site, _)| site.addresses.own.is_disjoint(&given.own)) {
            self.site().await?;
        }
        Ok(())
    }

    /// The identity of this cluster's site, if it has been found to be a copy.
    pub fn copy_identity(&self) -> Option<String> {
        let site = self.whereabouts.found.lock().clone()?;
        (!site.addresses.originals.is_empty()).then(|| site.identity.clone())
    }

    /// The same from the catalog, after those of the copies that it descends from. It writes nothing unless this is a new copy.
    /// They stay the same for as long as this process runs.
    pub async fn read_copy_identities(&self) -> Result<Vec<String>, Unavailable> {
        self.part_from_original().await?;
        let found = self.registry.get_json::<Site>(SITE).await?.map(|(site, _)| site);
        let original = self.identity().ok_or(Unavailable::Restarted)?.to_string();
        let identities = found.into_iter().flat_map(|site| site.ancestors.into_iter().chain([site.identity]));
        Ok(identities.filter(|identity| *identity != original).collect())
    }

    /// It includes all that was confirmed before this call.
    pub async fn descent(&self) -> Result<Descent, Unavailable> {
        let site = self.site().await?;
        let (look, lineage) = Look::with(&*self.registry.fleet.catalog, Lineage::ranges()).await?;
        let newest = look.state.control.confirmed().filter(|_| look.is_open()).ok_or(Unavailable::Restarted)?;
        let Lineage { opened_at, rescued, .. } = Lineage::of(&lineage)?;
        Ok(Descent { site: site.number, newest, earlier: &opened_at | &rescued })
    }

    /// Either finds the site up to date, or tries to make it so.
    async fn look_at_site(&self) -> Result<(), Unavailable> {
        let (registry, catalog, given) =
            (&self.registry, &self.registry.catalog, self.whereabouts.given.lock().clone());
        let (term, number) = (registry.gate.read(&[]).await?.0.term, catalog.new_revision());
        let (found, revision) = registry.get_json::<Site>(SITE).await?.unzip();
        let mut writes = Vec::new();
        let site = match found {
            Some(site) if site.term == term && site.addresses.own.is_superset(&given.own) => {
                *self.whereabouts.found.lock() = Some(site.into());
                return Ok(());
            }
            Some(mut site)
                if site.term == term || given.own.is_empty() || !site.addresses.own.is_disjoint(&given.own) =>
            {
                site.addresses.originals.retain(|address| !given.own.contains(address));
                site.addresses.own.extend(given.own);
                Site { term, ..site }
            }
            found => {
                let identity = self.identity().ok_or(Unavailable::Restarted)?.to_string();
                let mut site = Site {
                    identity,
                    addresses: given,
                    strangers: BTreeSet::new(),
                    ancestors: Vec::new(),
                    number,
                    term,
                };
                if let Some(Site { identity, addresses: CatalogAddresses { own, originals }, ancestors, .. }) = found {
                    site.ancestors = ancestors;
                    (site.identity, site.addresses.originals) = (identity, &(&own | &originals) - &site.addresses.own);
                }
                if !site.addresses.originals.is_empty() {
                    let original = std::mem::replace(&mut site.identity, number.to_string());
                    self.note_handovers(&original, revision).await?;
                    site.ancestors.push(original.clone());
                    let held = Restoration { original, may_deliver: false, backup: None };
                    writes.push(Write::put(RESTORED, to_json(&held), catalog.new_revision()));
                    site.strangers = self.unreached_lives().await?;
                }
                site
            }
        };
        writes.push(Write::put(SITE, to_json(&site), catalog.new_revision()));
        catalog.transact(&[(SITE.into(), revision)], &writes).await.map(drop)
    }

    /// What the original delivers beyond these versions need not be what the copy computes. Once another worker has replaced the
    /// `site` that was read, the runs may have gone on, and nothing is noted.
    async fn note_handovers(&self, original: &str, site: Option<Revision>) -> Result<(), Unavailable> {
        let records = self.registry.delivered().await?;
        let before_original = self.registry.restoration().await?.map(|(restoration, _)| restoration.original);
        let hand_over = async |record: &RunRecord| {
            let mut handover = record.handover();
            if let Some(last) = self.registry.handover(&record.run.id).await?.filter(|it| it.uid == handover.uid) {
                let unnamed = before_original.clone().zip(last.versions.is_empty().then_some(last.version));
                handover.versions.extend(last.versions.into_iter().chain(unnamed));
            }
            handover.versions.insert(original.into(), handover.version);
            Ok::<_, Unavailable>(handover)
        };
        for some in records.chunks(NOTED_AT_ONCE) {
            let handovers = try_join_all(Vec::from_iter(some.iter().map(|record| hand_over(record)))).await?;
            let runs = Vec::from_iter(some.iter().map(|record| &*record.run.id).zip(handovers));
            self.registry.note_handovers(&runs, &[(SITE.into(), site)]).await?;
        }
        Ok(())
    }

    async fn unreached_lives(&self) -> Result<BTreeSet<u64>, Unavailable> {
        let fleet = &self.registry.fleet;
        let members = fleet.refresh().await?;
        let unreached = async |member: &Member| {
            let answer = timeout(PING_TIMEOUT, fleet.call(member, &Request::Ping)).await;
            (!matches!(answer, Ok(Ok(_)))).then_some(member.life)
        };
        let pings = Vec::from_iter(members.iter().filter(|member| !member.gone).map(unreached));
        Ok(join_all(pings).await.into_iter().flatten().collect())
    }
}
