//! Saved rows in Arrow. State tables are kept as Arrow IPC streams, and the rows of sinks in their wire form.

use arrow::{
    array::RecordBatch,
    compute::concat_batches,
    datatypes::SchemaRef,
    error::ArrowError,
    ipc::{reader::StreamReader, writer::StreamWriter},
    row::{RowConverter, SortField},
};
use baton_digest::Digest;
use baton_sandbox::ensure_memory_to_append;
use bytes::Bytes;

use crate::Batch;

/// One stream with all these batches.
pub fn encode(schema: &SchemaRef, batches: &[RecordBatch]) -> Result<Bytes, ArrowError> {
    let likely_bytes = batches.iter().map(RecordBatch::get_array_memory_size).sum();
    let mut writer = StreamWriter::try_new(Vec::with_capacity(likely_bytes), schema)?;
    batches.iter().try_for_each(|batch| writer.write(batch))?;
    Ok(writer.into_inner()?.into())
}

/// The same for batches that are made one at a time. It gives up as soon as the stream takes over `most_bytes`.
pub fn encode_within<E: From<ArrowError>>(
    schema: &SchemaRef,
    batches: impl Iterator<Item = Result<RecordBatch, E>>,
    most_bytes: usize,
) -> Result<Option<Bytes>, E> {
    let mut writer = StreamWriter::try_new(Vec::new(), schema)?;
    for batch in batches {
        let (batch, stream) = (batch?, writer.get_ref());
        // The writer has a copy of its own.
        ensure_memory_to_append(stream.len(), stream.capacity(), 2 * most_bytes.min(batch.get_array_memory_size()));
        writer.write(&batch)?;
        if writer.get_ref().len() > most_bytes {
            return Ok(None);
        }
    }
    let mut stream = writer.into_inner()?;
    stream.shrink_to_fit();
    Ok((stream.len() <= most_bytes).then(|| stream.into()))
}

/// All the rows of a stream. They are there twice for a moment.
pub fn decode(bytes: &[u8]) -> Result<RecordBatch, ArrowError> {
    let reader = StreamReader::try_new(bytes, None)?;
    let schema = reader.schema();
    concat_batches(&schema, &reader.collect::<Result<Vec<_>, _>>()?)
}

/// The columns of a stream.
pub fn schema_of(bytes: &[u8]) -> Result<SchemaRef, ArrowError> {
    Ok(StreamReader::try_new(bytes, None)?.schema())
}

/// A saved batch of a sink that has these columns.
pub fn from_wire(schema: &SchemaRef, rows: Bytes) -> Result<RecordBatch, ArrowError> {
    let batch = Batch::decode(rows).map_err(|error| ArrowError::ExternalError(error.into()))?;
    batch.to_arrow(schema).map_err(|error| ArrowError::ExternalError(error.into()))
}

/// See [`Batch::arrow_bytes`].
pub fn arrow_bytes(rows: &RecordBatch) -> usize {
    Batch::from_arrow(rows).arrow_bytes()
}

/// A digest of the rows themselves. Their encoded bytes also depend on how they were cut into batches, and on what
/// happens to lie under a NULL.
pub fn digest_rows(batch: &RecordBatch) -> Result<Digest, ArrowError> {
    let fields = batch.schema_ref().fields().iter().map(|field| SortField::new(field.data_type().clone()));
    let rows = RowConverter::new(fields.collect())?.convert_columns(batch.columns())?.try_into_binary()?;
    Ok(Digest::of(rows.value_data()))
}
