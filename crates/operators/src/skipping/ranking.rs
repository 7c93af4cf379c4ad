//! Settles the rows that a partial top-k drops in every state of a box.
//!
//! If `k` rows of a group are sure to be at least so good, a row that is sure to be worse is never among the first `k`.
//! Those `k` rows are not worse than themselves, so they stay in doubt, and the lanes see them in every version.

use std::collections::BinaryHeap;

use baton_columns::{
    Bounds, Column, Kernels, Mask,
    simd::{self, Side},
};

use crate::{keys::KeyTable, order::Direction, partial_top_k::standings};

/// No more standings are kept. Any further group has all of its rows in doubt.
const MOST_STANDINGS: usize = 1 << 18;

/// What one lane of a pass has seen of a partial top-k's rows. A lower [standing](standings) is a better one.
pub(super) struct Ranking {
    limit: usize,
    groups: KeyTable,
    /// For each group, the `limit` lowest standings that rows are sure to have or to beat.
    best: Vec<BinaryHeap<i64>>,
    /// The greatest of those, once there are so many.
    thresholds: Vec<i64>,
}

impl Ranking {
    pub fn new(key: &[Column], limit: usize) -> Self {
        let groups = KeyTable::new(key.iter().map(Column::data_type), Kernels::Fast);
        Self { limit: limit.max(1), groups, best: Vec::new(), thresholds: Vec::new() }
    }

    /// The rows that may be among the first of their group, by the order's `first` value. `certain` are the rows that
    /// come, with this key, in every state.
    pub fn contenders(&mut self, key: &[Column], first: &Bounds, direction: Direction, certain: &Mask) -> Option<Mask> {
        let (low, high, unknown) = first.ends();
        let (best, worst) = if direction.descending { (high, low) } else { (low, high) };
        // An interval does not tell the two zeros apart.
        let (rows, direction) = (best.rows(), Direction { splits_zeros: false, ..direction });
        let (best, worst) = (standings(&best, direction)?, standings(&worst, direction)?);
        (self.groups.len().saturating_mul(self.limit) <= MOST_STANDINGS).then_some(())?;
        let ids = if key.is_empty() { vec![0; rows] } else { self.groups.insert(key, rows).ok()? };
        self.best.resize_with(self.groups.len().max(1), BinaryHeap::new);
        self.thresholds.resize(self.best.len(), i64::MAX);

        let improving = self.meeting(&ids, &worst).and(certain).without(&unknown);
        for row in improving.bits(rows).set_indices() {
            let (kept, threshold) = (&mut self.best[ids[row] as usize], &mut self.thresholds[ids[row] as usize]);
            if worst[row] < *threshold {
                kept.push(worst[row]);
                if kept.len() > self.limit {
                    kept.pop();
                }
                *threshold = kept.peek().copied().filter(|_| kept.len() == self.limit).unwrap_or(i64::MAX);
            }
        }
        Some(self.meeting(&ids, &best).or(&unknown))
    }

    fn meeting(&self, ids: &[u32], standings: &[i64]) -> Mask {
        let thresholds = simd::map(ids, |id| self.thresholds[id as usize]);
        Mask::new(simd::zip_bits(Side::Slots(standings), Side::Slots(&thresholds), ids.len(), |own, most| own <= most))
    }
}
