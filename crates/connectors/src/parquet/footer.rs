//! A Parquet file's footer: its columns and row groups.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use parquet::file::metadata::{
    ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, ParquetStatisticsPolicy,
};

use super::{
    bounds::{Unfit, check_schema},
    guarded,
    types::{self, Columns},
};
use crate::{
    File, InputError,
    columns::{names, positions},
    error::Result,
    file::Layout,
    storage::{OpenFile, Storage},
};

/// Bounds the schemas that are in memory at once.
const FILES_AT_ONCE: usize = 2048;
/// Decoded, a footer takes up to twenty times as much.
const MAX_FOOTER_BYTES: u64 = 32 << 20;

pub(super) struct Footer {
    pub metadata: Arc<ParquetMetaData>,
    /// With a plan's types.
    pub schema: Schema,
    /// With the types that the Parquet library is asked for.
    pub decoded: Schema,
    pub rows: u64,
}

impl Footer {
    pub fn read(file: &OpenFile) -> Result<Self> {
        Self::read_keeping(file, ParquetStatisticsPolicy::SkipAll)
    }

    pub fn read_keeping(file: &OpenFile, statistics: ParquetStatisticsPolicy) -> Result<Self> {
        let damaged = |cause: &dyn std::fmt::Display| InputError::damaged(&file.path, cause);
        let Some(&[a, b, c, d, b'P', b'A', b'R', b'1']) = file.tail.last_chunk() else {
            return Err(damaged(&"it does not end as a Parquet file does; it may be cut short, or encrypted"));
        };
        let length = u64::from(u32::from_le_bytes([a, b, c, d]));
        let unfit =
            |cause: &dyn std::fmt::Display| InputError::unsupported(&file.path, format!("cannot be read: {cause}"));
        if length > MAX_FOOTER_BYTES && length < file.bytes {
            let most = MAX_FOOTER_BYTES >> 20;
            return Err(unfit(&format!("its footer is over {most} MiB; write it with fewer row groups")));
        }
        let encoded = file.read((file.bytes - 8).wrapping_sub(length), length)?;
        check_schema(&encoded)
            .map_err(|cause| if cause == Unfit::Garbled { damaged(&cause) } else { unfit(&cause) })?;
        let options = ParquetMetaDataOptions::new()
            .with_column_stats_policy(statistics)
            .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
        guarded(&file.path, || {
            let decode = |options: &ParquetMetaDataOptions| {
                ParquetMetaDataReader::decode_metadata_with_options(&encoded, Some(options))
                    .map_err(|error| damaged(&error))
            };
            // Given a schema, the library skips any others that the footer may hold, which have not been checked.
            let options =
                options.with_schema(ParquetMetaDataReader::decode_schema(&encoded).map_err(|error| damaged(&error))?);
            let declared = decode(&options)?;
            let Columns { decoded, meant: schema } = types::columns(&file.path, declared.file_metadata())?;
            let rewritten = types::with_intervals_as_bytes(declared.file_metadata().schema_descr());
            let metadata = Arc::new(match rewritten.map_err(|error| damaged(&error))? {
                Some(rewritten) => decode(&options.with_schema(Arc::new(rewritten)))?,
                None => declared,
            });
            let whole = metadata.file_metadata();
            let mut groups = metadata.row_groups().iter();
            let rows = groups.try_fold(0_u64, |sum, group| {
                // A count of rows is all that some queries read, so it must agree with the columns' own counts.
                let fits = group.columns().iter().all(|chunk| chunk.num_values() >= group.num_rows());
                sum.checked_add(group.num_rows().try_into().ok().filter(|_| fits)?)
            });
            let rows = rows.filter(|&rows| Ok(rows) == whole.num_rows().try_into());
            Ok(Self { rows: rows.ok_or_else(|| damaged(&"its counts of rows disagree"))?, schema, decoded, metadata })
        })
    }

    /// How many row groups it has, where a small one at the end counts for little.
    fn full_row_groups(&self) -> u64 {
        let largest = self.metadata.row_groups().iter().map(|group| group.num_rows() as u64).max().unwrap_or(0).max(1);
        ((self.rows + largest / 2) / largest).max(1)
    }
}

/// Reads every footer. It completes the `files`, and gives their common columns and their rows.
pub(crate) fn survey(storage: &Storage, files: &mut [File]) -> Result<(Schema, u64)> {
    let mut common: Option<Schema> = None;
    let mut rows = 0_u64;
    for files in files.chunks_mut(FILES_AT_ONCE) {
        let surveys = storage.map(files, 32, |file| {
            let open = OpenFile::open(storage, file)?;
            let footer = Footer::read(&open)?;
            Ok((footer.full_row_groups(), footer.rows, footer.schema))
        });
        for (file, survey) in files.iter_mut().zip(surveys) {
            let (row_groups, file_rows, schema): (_, _, Schema) = survey?;
            file.layout = Layout::Parquet { row_groups: Some(row_groups) };
            rows = rows.saturating_add(file_rows);
            if common.as_ref() != Some(&schema) {
                common = Some(merge(&file.path, common.as_ref().unwrap_or(&schema), &schema)?);
            }
        }
    }
    Ok((common.unwrap_or_else(Schema::empty), rows))
}

fn merge(path: &str, known: &Schema, found: &Schema) -> Result<Schema> {
    let merged = known.fields().iter().zip(positions(path, &names(known), &names(found))?).map(|(field, position)| {
        let stored = found.field(position).data_type();
        let data_type = if field.data_type().is_null() { stored } else { field.data_type() };
        let field = Field::new(field.name(), data_type.clone(), true);
        check_type(path, &field, stored).map(|()| field)
    });
    Ok(Schema::new(merged.collect::<Result<Vec<_>>>()?))
}

/// Some writers give no type to a column that is NULL throughout a file, and such a column fits any input.
pub(super) fn check_type(path: &str, wanted: &Field, stored: &DataType) -> Result<()> {
    match stored {
        found if found.is_null() || types::is_same(found, wanted.data_type()) => Ok(()),
        found => Err(InputError::columns(path, format!("`{}` is {found}, not {}", wanted.name(), wanted.data_type()))),
    }
}
