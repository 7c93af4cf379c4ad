//! Makes an outer join inner, if a later condition drops the rows that it fills with NULLs. An inner join can be
//! reordered, and filters can pass to both its sides.

use baton_plan::{Columns, Expr, ExprKind, Graph, JoinKind, Relation};
use datafusion_expr::Operator;

use crate::analysis::Fallibility;

/// Works down from each filter and join, through the nodes that nothing else reads.
pub(crate) fn simplify_outer_joins(mut graph: Graph) -> Graph {
    let (readers, errors) = (graph.reader_counts(), Fallibility::of(&graph.nodes));
    // For each node, the columns in which a NULL gets the row dropped later. None of them can hold an error.
    let mut required = vec![Columns::new(); graph.nodes.len()];
    for id in (0..graph.nodes.len()).rev() {
        let mut own = if readers[id] == 1 { std::mem::take(&mut required[id]) } else { Columns::new() };
        let left_width = graph.nodes[id].relation.inputs().first().map_or(0, |left| graph.width(*left));
        let required_by = |condition: &Expr, errors: &Fallibility| -> Columns {
            condition.conjuncts().into_iter().filter(|part| !errors.spoils(part)).flat_map(needed_for_true).collect()
        };
        match &mut graph.nodes[id].relation {
            Relation::Filter(input, condition) => required[*input] = &own | &required_by(condition, &errors[*input]),
            Relation::Project(input, exprs) => {
                required[*input] = own.iter().flat_map(|column| needed_for_value(&exprs[*column])).collect();
            }
            Relation::Join(left, right, join) if Fallibility::has_sound_keys(&errors, [*left, *right], join) => {
                let needs = [own.iter().any(|at| *at < left_width), own.iter().any(|at| *at >= left_width)];
                join.kind = match (join.kind, needs) {
                    (JoinKind::Left, [_, true]) | (JoinKind::Right, [true, _]) | (JoinKind::Full, [true, true]) => {
                        join.is_subquery = false;
                        JoinKind::Inner
                    }
                    (JoinKind::Full, [true, false]) => JoinKind::Left,
                    (JoinKind::Full, [false, true]) => JoinKind::Right,
                    (kind, _) => kind,
                };
                let of_right = own.split_off(&left_width).into_iter().filter(|_| join.kind.gives_right_columns());
                let mut of_right: Columns = of_right.map(|column| column - left_width).collect();
                if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) && !join.nulls_match {
                    own.extend(join.keys.iter().flat_map(|key| needed_for_value(&key.0)));
                    of_right.extend(join.keys.iter().flat_map(|key| needed_for_value(&key.1)));
                }
                (required[*left], required[*right]) = (own, of_right);
            }
            _ => {}
        }
    }
    graph
}

/// The columns in which a NULL keeps a condition from being true.
fn needed_for_true(condition: &Expr) -> Columns {
    match &condition.kind {
        ExprKind::Binary(Operator::And, left, right) => &needed_for_true(left) | &needed_for_true(right),
        ExprKind::Binary(Operator::Or, left, right) => &needed_for_true(left) & &needed_for_true(right),
        ExprKind::Not(inner) if let ExprKind::IsNull(value) = &inner.kind => needed_for_value(value),
        _ => needed_for_value(condition),
    }
}

/// The columns in which a NULL makes a value NULL.
fn needed_for_value(value: &Expr) -> Columns {
    use Operator::*;
    match &value.kind {
        _ if value.data_type.is_nested() => Columns::new(),
        ExprKind::Column(column) => [*column].into(),
        ExprKind::Not(inner) | ExprKind::Negate(inner) | ExprKind::Cast(inner) => needed_for_value(inner),
        ExprKind::InList(inner, list) if !list.is_empty() => needed_for_value(inner),
        ExprKind::Binary(Eq | NotEq | Lt | LtEq | Gt | GtEq | Plus | Minus | Multiply | Divide | LikeMatch, a, b) => {
            &needed_for_value(a) | &needed_for_value(b)
        }
        _ => Columns::new(),
    }
}
