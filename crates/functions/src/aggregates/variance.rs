//! The variance and the standard deviation, of a sample and of a population.

use super::moments::{OfMoments, Statistic, Sums};
use crate::{
    Aggregate,
    exact::{Dyadic, FloatSum, two_sum},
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
        let quickly = |sums| self.in_floats(count, sums).or_else(|| self.of_whole_numbers(count, sums));
        sums.as_floats().and_then(quickly).or_else(|| {
            let divisor = Dyadic::from(count).times(&(count - i64::from(self.is_sample)).into());
            Some(sums.spread(0).over(&divisor, self.is_root))
        })
    }
}

impl Variance {
    /// The same result from pairs of floats, which have 100 bits; if that leaves no doubt how it rounds.
    fn in_floats(&self, count: i64, sums: [&FloatSum; 3]) -> Option<f64> {
        (count < 1 << 26 && !sums.iter().any(|sum| sum.has_rest())).then_some(())?;
        let [(sum, sum_low), squares, errors] = sums.map(|sum| two_sum(sum.terms()[0], sum.terms()[1]));
        let (count, divisor) = (count as f64, (count * (count - i64::from(self.is_sample))) as f64);
        let (all, square) = (squares.0 * count, sum * sum);
        let all_low = squares.0.mul_add(count, -all) + (squares.1 + errors.0) * count;
        let (spread, spread_low) = two_sum(all, -square);
        let square_low = sum.mul_add(sum, -square) + 2.0 * sum * sum_low;
        let (spread, spread_low) = two_sum(spread, spread_low + (all_low - square_low));
        // Its error is below 2^-100 of `all`, and so 2^-70 of itself.
        (spread > all * 1e-9).then_some(())?;
        let quotient = spread / divisor;
        let (mut high, mut low) = (quotient, (quotient.mul_add(-divisor, spread) + spread_low) / divisor);
        if self.is_root {
            high = quotient.sqrt();
            low = (high.mul_add(-high, quotient) + low) / (2.0 * high);
        }
        Some(high + (low + high * 1e-19)).filter(|result| *result == high + (low - high * 1e-19))
    }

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

#[test]
fn pairs_of_floats_round_as_big_integers_do() {
    use rand::{Rng, SeedableRng, rngs::StdRng};
    let (mut random, mut quick) = (StdRng::seed_from_u64(1), 0);
    for round in 0..20_000 {
        let (count, variance) =
            (random.random_range(2..40), Variance { is_sample: round % 2 == 0, is_root: round % 4 < 2 });
        let (scale, mean) = (10f64.powi(random.random_range(-100..100)), 10f64.powi(random.random_range(-3..7)));
        let (mut sums, mut squares) = ([(); 3].map(|()| FloatSum::default()), Dyadic::from(0));
        for _ in 0..count {
            let value =
                if round % 3 == 0 { random.random_range(0..9).into() } else { (mean + random.random::<f64>()) * scale };
            let terms = [value, value * value, value.mul_add(value, -(value * value))];
            sums.iter_mut().zip(terms).for_each(|(sum, term)| sum.add(term));
            squares = squares.plus(Dyadic::of(value).times(&Dyadic::of(value)));
        }
        let Some(got) = variance.in_floats(count, sums.each_ref()) else { continue };
        let (sum, divisor) = (Dyadic::from(0).plus_sum(&sums[0]), count * (count - i64::from(variance.is_sample)));
        assert_eq!(got, squares.times(&count.into()).minus(sum.times(&sum)).over(&divisor.into(), variance.is_root));
        quick += 1;
    }
    assert!(quick > 12_000, "{quick}");
}
