//! Reaches the leaves of lists, structs and maps, so that a rule for a type also holds where the type is nested.

use std::{convert::identity, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, UInt32Array, make_array},
    compute::take,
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
    // The fields of a struct that is NULL may hold anything, for which `leaf` must not fail.
    let nulls = array.nulls().filter(|_| matches!(wanted, Struct(_)));
    let rows = nulls.map(|nulls| UInt32Array::new((0..nulls.len() as u32).collect(), Some(nulls.clone())));
    let children = data.child_data().iter().zip(fields).map(|(child, field)| {
        let mut child = make_array(child.clone());
        if let Some(rows) = rows.as_ref().filter(|_| child.data_type() != field.data_type()) {
            child = take(&child, rows, None)?;
        }
        convert_leaves(&child, field.data_type(), leaf).map(|child| child.to_data())
    });
    let children = children.collect::<Result<_, _>>()?;
    Ok(make_array(data.into_builder().data_type(wanted.clone()).child_data(children).build()?))
}

/// The type `from`, in which some leaves already have the type that a cast to `to` gives them. `picks` chooses those by
/// their two types.
pub fn partly_cast(from: &DataType, to: &DataType, is_try: bool, picks: fn(&DataType, &DataType) -> bool) -> DataType {
    use DataType::*;
    let child = |from: &FieldRef, to: &DataType| -> FieldRef {
        let data_type = partly_cast(from.data_type(), to, is_try, picks);
        if data_type == *from.data_type() {
            return from.clone();
        }
        Arc::new(from.as_ref().clone().with_data_type(data_type).with_nullable(from.is_nullable() || is_try))
    };
    match (from, to) {
        _ if picks(from, to) => to.clone(),
        (_, List(item)) if !from.is_nested() => partly_cast(from, item.data_type(), is_try, picks),
        (List(from), List(to) | LargeList(to) | FixedSizeList(to, _)) => List(child(from, to.data_type())),
        (Map(entries, is_sorted), Map(to, _))
            if let (Struct(from), Struct(to)) = (entries.data_type(), to.data_type()) =>
        {
            let pair = from.iter().zip(to).map(|(from, to)| child(from, to.data_type())).collect();
            Map(Arc::new(entries.as_ref().clone().with_data_type(Struct(pair))), *is_sorted)
        }
        (Struct(from), Struct(to)) => {
            // `TRY_CAST` is Arrow's, which goes by names if it finds all. DataFusion's `CAST` does if it finds one.
            let mut is_found = to.iter().map(|field| from.find(field.name()).is_some());
            let by_name = if is_try { is_found.all(identity) } else { is_found.any(identity) };
            let fields = from.iter().enumerate().map(|(at, field)| {
                let target = if by_name { to.find(field.name()).map(|(_, target)| target) } else { to.get(at) };
                target.map_or_else(|| field.clone(), |target| child(field, target.data_type()))
            });
            Struct(fields.collect())
        }
        _ => from.clone(),
    }
}
