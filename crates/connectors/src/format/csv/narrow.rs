//! Reads a text as a type that is never inferred: a declared one, or that of a stream which began with Parquet files.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Decimal128Array, Int64Array},
    compute::cast,
    datatypes::{DataType, TimeUnit},
};

use super::{
    dates::time_of_day,
    values::{Timestamp, decimal, float, magnitude},
};

/// The value as a whole number of the type's units, if the type holds it exactly.
pub(super) fn units(text: &str, data_type: &DataType) -> Option<i128> {
    let bits = 8 * data_type.primitive_width()?;
    match data_type {
        _ if data_type.is_signed_integer() => decimal(text).filter(|number| matches!(number >> (bits - 1), -1 | 0)),
        _ if data_type.is_unsigned_integer() => decimal(text).filter(|number| number >> bits == 0),
        DataType::Decimal128(precision, scale) => scaled(text, usize::try_from(*scale).ok()?)
            .filter(|number| number.unsigned_abs() < 10_u128.pow((*precision).into())),
        DataType::Timestamp(unit @ (TimeUnit::Second | TimeUnit::Millisecond), zone) => {
            let microseconds = Timestamp::parse_for(text, zone.is_some())?.microseconds?;
            let each = if *unit == TimeUnit::Second { 1_000_000 } else { 1000 };
            (microseconds % each == 0).then(|| (microseconds / each).into())
        }
        DataType::Time64(TimeUnit::Microsecond) => {
            let nanoseconds = (time_of_day(text)? - chrono::NaiveTime::MIN).num_nanoseconds()?;
            (nanoseconds % 1000 == 0).then(|| (nanoseconds / 1000).into())
        }
        _ => None,
    }
}

/// A column of such `units`.
pub(super) fn array(units: Vec<Option<i128>>, data_type: &DataType) -> ArrayRef {
    let wide: ArrayRef = match data_type {
        DataType::Decimal128(..) => Arc::new(Decimal128Array::from(units).with_data_type(data_type.clone())),
        DataType::Timestamp(..) | DataType::Time64(_) => {
            Arc::new(Int64Array::from_iter(units.iter().map(|it| it.map(|it| it as i64))))
        }
        _ if data_type.is_integer() => {
            Arc::new(Decimal128Array::from(units).with_data_type(DataType::Decimal128(38, 0)))
        }
        _ => return arrow::array::new_null_array(data_type, units.len()),
    };
    cast(&wide, data_type).expect("each value fits the type")
}

/// The number, if a `FLOAT` holds it or is written in this way. Every digit of a whole number is meant.
pub(super) fn short_float(text: &str) -> Option<f32> {
    let (wide, short) = (float(text)?, text.parse::<f32>().ok()?);
    let is_spelt_so = || (wide.fract() != 0.0 || text.contains(['e', 'E'])) && short.to_string().parse() == Ok(wide);
    (wide.is_nan() || f64::from(short) == wide || is_spelt_so()).then_some(short)
}

/// A number without an exponent times ten to the power of `scale`, if that is whole.
fn scaled(text: &str, scale: usize) -> Option<i128> {
    magnitude(text).filter(|unsigned| unsigned.iter().any(u8::is_ascii_digit))?;
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let fraction = fraction.trim_end_matches('0');
    (fraction.len() <= scale && fraction.bytes().all(|byte| byte.is_ascii_digit())).then_some(())?;
    format!("{whole}{fraction:0<scale$}").parse().ok()
}
