//! The exact sum of floating-point numbers, at little more than the price of a compensated sum.

use arrow::{
    array::AsArray,
    buffer::ScalarBuffer,
    compute::cast,
    datatypes::{DataType, Float64Type},
};
use baton_columns::Column;

use super::big::BigSum;
use crate::Result;

/// The sum is exactly `high + low + rest`. The two floats hold about 106 bits, which is enough for most data. Each
/// addition works out what it would lose, and only if that is not zero does it touch `rest`.
#[derive(Clone, Debug, Default)]
pub(crate) struct FloatSum {
    high: f64,
    low: f64,
    rest: Option<Box<BigSum>>,
}

/// The rounded sum, and what the rounding took from it (Knuth). The second is NaN if anything was not finite.
#[inline(always)]
pub(crate) fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let b_part = sum - a;
    (sum, (a - (sum - b_part)) + (b - b_part))
}

impl FloatSum {
    #[inline(always)]
    pub fn add(&mut self, term: f64) {
        let (high, error) = two_sum(self.high, term);
        let (low, lost) = two_sum(self.low, error);
        if lost == 0.0 {
            (self.high, self.low) = (high, low);
        } else {
            self.add_to_rest(term, 1);
        }
    }

    /// Adds both. Most groups get no more than one such pair.
    #[inline(always)]
    pub fn add_pair(&mut self, [high, low]: [f64; 2]) {
        if self.high == 0.0 && self.low == 0.0 {
            (self.high, self.low) = (high, low);
        } else {
            self.add(high);
            self.add(low);
        }
    }

    /// Takes out a term that was added before.
    pub fn remove(&mut self, term: f64) {
        if term.is_finite() { self.add(-term) } else { self.add_to_rest(term, -1) }
    }

    #[cold]
    fn add_to_rest(&mut self, term: f64, times: i64) {
        self.rest.get_or_insert_default().add(term, times);
    }

    /// The `f64` nearest to the sum. A zero is positive.
    #[inline]
    pub fn round(&self) -> f64 {
        self.rest.as_ref().map_or(self.high + self.low, |rest| self.round_with(rest))
    }

    fn round_with(&self, rest: &BigSum) -> f64 {
        let mut all = BigSum::clone(rest);
        all.add(self.high, 1);
        all.add(self.low, 1);
        all.round()
    }

    /// Two terms, which with [`Self::rest`] make up the sum.
    pub fn terms(&self) -> [f64; 2] {
        [self.high, self.low]
    }

    pub fn has_rest(&self) -> bool {
        self.rest.is_some()
    }

    /// What [`Self::terms`] leave out, for [`Self::add_rest`].
    pub fn rest(&self) -> Option<Vec<u8>> {
        self.rest.as_ref().map(|rest| postcard::to_stdvec(rest).expect("integers can be written to memory"))
    }

    /// Adds the [`Self::rest`] of another sum.
    pub fn add_rest(&mut self, bytes: &[u8]) {
        let other = postcard::from_bytes(bytes).expect("a partial sum arrives as it was sent");
        self.rest.get_or_insert_default().merge(&other);
    }
}

/// The slots of a column of any floating-point type.
pub(crate) fn float_terms(column: &Column) -> Result<ScalarBuffer<f64>> {
    match column.floats() {
        Some(floats) => Ok(floats.clone()),
        None => Ok(cast(&column.to_arrow()?, &DataType::Float64)?.as_primitive::<Float64Type>().values().clone()),
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;

    fn sum(terms: &[f64]) -> FloatSum {
        let mut sum = FloatSum::default();
        terms.iter().for_each(|&term| sum.add(term));
        sum
    }

    #[test]
    fn hard_cases_are_exactly_rounded() {
        let least = f64::from_bits(1);
        let half_ulp = f64::EPSILON / 2.0;
        let cases: &[(&[f64], f64)] = &[
            (&[-0.0], 0.0),
            (&[1e300, 1.0, 1e-300, -1e300, -1.0], 1e-300),
            (&[1.0, half_ulp], 1.0),
            (&[1.0, half_ulp, least], 1.0 + f64::EPSILON),
            (&[-1.0, -half_ulp, least], -1.0),
            (&[1e300, 1.0, least, least, -1e300, -1.0], 2.0 * least),
            (&[f64::MAX, f64::MAX, -f64::MAX], f64::MAX),
            (&[f64::MAX, f64::MAX], f64::INFINITY),
            (&[-f64::MAX, -f64::MAX, -f64::MAX, f64::INFINITY], f64::INFINITY),
            (&[f64::NEG_INFINITY, 1.0, f64::INFINITY], f64::NAN),
            (&[-f64::NAN, 1.0], f64::NAN),
        ];
        for (terms, want) in cases {
            assert_eq!(sum(terms).round().to_bits(), want.to_bits(), "{terms:?}");
        }
    }

    #[test]
    fn agrees_with_integer_arithmetic_in_any_order_and_split() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let scale = 2f64.powi(random.random_range(-1000..850));
            let mut terms: Vec<f64> = (0..random.random_range(1..60))
                .map(|_| (random.random::<i64>() >> random.random_range(0..64)) as f64)
                .map(|term| term * 2f64.powi((term.to_bits() % 57) as i32))
                .collect();
            let want = terms.iter().map(|&term| term as i128).sum::<i128>() as f64 * scale;
            terms.iter_mut().for_each(|term| *term *= scale);
            terms.extend([1e308, -1e308, 1e-320, -1e-320].iter().take(2 * random.random_range(0..3)));
            terms.shuffle(&mut random);
            let (first, second) = terms.split_at(random.random_range(0..terms.len()));
            let (mut merged, second) = (sum(first), sum(second));
            second.terms().into_iter().for_each(|term| merged.add(term));
            second.rest().inspect(|rest| merged.add_rest(rest));
            assert_eq!(merged.round().to_bits(), (want + 0.0).to_bits());
        }
    }

    #[test]
    fn removed_terms_leave_no_trace() {
        let mut sliding = sum(&[0.1, f64::NAN, 1e300, f64::INFINITY, 0.2]);
        [f64::NAN, 1e300, f64::INFINITY].into_iter().for_each(|term| sliding.remove(term));
        assert_eq!(sliding.round(), 0.1 + 0.2);
    }
}
