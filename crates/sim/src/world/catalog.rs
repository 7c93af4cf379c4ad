//! A linearizable catalog, whose answers get lost and whose writes land late.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use async_trait::async_trait;
use baton_catalog::{Catalog, Entry, Era, Revision, Unavailable};
use baton_protocol::recovery::{Term, TermNumber};
use bytes::Bytes;
use tokio::time::{sleep, timeout};

use super::{CATALOG, Moment, NodeId, Owner, Process, ProcessId, World};

/// How long a client waits for an answer.
const TIMEOUT: Duration = Duration::from_secs(3);
const MAX_VALUE_BYTES: usize = 1 << 20;

/// Everything in the catalog.
pub type Entries = BTreeMap<String, Entry>;

#[derive(Default)]
pub struct Server {
    pub health: CatalogHealth,
    pub entries: Entries,
    /// How often each node has asked for the list of members.
    pub member_reads: BTreeMap<NodeId, u64>,
    /// The processes that have had an answer since it last started.
    pub answered: BTreeSet<ProcessId>,
    restarts: u64,
}

impl Server {
    /// Starts again from an old disk.
    pub fn go_back_to(&mut self, entries: Entries) {
        self.entries = entries;
        self.restart();
    }

    /// Starts again from its disk. Requests that were on their way are lost with their connections.
    pub fn restart(&mut self) {
        self.restarts += 1;
        self.answered.clear();
    }

    /// The term of this incarnation, once its recovery is over.
    pub fn recovered_term(&self) -> Option<TermNumber> {
        let term: Term = serde_json::from_slice(&self.entries.get("term")?.value).expect("the entry holds a term");
        (term.is_recovered && term.incarnation == self.restarts + 1).then_some(term.number)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CatalogHealth {
    #[default]
    Sound,
    /// No quorum. A write that arrives now is lost, or lands some time after the quorum is back.
    Down,
    /// One call in three meets an outage, or loses its answer.
    Flaky,
    /// Each call takes up to so many milliseconds more.
    Slow(u64),
}

impl Process {
    async fn call<T: Send + 'static>(
        &self,
        apply: impl FnOnce(&World) -> T + Send + 'static,
    ) -> Result<T, Unavailable> {
        let (world, machine) = (self.world.clone(), self.machine);
        let restarts = world.catalog.lock().restarts;
        let apply = move |world: &World| {
            let is_connected = world.catalog.lock().restarts == restarts;
            is_connected.then(|| apply(world))
        };
        // The request is on its way, whatever becomes of this process.
        let answer = self.world.start(Owner::Outside, async move {
            world.fly(machine).await;
            let health = world.catalog.lock().health;
            let is_unlucky = || health == CatalogHealth::Flaky && world.chance.one_in(6);
            let is_in_reach = move |world: &World| {
                world.catalog.lock().health != CatalogHealth::Down && world.wires.lock().is_open(machine, CATALOG)
            };
            if is_unlucky() || !is_in_reach(&world) {
                if world.chance.one_in(2) {
                    let late = world.clone();
                    world.spawn(Owner::Outside, async move {
                        late.until(is_in_reach).await;
                        late.dawdle(late.chance.any_scale(8000)).await;
                        late.until(is_in_reach).await;
                        apply(&late);
                    });
                }
                return None;
            }
            let slowness = world.pace.catalog + if let CatalogHealth::Slow(more) = health { more } else { 0 };
            world.dawdle(slowness).await;
            world.until(is_in_reach).await;
            let answer = apply(&world)?;
            world.dawdle(slowness).await;
            (!is_unlucky() && world.wires.lock().is_open(CATALOG, machine)).then_some(answer)
        });
        match timeout(TIMEOUT, answer).await {
            Ok(Some(Some(answer))) => {
                // As with a real catalog, a process learns of a restart only from an answer.
                self.era.lock().note(restarts + 1);
                let mut catalog = self.world.catalog.lock();
                if catalog.restarts == restarts {
                    catalog.answered.insert(self.id);
                }
                return Ok(answer);
            }
            Ok(_) => sleep(self.world.chance.pick(&[Duration::from_millis(1), TIMEOUT / 10, TIMEOUT])).await,
            Err(_) => {}
        }
        Err(Unavailable::no_quorum("no answer".into()))
    }
}

#[async_trait]
impl Catalog for Process {
    async fn get(&self, key: &str) -> Result<Option<Entry>, Unavailable> {
        let key = key.to_owned();
        self.call(move |world| world.catalog.lock().entries.get(&key).cloned()).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Entry>, Unavailable> {
        if prefix == "members/" {
            *self.world.catalog.lock().member_reads.entry(self.id.node).or_default() += 1;
        }
        let prefix = prefix.to_owned();
        let list = move |world: &World| {
            world.catalog.lock().entries.values().filter(|entry| entry.key.starts_with(&prefix)).cloned().collect()
        };
        self.call(list).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Bytes) -> Result<Option<Revision>, Unavailable> {
        assert!(value.len() <= MAX_VALUE_BYTES, "the value of {key} is too large for the catalog");
        let (key, node) = (key.to_owned(), self.id.node);
        self.world.mark(Moment::Proposed, node);
        let swap = move |world: &World| {
            let mut catalog = world.catalog.lock();
            if catalog.entries.get(&key).map(|entry| entry.revision) != expected {
                return None;
            }
            let entry = Entry { key: key.clone(), value, revision: world.chance.bits() };
            let old = catalog.entries.insert(key, entry.clone());
            drop(catalog);
            world.report(world.auditor.lock().catalog_written(world, node, old.as_ref(), &entry));
            Some(entry.revision)
        };
        self.call(swap).await
    }

    async fn remove(&self, key: &str) -> Result<(), Unavailable> {
        let key = key.to_owned();
        self.call(move |world| drop(world.catalog.lock().entries.remove(&key))).await
    }

    async fn remove_if(&self, key: &str, expected: &[(&str, Revision)]) -> Result<(), Unavailable> {
        let key = key.to_owned();
        let expected = Vec::from_iter(expected.iter().map(|&(key, revision)| (key.to_owned(), revision)));
        let remove = move |world: &World| {
            let entries = &mut world.catalog.lock().entries;
            if expected.iter().all(|(key, revision)| entries.get(key).is_some_and(|it| it.revision == *revision)) {
                entries.remove(&key);
            }
        };
        self.call(remove).await
    }

    fn era(&self) -> Era {
        *self.era.lock()
    }
}
