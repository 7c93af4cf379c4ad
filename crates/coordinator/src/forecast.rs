//! Has workers plan a run ahead of time, where it can be foreseen which they will be.
//!
//! Every worker plans for itself, and would begin only when the coordinator calls it, after the epoch has been claimed. So the
//! scheduler is asked where a submission would go. Those workers are told to compile as soon as the dry run has compiled, and to
//! plan as soon as it has ended. Those that the run then really gets are told once more. Nothing depends on
//! this: a plan that was made for another sizing is not used.

use std::sync::Arc;

use baton_protocol::{admission::Demand, copies::Member, record::RunRecord, view::Submit};
use baton_runtime::{Forecast, Request};
use baton_submission::{Definition, MAX_WORKFLOW_BYTES, Submission, demand};

use crate::{CoordinatorService, sharding};

/// For a workflow whose dry run has compiled it, and is still planning.
pub fn compile_ahead(service: &Arc<CoordinatorService>, request: &Submit, definition: &Definition) {
    let demand = demand::guess(request, definition, &service.tuning, &service.fleet.known());
    tell_likely(service, request, definition, (demand, (definition.rows(), 0)), Request::CompileAhead);
}

/// For a workflow that has passed its dry run.
pub fn plan_ahead(service: &Arc<CoordinatorService>, request: &Submit, submission: &Submission) {
    let Submission { definition, demand, rows, footprint_bytes, .. } = submission;
    tell_likely(service, request, definition, (demand.clone(), (*rows, *footprint_bytes)), Request::PlanAhead);
}

/// For a run that has just been given this placement.
pub(crate) fn plan_on(service: &CoordinatorService, record: &RunRecord, submission: &Submission, placement: &[String]) {
    if record.epoch == 0 {
        let (run, size) = ((&*record.facts.owner, &*record.run.id), (submission.rows, submission.footprint_bytes));
        tell(service, &placed(service, placement), run, &submission.definition, size, Request::PlanAhead);
    }
}

/// Tells the workers that a run with this `demand` would get now.
fn tell_likely(
    service: &Arc<CoordinatorService>,
    request: &Submit,
    definition: &Definition,
    (demand, size): (Demand, (u64, u64)),
    step: fn(Box<Forecast>) -> Request,
) {
    let members = service.fleet.known();
    if demand.workers >= members.len() {
        return tell(service, &members, (&request.owner, &request.id), definition, size, step);
    } else if !is_worth_telling(service, demand.workers, definition) {
        return;
    }
    let (this, owner, id, definition) =
        (service.clone(), request.owner.clone(), request.id.clone(), definition.clone());
    service.fleet.host.spawn(async move {
        let placement = baton_scheduler::foresee(&this.fleet, demand).await;
        tell(&this, &placed(&this, &placement), (&owner, &id), &definition, size, step);
    });
}

fn placed(service: &CoordinatorService, placement: &[String]) -> Vec<Member> {
    placement.iter().filter_map(|name| service.fleet.named(name)).collect()
}

fn is_worth_telling(service: &CoordinatorService, workers: usize, definition: &Definition) -> bool {
    (1..service.tuning.grid_from_workers).contains(&workers) && definition.workflow_bytes() <= MAX_WORKFLOW_BYTES
}

/// Tells these workers, if they are few.
fn tell(
    service: &CoordinatorService,
    worker_group: &[Member],
    (owner, id): (&str, &str),
    definition: &Definition,
    (rows, footprint_bytes): (u64, u64),
    step: fn(Box<Forecast>) -> Request,
) {
    if !is_worth_telling(service, worker_group.len(), definition) {
        return;
    }
    let sizing =
        sharding::sizing(service, &sharding::layout(service, rows, footprint_bytes, worker_group), worker_group);
    let forecast = Forecast { owner: owner.into(), id: id.into(), definition: definition.clone(), sizing };
    let forecast = Arc::new(step(Box::new(forecast)));
    for member in worker_group {
        let (fleet, member, forecast) = (service.fleet.clone(), member.clone(), forecast.clone());
        service.fleet.host.spawn(async move { _ = fleet.call(&member, &*forecast).await });
    }
}
