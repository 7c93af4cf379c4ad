//! The upgrade from the releases before 0.2.0, with which this one cannot work. It takes one stop of the fleet.
//!
//! - A worker does not join while one of those is at work in its catalog.
//! - Otherwise it closes the catalog, and so writes a [`State`](crate::CatalogState) that they cannot read. From then on
//!   none of them reads or stages anything, not even one that was only frozen or cut off.
//! - The catalog opens at a level that makes them exit. Some list themselves first, but under other keys than ours.

use std::time::Duration;

use baton_catalog::{Catalog, Range, Unavailable, Write};
use baton_net::Cause;
use baton_protocol::copies::Member;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    feature_level::FIRST_LEVEL,
    fleet::Fleet,
    mirrors::{
        layout::{LEVEL, stage},
        state::{Look, Swaps},
    },
    registry::parse,
};

/// Where those releases list their members.
pub(crate) const EARLIER_MEMBERS: &str = "members/";
/// A running worker answers a call, and finds a catalog that has restarted, in less than this.
const REACTION_TIME: Duration = Duration::from_secs(2);

pub(crate) async fn earlier_members(catalog: &dyn Catalog) -> Result<Vec<Member>, Unavailable> {
    let entries = catalog.read_one(Range::prefix(EARLIER_MEMBERS)).await?;
    Ok(entries.iter().filter_map(|entry| serde_json::from_slice(&entry.value).ok()).collect())
}

/// The name of a worker of such a release that is at work in this catalog.
pub(crate) async fn earlier_worker(fleet: &Fleet) -> Result<Option<String>, Unavailable> {
    let catalog = &*fleet.catalog;
    let mut members = earlier_members(catalog).await?;
    members.retain(|member| member.address != fleet.me.address);
    if members.is_empty() || Look::at(catalog).await?.has_own_state() {
        return Ok(None);
    }
    let rejects = async |member: &Member| {
        let answer = timeout(REACTION_TIME, fleet.ping(member)).await;
        matches!(answer, Ok(Err(error)) if matches!(error.cause, Cause::Rejected(_))).then(|| member.name.clone())
    };
    let found = join_all(Vec::from_iter(members.iter().map(rejects))).await.into_iter().flatten().next();
    if found.is_none() || is_in_earlier_use(catalog).await? {
        return Ok(found);
    }
    // The catalog has only just restarted, or else it is a copy, and that worker belongs to the original.
    sleep(REACTION_TIME).await;
    Ok(if is_in_earlier_use(catalog).await? { found } else { None })
}

async fn is_in_earlier_use(catalog: &dyn Catalog) -> Result<bool, Unavailable> {
    let look = Look::at(catalog).await?;
    Ok(!look.has_own_state() && (look.revision.is_none() || look.state.incarnation == look.era.incarnation))
}

/// Part of each opening. It waits for no worker's word, as none of those releases can take part any more.
pub(crate) async fn raise_level(catalog: &dyn Catalog, swaps: &mut Swaps<'_>) -> Result<(), Unavailable> {
    let level = catalog.get(LEVEL).await?.map(|entry| parse::<u16>(LEVEL, &entry.value)).transpose()?;
    if level >= Some(FIRST_LEVEL) {
        return Ok(());
    }
    // At once for those workers, and staged for the mirrors.
    swaps.put(LEVEL, FIRST_LEVEL.to_string()).await?;
    swaps.push(stage(LEVEL, Some(FIRST_LEVEL.to_string().into()), catalog.new_revision())).await?;
    // One that is still running looks at the level only when it lists itself again.
    for (key, _) in catalog.revisions(EARLIER_MEMBERS).await? {
        swaps.push(Write::Remove(key)).await?;
    }
    Ok(())
}
