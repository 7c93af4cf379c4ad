//! The exact sums of many groups, at the price of adding a pair of integers for each term.
//!
//! Terms come a tile at a time, and are cut along a [`Grid`]. Their parts wait as integers, and reach a group's
//! [`FloatSum`] only when they might overflow, when a term is too large for the grid, or at the end.

use std::ops::Range;

use baton_columns::{Column, TILE_ROWS, condense_runs, each_tile, simd};

use super::{
    FloatSum,
    grid::{Grid, Parts, accumulate, exponents, minus, plus},
};
use crate::Grouping;

/// A grid has room for terms that are 2 to this power times as large as any in the tile that it is made for.
const SLACK_BITS: u64 = 4;
/// Parts wait for at least so many terms, and for so many of each group.
const LEAST_ROOM: usize = 1 << 16;
const ROOM_PER_GROUP: usize = 64;
/// An addition in memory must wait for the last one to the same place, so few groups get several places each.
const FEW_GROUPS: usize = 64;
const PLACES_OF_FEW: usize = 4;
/// Runs are added up in registers if they have so many rows on average.
const LONG_RUN_ROWS: usize = 128;

#[derive(Default)]
pub(crate) struct GroupedSums {
    /// Less the parts that wait.
    pub sums: Vec<FloatSum>,
    waiting: Option<Waiting>,
}

struct Waiting {
    grid: Grid,
    /// The greatest exponent that a term may have, and how many more terms there is room for.
    exponent: u64,
    room: usize,
    /// So many for each group.
    places: usize,
    parts: Vec<Parts>,
}

/// Where the terms of a batch go.
enum Targets<'a> {
    /// As [`Grouping::Runs`].
    Runs(&'a [u32], &'a [u32]),
    /// Each row's position in [`Waiting::parts`], where each group has so many places.
    Places(&'a [u32], usize),
}

/// Adds each column of floats to its sums. What the columns have in common is computed once, and none is written out.
pub(crate) fn add_together(grouping: &Grouping, sums: &mut [&mut GroupedSums], terms: &[&Column]) {
    let Some(groups) = sums.first().map(|first| first.sums.len()) else { return };
    let mut ids;
    let targets = match grouping {
        Grouping::Runs { groups, starts } if groups.len() * LONG_RUN_ROWS <= terms[0].rows() => {
            return condense_runs(terms, starts, |at, run, term| sums[at].sums[groups[run] as usize].add(term));
        }
        Grouping::Runs { groups, starts } => Targets::Runs(groups, starts),
        _ => {
            ids = grouping.ids();
            if groups <= FEW_GROUPS {
                spread(ids.to_mut());
            }
            Targets::Places(&ids, if groups <= FEW_GROUPS { PLACES_OF_FEW } else { 1 })
        }
    };
    let mut scratch = vec![[0; 2]; TILE_ROWS.min(terms[0].rows()) + 1];
    each_tile(terms, |rows, tiles| {
        sums.iter_mut().zip(tiles).for_each(|(sums, terms)| sums.add_tile(&targets, rows.clone(), terms, &mut scratch))
    });
}

/// Turns groups into places, such that neighbours never have the same.
fn spread(ids: &mut [u32]) {
    simd::vectorised(
        #[inline(always)]
        |_| {
            for (row, id) in ids.iter_mut().enumerate() {
                *id = *id * PLACES_OF_FEW as u32 + row as u32 % PLACES_OF_FEW as u32;
            }
        },
    );
}

impl Targets<'_> {
    fn group(&self, row: usize) -> usize {
        match self {
            Self::Runs(groups, starts) => groups[starts.partition_point(|&start| start as usize <= row) - 1] as usize,
            Self::Places(positions, places) => positions[row] as usize >> places.ilog2(),
        }
    }
}

impl GroupedSums {
    /// The whole sums.
    pub fn settle(&mut self) -> &[FloatSum] {
        if let Some(Waiting { grid, places, parts, .. }) = self.waiting.take() {
            for (sum, parts) in self.sums.iter_mut().zip(parts.chunks(places)) {
                let total = parts.iter().copied().fold([0; 2], plus);
                let rounded = total.map(|part| part as f64 as i64);
                for parts in [rounded, minus(total, rounded)].into_iter().filter(|parts| *parts != [0; 2]) {
                    sum.add_pair(grid.values(parts));
                }
            }
        }
        &self.sums
    }

    /// Makes room for these terms to wait, and says whether it could. One may be too large for any grid.
    fn make_room(&mut self, terms: &[f64], exponent: u64, places: usize) -> bool {
        let fits = |it: &Waiting| exponent <= it.exponent && terms.len() <= it.room && places == it.places;
        if !self.waiting.as_ref().is_some_and(fits) {
            let room = LEAST_ROOM.max(ROOM_PER_GROUP * self.sums.len()).next_power_of_two();
            let exponent = exponent + SLACK_BITS;
            let Some(grid) = Grid::new(exponent, 62 - u64::from(room.ilog2())) else { return false };
            self.settle();
            self.waiting = Some(Waiting { grid, exponent, room, places, parts: Vec::new() });
        }
        true
    }

    fn add_tile(&mut self, targets: &Targets, rows: Range<usize>, terms: &[f64], scratch: &mut [Parts]) {
        let (least, greatest) = exponents(terms).into_inner();
        let has_room =
            self.make_room(terms, greatest, if let Targets::Places(_, places) = targets { *places } else { 1 });
        let Some(Waiting { grid, room, places, parts, .. }) = self.waiting.as_mut().filter(|_| has_room) else {
            return rows.zip(terms).for_each(|(row, &term)| self.sums[targets.group(row)].add(term));
        };
        *room -= terms.len();
        parts.resize(*places * self.sums.len(), [0; 2]);
        match *targets {
            Targets::Runs(groups, starts) => add_runs(*grid, parts, (groups, starts), &rows, terms, scratch),
            Targets::Places(positions, _) => {
                grid.cut_each(terms, scratch);
                scatter(parts, &positions[rows.clone()], scratch);
            }
        }
        if grid.may_leave_remainder(least) {
            for at in grid.with_remainder(terms).set_indices() {
                self.sums[targets.group(rows.start + at)].add(grid.remainder(terms[at]));
            }
        }
    }
}

#[inline(never)]
fn scatter(sums: &mut [Parts], positions: &[u32], terms: &[Parts]) {
    let mut add = |(&at, &term): (&u32, &Parts)| sums[at as usize] = plus(sums[at as usize], term);
    let ((fours, rest), terms) = (positions.as_chunks::<4>(), terms[..positions.len()].as_chunks::<4>());
    fours.iter().zip(terms.0).for_each(|(four, terms)| four.iter().zip(terms).for_each(&mut add));
    rest.iter().zip(terms.1).for_each(add);
}

/// Adds the terms of these `rows`.
fn add_runs(
    grid: Grid,
    sums: &mut [Parts],
    (groups, starts): (&[u32], &[u32]),
    rows: &Range<usize>,
    terms: &[f64],
    scratch: &mut [Parts],
) {
    let first = starts.partition_point(|&start| start as usize <= rows.start) - 1;
    let runs = first..starts.partition_point(|&start| (start as usize) < rows.end);
    let bound = |run: usize| (starts[run] as usize).clamp(rows.start, rows.end) - rows.start;
    let mut add = |run: usize, parts| sums[groups[run] as usize] = plus(sums[groups[run] as usize], parts);
    // No branch depends on the length of a run, which the processor could not guess.
    grid.cut_each(terms, scratch);
    scratch[terms.len()] = [0; 2];
    accumulate(&mut scratch[..=terms.len()]);
    runs.for_each(|run| add(run, minus(scratch[bound(run + 1)], scratch[bound(run)])));
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn terms_of_any_size_in_any_grouping_lose_nothing() {
        let mut random = StdRng::seed_from_u64(1);
        for exponent in [0, 1, 40, 75, 76, 77, 89, 90, 91, 1023, 2023, 2024, 2029, 2030] {
            for (spread, signs) in [(0, 0), (0, 1), (30, 1), (2000, 1)] {
                let mut sums = GroupedSums::default();
                let mut added = Vec::new();
                // More than a grid has room for, in runs and scattered, while the groups become many.
                for (groups, run_rows) in [(1, 40_000), (1, 40_000), (3, 1), (3, 300), (100, 5), (100, 1)] {
                    let mut term = |row: u64| {
                        let greatest: u64 = exponent - if row < 1024 { SLACK_BITS.min(exponent) } else { 0 };
                        let exponent = greatest - random.random_range(0..=spread.min(greatest));
                        let fraction = !(random.random::<u64>() >> random.random_range(0..64)) & ((1 << 52) - 1);
                        f64::from_bits(random.random_range(0..=signs) << 63 | exponent << 52 | fraction)
                    };
                    let terms = Vec::from_iter((0..1 << 15).map(&mut term));
                    let starts = Vec::from_iter((0..1 << 15).step_by(run_rows).chain([1 << 15]));
                    let ids = starts[1..].iter().map(|_| random.random_range(0..groups)).collect();
                    let grouping =
                        if run_rows == 1 { Grouping::Ids(ids) } else { Grouping::Runs { groups: ids, starts } };
                    added.extend(grouping.ids().iter().copied().zip(terms.clone()));
                    sums.sums.resize_with(groups as usize, FloatSum::default);
                    add_together(&grouping, &mut [&mut sums], &[&Column::from_floats(terms, None)]);
                }
                let mut differences = sums.settle().to_vec();
                added.into_iter().for_each(|(group, term)| differences[group as usize].remove(term));
                assert!(differences.iter().all(|it| it.round() == 0.0), "exponent {exponent}, spread {spread}");
            }
        }
        let grid = |term| Grid::new(*exponents(&[1.0, term]).end(), 46);
        assert!([f64::MAX, f64::INFINITY, -f64::NAN].into_iter().all(|term| grid(term).is_none()));
    }
}
