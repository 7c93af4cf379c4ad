//! Makes a worker a witness, and lets it stop being one.
//!
//! A recovery must know every witness, even if the catalog has forgotten them all. So each worker keeps the list of
//! members on its disk, and a new one acknowledges no record until it is on the disks of two witnesses. One of those is
//! heard in any recovery. Only if it finds no two, as in a new cluster, does it begin without them.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{copies::Member, recovery::WitnessState};
use tokio::time::sleep;

use crate::{message::Request, node::Node};

const PAUSE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(100);
/// When a whole fleet starts for the first time, there are hardly any witnesses to be found.
const MAX_ASKED: usize = 32;

pub(super) async fn run(node: Arc<Node>) {
    node.is_registered.until(|is_registered| *is_registered).await;
    loop {
        sleep(if stay_enrolled(&node).await.is_ok() { PAUSE } else { RETRY }).await;
    }
}

async fn stay_enrolled(node: &Node) -> Result<(), Unavailable> {
    let (state, term) = (&node.witness.state, node.recovery.trust().await?.term);
    let mut checked_ms = 0;
    if !state.peek(|state| state.is_enrolled).await {
        // An empty disk has no record whose delete it could have missed.
        checked_ms = node.registry.horizon.read().await?.last_turn_ms();
        node.fleet.refresh().await?;
        let _ = node.witness.ask_two_machines("", &Request::Enrol(node.fleet.me.clone()), MAX_ASKED).await;
    }
    let update = |state: &mut WitnessState| {
        (state.is_enrolled, state.members) = (true, node.fleet.known().to_vec());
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
pub(crate) async fn sponsor(node: &Node, member: Member) -> bool {
    node.fleet.remember(std::slice::from_ref(&member));
    let is_own = member.name == node.config.name;
    let add = |state: &mut WitnessState| {
        if !state.members.contains(&member) {
            state.members.push(member);
        }
    };
    let state = &node.witness.state;
    !is_own && state.peek(|state| state.is_enrolled).await && state.update(add).await.is_ok()
}

/// Has others keep the records of a worker that is draining, and lists it as gone, so that no recovery waits for it.
pub(super) async fn hand_over(node: &Node) -> Result<(), Unavailable> {
    for id in node.witness.kept_ids().await {
        if let Some(record) = node.registry.get(&id).await?.record {
            node.registry.confirm(&record).await?;
        }
    }
    node.fleet.retire().await
}
