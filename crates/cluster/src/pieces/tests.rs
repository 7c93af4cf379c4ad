use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use baton_catalog::{Era, Revision};
use parking_lot::Mutex;
use tokio::task::yield_now;

use super::*;

/// A catalog in memory, as a caller sees it that dies after so many calls.
struct Mortal<'a> {
    entries: &'a Mutex<BTreeMap<String, Entry>>,
    calls_left: AtomicUsize,
}

impl Mortal<'_> {
    async fn call<T>(&self, work: impl FnOnce(&mut BTreeMap<String, Entry>) -> T) -> Result<T, Unavailable> {
        yield_now().await;
        let is_alive = self.calls_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        is_alive.then(|| work(&mut self.entries.lock())).ok_or_else(|| Unavailable("dead".into()))
    }
}

#[async_trait]
impl Catalog for Mortal<'_> {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable> {
        self.call(|entries| entries.get(key).cloned()).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable> {
        self.call(|entries| entries.values().filter(|it| it.key.starts_with(prefix)).cloned().collect()).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable> {
        static REVISIONS: AtomicU64 = AtomicU64::new(0);
        let revision = REVISIONS.fetch_add(1, Relaxed);
        self.call(|entries| {
            (entries.get(key).map(|it| it.revision) == expected).then(|| {
                entries.insert(key.into(), Entry { key: key.into(), value, revision });
                revision
            })
        })
        .await
    }

    async fn remove(&self, key: &str) -> Result<(), Unavailable> {
        self.call(|entries| drop(entries.remove(key))).await
    }

    async fn remove_at(&self, key: &str, revision: Revision) -> Result<(), Unavailable> {
        self.call(|entries| entries.retain(|_, it| (&*it.key, it.revision) != (key, revision))).await
    }

    fn era(&self) -> Era {
        Era::default()
    }
}

#[tokio::test]
async fn a_removal_that_dies_at_any_point_takes_no_piece_from_a_submission_that_is_being_written() {
    let (old, new, bytes) = (Digest(1), Digest(2), Bytes::from("one piece"));
    for (head_start, calls) in (-10..10).flat_map(|head_start: i32| (0..10).map(move |calls| (head_start, calls))) {
        let entries = &Mutex::default();
        let [sound, dying] = [usize::MAX, calls].map(|calls| Mortal { entries, calls_left: calls.into() });
        let wait = async |turns| {
            for _ in 0..turns {
                yield_now().await;
            }
        };
        write(&sound, old, &bytes).await.unwrap();
        let removal = async {
            wait(-head_start).await;
            remove(&dying, old).await
        };
        let submission = async {
            wait(head_start).await;
            write(&sound, new, &bytes).await
        };
        futures::join!(removal, submission).1.unwrap();
        assert_eq!(read(&sound, new).await.unwrap(), bytes, "a head start of {head_start}, and {calls} calls");
    }
}
