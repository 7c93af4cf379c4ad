//! Finds the aggregates that can keep their totals, and run only the rows whose look-ups have changed.

use baton_plan::{Aggregation, Expr, Operator, Pipe, Plan, Scope, Source, Table};

/// It takes some versions to number the groups, to see that little changes, and to make the totals.
const LEAST_ITERATIONS: u64 = 8;

/// Sets [`baton_plan::Reuse::is_incremental`].
pub(crate) fn update_changed_rows(plan: &mut Plan) {
    let stages = plan.stages.iter_mut().filter(|stage| stage.scope == Scope::EachVersion);
    for stage in stages.filter(|_| plan.graph.iterations >= LEAST_ITERATIONS) {
        if matches!(stage.source, Source::Table(table) if plan.tables[table].scope == Scope::Once) {
            for pipe in &mut stage.pipes {
                let mut marked = pipe.clone();
                if mark(&mut marked, &plan.tables, false) {
                    *pipe = marked;
                }
            }
        }
    }
}

/// The rows of `pipe` follow from the prepared rows and their matches alone. `may_change` says whether some of those can.
/// Gives whether it leads only to such aggregates. If not, its joins must run for all rows anyway.
fn mark(Pipe { operator, reuse, readers, .. }: &mut Pipe, tables: &[Table], mut may_change: bool) -> bool {
    let passes = match &*operator {
        Operator::UnlessLast => true,
        Operator::Filter(condition) => is_steady([condition]),
        Operator::Project(values) => is_steady(values),
        Operator::Join(table, join) => {
            may_change |= reuse.has_fixed_keys && tables[*table].scope != Scope::Once;
            !join.kind.keeps_right_rows()
                && is_steady(join.keys.iter().flat_map(|(left, right)| [left, right]).chain(&join.condition))
        }
        Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
            reuse.is_incremental = may_change && reuse.has_fixed_keys && can_follow(aggregation, &reuse.fixed_calls);
            return reuse.is_incremental;
        }
        _ => false,
    };
    passes && readers.iter_mut().all(|reader| mark(reader, tables, may_change))
}

fn is_steady<'a>(values: impl IntoIterator<Item = &'a Expr>) -> bool {
    !values.into_iter().any(Expr::depends_on_version)
}

/// The fixed calls need not be followed for as long as no row is dropped.
fn can_follow(aggregation: &Aggregation, fixed_calls: &[usize]) -> bool {
    let mut calls = aggregation.calls.iter().enumerate();
    calls.all(|(at, call)| is_steady(&call.arguments) && (call.running().is_some() || fixed_calls.contains(&at)))
}
