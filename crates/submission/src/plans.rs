//! Compiling and planning. Every worker plans for itself, and remembers what it has lately made.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_host::{Host, Turn};
use baton_operators::Program;
use baton_plan::{Graph, Plan, Replan, Sizing};
use baton_protocol::{
    Digest,
    view::{Diagnostic, Refusal},
};
use parking_lot::Mutex;
use tokio::{
    sync::{OnceCell, mpsc},
    time::timeout,
};

use crate::{
    Definition, Summary,
    dry_run::{self, DryRuns},
};

const MAX_REMEMBERED: usize = 8;
/// A longer workflow is neither remembered nor planned ahead of time.
pub const MAX_WORKFLOW_BYTES: usize = 32 << 10;
/// Nor is one remembered whose graph has a greater [`Graph::size`].
const MAX_GRAPH_SIZE: usize = 20_000;
/// How long one run waits for what another is making of the same workflow.
const SHARING_TIMEOUT: Duration = Duration::from_secs(10);

/// What this worker has lately made of workflows, the newest first.
pub struct Plans {
    pub(crate) host: Host,
    pub(crate) dry_runs: DryRuns,
    made: Mutex<VecDeque<(Digest, Arc<Made>)>>,
}

#[derive(Default)]
struct Made {
    /// Once it has passed a dry run here.
    summary: OnceCell<Summary>,
    graph: OnceCell<Result<Arc<Graph>, Vec<Diagnostic>>>,
    /// For the first sizing that was asked for.
    planned: OnceCell<(Arc<Program>, Arc<Plan>)>,
}

impl Plans {
    /// With nothing remembered.
    pub fn new(host: &Host) -> Arc<Self> {
        Arc::new(Self { host: host.clone(), dry_runs: DryRuns::new(host), made: Mutex::default() })
    }

    /// Starts a sandbox for a submission that is about to come.
    pub async fn warm_up(&self) {
        self.dry_runs.warm_up().await;
    }

    /// Makes the workflow's dry run, unless it has lately passed one. If that shows early on that compiling is safe,
    /// `may_compile` is called.
    pub(crate) async fn check(
        &self,
        turn: Turn,
        definition: &Definition,
        may_compile: impl FnOnce(),
    ) -> Result<Summary, Refusal> {
        let (compiled, mut has_compiled) = mpsc::channel(1);
        let dry_run = move || {
            let definition = definition.clone();
            self.dry_runs.run(turn, move || dry_run::check(definition, || _ = compiled.try_send(())))
        };
        let made = self.made_of(definition);
        let mut summary = pin!(made.summary.get_or_try_init(dry_run));
        tokio::select! {
            biased;
            summary = &mut summary => return summary.cloned(),
            Some(()) = has_compiled.recv() => may_compile(),
        }
        summary.await.cloned()
    }

    /// Compiles a workflow that will probably be planned soon.
    pub async fn compile_ahead(&self, turn: Turn, definition: &Definition) {
        if self.graph(turn, definition).await.is_ok_and(|graph| graph.size() > MAX_GRAPH_SIZE) {
            self.forget(definition);
        }
    }

    /// The workflow's graph, or its diagnostics.
    async fn graph(&self, turn: Turn, definition: &Definition) -> Result<Arc<Graph>, Vec<Diagnostic>> {
        let compile = || {
            let definition = definition.clone();
            self.host.compute(turn, move || definition.compile())
        };
        get_or_make(&self.made_of(definition).graph, compile).await
    }

    /// Its plan, unless it has errors.
    pub async fn plan(
        &self,
        turn: Turn,
        definition: &Definition,
        sizing: Sizing,
        revision: &Replan,
    ) -> Option<(Arc<Program>, Arc<Plan>)> {
        let graph = self.graph(turn, definition).await.ok()?;
        let plan = || {
            let (graph, revision) = (graph.clone(), revision.clone());
            self.host.compute(turn, move || {
                let plan = Arc::new(baton_optimizer::replanned(graph, sizing, revision));
                (Program::new(plan.clone()), plan)
            })
        };
        let is_large = graph.size() > MAX_GRAPH_SIZE;
        if is_large {
            self.forget(definition);
        }
        if is_large || *revision != Replan::default() {
            return Some(plan().await);
        }
        let made = self.made_of(definition);
        let first = get_or_make(&made.planned, plan).await;
        Some(if first.1.sizing == sizing { first } else { plan().await })
    }

    fn made_of(&self, definition: &Definition) -> Arc<Made> {
        if definition.workflow_bytes() > MAX_WORKFLOW_BYTES {
            return Arc::default();
        }
        let (digest, mut all) = (definition.digest(), self.made.lock());
        let known = all.iter().position(|(known, _)| *known == digest).and_then(|position| all.remove(position));
        all.truncate(MAX_REMEMBERED - 1);
        all.push_front(known.unwrap_or((digest, Arc::default())));
        all[0].1.clone()
    }

    fn forget(&self, definition: &Definition) {
        let digest = definition.digest();
        self.made.lock().retain(|(known, _)| *known != digest);
    }
}

/// What is in `cell`, or is being made for it. Another run's job may hang, and must not hold this one up for good.
async fn get_or_make<T: Clone, F: Future<Output = T>>(cell: &OnceCell<T>, make: impl Fn() -> F) -> T {
    let is_own = AtomicBool::new(false);
    let mut shared = Box::pin(cell.get_or_init(|| {
        is_own.store(true, Relaxed);
        make()
    }));
    match timeout(SHARING_TIMEOUT, &mut shared).await {
        Ok(made) => made.clone(),
        Err(_) if is_own.load(Relaxed) => shared.await.clone(),
        Err(_) => {
            drop(shared);
            make().await
        }
    }
}
