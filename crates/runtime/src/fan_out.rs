//! The calls that take a worker into an epoch, and that find out whether it is still there and how busy. The
//! coordinator makes them to every worker; or, in a grid, to the hubs, which make them to their rows.

use std::time::Duration;

use baton_cluster::Fleet;
use baton_plan::Count;
use baton_protocol::{Fence, Rank, copies::Member};
use baton_submission::Tuning;
use futures::future::join_all;

use crate::{
    SlowRanks,
    message::{Effort, Joined, Reply, Request, RetryableFailure, Start},
};

/// Those whom the coordinator calls itself.
pub fn called_by_coordinator(tuning: &Tuning, workers: usize, coordinator: Rank) -> Vec<Rank> {
    match tuning.grid(workers, coordinator) {
        Some(grid) => grid.hubs().collect(),
        None => (0..workers).filter(|&other| other != coordinator).collect(),
    }
}

/// Sends `request`, a [`Request::Start`], from `caller` to `rank`.
pub async fn start(fleet: &Fleet, worker_group: &[Member], caller: Rank, rank: Rank, request: &Request) -> Joined {
    match fleet.call(&worker_group[rank], request).await {
        Ok(Reply::Started(joined)) => joined,
        Ok(Reply::Failed(cause)) => Err((rank, RetryableFailure::Local(cause))),
        Ok(_) => Err((rank, RetryableFailure::Local("it did not join the epoch".into()))),
        Err(error) => Err((caller, RetryableFailure::lost(rank, &error))),
    }
}

/// Of these workers and their rows, if all answer. They are told who is `slow`.
pub async fn efforts(
    fleet: &Fleet,
    start: &Start,
    ranks: Vec<Rank>,
    slow: Option<SlowRanks>,
) -> Option<Vec<(Rank, Effort)>> {
    let request = Request::Effort { fence: start.fence, slow };
    let ask = async |rank: Rank| match fleet.call(&start.worker_group[rank], &request).await {
        Ok(Reply::Efforts(efforts)) => Some(efforts),
        _ => None,
    };
    let rows: Option<Vec<_>> = join_all(ranks.into_iter().map(ask).collect::<Vec<_>>()).await.into_iter().collect();
    Some(rows?.concat())
}

/// Returns once these workers and their rows have done the work before the loop. Gives whether all have answered.
pub async fn until_prepared(fleet: &Fleet, start: &Start, ranks: Vec<Rank>) -> bool {
    let request = Request::Prepared { fence: start.fence };
    let asked: Vec<_> = ranks.into_iter().map(|rank| fleet.call(&start.worker_group[rank], &request)).collect();
    join_all(asked).await.iter().all(|reply| matches!(reply, Ok(Reply::Yes)))
}

/// `sums`, with the counts of these workers and their rows of the grid added, if all answer.
pub async fn statistics(
    fleet: &Fleet,
    start: &Start,
    ranks: Vec<Rank>,
    stretch: u32,
    mut sums: Vec<Count>,
) -> Option<Vec<Count>> {
    let request = Request::Statistics { fence: start.fence, stretch };
    let asked: Vec<_> = ranks.into_iter().map(|rank| fleet.call(&start.worker_group[rank], &request)).collect();
    for reply in join_all(asked).await {
        let Ok(Reply::Counts(counts)) = reply else { return None };
        sums.resize(sums.len().max(counts.len()), Count::default());
        sums.iter_mut().zip(counts).for_each(|(sum, count)| sum.merge(count));
    }
    Some(sums)
}

/// One heartbeat. Until the epoch `has_begun`, the worker may not have joined yet.
pub async fn heartbeat(
    fleet: &Fleet,
    worker_group: &[Member],
    rank: Rank,
    fence: Fence,
    backlog: Duration,
    has_begun: bool,
) -> Result<(), RetryableFailure> {
    match fleet.call(&worker_group[rank], &Request::Heartbeat { fence, backlog }).await {
        Ok(Reply::Alive { draining: true, .. }) => Err(RetryableFailure::Regroup),
        Ok(Reply::Alive { .. }) => Ok(()),
        Ok(_) if !has_begun => Ok(()),
        Ok(_) => Err(RetryableFailure::Lost { worker: rank, is_dead: false, cause: "it left the epoch".into() }),
        Err(error) => Err(RetryableFailure::lost(rank, &error)),
    }
}
