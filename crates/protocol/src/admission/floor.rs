//! The workers, what the seated runs of one size take of each, and where one more would go.
//!
//! Each set of data puts the workers in an order of its own, which is cut into teams. So runs over the same data meet
//! their prepared tables again, runs over other data land elsewhere, and data that many want at once gets more teams.

use std::collections::BTreeSet;

use super::Demand;
use crate::{Digest, copies::Member};

/// Beside the tables that it shares, a run is taken to need this part of their size for itself; and so much at least,
/// so that the number of runs on a worker has a bound.
const WORKING_DIVISOR: u64 = 8;
const LEAST_WORKING_BYTES: u64 = 1 << 20;

/// A worker's position in the order of the data with this digest.
pub fn affinity(data: Digest, name: &str) -> u64 {
    mix(data, Digest::of(name.as_bytes()).0 as u64)
}

fn mix(data: Digest, name: u64) -> u64 {
    let product = u128::from(data.0 as u64 ^ name) * 0x9E37_79B9_7F4A_7C15;
    (product >> 64) as u64 ^ product as u64
}

/// Stands for a run's tables on one crew, which is given in the order of its names.
pub(super) fn tables_on(demand: &Demand, crew: &[String]) -> Digest {
    demand.tables.then(Digest::of_parts(crew))
}

/// Why a run cannot begin on a team.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lack {
    Slots,
    Memory,
}

/// The team that suits a run best.
pub(super) struct Choice {
    /// In order.
    pub crew: Vec<String>,
    pub lack: Option<Lack>,
}

pub(super) struct Floor<'a> {
    /// By name.
    workers: Vec<Worker<'a>>,
    slots: usize,
    /// The analysts who have a slot.
    served: BTreeSet<String>,
    /// The tables that are counted already.
    counted: BTreeSet<Digest>,
}

struct Worker<'a> {
    member: &'a Member,
    name_hash: u64,
    is_available: bool,
    room_bytes: u64,
    taken_bytes: u64,
    taken_slots: usize,
    runs: usize,
}

impl<'a> Floor<'a> {
    /// `members` are by name. Each has so many slots, and so many quarters of its memory, for these runs.
    pub fn new(members: &'a [Member], absent: &BTreeSet<String>, slots: usize, quarters: u64) -> Self {
        let worker = |member: &'a Member| Worker {
            member,
            name_hash: Digest::of(member.name.as_bytes()).0 as u64,
            is_available: !member.draining && !absent.contains(&member.name),
            room_bytes: member.table_bytes / 4 * quarters,
            taken_bytes: 0,
            taken_slots: 0,
            runs: 0,
        };
        Self { workers: members.iter().map(worker).collect(), slots, served: BTreeSet::new(), counted: BTreeSet::new() }
    }

    /// Counts a run against its crew.
    pub fn seat(&mut self, demand: &Demand, crew: &[String], takes_a_slot: bool) {
        let is_shared = !self.counted.insert(tables_on(demand, crew));
        self.served.extend(takes_a_slot.then(|| demand.analyst.clone()));
        for name in crew {
            if let Ok(position) = self.workers.binary_search_by(|worker| worker.member.name.cmp(name)) {
                let worker = &mut self.workers[position];
                worker.taken_bytes += bytes_each(demand, crew.len(), is_shared);
                worker.taken_slots += usize::from(takes_a_slot);
                worker.runs += 1;
            }
        }
    }

    /// Such an analyst must leave a third of each worker's slots to those who have none.
    pub fn has_a_slot(&self, analyst: &str) -> bool {
        self.served.contains(analyst)
    }

    /// The least busy team that has room. One that has the run's tables, or is making them, may be busier by one run.
    pub fn choose(&self, demand: &Demand, prepared: impl Fn(Digest) -> bool) -> Choice {
        let slots = self.slots - if self.has_a_slot(&demand.analyst) { self.slots / 3 } else { 0 };
        let rate = |team: Vec<&Worker>| {
            let crew: Vec<_> = team.iter().map(|worker| worker.member.name.clone()).collect();
            let tables = tables_on(demand, &crew);
            let bytes = bytes_each(demand, team.len(), self.counted.contains(&tables));
            let lack = team.iter().map(|worker| worker.lack(bytes, slots)).max().flatten();
            let is_cold = !self.counted.contains(&tables) && !prepared(tables);
            let runs: usize = team.iter().map(|worker| worker.runs + usize::from(is_cold)).sum();
            ((lack, runs, is_cold), Choice { crew, lack })
        };
        let best = self.teams(demand).into_iter().map(rate).min_by_key(|(rating, _)| *rating);
        best.map_or(Choice { crew: Vec::new(), lack: None }, |(_, choice)| choice)
    }

    /// Each in the order of its names. The absent keep their positions, so that one death changes one team.
    fn teams(&self, demand: &Demand) -> Vec<Vec<&Worker<'a>>> {
        let mut order: Vec<&Worker> = self.workers.iter().collect();
        order.sort_unstable_by_key(|worker| mix(demand.data, worker.name_hash));
        let width = demand.workers.min(order.iter().filter(|worker| worker.is_available).count());
        if width == 0 {
            return Vec::new();
        }
        let team = |first: usize| {
            let onward = order.iter().copied().cycle().skip(first).take(order.len());
            let mut available = onward.filter(|worker| worker.is_available);
            let mut team: Vec<_> = available.by_ref().take(width).collect();
            let machine = &team[0].member.machine;
            if team.iter().all(|worker| worker.member.machine == *machine)
                && let Some(elsewhere) = available.find(|worker| worker.member.machine != *machine)
            {
                team[width - 1] = elsewhere;
            }
            team.sort_unstable_by_key(|worker| &worker.member.name);
            team
        };
        (0..order.len()).step_by(width).map(team).collect()
    }
}

impl Worker<'_> {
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
