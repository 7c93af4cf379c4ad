//! Which of a file's bytes belong to which column. A run pins only the columns that it may read, and what is cached of a
//! column is named by that column's bytes alone.

use std::{collections::HashSet, ops::Range};

use super::{chunks::HEADER_BYTES, fetch::coalesced, footer::Footer};
use crate::{
    File,
    by_column::{self, BlockColumns},
    source::Fingerprints,
};

/// All that a reader of any columns but the `omitted` may touch.
pub(super) fn ranges_without(footer: &Footer, omitted: &[String]) -> Vec<Range<u64>> {
    let omitted: HashSet<&String> = omitted.iter().collect();
    let columns = footer.schema.fields().iter().zip(ranges_by_column(footer));
    let kept = columns.filter(|(field, _)| !omitted.contains(field.name())).flat_map(|(_, ranges)| ranges);
    kept.chain([range_of_footer(footer)]).collect()
}

/// The footer alone says how many rows a file has, and which of them are in which piece.
pub(super) fn fingerprints(footer: &Footer, pinned: &File) -> Fingerprints {
    Fingerprints {
        rows: pinned.fingerprint_of(&[range_of_footer(footer)]),
        columns: ranges_by_column(footer).iter().map(|ranges| pinned.fingerprint_of(ranges)).collect(),
    }
}

/// It is the same whichever columns are pinned.
pub(super) fn block_columns(footer: &Footer, pinned: &File) -> Vec<BlockColumns> {
    let Some(block_bytes) = pinned.omissible_block_bytes() else { return Vec::new() };
    by_column::block_columns(&ranges_by_column(footer), pinned.bytes, block_bytes)
}

fn range_of_footer(footer: &Footer) -> Range<u64> {
    footer.start..u64::MAX
}

/// For each column, what its reader may touch. It may look for a page's header a little beyond a chunk's end.
fn ranges_by_column(footer: &Footer) -> Vec<Vec<Range<u64>>> {
    let leaves = footer.metadata.file_metadata().schema_descr();
    let mut columns = vec![Vec::new(); footer.schema.fields().len()];
    for (leaf, chunk) in footer.metadata.row_groups().iter().flat_map(|group| group.columns().iter().enumerate()) {
        let (start, length) = chunk.byte_range();
        columns[leaves.get_column_root_idx(leaf)]
            .push(start..start.saturating_add(length).saturating_add(HEADER_BYTES));
    }
    // A hostile footer may give every chunk the whole file, which must not be gone through once for each.
    columns.iter_mut().for_each(|ranges| ranges.sort_unstable_by_key(|range| range.start));
    columns.into_iter().map(|ranges| coalesced(ranges, 0, u64::MAX)).collect()
}
