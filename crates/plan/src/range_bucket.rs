//! Two functions that only the planner calls.
//!
//! `range_bucket(x, unit, bits)` is the sign, the exponent and the first so many bits of a float, as an integer. It
//! never falls as `x` rises, and is the same for values that SQL holds equal. It needs no sample of the data, and cuts
//! each doubling into equal parts, which suits amounts, scores and counts alike. Below `unit` the range buckets get no
//! finer, so they are numbered without a gap from zero, and can index an array.
//!
//! `likely(condition, share)` is its condition, and tells the estimates what share of the rows will pass.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::AsArray,
    datatypes::{DataType, Float64Type, Int32Type},
};
use datafusion_common::{Result, ScalarValue, internal_err};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

use crate::{Expr, ExprKind, cast};

/// The name of the function that [`range_bucket`] computes.
pub const RANGE_BUCKET_FUNCTION: &str = "range_bucket";

const FRACTION_BITS: i32 = 52;
/// The values of one column seldom spread over more doublings.
const LIKELY_DOUBLINGS: f64 = 16.0;
/// The unit of floats. A probability may well be this small.
const SMALL: f64 = 1.0 / (1 << 24) as f64;
/// Dates and times are counted from 1970, so a year of them has about this many leading bits in common.
const EPOCH_BITS: i32 = 6;

static RANGE_BUCKET: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    let arguments = vec![DataType::Float64, DataType::Float64, DataType::Int32];
    Arc::new(create_udf(RANGE_BUCKET_FUNCTION, arguments, DataType::Int32, Volatility::Immutable, Arc::new(evaluate)))
});

static LIKELY: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    let (arguments, first) = (vec![DataType::Boolean, DataType::Float64], |all: &[ColumnarValue]| Ok(all[0].clone()));
    Arc::new(create_udf("likely", arguments, DataType::Boolean, Volatility::Immutable, Arc::new(first)))
});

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
        let unit = if number.data_type.is_integer() { f64::from(1 << bits) } else { SMALL };
        let arguments = vec![cast(number, &DataType::Float64), Self::literal(unit.into()), Self::literal(bits.into())];
        Self { kind: ExprKind::Function(RANGE_BUCKET.clone(), arguments), data_type: DataType::Int32 }
    }

    /// About how many values it has, if it is a range bucket.
    pub fn range_buckets(&self) -> Option<f64> {
        let ScalarValue::Int32(Some(bits)) = self.last_argument_of(&RANGE_BUCKET)? else { return None };
        Some(LIKELY_DOUBLINGS * f64::from(1 << bits))
    }

    /// The same condition, which is known to be true of about this share of the rows.
    pub fn with_share(self, share: f64) -> Self {
        let kind = ExprKind::Function(LIKELY.clone(), vec![self, Self::literal(share.into())]);
        Self { kind, data_type: DataType::Boolean }
    }

    /// The share of the rows of which it is true, if that is known.
    pub fn known_share(&self) -> Option<f64> {
        if let ScalarValue::Float64(share) = self.last_argument_of(&LIKELY)? { *share } else { None }
    }

    fn last_argument_of(&self, wanted: &Arc<ScalarUDF>) -> Option<&ScalarValue> {
        let ExprKind::Function(function, arguments) = &self.kind else { return None };
        let ExprKind::Literal(value) = &arguments.last()?.kind else { return None };
        Arc::ptr_eq(function, wanted).then_some(value)
    }
}

fn evaluate(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    use ColumnarValue::{Array, Scalar};
    let [values, Scalar(ScalarValue::Float64(Some(unit))), Scalar(ScalarValue::Int32(Some(bits)))] = arguments else {
        return internal_err!("a range bucket has a value, a constant unit, and a constant number of bits");
    };
    let values = values.clone().into_array(if let Array(array) = values { array.len() } else { 1 })?;
    let range_buckets =
        values.as_primitive::<Float64Type>().unary::<_, Int32Type>(|value| range_bucket(value, *unit, *bits));
    Ok(Array(Arc::new(range_buckets)))
}

/// The range bucket of `value`, where `unit` is a power of two. Every NaN is in that of infinity.
#[inline(always)]
pub fn range_bucket(value: f64, unit: f64, bits: i32) -> i32 {
    let size = if value.is_nan() { f64::INFINITY } else { value.abs() + unit };
    let size = ((size.to_bits() - unit.to_bits()) >> (FRACTION_BITS - bits)) as i32;
    if value < 0.0 { -size } else { size }
}

#[cfg(test)]
mod tests {
    use super::{SMALL, range_bucket};

    #[test]
    fn range_buckets_ascend_with_their_values() {
        let values = [f64::NEG_INFINITY, -7.5, -1e-310, -0.0, 0.0, 1e-310, 1.0, 1.01, 3e9, f64::INFINITY, -f64::NAN];
        assert!(values.map(|value| range_bucket(value, SMALL, 8)).is_sorted());
        assert_eq!(range_bucket(-0.0, SMALL, 8), range_bucket(0.0, SMALL, 8));
        assert_ne!(range_bucket(1.0, SMALL, 8), range_bucket(1.01, SMALL, 8));
        assert_eq!([-2.0, 0.0, 1.0, 255.0].map(|value| range_bucket(value, 256.0, 8)), [-2, 0, 1, 255]);
    }
}
