//! A workflow as a graph of operators, and that graph cut into stages.
//!
//! `baton-sql` makes a [`Graph`]: what the workflow computes. This crate turns it into a [`Plan`]: where, and how
//! often. Every worker of a run plans for itself, so both steps are deterministic.
//!
//! [`plan`] has four phases, each in its own folder:
//!
//! 1. `rewrite` changes the graph, and decides which nodes run only once.
//! 2. `analysis` finds which columns matter, and guesses how many rows there are.
//! 3. `layout` chooses where each node runs, by the estimated time of the whole run.
//! 4. `cut` fuses the nodes into stages, and makes sure that they cannot deadlock.
//!
//! Once a run has counted its rows, [`review`] says whether another plan would be better.

mod analysis;
mod constant;
mod cut;
mod error;
mod explain;
mod expr;
mod expr_tools;
mod fingerprint;
mod graph;
mod graph_tools;
mod layout;
mod lineage;
mod newest_rules;
mod revision;
mod rewrite;
mod row_counter;
mod sieving;
mod size;
mod stage;
mod validate;

use std::sync::Arc;

pub use constant::Constant;
pub use error::*;
pub use expr::*;
pub use expr_tools::columns_of;
pub use graph::*;
pub use layout::FUNNEL_FACTOR;
pub use revision::{Improvement, Replanning, Revision, review};
pub use rewrite::{RANGE_BUCKET_FUNCTION, range_bucket};
pub use row_counter::{Count, RowCounter, Site};
pub use sieving::{Exception, Sieving, Threshold};
pub use size::TooLarge;
pub use stage::*;

/// Plans a workflow. The same arguments give the same plan, in any process.
pub fn plan(graph: Arc<Graph>, sizing: Sizing) -> Plan {
    revised_plan(graph, sizing, Revision::default())
}

/// The same, for a run that may have been through a [`review`].
pub fn revised_plan(graph: Arc<Graph>, sizing: Sizing, revision: Revision) -> Plan {
    let mut facts = analysis::Facts::of(rewrite::rewrite(&graph, sizing.all_rule_columns, sizing.tracks_errors));
    if revision == Revision::default() {
        facts = rewrite::push_down_top_k(facts, sizing);
    }
    let facts = settle(facts, sizing, &revision.shaping).counted(&revision.counts);
    let layout = layout::lay_out(&facts, sizing, &revision.picks);
    let mut plan = Plan { revision, ..cut::cut(graph, sizing, &facts, &layout) };
    plan.validate();
    fingerprint::fingerprint_tables(&mut plan);
    plan
}

/// Makes the rewrites that go by sizes.
fn settle(guessed: analysis::Facts, sizing: Sizing, counts: &revision::Counts) -> analysis::Facts {
    rewrite::cut_into_range_buckets(guessed.counted(counts), sizing)
}

/// About the most memory that one of the workflow's operators needs, in all its shards together.
pub fn footprint_bytes(graph: &Graph) -> u64 {
    analysis::Facts::of(rewrite::rewrite(graph, false, false)).footprint_bytes() as u64
}
