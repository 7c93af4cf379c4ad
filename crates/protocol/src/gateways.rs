//! The way of a message between two machines that each have several workers.
//!
//! ```text
//! sender ──► gateway ══► gateway ──► receiver
//! └─── one machine ───┘ └──── another ────┘
//! ```
//!
//! With a link for each pair of workers, an all-to-all exchange is a great many small packets. Through gateways, all that
//! one machine has for another shares a link, and so fills its packets. A machine's workers share the role, by the other
//! machine. A pair of workers always takes the same way, so its messages stay in order.

use std::collections::BTreeMap;

use crate::Rank;

/// Where there are few machines with many workers each, a pair of machines has several links, so that no gateway carries
/// the traffic of more than about so many workers.
const WORKERS_PER_GATEWAY: usize = 4;

/// The workers of an epoch, by machine.
#[derive(Debug)]
pub struct Gateways {
    /// By rank: its machine, and its position among that machine's workers.
    places: Vec<(usize, usize)>,
    /// By machine: the workers that may be gateways. The coordinator has enough to do, unless it is alone.
    candidates: Vec<Vec<Rank>>,
}

impl Gateways {
    /// From the label of each worker's machine, by rank.
    pub fn new<'a>(machines: impl IntoIterator<Item = &'a str>, coordinator: Rank) -> Self {
        let (mut numbers, mut places, mut candidates) = (BTreeMap::new(), Vec::new(), Vec::<Vec<Rank>>::new());
        for (rank, label) in machines.into_iter().enumerate() {
            let machine = *numbers.entry(label).or_insert(candidates.len());
            candidates.resize_with(numbers.len(), Vec::new);
            places.push((machine, candidates[machine].len()));
            candidates[machine].push(rank);
        }
        candidates.iter_mut().filter(|ranks| ranks.len() > 1).for_each(|ranks| ranks.retain(|&it| it != coordinator));
        Self { places, candidates }
    }

    /// To whom the worker `at` hands a message from `from` to `to`. None if there are no such workers.
    pub fn next_hop(&self, at: Rank, from: Rank, to: Rank) -> Option<Rank> {
        let (&(source, position), &(target, _)) = (self.places.get(from)?, self.places.get(to)?);
        if self.places[at].0 == target {
            return Some(to);
        }
        let workers = self.candidates[source].len().min(self.candidates[target].len());
        let links = workers.div_ceil(WORKERS_PER_GATEWAY * (self.candidates.len() - 1).max(1));
        let gateway = |on: usize, towards: usize| {
            self.candidates[on][(towards * links + position % links) % self.candidates[on].len()]
        };
        Some(if at == gateway(source, target) { gateway(target, source) } else { gateway(source, target) })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The links between machines that all pairs of workers use together. Each must arrive in three hops.
    fn links(workers_by_machine: &[usize]) -> BTreeSet<(Rank, Rank)> {
        let machines = workers_by_machine.iter().enumerate();
        let labels = Vec::from_iter(machines.flat_map(|(machine, &workers)| vec![machine.to_string(); workers]));
        let gateways = Gateways::new(labels.iter().map(String::as_str), 0);
        let mut links = BTreeSet::new();
        for (from, to) in (0..labels.len()).flat_map(|from| (0..labels.len()).map(move |to| (from, to))) {
            let hop = |&at: &Rank| gateways.next_hop(at, from, to).filter(|_| at != to);
            let way = Vec::from_iter(std::iter::successors(Some(from), hop).take(4));
            assert_eq!(way.last(), Some(&to));
            links.extend(way.windows(2).map(|it| (it[0], it[1])).filter(|&(a, b)| labels[a] != labels[b]));
        }
        links
    }

    #[test]
    fn a_pair_of_machines_shares_one_link_each_way_and_the_coordinator_has_none() {
        let links = links(&[8; 40]);
        assert_eq!(links.len(), 40 * 39);
        assert!(links.iter().all(|&(from, to)| from != 0 && to != 0));
    }

    #[test]
    fn few_large_machines_have_more_links_and_lone_workers_are_their_own_gateways() {
        assert_eq!(links(&[32, 32]).len(), 2 * 8);
        assert_eq!(links(&[1; 5]).len(), 5 * 4);
        assert_eq!(links(&[1, 7, 2]).len(), 3 * 2);
        assert_eq!(links(&[5]).len(), 0);
    }
}
