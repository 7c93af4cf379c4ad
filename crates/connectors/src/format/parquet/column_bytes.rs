//! Which of a file's bytes belong to which column. A run pins only the columns that it may read, and what is cached of a
//! column is named by that column's bytes alone.

use std::{collections::HashSet, ops::Range};

use super::{chunks::HEADER_BYTES, fetch::coalesced, footer::Footer};
use crate::{by_column, store::Coverage};

/// See [`Format::coverage`](crate::format::Format::coverage).
pub(super) fn coverage(
    footer: &Footer,
    omitted: &[String],
    groups: Option<&[usize]>,
    (file_bytes, block_bytes): (u64, u64),
) -> Coverage {
    let (omitted, ranges) = (HashSet::<&String>::from_iter(omitted), ranges_by_column(footer, groups));
    let block_columns = by_column::block_columns(&ranges, file_bytes, block_bytes);
    let columns = footer.schema.fields().iter().map(|field| field.name().clone()).zip(ranges);
    Coverage {
        footer: footer.start..u64::MAX,
        footer_digest: footer.digest(),
        columns: columns.filter(|(name, _)| !omitted.contains(name)).collect(),
        block_columns,
    }
}

/// For each column, what its reader may touch. It may look for a page's header a little beyond a chunk's end.
fn ranges_by_column(footer: &Footer, groups: Option<&[usize]>) -> Vec<Vec<Range<u64>>> {
    let leaves = footer.metadata.file_metadata().schema_descr();
    let mut columns = vec![Vec::new(); footer.schema.fields().len()];
    for (leaf, chunk) in footer.groups(groups).flat_map(|(_, group)| group.columns().iter().enumerate()) {
        let (start, length) = chunk.byte_range();
        columns[leaves.get_column_root_idx(leaf)]
            .push(start..start.saturating_add(length).saturating_add(HEADER_BYTES));
    }
    // A hostile footer may give every chunk the whole file, which must not be gone through once for each.
    columns.iter_mut().for_each(|ranges| ranges.sort_unstable_by_key(|range| range.start));
    columns.into_iter().map(|ranges| coalesced(ranges, 0, u64::MAX)).collect()
}
