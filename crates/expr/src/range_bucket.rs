//! Range buckets, which partition numbers by value without a sample of the data.
//!
//! A value's bucket is its sign, its exponent and the first few bits of its fraction, as an integer. It never falls as
//! the value rises, and is the same for values that SQL holds equal. Each doubling is cut into equal parts, which suits
//! amounts, scores and counts alike.

use arrow::datatypes::DataType;

use crate::{Expr, ExprKind, cast};

const FRACTION_BITS: i32 = 52;
/// The values of one column seldom spread over more doublings.
const LIKELY_DOUBLINGS: f64 = 16.0;
/// The unit of floats is 2 to this power. A probability may well be that small.
const SMALL_EXPONENT: i32 = -24;
/// Dates and times are counted from 1970, so a year of them has about this many leading bits in common.
const EPOCH_BITS: i32 = 6;

/// One way to cut the numbers into buckets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RangeBuckets {
    /// Below 2 to this power the buckets get no finer, so they are numbered without a gap, and can index an array.
    unit_exponent: i32,
    /// How many bits of the fraction count.
    bits: i32,
}

impl RangeBuckets {
    /// The bucket of `value`. Every NaN is in that of infinity.
    #[inline(always)]
    pub fn of(self, value: f64) -> i32 {
        let unit = f64::from_bits(((f64::MAX_EXP - 1 + self.unit_exponent) as u64) << FRACTION_BITS);
        let size = if value.is_nan() { f64::INFINITY } else { value.abs() + unit };
        let size = ((size.to_bits() - unit.to_bits()) >> (FRACTION_BITS - self.bits)) as i32;
        if value < 0.0 { -size } else { size }
    }
}

/// Whether values of this type can be put in range buckets.
pub fn has_range_buckets(data_type: &DataType) -> bool {
    data_type.is_numeric() || matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}

impl Expr {
    /// The range bucket of a value whose type [`has_range_buckets`].
    pub fn range_bucket(&self, bits: i32) -> Self {
        let (number, bits) = match self.data_type.is_numeric() {
            true => (self.clone(), bits),
            false => (cast(self.clone(), &DataType::Int64), bits + EPOCH_BITS),
        };
        let unit_exponent = if number.data_type.is_integer() { bits } else { SMALL_EXPONENT };
        let kind = ExprKind::RangeBucket(cast(number, &DataType::Float64).into(), RangeBuckets { unit_exponent, bits });
        Self { kind, data_type: DataType::Int32 }
    }

    /// About how many values it has, if it is a range bucket.
    pub fn range_buckets(&self) -> Option<f64> {
        let ExprKind::RangeBucket(_, buckets) = self.kind else { return None };
        Some(LIKELY_DOUBLINGS * f64::from(1 << buckets.bits))
    }
}

#[test]
fn range_buckets_ascend_with_their_values() {
    let [floats, integers] = [SMALL_EXPONENT, 8].map(|unit_exponent| RangeBuckets { unit_exponent, bits: 8 });
    let values = [f64::NEG_INFINITY, -7.5, -1e-310, -0.0, 0.0, 1e-310, 1.0, 1.01, 3e9, f64::INFINITY, -f64::NAN];
    assert!(values.map(|value| floats.of(value)).is_sorted());
    assert_eq!(floats.of(-0.0), floats.of(0.0));
    assert_ne!(floats.of(1.0), floats.of(1.01));
    assert_eq!([-2.0, 0.0, 1.0, 255.0].map(|value| integers.of(value)), [-2, 0, 1, 255]);
}
