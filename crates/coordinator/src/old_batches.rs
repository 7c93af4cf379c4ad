//! The batches that a replay reads.
//!
//! Machines have voted on each of them before, and the record's digest covers what won. So a replay cannot save the
//! wrong batch, and need not wait for a vote. It still tries one, as that finds the right copy if this worker's is stale.
//! Without one, each copy that is in reach is tried in turn, by a coordinator that has it.

use std::time::Duration;

use baton_connectors::InputError;
use baton_inputs::{Arrival, Asking, DataRoot, InputScope, holders_of_other_batches, pin_batches};
use baton_protocol::{Digest, Version, copies::Member, ledger::Ledger, pause::Condition, record::RunRecord};
use baton_submission::Submission;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    failures::find_successor,
    lease::{Deposed, Lease},
    loop_end::LoopEnd,
    streams::root_of,
};

/// A version from a disputed batch gets this long in the first round, beside twice the time that one has usually taken.
const FIRST_SLICE: Duration = Duration::from_secs(1);
/// Slices end after so many failed tries. A copy that has failed may be tried again, and the right one needs a try left.
const MOST_FAILED_TRIES: usize = 4;

type Pinned = Vec<Result<Arrival, InputError>>;

/// How one epoch has come by them.
#[derive(Default)]
pub(crate) struct OldBatches {
    first_unconfirmed: Mutex<Option<Unconfirmed>>,
}

/// A batch that was read as the coordinator sees it. If the replay fails, that copy may be to blame.
#[derive(Clone)]
pub(crate) struct Unconfirmed {
    /// It holds once the vote can be decided.
    pub vote: Condition,
    /// Why it could not be.
    pub obstacle: String,
    /// The coordinator's [copy](copy_here).
    pub copy: Digest,
}

impl OldBatches {
    /// Like [`pin_batches`], for the `streams` that have these positions among the `inputs`.
    pub async fn pin(
        &self,
        root: DataRoot<'_>,
        submission: &Submission,
        worker_group: &[Member],
        (inputs, streams): (&[usize], &[InputScope]),
        version: Version,
    ) -> Pinned {
        let as_seen_here = async || {
            let pinned = pin_batches(root, worker_group, streams, version, Asking::Never).await;
            pinned.iter().all(|batch| matches!(batch, Ok(Arrival::Pinned(_)))).then_some(pinned)
        };
        // Each further vote would wait for the same machines.
        if self.unconfirmed().is_some()
            && let Some(pinned) = as_seen_here().await
        {
            return pinned;
        }
        let voted = pin_batches(root, worker_group, streams, version, Asking::Once).await;
        // It does not wait for a vote: if this worker has no copy, another coordinates.
        let or_error = |(batch, stream): (_, &InputScope)| match batch {
            Ok(Arrival::Unconfirmed(reason)) => Err(InputError::unsettled(&stream.path, reason)),
            batch => batch,
        };
        let voted = Vec::from_iter(voted.into_iter().zip(streams).map(or_error));
        let undecided = inputs.iter().zip(&voted).find_map(|(&input, batch)| {
            let error = batch.as_ref().err().filter(|error| error.is_transient())?;
            Some((Condition::Vote { input, version }, error.summary()))
        });
        // No one votes on a bucket.
        let Some((vote, obstacle)) = undecided.filter(|_| !baton_connectors::is_bucket(root.name)) else {
            return voted;
        };
        let Some(pinned) = as_seen_here().await else { return voted };
        let copy = copy_here(root, submission).await;
        self.first_unconfirmed.lock().get_or_insert(Unconfirmed { vote, obstacle, copy });
        pinned
    }

    /// The first batch on which no vote could be decided, if there was one.
    pub fn unconfirmed(&self) -> Option<Unconfirmed> {
        self.first_unconfirmed.lock().clone()
    }
}

/// Whether the coordinator reads the batches without help. No other machine may have its copy, and an epoch cannot leave
/// them all out. It shares the work until one has failed to read, as they may all have the same storage.
pub(crate) fn are_read_alone(lease: &Lease, worker_group: &[Member]) -> bool {
    is_refused(lease) && !may_give_way(lease, worker_group)
}

/// Whether a further failure to read makes the coordinator give the run away. A copy that two others refuse is likely
/// to be the stale one, and may take very long to fail. It is done once, and before any copy has failed, so that a right
/// copy that only one machine has still gets its turn.
pub(crate) fn may_give_way(lease: &Lease, worker_group: &[Member]) -> bool {
    is_refused(lease) && {
        let (status, me) = (lease.record().retry_status, &lease.service.fleet.me);
        let is_third = |member: &Member| member.machine != me.machine && !status.unable.contains(&member.name);
        !status.gave_way && status.tried_copies.is_empty() && worker_group.iter().any(is_third)
    }
}

/// Returns once it has given a replay to a machine with other contents in the batch that it is stuck on. Only a replay's end
/// tells a stale copy from a slow one, so they take turns, which double from round to round.
pub(crate) async fn take_turns(lease: &Lease, loop_end: &LoopEnd, submission: &Submission) -> Result<(), Deposed> {
    let (fleet, record) = (&lease.service.fleet, lease.record());
    let usual_time = record.usage.time.div_f64((record.saved_version() - record.forked_at()).max(1) as f64);
    let slice = (FIRST_SLICE + 2 * usual_time).saturating_mul(1 << (record.fruitless_epochs() / 2).min(16));
    let streams = submission.inputs.iter().map(|input| input.scope.clone());
    let streams = Vec::from_iter(streams.filter(|scope| scope.path.contains("{iteration}")));
    let mut rivals = Vec::new();
    while rivals.is_empty() {
        let done = loop_end.ledger.peek(Ledger::complete_through);
        let is_stuck = timeout(slice, loop_end.ledger.until(|ledger| ledger.complete_through() > done)).await.is_err();
        // The first batch is the submission's, whoever coordinates.
        if is_stuck
            && (1..record.saved_version()).contains(&done)
            && lease.old_batches.unconfirmed().is_some()
            && record.retry_status.tried_copies.len() < MOST_FAILED_TRIES
        {
            rivals = holders_of_other_batches(root_of(&lease.service, &record, submission), &streams, done + 1).await;
        }
    }
    rivals.sort_by_cached_key(|_| fleet.host.runtime.random());
    let resign = |record: &mut RunRecord| {
        record
            .retry_status
            .note_unable(&fleet.me.name, "its copy of a batch takes long, so another machine's is tried");
        (record.retry_status.gave_way, record.coordinator) = (true, None);
    };
    lease.write(resign).await?;
    let (own_fleet, record) = (fleet.clone(), lease.record());
    // The epoch may end at any moment now.
    fleet.host.spawn(async move { find_successor(&own_fleet, &record, &rivals).await });
    Ok(())
}

fn is_refused(lease: &Lease) -> bool {
    lease.old_batches.unconfirmed().is_some() && !lease.record().retry_status.unable.is_empty()
}

/// Names this worker's copy of a run's streams. Workers that share their storage give the same name.
pub(crate) async fn copy_here(root: DataRoot<'_>, submission: &Submission) -> Digest {
    let paths = submission.inputs.iter().map(|input| input.scope.path.clone());
    let streams = Vec::from_iter(paths.filter(|path| path.contains("{iteration}")));
    root.with(move |root| {
        let folders = streams.iter().map(|path| baton_connectors::folder_id(root, path).unwrap_or_default());
        Digest::of_parts(folders.map(u128::to_le_bytes))
    })
    .await
}
