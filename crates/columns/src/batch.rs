//! Rows, held as columns.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    buffer::BooleanBuffer,
    datatypes::{DataType, SchemaRef},
};
use baton_expr::EvalError;

use crate::{
    Column, Selection,
    column::conform,
    column::width::{TEXT_FACTOR, most_bytes, text_bytes_over},
};

/// Columns of one length. There may be rows and no column. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Batch {
    columns: Arc<[Column]>,
    rows: usize,
}

impl Batch {
    /// A batch of these columns, each of which has `rows` rows.
    pub fn new(columns: Vec<Column>, rows: usize) -> Self {
        assert!(columns.iter().all(|column| column.rows() == rows), "the columns of a batch differ in length");
        Self { columns: columns.into(), rows }
    }

    /// No rows, in these columns.
    pub fn empty(schema: &SchemaRef) -> Self {
        Self::new(schema.fields().iter().map(|field| Column::null(field.data_type(), 0)).collect(), 0)
    }

    /// See [`Column::from_arrow`].
    pub fn from_arrow(batch: &RecordBatch) -> Self {
        Self::new(batch.columns().iter().map(Column::from_arrow).collect(), batch.num_rows())
    }

    /// The same rows, whose columns of integers are taken to be of these types. The values must fit them.
    pub fn with_types(&self, types: &[DataType]) -> Self {
        let typed = |(column, data_type): (&Column, &DataType)| match column.data_type() {
            own if own != data_type && own.is_signed_integer() => {
                Column::new(data_type.clone(), column.values().clone(), column.nulls().cloned())
            }
            _ => column.clone(),
        };
        Self { columns: self.columns.iter().zip(types).map(typed).collect(), rows: self.rows }
    }

    /// The rows, in exactly the types of `schema`.
    pub fn to_arrow(&self, schema: &SchemaRef) -> Result<RecordBatch, EvalError> {
        if self.columns.len() != schema.fields().len() {
            let (found, wanted) = (self.columns.len(), schema.fields().len());
            return Err(EvalError::Invalid(format!("a batch has {found} columns where {wanted} are expected")));
        }
        let typed = self.columns.iter().zip(schema.fields());
        let arrays = typed.map(|(column, field)| conform(column.to_arrow()?, field.data_type()));
        let options = RecordBatchOptions::new().with_row_count(Some(self.rows));
        Ok(RecordBatch::try_new_with_options(schema.clone(), arrays.collect::<Result<_, _>>()?, &options)?)
    }

    /// How many rows it has.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// About how much memory its rows take; see [`Column::bytes`].
    pub fn bytes(&self) -> usize {
        self.columns.iter().map(Column::bytes).sum()
    }

    /// The same, but a text or a list counts for each row that has it, as it does once the rows have been sent or saved.
    pub fn written_bytes(&self) -> usize {
        self.columns.iter().map(|column| column.bytes().max(column.written_bytes())).sum()
    }

    /// Whether its rows repeat values that are too large, or too many, to write out or to read for all of them at once.
    pub fn is_too_wide(&self) -> bool {
        self.rows > 1
            && (self.columns.iter().map(Column::pending_bytes).sum::<usize>() > most_bytes(self.rows)
                || self.columns.iter().map(Column::pending_slot_bytes).sum::<usize>() > 2 * most_bytes(self.rows)
                || self.excessive_text_bytes().is_some())
    }

    /// What its texts take when each row and each column has its own copy, if that is more than a batch should have.
    pub fn excessive_text_bytes(&self) -> Option<usize> {
        text_bytes_over(&self.columns, TEXT_FACTOR * most_bytes(self.rows))
    }

    /// Its columns.
    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    /// One of its columns.
    pub fn column(&self, position: usize) -> &Column {
        &self.columns[position]
    }

    /// The columns at these positions.
    pub fn project(&self, positions: &[usize]) -> Self {
        Self { columns: positions.iter().map(|&position| self.columns[position].clone()).collect(), rows: self.rows }
    }

    /// A stretch of its rows, without copying.
    pub fn slice(&self, offset: usize, rows: usize) -> Self {
        assert!(offset + rows <= self.rows, "a slice ends beyond its batch");
        if rows == self.rows { self.clone() } else { self.map(rows, |column| column.slice(offset, rows)) }
    }

    /// The rows whose bit is set; see [`Column::true_rows`]. A column is copied only when it is read.
    pub fn filter(&self, mask: &BooleanBuffer) -> Self {
        assert_eq!(mask.len(), self.rows, "a mask has a bit for each row");
        if mask.has_false() { self.take(&Selection::from_mask(mask)) } else { self.clone() }
    }

    /// See [`Column::take`].
    pub fn take(&self, selection: &Selection) -> Self {
        self.map(selection.rows(), |column| column.take(selection))
    }

    /// The rows of all parts, in order, materialised. There is at least one part, and they have the same types.
    pub fn concat(parts: &[Batch]) -> Self {
        let column = |at: usize| Column::concat(&parts.iter().map(|part| part.columns[at].clone()).collect::<Vec<_>>());
        Self { columns: (0..parts[0].columns.len()).map(column).collect(), rows: parts.iter().map(Batch::rows).sum() }
    }

    /// See [`Column::materialise`].
    pub fn materialise(&self) -> Self {
        self.map(self.rows, Column::materialise)
    }

    /// See [`Column::compact`].
    pub fn compact(&self) -> Self {
        self.map(self.rows, Column::compact)
    }

    /// See [`Column::scrubbed`].
    pub fn scrubbed(&self) -> Self {
        self.map(self.rows, Column::scrubbed)
    }

    fn map(&self, rows: usize, f: impl Fn(&Column) -> Column) -> Self {
        Self { columns: self.columns.iter().map(f).collect(), rows }
    }
}
