//! What a coordinator does about a worker that cannot read an input, perhaps because it alone is cut off from the
//! store. One that cannot spill is treated in the same way.
//!
//! The worker's name goes into the record, as it may be the coordinator itself, and the next coordinator must know whom
//! to leave out.

use std::{ops::ControlFlow, time::Duration};

use baton_cluster::Fleet;
use baton_protocol::{copies::Member, record::RunRecord, view::Phase};
use tokio::time::sleep;

use crate::{Request, lease::Lease};

/// If no worker can read, the run would otherwise go from coordinator to coordinator as fast as the store can refuse.
const RESIGNING_GAP: Duration = Duration::from_millis(500);
/// A worker that has failed to read coordinates anyway, if no other has begun to in this time.
const OTHERS_HEAD_START: Duration = Duration::from_secs(2);

/// Breaks if this worker coordinates no longer.
pub(crate) async fn note(lease: &Lease, worker_group: &[Member], unable: &Member, cause: &str) -> ControlFlow<()> {
    let service = &lease.service;
    let resigns = unable.name == service.fleet.me.name;
    if resigns {
        sleep(RESIGNING_GAP).await;
    }
    let change = |record: &mut RunRecord| {
        record.retry_status.note_unable(&unable.name, cause);
        record.report(Phase::Running, record.retry_status.reason());
        record.coordinator.take_if(|_| resigns);
    };
    if lease.write(change).await.is_err() {
        return ControlFlow::Break(());
    } else if !resigns {
        return ControlFlow::Continue(());
    }
    let unable = lease.record().retry_status.unable;
    let mut successors = Vec::from_iter(worker_group.iter().filter(|member| member.name != service.fleet.me.name));
    successors.sort_by_key(|member| unable.contains(&member.name));
    for successor in successors {
        if matches!(service.fleet.call(successor, &Request::Coordinate(lease.run.id.clone(), None)).await, Ok(true)) {
            break;
        }
    }
    ControlFlow::Break(())
}

/// Called before this worker takes up a run that has no coordinator.
pub(crate) async fn let_others_go_first(fleet: &Fleet, record: &RunRecord) {
    if record.retry_status.unable.contains(&fleet.me.name) {
        sleep(OTHERS_HEAD_START).await;
    }
}
