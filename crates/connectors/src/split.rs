//! Cuts files into splits of about one size.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
};

use baton_digest::Digest;
use serde::{Deserialize, Serialize};

use crate::{
    File,
    file::{Layout, Selection},
};

/// A known cut is not followed if its splits are more than so many times the size that is wanted.
const MOST_EXCESS: u64 = 3;
/// Nor if less than this part of a file's pieces is known.
const LEAST_KNOWN_DIVISOR: u64 = 4;

/// Work for one thread: part of a large file, or several small files.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Split {
    pub(crate) pieces: Vec<Piece>,
    /// How to come to it again.
    pub cut: Cut,
}

/// One way to make splits: of one file in several pieces, or of several files together. Cached rows are named by their split,
/// so a later run must cut those files alike, whichever others it has. It is only a hint, as any cut gives every row once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Cut {
    /// The [`tag`] of the first file, and of the last.
    first: u32,
    last: u32,
    files: usize,
    pieces: u64,
}

/// The part `start..end` of a file. With [`Layout::Records`] these are offsets. Otherwise they stand for that fraction
/// of the rows that are not pruned, of which the whole is [`File::read_bytes`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub file: File,
    pub start: u64,
    pub end: u64,
    /// How many pieces the file was cut into, before any was halved.
    pub count: u64,
}

impl Split {
    /// About how many bytes of the files it covers, counting every column.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.end.saturating_sub(piece.start)).sum()
    }

    /// Tells its rows from any others of inputs with the same [lineage](crate::Snapshot::lineage), together with the
    /// [`Self::column_digests`] of the columns that are read.
    pub fn digest(&self) -> Digest {
        let pieces =
            self.pieces.iter().map(|Piece { file, start, end, count }| (file.name_of_rows(), start, end, count));
        Digest::of_value(Vec::from_iter(pieces))
    }

    /// Two splits that hold its rows between them, unless it is as small as its format allows. They have its cut.
    pub fn halves(&self) -> Option<[Self; 2]> {
        let halves = match &self.pieces[..] {
            [piece] => piece.halves()?.map(|half| vec![half]),
            pieces => <[_; 2]>::from(pieces.split_at(pieces.len() / 2)).map(Vec::from),
        };
        Some(halves.map(|pieces| Self { pieces, cut: self.cut }))
    }

    /// Of a column's values, in each of the files that are pinned column by column.
    pub fn column_digests(&self, column: &str) -> impl Iterator<Item = Digest> {
        self.pieces.iter().filter_map(|piece| piece.file.names_of_columns()).map(move |name| name(column))
    }
}

impl Piece {
    /// They keep its `count`, so they agree with the file's other pieces on where rows can be parted.
    fn halves(&self) -> Option<[Self; 2]> {
        let bytes = self.end.saturating_sub(self.start);
        let units =
            row_groups(&self.file).map_or(bytes, |all| scale(all, bytes + 1, self.file.read_bytes()).min(bytes));
        let middle = self.start.midpoint(self.end);
        (units >= 2 && self.file.part.first_rows.is_none() && !matches!(self.file.layout, Layout::Records { .. }))
            .then(|| [Self { end: middle, ..self.clone() }, Self { start: middle, ..self.clone() }])
    }
}

/// Splits of about `target_bytes` that together hold every row once. The result depends on the arguments alone.
pub fn split(files: &[File], target_bytes: u64) -> Vec<Split> {
    split_like(files, target_bytes, &[])
}

/// The same, but files are cut as they have been before, where that is possible. Each of the `known` lists has a cut for each
/// split that someone has kept, and the earlier lists count for more.
pub fn split_like(files: &[File], target_bytes: u64, known: &[Vec<Cut>]) -> Vec<Split> {
    let (known, target_bytes) = (Vec::from_iter(known.iter().map(|cuts| Known::of(cuts))), target_bytes.max(1));
    let mut files = Vec::from_iter(files.iter().filter(|file| !file.is_pruned()));
    // A table's files have random names. In the order of their age, new ones do not come between those of a split.
    files.sort_by_key(|file| Some((&file.part.partition, file.commit()?)));
    let known_cut = |files: &[&File]| known.iter().find_map(|known| known.best(files, target_bytes));
    let (mut splits, mut rest) = (Vec::new(), &files[..]);
    while let Some(first) = rest.first() {
        let (count, pieces) = known_cut(rest).map_or_else(
            || {
                let mut bytes = first.read_bytes();
                let ends_it = |&next: &usize| {
                    bytes += rest[next].read_bytes();
                    bytes > target_bytes || known_cut(&rest[next..]).is_some()
                };
                ((1..rest.len()).find(ends_it).unwrap_or(rest.len()), piece_count(first, target_bytes))
            },
            |cut| (cut.files, cut.pieces),
        );
        let group = rest.split_off(..count).expect("a cut fits its files");
        let cut = Cut { first: tag(group[0]), last: tag(group[count - 1]), files: count, pieces };
        match group {
            [file] => splits.extend(pieces_of(file, pieces).into_iter().map(|it| Split { pieces: vec![it], cut })),
            _ => splits.push(Split { pieces: group.iter().flat_map(|file| pieces_of(file, 1)).collect(), cut }),
        }
    }
    splits
}

/// How many splits of each cut there are.
struct Known(BTreeMap<Cut, u64>);

impl Known {
    fn of(cuts: &[Cut]) -> Self {
        let mut counts = BTreeMap::new();
        cuts.iter().for_each(|&cut| *counts.entry(cut).or_default() += 1);
        Self(counts)
    }

    /// Of those that begin with these `files`, the one that saves the most.
    fn best(&self, files: &[&File], target_bytes: u64) -> Option<Cut> {
        let first = (!self.0.is_empty()).then(|| tag(files[0]))?;
        let saved_bytes = |(cut, &count): (&Cut, &u64)| {
            let group = files.get(..cut.files).filter(|group| group.last().map(|it| tag(it)) == Some(cut.last))?;
            let bytes_each = group.iter().map(|file| file.read_bytes()).sum::<u64>().checked_div(cut.pieces)?;
            let suits = bytes_each <= MOST_EXCESS * target_bytes && count * LEAST_KNOWN_DIVISOR >= cut.pieces;
            suits.then_some((bytes_each * count.min(cut.pieces), *cut))
        };
        let cuts = self.0.range(Cut { first, ..Cut::default() }..).take_while(|(cut, _)| cut.first == first);
        cuts.filter_map(saved_bytes).max().map(|(_, cut)| cut)
    }
}

fn tag(file: &File) -> u32 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((&file.path, file.read_bytes())) as u32
}

/// How many of them are read, if that is known.
fn row_groups(file: &File) -> Option<u64> {
    match (&file.part.selection, &file.layout) {
        (Selection::Groups(kept), _) => Some(kept.positions.len() as u64),
        (_, Layout::RowGroups { count, .. }) => *count,
        _ => None,
    }
}

fn piece_count(file: &File, target_bytes: u64) -> u64 {
    let wanted = ((file.read_bytes() + target_bytes / 2) / target_bytes).max(1);
    let Some(groups) = row_groups(file) else { return wanted };
    match wanted >= groups {
        true if file.is_object() => groups,
        // Each piece of a row group decompresses much of what the others do, so it is cut only if it is far too large.
        true => wanted / groups * groups,
        false => groups.div_ceil(groups.div_ceil(wanted)),
    }
}

fn pieces_of(file: &File, most: u64) -> Vec<Piece> {
    let (bytes, most) = (file.read_bytes(), if file.part.first_rows.is_some() { 1 } else { most });
    let evenly = (0..most).map(|part| scale(bytes, part, most));
    let (mut starts, layout): (Vec<u64>, _) = match &file.layout {
        Layout::Records { cuts } => {
            let next_cut = |offset| cuts.get(cuts.partition_point(|&cut| cut < offset)).copied();
            let starts = [0].into_iter().chain(evenly.skip(1).filter_map(next_cut));
            (starts.collect(), Layout::Records { cuts: Vec::new() })
        }
        Layout::RowGroups { count, .. } => {
            (evenly.collect(), Layout::RowGroups { count: *count, block_columns: Vec::new() })
        }
        Layout::Rows => (evenly.collect(), Layout::Rows),
    };
    starts.dedup();
    let piece = |(&start, &end)| {
        let bare = File::new(file.path.clone(), file.bytes, file.revision.clone(), layout.clone());
        Piece { file: File { part: file.part.clone(), ..bare }, start, end, count: starts.len() as u64 }
    };
    starts.iter().zip(starts.iter().skip(1).chain([&bytes])).map(piece).collect()
}

/// `total * part / whole`, without overflow.
pub(crate) fn scale(total: u64, part: u64, whole: u64) -> u64 {
    (u128::from(total) * u128::from(part) / u128::from(whole.max(1))) as u64
}
