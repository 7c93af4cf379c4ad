//! Divides many floats by one, without the processor's divider, which takes four times as long. The bits are the same.
//!
//! A reciprocal in two floats gives the quotient to 103 bits, and so one of the two floats beside it. Its remainder is
//! then exact, and by Markstein's theorem one correction with the rounded reciprocal gives the nearest.

use super::{
    floats::Floats,
    register::{LESS, Register},
};

/// Within these, no step overflows, and none loses bits to an underflow.
const DIVISORS: std::ops::Range<f64> = 1e-90..1e90;
const LEAST_DIVIDEND: f64 = 1e-140;
const GREATEST_DIVIDEND: f64 = 1e150;
/// If a divisor's last `n` bits are zero, no quotient is within `107 - n` bits of the middle between two floats. With so
/// many, as a whole number mostly has, none needs a correction.
const SHORT_ZEROS: u32 = 8;

/// What follows from a divisor alone.
#[derive(Clone, Copy, Default)]
pub(crate) struct Divisor {
    value: f64,
    /// The nearest float to the reciprocal, or zero if that is of no use.
    reciprocal: f64,
    /// Neither part is negative, so a zero keeps its sign.
    high: f64,
    low: f64,
    is_short: bool,
}

impl Divisor {
    #[inline(always)]
    fn new(value: f64) -> Self {
        let reciprocal = if DIVISORS.contains(&value) { 1.0 / value } else { 0.0 };
        let high = f64::from_bits(reciprocal.to_bits() - u64::from(reciprocal.mul_add(-value, 1.0) < 0.0));
        let low = high.mul_add(-value, 1.0) / value;
        Self { value, reciprocal, high, low, is_short: value.to_bits().trailing_zeros() >= SHORT_ZEROS }
    }

    /// `x / value`. It remembers the latest `value`. `are_ints` says that `x` has been cast from integers.
    #[inline(always)]
    pub(super) fn divide<R: Register, const N: usize>(
        &mut self,
        x: Floats<R, N>,
        value: f64,
        are_ints: bool,
    ) -> Floats<R, N> {
        let has_fused_multiply = R::LANES > 1;
        if has_fused_multiply && value.to_bits() != self.value.to_bits() {
            *self = Self::new(value);
        }
        if !has_fused_multiply || self.reciprocal.to_bits() == 0 || !(are_ints || are_in_range(x)) {
            return x / value;
        }
        let near = x.mul_add(Floats::from(self.high), x * self.low);
        if self.is_short {
            return near;
        }
        near.mul_add(Floats::from(value), -x).mul_add(Floats::from(-self.reciprocal), near)
    }
}

/// Zero is, and so is NaN.
#[inline(always)]
fn are_in_range<R: Register, const N: usize>(dividends: Floats<R, N>) -> bool {
    let sizes = dividends.abs();
    // The bits before those of zero are a NaN, which `min` and `max` pass over.
    let (before, mut least, mut greatest) = (sizes.add_bits(u64::MAX), R::splat(1.0), R::splat(1.0));
    for at in 0..N {
        (least, greatest) = (before.0[at].min(least), sizes.0[at].max(greatest));
    }
    least.test::<LESS>(R::splat(LEAST_DIVIDEND)) | R::splat(GREATEST_DIVIDEND).test::<LESS>(greatest) == 0
}
