//! Where files are kept, and a file that is open there. The decoders see no difference between the kinds.

use std::{ops::Range, path::PathBuf};

use bytes::Bytes;

use crate::{File, InputError, error::Result, folder, local_file::LocalFile, names, parallel, s3};

/// Enough for the footer of most Parquet files.
pub(crate) const TAIL_BYTES: u64 = 16 << 10;

/// A data root that has files.
pub(crate) enum Storage {
    /// A folder that every worker sees at this path.
    Folder(PathBuf),
    /// `s3://bucket/prefix`.
    S3(s3::Prefix),
}

impl Storage {
    /// The file at `path`, or the data files of that folder, by name.
    pub fn list(&self, path: &str) -> Result<Vec<File>> {
        match self {
            Self::Folder(root) => folder::list(root, path),
            Self::S3(prefix) => prefix.list(path),
        }
    }

    /// Whether the writer of a stream's batch has finished it.
    pub fn is_complete(&self, batch: &str) -> Result<bool> {
        match self {
            Self::Folder(root) => folder::exists(root, &names::join(batch, "_SUCCESS")),
            Self::S3(prefix) => prefix.is_complete(batch),
        }
    }

    /// Refuses a folder that lies inside a table with a log, such as one of its partitions. It may hold dead files too.
    pub fn check_outside_tables(&self, path: &str) -> Result<()> {
        let mut inner = path;
        while !inner.is_empty() {
            let (outer, name) = inner.rsplit_once('/').unwrap_or(("", inner));
            let refusal = |table| names::table_refusal(path, &format!("is inside `{outer}/`, which is {table}"));
            for (log, table) in names::LOGS {
                if !self.some_names_in(&names::join(outer, log))?.is_empty() {
                    return Err(refusal(table));
                }
            }
            let is_icebergs = |name: &String| name.ends_with(".metadata.json") || name.ends_with(".avro");
            if name == "data" && self.some_names_in(&names::join(outer, "metadata"))?.iter().any(is_icebergs) {
                return Err(refusal(names::ICEBERG));
            }
            inner = outer;
        }
        Ok(())
    }

    /// Of a folder that need not exist. A bucket gives only its first few.
    fn some_names_in(&self, path: &str) -> Result<Vec<String>> {
        match self {
            Self::Folder(root) => folder::names_in(root, path),
            Self::S3(prefix) => prefix.some_names_in(path),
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
    /// Gives the bytes at an offset, of a length.
    Reader(fn(u64, u64) -> Bytes),
}

impl OpenFile {
    /// Opens a file. Every read gives the pinned bytes, or an error.
    pub fn open(storage: &Storage, file: &File) -> Result<Self> {
        let tail_start = file.bytes.saturating_sub(TAIL_BYTES);
        let (tail, handle) = match storage {
            Storage::Folder(root) => {
                let local = LocalFile::open(root, file)?;
                (local.read_tail(tail_start)?, Handle::Local(local))
            }
            Storage::S3(prefix) => {
                let object = prefix.open(file)?;
                let tail = if file.bytes == 0 { Bytes::new() } else { object.read(tail_start..file.bytes)? };
                (tail, Handle::S3(object))
            }
        };
        Ok(Self { path: file.path.clone(), bytes: file.bytes, tail, handle })
    }

    /// A file that another process has open, and reads for this one.
    pub fn through(path: String, bytes: u64, tail: Bytes, read: fn(u64, u64) -> Bytes) -> Self {
        Self { path, bytes, tail, handle: Handle::Reader(read) }
    }

    /// Reading this much more costs about as much as another read.
    pub fn gap_bytes(&self) -> u64 {
        match &self.handle {
            Handle::Local(file) => file.block_bytes(),
            Handle::S3(_) | Handle::Reader(_) => 256 << 10,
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
            Handle::Reader(read) => Ok(read(offset, length)),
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

    /// A range may come from a damaged file, so it is checked before memory is taken.
    fn check_range(&self, offset: u64, length: u64) -> Result<()> {
        if offset.checked_add(length).is_none_or(|end| end > self.bytes) {
            return Err(InputError::damaged(&self.path, "it refers to bytes beyond its end"));
        }
        Ok(())
    }
}
