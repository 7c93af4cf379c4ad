//! A fixed-point number wide enough for the exact sum of any `f64`s.

const FRACTION_BITS: u32 = 52;
const INFINITE_EXPONENT: u64 = 0x7ff;

/// An exact sum, in units of the least subnormal. It stores only the digits that its terms have touched.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct BigSum {
    /// `digits[i]` counts units of 2^(64 * (lowest + i)).
    lowest: usize,
    /// Each term adds less than 2^64 to a digit, so carries can wait until the sum is read.
    digits: Vec<i128>,
    /// These are counts, and not flags, so that a sliding frame can take a term out again.
    nans: i64,
    positive_infinities: i64,
    negative_infinities: i64,
}

impl BigSum {
    /// Adds `term` once if `times` is 1, and takes it out again if `times` is -1.
    pub fn add(&mut self, term: f64, times: i64) {
        if term.is_nan() {
            self.nans += times;
        } else if term == f64::INFINITY {
            self.positive_infinities += times;
        } else if term == f64::NEG_INFINITY {
            self.negative_infinities += times;
        } else if term != 0.0 {
            let exponent = (term.to_bits() >> FRACTION_BITS) & INFINITE_EXPONENT;
            let fraction = term.to_bits() & ((1 << FRACTION_BITS) - 1);
            let mantissa = if exponent == 0 { fraction } else { fraction | 1 << FRACTION_BITS };
            let shift = exponent.saturating_sub(1) as usize;
            let shifted = u128::from(mantissa) << (shift % 64);
            let sign = i128::from(if term < 0.0 { -times } else { times });
            let digits = self.digits_at(shift / 64, 2);
            digits[0] += sign * i128::from(shifted as u64);
            digits[1] += sign * (shifted >> 64) as i128;
        }
    }

    /// Adds all the terms of `other`.
    pub fn merge(&mut self, other: &BigSum) {
        if !other.digits.is_empty() {
            for (own, digit) in self.digits_at(other.lowest, other.digits.len()).iter_mut().zip(&other.digits) {
                *own += digit;
            }
        }
        self.nans += other.nans;
        self.positive_infinities += other.positive_infinities;
        self.negative_infinities += other.negative_infinities;
    }

    /// The nearest `f64`, with ties to even.
    pub fn round(&self) -> f64 {
        match (self.nans > 0, self.positive_infinities > 0, self.negative_infinities > 0) {
            (true, _, _) | (_, true, true) => return f64::NAN,
            (_, true, _) => return f64::INFINITY,
            (_, _, true) => return f64::NEG_INFINITY,
            _ => {}
        }
        match self.magnitude(1) {
            Some(words) => round_magnitude(&words, self.lowest),
            None => -round_magnitude(&self.magnitude(-1).expect("a negative sum has a positive opposite"), self.lowest),
        }
    }

    /// The words of the sum times `sign`, lowest first, unless that is negative.
    fn magnitude(&self, sign: i128) -> Option<Vec<u64>> {
        let mut words = Vec::with_capacity(self.digits.len() + 1);
        let mut carry = 0;
        for digit in &self.digits {
            carry += sign * digit;
            words.push(carry as u64);
            carry >>= 64;
        }
        words.push(u64::try_from(carry).ok()?);
        Some(words)
    }

    fn digits_at(&mut self, first: usize, count: usize) -> &mut [i128] {
        if self.digits.is_empty() {
            self.lowest = first;
        } else if first < self.lowest {
            self.digits.splice(0..0, std::iter::repeat_n(0, self.lowest - first));
            self.lowest = first;
        }
        let start = first - self.lowest;
        if self.digits.len() < start + count {
            self.digits.resize(start + count, 0);
        }
        &mut self.digits[start..start + count]
    }
}

fn round_magnitude(words: &[u64], lowest: usize) -> f64 {
    let Some(top) = words.iter().rposition(|&word| word != 0) else { return 0.0 };
    let length = 64 * (lowest + top + 1) as u64 - u64::from(words[top].leading_zeros());
    if length <= u64::from(FRACTION_BITS) + 1 {
        // The bits of a subnormal, or of one of the least normal numbers, are its count of units.
        return f64::from_bits(words[top]);
    }
    let below = top.checked_sub(1).map_or(0, |next| words[next]);
    let leading = (u128::from(words[top]) << 64 | u128::from(below)) << words[top].leading_zeros();
    let has_tail = words[..top.saturating_sub(1)].iter().any(|&word| word != 0);
    let mantissa = (leading >> (127 - FRACTION_BITS)) as u64;
    let dropped = leading << (FRACTION_BITS + 1) | u128::from(has_tail);
    let rounds_up = dropped > 1 << 127 || (dropped == 1 << 127 && mantissa & 1 == 1);
    // The mantissa's leading bit, and any carry out of it, add to the exponent.
    let bits = ((length - u64::from(FRACTION_BITS) - 1) << FRACTION_BITS) + mantissa + u64::from(rounds_up);
    f64::from_bits(bits.min(INFINITE_EXPONENT << FRACTION_BITS))
}
