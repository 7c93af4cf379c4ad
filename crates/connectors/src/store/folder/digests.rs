//! The contents of a file in a folder, as a list of digests: one for each block, and one for the file's tail.
//!
//! Pinning reads the whole file to make the list. From then on a reader checks each block that it reads, and reads no
//! others. The tail has its own digest so that a Parquet footer can be checked without a whole block.

use std::{fs, ops::Range, os::unix::fs::FileExt, path::Path};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{FILES_PER_CALL, mount};
use crate::{
    File, InputError, confine,
    error::Result,
    file::{Revision, Stamp},
    parallel,
    root::inside,
    store::TAIL_BYTES,
};

/// A reader reads whole blocks, so small ones waste less. But the digests are part of the submission, in the catalog.
const BLOCK_BYTES: Range<u64> = 64 << 10..4 << 20;
/// Blocks grow so that an input has no more than these: 4 MiB of digests.
const MOST_BLOCKS: u64 = 1 << 19;
/// What one thread digests at a time. It is a multiple of every block size.
const SEGMENT_BYTES: u64 = 4 << 20;
const DIGEST_BYTES: usize = 8;

/// See the module.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Digests {
    block_bytes: u64,
    /// 64 bits of XXH3 for each block, and then for the tail.
    list: Bytes,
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
        let place = (offset / self.block_bytes()) as usize * DIGEST_BYTES;
        self.list.get(place..place + DIGEST_BYTES) == Some(&digest_of(block)[..])
    }

    pub fn has_tail(&self, tail: &[u8]) -> bool {
        self.list.ends_with(&digest_of(tail))
    }
}

fn digest_of(bytes: &[u8]) -> [u8; DIGEST_BYTES] {
    xxh3_64(bytes).to_le_bytes()
}

/// The size of the blocks for an input with these files.
pub fn block_bytes(files: &[File]) -> u64 {
    let bytes: u64 = files.iter().map(|file| file.bytes).sum();
    (bytes / MOST_BLOCKS).next_power_of_two().clamp(BLOCK_BYTES.start, BLOCK_BYTES.end)
}

/// See [`crate::digest`].
pub(super) fn digest(root: &Path, files: &[File], block_bytes: u64) -> Result<Vec<File>> {
    let block_bytes = block_bytes.clamp(BLOCK_BYTES.start, BLOCK_BYTES.end).next_power_of_two();
    let segments_of = |file: &File| file.bytes.div_ceil(SEGMENT_BYTES).max(1);
    let segments = files.iter().flat_map(|file| (0..segments_of(file)).map(move |at| (file, at * SEGMENT_BYTES)));
    let of_group = |group: &Vec<(&File, u64)>| {
        let own = Vec::from_iter(group.iter().map(|&(file, start)| (file.clone(), start)));
        mount::call(root, &group[0].0.path, 0, move |root, _| {
            let of_segment = |(file, start): (File, u64)| {
                let (path, bytes) = (file.path.clone(), file.bytes.min(SEGMENT_BYTES));
                mount::call(root, &path, bytes, move |root, _| digest_segment(root, &file, start, block_bytes))
            };
            own.into_iter().map(of_segment).collect::<Result<Vec<_>>>()
        })
    };
    let lists = parallel::map(&in_groups(segments), 1, of_group).into_iter().collect::<Result<Vec<_>>>()?;
    let mut lists = lists.into_iter().flatten();
    let pinned = |file: &File| {
        let list = lists.by_ref().take(segments_of(file) as usize).collect::<Vec<_>>().concat().into();
        File { revision: Revision::Contents(Digests { block_bytes, list }), ..file.clone() }
    };
    Ok(files.iter().map(pinned).collect())
}

/// Puts the segments of small files together, so that each group is worth waking a thread for.
fn in_groups<'a>(segments: impl Iterator<Item = (&'a File, u64)>) -> Vec<Vec<(&'a File, u64)>> {
    let (mut groups, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for (file, start) in segments {
        match groups.last_mut() {
            Some(group) if bytes < SEGMENT_BYTES && group.len() < FILES_PER_CALL => group.push((file, start)),
            _ => {
                groups.push(vec![(file, start)]);
                bytes = 0;
            }
        }
        bytes += SEGMENT_BYTES.min(file.bytes - start);
    }
    groups
}

/// The digests of the blocks in one segment, followed by the tail's if that is the file's last segment.
fn digest_segment(root: &Path, file: &File, start: u64, block_bytes: u64) -> Result<Vec<u8>> {
    let io = |error| InputError::io(&file.path, error);
    let handle = confine::with(root.join(inside(&file.path)?), fs::File::open).map_err(io)?;
    let end = file.bytes.min(start + SEGMENT_BYTES);
    let blocks = (start..end).step_by(block_bytes as usize).map(|offset| offset..end.min(offset + block_bytes));
    let tail = (end == file.bytes).then(|| end.saturating_sub(TAIL_BYTES)..end);
    let (mut buffer, mut list) = (vec![0; block_bytes.min(file.bytes) as usize], Vec::new());
    let read = blocks.chain(tail).try_for_each(|range| {
        let block = &mut buffer[..(range.end - range.start) as usize];
        handle.read_exact_at(block, range.start).map(|()| list.extend(digest_of(block)))
    });
    if file.revision != Revision::Listed(Stamp::of(&handle.metadata().map_err(io)?)) {
        return Err(InputError::unsettled(&file.path, "it is being written"));
    }
    read.map(|()| list).map_err(io)
}
