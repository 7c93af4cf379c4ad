//! Divides many floats by one, without the processor's divider, which takes four times as long. The bits are the same.

use super::{Level, extend, level, vectorised};

/// Within these, no step overflows, and none loses bits to an underflow.
const DIVISORS: std::ops::Range<f64> = 1e-90..1e90;
const LEAST_DIVIDEND: f64 = 1e-150;
const GREATEST_DIVIDEND: f64 = 1e150;

/// Appends `dividend / divisor` for each.
pub(crate) fn extend_divided(out: &mut Vec<f64>, dividends: &[f64], divisor: f64) {
    let has_fused_multiply = level() > Level::Baseline;
    if !(has_fused_multiply && DIVISORS.contains(&divisor.abs()) && by_reciprocal(out, dividends, divisor)) {
        extend(out, dividends, move |dividend| dividend / divisor);
    }
}

/// A reciprocal in two floats gives one of the two floats beside the quotient. Its remainder is then exact, and by
/// Markstein's theorem one correction with the rounded reciprocal gives the nearest. Appends nothing unless all are in range.
fn by_reciprocal(out: &mut Vec<f64>, dividends: &[f64], divisor: f64) -> bool {
    out.reserve(dividends.len());
    let slots = &mut out.spare_capacity_mut()[..dividends.len()];
    let are_in_range = vectorised(
        #[inline(always)]
        move |_| {
            let high = 1.0 / divisor;
            let (low, mut are_in_range) = (high.mul_add(-divisor, 1.0) / divisor, true);
            for (slot, &x) in slots.iter_mut().zip(dividends) {
                let near = x.mul_add(high, x * low);
                let nearest = near.mul_add(-divisor, x).mul_add(high, near);
                // The sums would lose the sign of a zero.
                slot.write(if x == 0.0 { x * high } else { nearest });
                are_in_range &= (x.abs() < GREATEST_DIVIDEND) & ((x.abs() > LEAST_DIVIDEND) | (x == 0.0));
            }
            are_in_range
        },
    );
    if are_in_range {
        // SAFETY: the loop wrote that many slots.
        unsafe { out.set_len(out.len() + dividends.len()) };
    }
    are_in_range
}

#[test]
fn quotients_have_the_bits_of_a_division() {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    let mut random = StdRng::seed_from_u64(1);
    let odd = [0.0, -0.0, 5e-324, 1e-300, 1e-149, 1e149, f64::MAX, f64::INFINITY, f64::NAN];
    for round in 0..3000 {
        // Long stretches of ones or of zeros are the hard cases for a reciprocal.
        let fraction = random.random::<u64>() >> random.random_range(12..64) ^ [0, (1 << 52) - 1][round % 2];
        let divisor =
            f64::from_bits(random.random::<u64>() & 1 << 63 | random.random_range(680..1370) << 52 | fraction);
        let mut dividends = vec![odd[round % odd.len()]];
        for _ in 0..100 {
            // The quotient is very near to the middle between two floats.
            let x = random.random_range(1.0..2.0f64).mul_add(divisor, divisor * f64::EPSILON / 2.0);
            dividends.extend([x, -x.next_up(), x.next_down(), f64::from(random.random::<i32>())]);
        }
        for divisor in [divisor, odd[round / 9 % odd.len()], round as f64] {
            super::at_each_level(|| {
                let mut got = Vec::new();
                extend_divided(&mut got, &dividends, divisor);
                assert_eq!(got.len(), dividends.len());
                for (got, x) in got.into_iter().zip(&dividends) {
                    let want = x / divisor;
                    assert!(got.to_bits() == want.to_bits() || got.is_nan() && want.is_nan(), "{x:e} / {divisor:e}");
                }
            });
        }
    }
}
