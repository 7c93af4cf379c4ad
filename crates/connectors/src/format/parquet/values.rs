//! From the values that the Parquet library decodes to those of a plan.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, IntervalMonthDayNanoArray, StringArray, make_array, new_null_array},
    compute::{CastOptions, cast, cast_with_options},
    datatypes::{DataType, Int32Type, IntervalMonthDayNano, TimeUnit},
    error::ArrowError,
};
use baton_types::convert_leaves;

/// A decoded column in the type that it means. Text stays a view or a dictionary, so that it is not copied.
pub(super) fn convert(array: &ArrayRef, meant: &DataType) -> Result<ArrayRef, ArrowError> {
    use DataType::*;
    if matches!(array.data_type(), Utf8View | Dictionary(..)) {
        return Ok(array.clone());
    }
    convert_leaves(array, meant, &|leaf, meant| {
        Ok(match (leaf.data_type(), meant) {
            (Null, _) => new_null_array(meant, leaf.len()),
            (FixedSizeBinary(_), Utf8) => {
                Arc::new(leaf.as_fixed_size_binary().iter().map(|bytes| bytes.map(uuid)).collect::<StringArray>())
            }
            (FixedSizeBinary(_), Interval(_)) => {
                let intervals = leaf.as_fixed_size_binary().iter().map(|bytes| bytes.map(interval).transpose());
                Arc::new(intervals.collect::<Result<IntervalMonthDayNanoArray, _>>()?)
            }
            (FixedSizeBinary(_), Timestamp(unit, _)) => {
                let times =
                    leaf.as_fixed_size_binary().iter().map(|bytes| bytes.map(|it| int96(it, *unit)).transpose());
                cast(&times.collect::<Result<Int64Array, _>>()?, meant)?
            }
            (Int32, UInt8 | UInt16) => {
                // Some writers store these as they would the signed integer with the same bits.
                let span = if meant == &UInt8 { 1 << 8 } else { 1 << 16 };
                let unsigned = |value| if (-span / 2..0).contains(&value) { value + span } else { value };
                exact_cast(&leaf.as_primitive::<Int32Type>().unary::<_, Int32Type>(unsigned), meant)?
            }
            // The integers are right as they are. A cast might take them for local times, and shift them.
            (_, Timestamp(..)) | (Time64(_), Duration(_)) => {
                make_array(leaf.to_data().into_builder().data_type(meant.clone()).build()?)
            }
            _ => exact_cast(leaf, meant)?,
        })
    })
}

fn exact_cast(array: &dyn Array, meant: &DataType) -> Result<ArrayRef, ArrowError> {
    cast_with_options(array, meant, &CastOptions { safe: false, ..CastOptions::default() })
}

fn uuid(bytes: &[u8]) -> String {
    let hex = format!("{:032x}", u128::from_be_bytes(bytes.try_into().expect("a UUID has 16 bytes")));
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}

/// An INT96 has the nanoseconds of its day, and then the Julian day. Spark lets both wrap around for the farthest years.
fn int96(bytes: &[u8], unit: TimeUnit) -> Result<i64, ArrowError> {
    const JULIAN_EPOCH: i64 = 2_440_588;
    const DAY_NANOSECONDS: i64 = 86_400_000_000_000;
    let nanoseconds = i64::from_le_bytes(*bytes.first_chunk().expect("an INT96 has 12 bytes"));
    let day = i32::from_le_bytes(*bytes.last_chunk().expect("an INT96 has 12 bytes"));
    let each = if unit == TimeUnit::Nanosecond { 1 } else { 1000 };
    if nanoseconds % each != 0 {
        let cause = "an INT96 timestamp is finer than a microsecond; write it as a timestamp in nanoseconds";
        return Err(ArrowError::CastError(cause.into()));
    }
    Ok((i64::from(day) - JULIAN_EPOCH).wrapping_mul(DAY_NANOSECONDS / each).wrapping_add(nanoseconds / each))
}

/// Parquet has months, days and milliseconds, each in four bytes without a sign.
fn interval(bytes: &[u8]) -> Result<IntervalMonthDayNano, ArrowError> {
    let [months, days, ms] = [0, 1, 2].map(|part| u32::from_le_bytes(bytes.as_chunks().0[part]));
    match (months.try_into(), days.try_into()) {
        (Ok(months), Ok(days)) => Ok(IntervalMonthDayNano::new(months, days, i64::from(ms) * 1_000_000)),
        _ => Err(ArrowError::CastError(format!("an interval of {months} months and {days} days is too long"))),
    }
}
