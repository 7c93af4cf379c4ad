//! The values that a table's log gives for a whole file: those of its partition, and defaults. A manifest keeps them as text.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BinaryArray, FixedSizeBinaryArray, Int64Array, StringArray},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, TimeUnit},
};
use delta_kernel::engine::arrow_conversion::TryFromArrow;
use percent_encoding::percent_decode_str;

/// One value, which is never NULL. It is written as in a Delta log, perhaps from before its column was widened. Of the
/// types that only Iceberg has, a time is its number of ticks, and bytes of a fixed length are percent-encoded.
pub(crate) fn parse_constant(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    use DataType::*;
    let as_delta = |data_type: &DataType| parse_as_delta(text, data_type);
    let written: ArrayRef = match data_type {
        Utf8 => Arc::new(StringArray::from(vec![text])),
        Binary => Arc::new(BinaryArray::from(vec![text.as_bytes()])),
        FixedSizeBinary(_) => {
            Arc::new(FixedSizeBinaryArray::try_from_iter([Vec::from_iter(percent_decode_str(text))].into_iter()).ok()?)
        }
        Time64(_) | Timestamp(TimeUnit::Nanosecond, _) => Arc::new(Int64Array::from(vec![text.parse::<i64>().ok()?])),
        Decimal128(_, scale) => (0..=*scale).rev().find_map(|scale| as_delta(&Decimal128(38, scale)))?,
        Timestamp(_, None) => as_delta(data_type).or_else(|| as_delta(&Date32))?,
        _ => as_delta(data_type)?,
    };
    cast_with_options(&written, data_type, &CastOptions { safe: false, ..CastOptions::default() }).ok()
}

/// The same, only as Delta writes that very type.
fn parse_as_delta(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    let data_type = delta_kernel::schema::DataType::try_from_arrow(data_type).ok()?;
    data_type.as_primitive_opt()?.parse_scalar(text).ok().filter(|it| !it.is_null())?.to_array(1).ok()
}
