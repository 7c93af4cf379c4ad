//! From saved rows to one Parquet file.
//!
//! Many workers made these rows, so one thread could not keep up: each row group is decoded and encoded by a job of its
//! own. Only a few are in memory at a time, however large the file is.

use std::{
    collections::VecDeque,
    fs::File,
    sync::{Arc, mpsc},
};

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    datatypes::{DataType, Field, Schema, SchemaRef},
    error::ArrowError,
};
use baton_columns::ipc;
use baton_protocol::Version;
use baton_types::{PLAN_SCHEMA_KEY, convert_for_file, in_file};
use bytes::Bytes;
use parquet::{
    arrow::{
        ArrowWriter,
        arrow_writer::{ArrowColumnChunk, ArrowColumnWriter, compute_leaves},
        encode_arrow_schema,
    },
    basic::Compression,
    errors::{ParquetError, Result},
    file::{
        metadata::KeyValue,
        properties::{EnabledStatistics, WriterProperties},
    },
};

const VERSION: &str = "_version";
/// A row group takes no further piece once it has so many rows, or so many bytes in their wire form.
const GROUP_ROWS: u64 = 128 << 10;
const GROUP_BYTES: usize = 8 << 20;
/// A small file has smaller row groups, so that all threads can work on it. But fewer rows than this are encoded in
/// less time than it takes to wake another.
const LEAST_GROUP_ROWS: u64 = 8 << 10;

/// Consecutive rows of one version.
pub struct Piece {
    pub version: Version,
    /// How many they are.
    pub count: u64,
    pub rows: Rows,
}

/// Rows as they came from the cluster.
pub enum Rows {
    Arrow(RecordBatch),
    Wire(Bytes),
}

/// Writes the files of one table. Their rows have `_version` in front.
pub struct Encoder {
    /// The table's own columns.
    columns: SchemaRef,
    /// All columns, with the types of the plan.
    planned: Schema,
    /// The same, with the types of the file.
    schema: SchemaRef,
}

impl Encoder {
    /// For the columns of this Arrow stream.
    pub fn new(columns: &[u8]) -> Result<Self, ArrowError> {
        let columns = ipc::schema_of(columns)?;
        let mut fields = vec![Field::new(VERSION, DataType::Int64, true)];
        fields.extend(columns.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true)));
        let written = |field: &Field| match in_file(field.data_type()) {
            Ok(data_type) => Ok(field.clone().with_data_type(data_type)),
            Err(refusal) => Err(ArrowError::SchemaError(format!("the column `{}` has {refusal}", field.name()))),
        };
        let schema = Arc::new(Schema::new(fields.iter().map(written).collect::<Result<Vec<_>, _>>()?));
        Ok(Self { columns, planned: Schema::new(fields), schema })
    }

    /// Writes a whole file. The pieces have `count` rows in all.
    pub fn write(&self, file: &File, count: u64, pieces: impl Iterator<Item = Piece>) -> Result<()> {
        let writer = ArrowWriter::try_new(file, self.schema.clone(), Some(properties()))?;
        let (mut writer, factory) = writer.into_serialized_writer()?;
        if self.planned != *self.schema {
            writer.append_key_value_metadata(KeyValue::new(PLAN_SCHEMA_KEY.into(), encode_arrow_schema(&self.planned)));
        }
        let mut append = |chunks: Vec<ArrowColumnChunk>| {
            let mut group = writer.next_row_group()?;
            chunks.into_iter().try_for_each(|chunk| chunk.append_to_row_group(&mut group))?;
            group.close().map(drop)
        };
        if count <= LEAST_GROUP_ROWS {
            for (index, group) in row_groups(pieces, count).enumerate() {
                append(self.encode(group, factory.create_column_writers(index)?)?)?;
            }
            return writer.close().map(drop);
        }
        let threads = rayon::current_num_threads();
        rayon::in_place_scope(|scope| {
            let mut jobs = VecDeque::new();
            let mut finish = |job: mpsc::Receiver<_>| append(job.recv().map_err(|_| general("a job has crashed"))??);
            for (index, group) in
                row_groups(pieces, (count / threads as u64).clamp(LEAST_GROUP_ROWS, GROUP_ROWS)).enumerate()
            {
                let (columns, (done, job)) = (factory.create_column_writers(index)?, mpsc::channel());
                scope.spawn(move |_| drop(done.send(self.encode(group, columns))));
                jobs.push_back(job);
                if jobs.len() > threads + 1 {
                    jobs.pop_front().into_iter().try_for_each(&mut finish)?;
                }
            }
            jobs.into_iter().try_for_each(finish)
        })?;
        writer.close().map(drop)
    }

    /// One row group. There is a writer for each of Parquet's columns, of which a nested one makes several.
    fn encode(&self, pieces: Vec<Piece>, mut writers: Vec<ArrowColumnWriter>) -> Result<Vec<ArrowColumnChunk>> {
        for Piece { version, count, rows } in pieces {
            let batch = match rows {
                Rows::Arrow(batch) => batch,
                Rows::Wire(rows) => ipc::from_wire(&self.columns, rows)?,
            };
            if batch.num_rows() as u64 != count {
                return Err(general("a batch has other rows than its page has listed"));
            }
            let versions: ArrayRef = Arc::new(Int64Array::from_value(version as i64, batch.num_rows()));
            let mut writers = writers.iter_mut();
            for (column, field) in [&versions].into_iter().chain(batch.columns()).zip(self.schema.fields()) {
                let column = convert_for_file(column, field.data_type())
                    .map_err(|error| general(format!("Parquet cannot hold a value of `{}`: {error}", field.name())))?;
                let leaves = compute_leaves(field, &column)?;
                leaves.iter().zip(&mut writers).try_for_each(|(leaf, writer)| writer.write(leaf))?;
            }
        }
        writers.into_iter().map(ArrowColumnWriter::close).collect()
    }
}

fn row_groups(pieces: impl Iterator<Item = Piece>, group_rows: u64) -> impl Iterator<Item = Vec<Piece>> {
    let mut pieces = pieces.filter(|piece| piece.count > 0).fuse();
    std::iter::from_fn(move || {
        let (mut group, mut rows, mut bytes) = (Vec::new(), 0, 0);
        while rows < group_rows
            && bytes < GROUP_BYTES
            && let Some(piece) = pieces.next()
        {
            rows += piece.count;
            bytes += if let Rows::Wire(wire) = &piece.rows { wire.len() } else { 0 };
            group.push(piece);
        }
        Some(group).filter(|group| !group.is_empty())
    })
}

fn general(message: impl Into<String>) -> ParquetError {
    ParquetError::General(message.into())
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
