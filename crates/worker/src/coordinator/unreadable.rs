//! What a coordinator does about a worker that cannot read an input, perhaps because it alone is cut off from the
//! store. One that cannot spill is treated in the same way.
//!
//! The worker's name goes into the record, as it may be the coordinator itself, and the next coordinator must know whom
//! to leave out.

use std::{ops::ControlFlow, time::Duration};

use baton_protocol::{copies::Member, record::RunRecord, view::Phase};
use tokio::time::sleep;

use super::lease::Lease;
use crate::{
    message::{Reply, Request},
    node::Node,
};

/// If no worker can read, the run would otherwise go from coordinator to coordinator as fast as the store can refuse.
const RESIGNING_GAP: Duration = Duration::from_millis(500);
/// A worker that has failed to read leads all the same, if no other has begun to in this time.
const OTHERS_HEAD_START: Duration = Duration::from_secs(2);

/// Breaks if this worker coordinates no longer.
pub(super) async fn note(lease: &Lease, worker_group: &[Member], unable: &Member, cause: &str) -> ControlFlow<()> {
    let node = &lease.node;
    let resigns = unable.name == node.config.name;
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
    let mut heirs = Vec::from_iter(worker_group.iter().filter(|member| member.name != node.config.name));
    heirs.sort_by_key(|member| unable.contains(&member.name));
    for heir in heirs {
        if matches!(node.fleet.call(heir, &Request::Coordinate(lease.run.id.clone(), None)).await, Ok(Reply::Yes)) {
            break;
        }
    }
    ControlFlow::Break(())
}

/// Called before this worker takes up a run that has no coordinator.
pub(super) async fn let_others_go_first(node: &Node, record: &RunRecord) {
    if record.retry_status.unable.contains(&node.config.name) {
        sleep(OTHERS_HEAD_START).await;
    }
}
