//! What a coordinator does about a worker that cannot read an input, perhaps because it alone is cut off from the
//! store. One that cannot spill is treated in the same way.
//!
//! The worker's name goes into the record, as it may be the coordinator itself, and the next coordinator must know whom
//! to leave out.

use std::{convert::Infallible, ops::ControlFlow, time::Duration};

use baton_cluster::Fleet;
use baton_connectors::InputError;
use baton_protocol::{
    copies::Member,
    pause::Condition,
    reasons::{Code, Reason},
    record::RunRecord,
};
use tokio::time::sleep;

use crate::{failures, lease::Lease, old_batches};

/// If no worker can read, the run would otherwise go from coordinator to coordinator as fast as the store can refuse.
const RESIGNING_GAP: Duration = Duration::from_millis(500);
/// A worker that has failed to read coordinates anyway, if no other has begun to in this time.
const OTHERS_HEAD_START: Duration = Duration::from_secs(2);

/// An epoch that has lasted this long has found the input that no worker saw before. It would have ended otherwise.
pub(crate) const INPUT_FOUND_AFTER: Duration = Duration::from_secs(15);

/// Notes whether the read that is about to end the epoch was of something that no worker can see. While that is so, the
/// run is paused. It is still tried again and again, as that is how it learns that a mount is back.
pub(crate) async fn note_lack(lease: &Lease, lacks_input: bool) {
    if lease.record().retry_status.lacks_input != lacks_input {
        let _ = lease.write(|record| record.retry_status.lacks_input = lacks_input).await;
    }
}

/// Pauses a run with a stream whose fixed `input` has changed, and which has no copy of that in reach. To fail it would
/// throw its carried tables away. The loss of the lease ends the epoch.
pub(crate) async fn await_original(lease: &Lease, input: &str, error: &InputError) -> Infallible {
    let error = format!("input `{input}`: {}", error.summary());
    let advice = "The run has no copy of it in reach. Put the files back as they were, and it goes on by itself, or at once \
                  after `baton resume`";
    let pause = |record: &mut RunRecord| match record.missing {
        Some(_) => record.give_up_replay(Condition::Input, &error),
        None => record.pause_until(Condition::Input, Reason::new(Code::InputMissing, format!("{error}. {advice}"))),
    };
    let _ = lease.write(pause).await;
    std::future::pending().await
}

/// Breaks if this worker coordinates no longer.
pub(crate) async fn note(lease: &Lease, worker_group: &[Member], unable: &Member, cause: &str) -> ControlFlow<()> {
    let service = &lease.service;
    let gives_way = old_batches::may_give_way(lease, worker_group);
    let resigns = gives_way || unable.name == service.fleet.me.name;
    if resigns {
        sleep(RESIGNING_GAP).await;
    }
    let change = |record: &mut RunRecord| {
        record.retry_status.note_unable(&unable.name, cause);
        if gives_way {
            // The others go first.
            record.retry_status.unable = vec![service.fleet.me.name.clone()];
            record.retry_status.gave_way = true;
        }
        record.report(record.retry_status.phase(), record.retry_status.reason());
        record.coordinator.take_if(|_| resigns);
    };
    if lease.write(change).await.is_err() {
        return ControlFlow::Break(());
    } else if !resigns {
        return ControlFlow::Continue(());
    }
    failures::find_successor(&service.fleet, &lease.record(), worker_group).await;
    ControlFlow::Break(())
}

/// Called before this worker takes up a run that has no coordinator.
pub(crate) async fn let_others_go_first(fleet: &Fleet, record: &RunRecord) {
    if record.retry_status.unable.contains(&fleet.me.name) {
        sleep(OTHERS_HEAD_START).await;
    }
}
