//! What a footer's statistics prove about the values in a row group. Where writers are known to differ, they prove nothing.

use arrow::{
    array::{Array, AsArray},
    compute::{cast, max, max_string_view, min, min_string_view},
    datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Float64Type, Int64Type, UInt64Type},
};
use baton_types::{Bounds, Value};
use parquet::{
    basic::ColumnOrder,
    file::statistics::{Statistics, ValueStatistics},
};

use super::{fastparquet, footer::Footer};

/// Up to its release 4.0, Arrow's C++ library compared the bytes of decimals as if each had a sign.
const OLD_PARQUET_CPP: &str = "parquet-cpp version";

impl Footer {
    /// For each row group, of the file's column at `position`, which is read as the `wanted` type.
    pub fn bounds(&self, position: usize, wanted: &DataType) -> Option<Vec<Bounds>> {
        let (file, own) = (self.metadata.file_metadata(), self.schema.field(position).data_type());
        let leaves = file.schema_descr();
        let leaf = (0..leaves.num_columns()).find(|&leaf| leaves.get_column_root_idx(leaf) == position)?;
        let is_ordered = file.column_orders().and_then(|orders| orders.get(leaf)) != Some(&ColumnOrder::UNKNOWN);
        let hides_nulls =
            fastparquet::has_written(file) && matches!(own, DataType::Timestamp(..) | DataType::Duration(_));
        (is_ordered && !hides_nulls && has_same_values(own, wanted)).then_some(())?;
        let bounds = |statistics: &Statistics, rows: u64| {
            let ends = self.ends(statistics, own).filter(|(least, greatest)| least <= greatest);
            let ((least, greatest), nulls) = (ends.unzip(), statistics.null_count_opt());
            let may_have_values = nulls != Some(rows) || least.is_some();
            Bounds { least, greatest, may_have_nulls: nulls != Some(0), may_have_values }
        };
        let groups = self.metadata.row_groups().iter();
        let known = groups.map(|group| Some(bounds(group.column(leaf).statistics()?, group.num_rows() as u64)));
        Some(known.map(Option::unwrap_or_default).collect())
    }

    fn ends(&self, statistics: &Statistics, data_type: &DataType) -> Option<(Value, Value)> {
        use DataType::*;
        let writer = self.metadata.file_metadata().created_by().unwrap_or_default();
        // The older fields of the statistics have bytes in the order of signed numbers.
        let has_byte_order = !statistics.is_min_max_deprecated();
        let (least, greatest) = match (statistics, data_type) {
            (Statistics::Boolean(it), Boolean) => both(it, |&value| Some(Value::Number(value.into())))?,
            (Statistics::Float(it), Float32) => both(it, |&value| float(value.into()))?,
            (Statistics::Double(it), Float64) => both(it, |&value| float(value))?,
            (Statistics::ByteArray(it), Utf8) if has_byte_order => {
                let (least, greatest) = (it.min_bytes_opt()?, it.max_bytes_opt()?);
                let above =
                    if it.max_is_exact() { Value::Text(greatest.into()) } else { Value::above_prefix(greatest) };
                (Value::Text(least.into()), above)
            }
            (Statistics::FixedLenByteArray(it), Decimal128(..)) if has_byte_order => {
                both(it, |bytes| digits(bytes.data()).filter(|_| !writer.starts_with(OLD_PARQUET_CPP)))?
            }
            _ if !data_type.is_integer() && !matches!(data_type, Decimal128(..) | Date32 | Timestamp(..)) => {
                return None;
            }
            (Statistics::Int32(it), _) => both(it, |&value| Some(Value::Number(value.into())))?,
            (Statistics::Int64(it), _) => both(it, |&value| Some(Value::Number(value.into())))?,
            _ => return None,
        };
        // Above zero, the signed and the unsigned order agree, and so do the old calendar and the new.
        let is_odd_below_zero = data_type.is_unsigned_integer() || (data_type.is_temporal() && self.calendar.is_some());
        (!is_odd_below_zero || least >= Value::Number(0)).then_some((least, greatest))
    }
}

/// Whether the `values` show that these `bounds` on them are false.
pub(super) fn contradict(values: &dyn Array, bounds: &Bounds) -> bool {
    let nulls = values.logical_null_count();
    let is_outside = |(least, greatest): (Value, Value)| {
        bounds.least.as_ref().is_some_and(|it| least < *it) || bounds.greatest.as_ref().is_some_and(|it| greatest > *it)
    };
    (nulls > 0 && !bounds.may_have_nulls)
        || (nulls < values.len() && !bounds.may_have_values)
        || extremes(values).is_some_and(is_outside)
}

/// The least and the greatest, but for NaN.
fn extremes(values: &dyn Array) -> Option<(Value, Value)> {
    fn of_numbers<T: ArrowPrimitiveType<Native: Into<i128>>>(values: &dyn Array) -> Option<(Value, Value)> {
        let values = values.as_primitive::<T>();
        Some((Value::Number(min(values)?.into()), Value::Number(max(values)?.into())))
    }
    use DataType::*;
    match values.data_type() {
        Dictionary(_, items) if !items.is_string() => extremes(&cast(values, items).ok()?),
        Utf8 | Utf8View | Dictionary(..) => {
            let (texts, text) = (cast(values, &Utf8View).ok()?, |text: &str| Value::Text(text.into()));
            Some((text(min_string_view(texts.as_string_view())?), text(max_string_view(texts.as_string_view())?)))
        }
        Float32 | Float64 => {
            let floats = cast(values, &Float64).ok()?;
            let floats = || floats.as_primitive::<Float64Type>().iter().flatten();
            float(floats().reduce(f64::min)?).zip(float(floats().reduce(f64::max)?))
        }
        Decimal128(..) => of_numbers::<Decimal128Type>(values),
        UInt64 => of_numbers::<UInt64Type>(values),
        Boolean | Int8 | Int16 | Int32 | Int64 | UInt8 | UInt16 | UInt32 | Date32 | Timestamp(..) => {
            of_numbers::<Int64Type>(&cast(values, &Int64).ok()?)
        }
        _ => None,
    }
}

/// Whether each [`Value`] stays as it is.
fn has_same_values(own: &DataType, wanted: &DataType) -> bool {
    use DataType::*;
    match (own, wanted) {
        (Timestamp(own, Some(_)), Timestamp(wanted, Some(_))) => own == wanted,
        (Decimal128(_, own), Decimal128(_, wanted)) => own == wanted,
        _ => (own == wanted && !own.is_nested()) || (own.is_integer() && wanted.is_integer()),
    }
}

fn both<T>(statistics: &ValueStatistics<T>, value: impl Fn(&T) -> Option<Value>) -> Option<(Value, Value)> {
    value(statistics.min_opt()?).zip(value(statistics.max_opt()?))
}

/// A writer that has let NaN into its comparisons may have missed other values.
fn float(value: f64) -> Option<Value> {
    (!value.is_nan()).then(|| Value::of_float(value))
}

/// Of a decimal in big-endian two's complement.
fn digits(bytes: &[u8]) -> Option<Value> {
    let (&first, rest) = bytes.split_first().filter(|_| bytes.len() <= size_of::<i128>())?;
    Some(Value::Number(rest.iter().fold(i128::from(first as i8), |high, &byte| high << 8 | i128::from(byte))))
}
