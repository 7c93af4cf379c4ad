//! Leading a run: one epoch after another, until it ends or another worker takes over.
//!
//! Any worker may try to lead any run at any time. The timeouts here only decide who tries: what is saved depends on
//! the fence in the run's record alone.

mod crew;
mod epoch;
mod failures;
pub(crate) mod full_disks;
mod leftovers;
mod loop_end;
mod offer;
mod pace;
mod preparation;
mod probation;
mod replan;
mod replay;
pub(crate) mod roll_call;
mod saver;
mod scale_out;
pub(crate) mod sharding;
mod streams;
mod takeover;
mod tenure;
mod unreadable;

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_host::crash::attribute_future;
use baton_protocol::{
    Epoch,
    admission::Team,
    bounds::MAX_RUN_WORKERS,
    crashes::CrashLog,
    record::{Lead, RunRecord},
    view::Phase,
};
use futures::future::try_join;
use tokio::time::sleep;

use self::{crew::Strikes, epoch::Outcome, scale_out::PreparationTime, tenure::Tenure};
pub(crate) use self::{
    loop_end::LoopEnd,
    offer::Offer,
    takeover::{Duties, accept, begin, consider},
};
use crate::{
    admission::Seat,
    cluster::Entry,
    message::Setback,
    node::Node,
    quarantine::{self, Custody},
};

/// The first epoch after a setback begins at once. Each further one that saves nothing waits this much longer.
const BACKOFF_STEP: Duration = Duration::from_millis(100);
const MAX_BACKOFF_STEPS: u32 = 10;

/// Leads the run, which was found without a lead in `epoch`. A `fresh` entry need not be read again.
async fn lead(node: &Arc<Node>, id: &str, mut epoch: Epoch, mut fresh: Option<Entry>) -> Result<(), Unavailable> {
    let mut strikes = Strikes::default();
    let mut setback = None;
    let mut steps = 0;
    let mut awaited_epoch = None;
    let (mut seat, mut team) = (None, None);
    let (preparation, mut has_handed_over) = (PreparationTime::default(), false);
    loop {
        let (entry, crashes) = match fresh.take() {
            Some(entry) => (entry, CrashLog::default()),
            None => try_join(node.registry.get(id), quarantine::crash_log(node)).await?,
        };
        let Some(mut record) = entry.record.clone().filter(|record| record.epoch == epoch && record.wants_lead())
        else {
            return Ok(());
        };
        let blamed = match setback {
            Some(Setback::Lost { worker, .. }) => record.workers.get(worker),
            None => record.lead.as_ref().map(|lead| &lead.name),
            _ => None,
        };
        if let Some(worker) = blamed {
            record.trouble.note_lost(worker);
        }
        if record.review_crashes(&crashes) && !record.wants_lead() {
            if node.registry.swap(&entry, record).await?.is_none() {
                continue;
            }
            return Ok(());
        }
        if record.suspicion.probation.is_some() && awaited_epoch.replace(epoch) != Some(epoch) {
            probation::await_last_epoch(node, &record, &crashes).await;
            continue;
        }
        if setback.is_none() {
            record.trouble.unable.iter().for_each(|name| strikes.shun(name));
        }
        if record.is_too_large_for(&node.fleet.known()) {
            if full_disks::try_again(node, &entry, record).await? {
                continue;
            }
            return Ok(());
        } else if node.fleet.is_draining() || strikes.should_resign(&node.config.name) {
            return step_down(node, &entry, record, None).await;
        }
        if let Some(reason) = replay::reason_to_wait(node, &record).await {
            return step_down(node, &entry, record, Some(reason)).await;
        }
        let submission = match node.submissions.load(&record).await {
            Ok(submission) => submission,
            Err(reason) => return step_down(node, &entry, record, Some(reason)).await,
        };
        if seat.is_none() && team.is_none() && record.needs_admission() {
            let offered = node.duties.take_offer(id, epoch);
            team =
                if offered.is_some() { offered } else { offer::await_turn(node, &record, &submission.demand).await? };
            let Some(team) = &team else { return Ok(()) };
            seat = Some(Arc::new(Seat::keep(node, &record, &submission.demand, team.clone())));
        }
        let (names, lean_width) = match &team {
            Some(Team { workers, is_lean }) => (workers, is_lean.then_some(workers.len())),
            None => (&record.workers, record.lean_width),
        };
        let wanted = lean_width.unwrap_or(submission.demand.workers).min(MAX_RUN_WORKERS);
        let _forbearance = node.fleet.leniency.bear_with(wanted.min(node.fleet.known().len()));
        let mut gathered = match crew::gather(node, names, wanted, &submission, &strikes).await {
            Ok(gathered) => gathered,
            Err(reason) => return step_down(node, &entry, record, Some(reason)).await,
        };
        if let Some(crashed_machine) = &record.suspicion.probation {
            probation::narrow(node, &mut gathered, crashed_machine);
        }
        let crew = &gathered.crew;
        // Only once: if the other does not take the run, it is better led from here than not at all.
        if let Some(successor) = gathered.successor.as_ref().filter(|_| !has_handed_over) {
            (has_handed_over, seat) = (true, None);
            step_down(node, &entry, record.clone(), None).await?;
            failures::hand_over(node, &record, team.clone(), successor).await;
            continue;
        }
        // No one has reported the loss of the last lead, or of any who failed with it.
        let is_takeover = setback.is_none() && record.lead.is_some();
        let lost = gathered.absent.iter().filter(|member| is_takeover && record.workers.contains(&member.name));
        let lost = Vec::from_iter(lost.cloned());

        let (name, address) = (node.config.name.clone(), node.config.address.clone());
        let mut claimed = record.clone();
        match setback {
            Some(Setback::PrunedColumn) => {
                claimed.all_rule_columns = true;
                claimed.replans.forget();
            }
            Some(Setback::UntrackedError) => {
                claimed.tracks_errors = true;
                claimed.replans.forget();
            }
            Some(Setback::NoRoom(ref cause)) => claimed.replans.give_up(epoch, record.saved_version(), cause),
            Some(Setback::Missing(file)) => claimed.missing = Some(file),
            Some(Setback::Local(ref cause)) if steps > 1 => claimed.trouble.cause = Some(cause.as_str().into()),
            Some(Setback::DamagedSpill) if steps > 1 => {
                claimed.trouble.cause = Some("a worker cannot read back the rows that it has spilled".into());
            }
            _ => {}
        }
        claimed.claim(Lead { name, address, fence: node.host.runtime.random() }, crew::names(crew));
        claimed.lean_width = lean_width;
        if !claimed.layout.suits(&claimed.workers) {
            claimed.layout = sharding::layout(node, submission.rows, submission.footprint_bytes, crew);
            claimed.replans.forget();
        }
        let Some(entry) = node.registry.swap(&entry, claimed).await? else { continue };
        // Only now, as a worker that is itself cut off finds all others absent, and never gets this far.
        failures::report(node, lost);
        let seated = Team { workers: crew::names(crew), is_lean: lean_width.is_some() };
        let seat = seat.get_or_insert_with(|| Arc::new(Seat::keep(node, &record, &submission.demand, seated.clone())));
        let tenure = Tenure::new(node.clone(), entry, seat.clone());
        (epoch, team) = (tenure.epoch, None);
        seat.begin(epoch, seated);
        tracing::info!(run = id, epoch, workers = crew.len(), saved = record.saved_version(), "an epoch begins");

        let custody = Custody::of_epoch(&record, &crashes);
        let leading = epoch::run(&tenure, &submission, &gathered, &strikes, &preparation, custody);
        let Outcome::Setback(reporter, cause) = attribute_future(record.tag(), leading).await else {
            crate::meter::archive(node, id);
            return Ok(());
        };
        tracing::warn!(run = id, epoch, reporter = crew[reporter].name, ?cause, "the epoch ends early");
        let mut full_disks = Vec::new();
        let cause = match probation::excuse(&tenure, cause).await {
            // Other workers have been tried, so many disks are full, or it is the run that fills them.
            Setback::CannotSpill(cause) if !tenure.record().trouble.is_worth_replacing(&crew[reporter].name) => {
                full_disks = tenure.record().trouble.unable;
                full_disks.push(crew[reporter].name.clone());
                Setback::NoRoom(cause)
            }
            cause => cause,
        };
        if let Setback::NoRoom(cause) = &cause
            && !record.is_stopped()
            && tenure.record().replans.revision().is_none()
        {
            let _ = tenure.write(|record| record.outgrow(&node.fleet.known(), cause, &full_disks)).await;
            return Ok(());
        }
        if let Setback::Halted(cause) = &cause
            && !record.is_stopped()
        {
            let _ = tenure.write(|record| record.halt(cause)).await;
            return Ok(());
        }
        if let Setback::Unreadable(cause) | Setback::CannotSpill(cause) = &cause
            && unreadable::note(&tenure, crew, &crew[reporter], cause).await.is_break()
        {
            return Ok(());
        }
        strikes.note(node, crew, reporter, &cause);
        failures::diagnose(node, crew, &cause).await;
        crew::look_for_rifts(node, crew, reporter, &cause).await;
        setback = Some(cause);
        let has_saved = tenure.record().saved_version() > record.saved_version();
        steps = if has_saved { 0 } else { steps };
        sleep(BACKOFF_STEP * steps).await;
        steps = MAX_BACKOFF_STEPS.min(steps + 1);
    }
}

/// Leaves the run without a lead, paused if there is a reason. Every worker's patrol tries again.
async fn step_down(
    node: &Node,
    entry: &Entry,
    mut record: RunRecord,
    reason: Option<String>,
) -> Result<(), Unavailable> {
    record.lead = None;
    if reason.is_some() {
        record.report(Phase::Paused, reason);
    }
    if entry.record.as_ref() != Some(&record) {
        node.registry.swap(entry, record).await?;
    }
    Ok(())
}
