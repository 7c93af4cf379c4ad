//! A standby does the work before the loop for a run's target, beside the running epoch. Its workers copy the shards and
//! splits that change hands from their present owners, and build whatever they then lack.
//!
//! It has a fence of its own, which no record has, and opens no version of the loop. So all that it can do is fill caches,
//! where the next epoch finds the rows as any epoch would. Whatever becomes of it, the running epoch goes on.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use baton_host::Shared;
use baton_plan::StageId;
use baton_protocol::{BEFORE_LOOP, Digest, Fence, Rank, Version, ledger::Ledger, reasons::Reason, saving::Saving};
use baton_runtime::{Executor, Fault, Feedback, Hindrance, LoopLedger, Open, Piece, RetryableFailure, Start, fan_out};
use bytes::Bytes;
use tokio::time::Instant;

use super::shares::{Deal, Rows};
use crate::{
    CoordinatorService, handover,
    keepers::Keepers,
    preparation,
    splits::Recovery,
    start::{self, Setting},
    work_stealing::SplitPool,
};

/// What has gone wrong, and which of the standby's workers reports it.
pub(super) type Failure = (Rank, RetryableFailure);

/// Its workers hold its rows in memory until this is dropped.
pub(super) struct Standby<'a> {
    service: &'a CoordinatorService,
    fence: Fence,
}

/// Stands in for Loop End.
struct Desk {
    ledger: Shared<LoopLedger>,
    split_pool: SplitPool,
    failure: Shared<Option<Failure>>,
}

/// Returns when every worker has its rows, and gives who has which split.
pub(super) async fn prepare<'a>(
    setting: Setting<'a>,
    present: &Executor,
    epoch: Start,
    (rows, deal): (&Rows<'_>, &Deal),
) -> Result<(Standby<'a>, Keepers), Failure> {
    let (service, began) = (&*setting.lease.service, Instant::now());
    let (fleet, fence) = (&service.fleet, service.fleet.host.runtime.random());
    let (start, standby) = (Start { fence, is_standby: true, ..epoch }, Standby { service, fence });
    let (ledger, failure) = (Shared::new(Ledger::new(start.worker_group.len(), 1, 0, 0)), Shared::default());
    let (desk, has_joined) =
        (Arc::new(Desk { ledger, split_pool: SplitPool::default(), failure }), AtomicBool::new(false));
    let work = async {
        let (executor, mut holdings) = start::join_all(service, start.clone(), desk.clone()).await?;
        has_joined.store(true, Relaxed);
        let (plan, mut transfers) = (&executor.plan, rows.transfers(&start, deal));
        transfers.retain(|it| !handover::is_needless(plan, &holdings[it.to], it.part));
        let arrivals = handover::copy(fleet, &present.start, &start, &transfers).await;
        let arrived =
            Vec::from_iter(transfers.iter().zip(arrivals).filter_map(|(it, is_there)| is_there.then_some(it)));
        arrived.iter().for_each(|it| handover::note_arrival(plan, &mut holdings[it.to], it.part));
        let copying_time = began.elapsed();

        let keepers = &rows.keepers(&start.worker_group, deal);
        let evens_out = arrived.len() < transfers.len() || start.sizing != present.start.sizing;
        let (recovery, Setting { submission, head, .. }) =
            (Recovery { keepers, evens_out, is_hurried: false }, setting);
        let (common, own) =
            preparation::share_out(fleet, &executor, submission, holdings, head, Some(recovery), &desk.split_pool)
                .await;
        let stages = common.stages.len();
        executor.open_everywhere(
            &Open { version: BEFORE_LOOP, last: false, saving: Saving::Now, state: Vec::new(), work: common },
            own,
        );
        if !fan_out::until_prepared(fleet, &start, start::asked(&start)).await {
            return Err((start.coordinator, RetryableFailure::Regroup));
        }
        let (run, copied, after) = (&start.run.id, arrived.len(), began.elapsed());
        tracing::info!(run, copied, ?copying_time, stages, ?after, "the standby is ready");
        Ok(Keepers::in_epoch(&executor, &desk.split_pool))
    };
    let heartbeats = start::heartbeats(setting.lease, (&start.worker_group, fence), || has_joined.load(Relaxed));
    tokio::select! {
        biased;
        failure = desk.failure.wait(Option::take) => {
            if let (RetryableFailure::OtherPlan, Some(executor)) = (&failure.1, service.executors.get(fence)) {
                setting.blocklist.other_plans.find(fleet, &executor).await;
            }
            Err(failure)
        }
        failure = heartbeats => Err((start.coordinator, failure)),
        keepers = work => Ok((standby, keepers?)),
    }
}

impl Drop for Standby<'_> {
    /// Workers that this does not reach leave for lack of heartbeats.
    fn drop(&mut self) {
        self.service.executors.get(self.fence).iter().for_each(|executor| start::stop(self.service, executor));
    }
}

impl Feedback for Desk {
    fn ledger(&self) -> &Shared<LoopLedger> {
        &self.ledger
    }

    fn set_start_state(&self, _: Vec<Bytes>) {
        unreachable!("a standby makes no state")
    }

    fn set_state(&self, _: Version, _: Vec<Bytes>) {
        unreachable!("a standby makes no state")
    }

    fn take_input_digest(&self, _: Version) -> Digest {
        unreachable!("a standby opens no version of the loop")
    }

    fn take_split(&self, stage: StageId, wave: usize, rank: Rank) -> Option<Piece> {
        self.split_pool.take(stage, wave, rank)
    }

    fn obstacle(&self, _: Rank, _: Option<Reason>) {}

    fn hindrance(&self, _: Rank, _: Option<Hindrance>) {}

    /// The next epoch will hear it too.
    fn notice(&self, _: Rank) {}

    /// Only an epoch may judge an error of the workflow or of its input.
    fn fault(&self, reporter: Rank, _: Version, fault: Fault) {
        let failure = match fault {
            Fault::RetryableFailure(failure) => failure,
            _ => RetryableFailure::Local("it has met an error in an input or a row".into()),
        };
        self.failure.update(|first| _ = first.get_or_insert((reporter, failure)));
    }
}
