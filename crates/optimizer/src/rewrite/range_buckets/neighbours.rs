//! The calls that see only a few rows around their own: `lag`, `lead`, and whatever has a short frame of `ROWS`.
//!
//! Within a range bucket they are right for all rows but those near its ends. Those, and all that they can see, are
//! few. So they are brought together for each partition, and the calls are made again.

use arrow::datatypes::DataType;
use baton_plan::{Expr, NodeId, Relation, SortKey, Window, WindowCall, WindowFunction};
use datafusion_common::ScalarValue;
use datafusion_expr::{Operator::*, WindowFrameBound as Bound, WindowFrameUnits};

use crate::rewrite::builder::{Builder, binary, count, integer, not, numbering, ordered, over_rows};

/// With a longer reach, too much of each range bucket is near an end.
const MOST_ROWS: i64 = 200;
/// About so many of the rows are near an end.
const NEAR_SHARE: f64 = 0.01;

/// The first and the last row that a call sees, counted from its own.
#[derive(Clone, Copy)]
pub(super) struct Reach(i64, i64);

impl Reach {
    pub fn of(call: &WindowCall) -> Option<Self> {
        let Self(first, last) = match call.function {
            WindowFunction::Shift { offset, ignores_nulls: false, .. } => Self(offset, offset),
            WindowFunction::NthValue { .. } | WindowFunction::Aggregate(_)
                if call.frame.units == WindowFrameUnits::Rows =>
            {
                Self(offset(&call.frame.start_bound)?, offset(&call.frame.end_bound)?)
            }
            _ => return None,
        };
        (-MOST_ROWS <= first && first <= last && last <= MOST_ROWS).then_some(Self(first, last))
    }

    /// The call within a range bucket.
    pub fn within_range_bucket(self, written: &WindowCall) -> WindowCall {
        guarded(written, self.1.abs_diff(self.0) as u32 + 1, Expr::literal(true.into()))
    }
}

/// The same call, which cannot fail for a row whose result is not used.
fn guarded(written: &WindowCall, least_rows: u32, condition: Expr) -> WindowCall {
    let WindowFunction::Aggregate(call) = &written.function else { return written.clone() };
    WindowCall { function: WindowFunction::Guarded { call: call.clone(), least_rows, condition }, ..written.clone() }
}

/// How many rows from a row's own a bound is, if it has a number.
pub(super) fn offset(bound: &Bound) -> Option<i64> {
    let rows = |rows: &ScalarValue| i64::try_from(rows.cast_to(&DataType::Int64).ok()?).ok();
    match bound {
        Bound::CurrentRow => Some(0),
        Bound::Preceding(back) => rows(back)?.checked_neg(),
        Bound::Following(ahead) => rows(ahead),
    }
}

/// The calls that tell how near a row is to the ends of its range bucket.
pub(super) fn distances() -> [(String, WindowCall); 2] {
    [("place".into(), numbering(WindowFunction::RowNumber)), ("rows_left".into(), over_rows(count(), Some(0), None))]
}

/// Rows with their results within their range buckets.
pub(super) struct Bucketed<'a> {
    pub rows: NodeId,
    /// The columns with the partition and the range bucket.
    pub keys: &'a [Expr],
    /// The columns of [`distances`].
    pub distances: &'a [Expr],
    /// The window's columns.
    pub outputs: Vec<Expr>,
}

/// The window's rows, where each of the `near` calls is right at the ends of the range buckets too.
pub(super) fn mend_ends(builder: &mut Builder, bucketed: Bucketed, window: &Window, near: &[(usize, Reach)]) -> NodeId {
    let Bucketed { rows, keys, distances, mut outputs } = bucketed;
    let back = near.iter().map(|(_, reach)| -reach.0).fold(0, i64::max);
    let ahead = near.iter().map(|(_, reach)| reach.1).fold(0, i64::max);
    let has_room = |back, ahead| {
        binary(And, &binary(Gt, &distances[0], &integer(back)), &binary(Gt, &distances[1], &integer(ahead)))
    };
    let inner = builder.filter(rows, has_room(back, ahead).with_share(1.0 - NEAR_SHARE));
    let inner = builder.finish(Relation::Project(inner, outputs.clone()));

    let mut ends = builder.filter(rows, not(&has_room(back + ahead, back + ahead)).with_share(NEAR_SHARE));
    let (range_bucket, partition_by) = keys.split_last().expect("there is a range bucket");
    let order_by = vec![
        SortKey { value: range_bucket.clone(), ..window.order_by[0] },
        SortKey { value: distances[0].clone(), descending: false, nulls_first: false },
    ];
    let shape = ordered(partition_by.to_vec(), order_by);
    let width = outputs.len() - window.calls.len();
    let name = |at: usize| builder.owner.schema.field(width + at).name().clone();
    let is_near_end = not(&has_room(back, ahead));
    let calls = near.iter().map(|&(at, _)| (name(at), guarded(&window.calls[at], 0, is_near_end.clone()))).collect();
    for ((at, _), result) in near.iter().zip(builder.window(&mut ends, shape, calls)) {
        outputs[width + at] = result;
    }
    let ends = builder.filter(ends, is_near_end);
    let ends = builder.finish(Relation::Project(ends, outputs));
    builder.finish(Relation::Union(vec![inner, ends]))
}
