//! Whatever happens to a checkpoint file on a real disk, a reader gets its very bytes or nothing.

use baton_host::Host;
use baton_protocol::{
    Digest,
    checkpoint::{FileName, RunKey},
};
use baton_store::{LocalStore, Reply, Request, path_of};
use bytes::Bytes;
use proptest::{collection::vec, prelude::*, sample::Index};

/// Where bytes are taken out, how many, and what is put in their place.
type Damage = (Index, usize, Vec<u8>);

fn damage() -> impl Strategy<Value = Damage> {
    let flip = (any::<Index>(), Just(1), vec(any::<u8>(), 1));
    let cut = (any::<Index>(), Just(usize::MAX), Just(Vec::new()));
    prop_oneof![flip, cut, (any::<Index>(), 0..600usize, vec(any::<u8>(), 0..600))]
}

#[test]
fn a_damaged_file_is_never_served_and_is_reported_as_lacking() {
    let (runtime, dir) = (tokio::runtime::Runtime::new().unwrap(), tempfile::tempdir().unwrap());
    let _inside = runtime.enter();
    let listener = runtime.block_on(baton_host::listen("127.0.0.1:0")).unwrap();
    let (host, _) = Host::real(dir.path(), listener, 1, None).unwrap();
    let run = RunKey { id: "run".into(), generation: 1 };

    proptest!(ProptestConfig::with_cases(1000), |(contents in vec(any::<u8>(), 1..2000), damage in damage())| {
        let name = FileName { group: 0, epoch: 1, version: 1, digest: Digest::of(&contents) };
        let (mut damaged, (at, taken, put)) = (contents.clone(), damage);
        let at = at.index(contents.len());
        damaged.splice(at..contents.len().min(at.saturating_add(taken)), put);
        let wanted = (damaged == contents).then(|| Bytes::from(contents));

        let (served, reply) = runtime.block_on(async {
            host.disk.write(&path_of(&run, &name), damaged.into()).await.unwrap();
            let local_store = LocalStore::new(host.clone(), "machine".into(), 1 << 30);
            local_store.discover().await.unwrap();
            let answers = (local_store.get(&run, &name).await, local_store.handle(Request::Lacks { run: run.clone(), names: vec![name] }).await);
            local_store.remove(&run, &name).await;
            answers
        });
        prop_assert!(matches!(reply, Reply::Holding(it) if it.lacking.is_empty() == wanted.is_some()), "lacking");
        prop_assert_eq!(served, wanted);
    });
}
