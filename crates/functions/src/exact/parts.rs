//! Where the [parts](super::grid) of several sums wait. Those of one group lie side by side, so a row finds all of them
//! with one look at its group, and in one line of the cache.

use std::ops::Range;

use baton_columns::simd;

use super::grid::{Grid, Parts, accumulate, minus, plus};
use crate::grouping::PLACES;

pub(super) const MOST_SUMS: usize = 4;
/// So few groups have [`PLACES`] each.
const FEW_GROUPS: usize = 64;
/// The parts of so many rows stay in the nearest cache.
const STEP_ROWS: usize = 64;

/// For each of a table's sums that has terms: its grid, and the terms.
type Cuts<'a> = [Option<(Grid, &'a [f64])>; MOST_SUMS];

pub(super) struct PartsTable {
    sums: usize,
    places: usize,
    /// For each group, each of its places, and each sum.
    parts: Vec<Parts>,
}

/// How many places each of so many groups has.
pub(super) fn places_of(groups: usize) -> usize {
    if groups <= FEW_GROUPS { PLACES } else { 1 }
}

impl PartsTable {
    pub fn new(sums: usize) -> Self {
        Self { sums, places: 1, parts: Vec::new() }
    }

    /// Makes room for so many groups, with [their places](places_of).
    pub fn resize(&mut self, groups: usize) {
        let (sums, places) = (self.sums, places_of(groups));
        if places != self.places {
            let mut parts = vec![[0; 2]; self.parts.len() / self.places * places];
            for (at, &old) in self.parts.iter().enumerate() {
                let new = &mut parts[at / (self.places * sums) * places * sums + at % sums];
                *new = plus(*new, old);
            }
            *self = Self { sums, places, parts };
        }
        self.parts.resize(self.parts.len().max(groups * places * sums), [0; 2]);
    }

    /// Empties one sum. Gives `take` the slot and the total of each group whose total is not zero.
    #[inline(always)]
    pub fn drain<S>(&mut self, sum: usize, slots: &mut [S], take: impl Fn(&mut S, Parts)) {
        for (slot, parts) in slots.iter_mut().zip(self.parts.chunks_exact_mut(self.places * self.sums)) {
            let mut total = std::mem::take(&mut parts[sum]);
            for place in 1..self.places {
                total = plus(total, std::mem::take(&mut parts[place * self.sums + sum]));
            }
            if total != [0; 2] {
                take(slot, total);
            }
        }
    }

    /// Adds each row's terms at its place.
    pub fn add(&mut self, cuts: &Cuts, places: &[u32]) {
        [scatter::<1>, scatter::<2>, scatter::<3>, scatter::<MOST_SUMS>][self.sums - 1](&mut self.parts, cuts, places)
    }

    /// Adds the terms of these `rows` to the groups of their runs.
    pub fn add_runs(
        &mut self,
        cuts: &Cuts,
        (groups, starts): (&[u32], &[u32]),
        rows: &Range<usize>,
        totals: &mut Vec<Parts>,
    ) {
        let first = starts.partition_point(|&start| start as usize <= rows.start) - 1;
        let last = starts.partition_point(|&start| (start as usize) < rows.end);
        totals.resize(rows.len() + 1, [0; 2]);
        for (sum, (grid, terms)) in cuts.iter().enumerate().filter_map(|(sum, cut)| Some((sum, (*cut)?))) {
            // No branch depends on the length of a run, which the processor could not guess.
            grid.cut_each(terms, totals);
            totals[rows.len()] = [0; 2];
            accumulate(totals);
            let (parts, stride, mut before) = (&mut self.parts[sum..], self.places * self.sums, [0; 2]);
            for (&group, &end) in groups[first..last].iter().zip(&starts[first + 1..]) {
                let (slot, total) =
                    (&mut parts[group as usize * stride], totals[rows.end.min(end as usize) - rows.start]);
                *slot = plus(*slot, minus(total, std::mem::replace(&mut before, total)));
            }
        }
    }
}

fn scatter<const SUMS: usize>(table: &mut [Parts], cuts: &Cuts, places: &[u32]) {
    let table = table.as_chunks_mut::<SUMS>().0;
    simd::vectorised(
        #[inline(always)]
        move |_| {
            let (table, mut parts) = (table, [[[0; 2]; STEP_ROWS]; SUMS]);
            for (step, places) in places.chunks(STEP_ROWS).enumerate() {
                for (parts, cut) in parts.iter_mut().zip(cuts) {
                    if let Some((grid, terms)) = *cut {
                        grid.cut_inline(&terms[step * STEP_ROWS..], parts);
                    }
                }
                for (row, &place) in (0..STEP_ROWS).zip(places) {
                    let mut totals = table[place as usize];
                    for sum in 0..SUMS {
                        totals[sum] = plus(totals[sum], parts[sum][row]);
                    }
                    table[place as usize] = totals;
                }
            }
        },
    )
}
