//! Lets machines be replaced without an operator.
//!
//! A worker that stops cannot know whether it will be started again. So it sees to it that other machines have all its files,
//! and notes in its entry how large the fleet is meant to be. Whenever so many workers are up without it, it is listed as gone,
//! and no longer counts in votes or as a mirror. It removes nothing, and if it starts again it is a member as before.
//! One that falls silent has noted nothing, and never retires.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{
    checkpoint::{FileName, RunKey},
    copies::{DURABLE_COPIES, Member},
};
use baton_store::LocalStores;
use futures::{StreamExt, stream};
use tokio::time::sleep_until;

use crate::{Cluster, Fleet, Reply, Request, machines, mirrors::enrolment::enrol, repair::secure_elsewhere};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const CALLS_AT_ONCE: usize = 32;
/// A file may be removed as garbage while it is being copied.
const ATTEMPTS: usize = 3;

impl Cluster {
    /// The last thing that a worker does when it stops. Gives whether it can now be replaced.
    pub async fn make_replaceable(&self) -> bool {
        let Self { fleet, membership, local_store, .. } = self;
        if !membership.has_joined.peek(|has| *has) || self.awaits_rescue() {
            return false;
        }
        // First, or two that stop together could each count on the other's copy.
        fleet.close_store();
        let (Ok(members), Ok(runs)) = (fleet.refresh().await, local_store.inventory().await) else { return false };
        let secure = Vec::from_iter(runs.into_iter().map(|(run, files)| self.secure(run, files)));
        let size = membership.follower.founders.unwrap_or_else(|| members.iter().filter(|it| stays(it)).count());
        stream::iter(secure).buffer_unordered(CALLS_AT_ONCE).all(std::future::ready).await
            && fleet.note_stop(size).await.is_ok()
    }

    async fn secure(&self, run: RunKey, mut files: Vec<FileName>) -> bool {
        for _ in 0..ATTEMPTS {
            if secure_elsewhere(self, &run, &files).await {
                return true;
            }
            files.retain(|file| self.local_store.lists(&run, file));
        }
        false
    }
}

/// Retires the workers that have been replaced. The first worker that answers sees to it.
pub(crate) async fn run(cluster: Arc<Cluster>) {
    let (fleet, mut unconfirmed, mut stopped) = (&cluster.fleet, BTreeSet::new(), BTreeSet::new());
    loop {
        sleep_until(fleet.tick(POLL_INTERVAL)).await;
        let members = fleet.known();
        let staying = members.iter().filter(|it| stays(it) && !fleet.is_suspect(it));
        let noted = members.iter().filter(|it| may_retire(it, usize::MAX));
        let noted = BTreeSet::from_iter(noted.map(|it| (it.name.clone(), it.life)));
        if !noted.is_empty() && staying.clone().next().is_some_and(|first| first.name == fleet.me.name) {
            // A note must outlast the catalog. The worker that stops does not wait for that, as the whole fleet may be stopping.
            unconfirmed.extend(noted.difference(&stopped).map(|(name, _)| name.clone()));
            stopped = noted;
            let size = staying.count();
            if members.iter().any(|it| may_retire(it, size)) {
                let _ = retire(fleet, &mut unconfirmed).await;
            }
        }
        while let Some(name) = unconfirmed.first()
            && enrol(&*fleet.catalog, &cluster.registry.confirmer, name).await.is_ok()
        {
            tracing::info!(worker = name, "the mirrors have what is noted of a worker that has stopped");
            unconfirmed.pop_first();
        }
    }
}

async fn retire(fleet: &Fleet, unconfirmed: &mut BTreeSet<String>) -> Result<(), Unavailable> {
    let members = fleet.refresh().await?;
    let can_stand_in = async |member| {
        let is_up = fleet.is_available(member).await;
        (is_up && matches!(fleet.call(member, &Request::CanKeepFiles).await, Ok(Reply::Yes))).then_some(member)
    };
    let asked = Vec::from_iter(members.iter().filter(|it| stays(it)).map(can_stand_in));
    let answers: Vec<_> = stream::iter(asked).buffer_unordered(CALLS_AT_ONCE).collect().await;
    let up = Vec::from_iter(answers.into_iter().flatten());
    if machines(up.iter().copied()) < DURABLE_COPIES {
        return Ok(());
    }
    for member in members.iter().filter(|it| may_retire(it, up.len())) {
        let (listed, revision) = fleet.entry(member).await?;
        if may_retire(&listed, up.len()) {
            // Before the write, whose outcome may stay unknown.
            unconfirmed.insert(member.name.clone());
            if fleet.swap_entry(&Member { gone: true, ..listed }, revision, &[]).await? {
                tracing::info!(worker = member.name, "a worker that has stopped is replaced, and retires");
            }
        }
    }
    fleet.refresh().await.map(drop)
}

fn stays(member: &Member) -> bool {
    !member.has_left() && !member.draining && member.retires_at_size.is_none()
}

fn may_retire(member: &Member, workers_up: usize) -> bool {
    !member.gone && member.retires_at_size.is_some_and(|size| size <= workers_up)
}
