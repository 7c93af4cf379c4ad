//! A standby does the work before the loop for a run's target, beside the running epoch. Its workers copy the shards and
//! splits that change hands from their present owners, and build whatever they then lack.
//!
//! No one knows whether the network or the source is quicker, or how long a leaver has. So the taker of many splits reads them
//! from the first on, while their owner gives them from the last on, in time that the loop leaves idle. Each is kept as it comes.
//!
//! It has a fence of its own, which no record has, and opens no version of the loop. So all that it can do is fill caches,
//! where the next epoch finds the rows as any epoch would. Whatever becomes of it, the running epoch goes on.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_host::Shared;
use baton_plan::{Stage, StageId};
use baton_protocol::{
    BEFORE_LOOP, Digest, Fence, Rank, Version, copies::Member, ledger::Ledger, reasons::Reason, saving::Saving,
};
use baton_runtime::{
    Executor, Fault, Feedback, Haste, Hindrance, Holdings, LoopLedger, Open, Piece, Request, RetryableFailure, Start,
    Supply, Work, fan_out,
};
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join_all, pending},
};
use tokio::time::{Instant, timeout};

use super::shares::{Deal, Rows};
use crate::{
    CoordinatorService,
    handover::{self, Transfer},
    keepers::Keepers,
    loop_end::LoopEnd,
    preparation,
    splits::Recovery,
    start::{self, Setting},
    work_stealing::SplitPool,
};

/// Reading may need whole tables that are no longer kept, and all workers would build those. A copy then gets this long alone.
const HEAD_START: Duration = Duration::from_secs(2);
/// It stays the only way if more than so many times the splits' own input would be read.
const MOST_READING: u64 = 2;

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

/// Returns when every worker has its rows, and gives who has which split. Unless it `may_read`, it only copies. With
/// `time_to_spare` it first tries to do without the source.
pub(super) async fn prepare<'a>(
    setting: Setting<'a>,
    (present, loop_end): (&Executor, &LoopEnd),
    epoch: Start,
    (rows, deal): (&Rows<'_>, &Deal),
    (may_read, time_to_spare): (bool, Duration),
) -> Result<(Standby<'a>, Keepers), Failure> {
    let (service, began) = (&*setting.lease.service, Instant::now());
    let (fleet, fence) = (&service.fleet, service.fleet.host.runtime.random());
    let (start, standby) = (Start { fence, is_standby: true, ..epoch }, Standby { service, fence });
    let (ledger, failure) = (Shared::new(Ledger::new(start.worker_group.len(), 1, 0, 0)), Shared::default());
    let (desk, has_joined) =
        (Arc::new(Desk { ledger, split_pool: SplitPool::default(), failure }), AtomicBool::new(false));
    let work = async {
        let (executor, holdings) = start::join_all(service, start.clone(), desk.clone()).await?;
        has_joined.store(true, Relaxed);
        let start_time = began.elapsed();
        let (split_pool, keepers) = (&desk.split_pool, &rows.keepers(&start.worker_group, deal));
        let mut moving =
            Moving { setting, present, executor: &executor, split_pool, keepers, holdings, copied: 0, has_gaps: false };
        let (mut splits, input_bytes) = rows.moved_splits(&start, deal);
        moving.leave_out_held(&mut splits);
        let are_many = !splits.is_empty() && input_bytes > start.tuning.handed_bytes;
        moving.copy(rows.moved_shards(&start, present.plan.tables_read_in_loop()), true).await;
        let mut has_read = false;
        if are_many && may_read && start.sizing == present.start.sizing {
            let fetched = present.plan.stages.iter().flat_map(Stage::fetches).map(|(_, table)| table);
            moving.copy(rows.moved_shards(&start, fetched), false).await;
            let (work, copy) =
                (moving.share_out(&splits), |haste| handover::copy(fleet, &present.start, &start, &splits, haste));
            let is_copied = time_to_spare >= HEAD_START && timeout(time_to_spare, copy(Haste::Spare)).await.is_ok();
            has_read = !is_copied
                && (!builds_whole_tables(&work.0)
                    || (split_pool.scanned_bytes() <= MOST_READING * input_bytes
                        && timeout(HEAD_START, copy(Haste::Urgent)).await.is_err()));
            if has_read {
                tokio::select! {
                    biased;
                    read = moving.run(work) => read?,
                    never = copy(Haste::Spare).then(|_| pending()) => never,
                }
            }
        }
        if !has_read {
            moving.copy(splits, true).await;
            moving.run(moving.share_out(&[])).await?;
        }
        let moving_time = began.elapsed();
        moving.rehearse(loop_end).await;
        let (run, copied, after) = (&start.run.id, moving.copied, began.elapsed());
        tracing::info!(run, copied, has_read, ?start_time, ?moving_time, ?after, "the standby is ready");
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

/// Brings a standby's workers their rows.
struct Moving<'a> {
    setting: Setting<'a>,
    present: &'a Executor,
    executor: &'a Arc<Executor>,
    split_pool: &'a SplitPool,
    keepers: &'a Keepers,
    holdings: Vec<Holdings>,
    copied: usize,
    /// Whether rows of the loop have failed to arrive.
    has_gaps: bool,
}

impl Moving<'_> {
    fn leave_out_held(&self, transfers: &mut Vec<Transfer>) {
        transfers.retain(|it| !handover::is_needless(&self.executor.plan, &self.holdings[it.to], it.part));
    }

    /// Waits for these parts, which go ahead of the loop's work.
    async fn copy(&mut self, mut transfers: Vec<Transfer>, are_for_loop: bool) {
        let (fleet, Executor { plan, start, .. }) = (&self.setting.lease.service.fleet, &**self.executor);
        self.leave_out_held(&mut transfers);
        let arrivals = handover::copy(fleet, &self.present.start, start, &transfers, Haste::Urgent).await;
        self.has_gaps |= are_for_loop && arrivals.contains(&false);
        for (it, _) in transfers.iter().zip(arrivals).filter(|(_, has_arrived)| *has_arrived) {
            handover::note_arrival(plan, &mut self.holdings[it.to], it.part);
            self.copied += 1;
        }
    }

    /// The work before the loop, in which the takers of these `awaited` splits read them.
    fn share_out(&self, awaited: &[Transfer]) -> (Work, Vec<Work>) {
        let (Self { executor, keepers, split_pool, .. }, mut holdings) = (self, self.holdings.clone());
        awaited.iter().for_each(|it| handover::note_arrival(&executor.plan, &mut holdings[it.to], it.part));
        let awaited = &awaited.iter().map(|it| (it.part, it.to)).collect();
        let evens_out = self.has_gaps || executor.start.sizing != self.present.start.sizing;
        let recovery = Some(Recovery { keepers, evens_out, is_hurried: false, awaited });
        let Setting { submission, head, .. } = self.setting;
        split_pool.clear();
        preparation::share_out(executor, submission, (holdings, &executor.start.capacities), head, recovery, split_pool)
    }

    async fn run(&self, (work, own): (Work, Vec<Work>)) -> Result<(), Failure> {
        let (fleet, start) = (&self.setting.lease.service.fleet, &self.executor.start);
        let open = Open { version: BEFORE_LOOP, last: false, saving: Saving::Now, state: Vec::new(), work };
        self.executor.open_everywhere(&open, own);
        let is_prepared = fan_out::until_prepared(fleet, start, start::asked(start)).await;
        is_prepared.then_some(()).ok_or((start.coordinator, RetryableFailure::Regroup))
    }

    /// Newcomers settle their rows. The state moves on meanwhile, and a second time mends the narrow boxes that it has left.
    async fn rehearse(&self, loop_end: &LoopEnd) {
        let (fleet, start) = (&self.setting.lease.service.fleet, &self.executor.start);
        let is_new = |member: &&Member| self.present.start.worker_group.iter().all(|it| it.name != member.name);
        let (newcomers, mut shown) = (Vec::from_iter(start.worker_group.iter().filter(is_new)), BEFORE_LOOP);
        for _ in 0..2 {
            let states = Vec::from_iter(loop_end.newest_states.lock().iter().filter(|it| it.0 > shown).cloned());
            let Some(&(newest, _)) = states.last() else { return };
            let request = Request::Rehearse { fence: start.fence, states };
            join_all(Vec::from_iter(newcomers.iter().map(|member| fleet.call(member, &request)))).await;
            shown = newest;
        }
    }
}

/// Whether the work makes more than the rows of single splits.
fn builds_whole_tables(work: &Work) -> bool {
    work.tables.values().any(|supply| *supply == Supply::Build) || work.shards.values().any(|shards| !shards.is_empty())
}

impl Drop for Standby<'_> {
    /// Workers that this does not reach leave for lack of heartbeats.
    fn drop(&mut self) {
        self.service.executors.get(self.fence).iter().for_each(|executor| start::stop(self.service, executor, false));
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
