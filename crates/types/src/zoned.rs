//! Calendar arithmetic on timestamps that have a time zone.
//!
//! Adding days or months keeps the time on the clock. When the clocks change, that time may not exist on the new day, or
//! may exist twice. Arrow then gives an error, so `filed - INTERVAL '30 days'` would fail on any large table.

use arrow::{
    array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array, make_array},
    compute::{cast, try_binary},
    datatypes::{DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit},
    error::ArrowError,
};
use chrono::{DateTime, MappedLocalTime, Months, NaiveDateTime, TimeDelta};

use crate::{
    Zone,
    temporal::{DAY, DAYS_IN_400_YEARS, SECOND, nanoseconds},
};

/// Whether [`add_intervals`] is for operands of these types.
pub fn is_zoned_sum(timestamps: &DataType, intervals: &DataType) -> bool {
    matches!((timestamps, intervals), (DataType::Timestamp(_, Some(_)), DataType::Interval(_)))
}

/// Each timestamp plus its row's interval, or minus it. As in DuckDB, a time that the clocks skip is read with the
/// offset from before the change. One that they repeat is the later of the two, unless adding days reaches the earlier
/// without a change of offset.
pub fn add_intervals(timestamps: &ArrayRef, intervals: &ArrayRef, subtracts: bool) -> Result<ArrayRef, ArrowError> {
    let DataType::Timestamp(unit, Some(zone)) = timestamps.data_type() else {
        return Err(ArrowError::InvalidArgumentError(format!("{} has no time zone", timestamps.data_type())));
    };
    let (unit, zone, sign) = (nanoseconds(unit), zone.parse::<Zone>()?, if subtracts { -1 } else { 1 });
    let values = cast(timestamps, &DataType::Int64)?;
    let intervals = cast(intervals, &DataType::Interval(IntervalUnit::MonthDayNano))?;
    let add = |value: i64, interval: IntervalMonthDayNano| {
        let instant = i128::from(value) * unit;
        let seconds = instant.div_euclid(SECOND) as i64;
        let moved = move_date(&zone, seconds, sign * i64::from(interval.months), sign * i64::from(interval.days))?;
        let rest = instant.rem_euclid(SECOND) + i128::from(sign) * i128::from(interval.nanoseconds);
        i64::try_from((i128::from(moved) * SECOND + rest).div_euclid(unit)).ok()
    };
    let sums: Int64Array = try_binary(
        values.as_primitive::<Int64Type>(),
        intervals.as_primitive::<IntervalMonthDayNanoType>(),
        |value, interval| add(value, interval).ok_or_else(|| ArrowError::ComputeError("Timestamp out of range".into())),
    )?;
    Ok(make_array(sums.into_data().into_builder().data_type(timestamps.data_type().clone()).build()?))
}

/// Dates or timestamps, and the same plus or minus one interval, as nanoseconds since 1970. Those are exact, and cannot
/// overflow. A date is the instant at which it begins.
pub fn shifted_instants(
    values: &ArrayRef,
    interval: &ArrayRef,
    subtracts: bool,
) -> Result<(Decimal128Array, Decimal128Array), ArrowError> {
    let (unit, zone) = match values.data_type() {
        DataType::Date32 => (DAY, None),
        DataType::Timestamp(unit, zone) => (nanoseconds(unit), zone.as_deref().map(str::parse::<Zone>).transpose()?),
        other => return Err(ArrowError::InvalidArgumentError(format!("an interval cannot be added to {other}"))),
    };
    let interval = cast(interval, &DataType::Interval(IntervalUnit::MonthDayNano))?;
    let (interval, sign) =
        (interval.as_primitive::<IntervalMonthDayNanoType>().value(0), if subtracts { -1 } else { 1 });
    let (months, days) = (sign * i64::from(interval.months), sign * i64::from(interval.days));
    let zone = if months == 0 { zone } else { zone.or("+00:00".parse().ok()) };
    let shift = |instant: i128| {
        let moved = match &zone {
            Some(zone) => {
                move_any_date(zone, instant.div_euclid(SECOND) as i64, months, days) + instant.rem_euclid(SECOND)
            }
            None => instant + i128::from(days) * DAY,
        };
        moved + i128::from(sign) * i128::from(interval.nanoseconds)
    };
    let values = cast(values, &DataType::Int64)?;
    let instants: Decimal128Array = values.as_primitive::<Int64Type>().unary(|value| i128::from(value) * unit);
    let shifted = instants.unary(shift);
    Ok((instants, shifted))
}

/// As [`move_date`], but it gives nanoseconds. Beyond the years of the calendar library, it moves a date that is some
/// whole cycles of 400 years away.
fn move_any_date(zone: &Zone, seconds: i64, months: i64, days: i64) -> i128 {
    if let Some(moved) = move_date(zone, seconds, months, days) {
        return i128::from(moved) * SECOND;
    }
    let (cycle_months, cycle_days) = (400 * 12, DAYS_IN_400_YEARS as i64);
    let cycle_seconds = cycle_days * 86_400;
    let cycles = seconds / cycle_seconds + months / cycle_months + days / cycle_days;
    let near = move_date(zone, seconds % cycle_seconds, months % cycle_months, days % cycle_days);
    i128::from(near.expect("it is within 1,200 years")) * SECOND + i128::from(cycles) * DAYS_IN_400_YEARS * DAY
}

/// The same time on the clock, some months and days later. Both instants are in seconds since 1970.
fn move_date(zone: &Zone, seconds: i64, months: i64, days: i64) -> Option<i64> {
    if (months, days) == (0, 0) {
        return Some(seconds);
    }
    let offset_at = |utc: NaiveDateTime| zone.offset_from_utc_datetime(&utc);
    let utc = DateTime::from_timestamp(seconds, 0)?.naive_utc();
    let (local, step) = (utc.checked_add_offset(offset_at(utc))?, Months::new(months.unsigned_abs().try_into().ok()?));
    let local = if months < 0 { local.checked_sub_months(step) } else { local.checked_add_months(step) }?;
    let local = local.checked_add_signed(TimeDelta::try_days(days)?)?;
    let offset = match zone.offset_from_local_datetime(&local) {
        MappedLocalTime::Ambiguous(earlier, _) if months == 0 && earlier == offset_at(utc) => earlier,
        MappedLocalTime::Ambiguous(_, offset) | MappedLocalTime::Single(offset) => offset,
        MappedLocalTime::None => offset_at(local.checked_sub_signed(TimeDelta::days(1))?),
    };
    Some(local.checked_sub_offset(offset)?.and_utc().timestamp())
}
