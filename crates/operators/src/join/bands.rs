//! A join with a few right rows, in all or for each key: bands of a score, words to look for, or cutoffs to compare.
//!
//! Each right row is tried as constants against the whole batch, or a run of one key, so no pair is listed until it is known to match.

use arrow::buffer::BooleanBuffer;
use baton_columns::{
    Batch, Kernels, Selection,
    simd::{self, Side},
};
use baton_plan::{Expr, ExprKind, Operator, Pipe};

use super::{Index, Join};
use crate::{
    Result,
    keys::{Id, MISSING},
    lane::Downstream,
};

/// Each right row costs a pass of its own, which pays only over many left rows.
const LEAST_LEFT_ROWS: usize = 256;
const MOST_RIGHT_ROWS: usize = 64;

/// If `readers` only add the pairs up: a position such that each has a key from that column or a later one, or no key.
/// Where that is in the right table, they sweep over its rows, as one does over cutoffs. Any other reader gains from
/// having the pairs of one left row together. `origins` has the join's column behind each of theirs.
pub(super) fn summed_from(readers: &[Pipe], origins: &[Option<usize>]) -> Option<usize> {
    let origin = |value: &Expr| if let ExprKind::Column(at) = value.kind { *origins.get(at)? } else { None };
    let of_reader = |pipe: &Pipe| match &pipe.operator {
        Operator::Aggregate(by) | Operator::PartialAggregate(by) if by.keys.is_empty() => Some(usize::MAX),
        Operator::Aggregate(by) | Operator::PartialAggregate(by) => by.keys.iter().filter_map(origin).max(),
        Operator::Project(values) => summed_from(&pipe.readers, &Vec::from_iter(values.iter().map(origin))),
        Operator::Filter(_) | Operator::Join(..) | Operator::UnlessLast => summed_from(&pipe.readers, origins),
        _ => None,
    };
    readers.iter().map(of_reader).min()?
}

impl Join {
    pub(super) fn suits_bands(&self, left: &Batch, right: &Batch) -> bool {
        let spec = &self.spec;
        let is_sweep = spec.summed_from.is_some_and(|first| first >= left.columns().len());
        let is_keyless = spec.right_exprs.is_empty() && (spec.condition.is_some() || is_sweep) && !spec.keeps_right();
        let fits = left.rows() >= LEAST_LEFT_ROWS && (2..=MOST_RIGHT_ROWS).contains(&right.rows());
        is_keyless && fits && spec.kernels == Kernels::Fast
    }

    /// Where each run of left rows with one of the `ids` starts, and then the number of rows; if bands suit them.
    pub(super) fn runs_for_bands(&self, ids: &[Id], index: &Index) -> Option<Vec<u32>> {
        let spec = &self.spec;
        let needs_no_order = spec.summed_from.is_some() || spec.search.is_some();
        let suits = spec.condition.is_some() || (spec.gives_pairs() && needs_no_order);
        let has_repeats = !spec.right_exprs.is_empty() && !index.keys.is_unique() && spec.row_key.is_empty();
        let is_large = ids.len() >= LEAST_LEFT_ROWS && spec.kernels == Kernels::Fast;
        (suits && has_repeats && is_large && !spec.keeps_right()).then_some(())?;
        let (earlier, later) = (Side::Slots(&ids[..ids.len() - 1]), Side::Slots(&ids[1..]));
        let changes = simd::zip_bits(earlier, later, ids.len() - 1, |earlier, later| earlier != later);
        let starts =
            (LEAST_LEFT_ROWS * (simd::count_set(&changes) + 1) <= ids.len()).then(|| simd::run_bounds(&changes))?;
        let has_few = |run: &[u32]| index.keys.rows_of(ids[run[0] as usize]).len() <= MOST_RIGHT_ROWS;
        starts.windows(2).all(has_few).then_some(starts)
    }

    pub(super) fn push_runs(
        &self,
        left: &Batch,
        (ids, starts): (&[Id], &[u32]),
        index: &Index,
        next: &mut Downstream,
    ) -> Result<()> {
        starts.windows(2).try_for_each(|run| {
            let (first, rows) = (run[0] as usize, (run[1] - run[0]) as usize);
            let (left, matches) = (left.slice(first, rows), index.keys.rows_of(ids[first]));
            match matches.len() {
                0 => self.matcher.emit_left(left, BooleanBuffer::new_unset(rows), next),
                count => self.push_bands(left, &index.rows.slice(matches.start as usize, count), next),
            }
        })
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
        self.matcher.emit_left(left, matched, next)
    }
}
