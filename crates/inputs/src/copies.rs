//! A run's own copy of a fixed input, which lets the input's owner change or remove the original.
//!
//! The input's files are laid end to end and cut into chunks. Those and their index are
//! [irreplaceable](FileName::irreplaceable) files of the run, so they are repaired, drained and deleted like its checkpoint.
//! A worker turns to the copy only once the original has failed to give the pinned bytes.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, OnceLock, mpsc},
    time::Duration,
};

use baton_connectors::{File, InputCopy, InputError};
use baton_host::Host;
use baton_protocol::{
    Digest, Version,
    checkpoint::{FileName, RunKey},
    stored::{self, Stored},
};
use baton_store::Store;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::DataRoot;

/// Stored copies depend on it.
const CHUNK_BYTES: u64 = 1 << 20;
/// One job on a compute thread reads so much, while the last job's chunks are sent.
const JOB_BYTES: u64 = 4 * CHUNK_BYTES;
const JOBS_AT_ONCE: usize = 2;
/// All the copies that one worker is making hold no more than this.
pub(crate) const COPYING_BYTES: usize = 4 * JOB_BYTES as usize;
/// A large row group is read a page at a time, at one place for each column.
const CHUNKS_PER_READER: usize = 16;
/// A compute thread waits no longer for a chunk.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
struct Index {
    /// Where each file begins, by its path.
    offsets: BTreeMap<String, u64>,
    chunks: Vec<Digest>,
}

impl Stored for Index {
    type Format8 = stored::Never;
}

/// Gives the `run` a durable copy of these pinned `files`, and returns its name. A file that was `captured` is given.
/// See [`FileName::kept_until`].
pub async fn make_copy(
    root: DataRoot<'_>,
    store: &Store,
    (run, kept_until): (&RunKey, Version),
    files: &[File],
    captured: Option<Bytes>,
) -> Result<Digest, InputError> {
    // The number of replicas goes by the number of machines.
    root.inputs.fleet.refresh().await.map_err(|error| InputError::unsettled(root.name, error))?;
    let (mut offsets, mut jobs, mut offset) = (BTreeMap::new(), Vec::<Vec<(File, Range<u64>)>>::new(), 0);
    for file in files {
        offsets.insert(file.path.clone(), offset);
        let mut start = 0;
        while start < file.bytes {
            let length = (file.bytes - start).min(JOB_BYTES - offset % JOB_BYTES);
            jobs.resize_with((offset / JOB_BYTES) as usize + 1, Vec::new);
            jobs[(offset / JOB_BYTES) as usize].push((file.clone(), start..start + length));
            (start, offset) = (start + length, offset + length);
        }
    }
    let save = async |(digest, contents): (Digest, Bytes)| {
        let saved = store.put(run, FileName::kept_until(kept_until, digest), contents).await;
        saved.map(|()| digest).map_err(|error| InputError::unsettled(root.name, format!("too few workers: {error}")))
    };
    let copy = async |ranges: Vec<(File, Range<u64>)>| {
        let bytes: u64 = ranges.iter().map(|(_, range)| range.end - range.start).sum();
        let _room = root.inputs.copying.acquire_many(bytes as u32).await;
        let given = captured.as_ref().map(|all| all.slice(ranges[0].1.start as usize..ranges[0].1.end as usize));
        let read = move |root: &str| given.map_or_else(|| baton_connectors::read_pinned(root, &ranges), Ok);
        let chunks = root.with(|root| read(root).map(cut)).await?;
        futures::future::try_join_all(Vec::from_iter(chunks.into_iter().map(save))).await
    };
    let copied = stream::iter(Vec::from_iter(jobs.into_iter().map(copy))).buffered(JOBS_AT_ONCE);
    let index = stored::encode(&Index { offsets, chunks: copied.try_concat().await? });
    save((Digest::of(&index), index)).await
}

/// The files that the copy with this `name` consists of.
pub async fn files_of_copy(store: &Store, run: &RunKey, name: FileName) -> Result<Vec<FileName>, baton_store::Missing> {
    let index: Index = store.load(run, &[name]).await?;
    Ok(index.chunks.into_iter().map(|chunk| FileName { digest: chunk, ..name }).chain([name]).collect())
}

fn cut(bytes: Bytes) -> Vec<(Digest, Bytes)> {
    bytes.chunks(CHUNK_BYTES as usize).map(|chunk| (Digest::of(chunk), bytes.slice_ref(chunk))).collect()
}

/// One worker's way to a copy that [`make_copy`] has made.
pub struct SavedCopy {
    host: Host,
    store: Store,
    run: RunKey,
    name: FileName,
    index: OnceLock<Index>,
}

impl SavedCopy {
    /// Nothing is fetched until it is read.
    pub fn new(host: Host, store: Store, run: RunKey, name: FileName) -> Arc<Self> {
        Arc::new(Self { host, store, run, name, index: OnceLock::new() })
    }

    /// For one split. Its reads block, so they belong on a compute thread.
    pub fn reader(self: &Arc<Self>) -> Arc<dyn InputCopy> {
        Arc::new(Reader { copy: self.clone(), recent: Mutex::default() })
    }

    fn index(&self) -> Result<&Index, String> {
        if let Some(index) = self.index.get() {
            return Ok(index);
        }
        let index =
            stored::decode(&self.fetch(self.name.digest)?).map_err(|_| "another release of Baton has made it")?;
        Ok(self.index.get_or_init(|| index))
    }

    fn fetch(&self, digest: Digest) -> Result<Bytes, String> {
        let (store, run, (sender, answer)) = (self.store.clone(), self.run.clone(), mpsc::channel());
        let name = FileName { digest, ..self.name };
        self.host.spawn(async move {
            if let Ok(found) = timeout(FETCH_TIMEOUT, store.get(&run, name)).await {
                let _ = sender.send(found);
            }
        });
        answer.recv().map_err(|_| "no worker has sent it in time")?.map_err(|missing| missing.to_string())
    }
}

struct Reader {
    copy: Arc<SavedCopy>,
    /// The one that was used last is first.
    recent: Mutex<VecDeque<(Digest, Bytes)>>,
}

impl InputCopy for Reader {
    fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes, InputError> {
        let explain = |cause| InputError::unsettled(path, format!("the run's own copy is out of reach: {cause}"));
        self.assemble(path, range).map_err(explain)
    }

    fn is_in_use(&self) -> bool {
        self.copy.index.get().is_some()
    }
}

impl Reader {
    fn assemble(&self, path: &str, range: Range<u64>) -> Result<Bytes, String> {
        const LACKING: &str = "it lacks those bytes";
        let index = self.copy.index()?;
        let first = index.offsets.get(path).ok_or(LACKING)?;
        let (mut offset, end) = (first + range.start, first + range.end);
        let mut bytes = Vec::with_capacity((end - offset) as usize);
        while offset < end {
            let chunk = self.chunk(*index.chunks.get((offset / CHUNK_BYTES) as usize).ok_or(LACKING)?)?;
            let (start, length) = (offset % CHUNK_BYTES, (end - offset).min(CHUNK_BYTES - offset % CHUNK_BYTES));
            bytes.extend_from_slice(chunk.get(start as usize..(start + length) as usize).ok_or(LACKING)?);
            offset += length;
        }
        Ok(bytes.into())
    }

    fn chunk(&self, digest: Digest) -> Result<Bytes, String> {
        let mut recent = self.recent.lock();
        let chunk = match recent.iter().position(|(known, _)| *known == digest).and_then(|at| recent.remove(at)) {
            Some((_, chunk)) => chunk,
            None => self.copy.fetch(digest)?,
        };
        recent.truncate(CHUNKS_PER_READER - 1);
        recent.push_front((digest, chunk.clone()));
        Ok(chunk)
    }
}
