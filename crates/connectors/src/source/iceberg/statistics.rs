//! What the statistics in a manifest prove about a file's values.

use baton_types::{Bounds, Filter, Value};
use iceberg::spec::{NestedField, PrimitiveType, Schema};

use super::manifest::{DataFile, OfColumn, decimal_units};

/// Whether any row of the `file` may pass.
pub(super) fn may_pass(file: &DataFile, filter: &Filter, schema: &Schema) -> bool {
    let of_column = |at: usize| Some((at, bounds(file, schema.as_struct().fields().get(at)?)));
    filter.may_pass(&filter.columns().into_iter().filter_map(of_column).collect())
}

/// Whether the `file` is known to store the `column`.
pub(super) fn has_column(file: &DataFile, column: &NestedField) -> bool {
    of(column, &file.null_value_counts).is_some() || of(column, &file.lower_bounds).is_some()
}

fn bounds(file: &DataFile, column: &NestedField) -> Bounds {
    let Some(meant) = column.field_type.as_primitive_type() else { return Bounds::default() };
    let nulls = of(column, &file.null_value_counts).and_then(|&nulls| u64::try_from(nulls).ok());
    Bounds {
        least: of(column, &file.lower_bounds).and_then(|bound| value(bound, meant)),
        greatest: of(column, &file.upper_bounds).and_then(|bound| value(bound, meant)),
        may_have_nulls: nulls != Some(0),
        may_have_values: nulls != Some(file.record_count),
    }
}

fn of<'a, T>(column: &NestedField, all: &'a Option<Vec<OfColumn<T>>>) -> Option<&'a T> {
    all.iter().flatten().find(|it| it.key == column.id).map(|it| &it.value)
}

/// A bound's length tells whether its column has been widened since. Floats are left to the files' footers, as early
/// writers let a NaN spoil their bounds.
fn value(bound: &[u8], meant: &PrimitiveType) -> Option<Value> {
    use PrimitiveType::*;
    let int = bound.try_into().ok().map(|bytes| i128::from(i32::from_le_bytes(bytes)));
    let long = bound.try_into().ok().map(|bytes| i128::from(i64::from_le_bytes(bytes)));
    Some(Value::Number(match meant {
        String => return Some(Value::Text(bound.into())),
        Int | Long => int.or(long)?,
        Decimal { .. } => decimal_units(bound)?,
        // Before 1970, files that were added to a table may be in another calendar.
        Date => int.filter(|&days| days >= 0)?,
        Time | Timestamp | Timestamptz | TimestampNs | TimestamptzNs => long.filter(|&ticks| ticks >= 0)?,
        _ => return None,
    }))
}
