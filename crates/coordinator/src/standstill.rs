//! A run whose epochs keep failing gives its turn to the runs that wait. The scheduler asks only a run that works to yield.

use std::time::Duration;

use baton_connectors::READ_PATIENCE;
use baton_protocol::{copies::Member, record::RunRecord};
use baton_runtime::RetryableFailure;

use crate::lease::Lease;

/// Each turn has so many attempts, which is enough to get rid of a worker or two that are at fault.
const EPOCHS_PER_TURN: u64 = 3;

/// Whether the turn is over, now that an epoch has ended for this `cause` after it has `lasted` so long.
pub(crate) async fn is_turn_over(lease: &Lease, cause: &RetryableFailure, lasted: Duration) -> bool {
    use RetryableFailure::{DamagedSpill, Local, Unreadable};
    // Any other cause is gone in the next epoch, or pauses the run.
    let may_last = matches!(cause, Unreadable(_) | Local(_) | DamagedSpill);
    let epochs = lease.record().fruitless_epochs();
    may_last
        && epochs > 0
        && (epochs.is_multiple_of(EPOCHS_PER_TURN) || lasted >= READ_PATIENCE)
        && !baton_scheduler::places(&lease.service.fleet, None).await.is_empty()
}

/// Sends the run back to the queue.
pub(crate) async fn end_turn(lease: &Lease, reporter: &Member, cause: &RetryableFailure) {
    let change = |record: &mut RunRecord| {
        if let RetryableFailure::Unreadable(cause) = cause {
            record.retry_status.note_unable(&reporter.name, cause);
        }
        record.go_back_to_queue();
    };
    if lease.write(change).await.is_ok() {
        tracing::info!(run = lease.run.id, "the run gets nowhere, and goes back to the queue");
    }
}
