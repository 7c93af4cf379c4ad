//! Makes a worker a witness, and keeps it up to date as one.
//!
//! A recovery must know every witness, even if the catalog has forgotten them all. So each worker keeps the list of
//! members on its disk, and a new one acknowledges no record until it is on the disks of two witnesses. One of those is
//! heard in any recovery. If it finds no two, nearly all members must know of it, or it must be one of the founders.
//! The same holds for a worker that returns after it was struck off.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_protocol::{
    copies::Member,
    quorum::{Progress, Sponsor, is_known_enough},
    recovery::{Term, TermNumber, WitnessState},
    standing::{Standing, Standings},
};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{Registry, Reply, Request, catch_up, enrolled::Enrolled, recovery::name_some, registry::restarted};

const PAUSE: Duration = Duration::from_secs(1);
/// In a large fleet the pause is this long for each member, so that the catalog's load does not grow with it.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(20);
const RETRY: Duration = Duration::from_millis(100);
/// When a whole fleet starts for the first time, there are hardly any witnesses to be found.
const MAX_ASKED: usize = 32;
/// In a fleet of more, a new worker looks for two witnesses for this long before it calls every member.
const SEARCH_TIME: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// This worker's attempts to enrol under one standing.
struct Application {
    standing: Standing,
    began: Instant,
    /// The members that have noted it on their disks, by name, and in which [`Member::life`] they did.
    informed: BTreeMap<String, u64>,
}

pub(crate) async fn run(registry: Arc<Registry>) {
    registry.fleet.until_listed().await;
    let (mut application, mut noted_in) = (None, None);
    let mut is_catching_up = false;
    loop {
        if !is_catching_up && !registry.witness.has_caught_up() && !registry.lists_all_records() {
            is_catching_up = true;
            registry.fleet.host.spawn(catch_up::run(registry.clone()));
        }
        let pause = PAUSE.max(PAUSE_PER_MEMBER * registry.fleet.size() as u32);
        sleep(if stay_enrolled(&registry, &mut application, &mut noted_in).await.is_ok() { pause } else { RETRY })
            .await;
    }
}

/// The catalog has this worker as [`Enrolled`] if `noted_in` is the present term.
async fn stay_enrolled(
    registry: &Registry,
    application: &mut Option<Application>,
    noted_in: &mut Option<TermNumber>,
) -> Result<(), Unavailable> {
    let (Registry { fleet, witness, .. }, trust) = (registry, registry.recovery.trust().await?);
    let (state, term) = (&witness.state, &trust.term);
    let may_catch_up = !witness.has_caught_up() && registry.lists_all_records();
    if may_catch_up {
        registry.refresh_revocations().await?;
        registry.list().await?;
    }
    let standing = registry.exchange_standings().await?.of(&fleet.me.name);
    let is_enrolled = state.peek(|state| state.is_enrolled && state.enrolled_as == standing).await;
    let enrols_as = (!is_enrolled && !fleet.is_draining()).then(|| standing.as_witness());
    if may_catch_up || enrols_as.is_some() {
        fleet.refresh().await?;
    }
    if registry.era() != trust.era {
        return Err(restarted());
    }
    if let Some(wanted) = enrols_as {
        // A worker that was forgotten for its bad disk would only be in the way again.
        if wanted != standing && state.update(|_| {}).await.is_err() {
            return Ok(());
        }
        application.take_if(|application| application.standing != wanted);
        let new = || Application { standing: wanted, began: Instant::now(), informed: BTreeMap::new() };
        enrol(registry, term, application.get_or_insert_with(new)).await?;
        witness.note_obstacle(None);
        *noted_in = None;
    }
    if let Some(standing) = enrols_as.or(is_enrolled.then_some(standing)).filter(|_| *noted_in != Some(term.number)) {
        // A full catalog must not keep a witness from counting.
        *noted_in = Enrolled::write(&*registry.catalog, &fleet.me, standing).await.ok().map(|()| term.number);
    }
    let update = |state: &mut WitnessState| {
        if let Some(standing) = enrols_as {
            (state.is_enrolled, state.enrolled_as) = (true, standing);
        }
        state.members = fleet.known().to_vec();
        state.origins.extend(&term.origins);
        state.promised = state.promised.max(term.number);
        if may_catch_up {
            witness.note_progress(Progress::CaughtUp);
        }
    };
    // A full disk shows elsewhere, and the next round tries again.
    let _ = state.update(update).await;
    Ok(())
}

/// Returns once every recovery will learn that this worker is a witness.
async fn enrol(registry: &Registry, term: &Term, application: &mut Application) -> Result<(), Unavailable> {
    let (fleet, Application { standing, began, .. }) = (&registry.fleet, &*application);
    if *standing == Standing::default() && term.founders.contains(&fleet.me.name) {
        return Ok(());
    }
    // Whoever retires a witness that has noted this worker passes on only what the catalog has.
    fleet.stay_registered().await?;
    begin_turn(registry, *standing).await?;
    registry.exchange_standings().await?;
    let request = Request::Note(vec![fleet.me.clone()], Standings::only(&fleet.me.name, *standing));
    // Each attempt asks others, as a large fleet that is starting has few witnesses.
    let order = format!("{}{}", fleet.me.name, began.elapsed().as_millis());
    match registry.attest(term.number, &order, &request, MAX_ASKED).await {
        Ok(()) => Ok(()),
        Err(shortfall) if fleet.size() > MAX_ASKED && began.elapsed() < SEARCH_TIME => Err(shortfall.into()),
        Err(_) => tell_all(registry, &request, application).await,
    }
}

/// A drain ends the turn that it finds in this worker's state. A later one would outlast it, so none begins once there is a drain.
async fn begin_turn(registry: &Registry, standing: Standing) -> Result<(), Unavailable> {
    let (fleet, mut is_draining) = (&registry.fleet, false);
    let begin = |state: &mut WitnessState| {
        is_draining = fleet.is_draining();
        if !is_draining {
            state.standings.raise(&fleet.me.name, standing);
        }
    };
    registry.witness.state.edit(begin).await;
    if is_draining { Err(Unavailable("this worker is being drained".into())) } else { Ok(()) }
}

async fn tell_all(registry: &Registry, request: &Request, application: &mut Application) -> Result<(), Unavailable> {
    let (fleet, informed) = (&registry.fleet, &mut application.informed);
    let (era, standings) = (registry.recovery.trust().await?.era, registry.exchange_standings().await?);
    let ask = async |member: &Member| {
        // It may remember members that the catalog has forgotten.
        let Ok(Reply::State { state, .. }) = fleet.call(member, &Request::Inquire).await else { return None };
        fleet.remember(&state.members);
        match fleet.call(member, request).await {
            // One that is leaving will do. It is heard until two witnesses have taken over, and one of those knows too.
            Ok(Reply::Fsynced(_, enrolled_as)) => Some(enrolled_as.is_in_turn_of(standings.of(&member.name))),
            Ok(Reply::Yes) => Some(false),
            _ => None,
        }
    };
    let members = fleet.refresh().await?;
    let others = Vec::from_iter(members.iter().filter(|it| standings.is_needed(&it.name) && it.name != fleet.me.name));
    let answers = join_all(Vec::from_iter(others.iter().map(|member| timeout(CALL_TIMEOUT, ask(member))))).await;
    let enrolled = Enrolled::read(&*registry.catalog).await?;
    let sponsors = Vec::from_iter(others.into_iter().zip(answers).map(|(member, answer)| {
        let is_witness = answer.ok().flatten();
        informed.extend(is_witness.map(|_| (member.name.clone(), member.life)));
        // What a member has fsynced in an earlier attempt stays on its disk while it is down. It does not count as a
        // witness, though, as that would excuse another machine from knowing.
        let sponsor = match is_witness {
            Some(true) => Sponsor::Witness,
            _ if informed.get(&member.name) != Some(&member.life) => Sponsor::Unaware,
            _ if enrolled.has(member, standings.of(&member.name)) => Sponsor::Known,
            _ => Sponsor::New,
        };
        (member, sponsor)
    }));
    if !is_known_enough(&sponsors, enrolled.has(&fleet.me, application.standing)) {
        let unaware = name_some(sponsors.iter().filter(|(_, it)| *it == Sponsor::Unaware).map(|(member, _)| *member));
        let obstacle = format!(
            "{} does not count until these have its name on disk: {unaware}. Start them, or run `baton forget WORKER`",
            fleet.me.name
        );
        registry.witness.note_obstacle(Some(obstacle.clone()));
        return Err(Unavailable(obstacle));
    }
    let is_unchanged = registry.exchange_standings().await? == standings && fleet.known().len() == members.len();
    if is_unchanged && registry.era() == era { Ok(()) } else { Err(restarted()) }
}
