//! Prepares `amount_cents` in place of `amount_cents / 100000.0 - 1.0`, and computes the float wherever the loop uses it.
//!
//! It is the opposite of hoisting. A float takes eight bytes, and a small integer or a condition a fraction of that. A
//! step or two in the processor's cache cost less than reading the difference from memory.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, Graph, Node, NodeId, Relation, columns_of};
use datafusion_expr::Operator::{Divide, Minus, Multiply, Plus};

use super::{
    descent::{append, descend},
    hoist::{Goal, move_parts},
    rebuild,
    scopes::varying_nodes,
};
use crate::analysis::{Estimate, estimate_unscoped};

/// The most steps of arithmetic that the loop takes on for one use of a feature.
const MOST_STEPS: usize = 2;
/// A smaller table stays in the processor's caches.
const LEAST_ROWS: f64 = 100_000.0;

/// Does that for the expressions that meet each prepared row at most once.
pub(crate) fn narrow_features(graph: Graph) -> Graph {
    let (graph, varies, estimates) = read_ahead_of_pairs(graph);
    // For each node, the rows of the largest prepared table that leads to it.
    let mut prepared_rows: Vec<f64> = Vec::new();
    for (id, node) in graph.nodes.iter().enumerate() {
        let of_inputs = node.relation.inputs().into_iter().map(|input| prepared_rows[input]).fold(0.0, f64::max);
        prepared_rows.push(if varies[id] { of_inputs } else { estimates[id].rows });
    }
    let is_reader = |id: usize| varies[id] && prepared_rows[id] >= LEAST_ROWS.max(estimates[id].rows);
    let is_target = |id: usize| !varies[id] && !matches!(graph.nodes[id].relation, Relation::Project(..));
    let goal = Goal {
        is_target: (0..varies.len()).map(is_target).collect(),
        is_reader: (0..varies.len()).map(is_reader).collect(),
        is_wanted: |part| part.as_column().is_some() && part.data_type == DataType::Float64,
        split: Some(|value| split(value, MOST_STEPS)),
        may_fail: false,
    };
    move_parts(graph, goal)
}

fn sized(graph: Graph) -> (Graph, Vec<bool>, Vec<Estimate>) {
    let varies = varying_nodes(&graph);
    let (graph, estimates) = estimate_unscoped(graph, &varies);
    (graph, varies, estimates)
}

/// Where a cross join pairs each prepared row with several of the state, puts a projection ahead of it that reads the
/// features. They are then computed there, once for all pairs of their row.
fn read_ahead_of_pairs(graph: Graph) -> (Graph, Vec<bool>, Vec<Estimate>) {
    let (graph, varies, estimates) = sized(graph);
    let features_of = |id: NodeId| {
        let Relation::Join(left, right, join) = &graph.nodes[id].relation else { return None };
        let is_paired =
            |input: &NodeId| !varies[*input] && (LEAST_ROWS..estimates[id].rows).contains(&estimates[*input].rows);
        let side = [*left, *right].iter().position(is_paired).filter(|_| varies[id] && join.keys.is_empty())?;
        let input = [*left, *right][side];
        let features = Vec::from_iter((0..graph.width(input)).filter(|&at| is_feature(&graph, input, at)));
        (!features.is_empty()).then_some((side, features))
    };
    let found = Vec::from_iter((0..graph.nodes.len()).map(features_of));
    if found.iter().all(Option::is_none) {
        return (graph, varies, estimates);
    }
    sized(rebuild(graph, |graph, old, mut node| {
        if let Some((side, features)) = &found[old] {
            let input = node.relation.inputs()[*side];
            let (like, mut values) =
                (Node { schema: graph.nodes[input].schema.clone(), ..node.clone() }, graph.columns(input));
            // Nobody reads this column. It keeps what follows in the loop.
            let in_loop =
                append(graph, &like, input, &[Expr { kind: ExprKind::Iteration, data_type: DataType::Int64 }]);
            features.iter().for_each(|&at| values[at].kind = ExprKind::Cast(values[at].clone().into()));
            *node.relation.inputs_mut()[*side] =
                graph.add(Node { relation: Relation::Project(in_loop, values), ..like });
        }
        graph.add(node)
    }))
}

/// Whether a column of a fixed node is a float that [`split`] takes apart.
fn is_feature(graph: &Graph, mut node: NodeId, column: usize) -> bool {
    let mut value = graph.column(node, column);
    while value.data_type == DataType::Float64 && value.effort() < Expr::CALL_EFFORT {
        if !matches!(graph.nodes[node].relation, Relation::Project(..)) {
            return split(&value, MOST_STEPS).is_some_and(|(source, _)| !source.can_fail());
        }
        let Some(mut descent) = descend(graph, node, &[value], |_| true) else { break };
        (node, value) = (descent.input, descent.exprs.remove(0));
    }
    false
}

/// The one integer or condition that `value` is computed from, and `value` with a column in its place.
fn split(value: &Expr, steps: usize) -> Option<(Expr, Expr)> {
    let mut rest = value.clone();
    let variables = rest.children_mut().into_iter().filter(|child| !columns_of([&**child]).is_empty());
    let [variable] = <[_; 1]>::try_from(Vec::from_iter(variables)).ok()?;
    let is_narrow = variable.data_type.is_signed_integer() || variable.data_type == DataType::Boolean;
    let source;
    (source, *variable) = match value.kind {
        ExprKind::Cast(_) | ExprKind::Case(..) if is_narrow && !value.can_fail() => {
            (variable.clone(), Expr::column(0, variable.data_type.clone()))
        }
        ExprKind::Binary(Plus | Minus | Multiply | Divide, ..) if value.is_total() => {
            split(variable, steps.checked_sub(1)?)?
        }
        _ => return None,
    };
    Some((source, rest))
}
