//! Compiling and planning, done ahead of time where that can be foreseen.
//!
//! Every worker plans for itself, and would begin only when the coordinator calls it: after the submission's dry run,
//! and three writes to the catalog. But a run that will take the whole fleet knows its
//! worker group from the start. So that worker group is told right after the dry run, and has its plans by the time it
//! is called. Nothing depends on this: a plan that was made for another sizing is not used.

use std::{collections::VecDeque, sync::Arc};

use baton_host::Turn;
use baton_operators::Program;
use baton_plan::{Graph, Plan, Replan, Sizing};
use baton_protocol::{
    Digest,
    view::{Diagnostic, Refusal, Submit},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::{
    admission,
    coordinator::sharding,
    dry_run::{self, Summary},
    message::Request,
    node::Node,
    submission::Definition,
};

const MAX_REMEMBERED: usize = 8;
/// A longer workflow is neither remembered nor planned ahead of time.
const MAX_WORKFLOW_BYTES: usize = 32 << 10;
/// Nor is one remembered whose graph has a greater [`Graph::size`].
const MAX_GRAPH_SIZE: usize = 20_000;

/// What this worker has lately made of workflows, the newest first.
#[derive(Default)]
pub(crate) struct Plans(Mutex<VecDeque<(Digest, Arc<Made>)>>);

#[derive(Default)]
struct Made {
    /// Once it has passed a dry run here.
    summary: OnceCell<Summary>,
    graph: OnceCell<Result<Arc<Graph>, Vec<Diagnostic>>>,
    /// For the first sizing that was asked for.
    planned: OnceCell<(Arc<Program>, Arc<Plan>)>,
}

/// A run that has not been accepted yet, and how it will probably be sized.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Forecast {
    owner: String,
    id: String,
    definition: Definition,
    sizing: Sizing,
}

impl Plans {
    fn made_of(&self, definition: &Definition) -> Arc<Made> {
        if definition.workflow_bytes() > MAX_WORKFLOW_BYTES {
            return Arc::default();
        }
        let (digest, mut all) = (definition.digest(), self.0.lock());
        let known = all.iter().position(|(known, _)| *known == digest).and_then(|position| all.remove(position));
        all.truncate(MAX_REMEMBERED - 1);
        all.push_front(known.unwrap_or((digest, Arc::default())));
        all[0].1.clone()
    }

    fn forget(&self, definition: &Definition) {
        let digest = definition.digest();
        self.0.lock().retain(|(known, _)| *known != digest);
    }
}

/// Makes the workflow's dry run, unless it has lately passed one.
pub(crate) async fn check(node: &Node, turn: Turn, definition: &Definition) -> Result<Summary, Refusal> {
    let dry_run = || {
        let definition = definition.clone();
        node.dry_runs.run(turn, move || dry_run::check(definition))
    };
    node.plans.made_of(definition).summary.get_or_try_init(dry_run).await.cloned()
}

/// The workflow's graph, or its mistakes.
async fn graph(node: &Node, turn: Turn, definition: &Definition) -> Result<Arc<Graph>, Vec<Diagnostic>> {
    let compile = || {
        let definition = definition.clone();
        node.host.compute(turn, move || definition.compile())
    };
    node.plans.made_of(definition).graph.get_or_init(compile).await.clone()
}

/// Its plan, unless it has mistakes.
pub(crate) async fn plan(
    node: &Node,
    turn: Turn,
    definition: &Definition,
    sizing: Sizing,
    revision: &Replan,
) -> Option<(Arc<Program>, Arc<Plan>)> {
    let graph = graph(node, turn, definition).await.ok()?;
    let plan = || {
        let (graph, revision) = (graph.clone(), revision.clone());
        node.host.compute(turn, move || {
            let plan = Arc::new(baton_optimizer::replanned(graph, sizing, revision));
            (Program::new(plan.clone()), plan)
        })
    };
    let is_large = graph.size() > MAX_GRAPH_SIZE;
    if is_large {
        node.plans.forget(definition);
    }
    if is_large || *revision != Replan::default() {
        return Some(plan().await);
    }
    let made = node.plans.made_of(definition);
    let first = made.planned.get_or_init(plan).await;
    Some(if first.1.sizing == sizing { first.clone() } else { plan().await })
}

/// Tells the worker group of a submission, if that is all the workers and they are few.
pub(crate) fn foretell(node: &Arc<Node>, request: &Submit, definition: &Definition) {
    let (worker_group, rows, tuning) = (node.fleet.known(), definition.rows(), &node.config.tuning);
    let takes_all = admission::workers(request, rows, tuning) >= worker_group.len();
    if !takes_all || worker_group.len() >= tuning.grid_from_workers || definition.workflow_bytes() > MAX_WORKFLOW_BYTES
    {
        return;
    }
    let sizing = sharding::sizing(node, &sharding::layout(node, rows, 0, &worker_group), &worker_group);
    let (owner, id, definition) = (request.owner.clone(), request.id.clone(), definition.clone());
    let forecast = Arc::new(Request::Expect(Box::new(Forecast { owner, id, definition, sizing })));
    for member in worker_group.iter() {
        let (this, member, forecast) = (node.clone(), member.clone(), forecast.clone());
        node.host.spawn(async move { _ = this.fleet.call(&member, &forecast).await });
    }
}

/// Plans a run that is foretold.
pub(crate) async fn expect(node: &Node, Forecast { owner, id, definition, sizing }: Forecast) {
    plan(node, admission::turn(&owner, &id), &definition, sizing, &Replan::default()).await;
}
