//! From saved rows to those of an answer.

use arrow::{array::RecordBatch, error::ArrowError};
use baton_protocol::review::Rows;
use serde_json::value::RawValue;

use crate::state_json::rows_json;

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
