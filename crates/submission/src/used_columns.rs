//! The columns of its inputs without which a workflow would mean something else.

use std::collections::BTreeSet;

use baton_plan::{ExprKind, Graph, Relation};

/// An input and a column of it that the `accepted` graph uses, and the `new` graph of the same workflow cannot.
pub fn lost_column<'a>(accepted: &'a Graph, new: &Graph) -> Option<(&'a str, &'a str)> {
    let gone = |at: usize| {
        let names = accepted.inputs[at].schema.fields().iter().map(|field| field.name().as_str());
        BTreeSet::from_iter(names.filter(|name| new.inputs[at].schema.fields().find(name).is_none()))
    };
    (0..accepted.inputs.len()).find_map(|at| {
        let gone = Some(gone(at)).filter(|gone| !gone.is_empty())?;
        // The order of a `DISTINCT ON` ends in all selected columns. Unlike a written key, one of those just falls away.
        let has_fewer_keys = window_keys(new) < window_keys(accepted);
        let (before, after) = (used_columns(accepted, at, has_fewer_keys), used_columns(new, at, has_fewer_keys));
        // In a `UNION` of `*`, the columns after one that is gone take other places.
        let has_shifted = !before.is_subset(&after) && !after.is_subset(&before);
        let column = gone.intersection(&before).next().or(gone.first().filter(|_| has_shifted))?;
        Some((accepted.inputs[at].name.as_str(), *column))
    })
}

fn window_keys(graph: &Graph) -> usize {
    let keys = |relation: &Relation| if let Relation::Window(_, window) = relation { window.order_by.len() } else { 0 };
    graph.nodes.iter().map(|node| keys(&node.relation)).sum()
}

/// Those that some plan may read, but for those that could only break a tie, or be named by a rule.
fn used_columns(graph: &Graph, input: usize, without_total_orders: bool) -> BTreeSet<&str> {
    let mut bare = graph.clone();
    for node in &mut bare.nodes {
        match &mut node.relation {
            Relation::Window(_, window) if without_total_orders && window.tie_breakers.is_empty() => {
                window.order_by.clear()
            }
            Relation::Window(_, window) => window.tie_breakers.clear(),
            Relation::Top(_, top) => top.order_by.truncate(top.written_keys),
            _ => {}
        }
        for expr in node.relation.exprs_mut() {
            expr.visit_mut(&mut |part| {
                if let ExprKind::Rules(call) = &mut part.kind {
                    call.arguments.fill(None);
                }
            });
        }
    }
    let positions = baton_optimizer::readable_columns(&bare).swap_remove(input);
    positions.into_iter().map(|at| graph.inputs[input].schema.field(at).name().as_str()).collect()
}
