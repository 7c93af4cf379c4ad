//! State tables and sinks' rows as Arrow IPC streams, the form in which they are saved and given to clients.

use arrow::{
    array::RecordBatch,
    compute::concat_batches,
    datatypes::SchemaRef,
    error::ArrowError,
    ipc::{reader::StreamReader, writer::StreamWriter},
    row::{RowConverter, SortField},
};
use baton_protocol::Digest;
use bytes::Bytes;
use xxhash_rust::xxh3::Xxh3;

pub(crate) fn encode(schema: &SchemaRef, batches: &[RecordBatch]) -> Result<Bytes, ArrowError> {
    let likely_bytes = batches.iter().map(RecordBatch::get_array_memory_size).sum();
    let mut writer = StreamWriter::try_new(Vec::with_capacity(likely_bytes), schema)?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    Ok(writer.into_inner()?.into())
}

pub(crate) fn decode(bytes: &[u8]) -> Result<RecordBatch, ArrowError> {
    let reader = StreamReader::try_new(bytes, None)?;
    let schema = reader.schema();
    concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)
}

/// A digest of the rows themselves. The stream's bytes also depend on how the rows were cut into batches, and on what
/// happens to lie under a NULL.
pub(crate) fn digest_rows(schema: &SchemaRef, batches: &[RecordBatch]) -> Result<Digest, ArrowError> {
    let fields = schema.fields().iter().map(|field| SortField::new(field.data_type().clone()));
    let converter = RowConverter::new(fields.collect())?;
    let mut hasher = Xxh3::new();
    for batch in batches {
        converter.convert_columns(batch.columns())?.iter().for_each(|row| hasher.update(row.data()));
    }
    Ok(Digest(hasher.digest128()))
}
