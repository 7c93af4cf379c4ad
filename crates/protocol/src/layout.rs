//! Which worker owns which shard.
//!
//! Shards are laid out once, for a run's first worker group. When a worker is lost, only its shards move, each to
//! another successor; so the survivors keep what they have prepared, and share the extra work. Shards also move away
//! from a worker that is slow.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Rank, bounds::MAX_MOVED_SHARDS, stragglers::Move};

/// See the module.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The names of the workers that it was made for, in order. Shard `s` is at home on number `s % homes.len()`.
    pub homes: Vec<String>,
    /// How many shards there are: the same number for each of those workers.
    pub shards: usize,
    /// The shards that have left a slow worker, each with the number of its new home.
    pub moved: BTreeMap<usize, usize>,
}

impl Layout {
    /// Whether a worker group with these names, in order, is near enough to the first to go on with this layout.
    pub fn suits(&self, worker_group: &[String]) -> bool {
        let at_home = self.homes.iter().filter(|home| worker_group.binary_search(home).is_ok()).count();
        worker_group.len() <= self.homes.len() && 4 * at_home >= 3 * self.homes.len()
    }

    /// The owner of each shard, in a worker group that it suits. Everyone owns at least one.
    ///
    /// No one inherits more than an even share of the shards whose home is gone. The workers of a machine are neighbours
    /// here and die together, so without that bound the first survivor after them would get several workers' worth.
    pub fn owners(&self, worker_group: &[String]) -> Vec<Rank> {
        let ranks = self.ranks(worker_group);
        let at_home =
            Vec::from_iter((0..self.shards).map(|shard| ranks[self.home(shard)].or(ranks[shard % ranks.len()])));
        let most = at_home.iter().filter(|owner| owner.is_none()).count().div_ceil(worker_group.len());
        let mut inherited = vec![0; worker_group.len()];
        let mut heir = |shard: usize| {
            let heir = self.successors(shard).filter_map(|home| ranks[home]).find(|&rank| inherited[rank] < most);
            heir.inspect(|&heir| inherited[heir] += 1).expect("every worker has a home")
        };
        at_home.into_iter().enumerate().map(|(shard, owner)| owner.unwrap_or_else(|| heir(shard))).collect()
    }

    /// By rank, how many shards are at home on each worker. That is its due share of any other work too.
    pub fn capacities(&self, worker_group: &[String]) -> Vec<u64> {
        let (ranks, mut capacities) = (self.ranks(worker_group), vec![0; worker_group.len()]);
        (0..self.shards).filter_map(|shard| ranks[self.home(shard)]).for_each(|rank| capacities[rank] += 1);
        capacities
    }

    /// Every home keeps its first shard, so that no worker is ever left without one.
    pub fn may_move(&self, shard: usize) -> bool {
        shard >= self.homes.len() && self.has_room_for(shard)
    }

    /// Gives shards new homes.
    pub fn apply(&mut self, moves: &[Move], worker_group: &[String]) {
        let ranks = self.ranks(worker_group);
        for moved in moves {
            let home = ranks.iter().position(|&rank| rank == Some(moved.to)).expect("every worker has a home");
            if self.has_room_for(moved.shard) {
                self.moved.insert(moved.shard, home);
            }
        }
    }

    fn has_room_for(&self, shard: usize) -> bool {
        self.moved.len() < MAX_MOVED_SHARDS || self.moved.contains_key(&shard)
    }

    fn home(&self, shard: usize) -> usize {
        self.moved.get(&shard).copied().unwrap_or(shard % self.homes.len())
    }

    /// Who is at each home. A newcomer takes the place of a worker that is gone.
    fn ranks(&self, worker_group: &[String]) -> Vec<Option<Rank>> {
        let mut newcomers =
            (0..worker_group.len()).filter(|&rank| self.homes.binary_search(&worker_group[rank]).is_err());
        self.homes.iter().map(|home| worker_group.binary_search(home).ok().or_else(|| newcomers.next())).collect()
    }

    /// The places that a shard goes to if its home is gone, in order. The shards of one home begin at different ones.
    fn successors(&self, shard: usize) -> impl Iterator<Item = usize> + use<> {
        let homes = self.homes.len();
        (0..homes - 1).map(move |attempt| (shard + 1 + (shard / homes + attempt) % (homes - 1)) % homes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owners(worker_group: &str, moves: &[Move]) -> String {
        let names = |letters: &str| letters.chars().map(String::from).collect::<Vec<_>>();
        let (mut layout, worker_group) =
            (Layout { homes: names("abcd"), shards: 12, ..Layout::default() }, names(worker_group));
        layout.apply(moves, &names("abcd"));
        assert!(layout.suits(&worker_group));
        layout.owners(&worker_group).into_iter().map(|rank| &*worker_group[rank]).collect()
    }

    #[test]
    fn only_a_lost_workers_shards_move() {
        assert_eq!(owners("abcd", &[]), "abcdabcdabcd");
        assert_eq!(owners("acd", &[]), "accdadcdaacd");
        assert_eq!(owners("acdx", &[]), "axcdaxcdaxcd");
    }

    #[test]
    fn a_lost_machines_shards_are_spread_evenly() {
        let homes = Vec::from_iter((0..320).map(|worker| format!("{worker:03}")));
        let survivors = [&homes[..40], &homes[48..]].concat();
        let mut counts = vec![0; survivors.len()];
        Layout { homes, shards: 320 * 16, ..Layout::default() }
            .owners(&survivors)
            .into_iter()
            .for_each(|rank| counts[rank] += 1);
        assert_eq!(counts.into_iter().max(), Some(17));
    }

    #[test]
    fn a_moved_shard_goes_back_if_its_new_home_is_lost() {
        let moves = [Move { shard: 4, from: 0, to: 1 }];
        assert_eq!(owners("abcd", &moves), "abcdbbcdabcd");
        assert_eq!(owners("acd", &moves), "accdadcdaacd");
    }
}
