//! Moves dates and timestamps by an interval that has one length, without a calendar.

use arrow::{
    array::AsArray,
    datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit},
    temporal_conversions::NANOSECONDS_IN_DAY,
};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{
    both_valid,
    operand::{IntOperand, int_column},
};
use crate::{
    Column, Int, Ints, Values,
    column::{Width, with_width},
    simd::{self, Side},
};

/// The calendar of the plain path has all days that are no further from 1970.
const MOST_DAYS: i128 = 3_000_000;

/// By how many days or ticks an interval moves every value of this type, if that is one whole number.
pub fn interval_steps(data_type: &DataType, interval: IntervalMonthDayNano) -> Option<i64> {
    let has_even_days = match data_type {
        DataType::Timestamp(_, Some(zone)) => matches!(&**zone, "UTC" | "+00:00"),
        _ => true,
    };
    let (step, length) = (step_nanoseconds(data_type)?, nanoseconds(interval.days, interval.nanoseconds));
    let is_even = interval.months == 0 && (interval.days == 0 || has_even_days) && length % step == 0;
    is_even.then(|| (length / step).try_into().ok())?
}

/// `times + interval` or `times - interval`, for a constant, or for dates and whole days.
pub(super) fn moved(operator: Operator, times: &Column, interval: &Column, data_type: &DataType) -> Option<Column> {
    let Some(constant) = interval.as_constant() else { return moved_by_days(operator, times, interval, data_type) };
    let &ScalarValue::IntervalMonthDayNano(Some(interval)) = constant else { return None };
    let steps = interval_steps(data_type, interval).filter(|_| times.data_type() == data_type)?;
    let steps = match operator {
        Operator::Plus => steps,
        Operator::Minus => steps.checked_neg()?,
        _ => return None,
    };
    // The plain path adds the days first, and fails if that alone goes too far.
    let (x, step) = (IntOperand::new(times)?, step_nanoseconds(data_type)?);
    let reach = nanoseconds(interval.days, 0).abs() + nanoseconds(0, interval.nanoseconds).abs();
    let most = (MOST_DAYS * i128::from(NANOSECONDS_IN_DAY)).min(i128::from(i64::MAX - 1) * step);
    let fits = |x: &IntOperand| i128::from(x.magnitude()) * step + reach <= most;
    let x = Some(x).filter(fits).or_else(|| Some(x.tightened()).filter(fits))?;
    let bounds = (x.min + steps, x.max + steps);
    Some(with_width!(Width::holding(bounds.0, bounds.1).max(x.width()), |T| {
        let slots = simd::map(&times.ints()?.to_buffer::<T>(), move |slot| slot.wrapping_add(T::wrap(steps)));
        int_column(data_type, slots, bounds, times.nulls().cloned())
    }))
}

fn moved_by_days(operator: Operator, dates: &Column, intervals: &Column, data_type: &DataType) -> Option<Column> {
    let is_move = matches!(operator, Operator::Plus | Operator::Minus);
    (is_move && *data_type == DataType::Date32 && dates.data_type() == data_type).then_some(())?;
    let Values::Arrow(array) = intervals.values() else { return None };
    let spans = array.as_primitive_opt::<IntervalMonthDayNanoType>()?.values();
    (spans.iter().fold(0, |rest, span| rest | i64::from(span.months) | span.nanoseconds) == 0).then_some(())?;
    let (days, starts) = (Ints::new(Vec::from_iter(spans.iter().map(|span| span.days))).narrowed(), dates.ints()?);
    let reach = |all: &Ints| i128::from(all.min()).abs().max(i128::from(all.max()).abs());
    (reach(&days) + reach(&starts.narrowed()) <= MOST_DAYS).then_some(())?;
    let (days, starts, sign) =
        (days.to_buffer::<i32>(), starts.to_buffer::<i32>(), if operator == Operator::Plus { 1 } else { -1 });
    let moved = simd::zip(Side::Slots(&starts), Side::Slots(&days), dates.rows(), move |date, days| date + sign * days);
    Some(Column::from_ints(DataType::Date32, Ints::new(moved).narrowed(), both_valid(dates, intervals)))
}

fn nanoseconds(days: i32, rest: i64) -> i128 {
    i128::from(days) * i128::from(NANOSECONDS_IN_DAY) + i128::from(rest)
}

fn step_nanoseconds(data_type: &DataType) -> Option<i128> {
    Some(match data_type {
        DataType::Date32 => NANOSECONDS_IN_DAY.into(),
        DataType::Timestamp(TimeUnit::Second, _) => 1_000_000_000,
        DataType::Timestamp(TimeUnit::Millisecond, _) => 1_000_000,
        DataType::Timestamp(TimeUnit::Microsecond, _) => 1_000,
        DataType::Timestamp(TimeUnit::Nanosecond, _) => 1,
        _ => return None,
    })
}
