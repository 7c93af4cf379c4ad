//! Has workers plan a run ahead of time, where it can be foreseen which they will be.
//!
//! Every worker plans for itself, and would begin only when the coordinator calls it: after the submission's dry run,
//! and three writes to the catalog. But a run that will take the whole fleet knows its
//! worker group from the start. So that worker group is told to compile as soon as the dry run has compiled, and to
//! plan as soon as the dry run has ended. Nothing depends on this: a plan that was made for another sizing is not used.

use std::sync::Arc;

use baton_protocol::view::Submit;
use baton_runtime::{Forecast, Request};
use baton_submission::{Definition, MAX_WORKFLOW_BYTES, demand};

use crate::{CoordinatorService, sharding};

/// For a workflow whose dry run has compiled it, and is still planning.
pub fn compile_ahead(service: &Arc<CoordinatorService>, request: &Submit, definition: &Definition) {
    tell(service, request, definition, Request::CompileAhead);
}

/// For a workflow that has passed its dry run.
pub fn plan_ahead(service: &Arc<CoordinatorService>, request: &Submit, definition: &Definition) {
    tell(service, request, definition, Request::PlanAhead);
}

/// Tells the worker group of a submission, if that is all the workers and they are few.
fn tell(
    service: &Arc<CoordinatorService>,
    request: &Submit,
    definition: &Definition,
    step: fn(Box<Forecast>) -> Request,
) {
    let (worker_group, rows, tuning) = (service.fleet.known(), definition.rows(), &service.tuning);
    let takes_all = demand::workers(request, rows, tuning) >= worker_group.len();
    if !takes_all || worker_group.len() >= tuning.grid_from_workers || definition.workflow_bytes() > MAX_WORKFLOW_BYTES
    {
        return;
    }
    let sizing = sharding::sizing(service, &sharding::layout(service, rows, 0, &worker_group), &worker_group);
    let (owner, id, definition) = (request.owner.clone(), request.id.clone(), definition.clone());
    let forecast = Arc::new(step(Box::new(Forecast { owner, id, definition, sizing })));
    for member in worker_group.iter() {
        let (fleet, member, forecast) = (service.fleet.clone(), member.clone(), forecast.clone());
        service.fleet.host.spawn(async move { _ = fleet.call(&member, &*forecast).await });
    }
}
