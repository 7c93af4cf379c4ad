//! Where files are kept, and a file that is open there. The decoders see no difference between the kinds.

use std::{ops::Range, path::PathBuf};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    File, InputError,
    error::Result,
    folder::{self, LocalFile},
    parallel, s3,
};

/// Enough for the footer of most Parquet files.
const TAIL_BYTES: u64 = 16 << 10;

/// A data root that has files.
pub(crate) enum Storage {
    /// A folder that every worker sees at this path.
    Folder(PathBuf),
    /// `s3://bucket/prefix`.
    S3(s3::Prefix),
}

impl Storage {
    /// The file at `path`, or the data files directly in that folder, by name.
    pub fn list(&self, path: &str) -> Result<Vec<File>> {
        match self {
            Self::Folder(root) => folder::list(root, path),
            Self::S3(prefix) => prefix.list(path),
        }
    }

    /// Whether the writer of a stream's batch has finished it.
    pub fn is_complete(&self, batch: &str) -> Result<bool> {
        match self {
            Self::Folder(root) => folder::is_complete(root, batch),
            Self::S3(prefix) => prefix.is_complete(batch),
        }
    }

    /// `work` of each item, in order. `grain` items of a folder are worth a thread. In a bucket each is, as it waits.
    pub fn map<T: Sync, R: Send>(&self, items: &[T], grain: usize, work: impl Fn(&T) -> R + Sync) -> Vec<R> {
        match self {
            Self::Folder(_) => parallel::map(items, grain, work),
            Self::S3(_) => parallel::map_on(s3::REQUESTS_AT_ONCE.min(items.len()), items, work),
        }
    }
}

/// A pinned file, open for reading.
pub(crate) struct OpenFile {
    pub path: String,
    pub bytes: u64,
    /// Its last bytes.
    pub tail: Bytes,
    handle: Handle,
}

enum Handle {
    Local(LocalFile),
    S3(s3::Object),
}

impl OpenFile {
    /// Opens a file, if it is still as it was pinned.
    pub fn open(storage: &Storage, file: &File) -> Result<Self> {
        let handle = match storage {
            Storage::Folder(root) => Handle::Local(LocalFile::open(root, file)?),
            Storage::S3(prefix) => Handle::S3(prefix.open(file)?),
        };
        let mut open = Self { path: file.path.clone(), bytes: file.bytes, tail: Bytes::new(), handle };
        open.tail = open.read(file.bytes.saturating_sub(TAIL_BYTES), file.bytes.min(TAIL_BYTES))?;
        if file.tail_hash.is_some_and(|hash| hash != open.tail_hash()) {
            return Err(InputError::changed(&file.path, "its contents differ"));
        }
        Ok(open)
    }

    pub fn tail_hash(&self) -> u64 {
        xxh3_64(&self.tail)
    }

    /// Reading this much more costs about as much as another read.
    pub fn gap_bytes(&self) -> u64 {
        match self.handle {
            Handle::Local(_) => 4096,
            Handle::S3(_) => 256 << 10,
        }
    }

    /// Exactly `length` bytes.
    pub fn read(&self, offset: u64, length: u64) -> Result<Bytes> {
        self.check_range(offset, length)?;
        if let Some(start) = offset.checked_sub(self.bytes - self.tail.len() as u64) {
            return Ok(self.tail.slice(start as usize..(start + length) as usize));
        }
        match &self.handle {
            Handle::Local(file) => file.read(offset, length),
            Handle::S3(object) => object.read(offset..offset + length),
        }
    }

    /// Several ranges, side by side if that is quicker.
    pub fn read_all(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        match &self.handle {
            Handle::S3(object) if self.bytes > TAIL_BYTES => {
                ranges.iter().try_for_each(|range| self.check_range(range.start, range.end - range.start))?;
                object.fetch(ranges.to_vec())
            }
            _ => ranges.iter().map(|range| self.read(range.start, range.end - range.start)).collect(),
        }
    }

    /// Checks that nothing has written to the file since it was opened.
    pub fn check_unchanged(&self) -> Result<()> {
        match &self.handle {
            Handle::Local(file) => file.check_unchanged(),
            // Every request names the version.
            Handle::S3(_) => Ok(()),
        }
    }

    /// A range may come from a damaged file, so it is checked before memory is taken.
    fn check_range(&self, offset: u64, length: u64) -> Result<()> {
        if offset.checked_add(length).is_none_or(|end| end > self.bytes) {
            return Err(InputError::damaged(&self.path, "it refers to bytes beyond its end"));
        }
        Ok(())
    }
}
