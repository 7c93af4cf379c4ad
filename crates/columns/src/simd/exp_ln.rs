//! Powers and logarithms, which a model takes of every row, without tables or a branch for each row, so that they suit vectors.
//!
//! They carry their leading terms in two floats and round once at the end. That makes them almost always the nearest
//! float, and so the same as in other databases. A processor without fused multiply-adds emulates those.

use super::{
    floats::Floats,
    register::{EQUAL, LESS, NOT_AT_MOST, ROUNDER, Register},
    vectorised,
};

const SIGN: u64 = 1 << 63;

/// ln 2 in two parts. The first has 32 bits, so its product with an exponent is exact.
pub(super) const LN_2_HIGH: f64 = f64::from_bits(std::f64::consts::LN_2.to_bits() & !0x1f_ffff);
pub(super) const LN_2_LOW: f64 = 1.908_214_929_270_587_7e-10;

/// The natural logarithms of 2 and of 10, inverted, and what rounding took from each.
const LOG2_E: (f64, f64) = (std::f64::consts::LOG2_E, 2.035_527_374_093_103_3e-17);
const LOG10_E: (f64, f64) = (std::f64::consts::LOG10_E, 1.098_319_650_216_765e-17);

/// What rounding takes from ln 2.
const LN_2_REST: f64 = 2.319_046_813_846_299_6e-17;

macro_rules! of_one_value {
    ($($name:ident)*) => {$(
        pub(crate) fn $name(x: f64) -> f64 {
            vectorised(
                #[inline(always)]
                move |_| Floats([x]).$name().0[0],
            )
        }
    )*};
}
of_one_value!(exp ln log2 log10 tanh);

impl<R: Register, const N: usize> Floats<R, N> {
    #[inline(always)]
    pub fn exp(self) -> Self {
        if R::LANES > 1 && self.sum_of_squares().is_below(700.0 * 700.0) {
            let (rounded, head, rest) = self.exp_in_parts();
            return (head + rest).add_to_exponents(rounded);
        }
        // Beyond these limits the result is zero or infinite anyway.
        let x = Self::from(720.0).min(Self::from(-760.0).max(self));
        let (rounded, head, rest) = x.exp_in_parts();
        // The result is the same zero, but an underflow takes the processor very long.
        x.choose::<LESS>(-750.0, 0.0, head + rest).scale(rounded - ROUNDER)
    }

    /// `(e^2x - 1) / (e^2x + 1)`. The remainder of a first quotient gives the rest.
    #[inline(always)]
    pub fn tanh(self) -> Self {
        // Beyond these limits the result is the argument, or one.
        const LEAST: f64 = 1e-9;
        let (rounded, head, rest) = (self.abs().max(LEAST.into()).min(20.0.into()) * 2.0).exp_in_parts();
        let scale = Self::from(1.0).add_to_exponents(rounded);
        let (less, less_low) = Self::ordered_sum(head * scale, Self::from(-1.0));
        let (dividend, dividend_low) = Self::ordered_sum(less, rest.mul_add(scale, less_low));
        let divisor = dividend + 2.0;
        let divisor_low = (dividend.min(2.0.into()) - (divisor - dividend.max(2.0.into()))) + dividend_low;
        let inverse = Self::from(1.0) / divisor;
        let quotient = dividend * inverse;
        let remainder = quotient.less_product(divisor_low, quotient.less_product(divisor, dividend) + dividend_low);
        Self::from(LEAST).choose::<LESS>(self.abs(), remainder.mul_add(inverse, quotient) | (self & -0.0), self)
    }

    #[inline(always)]
    pub fn log2(self) -> Self {
        self.log(Some(LOG2_E))
    }

    #[inline(always)]
    pub fn log10(self) -> Self {
        self.log(Some(LOG10_E))
    }

    #[inline(always)]
    pub fn ln(self) -> Self {
        self.log(None)
    }

    /// The natural logarithm, times a `factor` in two floats.
    #[inline(always)]
    fn log(self, factor: Option<(f64, f64)>) -> Self {
        const BIAS: f64 = ROUNDER + 1024.0;
        if self.are_positive_and_normal() {
            return self.log_of_normal(BIAS.into(), factor);
        }
        let normal = self.choose::<LESS>(f64::MIN_POSITIVE, self * (1u64 << 54) as f64, self);
        self.logarithm(normal.log_of_normal(self.choose::<LESS>(f64::MIN_POSITIVE, BIAS + 54.0, BIAS), factor))
    }

    /// Where this is `k ln 2 + r`: `k` plus [`ROUNDER`], and `e^r` in two floats.
    #[inline(always)]
    fn exp_in_parts(self) -> (Self, Self, Self) {
        let rounded = self.mul_add(std::f64::consts::LOG2_E.into(), ROUNDER.into());
        let k = rounded - ROUNDER;
        // This is exact, and what it leaves out is made up for at the end.
        let r = k.mul_add((-std::f64::consts::LN_2).into(), self);
        // e^r = 1 + r + r * factor.
        let factor = (r * r).mul_add(r.horner(&EXP_TERMS), r * 0.5);
        let (head, low) = Self::ordered_sum(Self::from(1.0), r);
        let low = (k * r.mul_add(factor, head)).mul_add((-LN_2_REST).into(), low);
        (rounded, head, r.mul_add(factor, low))
    }

    #[inline(always)]
    fn log_of_normal(self, bias: Self, factor: Option<(f64, f64)>) -> Self {
        // x = 2^k (1 + f), with 1 + f between the roots of 1/2 and of 2.
        const ROOT: u64 = std::f64::consts::FRAC_1_SQRT_2.to_bits();
        let above = self.add_bits((1024 << 52) - ROOT);
        let k = (above.shift_down() | ROUNDER) - bias;
        let f = (above & Self::from_bits((1 << 52) - 1)).add_bits(ROOT) - 1.0;
        // ln(1 + f) = u + u^3/12 + ..., where u = f / (1 + f/2). The remainder of that division gives the rest of u.
        let half = f * 0.5;
        let inverse = Self::from(1.0) / (half + 1.0);
        let u = f * inverse;
        let (remainder, square) = (u.less_product(half, f - u), u * u);
        let head = k.mul_add(LN_2_HIGH.into(), u);
        let low = k.mul_add(LN_2_LOW.into(), u - k.mul_add((-LN_2_HIGH).into(), head));
        let rest = (u * square).mul_add(square.horner(&LN_TERMS), remainder.mul_add(inverse, low));
        match factor {
            None => head + rest,
            Some((high, low)) => head.mul_add(high.into(), rest.mul_add(high.into(), head * low)),
        }
    }

    /// `result`, or the logarithm of what is not a positive number.
    #[inline(always)]
    fn logarithm(self, result: Self) -> Self {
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

    /// `from`, less the product of this and `factor`.
    #[inline(always)]
    fn less_product(self, factor: Self, from: Self) -> Self {
        (-self).mul_add(factor, from)
    }

    /// The polynomial with these terms, the constant first.
    #[inline(always)]
    pub(super) fn horner<const TERMS: usize>(self, terms: &[f64; TERMS]) -> Self {
        let mut sum = Self::from(terms[TERMS - 1]);
        for at in (0..TERMS - 1).rev() {
            sum = sum.mul_add(self, terms[at].into());
        }
        sum
    }

    /// A sum, and what rounding took from it. `large` is a multiple of the last bit of `small`, as any larger number is.
    #[inline(always)]
    pub(super) fn ordered_sum(large: Self, small: Self) -> (Self, Self) {
        let sum = large + small;
        (sum, small - (sum - large))
    }
}

/// The polynomial with the least error for `(e^r - 1 - r - r^2/2) / r^3`, up to half of ln 2. It errs by 2^-63 of `e^r`.
const EXP_TERMS: [f64; 10] = [
    0.1666666666666668,
    0.041666666666666366,
    0.008333333333319278,
    0.00138888888890587,
    0.00019841269891802802,
    2.480158697519537e-5,
    2.7557238772486802e-6,
    2.755756818203522e-7,
    2.5110842862735083e-8,
    2.0825882930269673e-9,
];
/// Likewise for `(2 atanh(u/2) - u) / u^3`, in the square of `u`. It errs by 2^-59 of `u`.
const LN_TERMS: [f64; 7] = [
    0.08333333333333418,
    0.0124999999998177,
    0.002232142870471486,
    0.000434027316474436,
    8.878692860389112e-5,
    1.8693945886209787e-5,
    4.5152855970684444e-6,
];
