//! A Parquet file's footer: its columns and row groups.

use std::{collections::VecDeque, sync::Arc};

use arrow::datatypes::Schema;
use baton_digest::Digest;
use bytes::Bytes;
use parking_lot::Mutex;
use parquet::file::metadata::{
    ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, ParquetStatisticsPolicy,
    RowGroupMetaData,
};

use super::{
    bounds::{Unfit, check_schema, first_chunk_types},
    calendar::LegacyCalendar,
    nesting,
    types::{self, Columns},
};
use crate::{InputError, error::Result, format::guarded, source::Wanted, store::OpenFile};

/// Decoded, a footer takes up to twenty times as much.
const MAX_FOOTER_BYTES: u64 = 32 << 20;

/// Each piece of a file needs its footer, and a submission needs it five times. So the latest are kept, decoded, up to this much
/// of their encodings.
const KEPT_BYTES: usize = 512 << 10;
const KEPT_FOOTERS: usize = 16;

/// The latest first. Each says whether it has all its statistics.
static KEPT: Mutex<VecDeque<(String, bool, Footer)>> = Mutex::new(VecDeque::new());

#[derive(Clone)]
pub(crate) struct Footer {
    pub metadata: Arc<ParquetMetaData>,
    /// With a plan's types.
    pub schema: Schema,
    /// With the types that the Parquet library is asked for.
    pub decoded: Schema,
    /// See [`Columns::unsupported`].
    pub(super) unsupported: Vec<(String, InputError)>,
    pub(super) calendar: Option<LegacyCalendar>,
    /// See [`super::fastparquet::with_nulls`].
    pub(super) marks_missing_times: bool,
    pub rows: u64,
    /// Its offset in the file.
    pub start: u64,
    encoded: Bytes,
}

impl Footer {
    pub fn read(file: &OpenFile) -> Result<Self> {
        Self::read_keeping(file, false)
    }

    pub fn read_with_statistics(file: &OpenFile) -> Result<Self> {
        Self::read_keeping(file, true)
    }

    /// With its statistics, if some of the `wanted` values are compared with them.
    pub fn read_for(file: &OpenFile, wanted: &Wanted) -> Result<Self> {
        Self::read_keeping(file, !wanted.pruned_by.is_empty())
    }

    /// Its bytes are always read. Only their decoding may be spared.
    fn read_keeping(file: &OpenFile, has_statistics: bool) -> Result<Self> {
        let damaged = |cause: &dyn std::fmt::Display| InputError::damaged(&file.path, cause);
        let Some(&[a, b, c, d, b'P', b'A', b'R', b'1']) = file.tail.last_chunk() else {
            return Err(damaged(&"it does not end as a Parquet file does; it may be cut short, or encrypted"));
        };
        let length = u64::from(u32::from_le_bytes([a, b, c, d]));
        if length > MAX_FOOTER_BYTES && length < file.bytes {
            let most = MAX_FOOTER_BYTES >> 20;
            return Err(unfit(file, format!("its footer is over {most} MiB; write it with fewer row groups")));
        }
        let start = (file.bytes - 8).wrapping_sub(length);
        let encoded = file.read(start, length)?;
        let is_own = |(path, its_statistics, footer): &&(String, bool, Self)| {
            (path, *its_statistics, footer.start, &footer.encoded) == (&file.path, has_statistics, start, &encoded)
        };
        if let Some((.., footer)) = KEPT.lock().iter().find(is_own) {
            return Ok(footer.clone());
        } else if encoded.len() > KEPT_BYTES {
            return Self::decode(file, start, encoded, has_statistics);
        }
        // A slice would hold on to all that was read with it.
        let footer = Self::decode(file, start, Bytes::copy_from_slice(&encoded), has_statistics)?;
        let (mut kept, mut bytes) = (KEPT.lock(), 0);
        kept.push_front((file.path.clone(), has_statistics, footer.clone()));
        let fitting = kept.iter().take(KEPT_FOOTERS).take_while(|(.., footer)| {
            bytes += footer.encoded.len();
            bytes <= KEPT_BYTES
        });
        let fitting = fitting.count();
        let _freed_after_the_lock = kept.split_off(fitting);
        drop(kept);
        Ok(footer)
    }

    fn decode(file: &OpenFile, start: u64, encoded: Bytes, has_statistics: bool) -> Result<Self> {
        let damaged = |cause: &dyn std::fmt::Display| InputError::damaged(&file.path, cause);
        check_schema(&encoded)
            .map_err(|cause| if cause == Unfit::Garbled { damaged(&cause) } else { unfit(file, cause) })?;
        let statistics =
            if has_statistics { ParquetStatisticsPolicy::KeepAll } else { ParquetStatisticsPolicy::SkipAll };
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
            if let Some(cause) = contradiction(&declared, &encoded) {
                return Err(damaged(&cause));
            }
            let Columns { decoded, meant: schema, unsupported } = types::columns(&file.path, declared.file_metadata())?;
            let rewritten = types::without_lossy_types(declared.file_metadata());
            let rewritten = rewritten.map_err(|error| damaged(&error))?;
            let counted = nesting::columns_needing_statistics(declared.file_metadata());
            let needs_more = !has_statistics && !counted.is_empty();
            let options = match needs_more {
                true => options.with_column_stats_policy(ParquetStatisticsPolicy::skip_except(&counted)),
                false => options,
            };
            let metadata = match rewritten {
                Some(rewritten) => decode(&options.with_schema(Arc::new(rewritten)))?,
                None if needs_more => decode(&options)?,
                None => declared,
            };
            let whole = metadata.file_metadata();
            let mut groups = metadata.row_groups().iter();
            let rows = groups.try_fold(0_u64, |sum, group| {
                // A count of rows is all that some queries read, so it must agree with the columns' own counts.
                let fits = group.columns().iter().all(|chunk| chunk.num_values() >= group.num_rows());
                sum.checked_add(group.num_rows().try_into().ok().filter(|_| fits)?)
            });
            let rows =
                rows.filter(|&rows| Ok(rows) == whole.num_rows().try_into() || has_all_groups(&metadata, rows, start));
            let rows = rows.ok_or_else(|| damaged(&"its counts of rows disagree"))?;
            let calendar = LegacyCalendar::of(whole);
            let marks_missing_times = super::fastparquet::has_written(whole);
            Ok(Self {
                calendar,
                marks_missing_times,
                rows,
                schema,
                decoded,
                unsupported,
                metadata: metadata.into(),
                start,
                encoded: encoded.clone(),
            })
        })
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.encoded)
    }

    /// The row groups at these ascending positions, or else all, each with its position.
    pub fn groups(&self, kept: Option<&[usize]>) -> impl Iterator<Item = (usize, &RowGroupMetaData)> {
        let all = self.metadata.row_groups().iter().enumerate();
        all.filter(move |(position, _)| kept.is_none_or(|kept| kept.binary_search(position).is_ok()))
    }

    /// How many row groups it has, where a small one at the end counts for little.
    pub fn full_row_groups(&self) -> u64 {
        let largest = self.metadata.row_groups().iter().map(|group| group.num_rows() as u64).max().unwrap_or(0).max(1);
        ((self.rows + largest / 2) / largest).max(1)
    }
}

fn unfit(file: &OpenFile, cause: impl std::fmt::Display) -> InputError {
    InputError::unsupported(&file.path, format!("cannot be read: {cause}"))
}

/// Whether the row groups can be believed against the footer's total, which some writers leave at zero or copy from
/// another file. A greater total may also mean that a row group has been lost, and then its bytes are left over.
fn has_all_groups(footer: &ParquetMetaData, rows: u64, footer_start: u64) -> bool {
    let (mut is_confirmed, mut bytes) = (i64::try_from(rows).is_ok(), b"PAR1".len() as i128);
    for group in footer.row_groups() {
        is_confirmed &= !group.columns().is_empty();
        for chunk in group.columns() {
            is_confirmed &= chunk.column_descr().max_rep_level() > 0 || chunk.num_values() == group.num_rows();
            let indexes = [chunk.column_index_length(), chunk.offset_index_length(), chunk.bloom_filter_length()];
            bytes += i128::from(chunk.compressed_size()) + indexes.into_iter().flatten().map(i128::from).sum::<i128>();
        }
    }
    let file = footer.file_metadata();
    let has_flat_column = file.schema_descr().columns().iter().any(|column| column.max_rep_level() == 0);
    let is_whole = i128::from(file.num_rows()) < rows.into() || bytes == i128::from(footer_start);
    is_confirmed && is_whole && (has_flat_column || file.num_rows() == 0)
}

/// No checksum covers a footer, so only what it says twice can show that it is damaged.
fn contradiction(footer: &ParquetMetaData, encoded: &[u8]) -> Option<&'static str> {
    let types = footer.file_metadata().schema_descr().columns().iter().map(|column| column.physical_type() as i64);
    if first_chunk_types(encoded).is_some_and(|found| !types.eq(found)) {
        return Some("its schema and its first row group disagree about a column's type");
    }
    let chunks = footer.row_groups().iter().flat_map(|group| group.columns()).filter(|chunk| chunk.num_values() > 0);
    let start = |chunk: &ColumnChunkMetaData| {
        chunk.dictionary_page_offset().filter(|&offset| offset > 0).unwrap_or(chunk.data_page_offset())
    };
    let mut starts = Vec::from_iter(chunks.map(start));
    starts.sort_unstable();
    starts.windows(2).any(|pair| pair[0] == pair[1]).then_some("two of its column chunks begin at the same byte")
}
