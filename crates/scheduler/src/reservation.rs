//! The applicant's side, and the coordinator's: waiting for a reservation, keeping it, and giving it back.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_cluster::{Fleet, Registry};
use baton_host::Shared;
use baton_protocol::{
    Epoch,
    admission::{Application, Awaited, Demand, Outlook, Placement, RENEWAL_GAP, RETRY_GAP, Standing, Verdict, Work},
    record::RunRecord,
    view::Phase,
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use crate::{
    Reply, Request,
    client::{ask_scheduler, candidates},
};

/// A run that is making its tables renews this often, as it takes the rank of any run that comes to wait for them.
const PREPARING_GAP: Duration = Duration::from_millis(250);

/// A small run that the scheduler leaves unanswered for this long also applies to the next in line.
const HEDGE_AFTER: Duration = Duration::from_millis(200);

/// Waits for the run's turn. Gives its placement and who should coordinate; or nothing if the record has moved on.
pub async fn queue_up(
    fleet: &Arc<Fleet>,
    registry: &Registry,
    record: &RunRecord,
    demand: &Demand,
) -> Result<Option<(Placement, String)>, Unavailable> {
    let (arrived, epoch) = (Instant::now(), record.epoch + 1);
    let mut demand = demand.clone();
    let mut may_hedge = !demand.is_large(fleet.size(), fleet.me.table_bytes);
    loop {
        let asked = Instant::now();
        let after = |waited| application(fleet, record, epoch, &demand, Standing::Waiting(waited));
        let verdict = match std::mem::take(&mut may_hedge) {
            true => apply_hedged(fleet, after(Duration::ZERO)).await,
            false => apply(fleet, after(arrived.elapsed())).await,
        };
        match verdict {
            Some(Verdict::Go { placement, coordinator }) => return Ok(Some((placement, coordinator))),
            _ if asked.elapsed() < RENEWAL_GAP => sleep(RETRY_GAP).await,
            _ => {}
        }
        let entry = registry.get(&record.run.id).await?;
        match entry.record.clone() {
            Some(now) if now.run == record.run && now.epoch > record.epoch => return Ok(None),
            // It was paused for lack of machines, and that is no longer what it waits for.
            Some(mut now)
                if now.run == record.run && now.wants_coordinator() && now.phase == Phase::Paused && !now.held =>
            {
                now.go_back_to_queue();
                registry.swap(&entry, now).await?;
            }
            Some(now) if now.run == record.run && now.wants_coordinator() => demand.has_priority = now.has_priority,
            _ => {
                ask_scheduler(fleet, &Request::Leave { run: record.run.clone(), epoch }).await;
                return Ok(None);
            }
        }
    }
}

/// Waits for the turn of a query, whose `record` is in no catalog. It leaves the queue by no longer applying.
pub async fn admit_unrecorded(fleet: &Arc<Fleet>, record: &RunRecord, demand: &Demand) -> (Placement, Reservation) {
    let (arrived, mut may_hedge) = (Instant::now(), !demand.is_large(fleet.size(), fleet.me.table_bytes));
    loop {
        let after = |waited| application(fleet, record, record.epoch + 1, demand, Standing::Waiting(waited));
        let verdict = match std::mem::take(&mut may_hedge) {
            true => apply_hedged(fleet, after(Duration::ZERO)).await,
            false => apply(fleet, after(arrived.elapsed())).await,
        };
        match verdict {
            Some(Verdict::Go { placement, .. }) => {
                return (placement.clone(), Reservation::keep(fleet, record, demand, placement));
            }
            _ => sleep(RETRY_GAP).await,
        }
    }
}

/// A coordinator's hold on its run's reservation, which is given back when this is dropped.
pub struct Reservation(Arc<Shared<Lease>>);

struct Lease {
    application: Application,
    is_given_back: bool,
    is_handed_on: bool,
    /// The epoch for which the run has left the queue.
    admitted_in: Option<Epoch>,
    /// As the scheduler last said.
    outlook: Outlook,
}

impl Reservation {
    /// Keeps the reservation for the epoch that `record` is about to be followed by.
    pub fn keep(fleet: &Arc<Fleet>, record: &RunRecord, demand: &Demand, placement: Placement) -> Self {
        let standing = Standing::Running { placement, is_prepared: false, awaits: Awaited::Processor };
        let application = application(fleet, record, record.epoch + 1, demand, standing);
        let outlook = Outlook { admitted: 1, backlog: demand.ranked_work(), ..Outlook::default() };
        let admitted_in = (!record.has_reservation).then_some(application.epoch);
        let lease = Arc::new(Shared::new(Lease {
            application,
            is_given_back: false,
            is_handed_on: false,
            admitted_in,
            outlook,
        }));
        fleet.host.spawn(renew(fleet.clone(), lease.clone()));
        Self(lease)
    }

    /// Goes on with this epoch and worker group.
    pub fn begin(&self, epoch: Epoch, placement: Placement) {
        self.0.update(|lease| {
            lease.application.epoch = epoch;
            lease.application.standing =
                Standing::Running { placement, is_prepared: false, awaits: Awaited::Processor };
        });
    }

    /// Lets the runs begin that wait to share this one's tables.
    pub fn note_prepared(&self) {
        self.0.update(|lease| {
            if let Standing::Running { is_prepared, .. } = &mut lease.application.standing {
                *is_prepared = true;
            }
        });
    }

    /// Tells the scheduler what the run needs in order to get on.
    pub fn note_awaited(&self, awaited: Awaited) {
        self.0.update(|lease| {
            if let Standing::Running { awaits, .. } = &mut lease.application.standing {
                *awaits = awaited;
            }
        });
    }

    /// Another worker is to go on with the run. So the reservation is not given back, and runs out unless that one renews it.
    pub fn hand_on(&self) {
        self.0.update(|lease| lease.is_handed_on = true);
    }

    /// Whether this is the epoch for which the run has left the queue.
    pub fn is_new(&self) -> bool {
        self.0.peek(|lease| lease.admitted_in == Some(lease.application.epoch))
    }

    /// Tells the scheduler what the run has left to do.
    pub fn note_work(&self, work: Work) {
        self.0.update(|lease| lease.application.demand.work = work);
    }

    /// And how much memory it takes. The most counts.
    pub fn note_size(&self, bytes: u64) {
        self.0.update(|lease| {
            let measured = &mut lease.application.demand.measured_bytes;
            *measured = Some(bytes).max(*measured);
        });
    }

    /// And whether an admin has let it go first.
    pub fn note_priority(&self, has_priority: bool) {
        self.0.update(|lease| lease.application.demand.has_priority = has_priority);
    }

    /// Where the run stands among the others.
    pub fn outlook(&self) -> Outlook {
        self.0.peek(|lease| lease.outlook)
    }

    /// How many runs the cluster is working on.
    pub fn admitted(&self) -> usize {
        self.outlook().admitted
    }

    /// Returns when the run should go back to the queue.
    pub async fn told_to_yield(&self) {
        self.0.until(|lease| lease.outlook.must_yield).await;
    }

    /// From now on the scheduler no longer counts the run.
    pub fn give_back(&self) {
        self.0.update(|lease| lease.is_given_back = true);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.give_back();
    }
}

/// One call at a time, so that no renewal overtakes the `Leave`.
async fn renew(fleet: Arc<Fleet>, lease: Arc<Shared<Lease>>) {
    let mut told = None;
    loop {
        let (application, is_given_back) = lease.peek(|lease| (lease.application.clone(), lease.is_given_back));
        if is_given_back && told.as_ref().is_none_or(|told| !is_news(told, &application)) {
            if !lease.peek(|lease| lease.is_handed_on) {
                ask_scheduler(&fleet, &Request::Leave { run: application.run, epoch: application.epoch }).await;
            }
            return;
        }
        let verdict = apply(&fleet, application.clone()).await;
        if let Some(Verdict::Stay(outlook)) = verdict {
            lease.update(|lease| lease.outlook = outlook);
        }
        let changed = lease.until(|lease| lease.is_given_back || is_news(&application, &lease.application));
        let gap = match (verdict, &application.standing) {
            (None, _) => RETRY_GAP,
            (_, Standing::Running { is_prepared: false, .. }) => PREPARING_GAP,
            _ => RENEWAL_GAP,
        };
        let _ = timeout(gap, changed).await;
        told = Some(application);
    }
}

/// Whether the scheduler should hear of a change before the next renewal.
fn is_news(told: &Application, now: &Application) -> bool {
    let (before, left) = (told.demand.ranked_work(), now.demand.ranked_work());
    (told.epoch, &told.standing) != (now.epoch, &now.standing) || before.abs_diff(left) > before.min(left) / 2
}

fn application(fleet: &Fleet, record: &RunRecord, epoch: Epoch, demand: &Demand, standing: Standing) -> Application {
    Application { run: record.run.clone(), epoch, from: fleet.me.name.clone(), demand: demand.clone(), standing }
}

async fn apply(fleet: &Fleet, application: Application) -> Option<Verdict> {
    apply_to(0, fleet, application).await
}

/// The first call goes on even if the second is answered, so that a scheduler which has failed is found out.
async fn apply_hedged(fleet: &Arc<Fleet>, application: Application) -> Option<Verdict> {
    let ((sender, first), own_fleet, copy) = (oneshot::channel(), fleet.clone(), application.clone());
    fleet.host.spawn(async move { _ = sender.send(apply(&own_fleet, copy).await) });
    let second = async {
        sleep(HEDGE_AFTER).await;
        apply_to(1, fleet, application).await.filter(|verdict| *verdict != Verdict::Wait)
    };
    tokio::select! {
        biased;
        verdict = first => verdict.ok().flatten(),
        Some(verdict) = second => Some(verdict),
    }
}

async fn apply_to(place_in_line: usize, fleet: &Fleet, application: Application) -> Option<Verdict> {
    let members = fleet.known();
    let scheduler = candidates(fleet, &members).nth(place_in_line).unwrap_or(&fleet.me);
    match fleet
        .call(scheduler, &Request::Apply { application: Box::new(application), members: members.len() })
        .await
        .ok()?
    {
        Reply::Verdict(verdict) => Some(verdict),
        _ => None,
    }
}
