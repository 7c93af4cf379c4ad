//! `digest`.

use std::{
    fs::{self, File},
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use arrow::{
    array::AsArray,
    datatypes::{DataType, Fields, Int64Type},
    row::{RowConverter, SortField},
};
use baton_protocol::{Digest, Version};
use baton_types::{PLAN_SCHEMA_KEY, convert_for_file, decode_schema};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde_json::json;
use xxhash_rust::xxh3::Xxh3;

use crate::show::Format;

#[derive(clap::Args)]
pub struct Args {
    /// A folder that `--out` has named
    #[arg(value_name = "DIR")]
    out: PathBuf,
}

pub fn digest(args: Args, format: Format) -> Result<()> {
    let (mut hasher, mut rows) = (Xxh3::new(), 0);
    let kinds = ["sinks", "state"].map(|kind| args.out.join(kind));
    ensure!(kinds.iter().any(|kind| kind.is_dir()), "{} holds no run's output", args.out.display());
    for kind in kinds.iter().filter(|kind| kind.is_dir()) {
        for table in entries(kind)? {
            hasher.update(table.strip_prefix(&args.out)?.as_os_str().as_encoded_bytes());
            rows += add_table(&table, &(0..=Version::MAX), &mut hasher)?;
        }
    }
    let digest = Digest(hasher.digest128());
    format.answer(json!({ "digest": digest, "rows": rows }), digest.to_string());
    Ok(())
}

/// That of the rows in a table's folder that have these `versions`, unless there are none.
pub fn of_table(table: &Path, versions: RangeInclusive<Version>) -> Result<Option<Digest>> {
    let mut hasher = Xxh3::new();
    Ok((add_table(table, &versions, &mut hasher)? > 0).then(|| Digest(hasher.digest128())))
}

fn add_table(table: &Path, wanted: &RangeInclusive<Version>, hasher: &mut Xxh3) -> Result<usize> {
    let mut columns = String::new();
    let add = |file: &PathBuf| {
        add_rows(file, wanted, &mut columns, hasher).with_context(|| format!("cannot read {}", file.display()))
    };
    entries(table)?.iter().map(add).sum()
}

/// Row by row, as where one file ends and the next begins depends on timing. Values count in the types that
/// the run gave them, so the digest does not depend on how a release of Baton writes those types to Parquet. `columns` describes those of the file before.
fn add_rows(file: &Path, wanted: &RangeInclusive<Version>, columns: &mut String, hasher: &mut Xxh3) -> Result<usize> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(File::open(file)?)?;
    let mut footer = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    let schema = match footer.find(|pair| pair.key == PLAN_SCHEMA_KEY).and_then(|pair| pair.value.as_deref()) {
        Some(encoded) => decode_schema(encoded).map_err(anyhow::Error::msg)?.into(),
        None => reader.schema().clone(),
    };
    let described = describe_all(schema.fields());
    if *columns != described {
        hasher.update(described.as_bytes());
        *columns = described;
    }
    let fields = schema.fields().iter().map(|field| SortField::new(field.data_type().clone()));
    let (converter, mut rows) = (RowConverter::new(fields.collect())?, 0);
    for batch in reader.build()? {
        let batch = batch?;
        let versions = batch.column_by_name("_version").and_then(|column| column.as_primitive_opt::<Int64Type>());
        let start = versions.map_or(0, |it| it.values().partition_point(|it| it.unsigned_abs() < *wanted.start()));
        let end = versions
            .map_or(batch.num_rows(), |it| it.values().partition_point(|it| it.unsigned_abs() <= *wanted.end()));
        let batch = batch.slice(start, end.saturating_sub(start));
        let columns = batch.columns().iter().zip(schema.fields());
        let columns = columns.map(|(column, field)| convert_for_file(column, field.data_type()));
        converter
            .convert_columns(&columns.collect::<Result<Vec<_>, _>>()?)?
            .iter()
            .for_each(|row| hasher.update(row.data()));
        rows += batch.num_rows();
    }
    Ok(rows)
}

fn describe_all(fields: &Fields) -> String {
    let fields = fields.iter().map(|field| format!("{:?} {}", field.name(), describe(field.data_type())));
    format!("({})", Vec::from_iter(fields).join(", "))
}

/// What the stored bits mean: 1234 may be 12.34, 1.234 or a time. What does not bear on that is left out, such as a
/// decimal's precision, or whether a field may be NULL.
fn describe(data_type: &DataType) -> String {
    match data_type {
        DataType::Decimal32(_, scale)
        | DataType::Decimal64(_, scale)
        | DataType::Decimal128(_, scale)
        | DataType::Decimal256(_, scale) => format!("Decimal({scale})"),
        DataType::List(item) => format!("List({})", describe(item.data_type())),
        DataType::Map(entries, _) => format!("Map{}", describe(entries.data_type())),
        DataType::Struct(fields) => describe_all(fields),
        other => other.to_string(),
    }
}

fn entries(folder: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths: Vec<_> = paths.with_context(|| format!("cannot list {}", folder.display()))?;
    paths.sort();
    Ok(paths)
}
