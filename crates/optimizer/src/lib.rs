//! Turns a workflow's [`Graph`] into a [`Plan`]. Every worker of a run plans for itself, so this is deterministic.
//!
//! [`plan`] has four phases, each in its own folder:
//!
//! 1. `rewrite` changes the graph, and decides which nodes run only once.
//! 2. `analysis` finds which columns matter, and guesses how many rows there are.
//! 3. `layout` chooses where each node runs, by the estimated time of the whole run.
//! 4. `cut` fuses the nodes into stages, and makes sure that they cannot deadlock.
//!
//! Once a run has counted its rows, [`replan`] says whether another plan would be better.

mod analysis;
mod cut;
mod layout;
mod replan;
mod rewrite;

use std::sync::Arc;

use baton_plan::{Counts, Graph, Plan, Replan, Sizing, fingerprint_tables};
pub use replan::{Improvement, Replanning, replan};

/// Plans a workflow. The same arguments give the same plan, in any process.
pub fn plan(graph: Arc<Graph>, sizing: Sizing) -> Plan {
    replanned(graph, sizing, Replan::default())
}

/// The same, for a run that may have been through a [`replan`].
pub fn replanned(graph: Arc<Graph>, sizing: Sizing, replan: Replan) -> Plan {
    let mut facts = analysis::Facts::of(rewrite::rewrite(&graph, sizing.all_rule_columns, sizing.tracks_errors));
    if replan == Replan::default() {
        facts = rewrite::push_down_top_k(facts, sizing);
    }
    let facts = settle(facts, sizing, &replan.shaping).counted(&replan.counts);
    let layout = layout::lay_out(&facts, sizing, &replan.picks);
    let mut plan = Plan { replan, ..cut::cut(graph, sizing, &facts, &layout) };
    plan.validate();
    fingerprint_tables(&mut plan);
    plan
}

/// Makes the rewrites that go by sizes.
fn settle(guessed: analysis::Facts, sizing: Sizing, counts: &Counts) -> analysis::Facts {
    rewrite::cut_into_range_buckets(guessed.counted(counts), sizing)
}

/// About the most memory that one of the workflow's operators needs, in all its shards together.
pub fn footprint_bytes(graph: &Graph) -> u64 {
    analysis::Facts::of(rewrite::rewrite(graph, false, false)).footprint_bytes() as u64
}
