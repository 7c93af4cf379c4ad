//! Rows that cannot be read a second time, such as a database's. They become one Parquet file, which the run keeps as
//! its [copy](crate::InputCopy) of the input. See journal/captured-inputs.md.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::RecordBatch,
    datatypes::{Field, Schema, SchemaRef},
};
use baton_digest::Digest;
use baton_types::{PLAN_SCHEMA_KEY, convert_for_file, in_file};
use bytes::Bytes;
use parquet::{
    arrow::{ArrowWriter, encode_arrow_schema},
    basic::Compression,
    file::{metadata::KeyValue, properties::WriterProperties},
};

use crate::{
    File, InputError, InputSpec, Snapshot, TableVersion,
    error::Result,
    file::Revision,
    format::{Format, Opener, parquet::Parquet},
    store::{Handle, OpenFile},
};

/// A row group is ended at this size, so that several workers can share the file.
const GROUP_BYTES: usize = 4 << 20;

/// The rows of a table so far.
pub struct Capture {
    spec: InputSpec,
    stored: SchemaRef,
    writer: ArrowWriter<Vec<u8>>,
    most_bytes: u64,
}

impl Capture {
    /// For an input with these columns, whose file may take `most_bytes`.
    pub fn new(spec: &InputSpec, columns: &Schema, most_bytes: u64) -> Result<Self, InputError> {
        let stored = |field: &Arc<Field>| match in_file(field.data_type()) {
            Ok(data_type) => Ok(Field::new(field.name(), data_type, true)),
            Err(refusal) => Err(InputError::unsupported(&spec.path, format!("has {refusal}, in `{}`", field.name()))),
        };
        let stored = Arc::new(Schema::new(columns.fields().iter().map(stored).collect::<Result<Vec<_>>>()?));
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_key_value_metadata(Some(vec![KeyValue::new(PLAN_SCHEMA_KEY.into(), encode_arrow_schema(columns))]));
        let writer = ArrowWriter::try_new(Vec::new(), stored.clone(), Some(properties.build()));
        Ok(Self { writer: writer.map_err(|error| unwritable(spec, error))?, spec: spec.clone(), stored, most_bytes })
    }

    /// Adds rows.
    pub fn push(&mut self, rows: &RecordBatch) -> Result<(), InputError> {
        let mut write = || {
            let columns = rows.columns().iter().zip(self.stored.fields());
            let columns = columns.map(|(column, field)| convert_for_file(column, field.data_type()));
            self.writer.write(&RecordBatch::try_new(self.stored.clone(), columns.collect::<Result<_, _>>()?)?)?;
            if self.writer.in_progress_size() >= GROUP_BYTES { self.writer.flush() } else { Ok(()) }
        };
        write().map_err(|error| unwritable(&self.spec, error))?;
        if self.writer.bytes_written() as u64 <= self.most_bytes {
            return Ok(());
        }
        let advice = "read fewer of its rows or columns, or export it to Parquet files";
        let problem = format!("takes over {} MiB once compressed; {advice}", self.most_bytes >> 20);
        Err(InputError::unsupported(&self.spec.path, problem))
    }

    /// The rows are those of `table`, if it has versions.
    pub fn finish(self, table: Option<TableVersion>) -> Result<Snapshot, InputError> {
        let contents = Bytes::from(self.writer.into_inner().map_err(|error| unwritable(&self.spec, error))?);
        let (digest, bytes) = (Digest::of(&contents), contents.len() as u64);
        let mut files =
            vec![File::new(format!("{digest}.parquet"), bytes, Revision::Captured(digest.0), Parquet.layout())];
        let open = OpenFile::new(self.spec.path.clone(), bytes, contents.clone(), Box::new(contents.clone()));
        let survey = super::Survey { table, ..Parquet.survey(&Opener::Sandbox(open.into()), &self.spec, &mut files)? };
        let mut snapshot = crate::snapshot::assemble("", &self.spec, Vec::new(), survey).with_files(files);
        snapshot.captured = Some(contents);
        Ok(snapshot)
    }
}

impl Handle for Bytes {
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        Ok(self.slice(range.start as usize..range.end as usize))
    }
}

fn unwritable(spec: &InputSpec, error: parquet::errors::ParquetError) -> InputError {
    InputError::unsupported(&spec.path, format!("cannot be copied: {error}"))
}
