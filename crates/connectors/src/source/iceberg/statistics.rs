//! What the statistics in a manifest prove about a file's values.

use baton_types::{Bounds, Filter, Value};
use iceberg::spec::{DataFile, Datum, NestedField, PrimitiveLiteral, PrimitiveType, Schema};

/// Whether any row of the `file` may pass.
pub(super) fn may_pass(file: &DataFile, filter: &Filter, schema: &Schema) -> bool {
    let of_column = |at: usize| Some((at, bounds(file, schema.as_struct().fields().get(at)?)));
    filter.may_pass(&filter.columns().into_iter().filter_map(of_column).collect())
}

fn bounds(file: &DataFile, column: &NestedField) -> Bounds {
    let Some(meant) = column.field_type.as_primitive_type() else { return Bounds::default() };
    let nulls = file.null_value_counts().get(&column.id).copied();
    Bounds {
        least: file.lower_bounds().get(&column.id).and_then(|bound| value(bound, meant)),
        greatest: file.upper_bounds().get(&column.id).and_then(|bound| value(bound, meant)),
        may_have_nulls: nulls != Some(0),
        may_have_values: nulls != Some(file.record_count()),
    }
}

/// Floats are left to the files' footers, as early writers let a NaN spoil their bounds.
fn value(bound: &Datum, meant: &PrimitiveType) -> Option<Value> {
    use PrimitiveType::*;
    let number = match bound.literal() {
        PrimitiveLiteral::String(text) => return Some(Value::Text(text.as_bytes().into())),
        PrimitiveLiteral::Int(number) => i128::from(*number),
        PrimitiveLiteral::Long(number) => i128::from(*number),
        PrimitiveLiteral::Int128(number) => *number,
        _ => return None,
    };
    let has_same_unit = match (bound.data_type(), meant) {
        (Int | Long, Int | Long) => true,
        (Decimal { scale: own, .. }, Decimal { scale, .. }) => own == scale,
        // Before 1970, files that were added to a table may be in another calendar.
        (own, _) => own == meant && number >= 0,
    };
    has_same_unit.then_some(Value::Number(number))
}
