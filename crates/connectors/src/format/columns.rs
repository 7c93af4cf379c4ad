//! An input's columns: where each is in a file, and whether its type there fits.

use std::{collections::HashMap, sync::Arc};

use arrow::{
    array::{ArrayRef, RecordBatch, RecordBatchOptions},
    datatypes::{Field, Schema},
};

use crate::{
    ColumnMapping, InputError,
    error::Result,
    objection::{Objection, Remedy, advice},
    source::Wanted,
};

/// In one file, counting the fields of structs.
pub(super) const MAX_COLUMNS: usize = 10_000;

/// For each of an input's columns, its position among those `found` in the file at `path`. Only an optional column may
/// be absent, or any if the file has no rows. The file may have further ones.
pub(super) fn locate(path: &str, wanted: &Wanted, found: &[&str], has_rows: bool) -> Result<Vec<Option<usize>>> {
    let (by_name, repeated) = by_name(found);
    let position = |name: &str| match by_name.get(name) {
        _ if !has_rows && (repeated.contains(&name) || !by_name.contains_key(name)) => Ok(None),
        _ if repeated.contains(&name) => Err(InputError::unsupported(path, format!("has two columns named `{name}`"))),
        Some(&position) => Ok(Some(position)),
        None => match other_spelling(name, found.iter().copied()) {
            Some(difference) => Err(InputError::columns(path, difference)),
            None if wanted.spec.is_optional(name) => Ok(None),
            None => {
                let advice = advice(&wanted.spec, &[(name, &Objection::missing(path, name))]);
                Err(InputError::columns(path, format!("it lacks `{name}`; {advice}")))
            }
        },
    };
    names(&wanted.schema).into_iter().map(position).collect()
}

/// For a file that has none of an input's columns, of which this is the first.
pub(super) fn lacks_all(path: &str, first: &str) -> InputError {
    InputError::columns(path, format!("it lacks `{first}`, and all the others too, so it may have no header"))
}

/// The first position of each name, and the names that have several.
fn by_name<'a>(found: &[&'a str]) -> (HashMap<&'a str, usize>, Vec<&'a str>) {
    let mut by_name = HashMap::with_capacity(found.len());
    let repeated = found.iter().enumerate().filter(|&(at, &name)| *by_name.entry(name).or_insert(at) != at);
    let repeated = repeated.map(|(_, &name)| name).collect();
    (by_name, repeated)
}

/// `Paid` in one file and `paid` in another are hardly meant as two columns, each of which is NULL in half of the rows.
pub(crate) fn other_spelling<'a>(name: &str, others: impl Iterator<Item = &'a str>) -> Option<String> {
    let alike = Vec::from_iter(others.filter(|other| folded(other).eq(folded(name))));
    let other = alike.first().filter(|_| !alike.contains(&name))?;
    Some(format!("`{name}` is also spelt `{other}`; use one spelling"))
}

/// Unlike a table's log, people also write `STRASSE` for `Straße`.
fn folded(name: &str) -> impl Iterator<Item = char> {
    name.trim().chars().flat_map(char::to_lowercase).flat_map(char::to_uppercase)
}

/// The columns of several files together, in the order in which they first appear.
#[derive(Default)]
pub(super) struct Union {
    names: Vec<String>,
    /// The first file with rows, which lacks any column that comes after it.
    first_with_rows: Option<String>,
    pub mapping: ColumnMapping,
}

impl Union {
    /// Adds the columns of the file at `path`. Gives the position in that file of each column so far.
    /// If a name is repeated, the file could be read as [`Remedy::names`] says.
    pub fn add(
        &mut self,
        path: &str,
        found: &[&str],
        has_rows: bool,
        renamed: Option<(Vec<String>, u64)>,
    ) -> Result<Vec<Option<usize>>> {
        let ((mut unknown, repeated), known) = (by_name(found), self.names.len());
        let mut order = Vec::from_iter(self.names.iter().map(|name| unknown.remove(name.as_str())));
        // It is another table's file, or one without a header.
        if known > 0 && order.iter().all(Option::is_none) {
            return Err(lacks_all(path, &self.names[0]));
        } else if known + unknown.len() > MAX_COLUMNS {
            return Err(InputError::unsupported(path, format!("takes its input over {MAX_COLUMNS} columns")));
        }
        for name in repeated
            .into_iter()
            .filter(|name| !self.mapping.objections.contains_key(*name))
            .collect::<std::collections::BTreeSet<_>>()
        {
            let remedy = Remedy { names: renamed.clone(), ..Remedy::default() };
            self.mapping
                .object(name, Objection::unreadable(format!("`{path}` has two columns named `{name}`"), remedy));
        }
        for (name, _) in self.names.iter().zip(&order).filter(|(_, position)| has_rows && position.is_none()) {
            Self::note_missing(&mut self.mapping, path, name);
        }
        for (position, &name) in found.iter().enumerate().filter(|&(at, name)| unknown.get(name) == Some(&at)) {
            if let Some(difference) = other_spelling(name, self.names[..known].iter().map(String::as_str)) {
                let objection = Objection::unreadable(format!("in `{path}`, {difference}"), Remedy::default());
                let others = self.names[..known].iter().filter(|other| folded(other).eq(folded(name)));
                others.map(String::as_str).chain([name]).for_each(|it| self.mapping.object(it, objection.clone()));
            }
            self.first_with_rows.iter().for_each(|first| Self::note_missing(&mut self.mapping, first, name));
            self.names.push(name.into());
            order.push(Some(position));
        }
        self.add_alike(path, has_rows);
        Ok(order)
    }

    /// Adds a file that has all the columns so far, and no others.
    pub fn add_alike(&mut self, path: &str, has_rows: bool) {
        if has_rows {
            self.first_with_rows.get_or_insert_with(|| path.into());
        }
    }

    fn note_missing(mapping: &mut ColumnMapping, path: &str, name: &str) {
        if !mapping.optional.contains(name) {
            mapping.optional.insert(name.into());
            mapping.object(name, Objection::missing(&format!("`{path}`"), name));
        }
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
