//! Lets neighbouring releases work together.
//!
//! A release's **level** is its [`PROTOCOL_VERSION`]. It also works at the level before, and sends and stores nothing of its own level
//! until the catalog says that the cluster has reached that. It has once every member runs the release.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use baton_catalog::{Range, Revision, Unavailable, Watch};
use baton_net::PROTOCOL_VERSION;
use tokio::time::sleep;

use crate::{
    Fleet,
    membership::Membership,
    message::{Reply, Request},
    mirrors::layout::LEVEL,
    registry::parse,
};

const LOOK_GAP: Duration = Duration::from_secs(2);

impl Fleet {
    /// Whether the cluster has reached this `level`. Unlike [`Membership::feature_level`] it asks the catalog, so it is
    /// also right on a worker that has just started.
    pub async fn has_reached(&self, level: u16) -> Result<bool, Unavailable> {
        let entry = self.catalog.get(LEVEL).await?;
        Ok(entry.map_or(Ok(PROTOCOL_VERSION), |entry| parse(LEVEL, &entry.value))? >= level)
    }
}

impl Membership {
    /// The cluster's level, or the one before this release's until that is known.
    pub fn feature_level(&self) -> u16 {
        self.feature_level.load(Relaxed).max(PROTOCOL_VERSION - 1)
    }

    /// Whether the cluster has reached this release's level. Until it is known to have, this asks the catalog.
    pub async fn is_upgraded(&self) -> Result<bool, Unavailable> {
        if self.feature_level() < PROTOCOL_VERSION {
            self.read().await?;
        }
        Ok(self.feature_level() >= PROTOCOL_VERSION)
    }

    /// Follows the cluster's level, and raises it. Returns, with the reason, if this release cannot work at that level.
    pub async fn until_unfit(&self) -> String {
        let mut watch = Watch::new(self.registry.catalog.clone(), Range::key(LEVEL));
        loop {
            match self.read_and_raise().await {
                Ok(PROTOCOL_VERSION) => while watch.changed().await.is_err() {},
                Ok(level) if level != PROTOCOL_VERSION - 1 => {
                    let advice = if level > PROTOCOL_VERSION {
                        "upgrade this machine"
                    } else {
                        "upgrade the cluster one release at a time"
                    };
                    return format!(
                        "the cluster is at feature level {level}, and this release of Baton at {PROTOCOL_VERSION}; {advice}"
                    );
                }
                _ => sleep(LOOK_GAP).await,
            }
        }
    }

    async fn read(&self) -> Result<Option<(u16, Revision)>, Unavailable> {
        let Some(entry) = self.registry.catalog.get(LEVEL).await? else { return Ok(None) };
        let level = parse(LEVEL, &entry.value)?;
        self.feature_level.store(level, Relaxed);
        Ok(Some((level, entry.revision)))
    }

    async fn read_and_raise(&self) -> Result<u16, Unavailable> {
        let Some((level, revision)) = self.read().await? else { return Ok(PROTOCOL_VERSION) };
        if level == PROTOCOL_VERSION - 1 && self.may_raise().await? {
            self.registry.catalog.swap(LEVEL, Some(revision), PROTOCOL_VERSION.to_string().into()).await?;
            tracing::info!(level = PROTOCOL_VERSION, "every worker runs this release, so the feature level is raised");
        }
        Ok(level)
    }

    /// All must answer, so it is enough that the first one asks.
    async fn may_raise(&self) -> Result<bool, Unavailable> {
        let (fleet, members) = (&self.registry.fleet, self.registry.fleet.refresh().await?);
        let mut staying = Vec::from_iter(members.iter().filter(|member| !member.gone)).into_iter();
        if staying.next().is_none_or(|first| first.name != fleet.me.name) {
            return Ok(false);
        }
        for member in staying {
            if !matches!(fleet.call(member, &Request::HasLevel(PROTOCOL_VERSION)).await, Ok(Reply::Yes)) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
