//! Makes plain floating-point addition exact, for one batch, by cutting each term along a fixed grid.
//!
//! A term becomes a coarse part, a fine part and a remainder. All coarse parts are small multiples of one power of two,
//! so they add up without rounding, in any order; and so do the fine parts. The remainder is zero unless the term is
//! some ten million times smaller than the batch's greatest.

use arrow::buffer::BooleanBuffer;
use baton_columns::simd;

const FRACTION_BITS: u64 = 52;
/// There is room for 2^15 terms in a sum.
const HEADROOM_BITS: u64 = 15;
/// The distance between the two grids.
const PART_BITS: u64 = FRACTION_BITS + 1 - HEADROOM_BITS;

/// Adding one of these numbers, and taking it away again, rounds a term to a multiple of its last bit.
#[derive(Clone, Copy)]
pub(crate) struct Grid {
    coarse: f64,
    fine: f64,
}

impl Grid {
    /// A grid for these terms, unless they are too many, or one is not finite or is close to that.
    pub fn new(terms: &[f64]) -> Option<Self> {
        let greatest = simd::vectorised(
            #[inline(always)]
            |_| {
                let mut greatest = 0;
                for term in terms {
                    greatest = term.abs().to_bits().max(greatest);
                }
                greatest
            },
        );
        let exponent = (greatest >> FRACTION_BITS).max(2 * PART_BITS) + 1 + HEADROOM_BITS;
        let one_and_a_half = |exponent: u64| f64::from_bits(exponent << FRACTION_BITS | 1 << (FRACTION_BITS - 1));
        (exponent < 0x7ff && terms.len() <= 1 << HEADROOM_BITS)
            .then(|| Self { coarse: one_and_a_half(exponent), fine: one_and_a_half(exponent - PART_BITS) })
    }

    /// Adds a term's coarse and fine parts to their sums.
    #[inline(always)]
    pub fn add(self, sums: &mut [f64; 2], term: f64) {
        let [coarse, fine, _] = self.cut(term);
        *sums = [sums[0] + coarse, sums[1] + fine];
    }

    /// The sums of all coarse and of all fine parts.
    pub fn total(self, terms: &[f64]) -> [f64; 2] {
        const LANES: usize = 16;
        let (chunks, rest) = terms.as_chunks::<LANES>();
        let lanes = simd::vectorised(
            #[inline(always)]
            move |_| {
                let (mut coarse, mut fine) = ([0.0; LANES], [0.0; LANES]);
                for chunk in chunks {
                    for lane in 0..LANES {
                        let parts = self.cut(chunk[lane]);
                        coarse[lane] += parts[0];
                        fine[lane] += parts[1];
                    }
                }
                [coarse, fine]
            },
        );
        let mut sums = lanes.map(|lanes| lanes.iter().sum());
        rest.iter().for_each(|&term| self.add(&mut sums, term));
        sums
    }

    /// The sums of the coarse and of the fine parts before each term, and then of all. The difference of two is exact.
    pub fn running_totals(self, terms: &[f64]) -> Vec<[f64; 2]> {
        let (mut totals, mut sums) = (Vec::with_capacity(terms.len() + 1), [0.0; 2]);
        totals.push(sums);
        totals.extend(terms.iter().map(move |&term| {
            self.add(&mut sums, term);
            sums
        }));
        totals
    }

    #[inline(always)]
    pub fn remainder(self, term: f64) -> f64 {
        self.cut(term)[2]
    }

    /// Which terms have a remainder.
    pub fn with_remainder(self, terms: &[f64]) -> BooleanBuffer {
        simd::bits(terms, move |term| self.remainder(term) != 0.0)
    }

    #[inline(always)]
    fn cut(self, term: f64) -> [f64; 3] {
        let coarse = (term + self.coarse) - self.coarse;
        let left = term - coarse;
        let fine = (left + self.fine) - self.fine;
        [coarse, fine, left - fine]
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::{super::big::BigSum, *};

    #[test]
    fn a_full_batch_of_any_size_of_terms_loses_nothing() {
        let mut random = StdRng::seed_from_u64(1);
        for exponent in [0, 1, 40, 75, 76, 77, 1023, 2029, 2030] {
            for (spread, signs) in [(0, 0), (0, 1), (30, 1), (2000, 1)] {
                let mut term = || {
                    let exponent: u64 = exponent - random.random_range(0..=spread.min(exponent));
                    let fraction = !(random.random::<u64>() >> random.random_range(0..64)) & ((1 << FRACTION_BITS) - 1);
                    f64::from_bits(random.random_range(0..=signs) << 63 | exponent << FRACTION_BITS | fraction)
                };
                let terms: Vec<f64> = (0..1 << HEADROOM_BITS).map(|_| term()).collect();
                let (grid, mut difference) = (Grid::new(&terms).unwrap(), BigSum::default());
                for &term in &terms {
                    difference.add(term, 1);
                    difference.add(grid.remainder(term), -1);
                }
                grid.total(&terms).into_iter().for_each(|sum| difference.add(sum, -1));
                assert_eq!(difference.round(), 0.0, "exponent {exponent}, spread {spread}");
                let (totals, rows) = (grid.running_totals(&terms), random.random_range(0..terms.len())..terms.len());
                assert_eq!(
                    [0, 1].map(|part| totals[rows.end][part] - totals[rows.start][part]),
                    grid.total(&terms[rows])
                );
            }
        }
        assert!([f64::MAX, f64::INFINITY, -f64::NAN].iter().all(|&term| Grid::new(&[1.0, term]).is_none()));
    }
}
