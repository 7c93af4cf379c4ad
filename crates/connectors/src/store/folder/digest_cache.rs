//! Spares a warm run from reading a large input only to learn that it has not changed.
//!
//! This is the one place that trusts a file system: a file whose stamp is the same is taken to have the same contents.
//! If that is ever wrong, a new run is pinned to the old contents. Readers still accept no other bytes.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;

use crate::{File, file::Revision};

/// A worker holds the digests of its own part of each input only, so this is enough for hundreds of large inputs.
const MAX_BYTES: usize = 16 << 20;
/// What an entry takes besides its path and its digests.
const ENTRY_BYTES: usize = 256;
/// Kernels stamp files by a clock that ticks at least this often.
const TICK: Duration = Duration::from_millis(20);
/// The same for file systems that keep whole seconds, or even ones.
const COARSE_TICK: Duration = Duration::from_millis(2100);

/// The digests that a worker has made lately.
#[derive(Default)]
pub struct DigestCache(Mutex<Entries>);

#[derive(Default)]
struct Entries {
    /// By data root and path.
    files: BTreeMap<(String, String), Entry>,
    bytes: usize,
}

struct Entry {
    listed: Revision,
    pinned: Revision,
}

impl DigestCache {
    /// How long to wait between listing these files and reading them, if their digests are to be kept. A write in the
    /// same tick as the one before it leaves the stamp as it was, so that tick must be over.
    pub fn settling_time(listed: &[File]) -> Duration {
        let is_coarse = |file: &File| matches!(file.revision, Revision::Listed(stamp) if stamp.changed.1 == 0);
        if listed.iter().any(is_coarse) { COARSE_TICK } else { TICK }
    }

    /// The file pinned, if it had the same stamp when it was last read.
    pub fn get(&self, root: &str, listed: &File, block_bytes: u64) -> Option<File> {
        let entries = self.0.lock();
        let entry = entries.files.get(&(root.into(), listed.path.clone()))?;
        let fits = matches!(&entry.pinned, Revision::Contents(digests) if digests.block_bytes() == block_bytes);
        (fits && entry.listed == listed.revision).then(|| File { revision: entry.pinned.clone(), ..listed.clone() })
    }

    /// Keeps what [`crate::digest`] has made of a file. A cache that is full starts afresh.
    pub fn insert(&self, root: &str, listed: &File, pinned: &File) {
        let Revision::Contents(digests) = &pinned.revision else { return };
        let bytes = ENTRY_BYTES + root.len() + listed.path.len() + digests.as_bytes().len();
        let mut entries = self.0.lock();
        if entries.bytes + bytes > MAX_BYTES {
            *entries = Entries::default();
        }
        entries.bytes += bytes;
        let entry = Entry { listed: listed.revision.clone(), pinned: pinned.revision.clone() };
        entries.files.insert((root.into(), listed.path.clone()), entry);
    }

    /// Drops what is kept of a file that has turned out not to match its digests.
    pub fn forget(&self, root: &str, path: &str) {
        self.0.lock().files.remove(&(root.into(), path.into()));
    }
}
