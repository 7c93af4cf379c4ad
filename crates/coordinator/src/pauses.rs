//! Pauses a run with a [condition](baton_protocol::pause), and lets it go on once that holds.
//!
//! No one coordinates such a run. Every worker's reconciler has the condition checked now and then.

use std::time::Duration;

use baton_catalog::Unavailable;
use baton_cluster::Entry;
use baton_inputs::Asking;
use baton_protocol::{
    Version,
    bounds::MAX_RUN_WORKERS,
    copies::Member,
    pause::{Condition, Shortfall, lost_versions},
    reasons::{Code, Reason},
    record::RunRecord,
    replans::Lack,
    view::Phase,
};
use baton_runtime::{Reply, Request};
use baton_submission::Submission;
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use crate::{
    CoordinatorService, consider,
    coordinate::{step_down, step_down_alone},
    lease::Lease,
    old_batches::{Unconfirmed, copy_here},
    replay::checkpoint_of,
    streams,
    worker_group::Leavers,
    worker_group::{self, Blocklist, one_machine},
};

/// More room may still be too little, and a run that fills the disks itself finds room as soon as it has paused. So each
/// further attempt that saves nothing waits twice as long.
const FIRST_WAIT: Duration = Duration::from_secs(5);
/// The wait is then about a day.
const MOST_DOUBLINGS: u32 = 14;
const ASKING_TIMEOUT: Duration = Duration::from_secs(10);

/// Whether other runs were in the way of any plan that has lacked room. That a [plainer one](crate::fallback) does not fit
/// alone says nothing of an earlier one.
#[derive(Default)]
pub(crate) struct Crowd {
    /// See [`Shortfall::crowded`].
    crowded: Option<(String, u64)>,
    has_asked: bool,
}

impl Crowd {
    /// Notes an epoch in which `reporter` had too little room.
    pub async fn note(&mut self, lease: &Lease, reporter: &Member) {
        let record = lease.record();
        // A fallback for lack of time says nothing of room, however long ago it began.
        let fell_for_room = matches!(record.replans.lack_after(Lack::Room("".into()), 0), Lack::Room(_));
        let has_missed_a_plan = !self.has_asked && record.replans.fallback().is_some() && fell_for_room;
        let held = match ask(&lease.service, reporter, Request::HeldByOthers { tag: record.tag() }).await {
            Some(Reply::Bytes(held)) if held > 0 || !has_missed_a_plan => held,
            // Who cannot say that the run was alone must not keep it paused.
            _ => u64::MAX,
        };
        self.has_asked = true;
        if held > 0 {
            self.crowded = Some((reporter.name.clone(), held));
        }
    }
}

/// Ends an epoch that had too little room.
pub(crate) async fn lack_room(
    lease: &Lease,
    submission: &Submission,
    worker_group: &[Member],
    cause: &str,
    full_disks: Vec<String>,
    Crowd { crowded, .. }: Crowd,
) {
    let (service, record) = (&lease.service, lease.record());
    let was_misjudged = record.needed_bytes.is_none() && crowded.is_some();
    let shortfall = Shortfall {
        table_bytes: worker_group.iter().map(|member| member.table_bytes).sum(),
        wanted_workers: submission.demand.workers.min(MAX_RUN_WORKERS),
        full_disks,
        crowded,
    };
    // Such a lack ends by itself, at the latest when the machines that the vote needs are back.
    let is_passing = worker_group.len() < shortfall.wanted_workers
        || !shortfall.full_disks.is_empty()
        || shortfall.crowded.is_some();
    let unconfirmed = lease.old_batches.unconfirmed();
    let change = |record: &mut RunRecord| {
        if was_misjudged {
            // The scheduler lets it take turns with the other runs, so it does not wait for one that never ends.
            record.needed_bytes = Some(shortfall.table_bytes);
            record.go_back_to_queue();
        } else if record.missing.is_some() {
            let (room, error) = (Condition::Room(shortfall.clone()), format!("too little room: {cause}"));
            match &unconfirmed {
                Some(Unconfirmed { obstacle, copy, .. }) if is_passing => {
                    record.retry_status.note_tried(*copy);
                    record.give_up_replay(room, &format!("{obstacle}; with one machine's copy: {error}"));
                }
                Some(_) => give_up_replay(record, room, &error, unconfirmed.as_ref()),
                None => {
                    // No copy is to blame, so none is to be offered.
                    record.retry_status.tried_copies.clear();
                    record.give_up_replay(room, &error);
                }
            }
        } else {
            record.pause_until(Condition::Room(shortfall.clone()), shortfall.describe(cause));
        }
    };
    if lease.write(change).await.is_ok() && was_misjudged {
        consider(service, &record.run.id);
    }
}

/// Ends an epoch whose evaluation has crashed or has taken too long.
pub(crate) async fn halt(lease: &Lease, code: Code, cause: &str) {
    let unconfirmed = lease.old_batches.unconfirmed();
    let change = |record: &mut RunRecord| match record.missing {
        Some(_) => give_up_replay(record, Condition::Halted, &format!("halted: {cause}"), unconfirmed.as_ref()),
        None => record
            .pause_until(Condition::Halted, Reason::new(code, format!("halted: {cause}. `baton resume` tries again"))),
    };
    let _ = lease.write(change).await;
}

/// An `unconfirmed` batch may be a stale copy, and the `error` may be that copy's alone. So it is then the
/// vote that the replay waits for, and not the `condition`.
fn give_up_replay(record: &mut RunRecord, condition: Condition, error: &str, unconfirmed: Option<&Unconfirmed>) {
    match unconfirmed {
        Some(Unconfirmed { vote, obstacle, copy }) => {
            record.retry_status.note_tried(*copy);
            record.give_up_replay(vote.clone(), &format!("{obstacle}; with one machine's copy: {error}"));
        }
        None => record.give_up_replay(condition, error),
    }
}

/// Lifts the pause if its condition holds, and has held since `holds_since` for as long as it must. Gives whether the record
/// should be read again.
pub(crate) async fn review(
    service: &CoordinatorService,
    entry: &Entry,
    mut record: RunRecord,
    condition: &Condition,
    holds_since: &mut Option<Instant>,
) -> Result<bool, Unavailable> {
    let mut has_copy = false;
    if let Some(error) = record.replay_error.clone() {
        // A copy may have come back on a worker that is new to this one.
        let _ = service.fleet.refresh().await;
        match checkpoint_of(&service.store, &record).await {
            Ok(_) => has_copy = true,
            Err(missing) => record.report(Phase::Paused, Some(lost_versions(Some(missing.to_string()), &error))),
        }
    }
    let lacks_room = matches!(condition, Condition::Room(_));
    if !has_copy && lacks_room && offer_leaner_copy(service, &mut record).await {
        // The list of copies bounds such tries, so they do not lengthen the wait for room.
        record.pause = None;
    } else if !has_copy {
        let holds = holds(service, &mut record, condition).await;
        let wait = FIRST_WAIT * (1 << record.retry_status.fruitless_pauses.min(MOST_DOUBLINGS));
        if !holds || (condition.backs_off() && holds_since.get_or_insert_with(Instant::now).elapsed() < wait) {
            let (id, sequence) = (record.run.id.clone(), record.sequence);
            step_down(service, entry, record, None).await?;
            if holds {
                // A copy or an order may come at any time.
                let _ = timeout(FIRST_WAIT, service.registry.seen.watch(&id, sequence)).await;
            }
            return Ok(holds);
        }
        if lacks_room {
            // A right copy may have lacked only that.
            record.retry_status.tried_copies.clear();
        }
    }
    *holds_since = None;
    let is_alone = !worker_group::reaches_second_machine(&service.fleet).await;
    if has_copy && is_alone {
        // Other machines may be up, and would only replay in vain again, as they cannot reach this copy.
        return step_down_alone(service, entry, record).await.map(|()| false);
    }
    record.lift_pause();
    if is_alone && service.fleet.is_outage().await? {
        record.report(Phase::Paused, Some(one_machine()));
    }
    service.registry.swap(entry, record).await.map(|_| true)
}

async fn holds(service: &CoordinatorService, record: &mut RunRecord, condition: &Condition) -> bool {
    match (condition, service.submission_at(record, record.reached_version() + 1).await) {
        (Condition::Halted | Condition::Copy | Condition::Answer, _) | (_, Err(_)) => false,
        (Condition::Input, _) => true,
        (Condition::Room(shortfall), Ok(submission)) => has_more_room(service, record, &submission, shortfall).await,
        (&Condition::Batch { input, version }, Ok(submission)) => {
            // A replay needs no vote.
            let asking = if version <= record.saved_version() { Asking::Never } else { Asking::OnceSeenHere };
            streams::has_arrived(service, record, &submission, input, version, asking).await
        }
        (&Condition::Vote { input, version }, Ok(submission)) => {
            let is_replay = version <= record.saved_version();
            streams::has_arrived(service, record, &submission, input, version, Asking::Once).await
                || (is_replay && offer_own_copy(service, record, &submission, input, version).await)
        }
    }
}

/// Whether this worker has the batch in a copy that no replay has tried. It then ends the pause, and so is the first to
/// try to coordinate.
async fn offer_own_copy(
    service: &CoordinatorService,
    record: &mut RunRecord,
    submission: &Submission,
    input: usize,
    version: Version,
) -> bool {
    let copy = copy_here(streams::root_of(service, record, submission), submission).await;
    let is_new = !service.fleet.is_draining()
        && record.retry_status.is_worth_trying(copy)
        && streams::has_arrived(service, record, submission, input, version, Asking::Never).await;
    if is_new {
        // It could not read the copy that has failed, and would give the run back to a worker that can.
        service.inputs.forget_outage(&submission.definition.outage_scope());
    }
    is_new
}

/// The same, for a replay that waits for room, if it may be a stale copy that needs so much.
async fn offer_leaner_copy(service: &CoordinatorService, record: &mut RunRecord) -> bool {
    if record.replay_error.is_none() || record.retry_status.tried_copies.is_empty() {
        return false;
    }
    let Ok(submission) = service.submission_at(record, record.reached_version() + 1).await else { return false };
    let stream = submission.inputs.iter().position(|input| input.scope.path.contains("{iteration}"));
    let (Some(input), version) = (stream, record.saved_version()) else { return false };
    offer_own_copy(service, record, &submission, input, version).await
}

/// A worker that was full or crowded, and no longer answers, is no reason to wait: another would take its place.
async fn has_more_room(
    service: &CoordinatorService,
    record: &RunRecord,
    submission: &Submission,
    shortfall: &Shortfall,
) -> bool {
    let members = service.fleet.known();
    let ask_by_name = async |name: &String, request| {
        ask(service, members.iter().find(|member| member.name == *name && !member.draining)?, request).await
    };
    let asked = Vec::from_iter(shortfall.full_disks.iter().map(|name| ask_by_name(name, Request::CanSpill)));
    if join_all(asked).await.iter().any(|reply| !matches!(reply, Some(Reply::No))) {
        return true;
    }
    if let Some((name, held)) = &shortfall.crowded {
        let reply = ask_by_name(name, Request::HeldByOthers { tag: record.tag() }).await;
        if !matches!(reply, Some(Reply::Bytes(now)) if now > held / 2) {
            return true;
        }
    }
    let mut blocklist = Blocklist::default();
    shortfall.full_disks.iter().for_each(|name| blocklist.block(name));
    let width = worker_group::Width::exactly(shortfall.wanted_workers);
    let gathered = worker_group::gather(service, &record.workers, width, submission, &blocklist, Leavers::Go);
    let Ok(gathered) = gathered.await else { return false };
    // This worker is in any group that it gathers, and may only have taken the place of a smaller one.
    shortfall.is_relieved_by(&gathered.worker_group) && shortfall.may_be_relieved_by(&members, &record.workers)
}

async fn ask(service: &CoordinatorService, member: &Member, request: Request) -> Option<Reply> {
    timeout(ASKING_TIMEOUT, service.fleet.call(member, &request)).await.ok()?.ok()
}
