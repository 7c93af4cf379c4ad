//! From saved rows to one Parquet file.
//!
//! Many workers made these rows, so one thread could not keep up: each row group is decoded and encoded by a job of its
//! own. Only a few are in memory at a time, however large the file is.

use std::{
    collections::VecDeque,
    fs::File,
    sync::{Arc, LazyLock, mpsc},
};

use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    datatypes::{DataType, Field, Schema, SchemaRef},
    error::ArrowError,
};
use baton_columns::{Kernels, ipc};
use baton_protocol::Version;
use baton_types::{PLAN_SCHEMA_KEY, convert_for_file, in_file};
use bytes::Bytes;
use parquet::{
    arrow::{
        ArrowSchemaConverter, ArrowWriter,
        arrow_writer::{ArrowColumnChunk, ArrowColumnWriter, compute_leaves},
        encode_arrow_schema,
    },
    basic::Compression,
    column::writer::ColumnCloseResult,
    errors::{ParquetError, Result},
    file::{
        metadata::{KeyValue, ParquetMetaDataReader},
        properties::{DEFAULT_CREATED_BY, EnabledStatistics, WriterProperties},
        statistics::Statistics,
    },
    schema::types::SchemaDescriptor,
};
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::numbers::NumberWriter;

const VERSION: &str = "_version";
/// After this, the writer's signature in a file's footer repeats the file's name. A key of its own would become part of
/// a reader's schema, and make that differ from file to file.
const BEFORE_NAME: &str = " (build baton-";
/// A row group takes no further piece once it has so many rows, or so many bytes in their wire form.
const GROUP_ROWS: u64 = 128 << 10;
const GROUP_BYTES: usize = 8 << 20;
/// A small file has smaller row groups, so that all threads can work on it. But fewer rows than this are encoded in
/// less time than it takes to wake another.
const LEAST_GROUP_ROWS: u64 = 8 << 10;
/// So many encode more than a disk takes. Each further one would only have its own memory to fault in.
const MOST_THREADS: usize = 8;

static THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    ThreadPoolBuilder::new().num_threads(threads).build().expect("a client can start a few threads")
});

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
    /// Parquet's columns, of which a nested field makes several.
    leaves: SchemaDescriptor,
    /// With the plain kernels, the library writes every column.
    kernels: Kernels,
}

/// Writes one field of one row group.
enum FieldWriter {
    Numbers(NumberWriter),
    Library(Vec<ArrowColumnWriter>),
}

/// One of Parquet's columns in one row group, encoded.
enum Chunk {
    Numbers(Bytes, Box<ColumnCloseResult>),
    Library(Box<ArrowColumnChunk>),
}

impl Encoder {
    /// For the columns of this Arrow stream.
    pub fn new(columns: &[u8], kernels: Kernels) -> Result<Self, ArrowError> {
        let columns = ipc::schema_of(columns)?;
        let mut fields = vec![Field::new(VERSION, DataType::Int64, true)];
        fields.extend(columns.fields().iter().map(|field| Field::new(field.name(), field.data_type().clone(), true)));
        let written = |field: &Field| match in_file(field.data_type()) {
            Ok(data_type) => Ok(field.clone().with_data_type(data_type)),
            Err(refusal) => Err(ArrowError::SchemaError(format!("the column `{}` has {refusal}", field.name()))),
        };
        let schema = Arc::new(Schema::new(fields.iter().map(written).collect::<Result<Vec<_>, _>>()?));
        let leaves = ArrowSchemaConverter::new().convert(&schema)?;
        Ok(Self { columns, planned: Schema::new(fields), schema, leaves, kernels })
    }

    /// Writes a whole file that is to have this name. The pieces have `count` rows in all.
    pub fn write(&self, file: &File, name: &str, count: u64, pieces: impl Iterator<Item = Piece>) -> Result<()> {
        let writer = ArrowWriter::try_new(file, self.schema.clone(), Some(properties(name)))?;
        let (mut writer, factory) = writer.into_serialized_writer()?;
        if self.planned != *self.schema {
            writer.append_key_value_metadata(KeyValue::new(PLAN_SCHEMA_KEY.into(), encode_arrow_schema(&self.planned)));
        }
        let mut append = |chunks: Vec<Chunk>| {
            let mut group = writer.next_row_group()?;
            chunks.into_iter().try_for_each(|chunk| match chunk {
                Chunk::Numbers(bytes, closed) => group.append_column(&bytes, *closed),
                Chunk::Library(chunk) => chunk.append_to_row_group(&mut group),
            })?;
            group.close().map(drop)
        };
        if count <= LEAST_GROUP_ROWS {
            for (index, group) in row_groups(pieces, count).enumerate() {
                append(self.encode(group, factory.create_column_writers(index)?)?)?;
            }
            return writer.close().map(drop);
        }
        let threads = THREADS.current_num_threads();
        THREADS.in_place_scope(|scope| {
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

    /// One row group, given the library's writer for each of Parquet's columns.
    fn encode(&self, pieces: Vec<Piece>, writers: Vec<ArrowColumnWriter>) -> Result<Vec<Chunk>> {
        let mut writers = self.field_writers(writers);
        let [first, last] = [pieces.first(), pieces.last()].map(|piece| piece.map(|piece| piece.version as i64));
        for Piece { version, count, rows } in pieces {
            let batch = match rows {
                Rows::Arrow(batch) => batch,
                Rows::Wire(rows) => ipc::from_wire(&self.columns, rows)?,
            };
            if batch.num_rows() as u64 != count {
                return Err(general("a batch has other rows than its page has listed"));
            }
            let versions: ArrayRef = Arc::new(Int64Array::from_value(version as i64, batch.num_rows()));
            let columns = [&versions].into_iter().chain(batch.columns());
            for ((column, field), writer) in columns.zip(self.schema.fields()).zip(&mut writers) {
                let column = convert_for_file(column, field.data_type())
                    .map_err(|error| general(format!("Parquet cannot hold a value of `{}`: {error}", field.name())))?;
                match writer {
                    FieldWriter::Numbers(writer) => writer.write(&column)?,
                    FieldWriter::Library(writers) => {
                        let leaves = compute_leaves(field, &column)?;
                        leaves.iter().zip(writers).try_for_each(|(leaf, writer)| writer.write(leaf))?;
                    }
                }
            }
        }
        let mut chunks = Vec::new();
        for writer in writers {
            match writer {
                FieldWriter::Numbers(writer) => {
                    let of_versions = chunks.is_empty().then(|| Statistics::int64(first, last, None, Some(0), false));
                    chunks.push(writer.close(of_versions).map(|(bytes, closed)| Chunk::Numbers(bytes, closed.into()))?);
                }
                FieldWriter::Library(writers) => {
                    for writer in writers {
                        chunks.push(Chunk::Library(writer.close()?.into()));
                    }
                }
            }
        }
        Ok(chunks)
    }

    fn field_writers(&self, of_library: Vec<ArrowColumnWriter>) -> Vec<FieldWriter> {
        let mut writers = Vec::new();
        for (leaf, writer) in of_library.into_iter().enumerate() {
            let field = self.leaves.get_column_root_idx(leaf);
            if let Some(FieldWriter::Library(others)) = writers.get_mut(field) {
                others.push(writer);
                continue;
            }
            let numbers = NumberWriter::new(self.schema.field(field).data_type(), self.leaves.column(leaf));
            let numbers = numbers.filter(|_| self.kernels == Kernels::Fast);
            writers.push(numbers.map_or_else(|| FieldWriter::Library(vec![writer]), FieldWriter::Numbers));
        }
        writers
    }
}

/// Whether a file has a sound footer, which gives it no other name.
pub fn answers_to(file: &File, name: &str) -> bool {
    ParquetMetaDataReader::new().parse_and_finish(file).is_ok_and(|footer| {
        let signed = footer.file_metadata().created_by().and_then(|signature| signature.split_once(BEFORE_NAME));
        signed.is_none_or(|(_, rest)| rest.strip_suffix(')') == Some(name))
    })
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
fn properties(name: &str) -> WriterProperties {
    WriterProperties::builder()
        .set_created_by(format!("{DEFAULT_CREATED_BY}{BEFORE_NAME}{name})"))
        .set_dictionary_enabled(false)
        .set_compression(Compression::SNAPPY)
        .set_offset_index_disabled(true)
        .set_statistics_enabled(EnabledStatistics::None)
        .set_column_statistics_enabled(VERSION.into(), EnabledStatistics::Chunk)
        .build()
}

#[cfg(test)]
mod tests {
    use arrow::{
        array::{Float64Array, ListArray, StringArray},
        buffer::{NullBuffer, OffsetBuffer},
        compute::{cast, concat_batches},
        datatypes::TimeUnit,
    };
    use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// Integers of so many bits, with both extremes among them, in every type and shape that has a writer of its own.
    fn random_rows(random: &mut StdRng, rows: usize, bits: u32, null_share: f64) -> RecordBatch {
        let lengths = Vec::from_iter((0..rows).map(|_| random.random_range(0..4)));
        let list_nulls = NullBuffer::from_iter((0..rows).map(|_| !random.random_bool(null_share)));
        let mut ints = |count: usize, bits: u32| {
            let int = |_| {
                let any = [i64::MIN, i64::MAX, random.random(), random.random()][random.random_range(0..4)];
                (!random.random_bool(null_share)).then_some(any.checked_shr(64 - bits).unwrap_or(7))
            };
            Arc::new(Int64Array::from_iter((0..count).map(int))) as ArrayRef
        };
        let items = ints(lengths.iter().sum(), bits);
        let item = Arc::new(Field::new_list_field(DataType::Int64, true));
        let lists: ArrayRef =
            Arc::new(ListArray::new(item, OffsetBuffer::from_lengths(lengths), items, Some(list_nulls)));
        let odd = [Some(f64::NAN), Some(-0.0), None, Some(f64::INFINITY), Some(1.5)];
        let mut columns = vec![
            cast(&lists, &DataType::new_list(DataType::Float64, true)).unwrap(),
            lists,
            Arc::new(StringArray::from_iter_values((0..rows).map(|row| row.to_string()))),
            Arc::new(Float64Array::from_iter(odd.into_iter().cycle().take(rows))),
        ];
        let stamp = DataType::Timestamp(TimeUnit::Microsecond, None);
        for (data_type, most) in
            [(DataType::Int8, 8), (DataType::Int16, 16), (DataType::Int32, 32), (DataType::Int64, 64), (stamp, 64)]
        {
            columns.push(cast(&ints(rows, bits.min(most)), &data_type).unwrap());
        }
        let named = columns.into_iter().enumerate().map(|(at, column)| (at.to_string(), column, true));
        RecordBatch::try_from_iter_with_nullable(named).unwrap()
    }

    fn written_and_read(batch: &RecordBatch, kernels: Kernels) -> RecordBatch {
        let (file, rows) = (tempfile::tempfile().unwrap(), batch.num_rows());
        let halves = [batch.slice(0, rows / 3), batch.slice(rows / 3, rows - rows / 3)].into_iter().zip(1..);
        let pieces =
            halves.map(|(half, version)| Piece { version, count: half.num_rows() as u64, rows: Rows::Arrow(half) });
        let encoder = Encoder::new(&ipc::encode(&batch.schema(), &[]).unwrap(), kernels).unwrap();
        encoder.write(&file, "any", rows as u64, pieces).unwrap();
        let reader = ParquetRecordBatchReaderBuilder::try_new(file).unwrap().build().unwrap();
        concat_batches(&encoder.schema, &Vec::from_iter(reader.map(Result::unwrap))).unwrap()
    }

    #[test]
    fn numbers_read_back_as_those_that_the_library_has_written() {
        let random = &mut StdRng::seed_from_u64(1);
        let sizes = [1, 2, 3, 97, 98, 99, 385, 386, 387, 1000];
        let small =
            [0, 1, 7, 8, 9, 16, 17, 31, 32, 33, 63, 64].into_iter().flat_map(|bits| sizes.map(|rows| (rows, bits)));
        for (rows, bits) in small.chain([(60_000, 20)]) {
            for null_share in [0.0, 0.3, 1.0] {
                let batch = random_rows(random, rows, bits, null_share);
                let (fast, plain) = (written_and_read(&batch, Kernels::Fast), written_and_read(&batch, Kernels::Plain));
                assert!(fast == plain && fast.columns()[1..] == *batch.columns(), "{rows} rows of {bits} bits");
            }
        }
    }
}
