//! Takes constants out of a grouping, as in `SELECT DISTINCT region, 400 AS cutoff`.
//!
//! One key is quicker than two, and the regions are then the same table for a run with another cutoff.

use baton_plan::{Aggregation, Expr, ExprKind, Graph, Node, NodeId, Relation, fields_of, schema_of};

use super::rebuild;

/// Groups by the other keys, if there are any, and adds the constants afterwards.
pub(crate) fn lift_constant_keys(graph: Graph) -> Graph {
    rebuild(graph, |graph, _, node| {
        let Relation::Aggregate(input, aggregation) = &node.relation else { return graph.add(node) };
        let constants: Vec<Option<Expr>> = aggregation.keys.iter().map(|key| constant(graph, *input, key)).collect();
        if constants.iter().all(Option::is_some) || constants.iter().all(Option::is_none) {
            return graph.add(node);
        }
        let constant = |column: usize| constants.get(column).cloned().flatten();
        let fields = fields_of(&node.schema);
        let kept: Vec<usize> = (0..fields.len()).filter(|column| constant(*column).is_none()).collect();
        let keys = kept.iter().filter_map(|column| aggregation.keys.get(*column)).cloned().collect();
        let relation = Relation::Aggregate(*input, Aggregation { keys, calls: aggregation.calls.clone() });
        let schema = schema_of(kept.iter().map(|column| fields[*column].clone()));
        let grouped = graph.add(Node { relation, schema, ..node.clone() });
        let mut made = graph.columns(grouped).into_iter();
        let exprs = (0..fields.len()).filter_map(|column| constant(column).or_else(|| made.next())).collect();
        graph.add(Node { relation: Relation::Project(grouped, exprs), ..node })
    })
}

/// The constant that an expression over a node's columns is. Grouping would change `-0.0` and a NaN's bits.
fn constant(graph: &Graph, node: NodeId, expr: &Expr) -> Option<Expr> {
    match (&expr.kind, &graph.nodes[node].relation) {
        (ExprKind::Literal(value), _)
            if !value.data_type().is_nested() && !matches!(value.to_string().as_str(), "-0" | "NaN") =>
        {
            Some(expr.clone())
        }
        (ExprKind::Column(column), Relation::Project(input, exprs)) => constant(graph, *input, &exprs[*column]),
        _ => None,
    }
}
