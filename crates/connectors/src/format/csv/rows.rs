//! Decodes a piece of a CSV file.

use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};

use super::{column::Column, later::Later, sheet::Sheet};
use crate::{
    error::Result,
    format::columns,
    snapshot::ITERATION,
    source::{Decoder, Wanted},
    split::Piece,
    store::OpenFile,
};

/// Ends a batch of long rows early.
const BATCH_BYTES: u64 = 8 << 20;

/// The rows of one piece.
pub(super) struct Rows {
    sheet: Sheet,
    end: u64,
    wanted: Wanted,
    /// For each wanted column, its position among a record's fields, if the file has it.
    fields: Vec<Option<usize>>,
    /// For each field of a record, its values so far, if it is wanted.
    columns: Vec<Option<Column>>,
    /// If the file has had no survey. It is then one piece.
    later: Option<Later>,
}

impl Rows {
    pub fn new(file: Arc<OpenFile>, piece: &Piece, wanted: Wanted) -> Result<Self> {
        let mut sheet = Sheet::open(file, &wanted.spec)?;
        sheet.records.text.skip_to(piece.start);
        let positions = columns::locate(&piece.file.path, &wanted, &sheet.names())?;
        let fields = Vec::from_iter(wanted.columns.iter().map(|&column| Some(sheet.columns[positions[column]?].1)));
        let mut columns = sheet.by_field(|_| None);
        for (&column, field) in wanted.columns.iter().zip(&fields) {
            let (Some(field), column) = (*field, wanted.schema.field(column)) else { continue };
            let is_declared = wanted.spec.declared(column.name()).is_some();
            columns[field] = Some(Column::new(column.name(), column.data_type(), is_declared));
        }
        // A text may be longer than its file.
        let end = if piece.end < piece.file.bytes { piece.end } else { u64::MAX };
        let is_later = wanted.spec.path.contains(ITERATION) && piece.file.part.rows.is_none();
        let later = is_later.then(|| Later::new(&sheet, &wanted));
        Ok(Self { sheet, end, wanted, fields, columns, later })
    }
}

impl Decoder for Rows {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Self { sheet, wanted: Wanted { schema, columns: wanted, batch_rows, .. }, .. } = self;
        let (first, mut rows) = (sheet.records.text.offset(), 0);
        while rows < *batch_rows && sheet.records.text.offset() - first < BATCH_BYTES && sheet.advance(self.end)? {
            for (column, field) in self.columns.iter_mut().zip(sheet.records.fields()?.chain(std::iter::repeat(""))) {
                column.as_mut().map_or(Ok(()), |column| column.read(field, sheet))?;
            }
            self.later.as_mut().map_or(Ok(()), |later| later.observe(sheet))?;
            rows += 1;
        }
        if rows == 0 {
            return self.later.take().map_or(Ok(()), |later| later.check(&self.sheet, &self.wanted)).map(|()| None);
        }
        let read = Vec::from_iter(self.columns.iter_mut().map(|column| column.as_mut().map(Column::take)));
        let arrays = wanted.iter().zip(&self.fields).map(|(&column, field)| {
            let absent = || new_null_array(schema.field(column).data_type(), rows);
            field.and_then(|field| read[field].clone()).unwrap_or_else(absent)
        });
        Ok(Some(columns::batch(schema, wanted, arrays.collect(), rows)))
    }
}
