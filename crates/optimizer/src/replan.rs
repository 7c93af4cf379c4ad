//! Replanning, from the rows and bytes that a run has counted.
//!
//! A plan says where its rows can be counted ([`RowCounter`]). Given those counts, [`replan`] prices the rest of the
//! run by the present plan and by the best one that it can find. If that is clearly better it gives a [`Replan`],
//! from which every worker makes the new plan. Nothing here knows of clocks, so a busy machine changes no plan.

use baton_plan::{Count, Counts, Placement, Plan, Replan, RowCounter, Subject};
use serde::{Deserialize, Serialize};

use crate::{
    analysis::Samples,
    layout::{self, Outlook, Present, Proposal},
    rules::Rewritten,
};

/// The rest of the run, with its new epoch, must be priced at no more than this part of what it is now, apart from what no plan avoids. Prices are rough.
const MOST_PRICE_RATIO: f64 = 0.75;
/// To begin a new epoch takes so many nanoseconds, and so many more for each worker that the coordinator
/// calls.
const EPOCH: f64 = 50e6;
const EPOCH_PER_WORKER: f64 = 1e6;
/// The gain must be this much in each iteration. Below that, messages decide the time, and their price is the roughest.
const LEAST_ITERATION_GAIN: f64 = 750e3;
/// Counts say little about iterations that are further off than this.
const HORIZON_ITERATIONS: u64 = 200;
/// A key with a smaller share of the rows than this is not mentioned.
const NOTABLE_SKEW: f64 = 0.15;

/// When a run changes its plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Replanning {
    /// It keeps its first.
    Never,
    /// For a clear gain.
    #[default]
    IfItPays,
    /// For any gain, so that tiny runs do it too.
    Eagerly,
}

/// A better way to go on.
#[derive(Clone, Debug)]
pub struct Improvement {
    /// What to make the plan from.
    pub replan: Replan,
    /// Why, for the analyst.
    pub reason: String,
}

/// Looks for a better plan for the `iterations` that are left. `shown` has a version's mean at each of the plan's row
/// counters.
pub fn replan(plan: &Plan, shown: &[Count], iterations: u64, replanning: Replanning) -> Option<Improvement> {
    let rewritten = Rewritten::new(&plan.graph, plan.sizing);
    let (present, layout, declines) = rewritten.laid_out(&plan.replan);

    let (mut counts, mut samples, mut traffic) = (Counts::new(), Samples::new(), plan.replan.traffic.clone());
    for (row_counter, count) in plan.row_counters.iter().zip(shown) {
        if let Subject::Output(node) | Subject::Prepared(node) = row_counter.subject {
            counts.insert(present.names[node], count.rows.ceil() as u64);
        }
        if let Subject::Key(node, column) = row_counter.subject {
            samples.extend(count.commonest().map(|share| ((present.names[node], column), share)));
        }
        layout::learn(&mut traffic, plan, &present, &layout, (row_counter, count));
    }
    // No one knows when `until` will hold.
    let iterations = (if plan.graph.until.is_some() { iterations / 2 } else { iterations }).min(HORIZON_ITERATIONS);
    let outlook = Outlook { sizing: plan.sizing, iterations, traffic: &traffic };
    let present = present.counted(&counts).sampled(&samples);
    let going_on = Present::new(&present, &layout, outlook);
    let mut proposals = vec![(going_on.propose(&present), &plan.replan.shaping, declines)];
    let reshaped = rewritten.shapes(&counts).into_iter().filter(|(facts, _)| facts.names != present.names);
    let reshaped =
        Vec::from_iter(reshaped.map(|(facts, declines)| (facts.counted(&counts).sampled(&samples), declines)));
    proposals.extend(reshaped.iter().map(|(facts, declines)| (going_on.propose(facts), &counts, *declines)));
    let (Proposal { picks, price }, shaping, declines_priced_rules) =
        proposals.into_iter().min_by(|a, b| a.0.price.total_cmp(&b.0.price))?;
    let (present_price, shaping) = (going_on.price(), shaping.clone());

    // The versions in flight are begun again, and as many more run before the operators have learnt what they knew.
    let lost_part = 2.0 * plan.graph.in_flight as f64 / iterations.max(1) as f64;
    let new_epoch = EPOCH + EPOCH_PER_WORKER * plan.sizing.workers as f64 + price * lost_part.min(1.0);
    let least_gain = LEAST_ITERATION_GAIN * iterations as f64;
    let avoidable = present_price - going_on.unavoidable();
    let pays = match replanning {
        Replanning::Never => false,
        Replanning::IfItPays => {
            present_price - price - new_epoch >= least_gain.max(avoidable * (1.0 - MOST_PRICE_RATIO))
        }
        Replanning::Eagerly => price < present_price,
    };
    let percent = 100.0 * price / present_price;
    pays.then(|| Improvement {
        reason: format!("{}; the rest of the run is priced at {percent:.0}% of what it was", surprise(plan, shown)),
        replan: Replan { counts, shaping, traffic, picks, declines_priced_rules },
    })
}

/// What the row counters show that is worth telling: the count that was furthest off, and a hot key.
fn surprise(plan: &Plan, shown: &[Count]) -> String {
    let counted = || {
        plan.row_counters.iter().zip(shown).filter(|(row_counter, count)| {
            count.rows > 0.0 && !matches!(row_counter.subject, Subject::Key(..) | Subject::Sent(..))
        })
    };
    let error = |(row_counter, count): &(&RowCounter, &Count)| {
        let expected = row_counter.expected_rows as f64;
        // Many rows weigh more than few.
        count.rows.max(expected) * libm::log2(count.rows / expected).abs()
    };
    let outputs = counted().filter(|(row_counter, _)| !matches!(row_counter.subject, Subject::Hashed(..)));
    let Some((row_counter, count)) = outputs.max_by(|a, b| error(a).total_cmp(&error(b))) else {
        return "the loop has no rows".into();
    };
    let rows =
        format!("{} has {:.0} rows where {} were expected", row_counter.origin, count.rows, row_counter.expected_rows);
    let sharded = counted().filter(|(row_counter, _)| row_counter.placement == Placement::Sharded);
    match sharded.max_by(|a, b| a.1.most_rows.total_cmp(&b.1.most_rows)) {
        Some((row_counter, count)) if count.hottest() >= Some(NOTABLE_SKEW) => {
            let percent = 100.0 * count.most_rows / count.rows;
            format!("{rows}, and one of {:.0} lanes has {percent:.0}% of {}", count.parts, row_counter.origin)
        }
        _ => rows,
    }
}
