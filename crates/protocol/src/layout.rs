//! Which worker owns which shard.
//!
//! Shards are laid out once, for a run's first crew. When a worker is lost, only its shards move, each to another
//! heir; so the survivors keep what they have prepared, and share the extra work.

use serde::{Deserialize, Serialize};

use crate::Rank;

/// See the module.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The names of the workers that it was made for, in order. Shard `s` is at home on number `s % homes.len()`.
    pub homes: Vec<String>,
    /// How many shards there are: the same number for each of those workers.
    pub shards: usize,
}

impl Layout {
    /// Whether a crew with these names, in order, is near enough to the first to go on with this layout.
    pub fn suits(&self, crew: &[String]) -> bool {
        let at_home = self.homes.iter().filter(|home| crew.binary_search(home).is_ok()).count();
        crew.len() <= self.homes.len() && 4 * at_home >= 3 * self.homes.len()
    }

    /// The owner of each shard, in a crew that it suits. Everyone owns at least one.
    pub fn owners(&self, crew: &[String]) -> Vec<Rank> {
        let ranks: Vec<Option<Rank>> = self.homes.iter().map(|home| crew.binary_search(home).ok()).collect();
        // A newcomer takes the place of a worker that is gone.
        let mut newcomers = (0..crew.len()).filter(|&rank| self.homes.binary_search(&crew[rank]).is_err());
        let ranks: Vec<_> = ranks.into_iter().map(|rank| rank.or_else(|| newcomers.next())).collect();
        let owner =
            |shard: usize| ranks[shard % ranks.len()].or_else(|| self.heirs(shard).find_map(|heir| ranks[heir]));
        (0..self.shards).map(|shard| owner(shard).expect("a crew has a worker")).collect()
    }

    /// For each shard, who would own it if its owner were lost.
    pub fn next_owners(&self, crew: &[String]) -> Vec<Rank> {
        let next = |(shard, owner): (usize, Rank)| {
            let mut heirs = self.heirs(shard).filter_map(|heir| crew.binary_search(&self.homes[heir]).ok());
            heirs.find(|&heir| heir != owner).unwrap_or(owner)
        };
        self.owners(crew).into_iter().enumerate().map(next).collect()
    }

    /// The places that a shard goes to if its home is gone, in order. The shards of one home begin at different ones.
    pub fn heirs(&self, shard: usize) -> impl Iterator<Item = usize> + use<> {
        let homes = self.homes.len();
        (0..homes - 1).map(move |attempt| (shard + 1 + (shard / homes + attempt) % (homes - 1)) % homes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owners(crew: &str) -> String {
        let names = |letters: &str| letters.chars().map(String::from).collect::<Vec<_>>();
        let (layout, crew) = (Layout { homes: names("abcd"), shards: 12 }, names(crew));
        assert!(layout.suits(&crew));
        layout.owners(&crew).into_iter().map(|rank| &*crew[rank]).collect()
    }

    #[test]
    fn only_a_lost_workers_shards_move() {
        assert_eq!(owners("abcd"), "abcdabcdabcd");
        assert_eq!(owners("acd"), "accdadcdaacd");
        assert_eq!(owners("acdx"), "axcdaxcdaxcd");
    }
}
