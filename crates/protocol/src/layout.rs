//! Which worker owns which shard.
//!
//! Shards are laid out once, for a run's first worker group. When a worker is lost, only its shards move, each to
//! another successor; so the survivors keep what they have prepared, and share the extra work. Shards also move away
//! from a worker that is slow.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Rank, bounds::MAX_MOVED_SHARDS};

/// With fewer shards to a worker, a single one is too coarse a step to even shares out by.
const FINE_SHARDS_EACH: usize = 3;

/// See the module.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The names of the workers that it was made for, or of those who have taken their places. Shard `s` is at home on
    /// number `s % homes.len()`.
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
        let least_quarters = if self.is_fine() { 2 } else { 3 };
        worker_group.len() <= self.homes.len() && 4 * at_home >= least_quarters * self.homes.len()
    }

    /// Whether workers have enough shards to be given more or fewer.
    pub fn is_fine(&self) -> bool {
        self.shards >= FINE_SHARDS_EACH * self.homes.len()
    }

    /// The newcomers of a worker group that it suits keep the places that they take. So shards stay with them, also when
    /// one machine after another is replaced.
    pub fn seat(&mut self, worker_group: &[String]) {
        for (home, rank) in self.ranks(worker_group).into_iter().enumerate() {
            rank.into_iter().for_each(|rank| self.homes[home].clone_from(&worker_group[rank]));
        }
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

    /// Moves shards until each worker's are in proportion to its speed, which is by rank. Every home keeps its first shard,
    /// and none gets more than half as many again as it had.
    pub fn weigh(&mut self, worker_group: &[String], speeds: &[f64]) {
        let (ranks, homes) = (self.ranks(worker_group), self.homes.len());
        self.moved.retain(|shard, home| ranks[*home].is_some() || ranks[shard % homes].is_none());
        let mut movable = vec![Vec::new(); homes];
        (homes..self.shards).for_each(|shard| movable[self.home(shard)].push(shard));
        let present = Vec::from_iter((0..homes).filter_map(|home| Some((home, speeds[ranks[home]?]))));
        let most = self.shards / homes * 3 / 2;
        while self.is_fine() && self.moved.len() < MAX_MOVED_SHARDS {
            let time_with = |more: usize| {
                let movable = &movable;
                move |&(home, speed): &(usize, f64)| ((1 + movable[home].len() + more) as f64 / speed, home)
            };
            let givers = present.iter().filter(|(home, _)| !movable[*home].is_empty()).map(time_with(0));
            let takers = present.iter().filter(|(home, _)| 1 + movable[*home].len() < most).map(time_with(1));
            let pair = givers.max_by(|a, b| a.0.total_cmp(&b.0)).zip(takers.min_by(|a, b| a.0.total_cmp(&b.0)));
            let Some(((_, from), (_, to))) = pair.filter(|((before, _), (after, _))| after < before) else { break };
            // A shard goes back where it came from if it can, and otherwise one that has moved already moves on.
            let wish = |&at: &usize| (movable[from][at] % homes == to, movable[from][at] % homes != from);
            let at = (0..movable[from].len()).max_by_key(wish).expect("a giver has a shard");
            let shard = movable[from].remove(at);
            movable[to].push(shard);
            if shard % homes == to {
                self.moved.remove(&shard)
            } else {
                self.moved.insert(shard, to)
            };
        }
    }

    fn home(&self, shard: usize) -> usize {
        self.moved.get(&shard).copied().unwrap_or(shard % self.homes.len())
    }

    /// Who is at each home. A newcomer takes the place of a worker that is gone.
    fn ranks(&self, worker_group: &[String]) -> Vec<Option<Rank>> {
        let homes = BTreeSet::from_iter(&self.homes);
        let mut newcomers = (0..worker_group.len()).filter(|&rank| !homes.contains(&worker_group[rank]));
        self.homes.iter().map(|home| worker_group.binary_search(home).ok().or_else(|| newcomers.next())).collect()
    }

    /// The places that a shard goes to if its home is gone, in order. The shards of one home begin at different ones, all
    /// round the ring: an upgrade goes by name, so a worker's neighbours are the next to stop.
    fn successors(&self, shard: usize) -> impl Iterator<Item = usize> + use<> {
        let homes = self.homes.len();
        let stride = ((homes - 1) / (self.shards / homes)).max(1);
        let first = shard / homes * stride + (stride - 1) / 2;
        (0..homes - 1).map(move |attempt| (shard + 1 + (first + attempt) % (homes - 1)) % homes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn names(letters: &str) -> Vec<String> {
        letters.chars().map(String::from).collect()
    }

    fn owners(worker_group: &str, moved: &[(usize, usize)]) -> String {
        let layout = Layout { homes: names("abcd"), shards: 12, moved: moved.iter().copied().collect() };
        let worker_group = names(worker_group);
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
    fn a_slow_worker_gives_shards_away_and_gets_the_same_ones_back() {
        let group = names("abcdefghij");
        let mut layout = Layout { homes: group.clone(), shards: 160, ..Layout::default() };
        let speeds = |first| [&[first], &[1.0; 9][..]].concat();
        layout.weigh(&group, &speeds(0.5));
        assert_eq!((layout.capacities(&group)[0], layout.capacities(&group).into_iter().max()), (8, Some(17)));
        layout.weigh(&group, &speeds(0.001));
        assert_eq!(layout.capacities(&group)[0], 1);
        layout.weigh(&group, &speeds(1.0));
        assert_eq!((layout.capacities(&group), layout.moved.len()), (vec![16; 10], 0));
    }

    #[test]
    fn a_newcomer_keeps_its_place_while_all_others_are_replaced() {
        let mut layout = Layout { homes: names("efgh"), shards: 4, ..Layout::default() };
        for group in ["dfgh", "cdgh", "bcdh", "abcd"].map(names) {
            assert!(layout.suits(&group));
            layout.seat(&group);
        }
        assert_eq!(layout.homes, names("dcba"));
    }

    #[test]
    fn a_moved_shard_goes_back_if_its_new_home_is_lost() {
        let moves = [(4, 1)];
        assert_eq!(owners("abcd", &moves), "abcdbbcdabcd");
        assert_eq!(owners("acd", &moves), "accdadcdaacd");
    }
}
