//! An optimization never pauses a run. Before a run is paused for lack of room or time, plainer plans are tried.
//!
//! Nobody has to know which optimization was to blame, or whether any was. All plans give the same rows, and a
//! checkpoint holds nothing of a plan, so the next epoch goes on from it as after any retryable failure.

use std::sync::Arc;

use baton_host::Turn;
use baton_plan::{Operator, Pipe, Plan, Replan, Route, Stage};
use baton_protocol::{
    copies::Member,
    record::RunRecord,
    replans::{Fallback, Lack, Replans},
};
use baton_runtime::RetryableFailure;
use baton_sandbox::Account;
use baton_submission::Submission;

use crate::{CoordinatorService, lease::Lease, sharding};

/// If `failure` would pause the run and a plainer plan is left, has the record name that plan. Gives the failure that the
/// coordinator is to act on.
pub(crate) async fn try_plainer_plan(
    lease: &Lease,
    submission: &Submission,
    worker_group: &[Member],
    failure: RetryableFailure,
) -> RetryableFailure {
    let record = lease.record();
    let (replans, failure) = plainer_plan(&lease.service, &record, submission, worker_group, failure).await;
    if replans != record.replans {
        let _ = lease.write(|record| record.replans = replans.clone()).await;
    }
    failure
}

/// Decides that for a run with this `record`, and gives what that is to say of its plans.
pub(crate) async fn plainer_plan(
    service: &CoordinatorService,
    record: &RunRecord,
    submission: &Submission,
    worker_group: &[Member],
    failure: RetryableFailure,
) -> (Replans, RetryableFailure) {
    let mut replans = record.replans.clone();
    let lack = match &failure {
        // Such a run first goes back to the plan that it began with.
        RetryableFailure::NoRoom(_) if record.replans.revision().is_some() => return (replans, failure),
        RetryableFailure::NoRoom(cause) => Lack::Room(cause.as_str().into()),
        RetryableFailure::Halted(cause) => Lack::Halted(cause.as_str().into()),
        _ => return (replans, failure),
    };
    let plan = async |fallback| {
        let sizing = sharding::sizing_of_run(service, record, fallback, worker_group);
        let (turn, first) = (Turn::brief(&record.facts.owner, &record.run.id), Replan::default());
        let account = Account::open();
        service
            .executors
            .plans
            .plan(turn, &account, &submission.definition, sizing, &first)
            .await
            .ok()
            .map(|(_, plan)| plan)
    };
    let present = record.replans.fallback();
    let failed = plan(present).await;
    let lacks_room = matches!(lack, Lack::Room(_));
    let is_worth_trying = async |fallback| {
        // Cached columns take room too, and no plan shows them.
        if fallback == Fallback::Frugal && lacks_room {
            return true;
        }
        let Some(plainer) = plan(Some(fallback)).await else { return false };
        if fallback == Fallback::Piecemeal {
            let is_no_worse = failed.as_ref().is_none_or(|failed| cross_joins(&plainer) <= cross_joins(failed));
            return lacks_room && !record.replans.has_kept_fallback() && is_no_worse && may_have_wide_rows(&plainer);
        }
        let copies_less = |written: Arc<Plan>| lacks_room && broadcasts(&plainer) < broadcasts(&written);
        failed.as_ref().is_none_or(|failed| may_do_better(&plainer, failed))
            && (fallback != Fallback::Sharded || plan(Some(Fallback::AsWritten)).await.is_some_and(copies_less))
    };
    for fallback in [Fallback::Frugal, Fallback::AsWritten, Fallback::NoRules, Fallback::Sharded, Fallback::Piecemeal] {
        if Some(fallback) > present && is_worth_trying(fallback).await {
            tracing::info!(run = record.run.id, ?fallback, "the run goes on with a plainer plan");
            replans.fall_back(fallback, record.epoch, record.saved_version(), lack);
            return (replans, RetryableFailure::Regroup);
        }
    }
    if record.replans.has_kept_fallback() && lacks_room {
        // The optimized plan has lacked only time, and may fit.
        replans.end_fallback();
        return (replans, RetryableFailure::Regroup);
    }
    let lack = record.replans.lack_after(lack, record.saved_version());
    let resumes_as_written = matches!(lack, Lack::Halted(_))
        && present >= Some(Fallback::AsWritten)
        && (plan(Some(Fallback::AsWritten)).await.zip(plan(Some(Fallback::Frugal)).await))
            .is_some_and(|(written, moved)| may_do_better(&written, &moved));
    if present.is_some() {
        let change = if resumes_as_written { Replans::keep_fallback } else { Replans::end_fallback };
        change(&mut replans);
    }
    match lack {
        Lack::Room(cause) => (replans, RetryableFailure::NoRoom(cause.to_string())),
        Lack::Halted(cause) => (replans, RetryableFailure::Halted(cause.to_string())),
    }
}

/// A further cross join would not run out of room, but go on for days, where a pause says what is wrong.
fn may_do_better(plainer: &Plan, failed: &Plan) -> bool {
    cross_joins(plainer) <= cross_joins(failed) && format!("{plainer:#}") != format!("{failed:#}")
}

/// Whether it sends texts or lists. The size of any other rows is known from their types, and batches and shards have been cut to suit it.
fn may_have_wide_rows(plan: &Plan) -> bool {
    let sent = plan.stages.iter().flat_map(Stage::operators).filter(|pipe| matches!(pipe.operator, Operator::Send(_)));
    let mut types = sent.flat_map(|pipe| pipe.schema.fields()).map(|field| field.data_type());
    types.any(|it| it.is_string() || it.is_binary() || it.is_nested())
}

fn cross_joins(plan: &Plan) -> usize {
    let is_cross_join = |pipe: &&Pipe| matches!(&pipe.operator, Operator::Join(_, join) if join.keys.is_empty());
    plan.stages.iter().flat_map(Stage::operators).filter(is_cross_join).count()
}

fn broadcasts(plan: &Plan) -> usize {
    plan.edges.iter().filter(|edge| matches!(edge.route, Route::Broadcast | Route::Machines)).count()
}
