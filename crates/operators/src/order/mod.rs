//! Sorts rows, one column at a time. A column is read only for the rows that the columns before it leave tied, so the
//! many tie-breakers that make an order total cost almost nothing.

mod buckets;
mod digits;
mod external;
mod packing;
mod presorted;
pub(crate) mod radix;

use std::ops::Range;

use baton_columns::{Column, Kernels, Selection, is_stored_as_ints};
use baton_plan::has_floats;
pub(crate) use buckets::Buckets;
pub(crate) use digits::{Digits, Direction, batch_ordinals};
pub(crate) use external::{ExternalSort, splitting_zeros};
use packing::Packing;
pub(crate) use presorted::{Presorted, changes_if_sorted};

use crate::Result;

/// Row numbers, sorted as far as the columns so far can tell.
pub(crate) struct Order {
    rows: Vec<u32>,
    ties: Vec<Tie>,
    kernels: Kernels,
}

/// Two or more neighbours in [`Order::rows`] that are equal so far.
struct Tie {
    places: Range<usize>,
    /// How many of the first of them matter. The others are left in no order, unless they tie with one that does.
    wanted: usize,
}

impl Order {
    /// Rows that are sorted by their bucket, of each of which the first `wanted` matter.
    pub fn new(Buckets { rows, starts }: &Buckets, wanted: usize, kernels: Kernels) -> Self {
        let stretches = starts.windows(2).map(|ends| ends[0] as usize..ends[1] as usize);
        let ties = stretches.filter(|places| places.len() > 1 && wanted > 0).map(|places| Tie { places, wanted });
        Self { rows: rows.clone(), ties: ties.collect(), kernels }
    }

    pub fn into_rows(self) -> Vec<u32> {
        self.rows
    }

    /// The same, with rows that tie in the order of their numbers.
    pub fn into_stable_rows(mut self) -> Vec<u32> {
        self.ties.iter().for_each(|tie| self.rows[tie.places.clone()].sort_unstable());
        self.rows
    }

    pub fn has_ties(&self) -> bool {
        !self.ties.is_empty()
    }

    /// For each place, whether its row ties with the one before.
    pub fn is_tied(&self) -> Vec<bool> {
        let mut is_tied = vec![false; self.rows.len()];
        self.ties.iter().for_each(|tie| is_tied[tie.places.start + 1..tie.places.end].fill(true));
        is_tied
    }

    /// Sorts the rows that are still tied by these columns, the first being the most significant.
    pub fn refine(&mut self, keys: impl IntoIterator<Item = (Column, Direction)>) -> Result<()> {
        let mut keys = keys.into_iter().peekable();
        while let Some(longest) = self.ties.iter().map(|tie| tie.places.len()).max()
            && let Some((column, direction)) = keys.next()
        {
            let mut tied = Vec::with_capacity(self.ties.iter().map(|tie| tie.places.len()).sum());
            self.ties.iter().for_each(|tie| tied.extend_from_slice(&self.rows[tie.places.clone()]));
            let selection = Selection::new(tied.clone());
            let place_bits = longest.next_power_of_two().ilog2();
            let mut digits = Digits::new(&column.take(&selection), direction, self.kernels)?;
            // While many ties are likely to remain, it is cheaper to sort by the next integers in the same pass.
            while self.kernels == Kernels::Fast
                && digits.bits < place_bits + 4
                && let Some((column, direction)) =
                    keys.peek().filter(|(column, _)| is_stored_as_ints(column.data_type()))
            {
                let next = Digits::new(&column.take(&selection), *direction, self.kernels)?;
                if digits.bits + next.bits + place_bits > u64::BITS {
                    break;
                }
                digits.append(&next);
                keys.next();
            }
            if digits.bits > 0 {
                self.sort_ties(&tied, &digits);
            }
        }
        Ok(())
    }

    /// Orders the rows that differ only in the sign of a zero, so that no tie is left that a reader could notice.
    pub fn split_zeros<'a>(&mut self, columns: impl IntoIterator<Item = &'a Column>) -> Result<()> {
        let floats = columns.into_iter().filter(|column| has_floats(column.data_type()));
        self.refine(floats.map(|column| (column.clone(), Direction::BY_BITS)))
    }

    /// `tied` and `digits` list the rows of all ties, end to end.
    fn sort_ties(&mut self, tied: &[u32], digits: &Digits) {
        let (mut words, mut spare, mut offset) = (Vec::new(), Vec::new(), 0);
        for Tie { places, wanted } in std::mem::take(&mut self.ties) {
            let own = offset..offset + places.len();
            offset = own.end;
            let (rows, values) = (&tied[own.clone()], &digits.values[own]);
            let packing = Packing::of(values, digits.bits, self.kernels);
            let sorted = packing.sort(values, wanted, &mut words, &mut spare);
            for (row, &word) in self.rows[places.clone()].iter_mut().zip(&words) {
                *row = rows[packing.place(word)];
            }
            packing.find_ties(&words[..sorted], values, |Range { start, end }| {
                if start < wanted {
                    self.ties.push(Tie { places: places.start + start..places.start + end, wanted: wanted - start });
                }
            });
        }
    }
}
