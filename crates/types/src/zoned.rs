//! Calendar arithmetic on timestamps that have a time zone.
//!
//! Adding days or months keeps the time on the clock. When the clocks change, that time may not exist on the new day, or
//! may exist twice. Arrow then gives an error, so `filed - INTERVAL '30 days'` would fail on any large table.

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, make_array, timezone::Tz},
    compute::{cast, try_binary},
    datatypes::{DataType, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit},
    error::ArrowError,
};
use chrono::{DateTime, MappedLocalTime, Months, NaiveDateTime, Offset, TimeDelta, TimeZone};

use crate::temporal::{SECOND, nanoseconds};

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
    let (unit, zone, sign) = (nanoseconds(unit), zone.parse::<Tz>()?, if subtracts { -1 } else { 1 });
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

/// The same time on the clock, some months and days later. Both instants are in seconds since 1970.
fn move_date(zone: &Tz, seconds: i64, months: i64, days: i64) -> Option<i64> {
    if (months, days) == (0, 0) {
        return Some(seconds);
    }
    let offset_at = |utc: NaiveDateTime| zone.offset_from_utc_datetime(&utc).fix();
    let utc = DateTime::from_timestamp(seconds, 0)?.naive_utc();
    let (local, step) = (utc.checked_add_offset(offset_at(utc))?, Months::new(months.unsigned_abs().try_into().ok()?));
    let local = if months < 0 { local.checked_sub_months(step) } else { local.checked_add_months(step) }?;
    let local = local.checked_add_signed(TimeDelta::try_days(days)?)?;
    let offset = match zone.offset_from_local_datetime(&local).map(|offset| offset.fix()) {
        MappedLocalTime::Ambiguous(earlier, _) if months == 0 && earlier == offset_at(utc) => earlier,
        MappedLocalTime::Ambiguous(_, offset) | MappedLocalTime::Single(offset) => offset,
        MappedLocalTime::None => offset_at(local.checked_sub_signed(TimeDelta::days(1))?),
    };
    Some(local.checked_sub_offset(offset)?.and_utc().timestamp())
}
