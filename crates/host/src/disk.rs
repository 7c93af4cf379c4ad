//! A real folder. Names that begin with a dot are its own: the lock, and files that are still being written.

use std::{
    fs::{self, File, TryLockError},
    io::{self, ErrorKind, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use async_trait::async_trait;
use baton_digest::Digest;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};

use crate::{
    Disk, Space, Spilled, idle,
    naming::Namings,
    pending_name::{self, PendingName},
    reads::Reads,
    reserve::Reserve,
    spill::{self, SpillFiles},
};

const LOCK: &str = ".lock";
const SPILL: &str = ".spill";
const RESERVE: &str = ".reserve";
const INCOMING: &str = ".incoming";

#[derive(Clone)]
pub(crate) struct Folder(Arc<Files>);

struct Files {
    root: PathBuf,
    lock: Mutex<File>,
    /// Held exclusively to remove empty folders, so that none goes just as a file is moving in.
    layout: RwLock<()>,
    writes: AtomicU64,
    namings: Namings,
    /// Those of failed writes, until their notes have been removed.
    failed_names: Mutex<Vec<PendingName>>,
    reads: Reads,
    spill: SpillFiles,
    reserve: Reserve,
}

/// Creates a folder durably, and keeps other processes from claiming it while the returned file is open.
pub fn claim_folder(root: &Path) -> io::Result<File> {
    let root = std::path::absolute(root)?;
    let missing = root.ancestors().take_while(|folder| !folder.exists()).count();
    fs::create_dir_all(&root)?;
    for parent in root.ancestors().skip(1).take(missing) {
        File::open(parent)?.sync_all()?;
    }
    // A folder that is then refused must be left as it was.
    let lock = File::options().create(true).truncate(false).write(true).open(root.join(LOCK))?;
    // A process that has just been killed holds on to its locks while its memory is freed.
    for _ in 0..200 {
        match lock.try_lock() {
            Ok(()) => return Ok(lock),
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(10)),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    let message = format!("{} is in use by another process; give each node a folder of its own", root.display());
    Err(io::Error::new(ErrorKind::ResourceBusy, message))
}

impl Folder {
    pub fn open(root: &Path) -> io::Result<Folder> {
        let lock = Mutex::new(claim_folder(root)?);
        let root = std::path::absolute(root)?;
        let spill = SpillFiles::new(root.join(SPILL));
        let reserve = Reserve::new(root.join(RESERVE));
        let (layout, writes, namings, failed_names, reads) = Default::default();
        let files = Files { root, spill, reserve, lock, layout, writes, namings, failed_names, reads };
        let incoming = files.root.join(INCOMING);
        for name in unless_absent(pending_name::left_in(&incoming, &files.root))?.into_iter().flatten() {
            files.take_back(&name)?;
        }
        unless_absent(fs::remove_dir_all(incoming))?;
        Ok(Folder(Arc::new(files)))
    }

    /// Does `work` on a thread that may block.
    async fn at<T: Send + 'static>(
        &self,
        path: &str,
        work: impl FnOnce(&Files, &Path) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (files, path) = (self.0.clone(), self.locate(path)?);
        tokio::task::spawn_blocking(move || work(&files, &path)).await?
    }

    fn locate(&self, path: &str) -> io::Result<PathBuf> {
        if path.starts_with('/') || path.split('/').any(|part| part.starts_with('.')) {
            return Err(io::Error::new(ErrorKind::InvalidInput, format!("{path:?} is not a path within the folder")));
        }
        Ok(self.0.root.join(path))
    }
}

#[async_trait]
impl Disk for Folder {
    fn is_full(&self) -> bool {
        self.0.reserve.is_reached()
    }

    fn bytes_read(&self, path: &str) -> u64 {
        self.locate(path).map_or(0, |path| self.0.reads.progress(&path))
    }

    fn spill(&self, contents: Bytes) -> io::Result<Box<dyn Spilled>> {
        self.0.spill.write(&contents)
    }

    async fn write(&self, path: &str, contents: Bytes) -> io::Result<()> {
        self.at(path, move |files, path| files.write(path, |temporary| fs::write(temporary, &contents))).await
    }

    async fn write_when_idle(&self, path: &str, contents: Bytes) -> io::Result<()> {
        let (files, path, (sender, receiver)) = (self.0.clone(), self.locate(path)?, tokio::sync::oneshot::channel());
        idle::spawn(move || drop(sender.send(files.write(&path, |temporary| idle::write(temporary, &contents)))));
        receiver.await.map_err(io::Error::other)?
    }

    async fn write_durably(&self, path: &str, contents: Bytes) -> io::Result<()> {
        self.at(path, move |files, path| {
            files.write_durably(path, &contents, |file, bytes| files.reserve.check(file, bytes))
        })
        .await
    }

    async fn write_record(&self, path: &str, contents: Bytes) -> io::Result<()> {
        let write = move |files: &Files, path: &Path| {
            let note = |file: &File, bytes| {
                files.reserve.note(file, bytes);
                Ok(())
            };
            files.reserve.lend_to(|| files.write_durably(path, &contents, note))
        };
        self.at(path, write).await
    }

    async fn probe(&self) {
        let write = |files: &Files, _: &Path| {
            let lock = files.lock.lock().try_clone()?;
            lock.write_all_at(&[0], 0).and_then(|()| lock.sync_data())
        };
        let _ = self.at("", write).await;
    }

    async fn space(&self) -> Option<Space> {
        self.at("", |_, root| spill::space(&File::open(root)?)).await.ok()?
    }

    async fn sync(&self, path: &str) -> io::Result<()> {
        self.at(path, |files, path| {
            files.close_notes()?;
            File::open(path)?.sync_all()?;
            files.namings.begin()?.sync(files.folders_of(path))
        })
        .await
    }

    async fn read(&self, path: &str) -> io::Result<Bytes> {
        self.at(path, |files, path| files.reads.read(path).map(Bytes::from)).await
    }

    async fn digest(&self, path: &str) -> io::Result<(Digest, usize)> {
        self.at(path, |files, path| files.reads.digest(path)).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.at(path, Files::remove).await
    }

    async fn sync_removals(&self) -> io::Result<()> {
        self.at("", |files, root| {
            let (_layout, naming) = (files.layout.read(), files.namings.begin()?);
            for entry in fs::read_dir(root)? {
                let entry = entry?;
                if entry.file_type()?.is_dir() {
                    naming.sync([entry.path()])?;
                }
            }
            naming.sync([root])
        })
        .await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.at(folder, |files, folder| {
            let mut paths = Vec::new();
            files.collect(folder, &mut paths)?;
            paths.sort();
            Ok(paths)
        })
        .await
    }

    async fn children(&self, folder: &str) -> io::Result<Vec<String>> {
        self.at(folder, |_, folder| {
            let mut names = Vec::new();
            for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
                let entry = entry?;
                if unless_absent(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
                    names.extend(entry.file_name().into_string().ok().filter(|name| !name.starts_with('.')));
                }
            }
            Ok(names)
        })
        .await
    }
}

impl Files {
    fn write(&self, path: &Path, fill: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        self.stage(fill, |temporary| self.move_in(temporary, path))
    }

    /// `check` says whether a file may grow by so many bytes.
    fn write_durably(
        &self,
        path: &Path,
        contents: &[u8],
        check: impl Fn(&File, usize) -> io::Result<()>,
    ) -> io::Result<()> {
        let fill = |temporary: &Path| {
            let mut file = File::create(temporary)?;
            check(&file, contents.len())?;
            file.write_all(contents)?;
            // Other writes may have counted on the same room.
            check(&file, 0)?;
            file.sync_all()
        };
        self.stage(fill, |temporary| self.move_in_durably(temporary, path))
    }

    /// Has a temporary file filled, and then moved into its place.
    fn stage(&self, fill: impl Fn(&Path) -> io::Result<()>, place: impl Fn(&Path) -> io::Result<()>) -> io::Result<()> {
        let temporary = self.root.join(INCOMING).join(self.writes.fetch_add(1, Ordering::Relaxed).to_string());
        let attempt = || fill(&temporary).and_then(|()| place(&temporary));
        let outcome = match attempt() {
            Err(error) if error.kind() == ErrorKind::NotFound => self.recreate().and_then(|()| attempt()),
            outcome => outcome,
        };
        outcome.inspect_err(|_| drop(fs::remove_file(&temporary)))
    }

    fn move_in(&self, temporary: &Path, path: &Path) -> io::Result<()> {
        let _layout = self.layout.read();
        match fs::rename(temporary, path) {
            Err(error) if error.kind() == ErrorKind::NotFound && temporary.exists() => {
                fs::create_dir_all(path.parent().unwrap_or(&self.root))?;
                fs::rename(temporary, path)
            }
            outcome => outcome,
        }
    }

    /// A name that the disk has failed to take is taken back, or a later process would find it and believe it.
    fn move_in_durably(&self, temporary: &Path, path: &Path) -> io::Result<()> {
        let naming = self.namings.begin()?;
        self.close_notes()?;
        let name = PendingName::note(temporary, path, &self.root)?;
        let outcome = self.move_in(temporary, path).and_then(|()| naming.sync(self.folders_of(path)));
        outcome.and_then(|()| name.settle(&naming)).inspect_err(|_| {
            let _ = self.take_back(&name);
            self.failed_names.lock().push(name);
            let _ = self.close_notes();
        })
    }

    /// A note that stayed would have the next process take back a later file of that name.
    fn close_notes(&self) -> io::Result<()> {
        let mut names = self.failed_names.lock();
        names.iter().try_for_each(|name| unless_absent(name.close()).map(drop))?;
        names.clear();
        Ok(())
    }

    fn take_back(&self, name: &PendingName) -> io::Result<()> {
        match &name.former {
            Some(former) => unless_absent(fs::rename(former, &name.path)).map(drop),
            None => self.remove(&name.path),
        }
    }

    fn folders_of<'a>(&self, path: &'a Path) -> impl Iterator<Item = &'a Path> {
        path.ancestors().skip(1).take_while(|name| name.starts_with(&self.root))
    }

    /// For the first write, and for the first after somebody has emptied or removed the folder.
    fn recreate(&self) -> io::Result<()> {
        let mut lock = self.lock.lock();
        if !self.root.join(LOCK).exists() {
            *lock = claim_folder(&self.root)?;
        }
        fs::create_dir_all(self.root.join(INCOMING))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        unless_absent(fs::remove_file(path))?;
        let _layout = self.layout.write();
        let mut folders =
            path.ancestors().skip(1).take_while(|&name| name != self.root && name.starts_with(&self.root));
        // The first folder that is not empty ends it.
        let _ = folders.try_for_each(fs::remove_dir);
        Ok(())
    }

    fn collect(&self, folder: &Path, paths: &mut Vec<String>) -> io::Result<()> {
        for entry in unless_absent(fs::read_dir(folder))?.into_iter().flatten() {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(b".") {
                continue;
            }
            let path = entry.path();
            if unless_absent(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
                self.collect(&path, paths)?;
            } else {
                paths.extend(path.strip_prefix(&self.root).ok().and_then(Path::to_str).map(String::from));
            }
        }
        Ok(())
    }
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn folders_come_and_go_with_their_files() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Folder::open(dir.path()).unwrap();
        for path in ["runs/b/2", "runs/a/1", "top", "runs/a/1"] {
            disk.write(path, Bytes::new()).await.unwrap();
            disk.write_durably(path, Bytes::from(path)).await.unwrap();
            disk.sync(path).await.unwrap();
        }
        assert_eq!(fs::read_dir(dir.path().join(INCOMING)).unwrap().count(), 0);
        assert_eq!(disk.list("").await.unwrap(), ["runs/a/1", "runs/b/2", "top"]);
        assert_eq!(disk.read("runs/b/2").await.unwrap(), "runs/b/2");
        for path in ["runs/b/2", "runs/b/2"] {
            disk.remove(path).await.unwrap();
        }
        assert!(!dir.path().join("runs/b").exists());
        assert_eq!(disk.list("runs/").await.unwrap(), ["runs/a/1"]);
        assert!(disk.list("runs/b").await.unwrap().is_empty());
        assert_eq!(disk.sync("runs/b/2").await.unwrap_err().kind(), ErrorKind::NotFound);
        assert_eq!(disk.read("runs/../../x").await.unwrap_err().kind(), ErrorKind::InvalidInput);
    }

    #[tokio::test]
    async fn names_that_were_pending_at_a_death_are_taken_back_unless_the_machine_has_restarted() {
        for has_restarted in [false, true] {
            let dir = tempfile::tempdir().unwrap();
            let disk = Folder::open(dir.path()).unwrap();
            disk.write_durably("a/old", "first".into()).await.unwrap();
            for (number, path) in [("8", "a/old"), ("9", "b/new")] {
                let (temporary, path) = (dir.path().join(INCOMING).join(number), dir.path().join(path));
                fs::write(&temporary, "second").unwrap();
                PendingName::note(&temporary, &path, dir.path()).unwrap();
                disk.0.move_in(&temporary, &path).unwrap();
                let note = temporary.with_extension("note");
                if has_restarted {
                    fs::write(&note, format!("another{}", fs::read_to_string(&note).unwrap())).unwrap();
                }
            }
            drop(disk);
            let disk = Folder::open(dir.path()).unwrap();
            assert_eq!(disk.read("a/old").await.unwrap(), if has_restarted { "second" } else { "first" });
            assert_eq!(dir.path().join("b").exists(), has_restarted);
        }
    }

    #[tokio::test]
    async fn a_folder_has_one_user_even_after_it_was_removed() {
        let dir = tempfile::tempdir().unwrap();
        let root = dir.path().join("worker");
        let disk = Folder::open(&root).unwrap();
        fs::remove_dir_all(&root).unwrap();
        disk.write("a/b", Bytes::new()).await.unwrap();
        assert_eq!(Folder::open(&root).err().unwrap().kind(), ErrorKind::ResourceBusy);

        drop(disk);
        fs::write(root.join(INCOMING).join("7"), "half a file").unwrap();
        assert_eq!(Folder::open(&root).unwrap().list("").await.unwrap(), ["a/b"]);
        assert!(!root.join(INCOMING).exists());
    }
}
