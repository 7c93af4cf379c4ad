//! From Arrow streams to one Parquet file.

use std::{fs::File, sync::Arc};

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    buffer::Buffer,
    datatypes::{DataType, Field, Schema, SchemaRef},
    error::ArrowError,
    ipc::reader::{StreamDecoder, StreamReader},
};
use baton_protocol::Version;
use bytes::Bytes;
use parquet::{
    arrow::ArrowWriter,
    basic::Compression,
    errors::ParquetError,
    file::properties::{EnabledStatistics, WriterProperties},
};

const VERSION: &str = "_version";

/// The rows of one file, with `_version` in front.
pub struct Rows {
    schema: SchemaRef,
    batches: Vec<RecordBatch>,
}

impl Rows {
    /// No rows yet, with the columns of this Arrow stream.
    pub fn new(columns: &[u8]) -> Result<Self, ArrowError> {
        let columns = StreamReader::try_new(columns, None)?.schema();
        let mut fields = vec![Field::new(VERSION, DataType::Int64, true)];
        fields.extend(columns.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true)));
        Ok(Self { schema: Arc::new(Schema::new(fields)), batches: Vec::new() })
    }

    /// Adds the rows of an Arrow stream.
    pub fn push(&mut self, version: Version, stream: &Bytes) -> Result<(), ArrowError> {
        let mut rest = Buffer::from(stream.clone());
        let mut decoder = StreamDecoder::new();
        while let Some(batch) = decoder.decode(&mut rest)? {
            let versions: ArrayRef = Arc::new(Int64Array::from_value(version as i64, batch.num_rows()));
            let columns = [&[versions], batch.columns()].concat();
            self.batches.push(RecordBatch::try_new(self.schema.clone(), columns)?);
        }
        decoder.finish()
    }

    pub fn count(&self) -> u64 {
        self.batches.iter().map(|batch| batch.num_rows() as u64).sum()
    }

    pub fn write_parquet(self, file: &File) -> Result<(), ParquetError> {
        let mut writer = ArrowWriter::try_new(file, self.schema.clone(), Some(properties()))?;
        self.batches.iter().try_for_each(|batch| writer.write(batch))?;
        writer.close().map(drop)
    }
}

/// Someone is waiting for these files, so they get the encodings that cost least. Statistics on `_version` let a
/// reader skip to one version.
fn properties() -> WriterProperties {
    WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_compression(Compression::SNAPPY)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled(VERSION.into(), EnabledStatistics::Chunk)
        .build()
}
