use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use baton_catalog::{Era, Revision};
use parking_lot::Mutex;
use tokio::task::yield_now;

use super::*;
use crate::leftovers;

const MOST_LISTED: usize = 1000;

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
        let found: Vec<_> =
            self.call(|entries| entries.values().filter(|it| it.key.starts_with(prefix)).cloned().collect()).await?;
        if found.len() > MOST_LISTED { Err(Unavailable("too many for one answer".into())) } else { Ok(found) }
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

    async fn remove_if(&self, key: &str, expected: &[(&str, Revision)]) -> Result<(), Unavailable> {
        self.call(|entries| {
            if expected.iter().all(|&(key, revision)| entries.get(key).is_some_and(|it| it.revision == revision)) {
                entries.remove(key);
            }
        })
        .await
    }

    fn era(&self) -> Era {
        Era::default()
    }
}

async fn wait(turns: i32) {
    for _ in 0..turns {
        yield_now().await;
    }
}

#[tokio::test]
async fn a_removal_that_dies_at_any_point_takes_no_piece_from_a_submission_that_is_being_written() {
    let (old, new, bytes) = (Digest(1), Digest(2), Bytes::from("one piece"));
    for (head_start, calls) in (-10..10).flat_map(|head_start: i32| (0..10).map(move |calls| (head_start, calls))) {
        let entries = &Mutex::default();
        let [sound, dying] = [usize::MAX, calls].map(|calls| Mortal { entries, calls_left: calls.into() });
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

#[tokio::test]
async fn a_removal_of_leftovers_that_dies_at_any_point_takes_nothing_from_a_submission_that_is_accepted_late() {
    let (late, bytes) = (Digest(1), Bytes::from("one piece"));
    for (head_start, calls) in (-20..10).flat_map(|head_start: i32| (0..16).map(move |calls| (head_start, calls))) {
        let (entries, live) = (&Mutex::default(), &Mutex::new(BTreeSet::new()));
        let [sound, dying] = [usize::MAX, calls].map(|calls| Mortal { entries, calls_left: calls.into() });
        write(&sound, late, &bytes).await.unwrap();
        let removal = async {
            let found = dying.revisions(LISTS).await?;
            wait(head_start).await;
            let read_records = || async {
                let records = live.lock().clone();
                wait(5).await;
                Ok(records)
            };
            leftovers::remove_unnamed(&dying, Digest(2), found, read_records).await?;
            remove_pieces(&dying, Digest(3), [Digest::of(&bytes)].into()).await
        };
        // Its record is written, and then a worker with a spare copy looks after it, once.
        let acceptance = async {
            wait(-head_start).await;
            live.lock().insert(late);
            leftovers::fence(&sound, late).await.unwrap();
            if read(&sound, late).await.unwrap() != bytes {
                write(&sound, late, &bytes).await.unwrap();
            }
        };
        let _ = futures::join!(removal, acceptance);
        assert_eq!(read(&sound, late).await.unwrap(), bytes, "a head start of {head_start}, and {calls} calls");
    }
}

#[tokio::test]
async fn the_digests_of_blocks_that_were_left_out_take_little_room() {
    let digest = |block: u32| if block.is_multiple_of(20) { Digest::of(&block.to_le_bytes()).0 } else { 0 };
    let bytes = Bytes::from_iter((0..1 << 18).flat_map(|block| digest(block).to_le_bytes()));
    let catalog = Mortal { entries: &Mutex::default(), calls_left: usize::MAX.into() };
    write(&catalog, Digest(1), &bytes).await.unwrap();
    assert_eq!(read(&catalog, Digest(1)).await.unwrap(), bytes);
    assert!(catalog.entries.lock().values().map(|entry| entry.value.len()).sum::<usize>() < bytes.len() / 6);
}

#[tokio::test]
async fn a_run_for_each_of_120_analysts_over_other_columns_of_3_tb_is_within_the_default_limit() {
    const BLOCKS: u64 = 3_000_000_000_000 / (4 << 20);
    const SCALE: u64 = 128;
    let hash = |value: (u64, u64)| Digest::of_value(value).0;
    let catalog = Mortal { entries: &Mutex::default(), calls_left: usize::MAX.into() };
    for run in 0..120 {
        // A row group has 30 columns of one block each, and a run reads about a third of them.
        let digest = |block| if hash((run, block % 30)).is_multiple_of(3) { hash((block, u64::MAX)) } else { 0 };
        let bytes = Bytes::from_iter((0..BLOCKS / SCALE).flat_map(|block| digest(block).to_le_bytes()));
        write(&catalog, Digest::of(&bytes), &bytes).await.unwrap();
    }
    let kept: u64 = catalog.entries.lock().values().map(|entry| entry.value.len() as u64 * SCALE).sum();
    // etcd's pages may be half empty.
    assert!(2 * kept < crate::DEFAULT_CATALOG_BYTES, "they keep {} MiB", kept >> 20);
}

#[tokio::test]
async fn unlisted_pieces_are_removed_though_they_are_too_many_for_one_answer() {
    let catalog = Mortal { entries: &Mutex::default(), calls_left: usize::MAX.into() };
    for number in 0..2 * MOST_LISTED {
        catalog.swap(&piece_key(Digest::of_value(number)), None, Bytes::new()).await.unwrap();
    }
    remove_unlisted(&catalog, Digest(1)).await.unwrap();
    assert!(catalog.entries.lock().is_empty());
}
