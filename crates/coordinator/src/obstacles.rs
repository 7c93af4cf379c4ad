//! Replaces a worker that cannot make its files durable, if another is better placed. It may be the coordinator.
//!
//! Mostly too few disks work, and then the run can only wait. But the disks that work may be beyond a partial partition.

use std::time::Duration;

use baton_cluster::{Fleet, Reply, Request};
use baton_protocol::{Rank, copies::Member};
use baton_runtime::RetryableFailure;
use tokio::time::sleep;

use crate::loop_end::LoopEnd;

const LOOK_GAP: Duration = Duration::from_secs(5);
/// The worker is compared with so many others.
const COMPARED: usize = 4;

/// Returns once a worker has had an obstacle at two looks in a row, and others reach sound disks that it does not.
pub(crate) async fn find_outreached(
    fleet: &Fleet,
    worker_group: &[Member],
    coordinator: Rank,
    loop_end: &LoopEnd,
) -> (Rank, RetryableFailure) {
    let mut before = Vec::new();
    loop {
        sleep(LOOK_GAP).await;
        let now = Vec::from_iter(loop_end.obstructed().into_iter().map(|writer| writer.unwrap_or(coordinator)));
        let lasting = Vec::from_iter(now.iter().copied().filter(|rank| before.contains(rank)));
        if let Some(&rank) = lasting.get(fleet.host.runtime.random() as usize % lasting.len().max(1)) {
            let mut others = Vec::from_iter((0..worker_group.len()).filter(|&other| other != rank));
            others.sort_by_cached_key(|other| (now.contains(other), fleet.host.runtime.random()));
            let others = others.into_iter().take(COMPARED).map(|other| worker_group[other].clone()).collect();
            if let Ok(Reply::Yes) = fleet.call(&worker_group[rank], &Request::IsOutreached { others }).await
                && loop_end.obstructed().iter().any(|writer| writer.unwrap_or(coordinator) == rank)
            {
                // It is replaced just as one that cannot read an input is.
                return (
                    rank,
                    RetryableFailure::Unreadable("it reaches too few machines that can keep a checkpoint".into()),
                );
            }
        }
        before = now;
    }
}
