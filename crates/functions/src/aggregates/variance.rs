//! The variance and the standard deviation, of a sample and of a population.

use super::moments::{OfMoments, Statistic, Sums};
use crate::{
    Aggregate,
    exact::{Dyadic, FloatSum},
};

pub(super) const FUNCTIONS: &[&dyn Aggregate] = &[
    &OfMoments(&["var_samp", "var", "variance", "var_sample"], Variance { is_sample: true, is_root: false }),
    &OfMoments(&["var_pop", "var_population"], Variance { is_sample: false, is_root: false }),
    &OfMoments(&["stddev_samp", "stddev"], Variance { is_sample: true, is_root: true }),
    &OfMoments(&["stddev_pop"], Variance { is_sample: false, is_root: true }),
];

#[derive(Clone, Copy)]
struct Variance {
    is_sample: bool,
    is_root: bool,
}

impl Statistic for Variance {
    const ARGUMENTS: usize = 1;

    fn products(&self) -> &'static [[usize; 2]] {
        &[[0, 0]]
    }

    /// As in DuckDB, a population of one has 0, whatever its value.
    fn result(&self, sums: &Sums) -> Option<f64> {
        let count = sums.count;
        if count < 2 {
            return (count == 1 && !self.is_sample).then_some(0.0);
        } else if !sums.are_finite() {
            return Some(f64::NAN);
        }
        sums.as_floats().and_then(|sums| self.of_whole_numbers(count, sums)).or_else(|| {
            let divisor = Dyadic::from(count).times(&(count - i64::from(self.is_sample)).into());
            Some(sums.spread(0).over(&divisor, self.is_root))
        })
    }
}

impl Variance {
    /// The same result without big integers, if the group is small and its sums are whole numbers.
    fn of_whole_numbers(&self, count: i64, sums: [&FloatSum; 3]) -> Option<f64> {
        let whole = |sum: &FloatSum| {
            let (mut rest, value) = (sum.clone(), sum.round());
            (value.abs() < 1e15 && value.fract() == 0.0).then_some(())?;
            rest.remove(value);
            (rest.round() == 0.0).then_some(value as i128)
        };
        let divisor = u128::from(u16::try_from(count.checked_mul(count - i64::from(self.is_sample))?).ok()?);
        let spread = (whole(sums[1])? + whole(sums[2])?) * i128::from(count) - whole(sums[0])?.pow(2);
        let spread = u128::try_from(spread).ok()?;
        if spread == 0 {
            return Some(0.0);
        }
        // The quotient then has at least 111 bits, and its root 55. A last bit that is set stands for any fraction.
        let shift = spread.leading_zeros() & !1;
        let (quotient, is_exact) = ((spread << shift) / divisor, (spread << shift).is_multiple_of(divisor));
        let (result, is_exact, shift) = match self.is_root {
            true => (quotient.isqrt(), is_exact && quotient.isqrt().pow(2) == quotient, shift / 2),
            false => (quotient, is_exact, shift),
        };
        Some(libm::scalbn((result | u128::from(!is_exact)) as f64, -(shift as i32)))
    }
}
