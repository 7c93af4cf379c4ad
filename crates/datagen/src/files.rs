//! Writes the tables and streams as Parquet files.

use std::{
    fmt, fs,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use arrow::{array::RecordBatch, compute::cast, datatypes::SchemaRef};
use parquet::{
    arrow::{ArrowWriter, arrow_writer::ArrowWriterOptions},
    basic::Compression,
    file::properties::{EnabledStatistics, WriterProperties},
};
use rayon::prelude::*;

use crate::{DAYS, OFFICES, Spec, StreamBatch, Table};

const ROWS_PER_FILE: u64 = 500_000;
const ROWS_PER_GROUP: usize = 125_000;
const ROWS_PER_BATCH: usize = 8192;
/// Columns with so many values that a dictionary only costs time.
const PLAIN_COLUMNS: [&str; 5] = ["claim_id", "policy_id", "amount_cents", "premium_cents", "notes"];

/// What [`write`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Rows in `claims/`.
    pub claims: u64,
    /// Rows in `policies/`.
    pub policies: u64,
    /// Rows in `providers/`.
    pub providers: u64,
    /// Parquet files, those of the streams included.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
}

/// A file could not be written.
#[derive(Debug, thiserror::Error)]
#[error("cannot write {}: {cause}", path.display())]
pub struct WriteError {
    path: PathBuf,
    cause: io::Error,
}

/// Writes `claims/`, `policies/` and `providers/` in `dir`, and the streams if they are asked for. Files of an earlier
/// call are replaced. It uses every core, and memory that does not grow with the data.
pub fn write(dir: &Path, spec: &Spec) -> Result<Summary, WriteError> {
    write_slice(dir, spec, 0, 1)
}

/// As [`write`], but only every `slices`th file, from number `slice` on. So several machines can share the work.
pub fn write_slice(dir: &Path, spec: &Spec, slice: usize, slices: usize) -> Result<Summary, WriteError> {
    let mut parts = Vec::new();
    for table in Table::ALL {
        let count = table.row_count(spec).div_ceil(ROWS_PER_FILE).max(1);
        // Files left from a larger table would become part of this one.
        let mut stale = count;
        while fs::remove_file(dir.join(table.name()).join(part_name(stale))).is_ok() {
            stale += 1;
        }
        parts.extend((0..count).map(|part| (table, part)));
    }
    let days = if spec.streams { DAYS } else { 0 };
    let of_day = |day| (0..OFFICES).map(Some).chain([None]).map(move |office| StreamBatch { day, office });
    let batches = Vec::from_iter((1..=days).flat_map(of_day).skip(slice).step_by(slices));
    let parts = Vec::from_iter(parts.into_iter().skip(slice).step_by(slices));
    let tables = parts.par_iter().with_max_len(1).map(|&(table, part)| write_part(dir, spec, table, part));
    let streams = batches.par_iter().with_max_len(1).map(|&batch| write_batch(dir, spec, batch));
    let bytes = tables.chain(streams).sum::<Result<u64, WriteError>>()?;
    let [claims, policies, providers] = Table::ALL.map(|table| table.row_count(spec));
    Ok(Summary { claims, policies, providers, files: (parts.len() + batches.len()) as u64, bytes })
}

fn write_part(dir: &Path, spec: &Spec, table: Table, part: u64) -> Result<u64, WriteError> {
    let mut file = TableFile::create(dir.join(table.name()), part, spec, table)?;
    let first = part * ROWS_PER_FILE;
    (first..table.row_count(spec).min(first + ROWS_PER_FILE)).try_for_each(|id| file.push(id as i64))?;
    file.finish()
}

fn write_batch(dir: &Path, spec: &Spec, batch: StreamBatch) -> Result<u64, WriteError> {
    let mut file = TableFile::create(dir.join(batch.folder()), 0, spec, Table::Claims)?;
    batch.select(spec, 0..spec.claims as i64).try_for_each(|id| file.push(id))?;
    let path = file.path.with_file_name("_SUCCESS");
    let bytes = file.finish()?;
    fs::write(&path, "").map(|()| bytes).map_err(|cause| WriteError { path, cause })
}

fn part_name(part: u64) -> String {
    format!("part-{part:05}.parquet")
}

/// A file being written, under a hidden name.
struct TableFile {
    path: PathBuf,
    hidden: PathBuf,
    spec: Spec,
    table: Table,
    schema: SchemaRef,
    ids: Vec<i64>,
    encoder: ArrowWriter<Vec<u8>>,
}

impl TableFile {
    fn create(folder: PathBuf, part: u64, spec: &Spec, table: Table) -> Result<Self, WriteError> {
        let (path, hidden) = (folder.join(part_name(part)), folder.join(format!(".{}", part_name(part))));
        let created = fs::create_dir_all(&folder).and_then(|()| fs::write(&hidden, ""));
        created.map_err(|cause| WriteError { path: path.clone(), cause })?;
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_max_row_group_row_count(Some(ROWS_PER_GROUP));
        for column in PLAIN_COLUMNS {
            properties = properties.set_column_dictionary_enabled(column.into(), false);
        }
        let options = ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
        let schema = Arc::new(table.schema());
        let encoder = ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options)
            .expect("Parquet has every type of the tables");
        Ok(Self { path, hidden, spec: *spec, table, schema, ids: Vec::new(), encoder })
    }

    fn push(&mut self, id: i64) -> Result<(), WriteError> {
        self.ids.push(id);
        if self.ids.len() < ROWS_PER_BATCH {
            return Ok(());
        }
        self.encode().and_then(|()| self.append()).map_err(|cause| WriteError { path: self.path.clone(), cause })
    }

    /// Gives the file its name, and returns its size.
    fn finish(mut self) -> Result<u64, WriteError> {
        let mut finish = || {
            self.encode()?;
            self.encoder.finish()?;
            self.append()?;
            fs::rename(&self.hidden, &self.path)?;
            Ok(self.encoder.bytes_written() as u64)
        };
        finish().map_err(|cause| WriteError { path: self.path, cause })
    }

    fn encode(&mut self) -> io::Result<()> {
        let fields = self.schema.fields();
        let rows = self.table.rows(&self.spec, &self.ids, &Vec::from_iter(0..fields.len()));
        self.ids.clear();
        let columns = rows.columns().iter().zip(fields).map(|(column, field)| cast(column, field.data_type()));
        let batch =
            columns.collect::<Result<_, _>>().and_then(|plain| RecordBatch::try_new(self.schema.clone(), plain));
        Ok(self.encoder.write(&batch.map_err(io::Error::other)?)?)
    }

    fn append(&mut self) -> io::Result<()> {
        match std::mem::take(self.encoder.inner_mut()) {
            encoded if encoded.is_empty() => Ok(()),
            encoded => fs::OpenOptions::new().append(true).open(&self.hidden)?.write_all(&encoded),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { claims, policies, providers, files, bytes } = self;
        let megabytes = *bytes as f64 / 1e6;
        write!(f, "{claims} claims, {policies} policies and {providers} providers in {files} files ({megabytes:.1} MB)")
    }
}
