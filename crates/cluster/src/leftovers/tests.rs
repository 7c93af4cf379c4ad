use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use async_trait::async_trait;
use baton_catalog::{Entry, Era};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::task::yield_now;

use baton_catalog::{Change, Condition, Range, Write, transact_on};
use futures::stream::BoxStream;
use std::sync::Arc;

use super::*;
use crate::submissions::PREFIX;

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
    async fn read(&self, ranges: &[Range]) -> Result<Vec<Vec<Entry>>, Unavailable> {
        let found: Vec<_> = self.call(|entries| ranges.iter().map(|range| range.read(entries)).collect()).await?;
        if found.concat().len() > MOST_LISTED { Err(Unavailable("too many for one answer".into())) } else { Ok(found) }
    }

    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        self.call(|entries| transact_on(entries, conditions, writes).is_some()).await
    }

    fn watch(self: Arc<Self>, _: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>> {
        unreachable!("tidying watches nothing")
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

async fn write(catalog: &dyn Catalog, digest: Digest, bytes: &Bytes) -> Result<Option<Revision>, Unavailable> {
    catalog.swap(&format!("{PREFIX}{digest}"), None, bytes.clone()).await
}

async fn read(catalog: &dyn Catalog, digest: Digest) -> Result<Bytes, Unavailable> {
    Ok(catalog.get(&format!("{PREFIX}{digest}")).await?.map(|entry| entry.value).unwrap_or_default())
}

#[tokio::test]
async fn a_removal_of_leftovers_that_dies_at_any_point_takes_nothing_from_a_submission_that_is_accepted_late() {
    let (late, bytes) = (Digest(1), Bytes::from("a submission"));
    for (head_start, calls) in (-20..10).flat_map(|head_start: i32| (0..16).map(move |calls| (head_start, calls))) {
        let (entries, live) = (&Mutex::default(), &Mutex::new(BTreeSet::new()));
        let [sound, dying] = [usize::MAX, calls].map(|calls| Mortal { entries, calls_left: calls.into() });
        write(&sound, late, &bytes).await.unwrap();
        let removal = async {
            let found = dying.revisions(PREFIX).await?;
            wait(head_start).await;
            let read_records = || async {
                let records = live.lock().clone();
                wait(5).await;
                Ok(records)
            };
            remove_unnamed(&dying, Digest(2), found, read_records).await
        };
        // Its record is written, and then a worker with a spare copy looks after it, once.
        let acceptance = async {
            wait(-head_start).await;
            live.lock().insert(late);
            fence(&sound, late).await.unwrap();
            if read(&sound, late).await.unwrap() != bytes {
                write(&sound, late, &bytes).await.unwrap();
            }
        };
        let _ = futures::join!(removal, acceptance);
        assert_eq!(read(&sound, late).await.unwrap(), bytes, "a head start of {head_start}, and {calls} calls");
    }
}
