//! Which of a file's bytes a run can do without, if it never reads some of the columns.

use std::{collections::HashSet, ops::Range};

use parquet::{basic::Type, file::metadata::ColumnChunkMetaData};

use super::{chunks::HEADER_BYTES, footer::Footer};

/// A column is bulky if it is text or bytes, and takes at least this part of its file.
const BULKY_PART: u64 = 4;

/// See [`crate::bulky_columns`].
pub(super) fn bulky_columns(footer: &Footer, file_bytes: u64) -> Vec<String> {
    let mut bytes = vec![0_u64; footer.schema.fields().len()];
    for (position, chunk) in chunks(footer).filter(|(_, chunk)| chunk.column_type() == Type::BYTE_ARRAY) {
        bytes[position] = bytes[position].saturating_add(chunk.byte_range().1);
    }
    let bulky = footer.schema.fields().iter().zip(bytes).filter(|(_, bytes)| *bytes >= file_bytes / BULKY_PART);
    bulky.map(|(field, _)| field.name().clone()).collect()
}

/// All that a reader of the other columns may touch. It may look for a page's header a little beyond a chunk's end.
/// Only text and bytes are left out, as the other columns are seldom large.
pub(super) fn ranges_without(footer: &Footer, omitted: &[String]) -> Vec<Range<u64>> {
    let omitted: HashSet<&String> = omitted.iter().collect();
    let kept = chunks(footer).filter(|(position, chunk)| {
        chunk.column_type() != Type::BYTE_ARRAY || !omitted.contains(footer.schema.field(*position).name())
    });
    let ranges = kept.map(|(_, chunk)| chunk.byte_range());
    let ranges = ranges.map(|(start, length)| start..start.saturating_add(length).saturating_add(HEADER_BYTES));
    ranges.chain(std::iter::once(footer.start..u64::MAX)).collect()
}

/// Every column chunk, with the position of its column.
fn chunks(footer: &Footer) -> impl Iterator<Item = (usize, &ColumnChunkMetaData)> {
    let leaves = footer.metadata.file_metadata().schema_descr();
    let chunks = footer.metadata.row_groups().iter().flat_map(|group| group.columns().iter().enumerate());
    chunks.map(|(leaf, chunk)| (leaves.get_column_root_idx(leaf), chunk))
}
