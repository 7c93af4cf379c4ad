//! About the most values that an expression can have, where there is evidence of that.
//!
//! The estimates always have an answer, and for a column of which nothing is known it may be a thousand times too low.
//! That will not do for a plan that is good only with few values.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, NodeId, Relation};
use datafusion_expr::Operator;

use super::{
    Facts,
    estimate::{SCORES, number},
};

/// The search takes every path through the graph, so it gives up after so many columns.
const MOST_STEPS: usize = 500;

impl Facts {
    /// The most different values that `keys`, over the columns of `node`, have together. It may be infinite.
    pub fn most_groups<'a>(&self, node: NodeId, keys: impl IntoIterator<Item = &'a Expr>) -> f64 {
        let mut steps_left = MOST_STEPS;
        keys.into_iter().map(|key| self.most_values(node, key, &mut steps_left)).product()
    }

    fn most_values(&self, node: NodeId, expr: &Expr, steps_left: &mut usize) -> f64 {
        let mut of = |part: &Expr| self.most_values(node, part, steps_left);
        match &expr.kind {
            _ if expr.data_type == DataType::Boolean => 2.0,
            ExprKind::Column(column) => self.most_in_column(node, *column, steps_left),
            ExprKind::Rules(_) if expr.data_type.is_integer() => SCORES,
            ExprKind::Rules(_) => f64::INFINITY,
            ExprKind::Case(arms, otherwise) => arms.iter().map(|(_, then)| then).chain([&**otherwise]).map(of).sum(),
            ExprKind::Binary(Operator::Modulo, value, divisor) if expr.data_type.is_integer() => {
                number(divisor).unwrap_or_else(|| of(value) * of(divisor))
            }
            _ => expr.children().into_iter().map(&mut of).product(),
        }
    }

    fn most_in_column(&self, node: NodeId, column: usize, steps_left: &mut usize) -> f64 {
        let Some(fewer) = steps_left.checked_sub(1) else { return f64::INFINITY };
        *steps_left = fewer;
        let graph = self.graph();
        match &graph.nodes[node].relation {
            Relation::Input(input) => {
                let input = &graph.inputs[*input];
                input.variety.get(column).copied().flatten().unwrap_or(input.rows).max(1) as f64
            }
            Relation::State(_) | Relation::NewestState(_) | Relation::Values(_) => self.estimates[node].rows,
            Relation::Aggregate(input, aggregation) if column >= aggregation.keys.len() => {
                aggregation.keys.iter().map(|key| self.most_values(*input, key, steps_left)).product()
            }
            Relation::Window(input, _) if column >= graph.width(*input) => f64::INFINITY,
            Relation::Carried(_) | Relation::Unnest(..) => f64::INFINITY,
            _ => {
                graph.makers(node, column).iter().map(|(input, made)| self.most_values(*input, made, steps_left)).sum()
            }
        }
    }
}
