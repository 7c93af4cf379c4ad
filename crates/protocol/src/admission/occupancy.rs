//! The workers, what the admitted runs of one size take of each, and where one more would go.

use std::collections::BTreeSet;

use super::{CHOOSY_FROM_WORKERS, Demand, Placement, Policy, WorkerRing};
use crate::{Digest, copies::Member};

/// Beside the tables that it shares, a run is taken to need this part of their size for itself; and so much at least,
/// so that the number of runs on a worker has a bound.
const WORKING_DIVISOR: u64 = 8;
const LEAST_WORKING_BYTES: u64 = 1 << 20;
/// How busy a worker counts as, for the run that is being placed and for each other of its size.
const RUN_WEIGHT: usize = 8;
/// A small run's coordinator does most of its work.
const FOLLOWER_WEIGHT: usize = 4;
/// A large run gives way on the threads, but its bytes do not; and before its loop it moves a great many.
const LARGE_WEIGHT: usize = 6;
const PREPARING_WEIGHT: usize = 12;
/// Every run waits for the scheduler, so small runs leave it alone.
const SCHEDULER_WEIGHT: usize = 24;
/// A small run has made its tables before another would have got out of its way.
const SMALL_COLD_WEIGHT: usize = 1;

/// Stands for a run's tables on one worker group, which is given in the order of its names.
pub(super) fn tables_on(demand: &Demand, worker_group: &[String]) -> Digest {
    demand.tables.then(Digest::of_parts(worker_group))
}

/// Why a run cannot begin on a placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lack {
    Slots,
    Memory,
}

/// The placement that suits a run best.
pub(super) struct Choice {
    pub placement: Placement,
    pub lack: Option<Lack>,
}

pub(super) struct Occupancy<'a> {
    /// By name.
    members: &'a [Member],
    workers: Vec<Worker>,
    is_small: bool,
    slots: usize,
    /// The analysts who have a slot.
    served: BTreeSet<String>,
    /// The tables that are counted already.
    counted: BTreeSet<Digest>,
}

struct Worker {
    is_available: bool,
    room_bytes: u64,
    taken_bytes: u64,
    taken_slots: usize,
    runs: usize,
    coordinated: usize,
    slowness: usize,
    /// How much a small run should shun it, for the large ones that it has.
    large_weight: usize,
}

impl<'a> Occupancy<'a> {
    /// For the small runs, which have a quarter of the memory, or for the large. `members` are by name.
    pub fn new(
        members: &'a [Member],
        absent: &BTreeSet<String>,
        slowness: &[usize],
        policy: &Policy,
        is_small: bool,
    ) -> Self {
        let (slots, quarters) = if is_small { (policy.small_slots, 1) } else { (policy.large_slots, 3) };
        let worker = |(member, &slowness): (&Member, &usize)| Worker {
            is_available: !member.draining && !absent.contains(&member.name),
            room_bytes: member.table_bytes / 4 * quarters,
            taken_bytes: 0,
            taken_slots: 0,
            runs: 0,
            coordinated: 0,
            slowness,
            large_weight: 0,
        };
        Self {
            members,
            workers: members.iter().zip(slowness).map(worker).collect(),
            is_small,
            slots,
            served: BTreeSet::new(),
            counted: BTreeSet::new(),
        }
    }

    /// Counts a run against its worker group.
    pub fn reserve(&mut self, demand: &Demand, worker_group: &[String], coordinator: &str, takes_a_slot: bool) {
        let is_shared = !self.counted.insert(tables_on(demand, worker_group));
        self.served.extend(takes_a_slot.then(|| demand.analyst.clone()));
        for name in worker_group {
            if let Ok(position) = self.members.binary_search_by(|member| member.name.cmp(name)) {
                let worker = &mut self.workers[position];
                worker.taken_bytes += bytes_each(demand, worker_group.len(), is_shared);
                worker.taken_slots += usize::from(takes_a_slot);
                worker.runs += 1;
                worker.coordinated += usize::from(name == coordinator);
            }
        }
    }

    /// Such an analyst must leave a third of each worker's slots to those who have none.
    pub fn has_a_slot(&self, analyst: &str) -> bool {
        self.served.contains(analyst)
    }

    /// Has small runs shun the worker group of a large one.
    pub fn note_large(&mut self, worker_group: &[String], is_prepared: bool) {
        let weight = if is_prepared { LARGE_WEIGHT } else { PREPARING_WEIGHT };
        for name in worker_group {
            if let Ok(position) = self.members.binary_search_by(|member| member.name.cmp(name)) {
                let worker = &mut self.workers[position];
                worker.large_weight = worker.large_weight.max(weight);
            }
        }
    }

    /// How many workers can take a run.
    pub fn available(&self) -> usize {
        self.workers.iter().filter(|worker| worker.is_available).count()
    }

    /// The placement that has room and would be quickest. For a large run, one that has its tables or is making them
    /// may be busier by one run.
    pub fn choose(&self, demand: &Demand, is_crowded: bool, prepared: impl Fn(Digest) -> bool) -> Choice {
        let slots = self.slots - if self.has_a_slot(&demand.analyst) { self.slots / 3 } else { 0 };
        let (ring, is_available) =
            (WorkerRing::new(self.members, demand.data), |it: usize| self.workers[it].is_available);
        let mut placements = Vec::new();
        if is_crowded && demand.lean_workers < demand.workers {
            placements = ring.lean_placements(demand.lean_workers, demand.workers, is_available);
        }
        let is_lean =
            placements.first().is_some_and(|placement| placement.len() < demand.workers.min(self.available()));
        if placements.is_empty() {
            placements = ring.placements(demand.workers, is_available);
        }
        if self.is_small && self.members.len() >= CHOOSY_FROM_WORKERS {
            placements.extend(ring.cheapest(demand.workers, is_available, |worker| self.cost(worker, 0)));
        }
        let cold_weight = if self.is_small { SMALL_COLD_WEIGHT } else { RUN_WEIGHT };
        let rate = |placement: Vec<usize>| {
            let worker_group: Vec<_> = placement.iter().map(|&worker| self.members[worker].name.clone()).collect();
            let workers = || placement.iter().map(|&worker| &self.workers[worker]);
            let tables = tables_on(demand, &worker_group);
            let bytes = bytes_each(demand, placement.len(), self.counted.contains(&tables));
            let lack = workers().map(|worker| worker.lack(bytes, slots)).max().flatten();
            let is_cold = !self.counted.contains(&tables) && !prepared(tables);
            let cost: usize =
                placement.iter().map(|&worker| self.cost(worker, usize::from(is_cold) * cold_weight)).sum();
            ((lack, cost, is_cold), worker_group)
        };
        let best = placements.into_iter().map(rate).min_by_key(|(rating, _)| *rating);
        let (lack, workers) = best.map_or((None, Vec::new()), |((lack, ..), worker_group)| (lack, worker_group));
        Choice { placement: Placement { workers, is_lean }, lack }
    }

    /// The quickest of a worker group; among equals the one that coordinates the fewest runs, and then the applicant.
    pub fn coordinator_for(&self, worker_group: &[String], applicant: &str) -> String {
        let burden = |name: &&String| {
            let worker = self.members.binary_search_by(|member| member.name.cmp(name)).expect("it is a member");
            (self.cost(worker, 0), self.workers[worker].coordinated, *name != applicant)
        };
        worker_group.iter().min_by_key(burden).map_or(applicant, String::as_str).into()
    }

    /// Stands for the time that one more run would take on this worker.
    fn cost(&self, worker: usize, more_weight: usize) -> usize {
        let Worker { runs, coordinated, slowness, large_weight, .. } = self.workers[worker];
        let others = if self.is_small {
            coordinated * RUN_WEIGHT + (runs - coordinated) * FOLLOWER_WEIGHT
        } else {
            runs * RUN_WEIGHT
        };
        let is_scheduler = self.is_small && self.members.len() >= CHOOSY_FROM_WORKERS && worker == 0;
        (RUN_WEIGHT + others + large_weight + usize::from(is_scheduler) * SCHEDULER_WEIGHT + more_weight) * slowness
    }
}

impl Worker {
    /// A run that is too large for any worker goes alone, and spills.
    fn lack(&self, bytes: u64, slots: usize) -> Option<Lack> {
        if self.runs > 0 && self.taken_bytes.saturating_add(bytes) > self.room_bytes {
            Some(Lack::Memory)
        } else {
            (self.taken_slots >= slots).then_some(Lack::Slots)
        }
    }
}

pub(super) fn bytes_each(demand: &Demand, workers: usize, is_shared: bool) -> u64 {
    let tables = demand.bytes / workers.max(1) as u64;
    LEAST_WORKING_BYTES.max(tables / WORKING_DIVISOR) + if is_shared { 0 } else { tables }
}
