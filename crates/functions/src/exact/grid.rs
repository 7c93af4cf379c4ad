//! Makes the addition of floats exact and cheap, by cutting each term along a fixed grid.
//!
//! A term becomes a coarse part, a fine part and a remainder. All coarse parts are whole multiples of one power of two,
//! so they add up as integers, in any order; and so do the fine parts. The remainder is zero unless the term is
//! millions of times smaller than the greatest that the grid is made for.

use std::ops::RangeInclusive;

use arrow::buffer::BooleanBuffer;
use baton_columns::simd;

const FRACTION_BITS: u64 = 52;

/// A coarse and a fine part, each in its own unit.
pub(crate) type Parts = [i64; 2];

/// Adding one of these numbers rounds a term to a multiple of its last bit, and leaves that multiple in the low bits.
#[derive(Clone, Copy)]
pub(crate) struct Grid {
    coarse: f64,
    fine: f64,
}

/// Bounds on the biased exponents of the terms that are not zero.
pub(crate) fn exponents(terms: &[f64]) -> RangeInclusive<u64> {
    simd::vectorised(
        #[inline(always)]
        |_| {
            let (mut least, mut greatest) = (u64::MAX, 0);
            for term in terms {
                let size = term.abs().to_bits();
                (least, greatest) = (least.min(size.wrapping_sub(1)), greatest.max(size));
            }
            least >> FRACTION_BITS..=greatest >> FRACTION_BITS
        },
    )
}

#[inline(always)]
pub(crate) fn plus(a: Parts, b: Parts) -> Parts {
    [a[0] + b[0], a[1] + b[1]]
}

#[inline(always)]
pub(crate) fn minus(a: Parts, b: Parts) -> Parts {
    [a[0] - b[0], a[1] - b[1]]
}

impl Grid {
    /// For terms of at most this exponent, whose parts are then at most 2 to the power of `part_bits`, which is at most 50.
    /// `None` if a sum of parts might not be finite.
    pub fn new(greatest_exponent: u64, part_bits: u64) -> Option<Self> {
        let exponent = greatest_exponent.max(2 * part_bits + 2) + 1 + FRACTION_BITS - part_bits;
        let one_and_a_half = |exponent: u64| f64::from_bits(exponent << FRACTION_BITS | 1 << (FRACTION_BITS - 1));
        (exponent + 64 - FRACTION_BITS < 0x7ff)
            .then(|| Self { coarse: one_and_a_half(exponent), fine: one_and_a_half(exponent - part_bits - 1) })
    }

    /// Whether a term of this exponent can have a remainder. If not, no greater one can.
    pub fn may_leave_remainder(self, exponent: u64) -> bool {
        exponent < self.fine.to_bits() >> FRACTION_BITS
    }

    /// Writes the parts of each term.
    pub fn cut_each(self, terms: &[f64], all: &mut [Parts]) {
        simd::vectorised(
            #[inline(always)]
            move |_| self.cut_inline(terms, all),
        )
    }

    /// The same, within a kernel.
    #[inline(always)]
    pub fn cut_inline(self, terms: &[f64], all: &mut [Parts]) {
        for (slot, &term) in all.iter_mut().zip(terms) {
            *slot = self.parts(self.cut(term).0, 1);
        }
    }

    /// The [values](Self::values) of the parts of a term that has no remainder.
    #[inline(always)]
    pub fn split(self, term: f64) -> [f64; 2] {
        let coarse = term + self.coarse - self.coarse;
        [coarse, term - coarse]
    }

    /// What the parts stand for. That is exact if each has at most 53 significant bits.
    #[inline(always)]
    pub fn values(self, [coarse, fine]: Parts) -> [f64; 2] {
        let unit = |rounder: f64| f64::from_bits(rounder.to_bits() + 1) - rounder;
        [coarse as f64 * unit(self.coarse), fine as f64 * unit(self.fine)]
    }

    #[inline(always)]
    pub fn remainder(self, term: f64) -> f64 {
        self.cut(term).1
    }

    /// Which terms have a remainder.
    pub fn with_remainder(self, terms: &[f64]) -> BooleanBuffer {
        simd::bits(terms, move |term| self.remainder(term) != 0.0)
    }

    /// From the sums of what [`Self::cut`] gives for so many terms.
    #[inline(always)]
    fn parts(self, [coarse, fine]: [u64; 2], terms: u64) -> Parts {
        let part = |sum: u64, rounder: f64| sum.wrapping_sub(rounder.to_bits().wrapping_mul(terms)) as i64;
        [part(coarse, self.coarse), part(fine, self.fine)]
    }

    /// Each part plus the bits of the number that has rounded it, and the remainder.
    #[inline(always)]
    fn cut(self, term: f64) -> ([u64; 2], f64) {
        let step = |term: f64, rounder: f64| {
            let rounded = term + rounder;
            (rounded.to_bits(), term - (rounded - rounder))
        };
        let (coarse, left) = step(term, self.coarse);
        let (fine, remainder) = step(left, self.fine);
        ([coarse, fine], remainder)
    }
}

/// Replaces each by the sum of those before it.
pub(crate) fn accumulate(all: &mut [Parts]) {
    let mut total = [0; 2];
    for parts in all {
        total = plus(total, std::mem::replace(parts, total));
    }
}
