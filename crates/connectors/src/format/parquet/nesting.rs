//! Checks what the footer says about a column's NULLs and lists against a page, which may have a checksum.
//!
//! Only the footer says which levels a page has. If it is wrong about that, the library takes levels for values, or
//! values for NULLs, and does not mind the bytes that are left over. So that no sound file is refused, a footer is only
//! contradicted by a page that does not fit it, and that exactly fits a slightly different footer.

use bytes::{Buf, Bytes};
use parquet::{
    basic::{Encoding, Type},
    column::page::Page,
    file::{
        metadata::{ColumnChunkMetaData, FileMetaData},
        statistics::Statistics,
    },
};

use super::{flat::runs::Runs, screen::varint};

/// What fastparquet puts after the values of a page of version 1.
const FASTPARQUET_PADDING: usize = 8;
const MOST_PADDING: usize = 64;

/// What is known of the zeros that a writer puts at the end of a page. They can look like values.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Padding {
    Never,
    /// There may be any number of them, but are most likely so many.
    Likely(usize),
}

impl Padding {
    pub fn of(writer: &str) -> Self {
        let is_exact = |name: &&str| writer.starts_with(name);
        match ["parquet-cpp", "parquet-mr", "parquet-rs", "DuckDB", "Polars"].iter().any(is_exact) {
            true => Self::Never,
            false => Self::Likely(if writer.starts_with("fastparquet") { FASTPARQUET_PADDING } else { 0 }),
        }
    }
}

/// The columns whose statistics [`judge`] needs. DuckDB may write a value for a leaf whose struct is NULL. Only the count of
/// NULLs tells such a page from one with real values, whose footer has a level too many.
pub(super) fn columns_needing_statistics(file: &FileMetaData) -> Vec<usize> {
    let (schema, is_duckdb) = (file.schema_descr(), file.created_by().is_some_and(|it| it.starts_with("DuckDB")));
    (0..schema.num_columns()).filter(|&leaf| is_duckdb && schema.column(leaf).max_def_level() > 1).collect()
}

pub(super) enum Verdict {
    Contradicted,
    /// The page has no values, and the levels of NULLs may fit many footers. So a later page must tell.
    Undecided,
    Believed,
}

/// By a data `page` of the `chunk`, decompressed.
pub(super) fn judge(chunk: &ColumnChunkMetaData, page: &Page, padding: Padding) -> Verdict {
    let (repetition, definition) = (chunk.column_descr().max_rep_level(), chunk.column_descr().max_def_level());
    // These writers name another encoding only for levels that are not there.
    if padding == Padding::Never
        && definition > 0
        && matches!(page, Page::DataPage { def_level_encoding, .. } if *def_level_encoding != Encoding::RLE)
    {
        return Verdict::Contradicted;
    }
    let zeros = page.buffer().iter().rev().take(MOST_PADDING).take_while(|byte| **byte == 0).count();
    let likely = match (padding, page) {
        (Padding::Likely(bytes), Page::DataPage { .. }) if bytes <= zeros => bytes,
        _ => 0,
    };
    let values_with = |repetition, definition, padding| exact_values(chunk, page, repetition, definition, padding);
    let near = |highest: i16| (highest - 1).max(0)..=highest + 1;
    let is_all_null = chunk.statistics().and_then(Statistics::null_count_opt) == Some(chunk.num_values() as u64);
    let fits = |repetition, definition| {
        values_with(repetition, definition, likely).is_some_and(|values| values == 0 || !is_all_null)
    };
    let fits_another = || near(definition).any(|other| near(repetition).any(|it| fits(it, other)));
    // Sizes can agree by chance, but values hardly ever read as levels. So padding excuses only a footer that has those.
    let may_be_padded = || {
        padding != Padding::Never
            && definition > 0
            && (0..=zeros).any(|bytes| values_with(repetition, definition, bytes).is_some())
    };
    match values_with(repetition, definition, likely) {
        Some(0) => Verdict::Undecided,
        None if fits_another() && !may_be_padded() => Verdict::Contradicted,
        _ => Verdict::Believed,
    }
}

/// How many values that are not NULL the page has with these highest levels, if that accounts for all but its `padding`.
fn exact_values(
    chunk: &ColumnChunkMetaData,
    page: &Page,
    repetition: i16,
    definition: i16,
    padding: usize,
) -> Option<usize> {
    let (mut rest, count) = (page.buffer().slice(..page.buffer().len() - padding), page.num_values() as usize);
    let lengths = match page {
        Page::DataPageV2 { rep_levels_byte_len: first, def_levels_byte_len: second, .. } => {
            [Some(*first), Some(*second)]
        }
        _ => [None; 2],
    };
    let mut values = count;
    for (highest, length) in [repetition, definition].into_iter().zip(lengths) {
        let length = length.or_else(|| if highest == 0 { Some(0) } else { rest.try_get_u32_le().ok() })?;
        let levels = (length as usize <= rest.len()).then(|| rest.split_to(length as usize))?;
        let width = (i16::BITS - highest.leading_zeros()) as usize;
        values = if highest == 0 { count } else { count_highest(levels, width, highest as u32, count)? };
    }
    holds_exactly(chunk, page.encoding(), rest, values)?.then_some(values)
}

/// Whether `bytes` are so many `values`, and nothing else. The delta encodings say how many they are.
fn holds_exactly(chunk: &ColumnChunkMetaData, encoding: Encoding, mut bytes: Bytes, values: usize) -> Option<bool> {
    let are_runs = |bytes, width| count_highest(bytes, width, u32::MAX, values).is_some();
    let bits = match (encoding, chunk.column_type()) {
        _ if bytes.is_empty() => return Some(values == 0),
        (Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY, _) => {
            let width = bytes.try_get_u8().ok()?;
            return Some(are_runs(bytes, width.into()));
        }
        (Encoding::RLE, _) => return Some(bytes.try_get_u32_le().ok()? as usize == bytes.len() && are_runs(bytes, 1)),
        (Encoding::PLAIN, Type::BYTE_ARRAY) => {
            for _ in 0..values {
                let length = bytes.try_get_u32_le().ok()? as usize;
                (length <= bytes.len()).then(|| bytes.advance(length))?;
            }
            return Some(bytes.is_empty());
        }
        (Encoding::PLAIN | Encoding::BYTE_STREAM_SPLIT, physical) => match physical {
            Type::BOOLEAN => 1,
            Type::INT32 | Type::FLOAT => 32,
            Type::INT64 | Type::DOUBLE => 64,
            _ => 8 * usize::try_from(chunk.column_descr().type_length()).ok()?,
        },
        (Encoding::DELTA_BINARY_PACKED | Encoding::DELTA_LENGTH_BYTE_ARRAY | Encoding::DELTA_BYTE_ARRAY, _) => {
            let mut header = &bytes[..];
            let (block, miniblocks, count) = (varint(&mut header)?, varint(&mut header)?, varint(&mut header)?);
            let is_header = block > 0 && block % 128 == 0 && block.checked_rem(miniblocks) == Some(0);
            return Some(is_header && count == values as u64);
        }
        _ => return Some(true),
    };
    Some(values.checked_mul(bits)?.div_ceil(8) == bytes.len())
}

/// How many are the `highest`, if `bytes` are runs of `count` numbers of which none is higher, and nothing else.
fn count_highest(bytes: Bytes, width: usize, highest: u32, count: usize) -> Option<usize> {
    let mut runs = Runs::new(bytes, width)?;
    let below = runs.count_below(highest, count)?;
    (runs.compare_length().is_le() && !runs.repeats_on()).then_some(count - below)
}
