//! An aggregate that only picks quantiles needs only the range buckets that hold them.
//!
//! A quantile is the least value whose place is above some bound. The range buckets before the one in which the places pass
//! that bound have no such value, and those after it have only greater ones.

use baton_plan::{AggregateFunction, Aggregation, Expr, ExprKind, Window};
use datafusion_expr::Operator::{And, Eq, Gt, LtEq, Plus};

use super::{
    super::{places::up_to_peers, running::Measured},
    trace::{Traces, known},
};
use crate::rewrite::builder::{binary, integer};

/// If the aggregate's result needs only the range buckets of which one of these is true. It reads the `window` itself, whose
/// calls begin at the column `width`, and have `traces`.
pub(super) fn wanted(
    aggregation: &Aggregation,
    (window, width): (&Window, usize),
    traces: &Traces,
    Measured { own, earlier, .. }: &Measured,
) -> Option<Vec<Expr>> {
    let ([order], earlier) = (&window.order_by[..], &earlier[0]) else { return None };
    (aggregation.keys == window.partition_by && !order.descending && !order.nulls_first).then_some(())?;
    let call_at = |column: usize| window.calls.get(column.checked_sub(width)?).filter(|_| traces.contains_key(&column));
    // With its first range bucket each group is there, and has its size.
    let mut wanted = vec![binary(Eq, earlier, &integer(0))];
    for call in &aggregation.calls {
        let [argument] = &call.arguments[..] else { return None };
        if call.function.ignores_duplicates() && known(argument, traces).is_some() {
            continue;
        }
        let ExprKind::Case(arms, otherwise) = &argument.kind else { return None };
        let [(Expr { kind: ExprKind::Binary(Gt, place, bound), .. }, value)] = &arms[..] else { return None };
        let is_null = matches!(&otherwise.kind, ExprKind::Literal(it) if it.is_null());
        (call.function == AggregateFunction::MIN && *value == order.value && is_null).then_some(())?;
        up_to_peers(call_at(place.as_column()?)?)?;
        let bound = known(bound, traces)?;
        wanted.push(binary(And, &binary(LtEq, earlier, &bound), &binary(Gt, &binary(Plus, earlier, own), &bound)));
    }
    Some(wanted)
}
