//! Looks for runs that no one coordinates.
//!
//! A worker group notices at once when its coordinator dies, and the scheduler soon after a whole worker group has.
//! This is for the rest: a run that paused for lack of machines, one whose coordinator has lost the catalog, and every
//! run after a power cut.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_cluster::Fleet;
use baton_protocol::copies::Member;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{CoordinatorService, consider, worker_group::reaches_second_machine};

/// A coordinator writes to its record at least twice in this time.
const GLANCE_GAP: Duration = Duration::from_secs(1);
/// Each member lengthens the pause between rounds by this, so that the catalog's load does not grow with the
/// fleet.
const PAUSE_PER_MEMBER: Duration = Duration::from_millis(100);
/// While no run goes on, rounds are only for what a watch does not show, such as a write that was never confirmed.
const REST_PER_MEMBER: Duration = Duration::from_secs(1);
/// Records are read more rarely still: each entry read, times the members, lengthens the pause by this. So all
/// workers together read about 2,000 entries a second, however many workers and active runs there are.
const PAUSE_PER_ENTRY: Duration = Duration::from_millis(1);
/// In a fleet of at most so many, every worker reads the records as soon as it starts.
const EAGER_MEMBERS: usize = 64;
/// In a fleet of at most so many, the rounds alone notice an outage within seconds.
const QUICK_MEMBERS: usize = 8;
/// A worker looks for a roll call this often. In a large fleet they take turns, and about so many look each time.
const ROLL_CALL_GAP: Duration = Duration::from_millis(500);
const LOOKING_MEMBERS: usize = 10;
const GUESSED_ENTRIES: usize = 500;
const RETRY: Duration = Duration::from_millis(200);

pub(crate) async fn run(service: Arc<CoordinatorService>) {
    service.fleet.until_listed().await;
    let mut rounds = Rounds { due: None, has_begun: false, may_be_idle: true };
    loop {
        let pause = match rounds.make(&service).await {
            Ok(()) => PAUSE_PER_MEMBER * service.fleet.size() as u32,
            Err(_) => RETRY.max(PAUSE_PER_MEMBER * service.fleet.size() as u32 / 8),
        };
        if rounds.may_be_idle && service.fleet.size() > QUICK_MEMBERS {
            rounds.may_be_idle = is_idle_after_rest(&service).await;
        }
        sleep(up_to(&service, pause)).await;
    }
}

/// Waits for a run, or for a change of the members. Gives whether it was the latter, or only time has passed.
async fn is_idle_after_rest(service: &CoordinatorService) -> bool {
    service.tasks.is_fleet_idle.update(|is_idle| *is_idle = true);
    let is_idle = tokio::select! {
        biased;
        outcome = service.registry.until_any_goes_on() => outcome.is_err(),
        _ = service.fleet.until_changed() => true,
        () = sleep(REST_PER_MEMBER * service.fleet.size() as u32) => true,
    };
    service.tasks.is_fleet_idle.update(|is_idle| *is_idle = false);
    is_idle
}

/// Makes a round as soon as this worker loses the last other machine. The rounds of a large fleet count on many workers to
/// take turns, so one that is left alone would let its runs say `running` or `queued` for minutes.
pub(crate) async fn watch_for_outages(service: Arc<CoordinatorService>) {
    let (fleet, mut companion) = (&service.fleet, None::<Member>);
    loop {
        sleep_until(fleet.tick(GLANCE_GAP)).await;
        service.tasks.is_fleet_idle.until(|is_idle| !is_idle || companion.is_none()).await;
        if fleet.size() <= QUICK_MEMBERS {
            continue;
        }
        let (members, had_companion) = (fleet.known(), companion.is_some());
        let staying = members.iter().filter(|it| !it.draining && !it.has_left());
        let others = Vec::from_iter(staying.filter(|it| it.machine != fleet.me.machine));
        let any = || others.get(fleet.host.runtime.random() as usize % others.len().max(1)).map(|&it| it.clone());
        let Some(member) = companion.take().or_else(any) else { continue };
        if fleet.is_available(&member).await {
            companion = Some(member);
        } else if had_companion && !matches!(await_outage(&service).await, Ok(true)) {
            // The loss of the next one counts too, whether or not it has ever answered.
            companion = any();
        }
    }
}

/// Waits for a call to a coordinator. If that is silent, all others may be too, and to find that out afterwards would take
/// as long again. A larger fleet has [`watch_for_outages`] for this.
pub(crate) async fn look_around_during<T>(fleet: &Arc<Fleet>, call: impl Future<Output = T>) -> T {
    let mut call = pin!(call);
    if let Ok(answer) = timeout(GLANCE_GAP, &mut call).await {
        return answer;
    }
    if fleet.size() <= QUICK_MEMBERS {
        let looking = fleet.clone();
        fleet.host.spawn(async move { _ = reaches_second_machine(&looking).await });
    }
    call.await
}

/// Makes a round once no two machines reach each other, or gives `false` if this one reaches another first. While it is only
/// cut off it must go on asking, as it would not notice the others' death.
async fn await_outage(service: &Arc<CoordinatorService>) -> Result<bool, Unavailable> {
    while !reaches_second_machine(&service.fleet).await {
        if service.fleet.is_outage().await? {
            return reconcile(service).await.map(|_| true);
        }
    }
    Ok(false)
}

/// Tells a worker that reaches no second machine that this one does, and so could take its runs over.
pub(crate) async fn answer_roll_calls(service: Arc<CoordinatorService>) {
    let fleet = &service.fleet;
    loop {
        if fleet.size() > LOOKING_MEMBERS && fleet.until_roll_call().await.is_err() {
            sleep(up_to(&service, ROLL_CALL_GAP * (fleet.size() / LOOKING_MEMBERS) as u32 / 4)).await;
        }
        sleep(ROLL_CALL_GAP / 2 + up_to(&service, ROLL_CALL_GAP)).await;
        if fleet.may_have_roll_calls()
            && !fleet.is_draining()
            && must_look(fleet).await
            && let Ok(Some(roll_call)) = fleet.roll_call().await
            && reaches_second_machine(fleet).await
        {
            let _ = fleet.answer_roll_call(roll_call).await;
        }
    }
}

/// Whether it is this worker's turn to look for a roll call, or it does not reach the machine before it by name. Whoever calls
/// the roll is out of the others' reach, so one of those looks each time, however few they are.
async fn must_look(fleet: &Fleet) -> bool {
    let members = fleet.known();
    let (before, after) = members.split_at(members.partition_point(|member| member.name < fleet.me.name));
    let neighbour = after.iter().chain(before).rfind(|it| !it.gone && !it.draining && it.machine != fleet.me.machine);
    let is_its_turn = (fleet.host.runtime.random() as usize % fleet.size()) < LOOKING_MEMBERS;
    match neighbour.filter(|_| !is_its_turn) {
        Some(neighbour) => timeout(ROLL_CALL_GAP, fleet.is_available(neighbour)).await != Ok(true),
        None => true,
    }
}

/// When this worker next reads the records of the active runs.
struct Rounds {
    due: Option<Instant>,
    has_begun: bool,
    /// Unless some run was going on at the last look.
    may_be_idle: bool,
}

impl Rounds {
    async fn make(&mut self, service: &Arc<CoordinatorService>) -> Result<(), Unavailable> {
        service.fleet.stay_registered().await?;
        let (fleet, members) = (&service.fleet, service.fleet.refresh().await?);
        let after = |entries: usize| Instant::now() + up_to(service, PAUSE_PER_ENTRY * (entries * fleet.size()) as u32);
        // After a power cut all start at once, and none knows yet how many records there are.
        let mut first = members.iter().filter(|member| !member.has_left()).take(3);
        let may_begin = fleet.size() <= EAGER_MEMBERS || first.any(|member| member.name == fleet.me.name);
        // Until it has read the records, a worker cannot answer for a run without the catalog. So not a round later.
        let due = *self.due.get_or_insert_with(|| after(GUESSED_ENTRIES));
        // It may have learnt only since then who has left.
        if Instant::now() >= due || (may_begin && !self.has_begun) {
            let (entries, is_idle) = reconcile(service).await?;
            *self = Self { due: Some(after(entries)), has_begun: true, may_be_idle: is_idle };
        }
        sleep(GLANCE_GAP).await;
        Ok(())
    }
}

/// One round. Gives how many entries it has read, and whether no run goes on.
async fn reconcile(service: &Arc<CoordinatorService>) -> Result<(usize, bool), Unavailable> {
    let members = service.fleet.read_all().await?;
    let (mut entries, mut renewals, mut is_idle) = (members.len(), BTreeMap::new(), true);
    for is_first in [true, false] {
        let mut records = service.registry.active().await?;
        service.registry.catch_up(&records).await?;
        entries += records.len();
        is_idle = !records.iter().any(|record| record.wants_coordinator());
        records.retain(|record| record.wants_coordinator() && record.may_go_on(&members));
        if records.iter().any(|record| record.needs_admission()) {
            // Someone is waiting on behalf of these.
            let queue = baton_scheduler::places(&service.fleet, None).await;
            records.retain(|record| !queue.contains_key(&record.run.id));
        }
        for record in &records {
            let has_stood_still = renewals.insert(record.run.clone(), record.renewals()) == Some(record.renewals());
            if has_stood_still
                || record.coordinator.as_ref().is_some_and(|coordinator| coordinator.name == service.fleet.me.name)
            {
                consider(service, &record.run.id);
            }
        }
        if records.is_empty() || !is_first {
            break;
        }
        sleep(GLANCE_GAP).await;
    }
    Ok((entries, is_idle))
}

fn up_to(service: &CoordinatorService, longest: Duration) -> Duration {
    longest.mul_f64((service.fleet.host.runtime.random() % 1_000_000) as f64 / 1e6)
}
