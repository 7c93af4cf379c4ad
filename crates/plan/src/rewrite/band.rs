//! The function `band(x, bits)`: the sign, the exponent and the first so many bits of a float, as an integer.
//!
//! It never falls as `x` rises, and is the same for values that SQL holds equal. It needs no sample of the data, and
//! cuts each doubling into equal parts, which suits amounts, scores and counts alike.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::AsArray,
    datatypes::{DataType, Float64Type, Int32Type},
};
use datafusion_common::{Result, ScalarValue, internal_err};
use datafusion_expr::{ColumnarValue, ScalarUDF, Volatility, create_udf};

use crate::{Expr, ExprKind};

const FRACTION_BITS: i32 = 52;
/// The values of one column seldom spread over more doublings.
const LIKELY_DOUBLINGS: f64 = 16.0;

static BAND: LazyLock<Arc<ScalarUDF>> = LazyLock::new(|| {
    let arguments = vec![DataType::Float64, DataType::Int32];
    Arc::new(create_udf("band", arguments, DataType::Int32, Volatility::Immutable, Arc::new(evaluate)))
});

impl Expr {
    /// The band of a `Float64`.
    pub(super) fn band(self, bits: i32) -> Self {
        Self {
            kind: ExprKind::Function(BAND.clone(), vec![self, Self::literal(bits.into())]),
            data_type: DataType::Int32,
        }
    }

    /// About how many values it has, if it is a band.
    pub(crate) fn bands(&self) -> Option<f64> {
        let ExprKind::Function(function, arguments) = &self.kind else { return None };
        match arguments.last()?.kind {
            ExprKind::Literal(ScalarValue::Int32(Some(bits))) if Arc::ptr_eq(function, &BAND) => {
                Some(LIKELY_DOUBLINGS * f64::from(1 << bits))
            }
            _ => None,
        }
    }
}

fn evaluate(arguments: &[ColumnarValue]) -> Result<ColumnarValue> {
    let [values, ColumnarValue::Scalar(ScalarValue::Int32(Some(bits)))] = arguments else {
        return internal_err!("a band has a value, and a constant number of bits");
    };
    let values = values.clone().into_array(if let ColumnarValue::Array(array) = values { array.len() } else { 1 })?;
    let bands = values.as_primitive::<Float64Type>().unary::<_, Int32Type>(|value| band(value, *bits));
    Ok(ColumnarValue::Array(Arc::new(bands)))
}

/// Every NaN is above infinity.
fn band(value: f64, bits: i32) -> i32 {
    let value = if value.is_nan() { f64::INFINITY } else { value };
    let size = (value.abs().to_bits() >> (FRACTION_BITS - bits)) as i32;
    if value < 0.0 { -size } else { size }
}

#[cfg(test)]
mod tests {
    use super::band;

    #[test]
    fn bands_ascend_with_their_values() {
        let values = [f64::NEG_INFINITY, -7.5, -1e-310, -0.0, 0.0, 1e-310, 1.0, 1.01, 3e9, f64::INFINITY, -f64::NAN];
        assert!(values.map(|value| band(value, 8)).is_sorted());
        assert_eq!(band(-0.0, 8), band(0.0, 8));
        assert_ne!(band(1.0, 8), band(1.01, 8));
    }
}
