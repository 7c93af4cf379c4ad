//! Which rows to take from a column.

use std::sync::{Arc, OnceLock, Weak};

use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use parking_lot::Mutex;

use super::{Ints, gather};
use crate::simd;

/// Runs are long if they have so many rows on average.
const RUN_ROWS: usize = 128;

/// Row positions, in any order and with any repeats; some may be NULL. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Selection(Arc<Inner>);

#[derive(Debug, Default)]
struct Inner {
    rows: usize,
    /// Of a mask, they are listed only if someone asks.
    positions: OnceLock<Ints>,
    mask: Option<BooleanBuffer>,
    /// See [`Selection::cycle`].
    period: Option<usize>,
    long_runs: OnceLock<Option<Vec<u32>>>,
    ascends: OnceLock<bool>,
    nulls: Option<NullBuffer>,
    /// The results of [`Selection::after`], one for each earlier selection among a batch's columns.
    composed: Mutex<Vec<(Weak<Inner>, Selection)>>,
}

impl Selection {
    /// These rows.
    pub fn new(positions: Vec<u32>) -> Self {
        Self::with_nulls(positions, None)
    }

    /// These rows, and a NULL wherever `nulls` says so. The position under a NULL may be anything.
    pub fn with_nulls(positions: Vec<u32>, nulls: Option<NullBuffer>) -> Self {
        let positions = ScalarBuffer::<i32>::from(ScalarBuffer::from(positions).into_inner());
        Self::from_ints(Ints::new(positions), nulls)
    }

    /// As [`Selection::with_nulls`], without a copy or a pass: a narrow key can serve as the positions.
    pub fn from_ints(positions: Ints, nulls: Option<NullBuffer>) -> Self {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        let (rows, positions) = (positions.len(), positions.into());
        Self(Arc::new(Inner { rows, positions, nulls, ..Inner::default() }))
    }

    /// The rows whose bit is set, ascending.
    pub fn from_mask(mask: &BooleanBuffer) -> Self {
        let (rows, mask) = (simd::count_set(mask), Some(mask.clone()));
        Self(Arc::new(Inner { rows, mask, ..Inner::default() }))
    }

    /// All `rows` of a column in their order, so many `times` over. There is at least one.
    pub fn cycle(rows: usize, times: usize) -> Self {
        Self(Arc::new(Inner { rows: rows * times, period: Some(rows), ..Inner::default() }))
    }

    /// Each of these `rows`, so many `times` in a row. There is at least one.
    pub fn each_repeated(rows: std::ops::Range<i64>, times: usize) -> Self {
        let positions = simd::with_width!(simd::Width::holding(0, rows.end - 1), |T| {
            let mut positions = Vec::<T>::with_capacity(rows.clone().count() * times);
            rows.clone().for_each(|row| positions.resize(positions.len() + times, super::Int::wrap(row)));
            Ints::bounded(positions, rows.start, rows.end - 1)
        });
        let starts = (0..=positions.len() as u32).step_by(times.max(1));
        let long_runs = (times >= RUN_ROWS).then(|| starts.collect()).into();
        Self(Arc::new(Inner { rows: positions.len(), positions: positions.into(), long_runs, ..Inner::default() }))
    }

    /// The rows of one round, if it is a [`Selection::cycle`].
    pub fn period(&self) -> Option<usize> {
        self.0.period
    }

    /// Where each run of equal positions starts, and then the number of rows; if the runs are long.
    pub fn long_runs(&self) -> Option<&[u32]> {
        let changes = |rows: usize| {
            let changes = self.positions().changes(rows);
            ((simd::count_set(&changes) + 1) * RUN_ROWS <= rows).then_some(changes)
        };
        let find = || {
            changes(self.rows().min(32 * RUN_ROWS))?;
            Some(simd::run_bounds(&changes(self.rows())?))
        };
        let may_repeat = !self.is_filter() && self.period().is_none();
        (may_repeat && self.rows() >= RUN_ROWS).then(|| self.0.long_runs.get_or_init(find).as_deref())?
    }

    /// Whether each position is greater than the one before.
    pub fn ascends(&self) -> bool {
        let ascend = |rows: usize| {
            crate::with_ints!(self.positions(), |all| {
                let (earlier, later) = (simd::Side::Slots(&all[..rows - 1]), simd::Side::Slots(&all[1..rows]));
                !simd::zip_bits(earlier, later, rows - 1, |earlier, later| earlier >= later).has_true()
            })
        };
        self.rows() < 2 || *self.0.ascends.get_or_init(|| ascend(self.rows().min(RUN_ROWS)) && ascend(self.rows()))
    }

    /// How many rows it gives.
    pub fn rows(&self) -> usize {
        self.0.rows
    }

    /// The position of each.
    pub fn positions(&self) -> &Ints {
        self.0.positions.get_or_init(|| {
            if let Some(period) = self.0.period {
                return Ints::bounded(
                    Vec::from_iter(0..period as i32).repeat(self.rows() / period),
                    0,
                    period as i64 - 1,
                );
            }
            let mask = self.0.mask.as_ref().expect("a selection has positions or a mask");
            Ints::bounded(simd::set_positions(mask, self.rows()), 0, mask.len().max(1) as i64 - 1)
        })
    }

    /// Whether it was made from a mask, and so ascends and repeats no row.
    pub fn is_filter(&self) -> bool {
        self.0.mask.is_some()
    }

    /// The mask that it was made from.
    pub fn mask(&self) -> Option<&BooleanBuffer> {
        self.0.mask.as_ref()
    }

    /// Its mask, if that keeps at least one row in `gap`.
    pub(super) fn dense_mask(&self, gap: usize) -> Option<&BooleanBuffer> {
        self.0.mask.as_ref().filter(|mask| self.rows() * gap >= mask.len())
    }

    /// Which of them are rows, or `None` if all are.
    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.0.nulls.as_ref()
    }

    /// Whether both are clones of one selection.
    pub fn ptr_eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(super) fn slice(&self, offset: usize, rows: usize) -> Self {
        Self::from_ints(self.positions().slice(offset, rows), self.nulls().map(|nulls| nulls.slice(offset, rows)))
    }

    /// The one selection that does what `earlier` and then this one do.
    pub(super) fn after(&self, earlier: &Selection) -> Self {
        let mut composed = self.0.composed.lock();
        if let Some((_, both)) = composed.iter().find(|(known, _)| known.as_ptr() == Arc::as_ptr(&earlier.0)) {
            return both.clone();
        }
        self.assert_within(earlier.rows());
        let positions = gather::selected_ints(earlier.positions(), self);
        let both = Self::from_ints(positions, gather::nulls(earlier.nulls(), self));
        composed.retain(|(known, _)| known.strong_count() > 0);
        composed.push((Arc::downgrade(&earlier.0), both.clone()));
        both
    }

    /// The gathers clamp each position, because one under a NULL may be anything. That must not hide a bug.
    pub(super) fn assert_within(&self, rows: usize) {
        if let Some(mask) = &self.0.mask {
            return assert_eq!(mask.len(), rows, "a mask has a bit for each row");
        }
        if let Some(period) = self.0.period {
            return assert_eq!(period, rows, "a cycle has all rows");
        }
        let (positions, rows) = (self.positions(), 0..rows as i64);
        if rows.contains(&positions.min()) && rows.contains(&positions.max()) {
            return;
        }
        let count = rows.end as u64;
        let outside =
            crate::with_ints!(positions, |slots| simd::bits(slots, move |slot| super::Int::wide(slot) as u64 >= count));
        let within =
            !self.nulls().map_or_else(|| outside.clone(), |valid| simd::and(&outside, valid.inner())).has_true();
        assert!(within, "a selection names a row that its column does not have");
    }
}
