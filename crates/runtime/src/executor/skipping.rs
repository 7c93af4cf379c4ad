//! Finds the rows that a stage must run in one version, and makes the passes that settle the others.
//!
//! The versions of a stage take turns at this, so that one pass serves all that are in flight. A turn needs compute
//! threads and nothing else, so waiting for one cannot deadlock. What the passes have found outlasts the epoch, in
//! the worker's cache.

use std::sync::Arc;

use baton_operators::{Decision, Part, Pass, PassLane, Remainder};
use baton_plan::{EvalError, Placement, Plan, Source};
use futures::future::join_all;
use tokio::sync::Mutex;

use super::{Executor, effort::Purpose, lane::Slot};
use crate::memory::{SkipperLoan, Stored};

/// The copies of rows in doubt may take this part of a worker's memory, for each run.
const MEMORY_PART: usize = 16;
/// Fewer rows are not worth a lane of their own in a pass.
const PASS_LANE_ROWS: usize = 128 << 10;

/// One for each part of a sharded stage, and else one; `None` where nothing can be skipped.
type OfStage = Vec<Option<Box<SkipperLoan>>>;

/// By stage. They are made at their first use.
pub(super) struct Skippers(Vec<Mutex<Option<OfStage>>>);

impl Skippers {
    pub fn new(plan: &Plan) -> Self {
        Self(plan.stages.iter().map(|_| Mutex::default()).collect())
    }
}

/// For each part of a sharded stage, or else once: what to run in place of the source, if anything.
pub(super) async fn remainders(slot: &Slot) -> Vec<Option<Arc<Remainder>>> {
    let (executor, version) = (&slot.opened.executor, slot.opened.version);
    let stage = &executor.plan.stages[slot.stage];
    let (true, Source::Table(table)) = (stage.skips_settled_rows, &stage.source) else { return Vec::new() };
    let parts = executor.tables.get(*table, version).await;
    let mut skippers = executor.skippers.0[slot.stage].lock().await;
    let is_in_memory = |part: &Arc<Stored>| part.loading_bytes() == 0;
    if !slot.has_lasting_source || !slot.lookups.iter().flatten().all(is_in_memory) {
        // A skipper would keep the rows from leaving memory.
        *skippers = None;
        return Vec::new();
    }
    let skippers = skippers.get_or_insert_with(|| {
        let sources = parts.chunks(if stage.placement == Placement::Sharded { 1 } else { parts.len().max(1) });
        let most_bytes = most_bytes(executor) / sources.len().max(1);
        let Executor { memory, program, plan, start, .. } = &**executor;
        let borrow = |(part, source)| {
            let make = |batches: &[_]| program.skipper(slot.stage, batches, most_bytes);
            memory.borrow_skipper((plan, start), (slot.stage, part), source, make).map(Box::new)
        };
        sources.enumerate().map(borrow).collect()
    });
    join_all(skippers.iter_mut().enumerate().map(|(part, skipper)| remainder(slot, part, skipper))).await
}

fn most_bytes(executor: &Executor) -> usize {
    let stages = executor.plan.stages.iter().filter(|stage| stage.skips_settled_rows).count();
    executor.memory.budget_bytes as usize / MEMORY_PART / stages
}

/// If anything goes wrong the skipper is dropped, and the lanes find out whether it concerns the run.
async fn remainder(slot: &Slot, part: usize, place: &mut Option<Box<SkipperLoan>>) -> Option<Arc<Remainder>> {
    let lookups = slot.lookups.iter().map(|parts| parts[part % parts.len()].load());
    let lookups: Vec<Arc<Part>> = lookups.collect::<Result<_, _>>().ok()?;
    place.as_mut()?.count_retired();
    let mut loan = place.take_if(|loan| !loan.skipper().is_resting(slot.opened.version))?;
    let iteration = slot.opened.iteration.clone();
    let (mut decision, mut loan) =
        compute(slot, move || Ok((loan.skipper().begin(&iteration, &lookups), loan))).await?;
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
    slot.opened.executor.compute_for(Purpose::Settling, slot.opened.version, Some(slot.stage), work).await.ok()
}
