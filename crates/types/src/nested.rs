//! Reaches the leaves of lists, structs and maps, so that a rule for a type also holds where the type is nested.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, make_array},
    datatypes::{DataType, FieldRef},
    error::ArrowError,
};

/// The same nesting with other leaves. They are visited in the order in which a Parquet file has its columns.
pub fn map_leaves<E>(
    data_type: &DataType,
    leaf: &mut impl FnMut(&DataType) -> Result<DataType, E>,
) -> Result<DataType, E> {
    let mut child = |field: &FieldRef| -> Result<FieldRef, E> {
        Ok(Arc::new(field.as_ref().clone().with_data_type(map_leaves(field.data_type(), leaf)?)))
    };
    Ok(match data_type {
        DataType::List(item) => DataType::List(child(item)?),
        DataType::Map(entries, sorted) => DataType::Map(child(entries)?, *sorted),
        DataType::Struct(fields) if !fields.is_empty() => {
            DataType::Struct(fields.iter().map(child).collect::<Result<_, E>>()?)
        }
        other => leaf(other)?,
    })
}

/// `array` in the type `wanted`, which has the same nesting. `leaf` converts each leaf whose type differs.
pub fn convert_leaves(
    array: &ArrayRef,
    wanted: &DataType,
    leaf: &impl Fn(&ArrayRef, &DataType) -> Result<ArrayRef, ArrowError>,
) -> Result<ArrayRef, ArrowError> {
    use DataType::*;
    let fields = match (array.data_type(), wanted) {
        (found, wanted) if found == wanted => return Ok(array.clone()),
        (List(_), List(child)) | (Map(..), Map(child, _)) => std::slice::from_ref(child),
        (Struct(_), Struct(fields)) => &fields[..],
        _ => return leaf(array, wanted),
    };
    let data = array.to_data();
    let children = data.child_data().iter().zip(fields).map(|(child, field)| {
        convert_leaves(&make_array(child.clone()), field.data_type(), leaf).map(|child| child.to_data())
    });
    let children = children.collect::<Result<_, _>>()?;
    Ok(make_array(data.into_builder().data_type(wanted.clone()).child_data(children).build()?))
}
