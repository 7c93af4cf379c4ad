//! Describes an epoch or a standby to its workers, has them join it, and keeps them in it.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use baton_protocol::{
    Fence, Rank, admission::CHOOSY_FROM_WORKERS, checkpoint::Head, copies::Member, record::RunRecord, replans::Fallback,
};
use baton_runtime::{CrashScope, Executor, Feedback, Holdings, Request, RetryableFailure, Start, fan_out};
use baton_submission::Submission;
use futures::{
    TryStreamExt,
    future::{join, pending, try_join_all},
    stream::FuturesUnordered,
};
use tokio::time::sleep;

use crate::{CoordinatorService, lease::Lease, replan, sharding, worker_group::Blocklist};

const HEARTBEAT_GAP: Duration = Duration::from_millis(250);

/// What an epoch and its standbys have in common.
#[derive(Clone, Copy)]
pub(crate) struct Setting<'a> {
    pub lease: &'a Lease,
    pub submission: &'a Submission,
    /// Whether that is the run's newest. In a replay it may not be.
    pub is_newest: bool,
    pub head: &'a Head,
    pub blocklist: &'a Blocklist,
    pub crash_scope: &'a CrashScope,
}

impl Setting<'_> {
    /// For the workers and the layout in `record`.
    pub fn describe(&self, record: &RunRecord, worker_group: &[Member]) -> Start {
        let Self { lease, submission, head, blocklist, .. } = *self;
        let (crash_scope, backlog) = (self.crash_scope.clone(), lease.reservation.outlook().backlog);
        let identity = Identity { fence: lease.fence, crash_scope, backlog };
        Start {
            revision: if self.is_newest { replan::revision(record) } else { Default::default() },
            first: head.version + 1,
            awaits_store: true,
            new_tables: head.new_tables.clone(),
            ..describe(&lease.service, record, submission, worker_group, blocklist, identity)
        }
    }
}

/// What tells an epoch from the others of its run.
pub(crate) struct Identity {
    pub fence: Fence,
    pub crash_scope: CrashScope,
    pub backlog: Duration,
}

/// The record's epoch, if it begins with version 1 and the run's first plan.
pub(crate) fn describe(
    service: &CoordinatorService,
    record: &RunRecord,
    submission: &Submission,
    worker_group: &[Member],
    blocklist: &Blocklist,
    Identity { fence, crash_scope, backlog }: Identity,
) -> Start {
    let fallback = record.replans.fallback();
    let layout = sharding::layout_of_run(record, fallback);
    let is_piecemeal = fallback == Some(Fallback::Piecemeal);
    let is_tight = is_piecemeal || sharding::is_tight(service, submission, &layout, worker_group);
    Start {
        run: record.run.clone(),
        crash_scope,
        epoch: record.epoch,
        fence,
        is_standby: false,
        awaits_store: false,
        worker_group: worker_group.to_vec(),
        is_fleet_wide: worker_group.len() >= CHOOSY_FROM_WORKERS.max(service.fleet.size() / 2 + 1),
        coordinator: own_rank(service, worker_group),
        definition: submission.definition.clone(),
        copies: submission.inputs.iter().map(|input| input.copy()).collect(),
        copies_of: submission.inheritance.lender.as_ref().unwrap_or(&record.run).clone(),
        demand: submission.demand.clone(),
        backlog,
        sizing: sharding::sizing_of_run(service, record, fallback, worker_group),
        revision: Default::default(),
        is_tight,
        may_be_slow: record.may_be_slow,
        is_frugal: fallback.is_some(),
        is_piecemeal,
        may_estimate: !blocklist.has_overestimated,
        capacities: layout.capacities(&record.workers),
        parts_each: if is_tight { usize::MAX } else { sharding::parts_each(service, submission, worker_group) },
        owners: layout.owners(&record.workers),
        tuning: service.tuning.within(service.executors.memory.budget_bytes),
        may_restore: !blocklist.has_damaged_cache,
        first: 1,
        new_tables: Default::default(),
    }
}

pub(crate) fn own_rank(service: &CoordinatorService, worker_group: &[Member]) -> Rank {
    let rank = worker_group.iter().position(|member| member.name == service.fleet.me.name);
    rank.expect("the coordinator is in its worker group")
}

/// Those whom the coordinator calls itself.
fn called(service: &CoordinatorService, worker_group: &[Member]) -> Vec<Rank> {
    fan_out::called_by_coordinator(&service.tuning, worker_group.len(), own_rank(service, worker_group))
}

/// The same, and the coordinator.
pub(crate) fn asked(start: &Start) -> Vec<Rank> {
    let others = fan_out::called_by_coordinator(&start.tuning, start.worker_group.len(), start.coordinator);
    [others, vec![start.coordinator]].concat()
}

/// No frame may be sent until every worker is ready to receive it. A failure comes with who reports it.
pub(crate) async fn join_all(
    service: &CoordinatorService,
    start: Start,
    feedback: Arc<dyn Feedback>,
) -> Result<(Arc<Executor>, Vec<Holdings>), (Rank, RetryableFailure)> {
    let (worker_group, rank) = (start.worker_group.clone(), start.coordinator);
    let request = Request::Start(Box::new(start.clone()));
    let start_other = |other| fan_out::start(&service.fleet, &worker_group, rank, other, &request);
    let others: Vec<_> = called(service, &worker_group).into_iter().map(start_other).collect();
    let (joined, executor) =
        join(try_join_all(others), Executor::join(&service.executors, start, Some(feedback))).await;
    let executor = executor.map_err(|cause| (rank, cause.into()))?;
    let mut holdings = BTreeMap::from_iter(joined?.into_iter().flatten());
    holdings.insert(rank, executor.holdings());
    assert!(holdings.keys().copied().eq(0..worker_group.len()), "the hubs answer for the whole worker group");
    Ok((executor, holdings.into_values().collect()))
}

/// Returns when a worker is no longer in the epoch with this fence.
pub(crate) async fn heartbeats(
    lease: &Lease,
    (worker_group, fence): (&[Member], Fence),
    has_begun: impl Fn() -> bool,
) -> RetryableFailure {
    let beat = async |rank: Rank| -> Result<Infallible, RetryableFailure> {
        loop {
            sleep(HEARTBEAT_GAP).await;
            let backlog = lease.reservation.outlook().backlog;
            fan_out::heartbeat(&lease.service.fleet, worker_group, rank, fence, backlog, has_begun()).await?;
        }
    };
    // Of more than 30, `try_join_all` gives no error before the earlier ones have ended, and these never do.
    let beats = FuturesUnordered::from_iter(called(&lease.service, worker_group).into_iter().map(beat));
    match beats.try_collect::<Vec<_>>().await {
        Ok(_) => pending().await,
        Err(failure) => failure,
    }
}

/// Ends an epoch or a standby on all its workers. See [`Executor::stop`].
pub(crate) fn stop(service: &CoordinatorService, executor: &Arc<Executor>, goes_on: bool) {
    executor.stop(&called(service, &executor.start.worker_group), goes_on);
}
