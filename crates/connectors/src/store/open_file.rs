//! A pinned file that is open in some store. The formats see no difference between the stores.

use std::ops::Range;

use bytes::Bytes;

use super::{Handle, Pending, Store};
use crate::{File, InputError, error::Result};

/// Enough for the footer of most Parquet files.
pub(crate) const TAIL_BYTES: u64 = 16 << 10;
/// In a bucket a second read is a round trip, so the tail of a large object is this part of it, up to so many bytes.
const TAIL_DIVISOR: u64 = 2048;
const MOST_TAIL_BYTES: u64 = 256 << 10;

/// A pinned file, open for reading.
pub(crate) struct OpenFile {
    pub path: String,
    pub bytes: u64,
    /// Its last bytes.
    pub tail: Bytes,
    handle: Box<dyn Handle>,
}

impl OpenFile {
    /// Opens a file. Every read gives the pinned bytes, or an error.
    pub fn open(store: &dyn Store, file: &File) -> Result<Self> {
        let most_bytes = if store.is_remote() { MOST_TAIL_BYTES } else { TAIL_BYTES };
        let tail_bytes = (file.bytes / TAIL_DIVISOR).clamp(TAIL_BYTES, most_bytes);
        let (handle, tail) = store.open(file, file.bytes.saturating_sub(tail_bytes)..file.bytes)?;
        Ok(Self::new(file.path.clone(), file.bytes, tail, handle))
    }

    pub fn new(path: String, bytes: u64, tail: Bytes, handle: Box<dyn Handle>) -> Self {
        Self { path, bytes, tail, handle }
    }

    /// Reading this much more costs about as much as another read.
    pub fn gap_bytes(&self) -> u64 {
        self.handle.gap_bytes()
    }

    /// Exactly `length` bytes.
    pub fn read(&self, offset: u64, length: u64) -> Result<Bytes> {
        self.check_range(offset, length)?;
        if let Some(start) = offset.checked_sub(self.bytes - self.tail.len() as u64) {
            return Ok(self.tail.slice(start as usize..(start + length) as usize));
        }
        self.handle.read(offset..offset + length)
    }

    /// See [`Handle::is_remote`]. A file that is all in its tail has nothing left to wait for.
    pub fn is_remote(&self) -> bool {
        self.handle.is_remote() && self.bytes > TAIL_BYTES
    }

    /// Begins to read a range that has been checked, if the file is remote.
    pub fn request(&self, range: Range<u64>) -> Option<Pending> {
        self.handle.request(range)
    }

    /// A range may come from a damaged file, so it is checked before memory is taken.
    pub fn check_range(&self, offset: u64, length: u64) -> Result<()> {
        if offset.checked_add(length).is_none_or(|end| end > self.bytes) {
            return Err(InputError::damaged(&self.path, "it refers to bytes beyond its end"));
        }
        Ok(())
    }
}
