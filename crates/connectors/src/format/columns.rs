//! An input's columns: where each is in a file, and whether its type there fits.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use arrow::{
    array::{ArrayRef, RecordBatch, RecordBatchOptions},
    datatypes::{DataType, Field, FieldRef, Schema},
};
use baton_types::map_leaves;

use crate::{ColumnMapping, InputError, error::Result, source::Wanted};

/// In one file, counting the fields of structs.
pub(super) const MAX_COLUMNS: usize = 10_000;

/// For each of an input's columns, its position among those `found` in the file at `path`. Only an optional column may
/// be absent. The file may have further ones, as a stream's later batch does once a column has been added.
pub(super) fn locate(path: &str, wanted: &Wanted, found: &[&str]) -> Result<Vec<Option<usize>>> {
    let by_name = by_name(path, found)?;
    let position = |name: &str| match by_name.get(name) {
        Some(&position) => Ok(Some(position)),
        None if wanted.mapping.optional.contains(name) => {
            check_spelling(path, name, found.iter().copied()).map(|()| None)
        }
        None => Err(InputError::columns(path, format!("it lacks `{name}`"))),
    };
    names(&wanted.schema).into_iter().map(position).collect()
}

fn by_name<'a>(path: &str, found: &[&'a str]) -> Result<HashMap<&'a str, usize>> {
    let mut by_name = HashMap::with_capacity(found.len());
    for (position, &name) in found.iter().enumerate() {
        if by_name.insert(name, position).is_some() {
            return Err(InputError::unsupported(path, format!("has two columns named `{name}`")));
        }
    }
    Ok(by_name)
}

/// `Paid` in one file and `paid` in another are hardly meant as two columns, each of which is NULL in half of the rows.
pub(crate) fn check_spelling<'a>(path: &str, name: &str, others: impl Iterator<Item = &'a str>) -> Result<()> {
    // Unlike a table's log, people also write `STRASSE` for `Straße`.
    fn folded(name: &str) -> impl Iterator<Item = char> {
        name.trim().chars().flat_map(char::to_lowercase).flat_map(char::to_uppercase)
    }
    let alike = Vec::from_iter(others.filter(|other| folded(other).eq(folded(name))));
    match alike.first().filter(|_| !alike.contains(&name)) {
        Some(other) => Err(InputError::columns(path, format!("`{name}` is also spelt `{other}`; use one spelling"))),
        None => Ok(()),
    }
}

/// The columns of several files together, in the order in which they first appear.
#[derive(Default)]
pub(super) struct Union {
    names: Vec<String>,
    /// Those that some file lacks.
    optional: BTreeSet<String>,
}

impl Union {
    /// Adds the columns of the file at `path`. Gives the position in that file of each column so far.
    pub fn add(&mut self, path: &str, found: &[&str]) -> Result<Vec<Option<usize>>> {
        let (mut unknown, known) = (by_name(path, found)?, self.names.len());
        let mut order = Vec::from_iter(self.names.iter().map(|name| unknown.remove(name.as_str())));
        // It is another table's file, or one without a header.
        if known > 0 && order.iter().all(Option::is_none) {
            return Err(InputError::columns(path, format!("it lacks `{}`, and all the others too", self.names[0])));
        } else if known + unknown.len() > MAX_COLUMNS {
            return Err(InputError::unsupported(path, format!("takes its input over {MAX_COLUMNS} columns")));
        }
        for (name, _) in self.names.iter().zip(&order).filter(|(_, position)| position.is_none()) {
            if !self.optional.contains(name) {
                self.optional.insert(name.clone());
            }
        }
        for (position, &name) in found.iter().enumerate().filter(|(_, name)| unknown.contains_key(*name)) {
            check_spelling(path, name, self.names[..known].iter().map(String::as_str))?;
            self.optional.extend((known > 0).then(|| name.into()));
            self.names.push(name.into());
            order.push(Some(position));
        }
        Ok(order)
    }

    pub fn into_mapping(self) -> ColumnMapping {
        ColumnMapping { optional: self.optional, stored: None }
    }
}

pub(super) fn names(schema: &Schema) -> Vec<&str> {
    schema.fields().iter().map(|field| field.name().as_str()).collect()
}

/// A batch of the given columns of `schema`, each stored in whichever way its array is.
pub(crate) fn batch(schema: &Schema, columns: &[usize], arrays: Vec<ArrayRef>, rows: usize) -> RecordBatch {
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
