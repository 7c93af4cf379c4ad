//! The calls that follow from a row's place in its partition, and from the size of that.

use arrow::datatypes::DataType::Float64;
use baton_plan::{AggregateCall, Expr, Window, WindowCall, WindowFunction};
use datafusion_expr::{Operator::*, WindowFrameBound, WindowFrameUnits};

use crate::rewrite::builder::{binary, cast, count, either, integer, numbering};

/// `count(*)`; or, if all `needed` calls count only the values by which the window is ordered, that count. So do those
/// of a quantile.
pub(super) fn counting(window: &Window, needed: &[usize]) -> AggregateCall {
    let value = &window.order_by[0].value;
    let of_values = AggregateCall { arguments: vec![value.clone()], ..count() };
    let counts_values = |call: &WindowCall| window.total(call).or(up_to_peers(call)) == Some(&of_values);
    if !value.can_fail() && needed.iter().all(|&at| counts_values(&window.calls[at])) { of_values } else { count() }
}

/// The aggregate that a call is, if it sees all rows up to the last peer.
pub(super) fn up_to_peers(call: &WindowCall) -> Option<&AggregateCall> {
    let (WindowFunction::Aggregate(aggregate), frame) = (&call.function, &call.frame) else { return None };
    let ends_there = frame.units != WindowFrameUnits::Rows && frame.end_bound == WindowFrameBound::CurrentRow;
    (frame.start_bound.is_unbounded() && ends_there).then_some(aggregate)
}

/// The call that gives the place from which `call` is worked out.
pub(super) fn within_range_bucket(call: &WindowCall) -> WindowCall {
    numbering(match call.function {
        WindowFunction::Rank | WindowFunction::PercentRank => WindowFunction::Rank,
        WindowFunction::CumeDist => WindowFunction::Aggregate(count()),
        WindowFunction::Aggregate(_) => call.function.clone(),
        _ => WindowFunction::RowNumber,
    })
}

/// The result of `call` at a place, counted from 1, among `total` rows. It never falls as the place rises.
pub(super) fn result(call: &WindowCall, place: Expr, total: &Expr) -> Expr {
    let (one, float) = (integer(1), |value: Expr| cast(value, &Float64));
    let ahead = binary(Minus, &place, &one);
    let result = match call.function {
        WindowFunction::CumeDist => binary(Divide, &float(place), &float(total.clone())),
        WindowFunction::PercentRank => {
            let others = either(binary(Gt, total, &one), binary(Minus, total, &one), one);
            binary(Divide, &float(ahead), &float(others))
        }
        // The first tiles have one row more than the others.
        WindowFunction::Ntile(tiles) => {
            let tiles = integer(tiles.clamp(1, i64::MAX as u64) as i64);
            let (small, large_tiles) = (binary(Divide, total, &tiles), binary(Modulo, total, &tiles));
            let large = binary(Plus, &small, &one);
            let is_in_large = binary(Lt, &ahead, &binary(Multiply, &large_tiles, &large));
            let later = binary(Divide, &binary(Minus, &ahead, &large_tiles), &small);
            binary(Plus, &either(is_in_large, binary(Divide, &ahead, &large), later), &one)
        }
        _ => place,
    };
    cast(result, &call.data_type)
}
