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
use baton_types::{PLAN_SCHEMA_KEY, convert_for_file, in_file};
use bytes::Bytes;
use parquet::{
    arrow::{
        ArrowWriter,
        arrow_writer::{ArrowLeafColumn, compute_leaves},
        encode_arrow_schema,
    },
    basic::Compression,
    errors::ParquetError,
    file::{
        metadata::KeyValue,
        properties::{EnabledStatistics, WriterProperties},
    },
};
use rayon::prelude::*;

const VERSION: &str = "_version";
const GROUP_ROWS: usize = 128 * 1024;

/// Fewer rows are encoded in less time than it takes to wake other threads.
const PARALLEL_ROWS: u64 = 10_000;

/// The rows of one file, with `_version` in front.
pub struct Rows {
    /// With the types of the file.
    schema: SchemaRef,
    /// With the types of the plan.
    planned: Schema,
    batches: Vec<RecordBatch>,
}

impl Rows {
    /// No rows yet, with the columns of this Arrow stream.
    pub fn new(columns: &[u8]) -> Result<Self, ArrowError> {
        let columns = StreamReader::try_new(columns, None)?.schema();
        let mut fields = vec![Field::new(VERSION, DataType::Int64, true)];
        fields.extend(columns.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true)));
        let written = |field: &Field| match in_file(field.data_type()) {
            Ok(data_type) => Ok(field.clone().with_data_type(data_type)),
            Err(refusal) => Err(ArrowError::SchemaError(format!("the column `{}` has {refusal}", field.name()))),
        };
        let schema = Arc::new(Schema::new(fields.iter().map(written).collect::<Result<Vec<_>, _>>()?));
        Ok(Self { schema, planned: Schema::new(fields), batches: Vec::new() })
    }

    /// Adds the rows of an Arrow stream.
    pub fn push(&mut self, version: Version, stream: &Bytes) -> Result<(), ArrowError> {
        let mut rest = Buffer::from(stream.clone());
        let mut decoder = StreamDecoder::new();
        while let Some(batch) = decoder.decode(&mut rest)? {
            let versions: ArrayRef = Arc::new(Int64Array::from_value(version as i64, batch.num_rows()));
            let columns = [&versions].into_iter().chain(batch.columns()).zip(self.schema.fields());
            let columns = columns.map(|(column, field)| {
                convert_for_file(column, field.data_type()).map_err(|error| {
                    ArrowError::CastError(format!("Parquet cannot hold a value of `{}`: {error}", field.name()))
                })
            });
            let columns = columns.collect::<Result<_, _>>()?;
            self.batches.push(RecordBatch::try_new(self.schema.clone(), columns)?);
        }
        decoder.finish()
    }

    pub fn count(&self) -> u64 {
        self.batches.iter().map(|batch| batch.num_rows() as u64).sum()
    }

    /// Many workers made these rows, so one thread could not keep up: each column of each row group is a job.
    pub fn write_parquet(self, file: &File) -> Result<(), ParquetError> {
        let writer = ArrowWriter::try_new(file, self.schema.clone(), Some(properties()))?;
        let (mut writer, factory) = writer.into_serialized_writer()?;
        if self.planned != *self.schema {
            writer.append_key_value_metadata(KeyValue::new(PLAN_SCHEMA_KEY.into(), encode_arrow_schema(&self.planned)));
        }
        let groups = self.row_groups();
        let fewest_jobs_each = if self.count() < PARALLEL_ROWS { usize::MAX } else { 1 };
        let mut jobs = Vec::new();
        for (index, batches) in groups.iter().enumerate() {
            jobs.extend(factory.create_column_writers(index)?.into_iter().zip(self.leaves(batches)?));
        }
        let chunks = jobs.into_par_iter().with_min_len(fewest_jobs_each).map(|(mut column, pieces)| {
            pieces.iter().try_for_each(|piece| column.write(piece))?;
            column.close()
        });
        let mut chunks = chunks.collect::<Result<Vec<_>, _>>()?.into_iter();
        let columns = writer.schema_descr().num_columns();
        for _ in &groups {
            let mut group = writer.next_row_group()?;
            chunks.by_ref().take(columns).try_for_each(|chunk| chunk.append_to_row_group(&mut group))?;
            group.close()?;
        }
        writer.close().map(drop)
    }

    fn row_groups(&self) -> Vec<Vec<RecordBatch>> {
        let (mut groups, mut room) = (Vec::<Vec<_>>::new(), 0);
        for batch in &self.batches {
            let mut done = 0;
            while done < batch.num_rows() {
                if room == 0 {
                    groups.push(Vec::new());
                    room = GROUP_ROWS;
                }
                let rows = room.min(batch.num_rows() - done);
                groups.last_mut().expect("there is room only in a group").push(batch.slice(done, rows));
                (done, room) = (done + rows, room - rows);
            }
        }
        groups
    }

    /// For each of Parquet's columns, of which a nested one makes several, its piece of each batch.
    fn leaves(&self, batches: &[RecordBatch]) -> Result<Vec<Vec<ArrowLeafColumn>>, ParquetError> {
        let mut leaves: Vec<Vec<_>> = Vec::new();
        for batch in batches {
            let mut pieces = Vec::new();
            for (field, column) in self.schema.fields().iter().zip(batch.columns()) {
                pieces.extend(compute_leaves(field, column)?);
            }
            leaves.resize_with(pieces.len(), Vec::new);
            leaves.iter_mut().zip(pieces).for_each(|(leaf, piece)| leaf.push(piece));
        }
        Ok(leaves)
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
