//! Makes a worker a witness, and lets it stop being one.
//!
//! A recovery must know every witness, even if the catalog has forgotten them all. So each worker keeps the list of
//! members on its disk, and a new one acknowledges no record until it is on the disks of two witnesses. One of those is
//! heard in any recovery. If it finds no two, nearly all members must know of it, or it must be one of the founders.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{
    copies::Member,
    recovery::{WitnessState, is_known_enough},
};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{Registry, Reply, Request};

const PAUSE: Duration = Duration::from_secs(1);
const RETRY: Duration = Duration::from_millis(100);
/// When a whole fleet starts for the first time, there are hardly any witnesses to be found.
const MAX_ASKED: usize = 32;
/// In a fleet of more, a new worker looks for two witnesses for this long before it calls every member.
const SEARCH_TIME: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// The members that have noted this worker on their disks, by name, and in which [`Member::life`] they did.
type Informed = BTreeMap<String, u64>;

pub(crate) async fn run(registry: Arc<Registry>) {
    registry.fleet.until_listed().await;
    let (began, mut informed) = (Instant::now(), Informed::new());
    loop {
        sleep(if stay_enrolled(&registry, began, &mut informed).await.is_ok() { PAUSE } else { RETRY }).await;
    }
}

async fn stay_enrolled(registry: &Registry, began: Instant, informed: &mut Informed) -> Result<(), Unavailable> {
    let (state, term) = (&registry.witness.state, registry.recovery.trust().await?.term);
    let mut checked_ms = 0;
    if !state.peek(|state| state.is_enrolled).await {
        // An empty disk has no record whose delete it could have missed.
        checked_ms = registry.horizon.read().await?.last_turn_ms();
        registry.fleet.refresh().await?;
        if !term.founders.contains(&registry.fleet.me.name) && !introduce(registry, began, informed).await {
            return Err(Unavailable("too few workers know of this one".into()));
        }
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

/// Tells others of this worker. Gives whether every recovery will learn of it.
async fn introduce(registry: &Registry, began: Instant, informed: &mut Informed) -> bool {
    let (fleet, request) = (&registry.fleet, &Request::Enrol(registry.fleet.me.clone()));
    // Each attempt asks others, as a large fleet that is starting has few witnesses.
    let order = format!("{}{}", fleet.me.name, began.elapsed().as_millis());
    if registry.witness.ask_two_machines(&order, request, MAX_ASKED).await.is_ok() {
        return true;
    } else if fleet.known().len() > MAX_ASKED && began.elapsed() < SEARCH_TIME {
        return false;
    }
    let ask = async |member: &Member| {
        // It may remember members that the catalog has forgotten.
        let Ok(Reply::State { state, .. }) = fleet.call(member, &Request::Inquire).await else { return None };
        fleet.remember(&state.members);
        match fleet.call(member, request).await {
            Ok(Reply::Fsynced(_)) => Some(true),
            Ok(Reply::Yes) => Some(false),
            _ => None,
        }
    };
    let members = fleet.known();
    let others = Vec::from_iter(members.iter().filter(|member| !member.gone && member.name != fleet.me.name));
    let answers = join_all(Vec::from_iter(others.iter().map(|member| timeout(CALL_TIMEOUT, ask(member))))).await;
    let answers = Vec::from_iter(others.into_iter().zip(answers).map(|(member, answer)| {
        let answer = answer.ok().flatten();
        informed.extend(answer.map(|_| (member.name.clone(), member.life)));
        // What a member has fsynced in an earlier attempt stays on its disk while it is down. It does not count as a
        // witness, though, as that would excuse another machine from knowing.
        (member, answer.or((informed.get(&member.name) == Some(&member.life)).then_some(false)))
    }));
    fleet.known().len() == members.len() && is_known_enough(answers)
}

/// Notes a new worker on this one's disk.
pub(crate) async fn sponsor(registry: &Registry, member: Member) -> Reply {
    registry.fleet.remember(std::slice::from_ref(&member));
    let is_own = member.name == registry.fleet.me.name;
    let add = |state: &mut WitnessState| {
        if !state.members.contains(&member) {
            state.members.push(member);
        }
    };
    let state = &registry.witness.state;
    let is_witness = state.peek(|state| state.is_enrolled).await;
    match !is_own && state.update(add).await.is_ok() {
        true if is_witness => Reply::Fsynced(registry.fleet.me.machine.clone()),
        true => Reply::Yes,
        false => Reply::No,
    }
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
