//! How the fleet is cut into placements.
//!
//! Each set of data puts the workers in an order of its own, which is cut into placements. So runs over the same data
//! meet their prepared tables again, runs over other data land elsewhere, and data that many want at once gets more
//! placements.
//!
//! Some workers are **express** workers, which are in no lean placement. A wide run goes at the pace of its slowest
//! worker, so each small run that came to one of them would hold up all the others, and be held up itself.

use std::collections::BTreeSet;

use super::CHOOSY_FROM_WORKERS;
use crate::{Digest, copies::Member};

/// One in so many workers is an express worker. The first is, as it is mostly the scheduler and has enough to do.
const EXPRESS_ONE_IN: usize = 3;

/// The fleet in the order of one set of data. Workers are given by their positions in `members`.
pub struct WorkerRing<'a> {
    /// By name.
    members: &'a [Member],
    places: Vec<u64>,
}

impl<'a> WorkerRing<'a> {
    /// `members` are by name.
    pub fn new(members: &'a [Member], data: Digest) -> Self {
        let place = |member: &Member| {
            let name = Digest::of(member.name.as_bytes()).0 as u64;
            let product = u128::from(data.0 as u64 ^ name) * 0x9E37_79B9_7F4A_7C15;
            (product >> 64) as u64 ^ product as u64
        };
        Self { members, places: members.iter().map(place).collect() }
    }

    /// All members: those with these names, and then the others, in the order in which they fill that placement's gaps.
    pub fn around(&self, placement: &[String]) -> impl Iterator<Item = &'a Member> {
        let position = |name: &String| self.members.binary_search_by(|member| member.name.cmp(name)).ok();
        self.with_stand_ins(&placement.iter().filter_map(position).collect())
            .into_iter()
            .map(|worker| &self.members[worker])
    }

    /// Placements of so many workers, which between them have all the fleet.
    pub(super) fn placements(&self, width: usize, is_available: impl Fn(usize) -> bool) -> Vec<Vec<usize>> {
        self.cut(&self.order(), width, is_available)
    }

    /// A placement of the workers that cost least, whatever their places.
    pub(super) fn cheapest(
        &self,
        width: usize,
        is_available: impl Fn(usize) -> bool,
        cost: impl Fn(usize) -> usize,
    ) -> Option<Vec<usize>> {
        let mut order = self.order();
        order.sort_by_cached_key(|&worker| (!is_available(worker), cost(worker)));
        order.truncate(width);
        self.cut(&order, width, is_available).into_iter().next()
    }

    /// Placements of at least so many and at most `most`, which share out the workers that are not express; or none.
    pub(super) fn lean_placements(
        &self,
        least: usize,
        most: usize,
        is_available: impl Fn(usize) -> bool,
    ) -> Vec<Vec<usize>> {
        let mut order = self.order();
        order.retain(|&worker| !self.is_express(worker));
        let Some(width) = order.len().checked_div(order.len() / least) else { return Vec::new() };
        // A last placement that overlapped the first would be at the mercy of its runs.
        order.truncate(order.len() / width * width);
        self.cut(&order, width.min(most), is_available)
    }

    /// Each in the order of its names. The absent keep their positions, so that one death changes one placement.
    fn cut(&self, order: &[usize], width: usize, is_available: impl Fn(usize) -> bool) -> Vec<Vec<usize>> {
        let width = width.min((0..self.members.len()).filter(|&worker| is_available(worker)).count());
        let machine = |worker: usize| &self.members[worker].machine;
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
        if width == 0 { Vec::new() } else { (0..order.len()).step_by(width).map(placement).collect() }
    }

    /// Express workers come first, so that they make placements with each other.
    fn order(&self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..self.members.len());
        order.sort_unstable_by_key(|&worker| (!self.is_express(worker), self.places[worker]));
        order
    }

    /// Express workers stand in first, as any other would tie two lean placements together.
    fn with_stand_ins(&self, placement: &BTreeSet<usize>) -> Vec<usize> {
        let first = placement.iter().map(|&worker| self.places[worker]).min().unwrap_or(0);
        let mut order = Vec::from_iter(0..self.members.len());
        order.sort_by_cached_key(|&worker| {
            (!placement.contains(&worker), !self.is_express(worker), self.places[worker].wrapping_sub(first))
        });
        order
    }

    fn is_express(&self, worker: usize) -> bool {
        self.members.len() >= CHOOSY_FROM_WORKERS && worker.is_multiple_of(EXPRESS_ONE_IN)
    }
}
