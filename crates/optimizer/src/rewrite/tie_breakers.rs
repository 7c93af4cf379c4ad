//! Leaves out the columns that could break a window's ties, and are unlikely to.
//!
//! A `row_number()` straight over an input has all its columns for tie breakers, prose included, which may be ten times
//! the rest. But the first column is nearly always an id. A wrong guess costs time only: see
//! [`baton_plan::EvalError::UnbrokenTie`].
//!
//! Whether a plan meets a tie depends on the plan, since a filter or a partial top-k may drop the tied rows first. So
//! the scan still decodes the columns that are left out, and damage in them fails the run under every plan. They are
//! neither sent nor kept.

use baton_plan::{Graph, Relation};

use crate::analysis::{Needs, is_free_text};

/// Keeps only the first tie breaker of each window that has prose among the others.
pub(crate) fn prune_tie_breakers(mut graph: Graph) -> Graph {
    let needed_before = Needs::of(&graph).of_inputs(&graph);
    for node in &mut graph.nodes {
        let Relation::Window(_, window) = &mut node.relation else { continue };
        let others = || window.tie_breakers.iter().skip(1).map(|&column| node.schema.field(column));
        if others().any(|field| is_free_text(field.name(), field.data_type())) {
            window.pruned = others().next().map(|field| field.name().clone());
            window.tie_breakers.truncate(1);
        }
    }
    let needed_after = Needs::of(&graph).of_inputs(&graph);
    for (input, (before, after)) in graph.inputs.iter_mut().zip(needed_before.iter().zip(&needed_after)) {
        input.checked_columns.extend(before.difference(after));
    }
    graph
}
