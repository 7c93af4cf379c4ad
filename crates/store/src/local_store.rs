//! The files on one worker's disk.
//!
//! The disk may be old, empty or damaged. So a file is checked against the digest in its name whenever it is read,
//! and the local store claims to have only what it has checked and fsynced since the worker started.

use std::{
    collections::BTreeMap,
    io,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use baton_host::Host;
use baton_protocol::{
    Digest,
    checkpoint::{FileName, RunKey, is_valid_id},
};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::turns::Turns;

/// The number changes with the format of the files, so that a worker never reads another format's.
const FOLDER: &str = "checkpoints-4";
/// A disk that is this far behind refuses more, and the writer turns to another machine.
const MAX_WRITING_BYTES: usize = 256 << 20;

/// What one worker asks of another's local store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Write and fsync this file.
    Put(RunKey, FileName, Bytes),
    /// Send this file.
    Get(RunKey, FileName),
    /// Say which of these files are not there.
    Lacks(RunKey, Vec<FileName>),
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The file is fsynced, on the machine with this label.
    Fsynced(String),
    /// The file.
    Contents(Bytes),
    /// The files that are not there.
    Lacking(Vec<FileName>),
    /// The file could not be written or read.
    Failed(String),
}

/// See the module.
pub struct LocalStore {
    host: Host,
    machine: String,
    /// For each file, whether it is known to be whole and fsynced.
    files: Mutex<BTreeMap<RunKey, BTreeMap<FileName, bool>>>,
    writing_bytes: Semaphore,
    turns: Turns,
    has_discovered: AtomicBool,
}

impl LocalStore {
    /// An empty local store, until [`LocalStore::discover`] is called.
    pub fn new(host: Host, machine: String) -> Self {
        Self {
            host,
            machine,
            files: Mutex::default(),
            writing_bytes: Semaphore::new(MAX_WRITING_BYTES),
            turns: Turns::default(),
            has_discovered: false.into(),
        }
    }

    /// Takes stock of the disk: what is no longer there is forgotten, and what is new has yet to be checked.
    pub async fn discover(&self) -> io::Result<()> {
        let before = self.inventory();
        let paths = self.host.disk.list(FOLDER).await?;
        let mut files = self.files.lock();
        for (run, name) in paths.iter().filter_map(|path| parse_path(path)) {
            files.entry(run).or_default().entry(name).or_insert(false);
        }
        drop(files);
        self.has_discovered.store(true, SeqCst);
        for (run, names) in before {
            let gone = names.iter().filter(|name| paths.binary_search(&path_of(&run, name)).is_err());
            gone.for_each(|name| self.forget(&run, name));
        }
        Ok(())
    }

    /// The files that are here, by run.
    pub fn inventory(&self) -> Vec<(RunKey, Vec<FileName>)> {
        self.files.lock().iter().map(|(run, files)| (run.clone(), files.keys().copied().collect())).collect()
    }

    /// Whether there is certainly no file here, and none being written.
    pub fn is_empty(&self) -> bool {
        let is_writing = self.writing_bytes.available_permits() < MAX_WRITING_BYTES;
        self.has_discovered.load(SeqCst) && !is_writing && self.files.lock().is_empty()
    }

    /// Answers a peer.
    pub async fn handle(&self, request: Request) -> Reply {
        match request {
            Request::Put(run, name, contents) => match self.put(run, name, contents).await {
                Ok(()) => Reply::Fsynced(self.machine.clone()),
                Err(error) => Reply::Failed(error.to_string()),
            },
            Request::Get(run, name) => match self.try_get(&run, &name).await {
                Ok(Some(contents)) => Reply::Contents(contents),
                Ok(None) => Reply::Lacking(vec![name]),
                Err(error) => Reply::Failed(error.to_string()),
            },
            Request::Lacks(run, names) => {
                let mut lacking = Vec::new();
                for name in names {
                    if !self.has(&run, &name).await {
                        lacking.push(name);
                    }
                }
                Reply::Lacking(lacking)
            }
        }
    }

    /// A file's contents. A damaged file is removed, so that its other replicas find it lacking.
    pub async fn get(&self, run: &RunKey, name: &FileName) -> Option<Bytes> {
        self.try_get(run, name).await.ok()?
    }

    /// Whether the file is believed to be here. The disk is not asked.
    pub fn lists(&self, run: &RunKey, name: &FileName) -> bool {
        self.files.lock().get(run).is_some_and(|files| files.contains_key(name))
    }

    async fn try_get(&self, run: &RunKey, name: &FileName) -> io::Result<Option<Bytes>> {
        if !is_valid_id(&run.id) {
            return Ok(None);
        }
        let _turn = self.turns.take(path_of(run, name)).await;
        self.read(run, name).await
    }

    /// Removes a file.
    pub async fn remove(&self, run: &RunKey, name: &FileName) {
        let _turn = self.turns.take(path_of(run, name)).await;
        self.unlink(run, name).await;
    }

    async fn put(&self, run: RunKey, name: FileName, contents: Bytes) -> io::Result<()> {
        if !is_valid_id(&run.id) || Digest::of(&contents) != name.digest {
            return Err(io::Error::other("the file does not match its name"));
        }
        let bytes = contents.len().min(MAX_WRITING_BYTES) as u32;
        let _room = self.writing_bytes.try_acquire_many(bytes).map_err(|_| io::Error::other("the disk is too slow"))?;
        let _turn = self.turns.take(path_of(&run, &name)).await;
        // Writing over a good copy would leave it open to a power cut until the fsync. One that cannot be read just now
        // may be good, and someone may be counting on it.
        if self.read(&run, &name).await?.is_none() {
            self.host.disk.write(&path_of(&run, &name), contents).await?;
        }
        self.secure(run, name).await
    }

    /// Gives `None` if there is certainly no good copy here.
    async fn read(&self, run: &RunKey, name: &FileName) -> io::Result<Option<Bytes>> {
        match self.host.disk.read(&path_of(run, name)).await {
            Ok(contents) if Digest::of(&contents) == name.digest => Ok(Some(contents)),
            Ok(_) => {
                tracing::warn!(file = path_of(run, name), "a checkpoint file is damaged; it will be copied again");
                self.unlink(run, name).await;
                Ok(None)
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.forget(run, name);
                Ok(None)
            }
            Err(error) => {
                self.doubt(run, name);
                Err(error)
            }
        }
    }

    async fn unlink(&self, run: &RunKey, name: &FileName) {
        self.forget(run, name);
        if let Err(error) = self.host.disk.remove(&path_of(run, name)).await {
            tracing::warn!(file = path_of(run, name), %error, "cannot remove a checkpoint file");
        }
    }

    async fn has(&self, run: &RunKey, name: &FileName) -> bool {
        let known = self.files.lock().get(run).and_then(|files| files.get(name).copied());
        match known {
            Some(false) => self.get(run, name).await.is_some() && self.secure(run.clone(), *name).await.is_ok(),
            known => known.is_some(),
        }
    }

    async fn secure(&self, run: RunKey, name: FileName) -> io::Result<()> {
        self.host.disk.sync(&path_of(&run, &name)).await?;
        self.files.lock().entry(run).or_default().insert(name, true);
        Ok(())
    }

    /// The file stays in the inventory, or a worker that drains would seem to have handed it over.
    fn doubt(&self, run: &RunKey, name: &FileName) {
        if let Some(is_secure) = self.files.lock().get_mut(run).and_then(|files| files.get_mut(name)) {
            *is_secure = false;
        }
    }

    fn forget(&self, run: &RunKey, name: &FileName) {
        let mut files = self.files.lock();
        if files.get_mut(run).is_some_and(|files| files.remove(name).is_some() && files.is_empty()) {
            files.remove(run);
        }
    }
}

/// Where a file is on a worker's disk.
pub fn path_of(run: &RunKey, name: &FileName) -> String {
    format!("{FOLDER}/{}@{}/{name}", run.id, run.generation)
}

/// The reverse of [`path_of`].
pub fn parse_path(path: &str) -> Option<(RunKey, FileName)> {
    let [FOLDER, run, name] = path.split('/').collect::<Vec<_>>()[..] else { return None };
    let (id, generation) = run.split_once('@')?;
    Some((RunKey { id: id.into(), generation: generation.parse().ok()? }, name.parse().ok()?))
}
