//! Cuts files into splits of about one size.

use serde::{Deserialize, Serialize};

use crate::{File, file::Layout};

/// Work for one thread: part of a large file, or several small files.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Split {
    pub(crate) pieces: Vec<Piece>,
    /// What [`split`] was asked for. With the same size it gives this split again.
    pub target_bytes: u64,
}

/// The part `start..end` of a file. With [`Layout::Records`] these are offsets. Otherwise they stand for that fraction
/// of the rows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub file: File,
    pub start: u64,
    pub end: u64,
    /// How many pieces the file has.
    pub count: u64,
}

impl Split {
    /// About how many bytes of the files it covers, counting every column.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.end.saturating_sub(piece.start)).sum()
    }

    /// Tells it from the other splits of its input. The files' contents are left to the input's fingerprints.
    pub fn place(&self) -> impl std::hash::Hash {
        let pieces = self.pieces.iter().map(|Piece { file, start, end, count }| (&file.path, start, end, count));
        (self.target_bytes, Vec::from_iter(pieces))
    }
}

/// Splits of about `target_bytes` that together hold every row once. The result depends on the arguments alone.
pub fn split(files: &[File], target_bytes: u64) -> Vec<Split> {
    let target_bytes = target_bytes.max(1);
    let mut splits: Vec<Split> = Vec::new();
    let mut room = None;
    for file in files {
        let pieces = cut(file, target_bytes);
        match (splits.last_mut(), room) {
            (Some(last), Some(bytes)) if file.bytes <= bytes => {
                last.pieces.extend(pieces);
                room = Some(bytes - file.bytes);
            }
            _ => {
                splits.extend(pieces.into_iter().map(|piece| Split { pieces: vec![piece], target_bytes }));
                room = target_bytes.checked_sub(file.bytes);
            }
        }
    }
    splits
}

fn cut(file: &File, target_bytes: u64) -> Vec<Piece> {
    let wanted = ((file.bytes + target_bytes / 2) / target_bytes).max(1);
    let evenly = |count: u64| (0..count).map(|part| scale(file.bytes, part, count)).collect();
    let mut starts: Vec<u64> = match &file.layout {
        Layout::RowGroups { count: Some(groups), .. } if wanted >= *groups && file.is_object() => evenly(*groups),
        // Each piece of a row group decompresses much of what the others do, so it is cut only if it is far too large.
        Layout::RowGroups { count: Some(groups), .. } if wanted >= *groups => evenly(wanted / groups * groups),
        Layout::RowGroups { count: Some(groups), .. } => evenly(groups.div_ceil(groups.div_ceil(wanted))),
        Layout::RowGroups { count: None, .. } | Layout::Rows => evenly(wanted),
        Layout::Records { cuts } => {
            let next_cut = |offset| cuts.get(cuts.partition_point(|&cut| cut < offset)).copied();
            let evenly: Vec<u64> = evenly(wanted);
            [0].into_iter().chain(evenly.into_iter().skip(1).filter_map(next_cut)).collect()
        }
    };
    starts.dedup();
    let layout = match &file.layout {
        Layout::Records { .. } => Layout::Records { cuts: Vec::new() },
        Layout::RowGroups { count, .. } => Layout::RowGroups { count: *count, block_columns: Vec::new() },
        Layout::Rows => Layout::Rows,
    };
    let file =
        File { part: file.part.clone(), ..File::new(file.path.clone(), file.bytes, file.revision.clone(), layout) };
    let ends = starts.iter().skip(1).chain([&file.bytes]);
    starts
        .iter()
        .zip(ends)
        .map(|(&start, &end)| Piece { file: file.clone(), start, end, count: starts.len() as u64 })
        .collect()
}

/// `total * part / whole`, without overflow.
pub(crate) fn scale(total: u64, part: u64, whole: u64) -> u64 {
    (u128::from(total) * u128::from(part) / u128::from(whole.max(1))) as u64
}
