//! Keeps this worker on the roster, and its disk caught up, until it has drained.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_host::Shared;
use tokio::time::sleep;

use super::{enrolment::enrol, follow::Follower, migration, state::Look};

const RETRY: Duration = Duration::from_millis(100);
const RETRY_PER_MEMBER: Duration = Duration::from_millis(5);

pub(crate) async fn run(follower: Arc<Follower>, has_joined: Arc<Shared<bool>>) {
    let Follower { fleet, gate, local, .. } = &*follower;
    loop {
        fleet.must_enrol.wait(|must| std::mem::take(must).then_some(())).await;
        while local.is_admitted()
            && let Err(obstacle) = join(&follower, &has_joined).await
        {
            if local.is_admitted() {
                gate.explain(obstacle);
                // Another worker may have got the term's first batch confirmed, and a watch can be late.
                gate.doubts.notify_one();
            }
            sleep(RETRY + fleet.up_to(RETRY + RETRY_PER_MEMBER * fleet.size() as u32)).await;
        }
    }
}

async fn join(follower: &Follower, has_joined: &Shared<bool>) -> Result<(), Unavailable> {
    let Follower { fleet, local, confirmer, .. } = follower;
    let (catalog, name) = (&*fleet.catalog, &fleet.me.name);
    fleet.stay_registered().await?;
    // One that was forgotten for its bad disk, or struck off as no one reaches it, would only be in the way again.
    if !fleet.is_leaving()
        && !(local.has_sound_disk().await && (!fleet.was_struck_off() || fleet.reaches_another().await))
    {
        return Err(Unavailable::Other(format!("{name} cannot keep a copy of the catalog")));
    }
    enrol(catalog, confirmer, name).await?;
    follower.step().await?;
    if local.has_caught_up() {
        let is_noted = local.sync_report().await.1.is_ok();
        has_joined.update(|has| *has = true);
        if is_noted {
            migration::clear_up(catalog, &*fleet.host.disk).await?;
        }
    }
    if fleet.is_leaving() {
        let control = Look::at(catalog).await?.state.control;
        let is_needed =
            control.base.iter().flat_map(|base| base.rosters()).any(|roster| roster.machine_of(name).is_some());
        (!is_needed && control.confirmed().is_some()).then(|| fleet.note_retirement()).ok_or(Unavailable::Restarted)?;
    }
    Ok(())
}
