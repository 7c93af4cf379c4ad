//! A join with no key, a condition, and a few right rows: bands of a score, or words to look for.
//!
//! Each right row is tried as constants against the whole batch, so no pair is listed until it is known to match.

use arrow::buffer::BooleanBuffer;
use baton_columns::{Batch, Kernels, Selection};

use super::Join;
use crate::{Result, keys::MISSING, lane::Downstream};

/// Each right row costs a pass of its own, which pays only over many left rows.
const LEAST_LEFT_ROWS: usize = 256;
const MOST_RIGHT_ROWS: usize = 64;

impl Join {
    pub(super) fn suits_bands(&self, left: &Batch, right: &Batch) -> bool {
        let spec = &self.spec;
        let is_keyless = spec.right_exprs.is_empty() && spec.condition.is_some() && !spec.keeps_right();
        let fits = left.rows() >= LEAST_LEFT_ROWS && (2..=MOST_RIGHT_ROWS).contains(&right.rows());
        is_keyless && fits && spec.kernels == Kernels::Fast
    }

    pub(super) fn push_bands(&self, left: Batch, right: &Batch, next: &mut Downstream) -> Result<()> {
        let (spec, rows) = (&self.spec, left.rows());
        let condition = spec.condition.as_ref().expect("bands have a condition");
        let mut bands = Vec::new();
        for row in 0..right.rows() {
            let constants = right.columns().iter().map(|column| column.repeat(row, rows)).collect();
            let pairs = spec.pairs(&left, &Batch::new(constants, rows));
            bands.push((condition.evaluate(&pairs, next.iteration)?[0].true_rows(), pairs));
        }
        let matched = bands.iter().fold(BooleanBuffer::new_unset(rows), |matched, (mask, _)| &matched | mask);
        let matches: usize = bands.iter().map(|(mask, _)| mask.count_set_bits()).sum();
        if spec.gives_pairs() && matches == rows && !matched.has_false() {
            // Each row is in just one band, so its columns pass as they are.
            let mut ids = vec![MISSING; rows];
            bands.iter().zip(0..).for_each(|((mask, _), id)| mask.set_indices().for_each(|row| ids[row] = id));
            return next.emit(spec.pairs(&left, &right.take(&Selection::new(ids))));
        }
        if spec.gives_pairs() {
            bands.iter().try_for_each(|(mask, pairs)| next.emit(pairs.filter(mask)))?;
        }
        self.emit_left(left, matched, next)
    }
}
