//! Pins, splits and reads real files.

mod changes;
mod csv;
mod folders;
mod parquet;
mod partitions;
mod synthetic;

use std::{fs, path::PathBuf, sync::Arc};

use ::parquet::{arrow::ArrowWriter, file::properties::WriterProperties};
use arrow::{
    array::{ArrayRef, Int64Array, RecordBatch},
    datatypes::SchemaRef,
    util::display::{ArrayFormatter, FormatOptions},
};
use baton_connectors::{ColumnMapping, File, InputError, Snapshot, block_bytes, digest, list_batch, pin, read, split};

/// A data root that lasts for one test.
struct Data(tempfile::TempDir);

impl Data {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn root(&self) -> &str {
        self.0.path().to_str().unwrap()
    }

    fn write(&self, path: &str, contents: impl AsRef<[u8]>) -> PathBuf {
        let path = self.0.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, contents).unwrap();
        path
    }

    fn pin(&self, path: &str) -> Result<Snapshot, InputError> {
        pin(self.root(), &path.into())
    }

    fn rows(&self, path: &str, target_bytes: u64) -> Result<Vec<String>, InputError> {
        let snapshot = self.pin(path)?;
        mapped_rows(self.root(), &snapshot.files, &snapshot.mapping, &snapshot.schema(), target_bytes)
    }
}

fn pin_batch(root: &str, path: &str, iteration: u64) -> Result<Option<Vec<File>>, InputError> {
    list_batch(root, path, iteration)?.map(|listed| digest(root, &listed, block_bytes(&listed), &[])).transpose()
}

/// Every row, as its values joined by `|`.
fn rows(root: &str, files: &[File], schema: &SchemaRef, target_bytes: u64) -> Result<Vec<String>, InputError> {
    mapped_rows(root, files, &Default::default(), schema, target_bytes)
}

fn mapped_rows(
    root: &str,
    files: &[File],
    mapping: &Arc<ColumnMapping>,
    schema: &SchemaRef,
    target_bytes: u64,
) -> Result<Vec<String>, InputError> {
    let columns = Vec::from_iter(0..schema.fields().len());
    let mut rows = Vec::new();
    for split in split(files, target_bytes) {
        for batch in read(root, &split, &Default::default(), mapping, schema, &columns, &[])? {
            rows.extend(render(&batch?));
        }
    }
    Ok(rows)
}

/// The rows of the same splits, each halved up to three times; and how many parts that makes.
fn rows_of_halves(root: &str, files: &[File], schema: &SchemaRef, target_bytes: u64) -> (Vec<String>, usize) {
    let halve = |split: baton_connectors::Split| split.halves().map_or(vec![split], Vec::from);
    let parts = Vec::from_iter(split(files, target_bytes).into_iter().flat_map(halve).flat_map(halve).flat_map(halve));
    let columns = Vec::from_iter(0..schema.fields().len());
    let read = |part| read(root, part, &Default::default(), &Default::default(), schema, &columns, &[]).unwrap();
    (parts.iter().flat_map(read).flat_map(|batch| render(&batch.unwrap())).collect(), parts.len())
}

fn render(batch: &RecordBatch) -> Vec<String> {
    let options = FormatOptions::new().with_null("NULL");
    let columns: Vec<_> =
        batch.columns().iter().map(|column| ArrayFormatter::try_new(column, &options).unwrap()).collect();
    let row = |row| columns.iter().map(|column| column.value(row).to_string()).collect::<Vec<_>>().join("|");
    (0..batch.num_rows()).map(row).collect()
}

fn encode(columns: &[(&str, ArrayRef)], properties: Option<WriterProperties>) -> Vec<u8> {
    let nullable = columns.iter().map(|(name, column)| (name, column.clone(), true));
    let batch = RecordBatch::try_from_iter_with_nullable(nullable).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), properties).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

fn longs(values: impl IntoIterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

fn types(snapshot: &Snapshot) -> Vec<String> {
    snapshot.schema().fields().iter().map(|field| field.data_type().to_string()).collect()
}

#[track_caller]
fn assert_fails<T>(result: Result<T, InputError>, parts: &[&str]) {
    let error = result.err().expect("an error");
    assert!(!error.is_transient(), "{error}");
    assert!(parts.iter().all(|part| error.to_string().contains(part)), "{error} should mention {parts:?}");
}

#[track_caller]
fn assert_objects(pinned: Result<Snapshot, InputError>, column: &str, part: &str) {
    let objections = pinned.unwrap().mapping.objections.clone();
    assert!(objections.get(column).into_iter().flatten().any(|it| it.message.contains(part)), "{objections:?}");
}
