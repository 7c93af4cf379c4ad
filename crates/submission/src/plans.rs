//! Compiling and planning. Every worker plans for itself, and remembers what it has lately made.

use std::{
    collections::BTreeSet,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use baton_host::{Host, Shared, Turn};
use baton_inputs::{DataRoot, Inputs};
use baton_operators::Program;
use baton_plan::{Graph, Plan, Replan, Sizing};
use baton_protocol::{
    Digest,
    view::{Diagnostic, Refusal, Submit},
};
use baton_sandbox::{Account, Shortage};
use tokio::{sync::OnceCell, time::timeout};

use crate::{
    Definition, PinnedInput, Summary,
    dry_run::{self, DryRuns, Needs},
    recent::Recent,
    slots::Slots,
};

/// A longer workflow is neither remembered nor planned ahead of time.
pub const MAX_WORKFLOW_BYTES: usize = 32 << 10;
/// Nor is one remembered whose graph has a greater [`Graph::size`].
const MAX_GRAPH_SIZE: usize = 20_000;
/// How long one run waits for what another is making of the same workflow.
const SHARING_TIMEOUT: Duration = Duration::from_secs(10);
/// A run's next step may map about so much more of the program, if the system caches that in huge pages.
const STEP_PROGRAM_BYTES: u64 = 64 << 20;

/// What this worker has lately made of workflows.
pub struct Plans {
    pub(crate) host: Host,
    pub(crate) dry_runs: DryRuns,
    /// For compiling and planning in this process.
    planning: Slots,
    budget_bytes: u64,
    /// By the workflow's text.
    needs: Recent<OnceCell<Needs>>,
    /// By the definition [`as_compiled`].
    compiled: Recent<Compiled>,
    /// By the whole definition, and for the first sizing that was asked for.
    planned: Recent<OnceCell<(Arc<Program>, Arc<Plan>)>>,
}

/// Why a worker has no plan for a workflow that was accepted.
#[derive(Debug, thiserror::Error)]
pub enum NoPlan {
    /// It is of another edition.
    #[error(
        "the run was submitted to another release of Baton, in which its workflow may have meant something else, so nothing \
         of it is computed here; a fork can go on from its last version"
    )]
    OtherRelease,
    /// It does not compile here, for this reason.
    #[error("the workflow was accepted by another build of Baton, and does not compile in this one: {0}")]
    Invalid(String),
    /// The worker was short of memory.
    #[error("too little room for planning: {0}")]
    NoRoom(#[from] Shortage),
}

#[derive(Default)]
struct Compiled {
    /// Whether a dry run here has shown that compiling is safe and quick.
    may_compile: Shared<bool>,
    /// Once it has passed one.
    summary: OnceCell<Summary>,
    /// Whether that has been asked for.
    is_checked: AtomicBool,
    /// See [`Plans::check_unpruned`].
    unpruned: OnceCell<Summary>,
    graph: OnceCell<Result<Arc<Graph>, Vec<Diagnostic>>>,
}

impl Plans {
    /// With nothing remembered, for a worker with this memory budget.
    pub fn new(host: &Host, budget_bytes: u64) -> Arc<Self> {
        let (needs, compiled, planned) = Default::default();
        let planning = Slots::new(host, host.runtime.threads() + 2, host.runtime.threads() + 1);
        Arc::new(Self {
            host: host.clone(),
            dry_runs: DryRuns::new(host),
            planning,
            budget_bytes,
            needs,
            compiled,
            planned,
        })
    }

    /// Makes the dry run of a submission that is about to come, from a preview of its inputs. The submission finds it
    /// made, or under way, if its pins show the same inputs. Without a preview this only gets a sandbox ready.
    /// `may_compile` is called whenever it has proved safe for any worker to compile the workflow.
    pub async fn check_ahead(&self, inputs: &Arc<Inputs>, request: &Submit, may_compile: impl Fn(&Definition)) {
        let turn = Turn::brief(&request.owner, &request.id);
        let Ok(needs) = self.needs_of_request(request).await else { return };
        let Ok(params) = needs.params(&request.params) else { return };
        let Ok(paths) = needs.paths(&params) else { return };
        let preview = move |root: &str| paths.iter().map(|it| baton_connectors::preview(root, &it.spec)).collect();
        match (DataRoot { inputs, name: &request.data, turn }).with(preview).await {
            Some(inputs) if request.workflow.len() <= MAX_WORKFLOW_BYTES => {
                let definition = Definition {
                    workflow: request.workflow.clone(),
                    data: request.data.clone(),
                    params,
                    edition: crate::EDITION,
                    inputs,
                    ..Definition::default()
                };
                if self.check(turn, &definition, || may_compile(&definition)).await.is_ok() {
                    // More workers may have started meanwhile.
                    may_compile(&definition);
                }
            }
            _ => self.dry_runs.warm_up().await,
        }
    }

    /// The request with only those settings that differ from the defaults, each in its parameter's type. Two requests for
    /// the same run then have the same digest.
    pub async fn with_plain_settings(&self, mut request: Submit) -> Result<Submit, Refusal> {
        if !request.params.is_empty() {
            let needs = self.needs_of_request(&request).await?;
            request.params = needs.params(&request.params)?;
            request.params.retain(|name, value| needs.defaults.get(name) != Some(value));
        }
        Ok(request)
    }

    /// Every parameter of the request's workflow, with the value that its run would use.
    pub async fn params_of(&self, request: &Submit) -> Result<baton_protocol::params::Params, Refusal> {
        self.needs_of_request(request).await?.params(&request.params)
    }

    async fn needs_of_request(&self, request: &Submit) -> Result<Needs, Refusal> {
        let (turn, sent) = (Turn::brief(&request.owner, &request.id), crate::sent_models::names(&request.models, None));
        self.needs(turn, &request.workflow, &sent).await
    }

    /// The workflow's inputs and parameters, as a sandbox has parsed them.
    pub(crate) async fn needs(
        &self,
        turn: Turn,
        workflow: &str,
        sent_models: &BTreeSet<String>,
    ) -> Result<Needs, Refusal> {
        self.needs_of(turn, workflow, sent_models, None).await
    }

    /// The same, or else those of a `question` about it.
    pub(crate) async fn needs_of(
        &self,
        turn: Turn,
        workflow: &str,
        sent_models: &BTreeSet<String>,
        question: Option<&baton_sql::Question>,
    ) -> Result<Needs, Refusal> {
        let parse = || {
            let (workflow, sent_models, question) = (workflow.to_owned(), sent_models.clone(), question.cloned());
            self.dry_runs.run(turn, move || dry_run::needs(workflow, sent_models, question))
        };
        let key = (workflow.len() <= MAX_WORKFLOW_BYTES)
            .then(|| baton_protocol::codec::encode(&(workflow, sent_models, question)));
        let key = key.map(|texts| Digest::of(&texts));
        self.needs.get(key).get_or_try_init(parse).await.cloned()
    }

    /// Makes the workflow's dry run, unless it has lately passed one. If that shows early on that compiling is safe,
    /// `may_compile` is called.
    pub(crate) async fn check(
        &self,
        turn: Turn,
        definition: &Definition,
        may_compile: impl FnOnce(),
    ) -> Result<Summary, Refusal> {
        self.check_unpruned(turn, definition, &[], may_compile).await
    }

    /// The same, before these `inputs` are pruned. A filter on one with partitions will probably change what the plans are made
    /// from, so none is made yet.
    pub(crate) async fn check_unpruned(
        &self,
        turn: Turn,
        definition: &Definition,
        inputs: &[PinnedInput],
        may_compile: impl FnOnce(),
    ) -> Result<Summary, Refusal> {
        let check = self.compiled.get(key_of(&as_compiled(definition)));
        let has_partitions = |&at: &usize| matches!(&inputs[at].files[..], [first, _, ..] if first.is_in_partition());
        let prunable = Vec::from_iter((0..inputs.len()).filter(has_partitions));
        let is_whole = check.is_checked.fetch_or(prunable.is_empty(), Relaxed) || prunable.is_empty();
        let (made, prunable) = if is_whole { (&check.summary, Vec::new()) } else { (&check.unpruned, prunable) };
        let dry_run = || {
            let (check, definition) = (check.clone(), without_contents(definition));
            let compiled = move || check.may_compile.update(|may_compile| *may_compile = true);
            self.dry_runs.run(turn, move || dry_run::check(definition, prunable, compiled))
        };
        let mut summary = pin!(made.get_or_try_init(dry_run));
        tokio::select! {
            biased;
            summary = &mut summary => return summary.cloned(),
            () = check.may_compile.until(|may_compile| *may_compile) => may_compile(),
        }
        summary.await.cloned()
    }

    /// Compiles a workflow that will probably be planned soon.
    pub async fn compile_ahead(&self, turn: Turn, definition: &Definition) {
        if self
            .graph(turn, &Account::optional(usize::MAX), definition)
            .await
            .is_ok_and(|graph| graph.size() > MAX_GRAPH_SIZE)
        {
            self.forget(definition);
        }
    }

    /// The workflow's graph without its inputs' fingerprints or ranges.
    pub async fn graph(
        &self,
        turn: Turn,
        account: &Arc<Account>,
        definition: &Definition,
    ) -> Result<Arc<Graph>, NoPlan> {
        if !definition.is_of_this_edition() {
            return Err(NoPlan::OtherRelease);
        }
        let definition = as_compiled(definition);
        let compile = || {
            let definition = definition.clone();
            self.compute(turn, account, move || definition.compile())
        };
        get_or_make(&self.compiled.get(key_of(&definition)).graph, compile)
            .await?
            .map_err(|errors| NoPlan::Invalid(errors.into_iter().map(|it| it.cause).next().unwrap_or_default()))
    }

    async fn compute<T: Send + 'static>(
        &self,
        turn: Turn,
        account: &Arc<Account>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Shortage> {
        let (account, runtime, budget_bytes) = (account.clone(), self.host.runtime.clone(), self.budget_bytes);
        let make_room = move || {
            if runtime.resident_bytes().is_some_and(|bytes| bytes + STEP_PROGRAM_BYTES > budget_bytes) {
                runtime.release_program();
            }
        };
        let job = move || {
            make_room();
            let made = account.run(work);
            make_room();
            made
        };
        self.planning.compute(turn, job).await
    }

    /// Its plan. What has to be made for that is charged to `account`.
    pub async fn plan(
        &self,
        turn: Turn,
        account: &Arc<Account>,
        definition: &Definition,
        sizing: Sizing,
        revision: &Replan,
    ) -> Result<(Arc<Program>, Arc<Plan>), NoPlan> {
        let graph = self.graph(turn, account, definition).await?;
        let plan = || {
            let (graph, pinned, revision) = (graph.clone(), definition.inputs.clone(), revision.clone());
            self.compute(turn, account, move || {
                let mut graph = Graph::clone(&graph);
                assert_eq!(graph.inputs.len(), pinned.len(), "a graph has its definition's inputs, in order");
                for (input, pinned) in graph.inputs.iter_mut().zip(pinned) {
                    (input.column_fingerprints, input.ranges) = (pinned.column_fingerprints, pinned.ranges);
                    input.fingerprint = pinned.fingerprint;
                }
                let plan = Arc::new(baton_optimizer::replanned(graph.into(), sizing, revision));
                (Program::new(plan.clone()), plan)
            })
        };
        let is_large = graph.size() > MAX_GRAPH_SIZE;
        if is_large {
            self.forget(definition);
        }
        if is_large || *revision != Replan::default() {
            return Ok(plan().await?);
        }
        let first = get_or_make(&self.planned.get(key_of(definition)), plan).await?;
        Ok(if first.1.sizing == sizing { first } else { plan().await? })
    }

    fn forget(&self, definition: &Definition) {
        self.compiled.forget(as_compiled(definition).digest());
    }
}

/// A graph does not depend on the ranges, which are others after the dry run than before it.
/// A summary that is found by this may have the ranges of earlier files, which only choose among plans.
pub(crate) fn as_compiled(definition: &Definition) -> Definition {
    let mut definition = without_contents(definition);
    definition.inputs.iter_mut().for_each(|input| input.ranges.clear());
    definition
}

/// A dry run comes before the contents are pinned. What it says about tables and placement thus stays as files are added.
fn without_contents(definition: &Definition) -> Definition {
    let mut definition = definition.clone();
    for input in &mut definition.inputs {
        input.forget_contents();
    }
    definition
}

fn key_of(definition: &Definition) -> Option<Digest> {
    (definition.workflow_bytes() <= MAX_WORKFLOW_BYTES).then(|| definition.digest())
}

/// What is in `cell`, or is being made for it. Another run's job may hang, and must not hold this one up for good.
async fn get_or_make<T: Clone, F: Future<Output = Result<T, Shortage>>>(
    cell: &OnceCell<T>,
    make: impl Fn() -> F,
) -> Result<T, Shortage> {
    let is_own = AtomicBool::new(false);
    let mut shared = Box::pin(cell.get_or_try_init(|| {
        is_own.store(true, Relaxed);
        make()
    }));
    match timeout(SHARING_TIMEOUT, &mut shared).await {
        Ok(made) => made.cloned(),
        Err(_) if is_own.load(Relaxed) => shared.await.cloned(),
        Err(_) => {
            drop(shared);
            make().await
        }
    }
}
