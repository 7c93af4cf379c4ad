//! The contents of a file in a folder, as a list of digests: one for each block, and one for the file's tail.
//!
//! Pinning reads the file to make the list. From then on a reader checks each block that it reads, and reads no others.
//! The tail has its own digest so that a Parquet footer can be checked without a whole block. Blocks that the run will
//! never read may be left out, and then no contents match them.

use std::{collections::BTreeMap, fs, ops::Range, os::unix::fs::FileExt, path::Path};

use baton_digest::Digest;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{FILES_PER_CALL, mount};
use crate::{
    File, InputError, confine,
    error::Result,
    file::{Layout, Revision, Stamp},
    parallel,
    root::inside,
    store::{Coverage, TAIL_BYTES},
};

/// A reader reads whole blocks, so small ones waste less. But the digests are part of the submission.
const BLOCK_BYTES: Range<u64> = 64 << 10..4 << 20;
/// Blocks grow so that an input has no more than these: 4 MiB of digests.
const MOST_BLOCKS: u64 = 1 << 18;
/// What one thread digests at a time. It is a multiple of every block size.
const SEGMENT_BYTES: u64 = 4 << 20;
/// Starting a thread and its helper costs about as much as one group.
const GROUPS_PER_THREAD: usize = 2;
pub(crate) const DIGEST_BYTES: usize = 16;
/// Stands in the list for a block that was left out.
const OMITTED: [u8; DIGEST_BYTES] = [0; DIGEST_BYTES];

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Digests {
    pub block_bytes: u64,
    /// A [`Digest`] for each block, and then for the tail.
    pub list: Bytes,
    /// For a large file whose format stores columns apart.
    #[serde(default)]
    pub by_column: Option<Box<ByColumn>>,
}

/// Digests of a file's parts. Each is the same whichever other columns are pinned, so runs can share what they have cached.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ByColumn {
    /// Of the bytes that every read depends on.
    pub footer: Digest,
    /// For each pinned column, of the further bytes that its values depend on.
    pub columns: BTreeMap<String, Digest>,
    /// The pinned row groups, unless all are.
    pub groups: Option<Vec<usize>>,
    /// From the listing. A fork may pin more of the file for as long as it has this.
    pub stamp: Option<Stamp>,
}

impl Digests {
    pub fn block_bytes(&self) -> u64 {
        self.block_bytes.clamp(BLOCK_BYTES.start, BLOCK_BYTES.end)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.list
    }

    /// Whether these are the bytes of the block that begins at `offset`.
    pub fn has_block(&self, offset: u64, block: &[u8]) -> bool {
        self.of_block(offset) == Some(&digest_of(block))
    }

    /// Whether the block that begins at `offset` was left out.
    pub fn omits_block(&self, offset: u64) -> bool {
        self.of_block(offset) == Some(&OMITTED)
    }

    fn of_block(&self, offset: u64) -> Option<&[u8; DIGEST_BYTES]> {
        self.list.as_chunks().0.get((offset / self.block_bytes()) as usize)
    }

    pub fn omits_any(&self) -> bool {
        self.list.as_chunks().0.contains(&OMITTED)
    }

    /// Whether the two are equal but for blocks that one has left out.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let mut pairs = self.list.as_chunks().0.iter().zip(other.list.as_chunks().0);
        self.list.len() == other.list.len()
            && pairs.all(|(one, other)| one == other || [one, other].contains(&&OMITTED))
    }

    /// Tells the bytes in these ranges from any others, by the blocks that they touch.
    fn of_ranges(&self, ranges: &[Range<u64>]) -> Digest {
        let blocks = self.list.as_chunks::<DIGEST_BYTES>().0.split_last().map_or(&[][..], |(_tail, blocks)| blocks);
        let of_range = |range| blocks[touched(range, self.block_bytes(), blocks.len())].as_flattened();
        Digest::of_parts(ranges.iter().map(of_range).chain([&self.block_bytes().to_le_bytes()[..]]))
    }

    fn split_by_column(&self, listed: &File, coverage: &Coverage) -> ByColumn {
        ByColumn {
            footer: self.of_ranges(std::slice::from_ref(&coverage.footer)).then(coverage.footer_digest),
            columns: coverage.columns.iter().map(|(name, ranges)| (name.clone(), self.of_ranges(ranges))).collect(),
            groups: listed.part.kept_groups().map(Vec::from),
            stamp: match listed.revision {
                // A simulation must repeat itself although its files are made anew.
                Revision::Listed(stamp) if !mount::are_simulated() => Some(stamp),
                _ => None,
            },
        }
    }

    pub fn has_tail(&self, tail: &[u8]) -> bool {
        self.list.ends_with(&digest_of(tail))
    }
}

/// Of so many blocks, those that a range touches.
fn touched(range: &Range<u64>, block_bytes: u64, blocks: usize) -> Range<usize> {
    let end = (range.end.div_ceil(block_bytes) as usize).min(blocks);
    ((range.start / block_bytes) as usize).min(end)..end
}

/// It is never [`OMITTED`].
fn digest_of(bytes: &[u8]) -> [u8; DIGEST_BYTES] {
    Digest::of(bytes).0.max(1).to_le_bytes()
}

/// The size of the blocks for an input with these files.
pub fn block_bytes(files: &[File]) -> u64 {
    let bytes: u64 = files.iter().map(|file| file.bytes).sum();
    (bytes / MOST_BLOCKS).next_power_of_two().clamp(BLOCK_BYTES.start, BLOCK_BYTES.end)
}

/// A part of a file that one thread digests.
#[derive(Clone)]
struct Segment {
    file: File,
    start: u64,
    /// For each of its blocks, its entry in the list, or `None` if it must be read.
    known: Vec<Option<[u8; DIGEST_BYTES]>>,
}

/// See [`crate::digest`].
pub(super) fn digest(root: &Path, files: &[(File, Option<Coverage>)], block_bytes: u64) -> Result<Vec<File>> {
    let block_bytes = block_bytes.clamp(BLOCK_BYTES.start, BLOCK_BYTES.end).next_power_of_two();
    let segments = Vec::from_iter(files.iter().map(|(file, coverage)| segments(file, coverage.as_ref(), block_bytes)));
    let counts = Vec::from_iter(segments.iter().map(Vec::len));
    let of_group = |group: &Vec<Segment>| {
        let own = group.clone();
        mount::call(root, &group[0].file.path, 0, move |root, _| {
            let of_segment = |segment: Segment| {
                let (path, bytes) = (segment.file.path.clone(), segment.file.bytes.min(SEGMENT_BYTES));
                mount::call(root, &path, bytes, move |root, _| digest_segment(root, &segment, block_bytes))
            };
            own.into_iter().map(of_segment).collect::<Result<Vec<_>>>()
        })
    };
    let groups = in_groups(segments.into_iter().flatten(), block_bytes);
    let lists = parallel::map(&groups, GROUPS_PER_THREAD, of_group).into_iter().collect::<Result<Vec<_>>>()?;
    let mut lists = lists.into_iter().flatten();
    let pinned = |((file, coverage), count): (&(File, Option<Coverage>), usize)| {
        let list = lists.by_ref().take(count).collect::<Vec<_>>().concat().into();
        let mut digests = Digests { block_bytes, list, by_column: None };
        let mut layout = file.layout.clone();
        if let (Some(coverage), Layout::RowGroups { block_columns, .. }) = (coverage, &mut layout) {
            digests.by_column = Some(digests.split_by_column(file, coverage).into());
            block_columns.clone_from(&coverage.block_columns);
        }
        File { revision: Revision::Contents(digests), layout, ..file.clone() }
    };
    Ok(files.iter().zip(counts).map(pinned).collect())
}

/// There is at least one. The first block is always covered, as a [`crate::Probe`] may look at it.
fn segments(file: &File, coverage: Option<&Coverage>, block_bytes: u64) -> Vec<Segment> {
    let blocks = file.bytes.div_ceil(block_bytes) as usize;
    let mut known = vec![coverage.map(|_| OMITTED); blocks];
    for range in coverage.into_iter().flat_map(Coverage::ranges).chain([&(0..1)]) {
        known[touched(range, block_bytes, blocks)].fill(None);
    }
    let mut parts = known.chunks((SEGMENT_BYTES / block_bytes) as usize);
    let segment = |start| Segment { file: file.clone(), start, known: parts.next().unwrap_or_default().into() };
    (0..file.bytes.max(1)).step_by(SEGMENT_BYTES as usize).map(segment).collect()
}

/// Puts segments with few bytes together, so that each group is worth waking a thread for.
fn in_groups(segments: impl Iterator<Item = Segment>, block_bytes: u64) -> Vec<Vec<Segment>> {
    let (mut groups, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for segment in segments {
        if bytes >= SEGMENT_BYTES || groups.last().is_none_or(|group| group.len() == FILES_PER_CALL) {
            groups.push(Vec::new());
            bytes = 0;
        }
        bytes += segment.file.bytes.min(block_bytes * segment.known.iter().filter(|it| it.is_none()).count() as u64);
        groups.last_mut().expect("there is one now").push(segment);
    }
    groups
}

/// The digests of the blocks in one segment, followed by the tail's if that is the file's last segment.
fn digest_segment(root: &Path, Segment { file, start, known }: &Segment, block_bytes: u64) -> Result<Vec<u8>> {
    let io = |error| InputError::io(&file.path, error);
    let handle = confine::with(root.join(inside(&file.path)?), fs::File::open).map_err(io)?;
    let end = file.bytes.min(start + SEGMENT_BYTES);
    let blocks = (*start..end).step_by(block_bytes as usize).map(|offset| offset..end.min(offset + block_bytes));
    let tail = (end == file.bytes).then(|| (end.saturating_sub(TAIL_BYTES)..end, &None));
    let mut buffer = vec![0; block_bytes.min(file.bytes) as usize];
    let digest = |(range, known): (Range<u64>, &Option<_>)| {
        let block = &mut buffer[..(range.end - range.start) as usize];
        known.map_or_else(|| handle.read_exact_at(block, range.start).map(|()| digest_of(block)), Ok)
    };
    let list = blocks.zip(known).chain(tail).map(digest).collect::<Result<Vec<_>, _>>();
    if file.revision != Revision::Listed(Stamp::of(&handle.metadata().map_err(io)?)) {
        return Err(InputError::unsettled(&file.path, "it is being written"));
    }
    list.map(Vec::into_flattened).map_err(io)
}

#[test]
fn a_block_is_known_by_128_bits_of_blake3() {
    assert_eq!(digest_of(&[0]), 0x2d3a_dedf_f11b_61f1_4c88_6e35_afa0_3673_u128.to_le_bytes());
}
