//! For each group, how good a row must be to have a chance.
//!
//! A row's **standing** by a column is a number that never falls along the order, and means the same in every batch.

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_columns::{
    Column, Int, Ints, Selection, Values,
    simd::{self, Side},
    with_ints,
};
use baton_functions::ordering::{fixed_ordinals, float_to_ordinal};

use super::histograms::Histograms;
use crate::{keys::Id, order::Direction};

/// The standing that every row meets.
const NO_THRESHOLD: i64 = i64::MAX;

pub(super) struct Thresholds {
    /// Those of the order's first two columns, or of as many as it has.
    directions: Vec<Direction>,
    /// The greatest standing by the first column, and for a row that has just that, by the second.
    first: Vec<i64>,
    second: Vec<i64>,
    histograms: Option<Histograms>,
}

impl Thresholds {
    pub fn new(directions: &[Direction]) -> Self {
        Self {
            directions: directions.iter().take(2).copied().collect(),
            first: Vec::new(),
            second: Vec::new(),
            histograms: None,
        }
    }

    pub fn resize(&mut self, groups: usize) {
        self.first.resize(groups, NO_THRESHOLD);
        self.second.resize(groups, NO_THRESHOLD);
    }

    /// The rows that meet their threshold by the first column, if it has standings. Without `groups` there is only one.
    pub fn chances(&self, groups: Option<&[Id]>, column: &Column) -> Option<BooleanBuffer> {
        let direction = self.directions.first()?;
        let (flip, threshold) = (-i64::from(direction.descending), self.first[0]);
        Some(match (groups, column.values(), column.nulls()) {
            (None, Values::Int(ints), None) => {
                with_ints!(ints, |slots| simd::bits(slots, move |slot| slot.wide() ^ flip <= threshold))
            }
            (None, Values::Float(floats), None) => {
                simd::bits(floats, move |float| float_to_ordinal(float + 0.0) ^ flip <= threshold)
            }
            (None, ..) => simd::bits(&self.standings(0, column)?, move |standing| standing <= threshold),
            (Some(groups), Values::Int(ints), None) if let Some(chances) = self.narrow_chances(groups, ints, flip) => {
                chances
            }
            (Some(groups), ..) => self.chances_of_standings(groups, &self.standings(0, column)?),
        })
    }

    /// At least the rows that meet their threshold by the first column, which is `ints`. `groups` has that of each code.
    pub fn chances_by_code(&self, groups: &[Id], codes: &Selection, ints: &Ints) -> BooleanBuffer {
        fn compare<T: Int>(slots: &[T], bounds: &Ints, descending: bool) -> BooleanBuffer {
            let bounds = bounds.to_buffer::<T>();
            let (low, high) = if descending { (&bounds[..], slots) } else { (slots, &bounds[..]) };
            simd::zip_bits(Side::Slots(low), Side::Slots(high), slots.len(), |low, high| low <= high)
        }
        let descending = self.directions[0].descending;
        let bound = |&group: &Id| (self.first[group as usize] ^ -i64::from(descending)).clamp(ints.min(), ints.max());
        let bounds = Ints::new(Vec::from_iter(groups.iter().map(bound))).narrowed();
        let bounds = Column::from_ints(DataType::Int64, bounds, None).take(codes);
        with_ints!(ints, |slots| compare(slots, bounds.ints().expect("they are integers"), descending))
    }

    /// Scores mostly fit in 32 bits, and twice as many of those are looked up and compared at a time.
    fn narrow_chances(&self, groups: &[Id], ints: &Ints, flip: i64) -> Option<BooleanBuffer> {
        let fits = i64::from(i32::MIN) < ints.min() && ints.max() < i64::from(i32::MAX);
        (fits && self.first.len() <= groups.len()).then_some(())?;
        let narrow = simd::map(&self.first, |threshold| threshold.clamp(i32::MIN.into(), i32::MAX.into()) as i32);
        let (narrow, last) = (&narrow[..], narrow.len().checked_sub(1)? as Id);
        // SAFETY: the position is at most `last`.
        let thresholds = simd::map(groups, move |group| unsafe { *narrow.get_unchecked(group.min(last) as usize) });
        let standings = with_ints!(ints, |slots| simd::map(slots, move |slot| (slot.wide() ^ flip) as i32));
        Some(simd::zip_bits(Side::Slots(&standings), Side::Slots(&thresholds), groups.len(), |own, most| own <= most))
    }

    /// Whether a count has given any.
    pub fn has_counted(&self) -> bool {
        self.histograms.is_some()
    }

    /// Lowers them as far as a count of these rows and the earlier ones allows. No row may be counted twice.
    pub fn lower_by_count(&mut self, groups: &[Id], standings: &[i64], limit: usize) {
        let mut histograms = self.histograms.take().unwrap_or_else(|| Histograms::spanning(standings));
        histograms.add(self.first.len(), groups.iter().copied().zip(standings.iter().copied()));
        for group in 0..self.first.len() {
            self.lower(group, histograms.threshold(group, limit).unwrap_or(NO_THRESHOLD), NO_THRESHOLD);
        }
        self.histograms = Some(histograms);
    }

    /// As [`Self::chances`], given each row's standing by the first column.
    pub fn chances_of_standings(&self, groups: &[Id], standings: &[i64]) -> BooleanBuffer {
        compare(standings, &self.first, groups, |own, threshold| own <= threshold)
    }

    /// The rows that beat their threshold by the first of the order's `columns`, or else meet it by the second.
    pub fn chances_of_ties(&self, groups: &[Id], columns: &[Column]) -> Option<BooleanBuffer> {
        let meets =
            compare(&self.standings(1, columns.get(1)?)?, &self.second, groups, |own, threshold| own <= threshold);
        Some(&meets | &compare(&self.standings(0, &columns[0])?, &self.first, groups, |own, threshold| own < threshold))
    }

    /// No row that is behind its group's best in the order's first column has a chance.
    pub fn lower_to_best(&mut self, groups: Option<&[Id]>, column: &Column) {
        let Some(standings) = self.standings(0, column) else { return };
        match groups {
            Some(groups) => {
                groups.iter().zip(standings).for_each(|(&group, own)| self.lower(group as usize, own, NO_THRESHOLD))
            }
            None => self.lower(0, standings.into_iter().min().unwrap_or(NO_THRESHOLD), NO_THRESHOLD),
        }
    }

    /// In each of these groups, no row that is behind the given one of the order's `columns` has a chance.
    pub fn lower_to(&mut self, last_rows: &[(usize, usize)], columns: &[Column]) {
        let standings = |at: usize| self.standings(at, columns.get(at)?);
        let (Some(first), second) = (standings(0), standings(1)) else { return };
        for &(group, row) in last_rows {
            // A NULL shares its standing with the least or the greatest integer, and does not tie with it.
            let second = second.as_ref().filter(|_| ![i64::MIN, i64::MAX].contains(&first[row]));
            self.lower(group, first[row], second.map_or(NO_THRESHOLD, |second| second[row]));
        }
    }

    #[inline(always)]
    fn lower(&mut self, group: usize, first: i64, second: i64) {
        if first < self.first[group] || (first == self.first[group] && second < self.second[group]) {
            (self.first[group], self.second[group]) = (first, second);
        }
    }

    /// Each row's, by the order's column at this position.
    pub fn standings(&self, position: usize, column: &Column) -> Option<Vec<i64>> {
        standings(column, *self.directions.get(position)?)
    }
}

/// Each row's standing by a column, if its type has any.
pub(crate) fn standings(column: &Column, direction: Direction) -> Option<Vec<i64>> {
    let (ordinals, flip) = (fixed_ordinals(column, direction.splits_zeros)?, -i64::from(direction.descending));
    let mut standings = with_ints!(ordinals, |slots| simd::map(slots, move |slot| slot.wide() ^ flip));
    if let Some(nulls) = column.nulls() {
        let null = if direction.nulls_first { i64::MIN } else { i64::MAX };
        (!nulls.inner()).set_indices().for_each(|row| standings[row] = null);
    }
    Some(standings)
}

/// `test` of each row's standing and its group's threshold.
fn compare(standings: &[i64], thresholds: &[i64], groups: &[Id], test: impl Fn(i64, i64) -> bool) -> BooleanBuffer {
    let thresholds = simd::map(groups, |group| thresholds[group as usize]);
    simd::zip_bits(Side::Slots(standings), Side::Slots(&thresholds), groups.len(), test)
}
