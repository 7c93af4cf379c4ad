//! A saved version with all its rows, as a client has it once it has fetched every batch of its sinks.

use baton_frontend::{decode_sink_rows, encode_table, schema_of};
use baton_protocol::{Version, checkpoint::SinkBatch, view::NamedTable};
use bytes::Bytes;

use crate::checks::{Violation, same_output};

pub struct WholeVersion {
    pub version: Version,
    pub state: Vec<NamedTable>,
    pub sinks: Vec<NamedTable>,
}

/// A sink's rows in Arrow, given the sink without rows and what was fetched for each of its batches.
pub fn whole_sink(columns: &NamedTable, fetched: Vec<(&SinkBatch, Bytes)>) -> Result<NamedTable, Violation> {
    let violation = |evidence: String| Violation::new(same_output::RULE, format!("{}: {evidence}", columns.name));
    let unreadable = |error| violation(format!("it cannot be decoded: {error}"));
    let (schema, mut batches, mut offset) = (schema_of(&columns.arrow).map_err(unreadable)?, Vec::new(), 0);
    for (listed, rows) in fetched {
        let batch = decode_sink_rows(&schema, rows).map_err(unreadable)?;
        if (listed.offset, listed.rows) != (offset, batch.num_rows() as u64) {
            return Err(violation(format!("{} rows after {offset} are listed as {listed:?}", batch.num_rows())));
        }
        offset += listed.rows;
        batches.push(batch);
    }
    Ok(NamedTable { name: columns.name.clone(), arrow: encode_table(&schema, &batches).map_err(unreadable)? })
}
