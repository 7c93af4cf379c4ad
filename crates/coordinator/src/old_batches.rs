//! The batches that a replay reads.
//!
//! Machines have voted on each of them before, and the record's digest covers what won. So a replay cannot save the
//! wrong batch, and need not wait for a vote. It still tries one, as that finds the right copy if this worker's is stale.

use baton_connectors::{File, InputError};
use baton_inputs::{Asking, DataRoot, InputScope, StoreTrust, pin_batches};
use baton_protocol::{Version, copies::Member, pause::Condition};
use parking_lot::Mutex;

type Pinned = Vec<Result<Option<Vec<File>>, InputError>>;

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
}

impl OldBatches {
    /// Like [`pin_batches`], for the `streams` that have these positions among the `inputs`.
    pub async fn pin(
        &self,
        root: DataRoot<'_>,
        worker_group: &[Member],
        (inputs, streams): (&[usize], &[InputScope]),
        trust: &StoreTrust,
        version: Version,
    ) -> Pinned {
        let as_seen_here = async || {
            let pinned = pin_batches(root, worker_group, streams, trust, version, Asking::Never).await;
            pinned.iter().all(|batch| matches!(batch, Ok(Some(_)))).then_some(pinned)
        };
        // Each further vote would wait for the same machines.
        if self.unconfirmed().is_some()
            && let Some(pinned) = as_seen_here().await
        {
            return pinned;
        }
        let voted = pin_batches(root, worker_group, streams, trust, version, Asking::Once).await;
        let undecided = inputs.iter().zip(&voted).find_map(|(&input, batch)| {
            let error = batch.as_ref().err().filter(|error| error.is_transient())?;
            Some(Unconfirmed { vote: Condition::Vote { input, version }, obstacle: error.summary() })
        });
        // No one votes on a bucket.
        let Some(undecided) = undecided.filter(|_| !baton_connectors::is_bucket(root.name)) else { return voted };
        let Some(pinned) = as_seen_here().await else { return voted };
        self.first_unconfirmed.lock().get_or_insert(undecided);
        pinned
    }

    /// The first batch on which no vote could be decided, if there was one.
    pub fn unconfirmed(&self) -> Option<Unconfirmed> {
        self.first_unconfirmed.lock().clone()
    }
}
