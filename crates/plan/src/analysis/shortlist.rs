//! Finds the rankings of which only the first rows are used, so that each lane can drop the others before it sends.

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use crate::{Expr, ExprKind, Graph, Node, NodeId, Relation, Window, WindowFunction};

/// For each window and top, how many rows from the start of each partition matter, if not all do.
pub(super) fn limits(graph: &Graph) -> Vec<Option<usize>> {
    let counts = graph.reader_counts();
    let mut only_reader = vec![None; graph.nodes.len()];
    for (id, node) in graph.nodes.iter().enumerate() {
        node.relation.inputs().into_iter().filter(|input| counts[*input] == 1).for_each(|x| only_reader[x] = Some(id));
    }
    let limit = |(id, node): (NodeId, &Node)| match &node.relation {
        // The senders do not have the rules.
        _ if node.needs_newest_rules() => None,
        Relation::Top(_, top) => top.limit.and_then(|limit| limit.checked_add(top.skip)),
        Relation::Window(input, window) => window_limit(graph, &only_reader, id, graph.width(*input), window),
        _ => None,
    };
    graph.nodes.iter().enumerate().map(limit).collect()
}

fn window_limit(
    graph: &Graph,
    only_reader: &[Option<NodeId>],
    mut node: NodeId,
    first_call: usize,
    window: &Window,
) -> Option<usize> {
    use WindowFunction::*;
    // These look only at the rows ahead of their own, so dropping later rows changes none of them.
    if !window.calls.iter().all(|call| matches!(call.function, RowNumber | Rank | DenseRank)) {
        return None;
    }
    let places = window.calls.iter().enumerate().filter(|(_, call)| call.function != DenseRank);
    let mut places: Vec<usize> = places.map(|(call, _)| first_call + call).collect();
    // A row past the limit may get a wrong place, but still one past the limit.
    loop {
        node = only_reader[node]?;
        match &graph.nodes[node].relation {
            Relation::Project(_, exprs) => {
                places = (0..exprs.len()).filter(|column| is_place(&exprs[*column], &places)).collect();
            }
            Relation::Filter(_, condition) => {
                let bounds = condition.conjuncts().into_iter().filter_map(|conjunct| bound(conjunct, &places));
                if let Some(limit) = bounds.min() {
                    return Some(limit);
                }
            }
            _ => return None,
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

/// The greatest place of which `condition` can be true.
fn bound(condition: &Expr, places: &[usize]) -> Option<usize> {
    let ExprKind::Binary(operator, left, right) = &condition.kind else { return None };
    let (operator, constant) = match (&left.kind, &right.kind) {
        (_, ExprKind::Literal(constant)) if is_place(left, places) => (*operator, constant),
        (ExprKind::Literal(constant), _) if is_place(right, places) => (operator.swap()?, constant),
        _ => return None,
    };
    let ScalarValue::UInt64(Some(constant)) = constant.cast_to(&DataType::UInt64).ok()? else { return None };
    let greatest = match operator {
        Operator::LtEq | Operator::Eq => constant,
        Operator::Lt => constant.saturating_sub(1),
        _ => return None,
    };
    usize::try_from(greatest.max(1)).ok()
}
