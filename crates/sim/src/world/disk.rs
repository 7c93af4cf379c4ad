//! Disks that keep only what was fsynced, and not always that.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use baton_host::{Disk, Spilled, stalled};
use bytes::Bytes;
use tokio::time::sleep;

use super::{Chance, MachineId, Moment, NodeId, Owner, Process, World};

/// Contents by path.
pub type Files = BTreeMap<String, Bytes>;

/// One node's folder.
#[derive(Default)]
pub struct Drive {
    pub machine: MachineId,
    pub health: DriveHealth,
    /// What a reader sees.
    files: Files,
    /// The files that a power cut would leave as they are.
    fsynced: BTreeSet<String>,
    /// What a file held before a write or a removal that a power cut may still undo.
    before: Files,
    /// Files that were fsynced, and that a fault then destroyed. No worker is to blame for these.
    destroyed: BTreeSet<String>,
    /// Files whose fsync has failed. As on Linux, they can still be read, and a second fsync writes nothing.
    unwritten: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DriveHealth {
    #[default]
    Sound,
    /// Writes fail.
    Full,
    /// Each call takes up to so many milliseconds more.
    Slow(u64),
    /// One call in three fails.
    Flaky,
    /// The first fsync after each write fails.
    LosingWrites,
    /// Every call fails.
    Dead,
    /// No call returns, until the disk has another health.
    Stalled,
}

impl Drive {
    pub fn new(machine: MachineId) -> Self {
        Self { machine, ..Self::default() }
    }

    pub fn files(&self) -> &Files {
        &self.files
    }

    /// A file's contents, if they would survive a power cut.
    pub fn durable(&self, path: &str) -> Option<&Bytes> {
        self.files.get(path).filter(|_| self.fsynced.contains(path))
    }

    /// Whether a fault has destroyed a durable file here.
    pub fn has_destroyed(&self, path: &str) -> bool {
        self.destroyed.contains(path)
    }

    /// Each change that was not fsynced is kept, undone or torn.
    pub fn cut_power(&mut self, chance: &Chance) {
        self.unwritten.clear();
        let unsynced = self.files.keys().chain(self.before.keys()).filter(|path| !self.fsynced.contains(*path));
        for path in unsynced.cloned().collect::<BTreeSet<_>>() {
            let (before, now) = (self.before.remove(&path), self.files.remove(&path));
            let left = match chance.below(4) {
                0 => now,
                1 => now.map(|contents| spoil(&contents, chance)),
                _ => before,
            };
            if let Some(contents) = left {
                self.fsynced.insert(path.clone());
                self.files.insert(path, contents);
            }
        }
    }

    /// Swaps the disk for one that holds `files`.
    pub fn replace(&mut self, files: Files) {
        self.destroyed.append(&mut self.fsynced);
        (self.fsynced, self.before) = (files.keys().cloned().collect(), Files::new());
        (self.files, self.unwritten) = (files, BTreeSet::new());
    }

    /// Spoils one file in `one_in`.
    pub fn damage(&mut self, one_in: usize, chance: &Chance) {
        for (path, contents) in self.files.iter_mut().filter(|_| chance.one_in(one_in)) {
            *contents = spoil(contents, chance);
            self.destroyed.insert(path.clone());
        }
    }

    /// Takes the disk away for good, with its owner's consent.
    pub fn retire(&mut self) {
        *self = Self { destroyed: std::mem::take(&mut self.destroyed), ..Self::new(self.machine) };
    }

    fn change(&mut self, path: &str, contents: Option<Bytes>) {
        self.unwritten.remove(path);
        let old = match contents {
            Some(contents) => self.files.insert(path.into(), contents),
            None => self.files.remove(path),
        };
        if let Some(old) = old.filter(|_| self.fsynced.remove(path)) {
            self.before.insert(path.into(), old);
        }
    }
}

fn io_error() -> io::Error {
    io::Error::other("input/output error")
}

fn spoil(contents: &[u8], chance: &Chance) -> Bytes {
    let mut spoiled = contents.to_vec();
    let position = chance.below(spoiled.len().max(1));
    match (chance.below(3), spoiled.get_mut(position)) {
        (0, Some(byte)) => *byte ^= 1 << chance.below(8),
        (1, _) => spoiled[position..].fill(0),
        _ => spoiled.truncate(position),
    }
    spoiled.into()
}

impl Process {
    /// Like a real one, a call takes effect some time after it is made, even if its caller has stopped waiting.
    async fn on_drive<T: Send + 'static>(
        &self,
        path: &str,
        call: impl FnOnce(&World, &str) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (world, node, path) = (self.world.clone(), self.id.node, path.to_owned());
        let health = world.drives.lock()[node].health;
        let result = self.world.start(Owner::Process(self.id), async move {
            world.dawdle(world.pace.disk + if let DriveHealth::Slow(more) = health { more } else { 0 }).await;
            while world.drives.lock()[node].health == DriveHealth::Stalled {
                sleep(Duration::from_secs(1)).await;
            }
            if health == DriveHealth::Dead || (health == DriveHealth::Flaky && world.chance.one_in(3)) {
                return Err(io_error());
            }
            call(&world, &path)
        });
        result.await.unwrap_or_else(|| Err(ErrorKind::Interrupted.into()))
    }
}

struct SetAside(Bytes, Arc<World>, NodeId);

impl Spilled for SetAside {
    fn read_into(&self, _: Vec<u8>) -> io::Result<Bytes> {
        if self.1.drives.lock()[self.2].health == DriveHealth::Stalled { Err(stalled()) } else { Ok(self.0.clone()) }
    }
}

#[async_trait]
impl Disk for Process {
    // Nothing can block here, so on a stalled disk it is as if the deadline had passed.
    fn spill(&self, contents: Bytes) -> io::Result<Box<dyn Spilled>> {
        match self.world.drives.lock()[self.id.node].health {
            DriveHealth::Full => Err(ErrorKind::StorageFull.into()),
            DriveHealth::Stalled => Err(stalled()),
            _ => Ok(Box::new(SetAside(contents, self.world.clone(), self.id.node))),
        }
    }

    async fn write(&self, path: &str, contents: Bytes) -> io::Result<()> {
        let node = self.id.node;
        let write = move |world: &World, path: &str| {
            let drive = &mut world.drives.lock()[node];
            if drive.health == DriveHealth::Full {
                return Err(ErrorKind::StorageFull.into());
            }
            tracing::debug!(path, bytes = contents.len(), "written");
            drive.change(path, Some(contents));
            world.mark(Moment::Written, node);
            Ok(())
        };
        self.on_drive(path, write).await
    }

    async fn write_durably(&self, path: &str, contents: Bytes) -> io::Result<()> {
        let node = self.id.node;
        // This is harsher than a real disk: a power cut before the end may also tear the file, unless it was the same.
        let write = move |world: &World, path: &str| {
            let drive = &mut world.drives.lock()[node];
            match drive.health {
                DriveHealth::Full => return Err(ErrorKind::StorageFull.into()),
                DriveHealth::LosingWrites => return Err(io_error()),
                _ => {}
            }
            tracing::debug!(path, bytes = contents.len(), "written");
            if drive.durable(path) != Some(&contents) {
                drive.change(path, Some(contents));
            }
            world.mark(Moment::Written, node);
            Ok(())
        };
        self.on_drive(path, write).await?;
        self.sync(path).await
    }

    async fn sync(&self, path: &str) -> io::Result<()> {
        let node = self.id.node;
        let sync = move |world: &World, path: &str| {
            let drive = &mut world.drives.lock()[node];
            drive.files.get(path).ok_or(ErrorKind::NotFound)?;
            if drive.unwritten.contains(path) {
                return Ok(());
            } else if drive.health == DriveHealth::LosingWrites && !drive.fsynced.contains(path) {
                drive.unwritten.insert(path.into());
                return Err(io_error());
            }
            tracing::debug!(path, "fsynced");
            drive.before.remove(path);
            drive.fsynced.insert(path.into());
            world.mark(Moment::Fsynced, node);
            Ok(())
        };
        self.on_drive(path, sync).await
    }

    async fn probe(&self) {
        let _ = self.on_drive("", |_, _| Ok(())).await;
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        let node = self.id.node;
        let read = move |world: &World, path: &str| {
            world.drives.lock()[node].files.get(path).cloned().ok_or(ErrorKind::NotFound.into())
        };
        self.on_drive(path, read).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        let node = self.id.node;
        let remove = move |world: &World, path: &str| {
            tracing::debug!(path, "removed");
            world.drives.lock()[node].change(path, None);
            world.report(world.auditor.lock().file_removed(world, path));
            Ok(())
        };
        self.on_drive(path, remove).await
    }

    async fn sync_removals(&self) -> io::Result<()> {
        let node = self.id.node;
        let sync = move |world: &World, _: &str| {
            let Drive { files, before, .. } = &mut world.drives.lock()[node];
            before.retain(|path, _| files.contains_key(path));
            Ok(())
        };
        self.on_drive("", sync).await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let node = self.id.node;
        let list = move |world: &World, prefix: &str| {
            Ok(world.drives.lock()[node].files.keys().filter(|path| path.starts_with(prefix)).cloned().collect())
        };
        self.on_drive(&format!("{}/", folder.trim_end_matches('/')), list).await
    }
}
