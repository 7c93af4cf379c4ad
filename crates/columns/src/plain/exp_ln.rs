//! Powers and logarithms, which a model takes of every row, without branches or tables, so that their loops vectorise.
//!
//! They carry their leading terms in two floats and round once at the end. That makes them almost always the nearest
//! float, and so the same as in other databases.

/// ln 2 in two parts. The first has 32 bits, so its product with an exponent is exact.
const LN_2_HIGH: f64 = f64::from_bits(std::f64::consts::LN_2.to_bits() & !0x1f_ffff);
const LN_2_LOW: f64 = 1.908_214_929_270_587_7e-10;

/// Adding this rounds a small float to an integer, and leaves that in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

/// The natural logarithms of 2 and of 10, inverted, and what rounding took from each.
const LOG2_E: (f64, f64) = (std::f64::consts::LOG2_E, 2.035_527_374_093_103_3e-17);
const LOG10_E: (f64, f64) = (std::f64::consts::LOG10_E, 1.098_319_650_216_765e-17);

/// e to the power of `x`.
#[inline(always)]
pub(crate) fn exp(x: f64) -> f64 {
    exp_of_sum(x, 0.0)
}

/// The natural logarithm.
#[inline(always)]
pub(crate) fn ln(x: f64) -> f64 {
    finish_ln(begin_ln(x))
}

/// The first half of [`ln`]: [`reduced`], for any number.
#[inline(always)]
pub(crate) fn begin_ln(x: f64) -> [f64; 3] {
    let [k, f, inverse] = reduced(x);
    // An `x` without an ordinary logarithm has that in place of its exponent, where nothing else is infinite or NaN.
    [logarithm(x, k), f, inverse]
}

#[inline(always)]
pub(crate) fn finish_ln(reduced @ [k, ..]: [f64; 3]) -> f64 {
    let result = ln_of_reduced(reduced).0;
    if k.abs() < f64::INFINITY { result } else { k }
}

#[inline(always)]
pub(crate) fn log2(x: f64) -> f64 {
    let (high, low) = product(precise_ln(x), LOG2_E);
    logarithm(x, high + low)
}

#[inline(always)]
pub(crate) fn log10(x: f64) -> f64 {
    let (high, low) = product(precise_ln(x), LOG10_E);
    logarithm(x, high + low)
}

/// `x` to the power of `y`.
pub(crate) fn power(x: f64, y: f64) -> f64 {
    if is_ordinary_power(x, y) {
        ordinary_power(x, y)
    } else if y == 2.0 {
        x * x
    } else {
        libm::pow(x, y)
    }
}

/// The exponent multiplies the error of the logarithm, so it must be small.
#[inline(always)]
pub(crate) fn is_ordinary_power(x: f64, y: f64) -> bool {
    (x > 0.0) & (x < f64::INFINITY) & (y.abs() <= 8.0) & (y != 2.0)
}

#[inline(always)]
pub(crate) fn ordinary_power(x: f64, y: f64) -> f64 {
    let (high, low) = product(precise_ln(x), (y, 0.0));
    exp_of_sum(high, low)
}

#[inline(always)]
fn exp_of_sum(x: f64, x_low: f64) -> f64 {
    finish_exp(begin_exp(x, x_low))
}

/// The first half of [`exp`]: the power of two, and what is left of the exponent in two floats.
#[inline(always)]
pub(crate) fn begin_exp(x: f64, x_low: f64) -> [f64; 3] {
    // x = k ln 2 + r. Beyond these limits the result is zero or infinite anyway.
    let x = x.clamp(-760.0, 720.0);
    let rounded = x * std::f64::consts::LOG2_E + ROUNDER;
    let k = rounded - ROUNDER;
    let (r, r_low) = two_sum(x - k * LN_2_HIGH, x_low - k * LN_2_LOW);
    [rounded, r, r_low]
}

#[inline(always)]
pub(crate) fn finish_exp([rounded, r, r_low]: [f64; 3]) -> f64 {
    let square = r * r;
    let tail = square * r * polynomial(r, &INVERSE_FACTORIALS);
    let (linear, linear_low) = ordered_sum(1.0, r);
    let (head, head_low) = ordered_sum(linear, 0.5 * square);
    let mantissa = head + (tail + (linear_low + head_low + r_low * linear));
    // Two steps, because 2^k itself may be out of range.
    let k = rounded.to_bits() as i32;
    mantissa * power_of_two(k >> 1) * power_of_two(k - (k >> 1))
}

/// The natural logarithm of a positive number, and what rounding took from it.
#[inline(always)]
fn precise_ln(x: f64) -> (f64, f64) {
    ln_of_reduced(reduced(x))
}

/// Gives k, f and 1 / (2 + f), where x = 2^k (1 + f), with 1 + f between the roots of 1/2 and of 2.
#[inline(always)]
fn reduced(x: f64) -> [f64; 3] {
    let is_subnormal = x < f64::MIN_POSITIVE;
    let bits = if is_subnormal { x * power_of_two(54) } else { x }.to_bits();
    let above = bits.wrapping_sub(std::f64::consts::FRAC_1_SQRT_2.to_bits());
    let k = f64::from((above >> 32) as i32 >> 20) - if is_subnormal { 54.0 } else { 0.0 };
    let f = f64::from_bits(bits.wrapping_sub(above & 0xfff << 52)) - 1.0;
    [k, f, 1.0 / (2.0 + f)]
}

#[inline(always)]
fn ln_of_reduced([k, f, inverse]: [f64; 3]) -> (f64, f64) {
    // ln(1 + f) = 2 atanh(s) = 2s + 2s^3/3 + ..., where s = f / (2 + f). With 24 bits of s the remainder of that
    // division is exact, and gives the rest of s.
    let (s, f_high) = (f * inverse, leading_bits(f));
    let s_high = leading_bits(s);
    let s_low = (f - 2.0 * s_high - s_high * f_high - s_high * (f - f_high)) * inverse;
    let square = s * s;
    let tail = s * square * polynomial(square, &TWICE_ODD_INVERSES);
    let (head, head_low) = ordered_sum(k * LN_2_HIGH, 2.0 * s_high);
    ordered_sum(head, tail + (head_low + 2.0 * s_low + k * LN_2_LOW))
}

/// `result`, or the logarithm of an `x` that is not a positive number.
#[inline(always)]
fn logarithm(x: f64, result: f64) -> f64 {
    let special = if x == 0.0 {
        f64::NEG_INFINITY
    } else if x < 0.0 {
        f64::NAN
    } else {
        x
    };
    if (x > 0.0) & (x < f64::INFINITY) { result } else { special }
}

/// 1/3!, 1/4!, ...
const INVERSE_FACTORIALS: [f64; 12] = {
    let (mut terms, mut factorial, mut at) = ([0.0; 12], 2.0, 0);
    while at < terms.len() {
        factorial *= (at + 3) as f64;
        terms[at] = 1.0 / factorial;
        at += 1;
    }
    terms
};

/// 2/3, 2/5, ...
const TWICE_ODD_INVERSES: [f64; 12] = {
    let (mut terms, mut at) = ([0.0; 12], 0);
    while at < terms.len() {
        terms[at] = 2.0 / (2 * at + 3) as f64;
        at += 1;
    }
    terms
};

/// In pairs and fours, so that the steps do not all wait for each other.
#[inline(always)]
fn polynomial(x: f64, terms: &[f64; 12]) -> f64 {
    let square = x * x;
    let four = |at: usize| (terms[at] + terms[at + 1] * x) + (terms[at + 2] + terms[at + 3] * x) * square;
    let fourth = square * square;
    four(0) + (four(4) + four(8) * fourth) * fourth
}

/// A sum, and what rounding took from it.
#[inline(always)]
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let sum = a + b;
    let b_taken = sum - a;
    (sum, (a - (sum - b_taken)) + (b - b_taken))
}

/// As [`two_sum`], if `large` is zero or no smaller than `small`.
#[inline(always)]
fn ordered_sum(large: f64, small: f64) -> (f64, f64) {
    let sum = large + small;
    (sum, small - (sum - large))
}

/// The product of two numbers that are each held in two floats.
#[inline(always)]
fn product((a, a_low): (f64, f64), (b, b_low): (f64, f64)) -> (f64, f64) {
    let (a_high, b_high) = (leading_bits(a), leading_bits(b));
    ordered_sum(a_high * b_high, a_high * (b - b_high + b_low) + (a - a_high + a_low) * b)
}

/// The first 24 bits, so that the product of two is exact.
#[inline(always)]
fn leading_bits(x: f64) -> f64 {
    f64::from_bits(x.to_bits() & !0x1fff_ffff)
}

#[inline(always)]
fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits((exponent.wrapping_add(1023) as u64) << 52)
}
