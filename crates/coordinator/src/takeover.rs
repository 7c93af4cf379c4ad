//! Decides whether a run needs a new coordinator.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_cluster::{Entry, Fleet};
use baton_host::Shared;
use baton_protocol::{Epoch, admission::Placement, copies::Member, record::RunRecord};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{CoordinatorService, Offer, Request, coordinate::coordinate, reconciler::look_around_during, unreadable};

/// A coordinator that does not write to its record is replaced as soon as the failure detector gives it up. Otherwise it
/// may be waiting for a slow catalog, or be cut off from it, and gets this long.
const LEASE: Duration = Duration::from_secs(5);
/// A call can also fail at once, for a reason that may be this worker's own, or because an earlier call has already waited.
/// So the coordinator always gets this long, which is more than the time between two of its writes.
const UNREACHABLE_LEASE: Duration = Duration::from_millis(1200);
/// If the coordinator has not answered after this long, the others of its machine get as long.
const NEIGHBOUR_TIME: Duration = Duration::from_millis(500);
const LOOK_GAP: Duration = Duration::from_millis(200);

/// The runs that this worker coordinates, or is thinking of coordinating.
#[derive(Default)]
pub struct CoordinatorTasks {
    tasks: Shared<BTreeMap<String, Task>>,
    /// Whether the reconciler is resting, as no run goes on anywhere.
    pub(crate) is_fleet_idle: Shared<bool>,
}

#[derive(Default)]
struct Task {
    is_coordinating: bool,
    /// Something has happened since the record was read, so it must be read again before the task ends.
    is_asked_again: bool,
    offer: Option<Offer>,
    /// A client has answered, and the epoch has yet to read that.
    is_answered: bool,
}

impl CoordinatorTasks {
    /// Whether this worker is the coordinator of the run with this id, or is trying to become it.
    pub fn is_coordinating(&self, id: &str) -> bool {
        self.tasks.peek(|tasks| tasks.get(id).is_some_and(|task| task.is_coordinating))
    }

    /// Waits for as long as this worker sees to the run, and so reads its record now and then.
    pub async fn until_ended(&self, id: &str) {
        self.tasks.until(|tasks| !tasks.contains_key(id)).await;
    }

    /// Gives whether this worker sees to the run.
    pub(crate) fn note_answer(&self, id: &str) -> bool {
        self.tasks.update(|tasks| tasks.get_mut(id).map(|task| task.is_answered = true).is_some())
    }

    pub(crate) async fn until_answered(&self, id: &str) {
        self.tasks.wait(|tasks| std::mem::take(&mut tasks.get_mut(id)?.is_answered).then_some(())).await;
    }

    fn set_coordinating(&self, id: &str, is_coordinating: bool) {
        self.tasks.update(|tasks| {
            tasks.get_mut(id).expect("only a task itself removes its entry").is_coordinating = is_coordinating
        });
    }

    /// Gives whether a task must be started for it.
    fn take_up(&self, id: &str, offer: Option<Offer>) -> bool {
        self.tasks.update(|tasks| {
            let is_known = tasks.contains_key(id);
            let task = tasks.entry(id.into()).or_default();
            (task.is_asked_again, task.offer) = (is_known, offer.or(task.offer.take()));
            !is_known
        })
    }

    /// The placement that this worker has been offered for the run, as its record was in `epoch`.
    pub(crate) fn take_offer(&self, id: &str, epoch: Epoch) -> Option<Placement> {
        let offer = self.tasks.update(|tasks| tasks.get_mut(id)?.offer.take())?;
        (offer.epoch == epoch).then_some(offer.placement)
    }

    /// Gives whether the task may end.
    fn try_to_end(&self, id: &str) -> bool {
        self.tasks.update(|tasks| {
            let is_asked_again = tasks.get_mut(id).is_some_and(|task| std::mem::take(&mut task.is_asked_again));
            !is_asked_again && tasks.remove(id).is_some()
        })
    }
}

/// Coordinates the run if no one else does, in the background.
pub fn consider(service: &Arc<CoordinatorService>, id: &str) {
    accept(service, id, None);
}

/// The same, at another worker's wish.
pub(crate) fn accept(service: &Arc<CoordinatorService>, id: &str, offer: Option<Offer>) {
    take_up(service, id, offer, None);
}

/// The same, for a new run whose entry this worker has just written. If another has coordinated it since, the claim
/// fails.
pub fn begin(service: &Arc<CoordinatorService>, id: &str, entry: Entry) {
    take_up(service, id, None, Some(entry));
}

/// A `fresh` entry is that of a run that has had no epoch.
pub(crate) fn take_up(service: &Arc<CoordinatorService>, id: &str, offer: Option<Offer>, mut fresh: Option<Entry>) {
    if !service.tasks.take_up(id, offer) {
        return;
    }
    let (this, id) = (service.clone(), id.to_owned());
    service.fleet.host.spawn(async move {
        loop {
            // Without a catalog no one can coordinate. The reconciler asks again when it is back.
            let entry = match fresh.take() {
                Some(entry) => Ok(entry),
                None => this.registry.get(&id).await,
            };
            if let Ok(entry) = entry
                && this.membership.part_from_original().await.is_ok()
                && let Ok(Some(epoch)) = vacancy(&this, &id, &entry).await
            {
                this.tasks.set_coordinating(&id, true);
                let _ = coordinate(&this, &id, epoch, (epoch == 0).then_some(entry)).await;
                this.tasks.set_coordinating(&id, false);
            }
            if this.tasks.try_to_end(&id) {
                return;
            }
        }
    });
}

/// The run's epoch, if it needs a coordinator and has none that works.
async fn vacancy(service: &CoordinatorService, id: &str, entry: &Entry) -> Result<Option<Epoch>, Unavailable> {
    let Some(record) = entry.record.clone().filter(RunRecord::wants_coordinator) else {
        return Ok(None);
    };
    let Some(coordinator) = &record.coordinator else {
        unreadable::let_others_go_first(&service.fleet, &record).await;
        return Ok(Some(record.epoch));
    };
    let (question, since) = (Request::Coordinates { id: id.into() }, Instant::now());
    loop {
        let ask = service.fleet.call_at(&coordinator.name, &coordinator.address, &question);
        let mut silent = Vec::new();
        let answer = tokio::select! {
            biased;
            answer = timeout(LEASE, look_around_during(&service.fleet, ask)) => answer,
            never = find_silent_neighbours(&service.fleet, &coordinator.name, &record, &mut silent) => match never {},
        };
        let has_run_out = match answer {
            Ok(Ok(true)) => since.elapsed() >= LEASE,
            Ok(Ok(_)) => return Ok(Some(record.epoch)),
            Ok(Err(error)) if error.is_gone() => return Ok(Some(record.epoch)),
            Ok(Err(error)) if error.is_silent() => {
                sleep_until(since + UNREACHABLE_LEASE).await;
                true
            }
            Ok(Err(_)) => since.elapsed() >= UNREACHABLE_LEASE,
            Err(_) => true,
        };
        let is_unchanged =
            |now: RunRecord| now.renewals() == record.renewals() && now.coordinator == record.coordinator;
        if !service.registry.get(id).await?.record.is_some_and(is_unchanged) {
            return Ok(None);
        } else if has_run_out {
            silent.iter().chain([&coordinator.name]).for_each(|name| service.fleet.suspect(name));
            return Ok(Some(record.epoch));
        }
        sleep(LOOK_GAP).await;
    }
}

/// The run's other workers on a silent coordinator's machine are probably lost too. To find that out only afterwards would
/// hold up the next epoch.
async fn find_silent_neighbours(
    fleet: &Fleet,
    coordinator: &str,
    record: &RunRecord,
    silent: &mut Vec<String>,
) -> Infallible {
    sleep(NEIGHBOUR_TIME).await;
    let (members, machine) = (fleet.known(), fleet.named(coordinator).map(|member| member.machine));
    let is_neighbour = |it: &&Member| {
        Some(&it.machine) == machine.as_ref() && it.name != coordinator && record.workers.contains(&it.name)
    };
    let ask =
        async |it: &Member| timeout(NEIGHBOUR_TIME, fleet.is_available(it)).await.is_err().then(|| it.name.clone());
    silent.extend(join_all(Vec::from_iter(members.iter().filter(is_neighbour).map(ask))).await.into_iter().flatten());
    std::future::pending().await
}
