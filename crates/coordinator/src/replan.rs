//! Has the worker group's rows counted now and then, and ends the epoch if another plan is clearly better for them.
//!
//! A checkpoint holds states and the rows of carried tables, and nothing of a plan. So the next epoch goes on from it
//! as after any retryable failure, and finds whatever prepared tables the two plans have in common.

use std::{future::pending, sync::Arc};

use baton_optimizer::Replanning;
use baton_plan::{Replan, Strategy};
use baton_protocol::{
    Version,
    bounds::MAX_REVISION_BYTES,
    codec,
    ledger::{Ledger, most_unfinished},
    record::RunRecord,
    replans::stretch_of,
};
use baton_runtime::{Executor, fan_out};

use crate::{
    lease::{Deposed, Lease},
    loop_end::LoopEnd,
};

/// What the record says that the plan is made from.
pub(crate) fn revision(record: &RunRecord) -> Replan {
    record.replans.revision().and_then(|revision| codec::decode(revision).ok()).unwrap_or_default()
}

/// Returns once the record names another plan. That has to pay by the `last` version that it would serve.
pub(crate) async fn improve(
    lease: &Lease,
    loop_end: &LoopEnd,
    executor: &Arc<Executor>,
    last: Version,
) -> Result<(), Deposed> {
    let (service, start) = (&lease.service, &executor.start);
    let is_allowed = match start.tuning.replanning {
        Replanning::Never => false,
        // The prices know nothing of spilling.
        Replanning::IfItPays => start.tuning.strategy == Strategy::Cheapest && !start.is_tight,
        Replanning::Eagerly => true,
    };
    if !is_allowed || !lease.record().replans.has_room() {
        return pending().await;
    }
    let (mut stretches, mut reviewed) = (0, None);
    loop {
        let next = |ledger: &Ledger<_, _>| ledger.complete_through() + 1;
        loop_end.ledger.until(|ledger| stretch_of(next(ledger), start.first) > stretches).await;
        let next = loop_end.ledger.peek(next);
        stretches = stretch_of(next, start.first);
        let iterations = last.saturating_sub(next);
        if iterations == 0 {
            return pending().await;
        }
        let asked = crate::start::asked(start);
        let Some(counts) = fan_out::statistics(&service.fleet, start, asked, stretches - 1, Vec::new()).await else {
            continue;
        };
        let (plan, replanning) = (executor.plan.clone(), start.tuning.replanning);
        // The versions that were open before the first had ended could not learn from it.
        let is_early = stretches - 1 <= stretch_of(most_unfinished(plan.graph.in_flight), 1);
        let is_news = plan.is_news(&counts, reviewed.as_deref()) && !(is_early && plan.may_have_missed(&counts));
        if replanning != Replanning::Eagerly && !is_news {
            continue;
        }
        reviewed = Some(counts.clone());
        let review = move || baton_optimizer::replan(&plan, &counts, iterations, replanning);
        let Some(better) = service.fleet.host.compute(start.turn(0), review).await else { continue };
        let revision = codec::encode(&better.replan);
        if revision.len() > MAX_REVISION_BYTES {
            return pending().await;
        }

        tracing::info!(run = start.run.id, reason = better.reason, "the run is planned again");
        // What can be saved is saved first. The rest is done sooner by the new plan.
        loop_end.ledger.update(Ledger::wind_down);
        let complete = loop_end.ledger.peek(Ledger::savable_through);
        loop_end.ledger.until(|ledger| ledger.saved_through() >= complete).await;
        return lease.write(|record| record.replans.add(lease.epoch, complete, &better.reason, &revision)).await;
    }
}
