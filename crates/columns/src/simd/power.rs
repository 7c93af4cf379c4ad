//! `power` in vectors. Its bits are those of the library, which gives the nearest float.
//!
//! The logarithm and the exponential are carried in two floats, with a bound on their error. Where all numbers within that
//! bound round alike, that is the result. The few other rows, and the odd arguments, are left to the library.

use super::{
    exp_ln::{LN_2_HIGH, LN_2_LOW},
    floats::Floats,
    register::{EQUAL, LESS, ROUNDER, Register},
};

/// The relative error of the result is below the first, plus the second times `y`, plus the third times `y ln x`.
const ERRORS: [f64; 3] = [1.0 / (1u64 << 61) as f64, 1.0 / (1u128 << 64) as f64, 1.0 / (1u128 << 72) as f64];

/// The float that is nearest to `x` to the power of `y`.
pub(crate) fn power(x: f64, y: f64) -> f64 {
    if y == 2.0 { x * x } else { pxfm::f_pow(x, y) }
}

impl<R: Register, const N: usize> Floats<R, N> {
    /// This to the power of `y`, and a bit for each row in which that is sure.
    #[inline(always)]
    pub fn power(self, y: Self) -> (Self, u64) {
        let (size, one) = (self.abs(), Self::from(1.0));
        let is_usual = Self::from(f64::MIN_POSITIVE).test::<LESS>(size) & size.test::<LESS>(f64::MAX.into());
        // Rows that are left to the library must not take long here, as an underflow would.
        let (ln, ln_low) = Self::blend(is_usual, size, one).long_ln();
        let z = y * ln;
        let is_usual = is_usual & z.abs().test::<LESS>(700.0.into()) & y.abs().test::<LESS>(1e15.into());
        let (z, z_low) =
            (Self::blend(is_usual, z, one), Self::blend(is_usual, y.mul_add(ln_low, y.mul_add(ln, -z)), one));
        let rounded = z.mul_add(std::f64::consts::LOG2_E.into(), ROUNDER.into());
        let k = rounded - ROUNDER;
        let (r, r_low) = Self::two_sum(k.mul_add((-LN_2_HIGH).into(), z), k.mul_add((-LN_2_LOW).into(), z_low));
        let mut sum = (r.horner(&INVERSE_FACTORIALS), Self::from(0.0));
        for (term, term_low) in [(1.0 / 6.0, SIXTH_LOW), (0.5, 0.0), (1.0, 0.0), (1.0, 0.0)] {
            let product = r * sum.0;
            let (high, low) = Self::ordered_sum(term.into(), product);
            sum = (high, low + r.mul_add(sum.1, r.mul_add(sum.0, -product)));
            sum.1 = if term_low == 0.0 { sum.1 } else { sum.1 + term_low };
        }
        let (high, low) = (sum.0, r_low.mul_add(sum.0, sum.1));
        let error = z.abs().mul_add(ERRORS[2].into(), y.abs().mul_add(ERRORS[1].into(), ERRORS[0].into())) * high;
        let result = high + (low + error);
        let is_sure = is_usual & result.test::<EQUAL>(high + (low - error));
        // A negative number has only whole powers, and the last bit of one is the sign.
        let whole = y + ROUNDER;
        let is_real = Self::from(0.0).test::<LESS>(self) | (whole - ROUNDER).test::<EQUAL>(y);
        let is_odd = ((whole & Self::from_bits(1)) | ROUNDER).test::<EQUAL>((ROUNDER + 1.0).into());
        let result = result.add_to_exponents(rounded);
        (Self::blend(is_odd, result | (self & -0.0), result), is_sure & is_real)
    }

    /// The natural logarithm of a positive normal number, to 2^-65 and a 2^-80th of itself.
    #[inline(always)]
    fn long_ln(self) -> (Self, Self) {
        const ROOT: u64 = std::f64::consts::FRAC_1_SQRT_2.to_bits();
        let above = self.add_bits((1024 << 52) - ROOT);
        let k = (above.shift_down() | ROUNDER) - (ROUNDER + 1024.0);
        let f = (above & Self::from_bits((1 << 52) - 1)).add_bits(ROOT) - 1.0;
        // ln(1 + f) = 2s + s^3 (2/3 + 2s^2/5 + ...), where s = f / (2 + f).
        let (divisor, divisor_low) = Self::ordered_sum(2.0.into(), f);
        let inverse = Self::from(1.0) / divisor;
        let s = f * inverse;
        let s_low = (-s).mul_add(divisor_low, (-s).mul_add(divisor, f)) * inverse;
        let square = Self::long_product((s, s_low), (s, s_low));
        let (factor, factor_low) =
            Self::ordered_sum((2.0 / 3.0).into(), square.0 * square.0.horner(&TWICE_ODD_INVERSES));
        let factor_low = square.1.mul_add(0.4.into(), factor_low + 4.0 * SIXTH_LOW);
        let tail = Self::long_product(Self::long_product(square, (s, s_low)), (factor, factor_low));
        let (head, head_low) = Self::ordered_sum(k * LN_2_HIGH, s * 2.0);
        let (high, low) = Self::ordered_sum(head, tail.0);
        Self::ordered_sum(high, k.mul_add(LN_2_LOW.into(), low + head_low + s_low.mul_add(2.0.into(), tail.1)))
    }

    #[inline(always)]
    fn long_product((a, a_low): (Self, Self), (b, b_low): (Self, Self)) -> (Self, Self) {
        (a * b, a_low.mul_add(b, a.mul_add(b_low, a.mul_add(b, -(a * b)))))
    }

    #[inline(always)]
    fn two_sum(a: Self, b: Self) -> (Self, Self) {
        let sum = a + b;
        let part = sum - a;
        (sum, (a - (sum - part)) + (b - part))
    }
}

/// What rounding takes from 1/6.
const SIXTH_LOW: f64 = 9.251_858_538_542_97e-18;
/// `1/4!`, and so on.
const INVERSE_FACTORIALS: [f64; 12] = {
    let (mut terms, mut factorial, mut at) = ([0.0; 12], 6.0, 0);
    while at < terms.len() {
        factorial *= (at + 4) as f64;
        terms[at] = 1.0 / factorial;
        at += 1;
    }
    terms
};
/// `2/5`, `2/7`, and so on.
const TWICE_ODD_INVERSES: [f64; 12] = {
    let (mut terms, mut at) = ([0.0; 12], 0);
    while at < terms.len() {
        terms[at] = 2.0 / (2 * at + 5) as f64;
        at += 1;
    }
    terms
};
