//! Arithmetic on exact sums, which is rounded only once, at its end.

use num_bigint::{BigInt, BigUint, Sign};

use super::FloatSum;

/// Every `f64` is a whole multiple of 2 to this power.
pub(crate) const LEAST_EXPONENT: i64 = -1074;

/// An integer times 2 to a power.
#[derive(Clone)]
pub(crate) struct Dyadic(pub BigInt, pub i64);

impl Dyadic {
    pub fn of(finite: f64) -> Self {
        let exponent = (i64::from(libm::ilogb(finite)) - 52).max(LEAST_EXPONENT);
        Self((libm::scalbn(finite, -exponent as i32) as i64).into(), exponent)
    }

    pub fn plus(self, other: Self) -> Self {
        // A zero's exponent must not make the other number long.
        match (self.0.bits(), other.0.bits(), self.1.min(other.1)) {
            (0, ..) => other,
            (_, 0, _) => self,
            (.., least) => Self((self.0 << (self.1 - least)) + (other.0 << (other.1 - least)), least),
        }
    }

    /// Adds a finite sum, by taking its nearest float out of it until nothing is left.
    pub fn plus_sum(mut self, sum: &FloatSum) -> Self {
        let mut rest = sum.clone();
        loop {
            let term = rest.round();
            if term == 0.0 {
                return self;
            }
            rest.remove(term);
            self = self.plus(Self::of(term));
        }
    }

    pub fn minus(self, other: Self) -> Self {
        self.plus(Self(-other.0, other.1))
    }

    pub fn times(&self, other: &Self) -> Self {
        Self(&self.0 * &other.0, self.1 + other.1)
    }

    pub fn is_zero(&self) -> bool {
        self.0.bits() == 0
    }

    /// The float nearest to the quotient, or to the root of its magnitude with its sign. The `divisor` is positive.
    pub fn over(&self, divisor: &Self, is_root: bool) -> f64 {
        let (exponent, divisor) = (self.1 - divisor.1, divisor.0.magnitude());
        // With over 110 bits in the quotient, and an even exponent, its root has more than the 53 that are kept.
        let shift = (112 + divisor.bits() as i64 - self.0.bits() as i64).max(0);
        let shift = shift + ((exponent - shift) & 1);
        let dividend = self.0.magnitude() << shift;
        let quotient = &dividend / divisor;
        let magnitude = if is_root {
            let root = quotient.sqrt();
            nearest(&root, (exponent - shift) / 2, root.pow(2) * divisor != dividend)
        } else {
            nearest(&quotient, exponent - shift, &quotient * divisor != dividend)
        };
        if self.0.sign() == Sign::Minus { -magnitude } else { magnitude }
    }
}

impl From<i64> for Dyadic {
    fn from(whole: i64) -> Self {
        Self(whole.into(), 0)
    }
}

/// The float nearest to `whole * 2^exponent`, or to a little more if it `has_fraction`. Ties go to even. `whole` is
/// zero or has more than 53 bits.
fn nearest(whole: &BigUint, exponent: i64, has_fraction: bool) -> f64 {
    let Some(zeros) = whole.trailing_zeros() else { return 0.0 };
    let dropped = (whole.bits() as i64 - 53).max(LEAST_EXPONENT - exponent) as u64;
    let kept = u64::try_from(whole >> dropped).expect("it has at most 53 bits");
    let rounds_up = whole.bit(dropped - 1) && (has_fraction || zeros < dropped - 1 || kept % 2 == 1);
    libm::scalbn((kept + u64::from(rounds_up)) as f64, (exponent + dropped as i64) as i32)
}
