//! A join with no key and a few right rows: bands of a score, words to look for, or cutoffs to compare.
//!
//! Each right row is tried as constants against the whole batch, so no pair is listed until it is known to match.

use arrow::buffer::BooleanBuffer;
use baton_columns::{Batch, Kernels, Selection};
use baton_plan::{Expr, ExprKind, Operator, Pipe};

use super::Join;
use crate::{Result, keys::MISSING, lane::Downstream};

/// Each right row costs a pass of its own, which pays only over many left rows.
const LEAST_LEFT_ROWS: usize = 256;
const MOST_RIGHT_ROWS: usize = 64;

/// Whether all that `readers` do with the pairs is to add them up for each right row, as a sweep over cutoffs does.
/// Other readers gain from having the pairs of one left row together. `is_right` says which columns come from there.
pub(super) fn are_summed_by_right_row(readers: &[Pipe], is_right: &[bool]) -> bool {
    let reads_right = |value: &Expr| matches!(value.kind, ExprKind::Column(at) if is_right.get(at) == Some(&true));
    readers.iter().all(|pipe| match &pipe.operator {
        Operator::Aggregate(by) | Operator::PartialAggregate(by) => {
            by.keys.is_empty() || by.keys.iter().any(reads_right)
        }
        Operator::Project(values) => {
            are_summed_by_right_row(&pipe.readers, &Vec::from_iter(values.iter().map(reads_right)))
        }
        Operator::Filter(_) | Operator::Join(..) | Operator::UnlessLast => {
            are_summed_by_right_row(&pipe.readers, is_right)
        }
        _ => false,
    })
}

impl Join {
    pub(super) fn suits_bands(&self, left: &Batch, right: &Batch) -> bool {
        let spec = &self.spec;
        let is_keyless =
            spec.right_exprs.is_empty() && (spec.condition.is_some() || spec.is_sweep) && !spec.keeps_right();
        let fits = left.rows() >= LEAST_LEFT_ROWS && (2..=MOST_RIGHT_ROWS).contains(&right.rows());
        is_keyless && fits && spec.kernels == Kernels::Fast
    }

    pub(super) fn push_bands(&self, left: Batch, right: &Batch, next: &mut Downstream) -> Result<()> {
        let (spec, rows) = (&self.spec, left.rows());
        let mut all_pairs = (0..right.rows()).map(|row| {
            let constants = right.columns().iter().map(|column| column.repeat(row, rows)).collect();
            spec.pairs(&left, &Batch::new(constants, rows))
        });
        let Some(condition) = &spec.condition else { return all_pairs.try_for_each(|pairs| next.emit(pairs)) };
        let mut bands = Vec::new();
        for pairs in all_pairs {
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
