//! Finds the rows that a stage must run in one version, and makes the passes that settle the others.
//!
//! The versions of a stage take turns at this, so that one pass serves all that are in flight. A turn needs compute
//! threads and nothing else, so waiting for one cannot deadlock. What the passes have found outlasts the epoch, in
//! the worker's cache.
//!
//! All that skipping allocates is charged to an account of its own: boxes, proofs, copies and settled groups. If that
//! passes its limit, or the worker its budget, the epoch skips no more rows.

use std::sync::Arc;

use baton_operators::{Decision, Part, Pass, PassLane, Remainder};
use baton_plan::{EvalError, Placement, Plan, Source};
use baton_sandbox::Account;
use futures::future::join_all;
use tokio::sync::Mutex;

use super::{Executor, effort::Purpose, lane::Slot};
use crate::memory::{Memory, SkipperLoan, Stored};

/// The copies of rows in doubt may take this part of a worker's memory, for each run.
const MEMORY_PART: usize = 16;
/// All of skipping may take this part, and at least enough for the proofs over a few batches.
const ACCOUNT_PART: usize = 4;
const LEAST_ACCOUNT_BYTES: usize = 64 << 20;
/// Fewer rows are not worth a lane of their own in a pass.
const PASS_LANE_ROWS: usize = 128 << 10;

/// One for each part of a sharded stage, and else one; `None` where nothing can be skipped.
type OfStage = Vec<Option<Box<SkipperLoan>>>;

pub(super) struct Skippers {
    /// They are made at their first use.
    by_stage: Vec<Mutex<Option<OfStage>>>,
    account: Arc<Account>,
}

impl Skippers {
    pub fn new(plan: &Plan, memory: &Memory) -> Self {
        let account = Account::optional(LEAST_ACCOUNT_BYTES.max(memory.budget_bytes as usize / ACCOUNT_PART));
        Self { by_stage: plan.stages.iter().map(|_| Mutex::default()).collect(), account }
    }
}

/// Once the account is stopped, the skippers go back to the cache, which can drop them. The next version may be far off.
fn give_up_on_shortage(executor: &Arc<Executor>) {
    let weak = Arc::downgrade(executor);
    executor.skippers.account.on_stop(move |shortage| {
        let Some(executor) = weak.upgrade() else { return };
        tracing::info!(run = executor.start.run.id, %shortage, "no more settled rows are skipped");
        executor.clone().spawn(async move {
            for skippers in &executor.skippers.by_stage {
                *skippers.lock().await = None;
            }
        });
    });
}

/// For each part of a sharded stage, or else once: what to run in place of the source, if anything.
pub(super) async fn remainders(slot: &Slot) -> Vec<Option<Arc<Remainder>>> {
    show(slot, true).await
}

/// Shows a version that is not run. After the newest, the skippers go to the cache.
pub(super) async fn rehearse(slot: &Slot, is_newest: bool) {
    show(slot, is_newest).await;
    if is_newest {
        *slot.opened.executor.skippers.by_stage[slot.stage].lock().await = None;
    }
}

async fn show(slot: &Slot, may_settle: bool) -> Vec<Option<Arc<Remainder>>> {
    let (executor, version) = (&slot.opened.executor, slot.opened.version);
    let stage = &executor.plan.stages[slot.stage];
    let (true, Source::Table(table)) = (stage.skips_settled_rows, &stage.source) else { return Vec::new() };
    let parts = executor.tables.get(*table, version).await;
    let mut skippers = executor.skippers.by_stage[slot.stage].lock().await;
    if executor.skippers.account.shortage().is_some() {
        return Vec::new();
    }
    let is_in_memory = |part: &Arc<Stored>| part.loading_bytes() == 0;
    if !slot.has_lasting_source || !slot.lookups.iter().flatten().all(is_in_memory) {
        // A skipper would keep the rows from leaving memory.
        *skippers = None;
        return Vec::new();
    }
    let skippers = skippers.get_or_insert_with(|| {
        give_up_on_shortage(executor);
        let sources = parts.chunks(if stage.placement == Placement::Sharded { 1 } else { parts.len().max(1) });
        let most_bytes = most_bytes(executor) / sources.len().max(1);
        let Executor { memory, program, plan, start, .. } = &**executor;
        let borrow = |(part, source)| {
            let make = |batches: &[_]| program.skipper(slot.stage, batches, most_bytes);
            memory.borrow_skipper((plan, start), (slot.stage, part), source, make).map(Box::new)
        };
        sources.enumerate().map(borrow).collect()
    });
    join_all(skippers.iter_mut().enumerate().map(|(part, skipper)| remainder(slot, part, skipper, may_settle))).await
}

fn most_bytes(executor: &Executor) -> usize {
    let stages = executor.plan.stages.iter().filter(|stage| stage.skips_settled_rows).count();
    executor.memory.budget_bytes as usize / MEMORY_PART / stages
}

/// If anything goes wrong the skipper is dropped, and the lanes find out whether it concerns the run.
async fn remainder(
    slot: &Slot,
    part: usize,
    place: &mut Option<Box<SkipperLoan>>,
    may_settle: bool,
) -> Option<Arc<Remainder>> {
    let lookups = slot.lookups.iter().map(|parts| parts[part % parts.len()].load());
    let lookups: Vec<Arc<Part>> = lookups.collect::<Result<_, _>>().ok()?;
    place.as_mut()?.count_retired();
    let mut loan = place.take_if(|loan| !loan.skipper().is_resting(slot.opened.version))?;
    let (opened, stage) = (slot.opened.clone(), slot.stage);
    let begin = move || {
        // The run needs the rules anyway, so they are not skipping's to pay for.
        opened.bind_rules(stage);
        opened.executor.skippers.account.run(|| {
            if may_settle {
                return (loan.skipper().begin(&opened.iteration, &lookups), loan);
            }
            loan.skipper().watch(&opened.iteration, &lookups);
            (Decision::Run(None), loan)
        })
    };
    let begin = || begin().map_err(EvalError::from);
    let (executor, version) = (&slot.opened.executor, slot.opened.version);
    let (mut decision, mut loan) = executor.compute_for(Purpose::Settling, version, Some(stage), begin).await.ok()?;
    loop {
        match decision {
            Decision::Run(remainder) => {
                *place = Some(loan);
                return remainder;
            }
            Decision::Settle(pass) => {
                let lanes = make_pass(slot, &pass).await;
                (decision, loan) = compute(slot, move || Ok((loan.skipper().finish(&pass, lanes), loan))).await?;
            }
        }
    }
}

async fn make_pass(slot: &Slot, pass: &Arc<Pass>) -> Option<Vec<PassLane>> {
    let executor = &slot.opened.executor;
    executor.meter.add_pass(slot.stage, pass.rows());
    // Only the rows of a scattered stage may change their order.
    let lanes = match executor.plan.stages[slot.stage].placement {
        Placement::Scattered => (pass.rows() / PASS_LANE_ROWS).clamp(1, executor.host.runtime.threads()),
        _ => 1,
    };
    let run = async |mut lane: PassLane| loop {
        let has_more;
        (has_more, lane) = compute(slot, move || Ok((lane.step()?, lane))).await?;
        if !has_more {
            executor.meter.add_settling(slot.stage, lane.nanoseconds());
            return Some(lane);
        }
    };
    join_all((0..lanes).map(|_| run(pass.lane()))).await.into_iter().collect()
}

async fn compute<T: Send + 'static>(
    slot: &Slot,
    work: impl FnOnce() -> Result<T, EvalError> + Send + 'static,
) -> Option<T> {
    let account = slot.opened.executor.skippers.account.clone();
    let work = move || account.run(work)?;
    slot.opened.executor.compute_for(Purpose::Settling, slot.opened.version, Some(slot.stage), work).await.ok()
}
