//! Makes an input's rows of what a file holds and of what the manifest says about it.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, DictionaryArray, Int32Array, RecordBatch, StringArray, new_null_array},
    compute::take,
    datatypes::{DataType, Field, Schema},
};

use super::{names, partitions};
use crate::{
    File,
    error::Result,
    format,
    source::{Decoder, Wanted},
    split::Piece,
    store::OpenFile,
};

/// Where the values of a wanted column come from.
enum Column {
    /// This column of the format's batches.
    Decoded(usize),
    /// One value, or as many of it as a batch has needed so far.
    Constant(ArrayRef),
}

struct Assembled {
    rows: Box<dyn Decoder>,
    columns: Vec<Column>,
    wanted: Wanted,
}

/// The rows of a piece of a plain file.
pub(super) fn decode(file: OpenFile, piece: &Piece, wanted: Wanted) -> Result<Box<dyn Decoder>> {
    let (format, part) = (names::format_of(&piece.file.path)?, &piece.file.part);
    if part.partition.is_empty() {
        return format::decode(format, file, piece, wanted);
    }
    let (mut stored, mut places) = (Vec::new(), Vec::new());
    for field in wanted.schema.fields() {
        places.push(partition_value(&piece.file, field, parse_folder)?.ok_or_else(|| {
            stored.push(field.clone());
            stored.len() - 1
        }));
    }
    let mut decoded = Vec::new();
    let column = |&column: &usize| match &places[column] {
        Ok(value) => Column::Constant(value.clone()),
        Err(position) => {
            decoded.push(*position);
            Column::Decoded(decoded.len() - 1)
        }
    };
    let columns = wanted.columns.iter().map(column).collect();
    let of_file = Wanted { schema: Schema::new(stored).into(), columns: decoded.into(), ..wanted.clone() };
    Ok(Box::new(Assembled { rows: format::decode(format, file, piece, of_file)?, columns, wanted }))
}

/// The column's one value, if the file is partitioned by it.
fn partition_value(
    file: &File,
    field: &Field,
    parse: fn(&str, &DataType) -> Option<ArrayRef>,
) -> Result<Option<ArrayRef>> {
    let value = |(_, text): &(String, Option<String>)| match text {
        None => Ok(new_null_array(field.data_type(), 1)),
        Some(text) => parse(text, field.data_type()).ok_or_else(|| partitions::misfit(&file.path, field, text)),
    };
    file.part.partition.iter().find(|(name, _)| name == field.name()).map(value).transpose()
}

/// Unlike a CSV file, a folder can tell an empty text from NULL.
fn parse_folder(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    match data_type {
        DataType::Utf8 => Some(Arc::new(StringArray::from(vec![text]))),
        _ => format::parse_text(text, data_type),
    }
}

impl Decoder for Assembled {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Some(batch) = self.rows.next_batch()? else { return Ok(None) };
        let rows = batch.num_rows();
        let array = |column: &mut Column| match column {
            Column::Decoded(place) => batch.column(*place).clone(),
            Column::Constant(values) => {
                if values.len() < rows {
                    *values = repeated(values, rows);
                }
                values.slice(0, rows)
            }
        };
        let arrays = self.columns.iter_mut().map(array).collect();
        Ok(Some(format::batch(&self.wanted.schema, &self.wanted.columns, arrays, rows)))
    }
}

/// The first of the `values`, so many times.
fn repeated(values: &ArrayRef, rows: usize) -> ArrayRef {
    let zeros = Int32Array::from_value(0, rows);
    match values.data_type() {
        data_type if values.is_null(0) => new_null_array(data_type, rows),
        DataType::Utf8 => Arc::new(DictionaryArray::new(zeros, values.slice(0, 1))),
        _ => take(values, &zeros, None).expect("there is a first value"),
    }
}
