//! How much memory a workflow's largest operator may need. That decides into how many shards a run is cut, if its
//! workers are short of memory.

use baton_plan::{JoinKind, NodeId, Relation};

use super::{
    Facts,
    counted::Known,
    estimate::{Outlook, estimates},
};

/// A join or a window has its rows once as they came, once in one piece, and once in order.
const COPIES: f64 = 3.0;
/// For each row: a hash table's slot, or what a sort needs.
const INDEX_BYTES: f64 = 16.0;
const SORT_BYTES: f64 = 48.0;
/// Each key and call of a group, in its table and again in the result.
const VALUE_BYTES: f64 = 16.0;

impl Facts {
    /// The most that one operator holds, in all its shards together, if no condition drops a row.
    pub fn footprint_bytes(&self) -> f64 {
        let (graph, worst) = (self.graph(), estimates(&self.scoped, &self.limits, Outlook::Worst, &Known::default()));
        // A join's condition may be all that keeps its pairs few.
        let most_rows = graph.inputs.iter().map(|input| input.rows as f64).sum::<f64>();
        let rows = |node: NodeId| worst[node].rows.min(most_rows);
        let footprint = |node: NodeId| {
            let indexed = |input: NodeId, side| rows(input) * (COPIES * self.row_bytes(node, side) + INDEX_BYTES);
            match &graph.nodes[node].relation {
                Relation::Join(_, right, join)
                    if matches!(join.kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark) =>
                {
                    indexed(*right, 1)
                }
                Relation::Join(left, right, _) => indexed(*left, 0).min(indexed(*right, 1)),
                Relation::Aggregate(_, aggregation) => {
                    // A call that no one reads is not computed.
                    let values =
                        aggregation.keys.len() + self.needs.outputs[node].range(aggregation.keys.len()..).count();
                    rows(node) * (VALUE_BYTES * values as f64 + INDEX_BYTES)
                }
                Relation::Window(..) => rows(node) * (COPIES * self.row_bytes(node, 0) + SORT_BYTES),
                Relation::Carried(_) => rows(node) * (VALUE_BYTES * graph.width(node) as f64 + INDEX_BYTES),
                _ => 0.0,
            }
        };
        (0..graph.nodes.len()).map(footprint).fold(0.0, f64::max)
    }
}
