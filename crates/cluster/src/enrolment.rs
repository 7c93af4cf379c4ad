//! Makes a worker a witness, and lets it stop being one.
//!
//! A recovery must know every witness, even if the catalog has forgotten them all. So each worker keeps the list of
//! members on its disk, and a new one acknowledges no record until it is on the disks of two witnesses. One of those is
//! heard in any recovery. Only if it finds no two, as in a new cluster, does it begin without them.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{copies::Member, recovery::WitnessState};
use tokio::time::sleep;

use crate::{Registry, Request};

const PAUSE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(100);
/// When a whole fleet starts for the first time, there are hardly any witnesses to be found.
const MAX_ASKED: usize = 32;

pub(crate) async fn run(registry: Arc<Registry>) {
    registry.fleet.until_listed().await;
    loop {
        sleep(if stay_enrolled(&registry).await.is_ok() { PAUSE } else { RETRY }).await;
    }
}

async fn stay_enrolled(registry: &Registry) -> Result<(), Unavailable> {
    let (state, term) = (&registry.witness.state, registry.recovery.trust().await?.term);
    let mut checked_ms = 0;
    if !state.peek(|state| state.is_enrolled).await {
        // An empty disk has no record whose delete it could have missed.
        checked_ms = registry.horizon.read().await?.last_turn_ms();
        registry.fleet.refresh().await?;
        let _ = registry.witness.ask_two_machines("", &Request::Enrol(registry.fleet.me.clone()), MAX_ASKED).await;
    }
    let update = |state: &mut WitnessState| {
        (state.is_enrolled, state.members) = (true, registry.fleet.known().to_vec());
        state.origins.extend(&term.origins);
        state.promised = state.promised.max(term.number);
        state.horizon_ms = state.horizon_ms.max(term.horizon_ms);
        state.checked_ms = state.checked_ms.max(checked_ms);
    };
    // A full disk shows elsewhere, and the next round tries again.
    let _ = state.update(update).await;
    Ok(())
}

/// Notes a new worker. Gives whether this one is a witness, and has it on disk.
pub(crate) async fn sponsor(registry: &Registry, member: Member) -> bool {
    registry.fleet.remember(std::slice::from_ref(&member));
    let is_own = member.name == registry.fleet.me.name;
    let add = |state: &mut WitnessState| {
        if !state.members.contains(&member) {
            state.members.push(member);
        }
    };
    let state = &registry.witness.state;
    !is_own && state.peek(|state| state.is_enrolled).await && state.update(add).await.is_ok()
}

/// Has others keep the records of a worker that is draining, and lists it as gone, so that no recovery waits for it.
pub(crate) async fn hand_over(registry: &Registry) -> Result<(), Unavailable> {
    for id in registry.witness.kept_ids().await {
        if let Some(record) = registry.get(&id).await?.record {
            registry.confirm(&record).await?;
        }
    }
    registry.fleet.retire().await
}
