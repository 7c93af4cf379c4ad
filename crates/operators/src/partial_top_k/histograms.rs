//! Finds thresholds without a sort, by counting each group's rows in buckets of their standings.

use crate::keys::Id;

const BUCKETS: usize = 128;
/// The counts of more groups would leave the cache, and take longer to read than a batch does.
pub(super) const MOST_GROUPS: usize = 256;

/// The first bucket also has all standings below it, and the last all those above it.
pub(super) struct Histograms {
    least: i64,
    /// A bucket is two to the power of this wide.
    shift: u32,
    counts: Vec<[u32; BUCKETS]>,
}

impl Histograms {
    /// With buckets that span these standings, which are taken to be typical.
    pub fn spanning(standings: &[i64]) -> Self {
        let (least, most) = standings.iter().fold((i64::MAX, i64::MIN), |(a, b), &own| (a.min(own), b.max(own)));
        let bits = u64::BITS - most.abs_diff(least).leading_zeros();
        Self { least, shift: bits.saturating_sub(BUCKETS.ilog2()), counts: Vec::new() }
    }

    /// Counts these rows, whose groups are among the first `groups`.
    pub fn add(&mut self, groups: usize, rows: impl Iterator<Item = (Id, i64)>) {
        self.counts.resize(groups, [0; BUCKETS]);
        for (group, standing) in rows {
            let bucket = (standing.max(self.least).abs_diff(self.least) >> self.shift).min(BUCKETS as u64 - 1);
            let count = &mut self.counts[group as usize][bucket as usize];
            *count = count.saturating_add(1);
        }
    }

    /// A standing that at least `limit` of a group's rows have or beat, if one is known.
    pub fn threshold(&self, group: usize, limit: usize) -> Option<i64> {
        let mut rows = 0;
        let bucket = self.counts[group][..BUCKETS - 1].iter().position(|&count| {
            rows += count as usize;
            rows >= limit
        })?;
        (i128::from(self.least) + ((bucket as i128 + 1) << self.shift) - 1).try_into().ok()
    }
}
