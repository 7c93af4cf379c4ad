//! Takes a worker that has long been silent off the roster, so that it uses up no spare machine.
//!
//! Each worker watches those after it by name, up to the first that answers. The timer decides only when that is tried. It is just
//! as safe if the worker is alive, which then enrols again.
//!
//! One that falls silent before it has enrolled was never a member, and is listed as gone at once.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_catalog::Unavailable;
use baton_protocol::copies::{Member, WANTED_COPIES};
use baton_store::LocalStores;
use tokio::time::{Instant, sleep_until};

use super::{
    confirm::Confirmer,
    enrolment::{enrol, withdraw},
};
use crate::{
    fleet::Fleet,
    message::{Reply, Request},
};

const PAUSE: Duration = Duration::from_secs(2);
/// A worker that is only being restarted is back sooner.
pub(crate) const LONG_SILENCE: Duration = Duration::from_secs(30);
/// A longer row of silent workers is struck off in several steps.
const MAX_WATCHED: usize = 32;

pub(crate) async fn run(fleet: Arc<Fleet>, confirmer: Arc<Confirmer>) {
    let (mut silent_since, mut unconfirmed, mut judged) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    loop {
        sleep_until(fleet.tick(PAUSE)).await;
        let since = |member: Member| {
            let process = (member.name.clone(), member.life);
            let since = silent_since.get(&process).map_or_else(Instant::now, |(_, since)| *since);
            (process, (member, since))
        };
        silent_since = BTreeMap::from_iter(silent_successors(&fleet).await.into_iter().map(since));
        judged.retain(|process| silent_since.contains_key(process));
        for (process, (member, _)) in Vec::from_iter(silent_since.iter().filter(|(_, (it, _))| !it.draining)) {
            if !judged.contains(process) && fleet.is_suspect(member) && withdraw(&fleet, member).await.is_ok() {
                judged.insert(process.clone());
            }
        }
        let overdue = silent_since.values().filter(|(_, since)| since.elapsed() > LONG_SILENCE);
        let overdue = Vec::from_iter(overdue.map(|(member, _)| member));
        let _ = strike_off(&fleet, &confirmer, overdue, &mut unconfirmed).await;
    }
}

async fn silent_successors(fleet: &Fleet) -> Vec<Member> {
    let members = fleet.known();
    let (before, after) = members.split_at(members.partition_point(|member| member.name <= fleet.me.name));
    let mut silent = Vec::new();
    for member in after.iter().chain(before).filter(|member| !member.has_left()).take(MAX_WATCHED) {
        if member.name == fleet.me.name || matches!(fleet.call(member, &Request::Ping).await, Ok(Reply::Alive { .. })) {
            break;
        }
        silent.push(member.clone());
    }
    silent
}

async fn strike_off(
    fleet: &Fleet,
    confirmer: &Confirmer,
    overdue: Vec<&Member>,
    unconfirmed: &mut BTreeSet<String>,
) -> Result<(), Unavailable> {
    if !overdue.is_empty() && can_spare(fleet, &overdue).await {
        // Only a worker that can have a batch confirmed knows that it is not the one who is cut off.
        enrol(&*fleet.catalog, confirmer, &fleet.me.name).await?;
        for member in overdue {
            let (listed, revision) = fleet.entry(member).await?;
            if listed.life == member.life && fleet.swap_entry(&Member { silent: true, ..listed }, revision, &[]).await?
            {
                tracing::info!(worker = member.name, "a worker has long been silent, and no longer counts");
                unconfirmed.insert(member.name.clone());
            }
        }
        fleet.refresh().await?;
    }
    while let Some(name) = unconfirmed.first() {
        enrol(&*fleet.catalog, confirmer, name).await?;
        unconfirmed.pop_first();
    }
    Ok(())
}

/// A worker needs the roster's machines to return, and should find enough even if another has failed by then. One that
/// drains counts until it is off the roster, which it cannot leave while the rest would need the silent ones.
async fn can_spare(fleet: &Fleet, overdue: &[&Member]) -> bool {
    let (members, mut machines) = (fleet.known(), BTreeSet::new());
    let mut members = Vec::from_iter(members.iter().filter(|member| !member.has_left() || member.draining));
    members.retain(|member| overdue.iter().all(|it| it.name != member.name));
    members.sort_by_cached_key(|member| (fleet.is_suspect(member), member.has_left()));
    for member in members {
        if machines.len() < WANTED_COPIES
            && !machines.contains(&member.machine)
            && let Ok(Reply::Alive { draining: takes_no_work, idle: false, .. }) = fleet.ping(member).await
            && (member.draining || !takes_no_work)
        {
            machines.insert(&member.machine);
        }
    }
    machines.len() == WANTED_COPIES
}
