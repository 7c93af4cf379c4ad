//! A linearizable catalog, whose answers get lost and whose writes land late.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use baton_catalog::{Catalog, Change, Condition, Entry, Era, Range, Revision, Unavailable, Write, transact_on};
use baton_cluster::CatalogState;
use futures::{
    StreamExt,
    stream::{self, BoxStream},
};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{CATALOG, MachineId, Moment, NodeId, Owner, Process, World};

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
    /// Whether it has been asked that, which is the last step before a run is created.
    pub has_told_its_size: bool,
    /// The keys that have been written since it last started.
    pub written_since_restart: BTreeSet<String>,
    restarts: u64,
    /// Wakes the watches.
    changed: Arc<Notify>,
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
        self.written_since_restart.clear();
        self.changed.notify_waiters();
    }

    /// Its entry about itself, once it has been closed since it started.
    pub fn state(&self) -> Option<CatalogState> {
        let state =
            CatalogState::decode(&self.entries.get(CatalogState::KEY)?.value).expect("the entry holds the state");
        (state.incarnation == self.restarts + 1).then_some(state)
    }

    /// Whether it has confirmed a batch since then.
    pub fn is_answering(&self) -> bool {
        self.state().is_some_and(|state| state.control.confirmed().is_some())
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
            let is_in_reach = move |world: &World| world.is_catalog_in_reach(machine);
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
                return Ok(answer);
            }
            Ok(_) => sleep(self.world.chance.pick(&[Duration::from_millis(1), TIMEOUT / 10, TIMEOUT])).await,
            Err(_) => {}
        }
        Err(Unavailable::NoQuorum("no answer".into()))
    }

    /// Waits until the range differs from what a watch has `seen`, in the incarnation that it has seen. Changes that come
    /// meanwhile are merged. An outage is noticed only after some time.
    async fn next_changes(
        &self,
        range: &Range,
        seen: &mut Option<(u64, Vec<Entry>)>,
    ) -> Result<Vec<Change>, Unavailable> {
        let (range, changed) = (range.clone(), self.world.catalog.lock().changed.clone());
        let look = move |world: &World| {
            let catalog = world.catalog.lock();
            (catalog.restarts, range.read(&catalog.entries))
        };
        while seen.as_ref() == Some(&look(&self.world)) {
            let is_silent = timeout(TIMEOUT, changed.notified()).await.is_err();
            if is_silent && !self.world.is_catalog_in_reach(self.machine) {
                return Err(Unavailable::NoQuorum("no answer".into()));
            }
        }
        let (restarts, now) = self.call(look).await?;
        let (began_in, before) = seen.replace((restarts, now.clone())).unwrap_or((restarts, Vec::new()));
        if restarts != began_in {
            return Err(Unavailable::Other("the catalog has restarted".into()));
        }
        let removed = before.iter().filter(|old| now.iter().all(|new| new.key != old.key));
        let put = now.iter().filter(|new| !before.contains(new)).cloned().map(Change::Put);
        Ok(removed.map(|old| Change::Removed(old.key.clone())).chain(put).collect())
    }
}

impl World {
    fn is_catalog_in_reach(&self, machine: MachineId) -> bool {
        self.catalog.lock().health != CatalogHealth::Down && self.wires.lock().is_open(machine, CATALOG)
    }
}

#[async_trait]
impl Catalog for Process {
    async fn read(&self, ranges: &[Range]) -> Result<Vec<Vec<Entry>>, Unavailable> {
        if ranges.contains(&Range::prefix("workers/")) {
            *self.world.catalog.lock().member_reads.entry(self.id.node).or_default() += 1;
        }
        let ranges = ranges.to_vec();
        self.call(move |world| ranges.iter().map(|range| range.read(&world.catalog.lock().entries)).collect()).await
    }

    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        let (conditions, writes, node) = (conditions.to_vec(), writes.to_vec(), self.id.node);
        for Entry { key, value, .. } in writes.iter().filter_map(Write::entry) {
            assert!(value.len() <= MAX_VALUE_BYTES, "the value of {key} is too large for the catalog");
        }
        if writes.iter().any(|write| write.entry().is_some()) {
            self.world.mark(Moment::Proposed, node);
        }
        let transact = move |world: &World| {
            let changes = transact_on(&mut world.catalog.lock().entries, &conditions, &writes);
            for (change, old) in changes.iter().flatten() {
                if let Change::Put(entry) = change {
                    world.catalog.lock().written_since_restart.insert(entry.key.clone());
                    world.report(world.auditor.lock().catalog_written(world, node, old.as_ref(), entry));
                }
            }
            world.catalog.lock().changed.notify_waiters();
            changes.is_some()
        };
        self.call(transact).await
    }

    fn watch(self: Arc<Self>, range: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>> {
        let next = |(this, range, mut seen): (Arc<Self>, Range, _)| async move {
            Ok(Some((this.next_changes(&range, &mut seen).await?, (this, range, seen))))
        };
        stream::try_unfold((self, range, None), next).boxed()
    }

    fn new_revision(&self) -> Revision {
        self.world.chance.bits()
    }

    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        self.world.catalog.lock().has_told_its_size = true;
        self.call(|_| 0).await
    }

    fn era(&self) -> Era {
        *self.era.lock()
    }
}
