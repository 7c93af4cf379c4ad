//! Lets a worker begin to drain only if two machines stay.
//!
//! The members have an entry each, so two requests could each count on the other's worker. One entry therefore lists all
//! drains, and a request that finds it changed counts again. It then marks the member's own entry.
//!
//! A request may die between those two writes. So one that it stands in the way of calls it off: it writes that member's
//! entry as it is, which makes the second write fail, and then takes the drain off the list.

use std::collections::BTreeMap;

use baton_catalog::Unavailable;
use baton_protocol::copies::{DURABLE_COPIES, Member};

use crate::{Registry, machines, registry::parse};

const KEY: &str = "drains";

/// By name, the [`Member::life`] that was asked to drain. A worker that starts again is wanted again.
type Drains = BTreeMap<String, u64>;

impl Registry {
    /// Lists a worker as asked to hand over its work and its files. Gives `false` if too few machines would stay.
    pub async fn drain(&self, member: &Member) -> Result<bool, Unavailable> {
        loop {
            // An old list may count on machines that have left.
            let era = self.recovery.trust().await?.era;
            // This is read before the drain is listed, so whoever finds it listed can still call it off.
            let (member, revision) = self.fleet.entry(member).await?;
            let entry = self.catalog.get(KEY).await?;
            let mut drains: Drains = entry.as_ref().map(parse).transpose()?.unwrap_or_default();
            let members = self.fleet.read_all().await?;
            if self.catalog.era() != era {
                continue;
            }
            drains.retain(|name, life| members.iter().any(|it| it.name == *name && it.life == *life && !it.gone));
            let others = members.iter().filter(|it| !it.draining && !it.gone && it.name != member.name);
            let (unfinished, staying): (Vec<_>, Vec<_>) = others.partition(|it| drains.contains_key(&it.name));
            if machines(staying.iter().chain(&unfinished).copied()) < DURABLE_COPIES {
                return Ok(false);
            }
            let may_begin = machines(staying.iter().copied()) >= DURABLE_COPIES;
            if may_begin {
                drains.insert(member.name.clone(), member.life);
            } else {
                for other in unfinished {
                    self.call_off_drain(other).await?;
                    drains.remove(&other.name);
                }
            }
            let value = serde_json::to_vec(&drains).expect("names and numbers are plain data");
            let is_written = self.catalog.swap(KEY, entry.map(|entry| entry.revision), value.into()).await?.is_some();
            if is_written && may_begin && self.fleet.swap_entry(&Member { draining: true, ..member }, revision).await? {
                return Ok(true);
            }
        }
    }

    /// Afterwards a drain that was listed has either marked its member, or never will. If this swap is refused, another
    /// has changed the revision, which does as well.
    async fn call_off_drain(&self, member: &Member) -> Result<(), Unavailable> {
        let (member, revision) = self.fleet.entry(member).await?;
        self.fleet.swap_entry(&member, revision).await.map(drop)
    }
}
