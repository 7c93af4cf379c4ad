//! What a local store says that it has, after its disk has failed.

use std::{fs, path::Path};

use baton_host::Host;
use baton_protocol::{
    Digest,
    checkpoint::{FileName, RunKey},
};
use baton_store::{Holding, LocalStore, Reply, Request, path_of};

fn run() -> RunKey {
    RunKey { id: "run".into(), generation: 1 }
}

async fn store_with_two_files(dir: &Path) -> (LocalStore, Vec<FileName>) {
    let (host, _) = Host::real(dir, baton_host::listen("127.0.0.1:0").await.unwrap(), 1, None).unwrap();
    let (store, mut names) = (LocalStore::new(host, "machine".into(), 1 << 30), Vec::new());
    for contents in ["one", "two"] {
        names.push(FileName { group: 0, epoch: 1, version: 1, digest: Digest::of(contents.as_bytes()) });
        assert!(matches!(
            store.handle(Request::Put(run(), names[names.len() - 1], contents.into())).await,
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
        let lacks = || ask(&store, Request::Lacks(run(), names.clone()));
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
    assert!(ask(&store, Request::Verify(run(), names.clone())).await.lacking.contains(&names[1]));
    assert_eq!(ask(&store, Request::Lacks(run(), names.clone())).await.lacking, [names[1]]);
}
