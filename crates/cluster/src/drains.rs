//! Lets a worker begin to drain only if two machines stay.
//!
//! The members have an entry each, so two requests could each count on the other's worker. One entry therefore lists all
//! drains, and a request that finds it changed counts again.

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
            let entry = self.catalog.get(KEY).await?;
            let mut drains: Drains = entry.as_ref().map(parse).transpose()?.unwrap_or_default();
            let members = self.fleet.read_all().await?;
            drains.retain(|name, life| members.iter().any(|it| it.name == *name && it.life == *life && !it.gone));
            drains.insert(member.name.clone(), member.life);
            let staying = members.iter().filter(|it| !it.draining && !it.gone && !drains.contains_key(&it.name));
            if machines(staying) < DURABLE_COPIES {
                return Ok(false);
            }
            let value = serde_json::to_vec(&drains).expect("names and numbers are plain data");
            if self.catalog.swap(KEY, entry.map(|entry| entry.revision), value.into()).await?.is_some() {
                return self.fleet.drain(member).await.map(|()| true);
            }
        }
    }
}
