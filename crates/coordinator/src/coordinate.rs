//! Coordinating a run: one epoch after another, until it ends or another worker takes over.
//!
//! Any worker may try to coordinate any run at any time. The timeouts here only decide who tries: what is saved depends
//! on the fence in the run's record alone.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_cluster::Entry;
use baton_host::crash::attribute_future;
use baton_protocol::{
    Epoch,
    admission::Capacity,
    crashes::CrashLog,
    pause::Condition,
    reasons::{Code, Reason},
    record::{Coordinator, RunRecord},
    view::Phase,
};
use baton_runtime::{CrashScope, RetryableFailure};
use baton_scheduler::Reservation;
use futures::future::try_join;
use tokio::time::{Instant, sleep};

use crate::{
    CoordinatorService, consider,
    epoch::{self, Outcome},
    failures, fallback,
    lease::Lease,
    offer,
    other_plans::is_for_other_workers,
    pauses, probation, sharding, stalled_disks, standstill,
    target::Course,
    unreadable,
    worker_group::{self, Blocklist, Leavers, Width, one_machine},
};

/// The first epoch after a retryable failure begins at once. Each further one that saves nothing waits this much
/// longer.
const BACKOFF_STEP: Duration = Duration::from_millis(100);
const MAX_BACKOFF_STEPS: u32 = 10;

/// Coordinates the run, which was found without a coordinator in `epoch`. A `fresh` entry, of a run that has had no
/// epoch and so no crash, need not be read again.
pub(crate) async fn coordinate(
    service: &Arc<CoordinatorService>,
    id: &str,
    mut epoch: Epoch,
    mut fresh: Option<Entry>,
) -> Result<(), Unavailable> {
    let mut blocklist = Blocklist::default();
    let mut retryable_failure = None;
    let mut must_save = None;
    let mut accuser = None::<String>;
    let mut steps = 0;
    let (mut awaited_epoch, mut holds_since, mut crowd) = (None, None, pauses::Crowd::default());
    let (mut reservation, mut placement, mut replayed, mut refresher) = (None, None, None, None);
    let (course, mut has_handed_over) = (Course::default(), false);
    loop {
        let (entry, crashes) = match fresh.take() {
            Some(entry) => (entry, CrashLog::default()),
            None => try_join(service.registry.get(id), service.registry.crash_log()).await?,
        };
        let Some(mut record) =
            entry.record.clone().filter(|record| record.epoch == epoch && record.wants_coordinator())
        else {
            return Ok(());
        };
        let blamed = match retryable_failure {
            Some(RetryableFailure::Lost { worker, .. }) => record.workers.get(worker),
            None => record.coordinator.as_ref().map(|coordinator| &coordinator.name),
            _ => None,
        };
        if let Some(worker) = blamed {
            record.retry_status.note_lost(worker);
        } else if matches!(retryable_failure, Some(RetryableFailure::Regroup)) {
            record.retry_status.note_regrouped();
        }
        if record.review_crashes(&crashes) && !record.wants_coordinator() {
            if service.registry.swap(&entry, record).await?.is_none() {
                continue;
            }
            return Ok(());
        }
        if is_for_other_workers(service, &record).await {
            return Ok(());
        } else if record.is_paused_by_earlier_worker() {
            record.lift_pause();
            service.registry.swap(&entry, record).await?;
            continue;
        } else if record.is_of_other_edition() && record.missing.is_none() {
            record.pause_until(Condition::Halted, record.way_to_this_edition());
            return step_down(service, &entry, record, None).await;
        }
        if record.suspicion.probation.is_some() && awaited_epoch.replace(epoch) != Some(epoch) {
            probation::await_last_epoch(&service.fleet, &record, &crashes).await;
            continue;
        }
        if retryable_failure.is_none() {
            record.retry_status.unable.iter().for_each(|name| blocklist.block(name));
        }
        let is_leaving = service.fleet.is_draining() || (retryable_failure.is_some() && !service.fleet.takes_work());
        if let Some(condition) = record.condition().cloned() {
            if pauses::review(service, &entry, record, &condition, &mut holds_since).await? {
                continue;
            }
            return Ok(());
        } else if is_leaving || blocklist.should_resign(&service.fleet.me.name) {
            reservation.iter().for_each(|it: &Arc<Reservation>| it.hand_on());
            step_down(service, &entry, record.clone(), None).await?;
            let last_group = Vec::from_iter(record.workers.iter().filter_map(|name| service.fleet.named(name)));
            failures::find_successor(&service.fleet, &record, &last_group).await;
            return Ok(());
        }
        let submission = match service.submission_at(&record, record.reached_version() + 1).await {
            Ok(submission) => submission,
            Err(reason) => return step_down(service, &entry, record, Some(reason)).await,
        };
        if retryable_failure.is_none() && record.retry_status.gave_way {
            // What this worker could not read was the copy that has just given way.
            service.inputs.forget_outage(&submission.definition.outage_scope());
        }
        let demand = record.demand(&submission.demand);
        if reservation.is_none() && placement.is_none() && record.needs_admission() {
            let offered = service.tasks.take_offer(id, epoch);
            placement = if offered.is_some() {
                offered
            } else {
                offer::await_turn(service, (&entry, &record), &submission, &demand).await?
            };
            let Some(placement) = &placement else { return Ok(()) };
            reservation = Some(Arc::new(Reservation::keep(&service.fleet, &record, &demand, placement.clone())));
        }
        if let Some(placement) = &placement {
            record.narrowed_to = demand.width_in_a_crowd(&service.fleet.known()).filter(|&it| it == placement.len());
        }
        let target = course.target();
        let names = placement.as_ref().or(target.as_ref().map(|it| &it.workers)).unwrap_or(&record.workers);
        let mut width = Width::of(&service.fleet, &record, &submission);
        // No loop waits for newcomers yet, and one that returns may bring rows on its disk.
        width.enough = if record.saved.is_none() { width.wanted } else { width.enough };
        width.enough = width.enough.min(target.as_ref().map_or(usize::MAX, |it| it.workers.len()));
        let has_loop = placement.is_none() && record.saved.is_some() && record.fruitless_epochs() == 0;
        let keeps_rows = has_loop && record.missing.is_none();
        let leavers = if keeps_rows { Leavers::Stay } else { Leavers::Go };
        let gathered = worker_group::gather(service, names, width, &submission, &blocklist, leavers).await;
        let Ok(mut gathered) = gathered else {
            if accuser.is_some() {
                record.retry_status.note_cut_off(&service.fleet.me.name);
            }
            return step_down_alone(service, &entry, record).await;
        };
        if let Some(crashed_machine) = &record.suspicion.probation {
            probation::narrow(&service.fleet, &mut gathered, crashed_machine);
        }
        let worker_group = &gathered.worker_group;
        // Only once: if the other does not take the run, it is better coordinated from here than not at all.
        if let Some(successor) = gathered.successor.as_ref().filter(|_| !has_handed_over) {
            reservation.iter().for_each(|it| it.hand_on());
            (has_handed_over, reservation) = (true, None);
            step_down(service, &entry, record.clone(), None).await?;
            failures::hand_over(&service.fleet, &record, placement.clone(), successor).await;
            continue;
        }
        // A worker whose own links fail takes a healthy one for lost.
        if let Some(accuser) = accuser.as_ref().filter(|&name| gathered.absent.iter().any(|it| it.name == *name)) {
            record.retry_status.note_lost(accuser);
        }
        // No one has reported the loss of the last coordinator, or of any who failed with it.
        let is_takeover = retryable_failure.is_none() && record.coordinator.is_some();
        let lost = gathered.absent.iter().filter(|member| is_takeover && record.workers.contains(&member.name));
        let lost = Vec::from_iter(lost.cloned());

        let (name, address) = (service.fleet.me.name.clone(), service.fleet.me.address.clone());
        let mut claimed = record.clone();
        match retryable_failure {
            Some(RetryableFailure::PrunedColumn) => {
                claimed.all_rule_columns = true;
                claimed.replans.forget();
            }
            Some(RetryableFailure::UnbrokenTie) => {
                claimed.all_tie_breakers = true;
                claimed.replans.forget();
            }
            Some(RetryableFailure::UntrackedError) => {
                claimed.tracks_errors = true;
                claimed.replans.forget();
            }
            Some(RetryableFailure::FetchTooLarge) => {
                claimed.must_not_fetch = true;
                claimed.replans.forget();
            }
            Some(RetryableFailure::NoRoom(ref cause)) => claimed.replans.give_up(epoch, record.saved_version(), cause),
            Some(RetryableFailure::Missing(file)) => (claimed.missing, claimed.replayed) = (Some(file), None),
            Some(RetryableFailure::Local(ref cause)) if steps > 1 => {
                claimed.retry_status.cause = Some(cause.as_str().into())
            }
            Some(RetryableFailure::OtherPlan) if steps > 1 => {
                claimed.retry_status.cause =
                    Some("a worker has made another plan than the coordinator: is it of another release?".into());
            }
            Some(RetryableFailure::DamagedSpill) if steps > 1 => {
                claimed.retry_status.cause = Some("a worker cannot read back the rows that it has spilled".into());
            }
            _ => {}
        }
        claimed.claim(
            Coordinator { name, address, fence: service.fleet.host.runtime.random() },
            worker_group::names(worker_group),
        );
        let time_left = demand.on(Capacity::of(worker_group)).time;
        claimed.expected_end_ms = demand.work.end_ms(service.fleet.host.now_ms(), time_left);
        let lack_of_disks = stalled_disks::first_look(&service.fleet, worker_group).await;
        if lack_of_disks.is_some() {
            claimed.report(Phase::Paused, lack_of_disks.clone());
        }
        sharding::regroup(service, &mut claimed, &submission, (worker_group, target.as_ref().map(|it| &it.layout)));
        let Some(entry) = service.registry.swap(&entry, claimed).await? else { continue };
        // Only now, as a worker that is itself cut off finds all others absent, and never gets this far.
        failures::report(&service.fleet, lost);
        let admitted = worker_group::names(worker_group);
        let kept = reservation
            .get_or_insert_with(|| Arc::new(Reservation::keep(&service.fleet, &record, &demand, admitted.clone())));
        let lease = Lease::new(service.clone(), entry, kept.clone());
        (epoch, placement) = (lease.epoch, None);
        course.note_claim();
        *lease.replayed.lock() = replayed;
        *lease.refresher.lock() = refresher.take();
        *lease.must_save.lock() = must_save;
        kept.begin(epoch, admitted);
        tracing::info!(
            run = id,
            epoch,
            workers = worker_group.len(),
            saved = record.saved_version(),
            "an epoch begins"
        );

        let (crash_scope, began) = (CrashScope::of_epoch(&record, &crashes), Instant::now());
        let coordinating = epoch::run(&lease, &submission, &gathered, &blocklist, &course, crash_scope, lack_of_disks);
        let Outcome::RetryableFailure(reporter, cause) = attribute_future(record.tag(), Box::pin(coordinating)).await
        else {
            service.readings.archive(id);
            return Ok(());
        };
        tracing::warn!(run = id, epoch, reporter = worker_group[reporter].name, ?cause, "the epoch ends early");
        let mut full_disks = Vec::new();
        let cause = match probation::excuse(&lease, cause).await {
            // Other workers have been tried, so many disks are full, or it is the run that fills them.
            RetryableFailure::CannotSpill(cause)
                if !lease.record().retry_status.is_worth_replacing(&worker_group[reporter].name) =>
            {
                full_disks = lease.record().retry_status.unable;
                full_disks.push(worker_group[reporter].name.clone());
                RetryableFailure::NoRoom(cause)
            }
            cause => cause,
        };
        if matches!(cause, RetryableFailure::NoRoom(_)) {
            crowd.note(&lease, &worker_group[reporter]).await;
            service.executors.wait_for_memory().await;
        }
        let comparing = fallback::try_plainer_plan(&lease, &submission, worker_group, cause);
        let Ok(cause) = lease.renewed_during(comparing).await else {
            service.readings.archive(id);
            return Ok(());
        };
        if let RetryableFailure::NoRoom(cause) = &cause
            && lease.record().replans.revision().is_none()
        {
            pauses::lack_room(&lease, &submission, worker_group, cause, full_disks, crowd).await;
            return Ok(());
        }
        if let RetryableFailure::Halted(text) | RetryableFailure::OtherRelease(text) = &cause {
            let code = if record.is_of_other_edition() { Code::OtherRelease } else { Code::Halted };
            pauses::halt(&lease, code, text).await;
            return Ok(());
        }
        // An old batch is likely to be gone for good, and it is a copy that the run should wait for.
        if let RetryableFailure::Unreadable(cause) = &cause
            && lease.record().missing.is_some()
            && lease.record().retry_status.lacks_input
        {
            let _ = lease.write(|record| record.give_up_replay(Condition::Input, cause)).await;
            return Ok(());
        }
        if standstill::is_turn_over(&lease, &cause, began.elapsed()).await {
            // A replay that has got nowhere waits in no queue. It only lets go of its memory for a moment, in which the others are admitted.
            reservation = None;
            if lease.record().missing.is_none() || lease.record().replayed.is_some() {
                standstill::end_turn(&lease, &worker_group[reporter], &cause).await;
                consider(service, id);
                return Ok(());
            }
        }
        if let RetryableFailure::Unreadable(cause) | RetryableFailure::CannotSpill(cause) = &cause
            && unreadable::note(&lease, worker_group, &worker_group[reporter], cause).await.is_break()
        {
            return Ok(());
        }
        blocklist.other_plans.add_earlier(service, &cause).await;
        blocklist.note(&service.fleet, worker_group, reporter, &cause);
        failures::diagnose(&service.fleet, worker_group, &cause).await;
        worker_group::look_for_partial_partitions(&service.fleet, worker_group, reporter, &cause).await;
        accuser =
            matches!(cause, RetryableFailure::Lost { is_dead: false, .. }).then(|| worker_group[reporter].name.clone());
        // Waiting does not make the next death less likely.
        let most_steps =
            if matches!(cause, RetryableFailure::Lost { is_dead: true, .. }) { 1 } else { MAX_BACKOFF_STEPS };
        retryable_failure = Some(cause);
        replayed = lease.replayed.lock().take();
        refresher = lease.refresher.lock().take();
        must_save = *lease.must_save.lock();
        let has_saved = replayed.is_some() || lease.record().saved_version() > record.saved_version();
        steps = if has_saved || course.target().is_some() { 0 } else { steps };
        sleep(BACKOFF_STEP * steps.min(most_steps)).await;
        steps = MAX_BACKOFF_STEPS.min(steps + 1);
    }
}

/// For a worker that reaches no other machine. The run is paused only if no other worker reaches one either. Otherwise it
/// is theirs, and this worker only gives up what it holds.
pub(crate) async fn step_down_alone(
    service: &CoordinatorService,
    entry: &Entry,
    mut record: RunRecord,
) -> Result<(), Unavailable> {
    let me = &service.fleet.me.name;
    if service.fleet.is_outage().await? {
        return step_down(service, entry, record, Some(one_machine())).await;
    } else if record.coordinator.as_ref().is_none_or(|coordinator| coordinator.name != *me) {
        return Ok(());
    }
    record.retry_status.note_cut_off(me);
    record.report(record.retry_status.phase(), record.retry_status.reason());
    step_down(service, entry, record, None).await
}

/// Leaves the run without a coordinator, paused if there is a reason. Every worker's reconciler tries again.
pub(crate) async fn step_down(
    service: &CoordinatorService,
    entry: &Entry,
    mut record: RunRecord,
    reason: Option<Reason>,
) -> Result<(), Unavailable> {
    let mut entry = entry.clone();
    loop {
        record.coordinator = None;
        if reason.is_some() {
            record.report(Phase::Paused, reason.clone());
        }
        if entry.record.as_ref() == Some(&record) || service.registry.swap(&entry, record.clone()).await?.is_some() {
            return Ok(());
        }
        // A reader's note must not cost the run a whole round, in which it says that it runs.
        let current = service.registry.get(&record.run.id).await?;
        let has_only_notes = |(now, old): &(RunRecord, &RunRecord)| {
            // A note that this worker leaves for itself counts as a renewal.
            let is_own = now.coordinator.as_ref().is_some_and(|it| it.name == service.fleet.me.name);
            (&now.run, &now.coordinator, now.orders) == (&old.run, &old.coordinator, old.orders)
                && now.sequence > old.sequence
                && (is_own || now.renewals() == old.renewals())
        };
        let noted = current.record.clone().zip(entry.record.as_ref()).filter(has_only_notes);
        let Some((noted, _)) = noted.filter(|_| reason.is_some()) else { return Ok(()) };
        (entry, record) = (current, RunRecord { retry_status: record.retry_status, ..noted });
    }
}
