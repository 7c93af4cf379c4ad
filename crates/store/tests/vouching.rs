//! What a local store says that it has, after its disk has failed.

use std::{fs, io, path::Path, sync::Arc, time::Duration};

use async_trait::async_trait;
use baton_host::{Disk, Host, Spilled, watched};
use baton_protocol::{
    Digest,
    checkpoint::{FileName, RunKey},
};
use baton_store::{Holding, LocalStore, Reply, Request, path_of};
use bytes::Bytes;
use tokio::{sync::Notify, time::sleep};

fn run() -> RunKey {
    RunKey { id: "run".into(), generation: 1 }
}

async fn store_with_two_files(dir: &Path) -> (LocalStore, Vec<FileName>) {
    let (host, _) = Host::real(dir, baton_host::listen("127.0.0.1:0").await.unwrap(), 1, None).unwrap();
    let (store, mut names) = (LocalStore::new(host, "machine".into(), 1 << 30), Vec::new());
    for contents in ["one", "two"] {
        names.push(FileName { group: 0, epoch: 1, version: 1, digest: Digest::of(contents.as_bytes()) });
        assert!(matches!(
            store.handle(Request::Put { run: run(), name: names[names.len() - 1], contents: contents.into() }).await,
            Reply::Fsynced(_)
        ));
    }
    (store, names)
}

async fn ask(store: &LocalStore, request: Request) -> Holding {
    let Reply::Holding(holding) = store.handle(request).await else { panic!("it has not answered") };
    holding
}

#[tokio::test]
async fn after_one_error_every_file_must_be_read_before_it_counts() {
    for is_listing in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let (store, names) = store_with_two_files(dir.path()).await;
        let lacks = || ask(&store, Request::Lacks { run: run(), names: names.clone() });
        let before = lacks().await;

        // With a file in the place of their folder, every call fails.
        let path = path_of(&run(), &names[0]);
        let (folder, away) = (dir.path().join(path.split('/').next().unwrap()), dir.path().join("away"));
        fs::rename(&folder, &away).and_then(|()| fs::write(&folder, "")).unwrap();
        assert!(if is_listing {
            store.discover().await.is_err()
        } else {
            store.get(&run(), &names[0]).await.is_none()
        });
        let during = lacks().await;
        assert!(before.lacking.is_empty() && during.lacking == names && during.stamp != before.stamp);

        fs::remove_file(&folder).and_then(|()| fs::rename(&away, &folder)).unwrap();
        assert_eq!(lacks().await.lacking, []);
    }
}

#[tokio::test]
async fn damage_that_no_one_has_found_yet_is_found_for_a_handover() {
    let dir = tempfile::tempdir().unwrap();
    let (store, names) = store_with_two_files(dir.path()).await;
    fs::write(dir.path().join(path_of(&run(), &names[1])), "rot").unwrap();
    assert!(ask(&store, Request::Verify { run: run(), names: names.clone() }).await.lacking.contains(&names[1]));
    assert_eq!(ask(&store, Request::Lacks { run: run(), names: names.clone() }).await.lacking, [names[1]]);
}

/// A disk that has nothing, and says so only when it is told to.
#[derive(Default)]
struct LateDisk(Notify);

#[async_trait]
impl Disk for LateDisk {
    async fn read(&self, _: &str) -> io::Result<Bytes> {
        self.0.notified().await;
        Err(io::ErrorKind::NotFound.into())
    }

    async fn write(&self, _: &str, _: Bytes) -> io::Result<()> {
        unreachable!()
    }

    async fn write_durably(&self, _: &str, _: Bytes) -> io::Result<()> {
        unreachable!()
    }

    async fn sync(&self, _: &str) -> io::Result<()> {
        unreachable!()
    }

    async fn remove(&self, _: &str) -> io::Result<()> {
        unreachable!()
    }

    async fn sync_removals(&self) -> io::Result<()> {
        unreachable!()
    }

    async fn list(&self, _: &str) -> io::Result<Vec<String>> {
        unreachable!()
    }

    fn spill(&self, _: Bytes) -> io::Result<Box<dyn Spilled>> {
        unreachable!()
    }
}

#[tokio::test]
async fn a_late_answer_that_a_new_file_is_absent_puts_no_other_in_doubt() {
    let (dir, late) = (tempfile::tempdir().unwrap(), Arc::new(LateDisk::default()));
    let (host, _) = Host::real(dir.path(), baton_host::listen("127.0.0.1:0").await.unwrap(), 1, None).unwrap();
    let disk = watched(late.clone(), host.runtime.clone());
    let store = LocalStore::new(Host { disk: disk.clone(), ..host }, "machine".into(), 1 << 30);
    let before = ask(&store, Request::Lacks { run: run(), names: Vec::new() }).await;

    let name = FileName { group: 0, epoch: 1, version: 1, digest: Digest::of(b"new") };
    assert!(matches!(store.handle(Request::Put { run: run(), name, contents: "new".into() }).await, Reply::Failed(_)));
    late.0.notify_one();
    while disk.is_stalled() {
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(ask(&store, Request::Lacks { run: run(), names: Vec::new() }).await.stamp, before.stamp);
}
