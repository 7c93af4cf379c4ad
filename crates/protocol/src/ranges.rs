//! The arithmetic of a sample sort: into how many ranges one version of a sink is cut, where, and who sorts each.
//!
//! All of it decides only who does the work. The rows and their order are the same with any ranges.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Rank, copies::Member};

/// A sample has so many rows for each [`Sizes::owner_bytes`]. An owner's share then varies by an eighth at most, as a
/// standard deviation, so that twice the even share is out of reach.
const SAMPLED_ROWS_PER_OWNER: u64 = 128;
/// No worker's sample has more than this part of its rows, however wide they are.
const SAMPLE_DIVISOR: u64 = 4;
/// Nor more rows than this. It is still enough for 320 owners if that worker has all the rows.
const MOST_SAMPLED_ROWS: u64 = 16 << 10;
/// Of wide rows it has about this much, as the coordinator sorts all samples at once; but so many rows for each range.
const WIDE_SAMPLE_BYTES: u64 = 16 << 20;
const WIDE_ROWS_PER_RANGE: u64 = 8;

/// What all workers of an epoch go by.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// How many workers there are.
    pub workers: usize,
    /// How many ranges a worker can sort at once.
    pub threads: usize,
    /// A sink of at most this size is sorted by the coordinator, and saved in the same file as the state.
    pub inline_bytes: u64,
    /// A sink gets one more owner for so many bytes, until every worker is one.
    pub owner_bytes: u64,
    /// An owner's share is cut into ranges of at most about this size, which it sorts one by one.
    pub range_bytes: u64,
}

/// Who sorts which of the ranges. They are dealt out to the owners like cards, so that a reader who fetches
/// neighbouring ranges at once gets them from many machines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// Those of the first ranges. No worker comes twice.
    pub owners: Vec<Rank>,
    /// How many ranges each has.
    pub ranges_each: usize,
    /// See [`Sizes::inline_bytes`].
    pub is_inline: bool,
}

impl Sizes {
    /// How many of a worker's rows go into the sample.
    pub fn sampled_rows(&self, rows: u64, bytes: u64) -> u64 {
        let wanted = (bytes * SAMPLED_ROWS_PER_OWNER).div_ceil(self.owner_bytes);
        let fitting = WIDE_SAMPLE_BYTES / (bytes / rows.max(1)).max(1);
        let most_if_wide = fitting.max((bytes * WIDE_ROWS_PER_RANGE).div_ceil(self.range_bytes));
        wanted.min(rows.div_ceil(SAMPLE_DIVISOR)).min(MOST_SAMPLED_ROWS).min(most_if_wide)
    }

    /// Whether a sink of this size is one range, which the coordinator sorts and keeps.
    pub fn is_inline(&self, bytes: u64) -> bool {
        bytes <= self.inline_bytes
    }

    /// For a sink of this size. The owners are consecutive in `rota`, which comes from [`by_machines_in_turn`]. If not
    /// all workers are needed, `turn` says which are.
    pub fn assign(&self, bytes: u64, coordinator: Rank, rota: &[Rank], turn: u64) -> Assignment {
        if self.is_inline(bytes) {
            return Assignment { owners: vec![coordinator], ranges_each: 1, is_inline: true };
        }
        let wanted = bytes.div_ceil(self.owner_bytes) as usize;
        let count = if 2 * wanted > self.workers { self.workers } else { wanted };
        let owners = (0..count).map(|owner| rota[(turn as usize * count + owner) % self.workers]).collect();
        let share = bytes / count as u64;
        let for_threads = (share / self.owner_bytes).min(self.threads as u64);
        let ranges_each = share.div_ceil(self.range_bytes).max(for_threads).max(1) as usize;
        Assignment { owners, ranges_each, is_inline: false }
    }
}

/// All workers: the first of each machine, then the second of each, and so on.
pub fn by_machines_in_turn(workers: &[Member]) -> Vec<Rank> {
    let mut counts = BTreeMap::new();
    let place = |member: &Member| *counts.entry(member.machine.clone()).and_modify(|count| *count += 1).or_insert(0);
    let mut places = Vec::from_iter(workers.iter().map(place).zip(0..));
    places.sort_unstable();
    places.into_iter().map(|(_, rank)| rank).collect()
}

impl Assignment {
    /// How many ranges there are.
    pub fn ranges(&self) -> usize {
        self.owners.len() * self.ranges_each
    }

    /// The places of the splitters in a sorted sample, given how many rows each of its rows stands for. There is one
    /// fewer than there are ranges, and a place may come several times.
    pub fn splitters(&self, weights: &[f64]) -> Vec<usize> {
        let rows_each = weights.iter().sum::<f64>() / self.ranges() as f64;
        let (mut place, mut rows_before) = (0, 0.0);
        let next = |range: usize| {
            while place + 1 < weights.len() && rows_before + weights[place] < rows_each * range as f64 {
                rows_before += weights[place];
                place += 1;
            }
            place
        };
        (1..self.ranges()).map(next).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SIZES: Sizes =
        Sizes { workers: 320, threads: 1, inline_bytes: 4 << 20, owner_bytes: 4 << 20, range_bytes: 32 << 20 };

    #[test]
    fn the_number_of_ranges_follows_the_size() {
        for (mib, owners, ranges_each) in [(0, 1, 1), (4, 1, 1), (9, 3, 1), (700, 320, 1), (30_000, 320, 3)] {
            let assignment = SIZES.assign(mib << 20, 7, &Vec::from_iter(0..320), 300);
            assert_eq!((BTreeSet::from_iter(&assignment.owners).len(), assignment.ranges_each), (owners, ranges_each));
        }
        assert_eq!(SIZES.assign(1, 7, &[], 300).owners, [7]);
    }

    #[test]
    fn a_sample_of_wide_rows_has_few_bytes_but_some_rows_for_each_range() {
        assert_eq!(SIZES.sampled_rows(4 << 20, 400 << 20), 12_800);
        assert_eq!(SIZES.sampled_rows(40 << 10, 400 << 20), 1638);
        assert_eq!(SIZES.sampled_rows(3200, 3200 << 20), 800);
    }

    #[test]
    fn neighbouring_ranges_are_on_different_machines() {
        assert_eq!(by_machines_in_turn(&crate::copies::tests::members("aaabbc")), [0, 3, 5, 1, 4, 2]);
    }

    #[test]
    fn splitters_go_by_weight() {
        let assignment = Assignment { owners: vec![0, 1], ranges_each: 2, is_inline: false };
        assert_eq!(assignment.splitters(&[1.0; 8]), [1, 3, 5]);
        assert_eq!(assignment.splitters(&[1.0, 1.0, 1.0, 9.0]), [2, 3, 3]);
        assert_eq!(assignment.splitters(&[5.0]), [0, 0, 0]);
    }
}
