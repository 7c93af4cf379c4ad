//! Finds the rankings of which only the first rows are used, so that each lane can drop the others before it sends.

use arrow::datatypes::DataType;
use baton_plan::{
    Expr, ExprKind, Graph, JoinKind, Limit, Node, NodeId, Relation, Scope, Window, WindowFunction, columns_of,
};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use crate::rewrite::Scoped;

/// For each window and top, how many rows from the start of each partition matter, if not all do.
pub(super) fn limits(scoped: &Scoped) -> Vec<Option<Limit>> {
    let graph = &scoped.graph;
    let counts = graph.reader_counts();
    let mut only_reader = vec![None; graph.nodes.len()];
    for (id, node) in graph.nodes.iter().enumerate() {
        node.relation.inputs().into_iter().filter(|input| counts[*input] == 1).for_each(|x| only_reader[x] = Some(id));
    }
    let limit = |(id, node): (NodeId, &Node)| match &node.relation {
        // The senders do not have the rules.
        _ if node.needs_newest_rules() => None,
        Relation::Top(_, top) => {
            top.limit.and_then(|limit| limit.checked_add(top.skip)).map(|rows| Limit::Rows(rows.max(1)))
        }
        Relation::Window(input, window) => window_limit(scoped, &only_reader, id, graph.width(*input), window),
        _ => None,
    };
    graph.nodes.iter().enumerate().map(limit).collect()
}

fn window_limit(
    scoped: &Scoped,
    only_reader: &[Option<NodeId>],
    mut node: NodeId,
    first_call: usize,
    window: &Window,
) -> Option<Limit> {
    use WindowFunction::*;
    let graph = &scoped.graph;
    // These look only at the rows ahead of their own, so dropping later rows changes none of them.
    if !window.calls.iter().all(|call| matches!(call.function, RowNumber | Rank | DenseRank)) {
        return None;
    }
    let places = window.calls.iter().enumerate().filter(|(_, call)| call.function != DenseRank);
    let mut places: Vec<usize> = places.map(|(call, _)| first_call + call).collect();
    // A row past the limit may get a wrong place, but still one past the limit.
    let mut has_state = scoped.scopes[node] == Scope::EachVersion;
    let mut fallible: Vec<usize> = Vec::new();
    loop {
        let ranked = node;
        node = only_reader[node]?;
        let may_fail = |expr: &Expr| expr.can_fail() || columns_of([expr]).iter().any(|at| fallible.contains(at));
        let condition = match &graph.nodes[node].relation {
            Relation::Project(_, exprs) => {
                fallible = (0..exprs.len()).filter(|column| may_fail(&exprs[*column])).collect();
                places = (0..exprs.len()).filter(|column| is_place(&exprs[*column], &places)).collect();
                None
            }
            Relation::Filter(_, condition) => Some(condition),
            Relation::Join(left, _, join) if join.kind == JoinKind::Inner => {
                let ahead = if *left == ranked { 0 } else { graph.width(*left) };
                // A row whose key is an error gets an error for its quota too, so no quota drops it.
                has_state &= !join.keys.iter().any(|(own, other)| may_fail(if *left == ranked { own } else { other }));
                places.iter_mut().chain(&mut fallible).for_each(|column| *column += ahead);
                join.condition.as_ref()
            }
            _ => return None,
        };
        let conjuncts = condition.map(Expr::conjuncts).unwrap_or_default();
        let bounds = || conjuncts.iter().filter_map(|conjunct| bound(conjunct, &places));
        let constant = bounds().filter_map(|(most, is_strict)| constant(most, is_strict)).min().map(Limit::Rows);
        let of_state = || bounds().filter(|_| has_state).find_map(|(most, _)| state_column(graph, node, most));
        if let Some(limit) = constant.or_else(of_state) {
            return Some(limit);
        }
    }
}

fn is_place(expr: &Expr, places: &[usize]) -> bool {
    match &expr.kind {
        ExprKind::Column(column) => places.contains(column),
        ExprKind::Cast(value) => {
            let is_wide = matches!(expr.data_type, DataType::Int64 | DataType::UInt64 | DataType::Decimal128(20.., 0));
            is_wide && is_place(value, places)
        }
        _ => false,
    }
}

/// The value that `condition` lets no place exceed, and whether it may not reach it either.
fn bound<'a>(condition: &'a Expr, places: &[usize]) -> Option<(&'a Expr, bool)> {
    let ExprKind::Binary(operator, left, right) = &condition.kind else { return None };
    let (operator, most) = match () {
        () if is_place(left, places) => (*operator, right),
        () if is_place(right, places) => (operator.swap()?, left),
        () => return None,
    };
    matches!(operator, Operator::LtEq | Operator::Eq | Operator::Lt).then_some((most, operator == Operator::Lt))
}

fn constant(most: &Expr, is_strict: bool) -> Option<usize> {
    let ExprKind::Literal(most) = &most.kind else { return None };
    let ScalarValue::UInt64(Some(most)) = most.cast_to(&DataType::UInt64).ok()? else { return None };
    usize::try_from(most.saturating_sub(is_strict.into()).max(1)).ok()
}

/// The column of the state that each value of `value`, over the columns of `node`, comes from.
fn state_column(graph: &Graph, mut node: NodeId, value: &Expr) -> Option<Limit> {
    fn picked(value: &Expr) -> Option<usize> {
        match &value.kind {
            _ if !value.data_type.is_signed_integer() => None,
            // A quota that is an error drops no row, wherever the row is ranked.
            ExprKind::Cast(inner) if !value.can_fail() => picked(inner),
            _ => value.as_column(),
        }
    }
    let mut column = picked(value)?;
    loop {
        (node, column) = match &graph.nodes[node].relation {
            Relation::State(table) => return Some(Limit::State { table: *table, column }),
            Relation::Project(input, exprs) => (*input, picked(&exprs[column])?),
            Relation::Filter(input, _) | Relation::Single(input) => (*input, column),
            Relation::Join(left, _, _) if column < graph.width(*left) => (*left, column),
            Relation::Join(left, right, join) if join.kind.gives_right_columns() => {
                (*right, column - graph.width(*left))
            }
            _ => return None,
        };
    }
}
