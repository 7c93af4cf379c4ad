//! Where the [parts](super::grid) of several sums wait. Those of one group lie side by side, so a row finds all of them
//! with one look at its group, and in one line of the cache.

use baton_columns::simd::{self, Cuts, Simd};

use super::grid::{Parts, minus, plus};
use crate::grouping::PLACES;

pub(super) const MOST_SUMS: usize = 4;
/// So few groups have [`PLACES`] each.
const FEW_GROUPS: usize = 64;

pub(super) struct PartsTable {
    /// A power of two, so that no group has two lines.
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
        Self { sums: sums.next_power_of_two(), places: 1, parts: Vec::new() }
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

    /// Whether all parts of one sum are less than 2 to this power, either way.
    pub fn are_below(&self, sum: usize, bits: u32) -> bool {
        let mut all = 0;
        for own in self.parts.chunks_exact(self.sums) {
            all |= own[sum][0].unsigned_abs() | own[sum][1].unsigned_abs();
        }
        all >> bits == 0
    }

    /// Asks the memory for these places, if they may be far.
    #[inline(always)]
    pub fn ask_for(&self, places: &[u32]) {
        simd::ask_for_all(&self.parts, places.iter().map(|&place| place as usize * self.sums));
    }

    /// Adds the parts of each row of a step at its place.
    #[inline(always)]
    pub fn scatter(&mut self, simd: Simd, cuts: &[Cuts; MOST_SUMS], places: &[u32]) {
        match self.sums {
            1 => self.scatter_in::<1>(simd, cuts, places),
            2 => self.scatter_in::<2>(simd, cuts, places),
            _ => self.scatter_in::<MOST_SUMS>(simd, cuts, places),
        }
    }

    #[inline(always)]
    fn scatter_in<const WIDTH: usize>(&mut self, simd: Simd, cuts: &[Cuts; MOST_SUMS], places: &[u32]) {
        let (table, (eights, rest)) = (self.parts.as_chunks_mut::<WIDTH>().0, places.as_chunks::<8>());
        macro_rules! add {
            ($place:expr, $eight:expr, $row:expr) => {{
                let slot = &mut table[$place as usize];
                let mut totals = *slot;
                for sum in 0..WIDTH {
                    totals[sum] = plus(totals[sum], cuts[sum].parts(simd, $eight, $row));
                }
                *slot = totals;
            }};
        }
        for (eight, places) in eights.iter().enumerate() {
            for row in 0..8 {
                add!(places[row], eight, row);
            }
        }
        for (row, place) in rest.iter().enumerate() {
            add!(*place, eights.len(), row);
        }
    }

    /// Adds the terms of the step with these `rows` to one sum of the `groups` whose runs have them, and have these `ends`.
    #[inline(always)]
    pub fn add_runs(
        &mut self,
        simd: Simd,
        (sum, cuts): (usize, &Cuts),
        groups: &[u32],
        ends: &[u32],
        rows: [usize; 2],
    ) {
        // No branch depends on the length of a run, which the processor could not guess.
        let (parts, stride, mut before) = (&mut self.parts[sum..], self.places * self.sums, cuts.total_before(simd, 0));
        for (&group, &end) in groups.iter().zip(ends) {
            let (slot, total) =
                (&mut parts[group as usize * stride], cuts.total_before(simd, rows[1].min(end as usize) - rows[0]));
            *slot = plus(*slot, minus(total, std::mem::replace(&mut before, total)));
        }
    }
}
