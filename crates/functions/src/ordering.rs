//! How values compare: one form for those that SQL calls equal, and integers that sort as the values do.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, make_array},
    buffer::BooleanBuffer,
    compute::cast,
    datatypes::{ArrowPrimitiveType, DataType, Decimal128Type, Float16Type, Float32Type, Float64Type},
};
use baton_columns::{
    Column, Ints, Values, is_stored_as_ints,
    simd::{self, Side},
};
use baton_expr::has_floats;

type F16 = <Float16Type as ArrowPrimitiveType>::Native;

/// At every depth, the positive zero for both zeros, and for every NaN the one that sorts above infinity.
pub fn canonical(array: &ArrayRef) -> ArrayRef {
    match array.data_type() {
        other if !has_floats(other) => array.clone(),
        DataType::Float64 => {
            let float = |value: f64| f64::from_bits(baton_columns::canonical_bits(value));
            Arc::new(array.as_primitive::<Float64Type>().unary::<_, Float64Type>(float))
        }
        DataType::Float32 => {
            let float = |value: f32| if value.is_nan() { f32::NAN } else { value + 0.0 };
            Arc::new(array.as_primitive::<Float32Type>().unary::<_, Float32Type>(float))
        }
        DataType::Float16 => {
            let float = |value: F16| if value.is_nan() { F16::NAN } else { value + F16::ZERO };
            Arc::new(array.as_primitive::<Float16Type>().unary::<_, Float16Type>(float))
        }
        _ => {
            let data = array.to_data();
            let children =
                data.child_data().iter().map(|child| canonical(&make_array(child.clone())).to_data()).collect();
            make_array(data.into_builder().child_data(children).build().expect("the children keep their shape"))
        }
    }
}

/// An integer that orders floats by value, with -0.0 just below 0.0, and all NaNs alike above infinity.
#[inline(always)]
pub fn float_to_ordinal(float: f64) -> i64 {
    flip_negative(if float.is_nan() { f64::NAN } else { float }.to_bits() as i64)
}

/// The opposite of [`float_to_ordinal`].
#[inline(always)]
pub fn ordinal_to_float(ordinal: i64) -> f64 {
    f64::from_bits(flip_negative(ordinal) as u64)
}

#[inline(always)]
fn flip_negative(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

/// Whether every column of this type has [`fixed_ordinals`], from which its values can be had again.
pub fn has_ordinals(data_type: &DataType) -> bool {
    is_stored_as_ints(data_type) || matches!(data_type, DataType::Float64 | DataType::Boolean)
}

/// Integers that ascend with the values, and mean the same in every batch, if the column has such.
/// With `splits_zeros`, -0.0 is less than 0.0.
pub fn fixed_ordinals(column: &Column, splits_zeros: bool) -> Option<Ints> {
    match column.values() {
        Values::Int(ints) => Some(ints.clone()),
        Values::Bool(bools) => Some(bools_as_ints(bools)),
        Values::Float(floats) => {
            // Adding 0.0 makes both zeros positive, and adding -0.0 changes nothing.
            let zero = if splits_zeros { -0.0 } else { 0.0 };
            Some(Ints::new(simd::map(floats, move |float| float_to_ordinal(float + zero))))
        }
        Values::Arrow(array) => match array.data_type() {
            DataType::Float32 => {
                fixed_ordinals(&Column::from_arrow(&cast(array, &DataType::Float64).ok()?), splits_zeros)
            }
            DataType::Decimal128(..) => {
                let units =
                    array.as_primitive::<Decimal128Type>().values().iter().map(|&units| i64::try_from(units).ok());
                Some(Ints::new(units.collect::<Option<Vec<_>>>()?))
            }
            _ => None,
        },
        _ => None,
    }
}

/// Zeros and ones.
pub fn bools_as_ints(bools: &BooleanBuffer) -> Ints {
    Ints::bounded(simd::blend(bools, Side::Constant(1i8), Side::Constant(0)), 0, 1)
}
