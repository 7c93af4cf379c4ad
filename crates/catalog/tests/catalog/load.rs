//! Writers that race to append to a few lists, and the check of all that they were told.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use baton_catalog::Catalog;
use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::cluster::{Cluster, STUCK};

/// What every list begins with.
pub const HEAD: &[u8] = b"LIST";
const LISTS: usize = 4;
const WRITERS: usize = 6;

/// What the writers were told about one list. Each write appends a token of its own.
#[derive(Default)]
struct History {
    /// The longest value that was read, or whose write was acknowledged.
    known: Vec<u8>,
    acknowledged: usize,
    refused: Vec<[u8; 4]>,
}

impl History {
    fn learn(&mut self, value: &[u8]) {
        assert!(value.starts_with(&self.known) || self.known.starts_with(value), "the list has forked");
        if value.len() > self.known.len() {
            self.known = value.into();
        }
    }
}

#[derive(Default)]
struct Record {
    lists: [Mutex<History>; LISTS],
    tokens: AtomicU32,
    last_write: Mutex<Option<Instant>>,
    longest_wait: Mutex<Duration>,
}

pub struct Load {
    record: Arc<Record>,
    writers: JoinSet<()>,
}

impl Load {
    /// Returns once there is something to lose.
    pub async fn start(cluster: &Cluster) -> Load {
        Self::through((0..WRITERS).map(|_| cluster.client()).collect()).await
    }

    /// The same, with a writer for each of these.
    pub async fn through(clients: Vec<Arc<dyn Catalog>>) -> Load {
        let mut load = Load { record: Arc::default(), writers: JoinSet::new() };
        for catalog in clients {
            let record = load.record.clone();
            load.writers.spawn(async move {
                loop {
                    append(&*catalog, &record, rand::random_range(0..LISTS)).await;
                    sleep(Duration::from_millis(5)).await;
                }
            });
        }
        load.advances().await;
        load
    }

    pub fn acknowledged(&self) -> usize {
        self.record.lists.iter().map(|history| history.lock().acknowledged).sum()
    }

    /// The longest time between two acknowledged writes, since this was last asked.
    pub fn take_longest_wait(&self) -> Duration {
        std::mem::take(&mut self.record.longest_wait.lock())
    }

    /// Waits for more writes than can have been under way, and for long enough that etcd has put some in its database.
    pub async fn advances(&mut self) {
        let target = self.acknowledged() + 10 * WRITERS;
        let waiting = async {
            sleep(Duration::from_millis(300)).await;
            while self.acknowledged() < target {
                assert!(self.writers.try_join_next().is_none(), "a writer has seen a broken promise");
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(STUCK, waiting).await.expect("writes do not go on");
    }

    /// Checks what each of the first `members` nodes holds against the record.
    pub async fn finish(mut self, cluster: &Cluster, members: usize) {
        self.advances().await;
        self.writers.abort_all();
        while let Some(end) = self.writers.join_next().await {
            assert!(end.unwrap_err().is_cancelled(), "a writer has seen a broken promise");
        }
        for member in 0..members {
            cluster.answers(member).await;
            let lists = cluster.client_of(member).list("lists/").await.unwrap();
            assert_eq!(lists.len(), LISTS);
            for (list, history) in lists.iter().zip(&self.record.lists) {
                let (history, tokens) = (history.lock(), list.value.chunks(4).collect::<BTreeSet<_>>());
                assert!(list.value.starts_with(&history.known), "member {member} has lost a write");
                assert_eq!(4 * tokens.len(), list.value.len(), "a write took effect twice");
                assert!(
                    history.refused.iter().all(|token| !tokens.contains(&token[..])),
                    "a refused write took effect"
                );
            }
        }
    }
}

async fn append(catalog: &dyn Catalog, record: &Record, list: usize) {
    let (key, history) = (format!("lists/{list}"), &record.lists[list]);
    let known_before = history.lock().known.len();
    let Ok(entry) = catalog.get(&key).await else { return };
    let value = entry.as_ref().map_or(&[][..], |entry| &entry.value);
    assert!(value.len() >= known_before, "a read went back in time");
    history.lock().learn(value);

    let token = record.tokens.fetch_add(1, Ordering::Relaxed).to_be_bytes();
    let value = [if value.is_empty() { HEAD } else { value }, &token].concat();
    let outcome = catalog.swap(&key, entry.map(|entry| entry.revision), value.clone().into()).await;
    let mut history = history.lock();
    match outcome {
        Ok(Some(_)) => {
            history.learn(&value);
            history.acknowledged += 1;
            let wait = record.last_write.lock().replace(Instant::now()).map(|last| last.elapsed());
            let mut longest = record.longest_wait.lock();
            *longest = wait.unwrap_or_default().max(*longest);
        }
        Ok(None) => history.refused.push(token),
        Err(_) => {}
    }
}
