//! Drops the conditions that all rows pass in the partitions that pruning has left.
//!
//! Prepared rows are named by the operators that have made them. Without their filters, runs over overlapping ranges of days
//! give the rows of a day the same name, and so share them.

use baton_plan::{Expr, ExprKind, Graph, Relation, both, columns_of};
use baton_types::ColumnBounds;
use datafusion_expr::Operator::{And, Or};

use super::{Calculator, wanted::Clause};

/// All rows of each input are within its `bounds`.
pub(crate) fn drop_redundant(graph: &mut Graph, bounds: &[&ColumnBounds]) {
    let mut known = Vec::<ColumnBounds>::new();
    for id in 0..graph.nodes.len() {
        known.push(match &graph.nodes[id].relation {
            Relation::Input(input) => bounds[*input].clone(),
            Relation::Filter(input, _) => known[*input].clone(),
            Relation::Project(input, made) => {
                let passed = |(at, value): (usize, &Expr)| Some((at, known[*input].get(&value.as_column()?)?.clone()));
                made.iter().enumerate().filter_map(passed).collect()
            }
            _ => ColumnBounds::new(),
        });
        if let (&Relation::Filter(input, ref condition), false) = (&graph.nodes[id].relation, known[id].is_empty()) {
            graph.nodes[id].relation = match open_part(condition, &known[id]) {
                Some(rest) => Relation::Filter(input, rest),
                None => Relation::Project(input, graph.columns(input)),
            };
        }
    }
}

/// What is left of a condition, unless it is sure to be true.
fn open_part(condition: &Expr, known: &ColumnBounds) -> Option<Expr> {
    match &condition.kind {
        ExprKind::Binary(And, one, other) => {
            [one, other].into_iter().filter_map(|it| open_part(it, known)).reduce(both)
        }
        ExprKind::Binary(Or, one, other) => {
            open_part(one, known).and(open_part(other, known)).map(|_| condition.clone())
        }
        _ => (!is_sure(condition, known)).then(|| condition.clone()),
    }
}

fn is_sure(condition: &Expr, known: &ColumnBounds) -> bool {
    let [column] = Vec::from_iter(columns_of([condition]))[..] else { return false };
    let failing = || Calculator(None).filter(&Clause { value: condition.clone(), is_true: false });
    known.get(&column).is_some_and(|it| !it.may_have_nulls) && failing().is_some_and(|it| !it.may_pass(known))
}
