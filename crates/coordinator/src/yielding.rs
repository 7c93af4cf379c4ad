//! What an epoch waits for, and how it gives up its run's place when the scheduler asks.

use baton_protocol::{
    Version,
    admission::Awaited,
    reasons::{Code, Reason},
    record::RunRecord,
};
use tokio::time::sleep;

use crate::{
    consider,
    lease::{Lease, RENEWAL_GAP},
    loop_end::LoopEnd,
    streams::AbsentBatch,
};

/// See [`Awaited`].
pub(crate) enum Wait {
    Processor,
    Store,
    /// The run has nothing else to do.
    Batch(AbsentBatch),
    /// The iteration is saved.
    Client(Version),
    Mending,
}

impl Wait {
    pub fn of(lease: &Lease, loop_end: &LoopEnd) -> Self {
        let (record, absent) = (lease.record(), loop_end.batches.absent.lock().clone());
        let lacks_files = loop_end.unrefreshed.lock().is_some()
            || loop_end.turns.obstacle().is_some()
            || (!loop_end.has_begun() && !loop_end.obstructed().is_empty());
        let saved_in = record.replayed.or(record.saved).map_or(0, |saved| saved.head.epoch);
        let earlier_epochs = lease.epoch.saturating_sub(saved_in + 1);
        if let Some(batch) = absent.filter(|batch| batch.version == record.reached_version() + 1) {
            Self::Batch(batch)
        } else if let Some(iteration) = loop_end.turns.awaited().filter(|&it| it == record.saved_version()) {
            Self::Client(iteration)
        } else if lacks_files {
            Self::Mending
        } else if loop_end.hindrances.lock().lacks_input(record.reached_version(), earlier_epochs) {
            Self::Store
        } else {
            Self::Processor
        }
    }

    pub fn batch(self) -> Option<AbsentBatch> {
        if let Self::Batch(batch) = self { Some(batch) } else { None }
    }

    fn awaited(&self) -> Awaited {
        match self {
            Self::Processor => Awaited::Processor,
            Self::Store => Awaited::Store,
            Self::Batch(_) => Awaited::Batch,
            Self::Client(_) => Awaited::Client,
            Self::Mending => Awaited::Mending,
        }
    }
}

/// Tells the scheduler what the epoch waits for, and returns once it has given up its place. It does that only if it has been of
/// some use or can be of none, or has only just left the queue. A run that waits for its stream or its client stays away until that has come.
pub(crate) async fn take_turns(lease: &Lease, loop_end: &LoopEnd) {
    let progress = |record: &RunRecord| (record.saved_version(), record.replayed);
    let (reservation, before) = (&lease.reservation, progress(&lease.record()));
    let mut noted = before;
    loop {
        sleep(RENEWAL_GAP).await;
        let (wait, record) = (Wait::of(lease, loop_end), lease.record());
        let is_prepared = lease.service.executors.get(lease.fence).map(|it| it.is_prepared());
        // A client that answers at once is awaited at nearly every look.
        let has_moved = std::mem::replace(&mut noted, progress(&record)) != noted;
        reservation.note_awaited(if has_moved { Awaited::Processor } else { wait.awaited() });
        // Its turn begins, although it may save nothing for a day.
        if matches!((&wait, is_prepared), (Wait::Batch(_) | Wait::Client(_), Some(true)) | (Wait::Mending, _)) {
            reservation.note_prepared();
        }
        // A replay goes on from the checkpoint in its record. Its batches and answers have all come long ago.
        let may_yield = record.missing.is_none()
            || (record.replayed.is_some() && !matches!(wait, Wait::Batch(_) | Wait::Client(_)));
        if !(reservation.outlook().must_yield && may_yield) {
            continue;
        }
        let has_just_begun = reservation.is_new() && is_prepared == Some(false);
        match wait {
            Wait::Processor if !has_just_begun && progress(&record) == before => continue,
            Wait::Batch(batch) => {
                let awaited = if batch.is_of_topic { "the next batch of" } else { "_SUCCESS in" };
                let reason = format!("waiting for {awaited} {}; other runs have its memory meanwhile", batch.folder);
                let reason =
                    batch.unconfirmed.clone().map_or(Reason::new(Code::AwaitingBatch, reason), |(_, reason)| reason);
                let _ = lease.write(|record| record.pause_until(batch.arrival(), reason.clone())).await;
                return;
            }
            Wait::Client(iteration) => _ = lease.write(|record| record.pause_for_answer(iteration)).await,
            Wait::Processor | Wait::Store | Wait::Mending => {
                if lease.write(RunRecord::go_back_to_queue).await.is_ok() {
                    tracing::info!(run = record.run.id, "the run has had its turn, and goes back to the queue");
                }
            }
        }
        return consider(&lease.service, &record.run.id);
    }
}
