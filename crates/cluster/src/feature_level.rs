//! Lets neighbouring releases work together.
//!
//! A release also works at the levels from [`OLDEST_LEVEL`] on, and sends and stores nothing of a level until the catalog says that
//! the cluster has reached it. The cluster reaches a release's [`FEATURE_LEVEL`] once every member runs that release.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use baton_catalog::{Range, Revision, Unavailable, Watch};
use futures::future::join_all;
use tokio::time::sleep;

use crate::{
    Fleet,
    membership::Membership,
    message::{Reply, Request},
    mirrors::layout::LEVEL,
    registry::parse,
};

/// Goes up when workers send, store or compute something that the release before does not understand.
pub const FEATURE_LEVEL: u16 = 15;
/// That of commit a42355aa. Commit ab9d6347 has 12, and 150da0f5 has 13.
const OLDEST_LEVEL: u16 = 11;
const LOOK_GAP: Duration = Duration::from_secs(2);

/// Why this release cannot work in a cluster of this `level`.
pub(crate) fn unfit_for(level: u16) -> String {
    let advice =
        if level > FEATURE_LEVEL { "upgrade this machine" } else { "upgrade the cluster one release at a time" };
    format!("the cluster is at feature level {level}, and this release of Baton at {FEATURE_LEVEL}; {advice}")
}

impl Fleet {
    /// Whether the cluster has reached this `level`. Unlike [`Membership::feature_level`] it asks the catalog, so it is
    /// also right on a worker that has just started.
    pub async fn has_reached(&self, level: u16) -> Result<bool, Unavailable> {
        let entry = self.catalog.get(LEVEL).await?;
        Ok(entry.map_or(Ok(FEATURE_LEVEL), |entry| parse(LEVEL, &entry.value))? >= level)
    }
}

impl Membership {
    /// The cluster's level, or the oldest until that is known.
    pub fn feature_level(&self) -> u16 {
        self.feature_level.load(Relaxed).max(OLDEST_LEVEL)
    }

    /// The cluster's level. Until that is known to be this release's, this asks the catalog.
    pub async fn newest_level(&self) -> Result<u16, Unavailable> {
        if self.feature_level() < FEATURE_LEVEL {
            self.read().await?;
        }
        Ok(self.feature_level())
    }

    /// Follows the cluster's level, and raises it. Returns, with the reason, if this release cannot work at that level.
    pub async fn until_unfit(&self) -> String {
        unfit_for(tokio::select! {
            biased;
            level = self.registry.fleet.later_level.wait(|level| *level) => level,
            level = self.follow_level() => level,
        })
    }

    async fn follow_level(&self) -> u16 {
        let mut watch = Watch::new(self.registry.catalog.clone(), Range::key(LEVEL));
        loop {
            match self.read_and_raise().await {
                Ok(FEATURE_LEVEL) => while watch.changed().await.is_err() {},
                Ok(level) if !(OLDEST_LEVEL..FEATURE_LEVEL).contains(&level) => return level,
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
        let Some((level, revision)) = self.read().await? else { return Ok(FEATURE_LEVEL) };
        if (OLDEST_LEVEL..FEATURE_LEVEL).contains(&level) && self.may_raise().await? {
            self.registry.catalog.swap(LEVEL, Some(revision), FEATURE_LEVEL.to_string().into()).await?;
            tracing::info!(level = FEATURE_LEVEL, "every worker runs this release, so the feature level is raised");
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
            if !matches!(fleet.call(member, &Request::HasLevel(FEATURE_LEVEL)).await, Ok(Reply::Yes)) {
                return Ok(false);
            }
        }
        // One that has drained would stop before it could say so.
        let drained = members.iter().filter(|member| member.gone && member.draining);
        let replies =
            join_all(Vec::from_iter(drained.map(|it| fleet.call(it, &Request::HasLevel(FEATURE_LEVEL))))).await;
        Ok(!replies.iter().any(|reply| matches!(reply, Ok(Reply::No))))
    }
}
