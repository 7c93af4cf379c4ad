//! Has workers plan a run ahead of time, where it can be foreseen which they will be.
//!
//! Every worker plans for itself, and would begin only when the coordinator calls it, after the epoch has been claimed. So a
//! new run's workers are told as soon as the scheduler has named them. A run that will take the whole fleet knows them from the
//! start. They are told to compile as soon as the dry run has compiled, and to plan as soon as it has ended. Nothing depends on
//! this: a plan that was made for another sizing is not used.

use std::sync::Arc;

use baton_protocol::{copies::Member, record::RunRecord, view::Submit};
use baton_runtime::{Forecast, Request};
use baton_submission::{Definition, MAX_WORKFLOW_BYTES, Submission, demand};

use crate::{CoordinatorService, sharding};

/// For a workflow whose dry run has compiled it, and is still planning.
pub fn compile_ahead(service: &Arc<CoordinatorService>, request: &Submit, definition: &Definition) {
    tell_fleet(service, request, definition, Request::CompileAhead);
}

/// For a workflow that has passed its dry run.
pub fn plan_ahead(service: &Arc<CoordinatorService>, request: &Submit, definition: &Definition) {
    tell_fleet(service, request, definition, Request::PlanAhead);
}

/// For a run that has just been given this placement.
pub(crate) fn plan_on(service: &CoordinatorService, record: &RunRecord, submission: &Submission, placement: &[String]) {
    if record.epoch == 0 {
        let members = service.fleet.known();
        let worker_group = Vec::from_iter(members.iter().filter(|it| placement.contains(&it.name)).cloned());
        let (run, size) = ((&*record.facts.owner, &*record.run.id), (submission.rows, submission.footprint_bytes));
        tell(service, &worker_group, run, &submission.definition, size, Request::PlanAhead);
    }
}

/// Tells all the workers, if the submission will take them all.
fn tell_fleet(
    service: &CoordinatorService,
    request: &Submit,
    definition: &Definition,
    step: fn(Box<Forecast>) -> Request,
) {
    let (members, rows) = (service.fleet.known(), definition.rows());
    if demand::workers(request, rows, &service.tuning) >= members.len() {
        tell(service, &members, (&request.owner, &request.id), definition, (rows, 0), step);
    }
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
    let are_few = (1..service.tuning.grid_from_workers).contains(&worker_group.len());
    if !are_few || definition.workflow_bytes() > MAX_WORKFLOW_BYTES {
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
