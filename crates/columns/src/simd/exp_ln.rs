//! Powers and logarithms, which a model takes of every row, without tables or a branch for each row, so that they suit vectors.
//!
//! They carry their leading terms in two floats and round once at the end. That makes them almost always the nearest
//! float, and so the same as in other databases.

use super::{
    floats::Floats,
    register::{EQUAL, LESS, NOT_AT_MOST, ROUNDER, Register},
};

const SIGN: u64 = 1 << 63;

/// ln 2 in two parts. The first has 32 bits, so its product with an exponent is exact.
pub(super) const LN_2_HIGH: f64 = f64::from_bits(std::f64::consts::LN_2.to_bits() & !0x1f_ffff);
pub(super) const LN_2_LOW: f64 = 1.908_214_929_270_587_7e-10;

/// The natural logarithms of 2 and of 10, inverted, and what rounding took from each.
const LOG2_E: (f64, f64) = (std::f64::consts::LOG2_E, 2.035_527_374_093_103_3e-17);
const LOG10_E: (f64, f64) = (std::f64::consts::LOG10_E, 1.098_319_650_216_765e-17);

/// e to the power of `x`.
pub(crate) fn exp(x: f64) -> f64 {
    Floats([x]).exp().0[0]
}

/// The natural logarithm.
pub(crate) fn ln(x: f64) -> f64 {
    Floats([x]).ln().0[0]
}

#[inline(always)]
pub(crate) fn log2(x: f64) -> f64 {
    Floats([x]).log2().0[0]
}

#[inline(always)]
pub(crate) fn log10(x: f64) -> f64 {
    Floats([x]).log10().0[0]
}

pub(crate) fn tanh(x: f64) -> f64 {
    Floats([x]).tanh().0[0]
}

impl<R: Register, const N: usize> Floats<R, N> {
    #[inline(always)]
    pub fn exp(self) -> Self {
        // Beyond these limits the result is zero or infinite anyway.
        let are_usual = R::LANES > 1 && !self.abs().add_bits(SIGN - 700f64.to_bits()).has_any(SIGN);
        let x = if are_usual { self } else { Self::from(720.0).min(Self::from(-760.0).max(self)) };
        let (rounded, head, rest) = x.exp_in_parts();
        if are_usual {
            return (head + rest).add_to_exponents(rounded);
        }
        // The result is the same zero, but an underflow takes the processor very long.
        x.choose::<LESS>(-750.0, 0.0, head + rest).scale(rounded - ROUNDER)
    }

    /// `(e^2x - 1) / (e^2x + 1)`. With 24 bits of the quotient its remainder is exact, and gives the rest.
    #[inline(always)]
    pub fn tanh(self) -> Self {
        // Beyond these limits the result is the argument, or one.
        const LEAST: f64 = 1e-9;
        let (rounded, head, rest) = (self.abs().max(LEAST.into()).min(20.0.into()) * 2.0).exp_in_parts();
        let scale = Self::from(1.0).add_to_exponents(rounded);
        let (power, rest) = (head * scale, rest * scale);
        let (less, less_low) = Self::ordered_sum(power, Self::from(-1.0));
        let (more, more_low) = Self::ordered_sum(power, Self::from(1.0));
        let (dividend, dividend_low) = Self::ordered_sum(less, less_low + rest);
        let (divisor, divisor_low) = Self::ordered_sum(more, more_low + rest);
        let inverse = Self::from(1.0) / divisor;
        let (quotient, divisor_high) = ((dividend * inverse).leading_bits(), divisor.leading_bits());
        let remainder = dividend.plus_exact_product(-quotient, divisor_high)
            + (dividend_low - quotient * (divisor - divisor_high + divisor_low));
        Self::from(LEAST).choose::<LESS>(self.abs(), (quotient + remainder * inverse) | (self & -0.0), self)
    }

    #[inline(always)]
    pub fn log2(self) -> Self {
        self.log(LOG2_E)
    }

    #[inline(always)]
    pub fn log10(self) -> Self {
        self.log(LOG10_E)
    }

    #[inline(always)]
    pub fn ln(self) -> Self {
        self.logarithm(self.precise_ln().0)
    }

    #[inline(always)]
    fn log(self, (factor, factor_low): (f64, f64)) -> Self {
        let (high, low) = Self::product(self.precise_ln(), (Self::from(factor), Self::from(factor_low)));
        self.logarithm(high + low)
    }

    /// Where this is `k ln 2 + r`: `k` plus [`ROUNDER`], and `e^r` in two floats.
    #[inline(always)]
    fn exp_in_parts(self) -> (Self, Self, Self) {
        let rounded = self * std::f64::consts::LOG2_E + ROUNDER;
        let k = rounded - ROUNDER;
        let (r, r_low) = Self::ordered_sum(self.plus_exact_product(k, -LN_2_HIGH), k * -LN_2_LOW);
        let square = r * r;
        let tail = square * r * r.polynomial(&INVERSE_FACTORIALS);
        let (linear, linear_low) = Self::ordered_sum(Self::from(1.0), r);
        let (head, head_low) = Self::ordered_sum(linear, square * 0.5);
        (rounded, head, tail + (linear_low + head_low + r_low * linear))
    }

    /// The natural logarithm of a positive number, and what rounding took from it.
    #[inline(always)]
    fn precise_ln(self) -> (Self, Self) {
        // x = 2^k (1 + f), with 1 + f between the roots of 1/2 and of 2.
        const ROOT: u64 = std::f64::consts::FRAC_1_SQRT_2.to_bits();
        let (mut normal, mut bias) = (self, Self::from(ROUNDER + 1024.0));
        if !self.are_positive_and_normal() {
            normal = self.choose::<LESS>(f64::MIN_POSITIVE, self * (1u64 << 54) as f64, self);
            bias = self.choose::<LESS>(f64::MIN_POSITIVE, bias + 54.0, bias);
        }
        let above = normal.add_bits((1024 << 52) - ROOT);
        let k = (above.shift_down() | ROUNDER) - bias;
        let f = (above & Self::from_bits((1 << 52) - 1)).add_bits(ROOT) - 1.0;
        let inverse = Self::from(1.0) / (f + 2.0);
        // ln(1 + f) = 2 atanh(s) = 2s + 2s^3/3 + ..., where s = f / (2 + f). With 24 bits of s the remainder of that
        // division is exact, and gives the rest of s.
        let (s, f_high) = (f * inverse, f.leading_bits());
        let s_high = s.leading_bits();
        let remainder = f.plus_exact_product(s_high, -2.0).plus_exact_product(-s_high, f_high);
        let s_low = remainder.plus_exact_product(-s_high, f - f_high) * inverse;
        let square = s * s;
        let tail = s * square * square.polynomial(&TWICE_ODD_INVERSES);
        let (head, head_low) = Self::ordered_sum(k * LN_2_HIGH, s_high * 2.0);
        Self::ordered_sum(head, tail + (head_low.plus_exact_product(s_low, 2.0) + k * LN_2_LOW))
    }

    /// `result`, or the logarithm of what is not a positive number.
    #[inline(always)]
    fn logarithm(self, result: Self) -> Self {
        if self.are_positive_and_normal() {
            return result;
        }
        // "Less than infinity" is compiled to a comparison that Valgrind gets wrong for a NaN.
        let result = self.choose::<NOT_AT_MOST>(f64::MAX, self, result);
        self.choose::<LESS>(0.0, f64::NAN, self.choose::<EQUAL>(0.0, f64::NEG_INFINITY, result))
    }

    /// False for single lanes, as the compiler can vectorise a loop over those only if it has no branch.
    #[inline(always)]
    fn are_positive_and_normal(self) -> bool {
        let least = f64::MIN_POSITIVE.to_bits();
        R::LANES > 1 && !(self.add_bits(least) | self.add_bits(least.wrapping_neg())).has_any(SIGN)
    }

    /// The product needs no rounding, so the bits are the same whether or not the two steps are fused.
    #[inline(always)]
    fn plus_exact_product(self, a: Self, b: impl Into<Self>) -> Self {
        if R::LANES > 1 { a.mul_add(b.into(), self) } else { self + a * b.into() }
    }

    /// In pairs and fours, so that the steps do not all wait for each other.
    #[inline(always)]
    fn polynomial(self, terms: &[f64; 12]) -> Self {
        let fourth = (self * self) * (self * self);
        (self.cubic(&terms[8..]) * fourth + self.cubic(&terms[4..])) * fourth + self.cubic(terms)
    }

    #[inline(always)]
    fn cubic(self, terms: &[f64]) -> Self {
        (self * terms[1] + terms[0]) + (self * terms[3] + terms[2]) * (self * self)
    }

    /// A sum, and what rounding took from it. `large` is a multiple of the last bit of `small`, as any larger number is.
    #[inline(always)]
    pub(super) fn ordered_sum(large: Self, small: Self) -> (Self, Self) {
        let sum = large + small;
        (sum, small - (sum - large))
    }

    /// The product of two numbers that are each held in two floats.
    #[inline(always)]
    fn product((a, a_low): (Self, Self), (b, b_low): (Self, Self)) -> (Self, Self) {
        let (a_high, b_high) = (a.leading_bits(), b.leading_bits());
        Self::ordered_sum(a_high * b_high, a_high * (b - b_high + b_low) + (a - a_high + a_low) * b)
    }

    /// The first 24 bits, so that the product of two is exact.
    #[inline(always)]
    fn leading_bits(self) -> Self {
        self & Self::from_bits(!0x1fff_ffff)
    }
}

const INVERSE_FACTORIALS: [f64; 12] = inverse_factorials(3);
const TWICE_ODD_INVERSES: [f64; 12] = twice_odd_inverses(3);

/// `1/first!`, and so on.
pub(super) const fn inverse_factorials(first: usize) -> [f64; 12] {
    let (mut terms, mut factorial, mut number) = ([0.0; 12], 1.0, 1);
    while number < first + terms.len() {
        factorial *= number as f64;
        terms[number.saturating_sub(first)] = 1.0 / factorial;
        number += 1;
    }
    terms
}

/// `2/first`, `2/(first + 2)`, and so on.
pub(super) const fn twice_odd_inverses(first: usize) -> [f64; 12] {
    let (mut terms, mut at) = ([0.0; 12], 0);
    while at < terms.len() {
        terms[at] = 2.0 / (2 * at + first) as f64;
        at += 1;
    }
    terms
}
