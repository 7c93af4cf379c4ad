//! Turns `pairs JOIN (SELECT claim_id, min(d) FROM pairs GROUP BY claim_id)` into a window over `pairs`.
//!
//! It does so where each group is one prepared row with its few matches in the state. Such a window finishes each
//! partition while it is in the cache. The join would have all pairs wait in a table until the last total is known.

use baton_plan::{Expr, Graph, Join, JoinKind, Node, NodeId, Relation, both, try_inline};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{
    builder::{Builder, binary, either, is_null, not, ordered, over_rows},
    descent::descend,
    rebuild,
    scopes::varying_nodes,
};
use crate::analysis::{Estimate, estimate_unscoped};

/// A longer chain of nodes is not followed, as each of its nodes might do so again.
const MOST_STEPS: usize = 32;
/// Only so small a table is sure to leave a partition small.
const MOST_MATCHED_ROWS: f64 = 500_000.0;

/// Replaces each such join.
pub(crate) fn window_row_totals(graph: Graph) -> Graph {
    let (graph, is_by_row) = grouped_by_row(graph);
    let mut by_row = Vec::new();
    rebuild(graph, |graph, old, node| {
        let replacement = match &node.relation {
            Relation::Join(left, right, join) if !by_row.is_empty() => {
                let sides = if join.kind == JoinKind::Inner { &[false, true][..] } else { &[false] };
                sides.iter().find_map(|&are_totals_left| {
                    replace(graph, &node, ([*left, *right], join), are_totals_left, &by_row)
                })
            }
            _ => None,
        };
        let new = replacement.unwrap_or_else(|| graph.add(node));
        by_row.extend(is_by_row[old].then_some(new));
        new
    })
}

/// For each node, whether it is an aggregate or a window in the loop whose groups each come from about one prepared row.
pub(super) fn grouped_by_row(graph: Graph) -> (Graph, Vec<bool>) {
    let varies = varying_nodes(&graph);
    let (graph, estimates) = estimate_unscoped(graph, &varies);
    let is_by_row = |node: &Node| match &node.relation {
        Relation::Aggregate(input, aggregation) => is_row_key(&graph, &varies, &estimates, *input, &aggregation.keys),
        Relation::Window(input, window) => is_row_key(&graph, &varies, &estimates, *input, &window.partition_by),
        _ => false,
    };
    let found = graph.nodes.iter().map(is_by_row).collect();
    (graph, found)
}

fn is_row_key(graph: &Graph, varies: &[bool], estimates: &[Estimate], mut node: NodeId, key: &[Expr]) -> bool {
    let (mut key, mut most_rows_per_key) = (key.to_vec(), 0.0f64);
    for _ in 0..MOST_STEPS {
        match graph.nodes[node].relation {
            _ if key.is_empty() || key.iter().any(|part| part.as_column().is_none()) => break,
            _ if !varies[node] => return most_rows_per_key * estimates[node].groups(&key) > estimates[node].rows,
            Relation::Window(input, _) if key.iter().all(|part| part.as_column() < Some(graph.width(input))) => {
                node = input
            }
            ref relation => {
                let Some(descent) = descend(graph, node, &key, |_| false) else { break };
                if let Relation::Join(left, right, join) = relation {
                    most_rows_per_key = most_rows_per_key.max(match estimates[*[right, left][descent.side]].rows {
                        // This surely makes pairs. And where the files show nothing, an id is taken to have ten rows.
                        2.0..=MOST_MATCHED_ROWS if join.keys.is_empty() => 16.0,
                        ..=MOST_MATCHED_ROWS => 2.0,
                        _ => 0.0,
                    });
                }
                (node, key) = (descent.input, descent.exprs);
            }
        }
    }
    false
}

/// `node`, and each node that it is a projection of, with the columns of `node` in terms of that one's.
fn projected_from(graph: &Graph, node: NodeId) -> Vec<(NodeId, Vec<Expr>)> {
    let below = |(node, columns): &(NodeId, Vec<Expr>)| {
        let Relation::Project(input, made) = &graph.nodes[*node].relation else { return None };
        Some((*input, inline_all(columns, made)?))
    };
    std::iter::successors(Some((node, graph.columns(node))), below).take(MOST_STEPS).collect()
}

/// `None` if that would hide an error from the plan that tracks them.
fn inline_all(exprs: &[Expr], made: &[Expr]) -> Option<Vec<Expr>> {
    exprs.iter().map(|expr| try_inline(expr, made).filter(|_| !expr.any(&Expr::catches_errors))).collect()
}

fn replace(
    graph: &mut Graph,
    node: &Node,
    (sides, join): ([NodeId; 2], &Join),
    are_totals_left: bool,
    by_row: &[NodeId],
) -> Option<NodeId> {
    matches!(join.kind, JoinKind::Inner | JoinKind::Left | JoinKind::Semi).then_some(())?;
    let (aggregate, totals) = projected_from(graph, sides[usize::from(!are_totals_left)]).pop()?;
    by_row.contains(&aggregate).then_some(())?;
    let grouped = graph.nodes[aggregate].clone();
    let Relation::Aggregate(input, aggregation) = &grouped.relation else { return None };
    let below_totals = projected_from(graph, *input);
    let (mut common, rows, inputs) = projected_from(graph, sides[usize::from(are_totals_left)])
        .into_iter()
        .find_map(|(common, rows)| Some((common, rows, &below_totals.iter().find(|(other, _)| *other == common)?.1)))?;

    let key = inline_all(&aggregation.keys, inputs).filter(|key| key.iter().all(Expr::groups_exactly))?;
    let mut calls = Vec::new();
    for (mut call, field) in aggregation.calls.iter().cloned().zip(&grouped.schema.fields()[key.len()..]) {
        call.arguments = inline_all(&call.arguments, inputs).filter(|_| !call.distinct)?;
        calls.push((field.name().clone(), over_rows(call, None, None)));
    }
    let results = Builder { graph, owner: &grouped }.window(&mut common, ordered(key.clone(), Vec::new()), calls);
    let totals = inline_all(&totals, &[key.clone(), results].concat())?;
    let [left, right] = if are_totals_left { [totals, rows] } else { [rows, totals] };
    let is_match = match_with_own_group(join, &left, &right, &key)?;

    let mut builder = Builder { graph, owner: node };
    let or_null = |value: Expr| {
        let null = Expr::literal(ScalarValue::try_new_null(&value.data_type).ok()?);
        Some(either(is_match.clone(), value, null))
    };
    let (input, right) = match join.kind {
        JoinKind::Left => (common, right.into_iter().map(or_null).collect::<Option<_>>()?),
        JoinKind::Semi => (builder.filter(common, is_match), Vec::new()),
        _ => (builder.filter(common, is_match), right),
    };
    Some(builder.finish(Relation::Project(input, [left, right].concat())))
}

/// Whether a row matches the totals of its own group, if it can match no others. The two sides have these columns.
fn match_with_own_group(join: &Join, left: &[Expr], right: &[Expr], key: &[Expr]) -> Option<Expr> {
    let (of_left, of_right): (Vec<Expr>, Vec<Expr>) = join.keys.iter().cloned().unzip();
    let pairs = Vec::from_iter(inline_all(&of_left, left)?.into_iter().zip(inline_all(&of_right, right)?));
    let has_whole_key = key.iter().all(|part| pairs.iter().any(|(left, right)| left == part && right == part));
    // An error in a key spreads to other rows, and `AND` would not evaluate all keys.
    let is_simple = |(left, right): &(Expr, Expr)| !left.data_type.is_nested() && !left.can_fail() && !right.can_fail();
    (has_whole_key && pairs.iter().all(is_simple)).then_some(())?;
    let equal = |(left, right): &(Expr, Expr)| match join.nulls_match {
        true => binary(Operator::IsNotDistinctFrom, left, right),
        false if left == right => not(&is_null(left)),
        false => binary(Operator::Eq, left, right),
    };
    pairs.iter().map(equal).chain(inline_all(join.condition.as_slice(), &[left, right].concat())?).reduce(both)
}
