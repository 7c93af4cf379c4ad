//! The cache's files on the worker's disk. Each is one entry, and its name holds the entry's key and its size, so a new
//! process learns what it has from a listing. No file is ever fsynced, and none is believed before it is checked.
//!
//! The name of a file ends with the run that it was written for, and it goes when that run is deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use baton_columns::Batch;
use baton_host::{Host, is_stall};
use baton_protocol::{checkpoint::RunKey, codec, edition::EDITION};
use bytes::Bytes;
use parking_lot::Mutex;

use super::{CacheMetrics, Key, format, of_fingerprint};

const FOLDER: &str = "cache";
/// Cached columns outlive an upgrade. Raise this if a reader now gives other values or errors for a file, within an edition.
const READERS_REVISION: u128 = 1;
/// No file counts as less, which bounds their number.
const LEAST_FILE_BYTES: u64 = 64 << 10;
/// A file is in memory whole while it is written or read, so it may have at most this part of the worker's.
const MEMORY_DIVISOR: u64 = 12;
/// A column serves any workflow, and spares the source. So it outlasts a table by so many ticks of the cache's clock.
const COLUMN_ADVANTAGE: u64 = 256;

/// See the module.
pub(crate) struct Files {
    host: Host,
    pub(super) budget_bytes: u64,
    most_file_bytes: u64,
    index: Mutex<Index>,
    /// Held while another worker's part is gathered for a file.
    pub shelving: tokio::sync::Mutex<()>,
    restored_bytes: AtomicU64,
    damaged_files: AtomicU64,
}

#[derive(Default)]
struct Index {
    by_key: BTreeMap<Key, File>,
    bytes: u64,
    /// The paths of the files that are no longer in the index, until they have been removed.
    garbage: Vec<String>,
}

/// Keeps a file from eviction.
pub(crate) type Hold = Arc<()>;

struct File {
    bytes: u64,
    run: Option<RunKey>,
    /// The file with the least is the first to go.
    worth: u64,
    hold: Hold,
}

impl Index {
    fn unheld(&self) -> impl Iterator<Item = (&Key, &File)> {
        self.by_key.iter().filter(|(_, file)| Arc::strong_count(&file.hold) == 1)
    }
}

impl Files {
    pub fn new(host: &Host, budget_bytes: u64, memory_bytes: u64) -> Self {
        let (index, shelving, restored_bytes, damaged_files) = Default::default();
        let most_file_bytes = (memory_bytes / MEMORY_DIVISOR).min(budget_bytes);
        Self { host: host.clone(), budget_bytes, most_file_bytes, index, shelving, restored_bytes, damaged_files }
    }

    /// The size of the entry's file, if there is one.
    pub fn size(&self, key: Key) -> Option<u64> {
        self.index.lock().by_key.get(&key).map(|file| file.bytes)
    }

    /// The bytes of that file. They have yet to pass [`Self::check`] or [`Self::decode`].
    pub async fn read(&self, key: Key) -> Option<Bytes> {
        let path = self.path(key, self.index.lock().by_key.get(&key)?);
        // A column can be read from its source. A table has been promised, so it is worth a try.
        if key.is_column() && self.host.disk.is_stalled() {
            return None;
        }
        let outcome = self.host.disk.read(&path).await;
        if outcome.as_ref().is_err_and(|error| !is_stall(error)) {
            self.reject(key);
        }
        outcome.ok()
    }

    /// A column's batches in their wire form, if the file is sound. This belongs on a compute thread.
    pub fn check(&self, key: Key, file: &Bytes) -> Option<Vec<Bytes>> {
        let batches = format::check(self.maker(key), key, file);
        if batches.is_none() {
            self.reject(key);
        }
        batches
    }

    /// Likewise a table's batches, decoded.
    pub fn decode(&self, key: Key, file: &Bytes) -> Option<Vec<Batch>> {
        let batches = format::decode(self.maker(key), key, file);
        match &batches {
            None => self.reject(key),
            Some(_) => drop(self.restored_bytes.fetch_add(file.len() as u64, Relaxed)),
        }
        batches
    }

    /// A table's file is promised to the coordinator before it is read, so a damaged one costs an epoch. After one such
    /// file the others are not promised again.
    pub fn forget_tables(&self) {
        let keys = Vec::from_iter(self.index.lock().by_key.keys().copied().filter(|key| !key.is_column()));
        keys.into_iter().for_each(|key| self.forget(key));
    }

    /// The runs that have files.
    pub(super) fn runs(&self) -> BTreeSet<RunKey> {
        let index = self.index.lock();
        BTreeSet::from_iter(index.by_key.values().flat_map(|file| &file.run)).into_iter().cloned().collect()
    }

    pub(super) fn keys_of_run(&self, run: &RunKey) -> Vec<Key> {
        let index = self.index.lock();
        index.unheld().filter(|(_, file)| file.run.as_ref() == Some(run)).map(|(key, _)| *key).collect()
    }

    /// Those that an epoch may count on.
    pub(super) fn keys(&self, fingerprint: u128) -> Vec<(Key, Hold)> {
        if self.host.disk.is_stalled() {
            return Vec::new();
        }
        of_fingerprint(&self.index.lock().by_key, fingerprint).map(|(key, file)| (*key, file.hold.clone())).collect()
    }

    pub(super) fn touch(&self, key: Key, clock: u64) {
        self.index.lock().by_key.entry(key).and_modify(|file| file.worth = worth(key, clock));
    }

    /// Whether an entry of this size should be written.
    pub fn wants(&self, key: Key, bytes: u64) -> bool {
        key.is_lasting() && bytes <= self.most_file_bytes && !self.index.lock().by_key.contains_key(&key)
    }

    pub(super) fn bytes(&self) -> u64 {
        self.index.lock().bytes
    }

    pub(super) fn metrics(&self) -> CacheMetrics {
        let (restored_bytes, damaged_files) = (self.restored_bytes.load(Relaxed), self.damaged_files.load(Relaxed));
        CacheMetrics { disk_bytes: self.bytes(), restored_bytes, damaged_files, ..CacheMetrics::default() }
    }

    /// Finds the files that earlier processes have left. Those of another [maker](Self::maker) are garbage.
    pub(super) async fn list(&self) -> io::Result<()> {
        for path in self.host.disk.list(FOLDER).await? {
            match parse(&path).filter(|(key, file)| self.path(*key, file) == path) {
                Some((key, file)) => self.add(key, file),
                None => self.index.lock().garbage.push(path),
            }
        }
        Ok(())
    }

    /// `encode` is given the file's maker.
    pub(super) async fn write(
        &self,
        key: Key,
        run: Option<RunKey>,
        encode: impl FnOnce(u128) -> Bytes + Send + 'static,
        clock: u64,
    ) -> io::Result<()> {
        let maker = self.maker(key);
        let contents = self.host.compute_when_idle(move || encode(maker)).await;
        let file = File { bytes: contents.len() as u64, run, worth: worth(key, clock), hold: Hold::default() };
        self.host.disk.write_when_idle(&self.path(key, &file), contents).await?;
        self.add(key, file);
        Ok(())
    }

    /// Gives up files of so many bytes, the least worth first. If the room is for a `newcomer`, which has its last use
    /// beside it, none goes unless enough are worth less than that. Gives whether the room has been found.
    pub(super) fn evict(&self, bytes: u64, newcomer: Option<(Key, u64)>) -> bool {
        if bytes == 0 {
            return true;
        }
        let limit = newcomer.map_or(u64::MAX, |(key, clock)| worth(key, clock));
        let mut files = Vec::from_iter(self.index.lock().unheld().map(|(key, file)| (file.worth, *key, file.bytes)));
        files.retain(|&(worth, ..)| worth < limit);
        files.sort_unstable();
        let mut freed_bytes = 0;
        files.retain(|&(.., file_bytes)| {
            let goes = freed_bytes < bytes;
            freed_bytes += file_bytes.max(LEAST_FILE_BYTES);
            goes
        });
        if freed_bytes >= bytes || newcomer.is_none() {
            files.into_iter().for_each(|(_, key, _)| self.forget(key));
        }
        freed_bytes >= bytes
    }

    /// A file that cannot be removed is found again by the next process.
    pub(super) async fn remove_garbage(&self) {
        let garbage = std::mem::take(&mut self.index.lock().garbage);
        for path in garbage {
            let _ = self.host.disk.remove(&path).await;
        }
    }

    fn add(&self, key: Key, file: File) {
        self.forget(key);
        let (mut index, path) = (self.index.lock(), self.path(key, &file));
        index.garbage.retain(|garbage| *garbage != path);
        index.bytes += file.bytes.max(LEAST_FILE_BYTES);
        index.by_key.insert(key, file);
    }

    fn reject(&self, key: Key) {
        self.damaged_files.fetch_add(1, Relaxed);
        self.forget(key);
    }

    pub(super) fn forget(&self, key: Key) {
        let mut index = self.index.lock();
        if let Some(file) = index.by_key.remove(&key) {
            index.bytes -= file.bytes.max(LEAST_FILE_BYTES);
            index.garbage.push(self.path(key, &file));
        }
    }

    /// A table is named by its plan, whose form is the build's. A column depends only on what its reader makes of a file.
    fn maker(&self, key: Key) -> u128 {
        if key.is_column() { u128::from(EDITION) << 32 | READERS_REVISION } else { self.host.runtime.build_id() }
    }

    fn path(&self, key: Key, File { bytes, run, .. }: &File) -> String {
        let (maker, kind) = (self.maker(key), if key.is_column() { "columns" } else { "tables" });
        let run = run.as_ref().map_or(String::new(), |run| format!("+{}@{}", run.id, run.generation));
        // In hexadecimal it would leave no room for the longest id.
        let key = BASE64_URL_SAFE_NO_PAD.encode(codec::encode(&key));
        format!("{FOLDER}/{maker:032x}/{kind}/{key}.{bytes}{run}")
    }
}

fn worth(key: Key, clock: u64) -> u64 {
    clock + if key.is_column() { COLUMN_ADVANTAGE } else { 0 }
}

fn parse(path: &str) -> Option<(Key, File)> {
    let (key, rest) = path.rsplit_once('/')?.1.split_once('.')?;
    let (bytes, run) = rest.split_once('+').map_or((rest, None), |(bytes, run)| (bytes, run.split_once('@')));
    let run = run.and_then(|(id, generation)| Some(RunKey { id: id.into(), generation: generation.parse().ok()? }));
    let key = codec::decode(&BASE64_URL_SAFE_NO_PAD.decode(key).ok()?).ok()?;
    Some((key, File { bytes: bytes.parse::<u32>().ok()?.into(), run, worth: worth(key, 0), hold: Hold::default() }))
}

#[tokio::test]
async fn a_file_that_an_epoch_counts_on_is_not_evicted_before_it_is_read() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (host, _) = Host::real(dir.path(), listener, 1, None).unwrap();
    let files = Files::new(&host, 1 << 30, 1 << 30);
    let key = |fingerprint| Key { fingerprint, extent: super::Extent::Whole };
    for number in 1..=3 {
        files.add(key(number.into()), File { bytes: 1, run: None, worth: number, hold: Hold::default() });
    }
    let kept = || [1, 2, 3].map(|number| files.size(key(number)).is_some());
    let promised = files.keys(1);
    assert!(files.evict(1, Some((key(4), 4))));
    assert_eq!(kept(), [true, false, true]);
    files.evict(u64::MAX, None);
    assert_eq!(kept(), [true, false, false]);
    drop(promised);
    files.evict(1, None);
    assert_eq!(kept(), [false; 3]);
}
