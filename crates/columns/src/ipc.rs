//! State tables and sinks' rows as Arrow IPC streams, the form in which they are given to clients.

use std::error::Error;

use arrow::{
    array::RecordBatch,
    compute::concat_batches,
    datatypes::SchemaRef,
    error::ArrowError,
    ipc::{reader::StreamReader, writer::StreamWriter},
    row::{RowConverter, SortField},
};
use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3;

use crate::Batch;

/// One stream with all these batches.
pub fn encode(schema: &SchemaRef, batches: &[RecordBatch]) -> Result<Bytes, ArrowError> {
    let likely_bytes = batches.iter().map(RecordBatch::get_array_memory_size).sum();
    let mut writer = StreamWriter::try_new(Vec::with_capacity(likely_bytes), schema)?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    Ok(writer.into_inner()?.into())
}

/// All the rows of a state table or a sink, as clients get it.
pub fn decode(bytes: &[u8]) -> Result<RecordBatch, ArrowError> {
    let reader = StreamReader::try_new(bytes, None)?;
    let schema = reader.schema();
    concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)
}

/// The stream of a sink's rows, given its stream without rows and its batches as they were saved.
pub fn from_saved(columns: &[u8], batches: Vec<Bytes>) -> Result<Bytes, Box<dyn Error + Send + Sync>> {
    let schema = StreamReader::try_new(columns, None)?.schema();
    let mut rows = Vec::new();
    for batch in batches {
        rows.push(Batch::decode(batch)?.to_arrow(&schema)?);
    }
    Ok(encode(&schema, &rows)?)
}

/// A digest of the rows themselves. Their encoded bytes also depend on how they were cut into batches, and on what
/// happens to lie under a NULL.
pub struct RowDigest(RowConverter, Xxh3);

impl RowDigest {
    /// For rows with these columns.
    pub fn new(schema: &SchemaRef) -> Result<Self, ArrowError> {
        let fields = schema.fields().iter().map(|field| SortField::new(field.data_type().clone()));
        Ok(Self(RowConverter::new(fields.collect())?, Xxh3::new()))
    }

    /// Gives about how many bytes the rows have.
    pub fn add(&mut self, batch: &RecordBatch) -> Result<usize, ArrowError> {
        let rows = self.0.convert_columns(batch.columns())?.try_into_binary()?;
        self.1.update(rows.value_data());
        Ok(rows.value_data().len())
    }

    /// The digest of all the rows that were added.
    pub fn finish(self) -> u128 {
        self.1.digest128()
    }
}
