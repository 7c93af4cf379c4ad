//! Finds the values whose errors are sure to reach a result. Such an error may as well fail the run where it arises.
//!
//! That saves time, and changes no outcome. Without it, a sum of a billion errors would be added up to the end.

use baton_plan::{Columns, Expr, ExprKind, Graph, Relation};
use datafusion_expr::Operator;

use super::rows::{Rows, attempt, raise};
use crate::rewrite::builder::Builder;

/// For each node, its **strict** columns: an error in any row of one fails the iteration in which it is computed.
pub(super) fn strict_columns(graph: &Graph) -> Vec<Columns> {
    let mut strict = vec![Columns::new(); graph.nodes.len()];
    // Not every iteration evaluates the feedback or `until`, and a fork evaluates no `start` of its parent's.
    for root in graph.sinks.iter().map(|sink| sink.from) {
        strict[root].extend(0..graph.width(root));
    }
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        if matches!(node.relation, Relation::Project(..) | Relation::Aggregate(..) | Relation::Union(_)) {
            for (input, maker) in strict[id].clone().into_iter().flat_map(|column| graph.makers(id, column)) {
                add_always_read(&maker, &mut strict[input]);
            }
        }
    }
    strict
}

/// Adds the columns whose errors always become the expression's.
fn add_always_read(expr: &Expr, columns: &mut Columns) {
    match &expr.kind {
        ExprKind::Column(column) => _ = columns.insert(*column),
        ExprKind::Case(..) => add_always_read(expr.children()[0], columns),
        ExprKind::Binary(Operator::And | Operator::Or, ..) | ExprKind::Rules(_) => {}
        _ => expr.children().into_iter().for_each(|child| add_always_read(child, columns)),
    }
}

impl Builder<'_> {
    /// The owner's operator, but with what makes its strict columns computed ahead of it, in `input`. It fails there.
    pub(super) fn fail_early(&mut self, input: &mut Rows, strict: &Columns) -> Relation {
        let mut relation = self.owner.relation.clone();
        let makers: Vec<&mut [Expr]> = match &mut relation {
            Relation::Project(_, exprs) => exprs.iter_mut().map(std::slice::from_mut).collect(),
            Relation::Aggregate(_, aggregation) => {
                let arguments = aggregation.calls.iter_mut().map(|call| &mut call.arguments[..]);
                aggregation.keys.iter_mut().map(std::slice::from_mut).chain(arguments).collect()
            }
            _ => Vec::new(),
        };
        let mut checked = Vec::new();
        let makers = makers.into_iter().enumerate().filter(|(column, _)| strict.contains(column));
        for (column, maker) in makers.flat_map(|(column, makers)| makers.iter_mut().map(move |maker| (column, maker))) {
            let value = input.bind(maker);
            if let Some(error) = self.error_of(&value) {
                *maker = Expr::column(input.columns.len() + checked.len(), value.data_type.clone());
                checked.push((self.owner.schema.field(column).name().clone(), raise(attempt(&value), error)));
            }
        }
        if !checked.is_empty() {
            input.columns.extend(self.append(&mut input.node, checked));
        }
        relation
    }
}
