//! Sorts and saves one version of a sink, by a sample sort in which the number of ranges follows the number of rows.
//!
//! ```text
//! every worker ── its rows if they are few, and else a sample ──► coordinator      `offer`
//! coordinator  ── splitters ──► senders, which are those that kept their rows      `lead`
//! each sender  ── the rows of each range ──► that range's owner                    `ship`
//! each owner   ── the names of the files that it has made durable ──► coordinator  `own`
//! ```
//!
//! A small sink is one range, and its workers have handed over all their rows in the first step. So it costs each of
//! them one message, and they wait for nothing. The coordinator sorts it, and it is saved in the same file as the state.
//!
//! This is not an edge of the plan, because an edge has markers on all of its channels in every version, however small.

mod answer;
mod check;
mod lead;
mod nul;
mod offer;
mod own;
mod ship;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use baton_columns::Kernels;
use baton_host::Shared;
use baton_operators::SinkOrder;
use baton_plan::{Placement, Role, TableId, Target};
use baton_protocol::{
    Rank, Version,
    ledger::most_unfinished,
    ranges::{Sizes, by_machines_in_turn},
};
use tokio::sync::Semaphore;

use super::{Executor, inlet::Rows, topology::Topology};
use crate::{
    memory::SpillBuffer,
    message::{Body, Fault, Offers, Shipment, SinkStep, Sorted, Splitters, Start},
};

/// A range is sorted in memory, and may take this part of what a worker has for tables, for each of its threads.
const RANGE_DIVISOR: u64 = 16;
/// With more room than for so many times [`Sizes::owner_bytes`], larger ranges gain nothing.
const RANGE_FACTOR: u64 = 8;
/// In a worker group of more than so many, the coordinator may be handed more rows than one range has. Otherwise the
/// workers would have to wait for splitters over a few hundred rows.
const MOST_SHARES: usize = 128;

/// The coordinator holds all inline sinks of a version at once. Together they may take so many [`Sizes::owner_bytes`].
const INLINE_FACTOR: u64 = 4;

/// Rows of a sink, at rest on one worker.
pub(super) type Buffers = Vec<Arc<SpillBuffer>>;

/// Shipments that have yet to be put to rest, each with its sender.
type Arrived = VecDeque<(Rank, Shipment<Rows>)>;

/// A version, and the position of a sink in the workflow.
type Key = (Version, usize);

/// What an executor has for all its sinks. The ledger's bound on unfinished versions bounds each map.
pub(super) struct Sinks {
    orders: Vec<SinkOrder>,
    sizes: Sizes,
    /// The order in which workers become owners.
    rota: Vec<Rank>,
    /// A worker that has no more than this of a version hands it to the coordinator, without credit.
    few_bytes: u64,
    /// On the coordinator and on hubs.
    offers: Shared<BTreeMap<Key, Offers>>,
    /// On senders.
    splitters: Shared<BTreeMap<Key, Splitters>>,
    /// On owners. An entry is there for as long as more shipments may come.
    shipments: Shared<BTreeMap<Key, Arrived>>,
    /// On the coordinator.
    reports: Shared<BTreeMap<Key, Reports>>,
    /// The bytes that this worker may yet send before some owner has put them to rest.
    credit: Semaphore,
    /// A sink holds one of these while its rows are out of their buffers, and wait for credit.
    shipping: Semaphore,
    /// A range holds one of these while it is being sorted and stored.
    sorting: Semaphore,
    answering: answer::Answering,
}

/// What owners have told the coordinator of one version.
#[derive(Default)]
struct Reports {
    owners: usize,
    ranges: BTreeMap<usize, Sorted>,
}

/// The sorting of one version of one sink, as one worker takes part in it.
#[derive(Clone)]
pub(super) struct Sort {
    executor: Arc<Executor>,
    version: Version,
    sink: usize,
}

impl Sinks {
    pub fn new(topology: &Topology, start: &Start, threads: usize) -> Self {
        let (plan, workers, owner_bytes) =
            (&topology.plan, start.worker_group.len(), start.tuning.sink_bytes_per_worker);
        let room = plan.sizing.table_bytes / RANGE_DIVISOR / plan.sizing.threads as u64;
        let range_bytes = room.clamp(owner_bytes, owner_bytes.saturating_mul(RANGE_FACTOR));
        let inline_bytes =
            owner_bytes.min(owner_bytes.saturating_mul(INLINE_FACTOR) / plan.graph.sinks.len().max(1) as u64);
        let versions = most_unfinished(plan.graph.in_flight);
        let quiet_room = plan.sizing.quiet_room_bytes(plan.graph.sinks.len().max(1), versions) / workers;
        Self {
            orders: plan.graph.sinks.iter().map(|sink| SinkOrder::new(sink, Kernels::configured())).collect(),
            sizes: Sizes { workers, threads: plan.sizing.threads, inline_bytes, owner_bytes, range_bytes },
            rota: by_machines_in_turn(&start.worker_group),
            few_bytes: (inline_bytes / workers.min(MOST_SHARES) as u64).min(quiet_room as u64),
            answering: answer::Answering::default(),
            offers: Shared::default(),
            splitters: Shared::default(),
            shipments: Shared::default(),
            reports: Shared::default(),
            credit: Semaphore::new(ship::WINDOW_BYTES),
            shipping: Semaphore::new(threads + 1),
            // While one range waits for the disks, the next can have the thread.
            sorting: Semaphore::new(if start.is_tight { 1 } else { threads + 1 }),
        }
    }
}

/// Takes a message from another worker.
pub(super) fn receive(
    executor: &Arc<Executor>,
    from: Rank,
    version: Version,
    sink: usize,
    step: SinkStep,
) -> Result<(), Fault> {
    if sink >= executor.sinks.orders.len() {
        return Err(Fault::garbled("rows came for a sink that does not exist"));
    }
    let sort = Sort { executor: executor.clone(), version, sink };
    match step {
        SinkStep::Offers(offers) => sort.accept_offers(offers),
        SinkStep::Splitters { senders, splitters } => sort.accept_splitters(senders, splitters),
        SinkStep::Shipment(Shipment { pieces, is_last, senders, is_inline, credit }) => {
            let pieces = pieces.into_iter().map(|(range, rows)| (range, Rows::Encoded(rows))).collect();
            sort.accept_shipment(from, Shipment { pieces, is_last, senders, is_inline, credit });
        }
        SinkStep::Credit(bytes) => executor.sinks.credit.add_permits(bytes.min(ship::WINDOW_BYTES)),
        SinkStep::Sorted(ranges) => executor.sinks.reports.update(|all| {
            let reports = all.entry(sort.key()).or_default();
            reports.owners += 1;
            reports.ranges.extend(ranges);
        }),
    }
    Ok(())
}

impl Sort {
    /// Waits until this worker has made all its rows of the sink. Gives `None` if it can have none.
    pub async fn begin(executor: &Arc<Executor>, version: Version, sink: usize) -> Option<(Self, Buffers)> {
        let sort = Self { executor: executor.clone(), version, sink };
        executor.topology.hosts(sort.placement()).then_some(())?;
        let parts = executor.tables.get_role(Role::Sink(sink), version).await;
        Some((sort, parts.iter().flat_map(|part| part.spill_buffers.clone()).filter(|rows| rows.rows > 0).collect()))
    }

    fn table(&self) -> TableId {
        self.executor.tables.with_role(Role::Sink(self.sink)).expect("every sink is in the plan")
    }

    fn placement(&self) -> Placement {
        self.executor.plan.tables[self.table()].placement
    }

    fn key(&self) -> Key {
        (self.version, self.sink)
    }

    fn sinks(&self) -> &Sinks {
        &self.executor.sinks
    }

    fn order(&self) -> &SinkOrder {
        &self.sinks().orders[self.sink]
    }

    fn send(&self, to: Rank, step: SinkStep) {
        self.executor.send(to, Body::Sink { version: self.version, sink: self.sink, step });
    }

    /// Counts rows that go to another worker.
    fn count_sent(&self, bytes: usize) {
        let (Executor { meter, plan, .. }, table) = (&*self.executor, Target::Table(self.table()));
        meter.add_sink_bytes(plan.edges.iter().position(|edge| edge.to == table).expect("an edge fills it"), bytes);
    }

    /// Does `work` on a compute thread.
    async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        self.compute_unless_quick(usize::MAX, work).await
    }

    /// The same, unless it has so few bytes of rows that it is quicker on the spot.
    async fn compute_unless_quick<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        let sort = self.clone();
        let job = move || sort.executor.meter.time_sink_work(|| work(&sort));
        self.executor.compute_unless_quick(self.version, bytes, job).await
    }

    /// A number for drawing rows at random. It differs between workers and versions, and replays in the simulator.
    fn seed(&self, number: usize) -> u64 {
        self.version << 40 ^ (self.executor.topology.rank as u64) << 24 ^ number as u64
    }
}

/// What a row takes beside its values while it is sorted, or once it is in Arrow.
const ROW_BYTES: usize = 8;

/// The size by which rows are cut into ranges and files.
fn size_of_rows(buffer: &SpillBuffer) -> usize {
    buffer.written_bytes() + ROW_BYTES * buffer.rows
}

/// A lower bound on that, for which no row is read. Rows on disk are never quick to work on.
fn least_bytes(buffers: &[Arc<SpillBuffer>]) -> usize {
    let on_disk = if buffers.iter().any(|buffer| buffer.batch().is_none()) { super::QUICK_BYTES } else { 0 };
    buffers.iter().map(|buffer| buffer.bytes + ROW_BYTES * buffer.rows).sum::<usize>().max(on_disk)
}
