//! How the fleet is cut into placements.
//!
//! Each set of data puts the workers in an order of its own, which is cut into placements. So runs over the same data
//! meet their prepared tables again, runs over other data land elsewhere, and data that many want at once gets more
//! placements. Wide placements are cut in the same places for all data, which only says where to look first. Cut in orders of
//! their own, a few wide runs would touch every placement that the next could get.
//!
//! A placement has as few machines as it can, so a death, or a machine that is slow, touches few runs. It has two at
//! least, of which each notices the other's loss. But in a large fleet a brief run gets one machine: it is mostly a chain
//! of small messages, and on the network each of those waits behind the bulk of other runs.

use std::collections::{BTreeMap, BTreeSet};

use super::{CHOOSY_FROM_WORKERS, Capacity, Demand};
use crate::{Digest, copies::Member};

/// In a smaller fleet no run is kept to one machine.
const LEAST_MACHINES: usize = 4;

impl Demand {
    /// The same, with up to half of its workers given up, if it is then kept to one machine.
    pub fn narrowed(self, members: &[Member]) -> Self {
        let workers = machine_width(members).filter(|&width| (width..=2 * width).contains(&self.workers));
        workers
            .map(|workers| Self { workers, ..self.clone() })
            .filter(|it| it.suits_one_machine(members))
            .unwrap_or(self)
    }

    /// Whether its workers should all be on one machine.
    pub fn suits_one_machine(&self, members: &[Member]) -> bool {
        self.on(Capacity::of_fleet(members)).is_brief
            && machine_width(members).is_some_and(|width| self.workers <= width)
    }
}

/// How many workers most machines have at least, if the fleet is large and that is several.
pub(super) fn machine_width(members: &[Member]) -> Option<usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    members.iter().filter(|it| !it.has_left()).for_each(|it| *counts.entry(&it.machine).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_unstable();
    let is_large = counts.len() >= LEAST_MACHINES && counts.iter().sum::<usize>() >= CHOOSY_FROM_WORKERS;
    is_large.then(|| counts[(counts.len() - 1) / 2]).filter(|&width| width > 1)
}

/// The fleet in the order of one set of data. Workers are given by their positions in `members`.
pub struct WorkerRing<'a> {
    /// By name.
    members: &'a [Member],
    places: Vec<u64>,
    /// For each, the least place on its machine.
    machine_places: Vec<u64>,
    /// For each, the first position on its machine.
    machine_positions: Vec<u64>,
    data: Digest,
    most_on_a_machine: usize,
    suits_one_machine: bool,
}

impl<'a> WorkerRing<'a> {
    /// `members` are by name.
    pub fn new(members: &'a [Member], demand: &Demand) -> Self {
        let place = |member: &Member| {
            let name = Digest::of(member.name.as_bytes()).0 as u64;
            let product = u128::from(demand.data.0 as u64 ^ name) * 0x9E37_79B9_7F4A_7C15;
            (product >> 64) as u64 ^ product as u64
        };
        let (places, mut machines) = (Vec::from_iter(members.iter().map(place)), BTreeMap::new());
        for ((member, &place), position) in members.iter().zip(&places).zip(0..) {
            let (least, count, _) = machines.entry(&member.machine).or_insert((place, 0, position));
            (*least, *count) = (place.min(*least), *count + 1);
        }
        let machine_places = members.iter().map(|member| machines[&member.machine].0).collect();
        let machine_positions = members.iter().map(|member| machines[&member.machine].2).collect();
        let most_on_a_machine = machines.values().map(|&(_, count, _)| count).max().unwrap_or(0);
        Self {
            members,
            places,
            machine_places,
            machine_positions,
            data: demand.data,
            most_on_a_machine,
            suits_one_machine: demand.suits_one_machine(members),
        }
    }

    /// All members: those with these names, and then the others, in the order in which they fill that placement's gaps.
    pub fn around(&self, placement: &[String]) -> impl Iterator<Item = &'a Member> {
        let position = |name: &String| self.members.binary_search_by(|member| member.name.cmp(name)).ok();
        self.with_stand_ins(&placement.iter().filter_map(position).collect())
            .into_iter()
            .map(|worker| &self.members[worker])
    }

    /// Placements of so many workers, which between them have all of `order`; none if that has too few. Each is in the order
    /// of its names. The absent keep their positions, so that one death changes one placement.
    pub(super) fn placements(
        &self,
        mut order: Vec<usize>,
        width: usize,
        is_available: impl Fn(usize) -> bool,
    ) -> Vec<Vec<usize>> {
        order.sort_unstable_by_key(|&worker| self.place(worker, width));
        let width = width.min((0..self.members.len()).filter(|&worker| is_available(worker)).count());
        let machine = |worker: usize| &self.members[worker].machine;
        if self.suits_one_machine
            && let local = self.within_machines(&order, width, &is_available)
            && !local.is_empty()
        {
            return local;
        }
        let is_on_one_machine =
            |placement: &[usize]| placement.iter().all(|&worker| machine(worker) == machine(placement[0]));
        let placement = |first: usize| {
            let mut placement: Vec<_> = order.iter().copied().cycle().skip(first).take(width).collect();
            if is_on_one_machine(&placement) || !placement.iter().all(|&worker| is_available(worker)) {
                let mut available = self.with_stand_ins(&placement.into_iter().collect()).into_iter();
                placement = available.by_ref().filter(|&worker| is_available(worker)).take(width).collect();
                if is_on_one_machine(&placement)
                    && let Some(elsewhere) =
                        available.find(|&it| is_available(it) && machine(it) != machine(placement[0]))
                {
                    placement[width - 1] = elsewhere;
                }
            }
            placement.sort_unstable();
            placement
        };
        let has_enough = (1..=order.len()).contains(&width);
        if !has_enough {
            return Vec::new();
        }
        let mut placements = Vec::from_iter((0..order.len()).step_by(width).map(placement));
        if self.is_wide(width) {
            // The last may overlap the first.
            placements.rotate_left((self.data.0 % (order.len() / width) as u128) as usize);
        }
        placements
    }

    /// The placements of which each is on one machine, and lacks no worker. `order` goes machine by machine.
    fn within_machines(&self, order: &[usize], width: usize, is_available: impl Fn(usize) -> bool) -> Vec<Vec<usize>> {
        let machines = order.chunk_by(|&a, &b| self.members[a].machine == self.members[b].machine);
        let mut placements = Vec::new();
        for own in machines.filter(|own| (1..=own.len()).contains(&width)) {
            let cut = |first| Vec::from_iter(own.iter().copied().cycle().skip(first).take(width));
            placements.extend((0..own.len()).step_by(width).map(cut));
        }
        placements.retain(|placement| placement.iter().all(|&worker| is_available(worker)));
        placements.iter_mut().for_each(|placement| placement.sort_unstable());
        placements
    }

    /// Workers go machine by machine, unless a placement that needs two machines could then be on one alone.
    fn place(&self, worker: usize, width: usize) -> (u64, u64) {
        if self.is_wide(width) {
            return (self.machine_positions[worker], worker as u64);
        }
        let is_by_machine = self.suits_one_machine || width > self.most_on_a_machine;
        (if is_by_machine { self.machine_places[worker] } else { self.places[worker] }, self.places[worker])
    }

    fn is_wide(&self, width: usize) -> bool {
        width >= CHOOSY_FROM_WORKERS && width > self.most_on_a_machine
    }

    fn with_stand_ins(&self, placement: &BTreeSet<usize>) -> Vec<usize> {
        let place = |worker: usize| self.place(worker, placement.len());
        let first = placement.iter().map(|&worker| place(worker).0).min().unwrap_or(0);
        let mut order = Vec::from_iter(0..self.members.len());
        order.sort_by_cached_key(|&it| (!placement.contains(&it), place(it).0.wrapping_sub(first), place(it).1));
        order
    }
}
