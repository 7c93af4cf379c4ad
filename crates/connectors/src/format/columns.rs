//! An input's columns: where each is in a file, and whether its type there fits.

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, RecordBatchOptions},
    datatypes::{DataType, Field, FieldRef, Schema},
};
use baton_types::map_leaves;

use crate::{InputError, error::Result};

/// In one file, counting the fields of structs.
pub(super) const MAX_COLUMNS: usize = 10_000;

/// For each of an input's columns, its position among those that the file at `path` has. Both must have the same.
pub(super) fn positions(path: &str, wanted: &[&str], found: &[&str]) -> Result<Vec<usize>> {
    let mut by_name = HashMap::with_capacity(found.len());
    for (position, &name) in found.iter().enumerate() {
        if by_name.insert(name, position).is_some() {
            return Err(InputError::unsupported(path, format!("has two columns named `{name}`")));
        }
    }
    let find = |name| by_name.remove(name).ok_or_else(|| InputError::columns(path, format!("it lacks `{name}`")));
    let positions = wanted.iter().map(find).collect::<Result<_>>()?;
    match by_name.values().min() {
        Some(&extra) => Err(InputError::columns(path, format!("it also has `{}`", found[extra]))),
        None => Ok(positions),
    }
}

pub(super) fn names(schema: &Schema) -> Vec<&str> {
    schema.fields().iter().map(|field| field.name().as_str()).collect()
}

/// A batch of the given columns of `schema`, each stored in whichever way its array is.
pub(super) fn batch(schema: &Schema, columns: &[usize], arrays: Vec<ArrayRef>, rows: usize) -> RecordBatch {
    let field = |(&column, array): (&usize, &ArrayRef)| match &schema.fields()[column] {
        field if field.data_type() == array.data_type() && field.is_nullable() => field.clone(),
        field => Arc::new(Field::new(field.name(), array.data_type().clone(), true)),
    };
    let stored = Schema::new(columns.iter().zip(&arrays).map(field).collect::<Vec<_>>());
    RecordBatch::try_new_with_options(Arc::new(stored), arrays, &RecordBatchOptions::new().with_row_count(Some(rows)))
        .expect("a decoder gives columns of one length")
}

/// Some writers give no type to a column that is NULL throughout a file, and such a column fits any input. The same goes
/// for the items of a list or a map, and for the field of a struct.
pub(super) fn check_type(path: &str, wanted: &Field, stored: &DataType) -> Result<()> {
    if stored == wanted.data_type() || is_same(&completed(stored, wanted.data_type()), wanted.data_type()) {
        return Ok(());
    }
    Err(InputError::columns(path, format!("`{}` is {stored}, not {}", wanted.name(), wanted.data_type())))
}

/// `own`, where each part that has no type has the one that is in its place in `other`.
pub(super) fn completed(own: &DataType, other: &DataType) -> DataType {
    use DataType::*;
    let child = |own: &FieldRef, other: &FieldRef| {
        Arc::new(own.as_ref().clone().with_data_type(completed(own.data_type(), other.data_type())))
    };
    match (own, other) {
        (Null, _) => other.clone(),
        (List(own), List(other)) => List(child(own, other)),
        (Map(own, is_sorted), Map(other, _)) => Map(child(own, other), *is_sorted),
        (Struct(own), Struct(other)) if own.len() == other.len() => {
            Struct(own.iter().zip(other).map(|(own, other)| child(own, other)).collect())
        }
        _ => own.clone(),
    }
}

/// Whether two files' types for a column mean the same. Writers have several names for UTC.
fn is_same(first: &DataType, second: &DataType) -> bool {
    let with_one_utc = |data_type| {
        map_leaves::<()>(data_type, &mut |leaf| match leaf {
            DataType::Timestamp(unit, Some(zone)) if ["+00:00", "Etc/UTC"].contains(&&**zone) => {
                Ok(DataType::Timestamp(*unit, Some("UTC".into())))
            }
            other => Ok(other.clone()),
        })
    };
    first == second || with_one_utc(first) == with_one_utc(second)
}
