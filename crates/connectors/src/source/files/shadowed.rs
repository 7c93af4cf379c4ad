//! A partition's folder takes the place of a file's own column of that name. That is sound only if the two agree, so a
//! column in which they differ is *shadowed*, and may be read only if it is declared `VARCHAR`, which asks for the folders' names.
//!
//! A survey compares all files, also those that a filter will exclude by their folders. A reader compares those of later batches.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, StringArray},
    compute::cast,
    datatypes::{DataType, Field, Schema},
};
use baton_types::{Bounds, DeclaredColumn, Value};

use super::names;
use crate::{
    BATCH_ROWS, File, InputError, InputSpec,
    error::Result,
    file::Layout,
    format::{self, Opener, parquet::Footer},
    source::Wanted,
    split::Piece,
    store::OpenFile,
};

/// For each of the `stored` columns that is shadowed, the first of the `files` in which it is.
pub(super) fn survey(
    opener: &Opener,
    spec: &InputSpec,
    stored: &Schema,
    files: &[File],
) -> Result<BTreeMap<String, String>> {
    let of_file = |file: &File| find(file, || opener.open(file), spec, |name| stored.index_of(name).is_ok());
    let mut shadowed = BTreeMap::new();
    if files.iter().take(1).flat_map(|file| file.part.partition_columns()).any(|name| stored.index_of(name).is_ok()) {
        for (file, found) in files.iter().zip(opener.map(files, 8, of_file)).rev() {
            shadowed.extend(found?.into_iter().map(|column| (column, file.path.clone())));
        }
    }
    Ok(shadowed)
}

/// Refuses a file that has had no survey, if a `wanted` column is shadowed in it.
pub(super) fn check(file: &File, open: &Arc<OpenFile>, wanted: &Wanted) -> Result<()> {
    let is_wanted = |name: &str| wanted.columns.iter().any(|&column| wanted.schema.field(column).name() == name);
    let found = find(file, || Ok(open.clone()), &wanted.spec, is_wanted)?;
    found.first().map_or(Ok(()), |column| Err(InputError::Shadowed { path: file.path.clone(), column: column.clone() }))
}

fn asks_for_folders(spec: &InputSpec, column: &str) -> bool {
    spec.declared(column) == Some(&DataType::Utf8)
}

fn find(
    file: &File,
    open: impl FnOnce() -> Result<Arc<OpenFile>>,
    spec: &InputSpec,
    counts: impl Fn(&str) -> bool,
) -> Result<Vec<String>> {
    let folders = file.part.partition.iter().map(|(column, text)| Folder { file, spec, column, text: text.as_deref() });
    let folders =
        Vec::from_iter(folders.filter(|folder| counts(folder.column) && !asks_for_folders(spec, folder.column)));
    let mut found = Vec::new();
    if !folders.is_empty() {
        let open = open()?;
        for folder in folders {
            match folder.differs(&open) {
                Ok(true) => found.push(folder.column.to_owned()),
                // The file lacks the column, or has no readable value in it.
                Ok(false)
                | Err(InputError::Columns { .. } | InputError::Damaged { .. } | InputError::Unsupported { .. }) => {}
                Err(error) => return Err(error),
            }
        }
    }
    Ok(found)
}

/// One of a file's partition folders.
struct Folder<'a> {
    file: &'a File,
    spec: &'a InputSpec,
    column: &'a str,
    text: Option<&'a str>,
}

impl Folder<'_> {
    /// Whether the file has another value. A NULL is none.
    fn differs(&self, open: &Arc<OpenFile>) -> Result<bool> {
        let mut stored = DataType::Utf8;
        if let Layout::RowGroups { .. } = self.file.layout {
            let footer = Footer::read_with_statistics(open)?;
            let Some((position, field)) = footer.schema.column_with_name(self.column) else {
                return Err(InputError::columns(&open.path, format!("it lacks `{}`", self.column)));
            };
            stored = field.data_type().clone();
            if stored.is_nested() {
                return Ok(footer.rows > 0);
            }
            let value = self.text.and_then(|text| Value::of(&self.parse(text, &stored)?, 0));
            let agrees =
                |it: &Bounds| !it.may_have_values || (value.is_some() && it.least == value && it.greatest == value);
            if footer.bounds(position, &stored).is_some_and(|groups| groups.iter().all(agrees)) {
                return Ok(false);
            }
        }
        let wanted = Wanted {
            spec: self.declaring(&DataType::Utf8).into(),
            schema: Schema::new(vec![Field::new(self.column, DataType::Utf8, true)]).into(),
            columns: [0].into(),
            pruned_by: Vec::new(),
            mapping: Arc::default(),
            batch_rows: BATCH_ROWS,
        };
        let whole = Piece { file: self.file.clone(), start: 0, end: self.file.bytes, count: 1 };
        let mut rows = format::decode(names::format_of(&self.file.path)?, open.clone(), &whole, wanted)?;
        let mut agreed = self.text.unwrap_or_default().to_owned();
        while let Some(batch) = rows.next_batch()? {
            let texts = cast(batch.column(0), &DataType::Utf8View).map_err(|it| InputError::damaged(&open.path, it))?;
            for text in texts.as_string_view().iter().flatten() {
                if text != agreed {
                    if !self.means(text, &stored) {
                        return Ok(true);
                    }
                    text.clone_into(&mut agreed);
                }
            }
        }
        Ok(false)
    }

    /// Whether its name is a spelling of the file's `own` value, as `01` is of 1. A declared `DATE` asks only for a time's day.
    fn means(&self, own: &str, stored: &DataType) -> bool {
        let text = self.text.unwrap_or_default();
        let is_same = |own: &str, data_type: &DataType| {
            self.parse(own, data_type).zip(self.parse(text, data_type)).is_some_and(|(own, named)| {
                *own == *named || Value::of(&own, 0).is_some_and(|own| Some(own) == Value::of(&named, 0))
            })
        };
        let is_as_declared = |declared: &DataType| {
            (*declared == DataType::Date32 && own.split([' ', 'T']).next() == Some(text)) || is_same(own, declared)
        };
        let is_as_stored = || match (
            stored,
            format::survey_texts(self.column, &[(&self.file.path, own)], self.spec).map_or(DataType::Utf8, |it| it.0),
        ) {
            // Where a file tells texts from numbers, `250.1` and `250.10` are two codes.
            (DataType::Utf8, DataType::Float64) if !self.file.has_header_row() => false,
            (DataType::Utf8, DataType::Utf8) if self.file.has_header_row() && own.contains(',') => {
                is_same(&own.replace(',', "."), &DataType::Float64)
            }
            (DataType::Utf8, inferred) => is_same(own, &inferred),
            _ => is_same(own, stored),
        };
        own.trim() == text.trim() || self.spec.declared(self.column).is_some_and(is_as_declared) || is_as_stored()
    }

    /// Arrow also takes `20260101` for a date, and a time without an offset for one in the column's zone.
    fn parse(&self, text: &str, data_type: &DataType) -> Option<ArrayRef> {
        let in_words = matches!(data_type, DataType::Interval(_)).then(|| clock_in_words(text)).flatten();
        let (field, text) = (Field::new(self.column, data_type.clone(), true), in_words.as_deref().unwrap_or(text));
        let value = format::parse_text(text, &field, &self.declaring(data_type), None);
        let value = cast(&value.unwrap_or_else(|| Arc::new(StringArray::from(vec![text]))), data_type).ok()?;
        (value.logical_null_count() == 0).then_some(value)
    }

    fn declaring(&self, data_type: &DataType) -> InputSpec {
        let columns = vec![DeclaredColumn::new(self.column, data_type.clone())];
        InputSpec { columns, csv: self.spec.csv.clone(), ..InputSpec::default() }
    }
}

/// DuckDB ends an interval as in `2 days 00:01:30`, and Arrow wants a unit after each number.
fn clock_in_words(interval: &str) -> Option<String> {
    let [hours, minutes, seconds] = Vec::from_iter(interval.split(':'))[..] else { return None };
    Some(format!("{hours} hours {minutes} minutes {seconds} seconds"))
}
