//! An epoch that has fewer workers than it wants looks for more, and says in the run's status why it lacks them. The
//! policy is in [`baton_protocol::scale_out`].

use std::time::Duration;

use baton_cluster::{Fleet, machines};
use baton_protocol::{
    Version,
    bounds::MAX_RUN_WORKERS,
    copies::DURABLE_COPIES,
    record::RunRecord,
    scale_out::{Progress, Width, is_worthwhile},
};
use baton_submission::Submission;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    lease::Lease,
    loop_end::LoopEnd,
    timings::Timings,
    worker_group::{self, Alone, Blocklist, Gathered, Shortage},
};

const LOOK_GAP: Duration = Duration::from_secs(1);
/// A younger epoch is left alone: most runs have ended by then, and the pace of the others is not known yet.
const MIN_AGE: Duration = Duration::from_secs(5);

/// An epoch on one machine gives the run up after so many looks in a row at which no other machine answered.
const LOOKS_ALONE: u32 = 4;

/// That of the run's next epoch.
pub(crate) fn width(fleet: &Fleet, record: &RunRecord, submission: &Submission) -> Width {
    Width::new(submission.demand.workers.min(MAX_RUN_WORKERS), record.layout.homes.len(), fleet.size())
}

/// Returns once the epoch should end for a larger one, and has saved every version that it has begun; or once
/// it seems to be cut off from machines that could go on without it.
pub(crate) async fn look_for_workers(
    lease: &Lease,
    loop_end: &LoopEnd,
    submission: &Submission,
    gathered: &Gathered,
    blocklist: &Blocklist,
    timings: &Timings,
) {
    let (service, began, before) = (&lease.service, Instant::now(), lease.record().saved_version());
    let first_saved = Mutex::new(None::<(Instant, Version)>);
    let time_preparation = async {
        loop_end.ledger.until(|ledger| ledger.saved_through() > before).await;
        *first_saved.lock() = Some((Instant::now(), lease.record().saved_version()));
        if lease.epoch > 1 {
            tracing::info!(run = lease.run.id, epoch = lease.epoch, after = ?began.elapsed(), "the run saves again");
        }
        let mut longest = timings.preparation.lock();
        *longest = longest.max(began.elapsed());
    };
    let progress = || {
        let (record, first_saved) = (lease.record(), *first_saved.lock());
        first_saved.map_or(Progress::Preparing, |(then, first)| Progress::Iterating {
            preparation: *timings.preparation.lock(),
            iteration: then.elapsed() / (record.saved_version() - first + 1) as u32,
            iterations_left: record.facts.iterations.saturating_sub(record.saved_version()),
        })
    };
    let look = async {
        // Such an epoch would not otherwise notice that no second machine is left to save to.
        let is_on_one_machine = machines(&gathered.worker_group) < DURABLE_COPIES;
        let mut looks_alone = 0;
        sleep(MIN_AGE).await;
        loop {
            sleep(LOOK_GAP).await;
            let record = lease.record();
            let width @ Width { wanted, .. } = width(&service.fleet, &record, submission);
            let may_grow = wanted.min(service.fleet.known().len()) >= gathered.worth_growing_to;
            if !(may_grow || is_on_one_machine || loop_end.shortage.lock().is_some()) {
                continue;
            }
            let now = worker_group::gather(service, &record.workers, width, submission, blocklist).await;
            let shortage = match &now {
                Ok(now) => now.left_out.clone().filter(|_| gathered.worker_group.len() < wanted).map(Shortage::LeftOut),
                Err(Alone) if !is_on_one_machine => None,
                Err(Alone) if matches!(service.fleet.is_outage().await, Ok(false)) => return,
                Err(Alone) => Some(Shortage::OneMachine),
            };
            *loop_end.shortage.lock() = shortage;
            looks_alone = if is_on_one_machine && now.is_err() { looks_alone + 1 } else { 0 };
            if looks_alone >= LOOKS_ALONE && machines(service.fleet.known().iter()) > DURABLE_COPIES {
                return;
            }
            // An epoch that computes saved versions again is not interrupted for more workers.
            let (Ok(now), None) = (now, record.missing) else { continue };
            let newcomers = now.worker_group.iter().filter(|member| !record.workers.contains(&member.name));
            let failures = newcomers.map(|member| member.failures.in_a_row()).max().unwrap_or(0);
            let available = now.worker_group.len();
            if available >= gathered.worth_growing_to
                && is_worthwhile(progress(), gathered.worker_group.len(), available, failures)
            {
                // On one machine, saving could be cut off meanwhile, and then nothing would end the wait.
                if matches!(progress(), Progress::Iterating { .. }) && !is_on_one_machine {
                    loop_end.wind_down(lease).await;
                }
                return;
            }
        }
    };
    tokio::select! {
        biased;
        _ = futures::future::join(time_preparation, std::future::pending::<()>()) => {}
        () = look => {}
    }
}
