//! Bounds lists of files. They are made on a thread that cannot be stopped, also for other workers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::{File, InputError, error::Result, store::Entry};

/// A list of files may take this part of a worker's memory for tables, or else so many bytes, as a submission's may.
const TABLES_DIVISOR: u64 = 8;
const LEAST_BYTES: u64 = 32 << 20;
/// The least that a pinned file takes beside its path.
const FILE_BYTES: usize = 40;
/// Some writers put a hidden file with a checksum beside each file of data.
const ENTRIES_FACTOR: usize = 3;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Sets the limit, for a worker with this much memory for tables. Until then there is none.
pub fn limit_listings(table_bytes: u64) {
    LIMIT_BYTES.store((table_bytes / TABLES_DIVISOR).max(LEAST_BYTES) as usize, Relaxed);
}

/// Whether a folder is too large, if its names take this much by [`entry_bytes`]. The rest need not be read then.
pub(crate) fn is_too_large(entries_bytes: usize) -> bool {
    entries_bytes / ENTRIES_FACTOR > LIMIT_BYTES.load(Relaxed)
}

pub(crate) fn entry_bytes(entry: &Entry) -> usize {
    entry.name.len() + FILE_BYTES
}

/// Comes before the entries of the folder at `path` are made into files.
pub(crate) fn check(path: &str, entries: &[Entry]) -> Result<()> {
    let shown = entries.iter().filter(|entry| !entry.name.starts_with(['.', '_']));
    let bytes = shown.map(|entry| path.len() + entry_bytes(entry)).sum();
    check_bytes(path, if is_too_large(entries.iter().map(entry_bytes).sum()) { usize::MAX } else { bytes })
}

/// Holds the batches that a run's streams have for one version to the limit together.
#[derive(Default)]
pub struct ListedBytes(usize);

impl ListedBytes {
    /// Counts the batch of the stream at `path`. After an error, all later calls give one.
    pub fn add(&mut self, path: &str, files: &[File]) -> Result<()> {
        self.add_paths(path, files.iter().map(|file| &file.path))
    }

    pub(crate) fn add_paths<'a>(&mut self, path: &str, files: impl Iterator<Item = &'a String>) -> Result<()> {
        self.0 += files.map(|file| file.len() + FILE_BYTES).sum::<usize>();
        check_bytes(path, self.0)
    }
}

fn check_bytes(path: &str, bytes: usize) -> Result<()> {
    let limit = LIMIT_BYTES.load(Relaxed);
    if bytes <= limit {
        return Ok(());
    }
    let advice = "merge small files, or give the workers more memory";
    let cause = format!("takes the lists of the inputs' files over {} MiB; {advice}", limit >> 20);
    Err(InputError::TooCostly { path: path.into(), cause })
}
