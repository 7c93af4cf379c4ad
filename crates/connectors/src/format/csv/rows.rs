//! Decodes a piece of a CSV file.

use std::sync::Arc;

use arrow::array::RecordBatch;

use super::{
    records::{MAX_RECORD_BYTES, Records},
    values::Builder,
};
use crate::{
    InputError,
    error::Result,
    format::columns,
    source::{Decoder, Wanted},
    split::Piece,
    store::OpenFile,
};

/// Ends a batch of long rows early.
const BATCH_BYTES: u64 = 8 << 20;

/// The rows of one piece.
pub(super) struct Rows {
    path: String,
    records: Records,
    end: u64,
    wanted: Wanted,
    /// For each field of a record, its position in the input's schema, if it is wanted.
    columns: Vec<Option<usize>>,
}

impl Rows {
    pub fn new(file: Arc<OpenFile>, piece: &Piece, wanted: Wanted) -> Result<Self> {
        let path = file.path.clone();
        let (header, mut records) = Records::open(file, MAX_RECORD_BYTES)?;
        records.skip_to(piece.start);
        let found: Vec<&str> = header.iter().map(String::as_str).collect();
        let positions = columns::positions(&path, &columns::names(&wanted.schema), &found)?;
        let mut columns = vec![None; header.len()];
        wanted.columns.iter().for_each(|&column| columns[positions[column]] = Some(column));
        Ok(Self { path, records, end: piece.end, wanted, columns })
    }

    fn misfit(&self, column: usize, text: &str) -> InputError {
        let (field, start) = (self.wanted.schema.field(column), self.records.start());
        let (name, data_type) = (field.name(), field.data_type());
        InputError::columns(
            &self.path,
            format!("`{name}` is {data_type}, but the row at byte {start} has `{text:.60}`"),
        )
    }
}

impl Decoder for Rows {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let schema = &self.wanted.schema;
        let builder = |column: usize| (column, Builder::new(schema.field(column).data_type()));
        let mut builders: Vec<_> = self.columns.iter().map(|column| column.map(builder)).collect();
        let (first, mut rows) = (self.records.offset(), 0);
        while rows < self.wanted.batch_rows
            && self.records.offset() - first < BATCH_BYTES
            && self.records.advance(self.end)?
        {
            for (builder, text) in builders.iter_mut().zip(self.records.fields()?) {
                if let Some((column, builder)) = builder {
                    builder.push(text).ok_or_else(|| self.misfit(*column, text))?;
                }
            }
            rows += 1;
        }
        let mut arrays = vec![None; schema.fields().len()];
        for (column, builder) in builders.into_iter().flatten() {
            arrays[column] = Some(builder.finish());
        }
        let arrays = self.wanted.columns.iter().filter_map(|&column| arrays[column].clone()).collect();
        Ok((rows > 0).then(|| columns::batch(schema, &self.wanted.columns, arrays, rows)))
    }
}
