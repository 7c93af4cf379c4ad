//! Pinned files of which Baton keeps a copy of its own: reading them for that copy, and from it.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;

use super::{Handle, OpenFile, REQUESTS_AT_ONCE, Store, TAIL_BYTES};
use crate::{File, InputError, error::Result, parallel, root::inside, source};

/// A copy of an input's files, as [`read_pinned`] gave them.
pub trait InputCopy: Send + Sync {
    /// These bytes of the file at `path`, and never any others.
    fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes, InputError>;

    /// Whether an earlier reader has had to turn to it. The original is then not waited for again.
    fn is_in_use(&self) -> bool;
}

/// These `ranges` of one input's pinned files, one after another. What was left out of a pin is given as zeros.
pub fn read_pinned(root: &str, ranges: &[(File, Range<u64>)]) -> Result<Bytes, InputError> {
    let source = source::open(ranges.first().map_or(root, |(file, _)| file.root_or(root)))?;
    let store = source.store().ok_or_else(|| InputError::path(root, "holds no files"))?;
    let threads = if store.is_remote() { REQUESTS_AT_ONCE.min(ranges.len()) } else { 1 };
    let parts = parallel::map_on(threads, ranges, |(file, range)| read_range(store, file, range.clone()));
    Ok(parts.into_iter().collect::<Result<Vec<_>>>()?.concat().into())
}

fn read_range(store: &dyn Store, file: &File, range: Range<u64>) -> Result<Vec<u8>> {
    inside(&file.path)?;
    let (open, mut bytes) = (OpenFile::open(store, file)?, vec![0; (range.end - range.start) as usize]);
    let tail = tail_of(file).start.clamp(range.start, range.end)..range.end;
    for part in pinned_parts(file, range.start..tail.start).into_iter().chain([tail]).filter(|part| !part.is_empty()) {
        let read = open.read(part.start, part.end - part.start)?;
        bytes[(part.start - range.start) as usize..][..read.len()].copy_from_slice(&read);
    }
    Ok(bytes)
}

/// Opens a file in the `copy`.
pub(crate) fn open(copy: &Arc<dyn InputCopy>, file: &File) -> Result<OpenFile> {
    let tail = copy.read(&file.path, tail_of(file))?;
    Ok(OpenFile::new(file.path.clone(), file.bytes, tail, Box::new(Copied { copy: copy.clone(), file: file.clone() })))
}

struct Copied {
    copy: Arc<dyn InputCopy>,
    file: File,
}

impl Handle for Copied {
    fn read(&self, range: Range<u64>) -> Result<Bytes> {
        if !range.is_empty() && pinned_parts(&self.file, range.clone()).first() != Some(&range) {
            return Err(InputError::left_out(&self.file.path));
        }
        self.copy.read(&self.file.path, range)
    }

    /// What lies between two chunks may have been left out of the file's pin.
    fn gap_bytes(&self) -> u64 {
        0
    }
}

fn tail_of(file: &File) -> Range<u64> {
    file.bytes.saturating_sub(TAIL_BYTES)..file.bytes
}

/// The stretches of `range` that were not left out of the file's pin.
fn pinned_parts(file: &File, range: Range<u64>) -> Vec<Range<u64>> {
    let Some(digests) = file.digests() else { return vec![range] };
    let (size, mut parts) = (digests.block_bytes(), Vec::<Range<u64>>::new());
    for block in (range.start / size * size..range.end).step_by(size as usize).filter(|&it| !digests.omits_block(it)) {
        let part = block.max(range.start)..range.end.min(block + size);
        match parts.last_mut() {
            Some(last) if last.end == part.start => last.end = part.end,
            _ => parts.push(part),
        }
    }
    parts
}
