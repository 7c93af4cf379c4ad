//! The form in which a submission stores its pinned files, for `#[serde(with)]`.
//!
//! First come the files without their digests. Then, for each group of blocks that hold the same columns, come its digests from
//! all files. A run has pinned all of such a group or next to none of it.
//!
//! This is only an order. However the blocks are grouped, the files that are read back are those that were written.

use std::{collections::BTreeMap, ops::Range};

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{File, file::Layout, store::folder::DIGEST_BYTES};

/// The first and the last column that have bytes in a block. In a usual file, that tells which others do.
pub(crate) type BlockColumns = (u16, u16);

/// For each block of a file whose columns lie in these ranges.
pub(crate) fn block_columns(columns: &[Vec<Range<u64>>], file_bytes: u64, block_bytes: u64) -> Vec<BlockColumns> {
    let numbered = columns.iter().zip(0..=u16::MAX);
    let mut chunks = Vec::from_iter(numbered.flat_map(|(ranges, column)| ranges.iter().map(move |it| (it, column))));
    chunks.sort_unstable_by_key(|(range, column)| (range.start, *column));
    let column = |position: usize| chunks.get(position).map_or(0, |(_, column)| *column);
    let of_block = |start: u64| {
        let first = chunks.partition_point(|(range, _)| range.end <= start);
        let last = chunks.partition_point(|(range, _)| range.start < start + block_bytes).saturating_sub(1);
        (column(first), column(last))
    };
    (0..file_bytes).step_by(block_bytes as usize).map(of_block).collect()
}

/// Writes the files.
pub fn serialize<S: Serializer>(files: &[File], serializer: S) -> Result<S::Ok, S::Error> {
    let mut groups = BTreeMap::<BlockColumns, BytesMut>::new();
    // Gives what is left of a file, and how many digests have been taken from it.
    let take_digests = |file: &File| {
        let (mut file, mut taken) = (file.clone(), 0);
        if let Some((list, block_columns)) = parts(&mut file) {
            taken = block_columns.len().min(list.len() / DIGEST_BYTES);
            for (columns, digest) in block_columns.iter().zip(list.split_to(taken * DIGEST_BYTES).chunks(DIGEST_BYTES))
            {
                groups.entry(*columns).or_default().extend_from_slice(digest);
            }
        }
        (file, taken)
    };
    let outlines = Vec::from_iter(files.iter().map(take_digests));
    (outlines, groups).serialize(serializer)
}

/// Reads what [`serialize`] wrote.
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<File>, D::Error> {
    let (outlines, mut groups) = <(Vec<(File, usize)>, BTreeMap<BlockColumns, Bytes>)>::deserialize(deserializer)?;
    let put_back = |(mut file, taken): (File, usize)| {
        if taken > 0 {
            let (list, block_columns) = parts(&mut file)?;
            let mut whole = Vec::with_capacity(block_columns.len() * DIGEST_BYTES + list.len());
            for columns in block_columns.get(..taken)? {
                let group = groups.get_mut(columns).filter(|group| group.len() >= DIGEST_BYTES)?;
                whole.extend_from_slice(&group.split_to(DIGEST_BYTES));
            }
            whole.extend_from_slice(list);
            *list = whole.into();
        }
        Some(file)
    };
    outlines.into_iter().map(put_back).collect::<Option<_>>().ok_or_else(|| de::Error::custom("a digest is missing"))
}

/// A file's list of digests, and the columns of its blocks.
fn parts(file: &mut File) -> Option<(&mut Bytes, &[BlockColumns])> {
    let Layout::RowGroups { block_columns, .. } = &file.layout else { return None };
    Some((&mut file.revision.digests_mut()?.list, block_columns))
}

#[cfg(test)]
mod tests;
