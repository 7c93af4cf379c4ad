//! Drops rows on their way down an edge, where those of several workers meet.
//!
//! Each of 1,000 workers sends its own first 50 rows of a group, and one worker wants the first 50 of them all. The
//! same partial top-k, applied again at each relay, spares that worker all but one in thirty.

use std::sync::Arc;

use baton_columns::{BATCH_ROWS, Batch, Iteration, Kernels};
use baton_plan::{EdgeId, ExprKind, Limit, Operator, Pipe, Plan};

use crate::{
    Result,
    partial_top_k::{PartialTopK, PartialTopKSpec},
};

/// The partial top-k that a relay applies to the rows of one edge.
#[derive(Clone)]
pub struct RelayTopK(Arc<PartialTopKSpec>);

impl RelayTopK {
    /// If the edge's rows come straight from a partial top-k that goes by their columns alone, and so needs no state.
    pub fn of(plan: &Plan, edge: EdgeId) -> Option<Self> {
        let pipes = plan.stages[plan.edges[edge].from].operators();
        let Operator::PartialTopK { keys, order_by, limit, .. } =
            &pipes.iter().find(|pipe| feeds(pipe, edge))?.operator
        else {
            return None;
        };
        let mut values = keys.iter().chain(order_by.iter().map(|key| &key.value));
        let is_plain = matches!(limit, Limit::Rows(_)) && values.all(|value| matches!(value.kind, ExprKind::Column(_)));
        is_plain.then(|| Self(Arc::new(PartialTopKSpec::new(keys, order_by, *limit, Kernels::configured()))))
    }

    /// Those of the rows that may still matter.
    pub fn apply(&self, batches: Vec<Batch>, iteration: &Iteration) -> Result<Vec<Batch>> {
        let mut partial_top_k = PartialTopK::new(self.0.clone());
        batches.into_iter().try_for_each(|batch| partial_top_k.add(batch, iteration))?;
        let kept = partial_top_k.take(iteration)?;
        let rows: usize = kept.iter().map(Batch::rows).sum();
        Ok(if (1..=BATCH_ROWS).contains(&rows) { vec![Batch::concat(&kept)] } else { kept })
    }
}

/// Whether the edge gets the very rows that `pipe` gives.
fn feeds(pipe: &Pipe, edge: EdgeId) -> bool {
    pipe.readers.iter().any(|reader| match reader.operator {
        Operator::Send(sent) => sent == edge,
        Operator::UnlessLast => feeds(reader, edge),
        _ => false,
    })
}
