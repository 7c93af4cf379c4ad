//! Works out, for each scan before the loop, which rows its stage is sure to drop, so that it can skip row groups.
//!
//! It follows the stage's filters and joins, until an operator that looks at several rows together. It also stops at a
//! join whose key may be an error, since a later condition need not drop such a row.

use arrow::datatypes::DataType;
use baton_plan::{
    Expr, ExprKind, Input, Join, JoinKind, Operator, Pipe, Placement, Plan, ScanFilter, Scope, Source, TableId,
    ValueRange,
};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator as Binary;

/// A longer stage is followed only so far, which bounds the recursion.
const MOST_OPERATORS: usize = 100;

/// Where a column's values come from.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// The input's column at this position, whose files have statistics.
    Stored(usize),
    Other,
    /// An expression that can fail.
    Fallible,
}

/// Gives a filter to each scan that can have one.
pub(crate) fn skip_row_groups(plan: &mut Plan) {
    let filters = plan.stages.iter().enumerate().filter_map(|(id, stage)| {
        let (Source::Inputs { inputs, columns }, Scope::Once) = (&stage.source, stage.scope) else { return None };
        let input: &Input = &plan.graph.inputs[inputs[0]];
        // These are decoded only so that damage in them is noticed.
        input.checked_columns.is_empty().then_some(())?;
        let origin = |&column: &usize| match input.ranges.get(column) {
            Some(Some(_)) => Origin::Stored(column),
            _ => Origin::Other,
        };
        Some((id, of_readers(plan, &stage.pipes, &Vec::from_iter(columns.iter().map(origin)), MOST_OPERATORS)))
    });
    plan.scan_filters = filters.filter(|(_, filter)| *filter != ScanFilter::NONE).collect();
}

fn all(parts: impl IntoIterator<Item = ScanFilter>) -> ScanFilter {
    ScanFilter::All(parts.into_iter().filter(|part| *part != ScanFilter::NONE).collect())
}

fn any(parts: impl IntoIterator<Item = ScanFilter>) -> ScanFilter {
    let parts = Vec::from_iter(parts);
    if parts.is_empty() || parts.contains(&ScanFilter::NONE) { ScanFilter::NONE } else { ScanFilter::Any(parts) }
}

fn of_readers(plan: &Plan, pipes: &[Pipe], origins: &[Origin], room: usize) -> ScanFilter {
    let of_pipe = |pipe: &Pipe| {
        let (own, origins) = match &pipe.operator {
            Operator::Filter(condition) => (of_condition(condition, origins), origins.to_vec()),
            Operator::Project(exprs) => (ScanFilter::NONE, exprs.iter().map(|expr| origin(expr, origins)).collect()),
            Operator::Join(table, join) | Operator::Fetch(table, join, _) if keeps_rows_apart(join, origins) => {
                let is_here = plan.tables[*table].placement == Placement::Replicated;
                let mut joined = origins.to_vec();
                // An error in the condition spoils the columns that an outer join adds.
                let added = if join.condition.is_some() { Origin::Fallible } else { Origin::Other };
                joined.resize(pipe.schema.fields().len(), added);
                (if is_here { of_keys(*table, join, origins) } else { ScanFilter::NONE }, joined)
            }
            _ => return ScanFilter::NONE,
        };
        all([own, room.checked_sub(1).map_or(ScanFilter::NONE, |room| of_readers(plan, &pipe.readers, &origins, room))])
    };
    any(pipes.iter().map(of_pipe))
}

fn origin(value: &Expr, origins: &[Origin]) -> Origin {
    let widens = |from: &Expr| from.data_type.is_signed_integer() && value.data_type.is_signed_integer();
    let reads_fallible = |part: &Expr| part.as_column().is_some_and(|column| origins[column] == Origin::Fallible);
    match &value.kind {
        _ if value.can_fail() || value.any(&reads_fallible) => Origin::Fallible,
        ExprKind::Column(column) => origins[*column],
        ExprKind::Cast(from) if widens(from) => origin(from, origins),
        _ => Origin::Other,
    }
}

/// Whether what a join makes of one row of the stage has no effect on any other.
fn keeps_rows_apart(join: &Join, origins: &[Origin]) -> bool {
    let is_sound = |(left, right): &(Expr, Expr)| origin(left, origins) != Origin::Fallible && !right.can_fail();
    !join.kind.keeps_right_rows() && join.keys.iter().all(is_sound)
}

fn of_keys(table: TableId, join: &Join, origins: &[Origin]) -> ScanFilter {
    let drops_unmatched = matches!(join.kind, JoinKind::Inner | JoinKind::Semi) && !join.nulls_match;
    all(join.keys.iter().filter(|_| drops_unmatched).filter_map(|(left, right)| {
        let (Origin::Stored(column), key) = (origin(left, origins), right.as_column()?) else { return None };
        is_ordinal(&left.data_type).then_some(ScanFilter::Matches { column, table, key })
    }))
}

fn of_condition(condition: &Expr, origins: &[Origin]) -> ScanFilter {
    let within = |value: &Expr, range: Option<ValueRange>| match (origin(value, origins), range) {
        (Origin::Stored(column), Some(range)) => ScanFilter::Within(column, range),
        _ => ScanFilter::NONE,
    };
    let compared = |value: &Expr, operator: Option<Binary>, bound: &ScalarValue| {
        let range = ordinal(bound, &value.data_type).and_then(|bound| match operator? {
            Binary::Eq => Some((bound, bound)),
            Binary::Lt => Some((i64::MIN, bound.checked_sub(1)?)),
            Binary::LtEq => Some((i64::MIN, bound)),
            Binary::Gt => Some((bound.checked_add(1)?, i64::MAX)),
            Binary::GtEq => Some((bound, i64::MAX)),
            _ => None,
        });
        within(value, range)
    };
    match &condition.kind {
        ExprKind::Binary(Binary::And, a, b) => all([a, b].map(|part| of_condition(part, origins))),
        ExprKind::Binary(Binary::Or, a, b) => any([a, b].map(|part| of_condition(part, origins))),
        ExprKind::Binary(operator, a, b) if let ExprKind::Literal(b) = &b.kind => compared(a, Some(*operator), b),
        ExprKind::Binary(operator, a, b) if let ExprKind::Literal(a) = &a.kind => compared(b, operator.swap(), a),
        ExprKind::InList(value, list) => any(list.iter().map(|item| compared(value, Some(Binary::Eq), item))),
        _ => ScanFilter::NONE,
    }
}

fn is_ordinal(data_type: &DataType) -> bool {
    data_type.is_signed_integer() || matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

/// A constant as it is stored, if it has this type.
fn ordinal(value: &ScalarValue, data_type: &DataType) -> Option<i64> {
    use ScalarValue::*;
    match *value {
        _ if value.data_type() != *data_type => None,
        Int32(value) | Date32(value) => value.map(i64::from),
        Int64(value) => value,
        TimestampSecond(ticks, _)
        | TimestampMillisecond(ticks, _)
        | TimestampMicrosecond(ticks, _)
        | TimestampNanosecond(ticks, _) => ticks,
        _ => None,
    }
}
