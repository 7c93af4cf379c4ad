//! Random numbers that are functions of a seed and an id.
//!
//! The platform's `ln` and `pow` differ in their last bits from one C library and processor to the next, and one bit
//! can move a value across an integer. The two here use only operations that IEEE 754 defines exactly.

use std::f64::consts::{LN_2, LOG2_E, SQRT_2};

/// Added to a whole number below this, it leaves that number in the low bits.
const UNITS: f64 = (1_u64 << 52) as f64;

/// One independent random number for each id.
#[derive(Clone, Copy)]
pub(crate) struct Draw(u64);

impl Draw {
    /// The numbers for one purpose. Each `salt` gives a sequence of its own.
    pub fn new(seed: u64, salt: u64) -> Self {
        Self(mix(mix(seed).wrapping_add(salt)))
    }

    /// 64 random bits: SplitMix64, at position `id`.
    #[inline(always)]
    pub fn bits(self, id: i64) -> u64 {
        mix((id as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15).wrapping_add(self.0))
    }

    /// Uniform between 0 and 1, and never either.
    #[inline(always)]
    pub fn unit(self, id: i64) -> f64 {
        // An odd multiple of 2^-53. The bits are a number between 1 and 2, from which almost 1 is taken, exactly.
        f64::from_bits(1.0_f64.to_bits() | self.bits(id) >> 12) - (1.0 - f64::EPSILON / 2.0)
    }

    /// Uniform in `0..count`.
    #[inline(always)]
    pub fn below(self, count: u32, id: i64) -> i64 {
        // The high word of a product, from the two halves that vector instructions can multiply.
        let (bits, count) = (self.bits(id), u64::from(count));
        (((bits >> 32) * count + (((bits & 0xFFFF_FFFF) * count) >> 32)) >> 32) as i64
    }

    /// Exponentially distributed, rounded down.
    #[inline(always)]
    pub fn tail(self, mean: f64, id: i64) -> i64 {
        exponential(mean, self.unit(id))
    }
}

/// See [`Draw::tail`], for a number that [`Draw::unit`] has given.
#[inline(always)]
pub(crate) fn exponential(mean: f64, unit: f64) -> i64 {
    whole(-mean * LN_2 * log2(unit))
}

/// The place of `fraction` in `0..count`.
#[inline(always)]
pub(crate) fn scale(count: u64, fraction: f64) -> i64 {
    whole(least(count as f64 * fraction, (count - 1) as f64))
}

/// `x as i64` for a number below 2^52, and zero for a negative one. AVX2 has no such cast.
#[inline(always)]
pub(crate) fn whole(x: f64) -> i64 {
    ((if x > 0.0 { x } else { 0.0 }.floor() + UNITS).to_bits() - UNITS.to_bits()) as i64
}

/// Unlike `f64::min`, it is one instruction.
#[inline(always)]
pub(crate) fn least(a: f64, b: f64) -> f64 {
    if a < b { a } else { b }
}

#[inline(always)]
fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ (x >> 31)
}

/// The logarithm of a positive, normal number, to about eight places.
#[inline(always)]
pub(crate) fn log2(x: f64) -> f64 {
    // With x = m * 2^e and m near 1, the series of ln m = 2 atanh((m - 1) / (m + 1)) needs few terms.
    let biased = (x.to_bits() + (1.0_f64.to_bits() - (SQRT_2 / 2.0).to_bits())) >> 52;
    let exponent = f64::from_bits(UNITS.to_bits() | biased) - (UNITS + 1023.0);
    let m = f64::from_bits(x.to_bits() + 1.0_f64.to_bits() - (biased << 52));
    let s = (m - 1.0) / (m + 1.0);
    let z = s * s;
    let series = (1.0 + z * (1.0 / 3.0)) + z * z * (1.0 / 5.0 + z * (1.0 / 7.0) + z * z * (1.0 / 9.0));
    exponent + 2.0 * LOG2_E * s * series
}

/// Two to a power between -1000 and 1000, to about eight digits.
#[inline(always)]
pub(crate) fn exp2(x: f64) -> f64 {
    let whole = (x + 1024.5).floor() - 1024.0;
    let y = (x - whole) * LN_2;
    let z = y * y;
    let low = (1.0 + y) + z * (1.0 / 2.0 + y * (1.0 / 6.0));
    let high = (1.0 / 24.0 + y * (1.0 / 120.0)) + z * (1.0 / 720.0 + y * (1.0 / 5040.0));
    (low + z * z * high) * f64::from_bits((whole + (UNITS + 1023.0)).to_bits() << 52)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logarithms_and_powers_are_close_to_the_platforms() {
        for id in 0..10_000 {
            let x = Draw::new(1, 1).unit(id);
            assert!((log2(x) - x.log2()).abs() < 1e-8, "log2({x})");
            let power = 140.0 * x - 70.0;
            assert!((exp2(power) / power.exp2() - 1.0).abs() < 1e-8, "exp2({power})");
        }
    }
}
