//! Casts the keys of maps. DataFusion will not change their type where a cast also involves a struct.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, ListArray, MapArray, StructArray, UInt32Array},
    compute::take,
    datatypes::{DataType, FieldRef},
};
use baton_expr::EvalError;
use baton_types::partly_cast;

/// The first step of a cast to `to`. If it changes the keys of a map at any depth, `cast` is given each child of `values`.
pub(super) fn cast_keys(
    values: ArrayRef,
    to: &DataType,
    cast: impl Fn(ArrayRef, &DataType) -> Result<ArrayRef, EvalError>,
) -> Result<ArrayRef, EvalError> {
    if partly_cast(values.data_type(), to, false, keys_differ) == *values.data_type() {
        return Ok(values);
    }
    // This drops the entries of NULLs and of rows outside a slice, which must not fail the cast.
    let values = take(&values, &UInt32Array::from_iter_values(0..values.len() as u32), None)?;
    Ok(match (values.data_type(), to) {
        (DataType::Map(..), DataType::Map(wanted, _)) if let DataType::Struct(pair) = wanted.data_type() => {
            let (field, offsets, entries, nulls, is_sorted) = values.as_map().clone().into_parts();
            let entries = cast_fields(&entries, pair.iter().map(Some), cast)?;
            Arc::new(MapArray::try_new(retyped(&field, &entries), offsets, entries, nulls, is_sorted)?)
        }
        (DataType::List(_), DataType::List(wanted)) => {
            let (field, offsets, items, nulls) = values.as_list::<i32>().clone().into_parts();
            let items = cast(items, wanted.data_type())?;
            Arc::new(ListArray::try_new(retyped(&field, &items), offsets, items, nulls)?)
        }
        (DataType::Struct(own), DataType::Struct(wanted)) => {
            let targets = own.iter().map(|field| wanted.find(field.name()).map(|(_, target)| target));
            Arc::new(cast_fields(values.as_struct(), targets, cast)?)
        }
        _ => values,
    })
}

fn keys_differ(from: &DataType, to: &DataType) -> bool {
    key_type(from).zip(key_type(to)).is_some_and(|(from, to)| from != to)
}

fn key_type(map: &DataType) -> Option<&DataType> {
    let DataType::Map(entries, _) = map else { return None };
    if let DataType::Struct(pair) = entries.data_type() { Some(pair[0].data_type()) } else { None }
}

/// Casts each field that has a target.
fn cast_fields<'a>(
    rows: &StructArray,
    targets: impl Iterator<Item = Option<&'a FieldRef>>,
    cast: impl Fn(ArrayRef, &DataType) -> Result<ArrayRef, EvalError>,
) -> Result<StructArray, EvalError> {
    let (fields, mut columns, nulls) = rows.clone().into_parts();
    for (column, target) in columns.iter_mut().zip(targets) {
        if let Some(target) = target.filter(|target| target.data_type() != column.data_type()) {
            *column = cast(column.clone(), target.data_type())?;
        }
    }
    let fields = fields.iter().zip(&columns).map(|(field, column)| retyped(field, column)).collect();
    Ok(StructArray::try_new(fields, columns, nulls)?)
}

fn retyped(field: &FieldRef, values: &dyn Array) -> FieldRef {
    field.as_ref().clone().with_data_type(values.data_type().clone()).into()
}
