//! A small CSV file as texts, for a caller that knows its columns' types.

use std::sync::Arc;

use super::sheet::Sheet;
use crate::{InputError, InputSpec, error::Result, source, store::OpenFile};

type Cells = Vec<Option<String>>;

/// The name and the cells of each column of the file at `path`. An empty field is NULL, but `""` is the empty text.
pub fn csv_cells(root: &str, path: &str) -> Result<Vec<(String, Cells)>, InputError> {
    let (spec, source) = (InputSpec::from(path), source::open(root)?);
    let files = crate::pin(root, &spec)?.files;
    let (Some(store), [file]) = (source.store(), &files[..]) else {
        return Err(InputError::path(path, "is not one file"));
    };
    let mut sheet = Sheet::open(Arc::new(OpenFile::open(store, file)?), &spec)?;
    let mut columns = Vec::from_iter(sheet.names().into_iter().map(|name| (name.to_owned(), Vec::new())));
    while sheet.advance(u64::MAX)? {
        let fields = Vec::from_iter(sheet.records.fields()?);
        for ((_, cells), &(_, field)) in columns.iter_mut().zip(&sheet.columns) {
            let text = fields.get(field).map(|text| sheet.notation(field).text(text));
            cells.push(text.filter(|text| !text.is_empty() || sheet.records.is_quoted(field)).map(Into::into));
        }
    }
    Ok(columns)
}
