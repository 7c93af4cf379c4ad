//! Makes the addition of floats exact and cheap, by cutting each term along a fixed grid.
//!
//! A term becomes a coarse part, a fine part and a remainder. All coarse parts are whole multiples of one power of two,
//! so they add up as integers, in any order; and so do the fine parts. The remainder is zero unless the term is
//! millions of times smaller than the greatest that the grid is made for.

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

/// The greatest biased exponent of some terms.
pub(crate) fn greatest_exponent(terms: &[f64]) -> u64 {
    let exponent = |term: &f64| (term.abs().to_bits() >> FRACTION_BITS) as u32;
    simd::vectorised(
        #[inline(always)]
        |_| terms.iter().fold(0, |greatest, term| greatest.max(exponent(term))).into(),
    )
}

#[inline(always)]
pub(crate) fn plus(a: Parts, b: Parts) -> Parts {
    [a[0].wrapping_add(b[0]), a[1].wrapping_add(b[1])]
}

#[inline(always)]
pub(crate) fn minus(a: Parts, b: Parts) -> Parts {
    [a[0].wrapping_sub(b[0]), a[1].wrapping_sub(b[1])]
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

    /// For terms of at most the exponent that it was made for.
    pub fn cutter(self, greatest_exponent: u64) -> simd::Cutter {
        let limit = f64::from_bits((greatest_exponent + 1) << FRACTION_BITS);
        simd::Cutter { anchors: [self.coarse, self.fine], limit: limit * limit }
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

    /// Which terms have a remainder.
    pub fn with_remainder(self, terms: &[f64]) -> BooleanBuffer {
        let left = |term: f64, rounder: f64| term - (term + rounder - rounder);
        simd::bits(terms, move |term| left(left(term, self.coarse), self.fine) != 0.0)
    }
}
