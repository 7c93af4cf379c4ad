//! What exact sums need of a column of `Float64`.

use super::Column;
use crate::simd::{self, Side};

impl Column {
    /// Its floats, with zero in place of NULL.
    pub fn or_zero(&self) -> Self {
        match self.nulls().zip(self.float_side()) {
            Some((valid, slots)) => Self::from_floats(simd::blend(valid.inner(), slots, Side::Constant(0.0)), None),
            None => self.clone(),
        }
    }

    /// Its slots, if they are `Float64`. A constant is not written out.
    pub(crate) fn float_side(&self) -> Option<Side<'_, f64>> {
        match self.as_constant() {
            Some(datafusion_common::ScalarValue::Float64(value)) => Some(Side::Constant(value.unwrap_or(0.0))),
            Some(_) => None,
            None => self.floats().map(|slots| Side::Slots(slots)),
        }
    }
}
