//! From saved rows to those of an answer.

use arrow::{array::RecordBatch, compute::concat_batches, datatypes::SchemaRef, error::ArrowError};
use baton_frontend::arrow_bytes;
use baton_protocol::review::Rows;
use serde_json::value::RawValue;

use super::MAX_EXCERPT_BYTES;
use baton_types::rows_json;

/// The rows of these batches from `offset` on: `limit` of them, or as many as it takes to fill [`MAX_EXCERPT_BYTES`].
/// The batches are read one at a time, and only as far as needed.
pub fn excerpt(
    schema: &SchemaRef,
    mut batches: impl Iterator<Item = Result<RecordBatch, ArrowError>>,
    mut offset: usize,
    mut limit: usize,
) -> Result<RecordBatch, ArrowError> {
    let (mut pieces, mut bytes) = (Vec::new(), 0);
    while limit > 0
        && bytes < MAX_EXCERPT_BYTES
        && let Some(batch) = batches.next().transpose()?
    {
        let first = offset.min(batch.num_rows());
        let mut rows = 0;
        while rows < limit.min(batch.num_rows() - first) && bytes < MAX_EXCERPT_BYTES {
            bytes += arrow_bytes(&batch.slice(first + rows, 1));
            rows += 1;
        }
        pieces.push(batch.slice(first, rows));
        (offset, limit) = (offset - first, limit - rows);
    }
    concat_batches(schema, &pieces)
}

/// At most `limit` rows, from `offset` on.
pub fn stretch(all: &RecordBatch, offset: usize, limit: usize) -> Result<Rows, ArrowError> {
    let total = all.num_rows();
    let offset = offset.min(total);
    let json = rows_json([Ok(all.slice(offset, limit.min(total - offset)))])?;
    Ok(Rows {
        columns: all.schema_ref().fields().iter().map(|field| field.name().clone()).collect(),
        rows: RawValue::from_string(json).map_err(|error| ArrowError::JsonError(error.to_string()))?,
        total,
    })
}
