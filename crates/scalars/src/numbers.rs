//! Functions of numbers. `libm` gives the same bits on every processor.

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Float64Type},
};
use datafusion_common::Result;

use crate::{
    arguments::Arguments,
    function::{Kind::*, Scalar},
};

pub(crate) const FUNCTIONS: &[Scalar] = &[
    Scalar::new("gamma", &[Number], |_| DataType::Float64, |it| of_floats(it, libm::tgamma)).cheap(),
    Scalar::new("lgamma", &[Number], |_| DataType::Float64, |it| of_floats(it, libm::lgamma)).cheap(),
    Scalar::new("erf", &[Number], |_| DataType::Float64, |it| of_floats(it, libm::erf)).cheap(),
    Scalar::new("erfc", &[Number], |_| DataType::Float64, |it| of_floats(it, libm::erfc)).cheap(),
    Scalar::new("even", &[Number], |_| DataType::Float64, |it| of_floats(it, even)).cheap(),
];

fn of_floats(arguments: &Arguments, function: impl Fn(f64) -> f64) -> Result<ArrayRef> {
    let values = arguments[0].values::<Float64Type>();
    arguments.values::<Float64Type>(|row| Ok(values(row).map(&function)))
}

/// The next even number, away from zero.
fn even(value: f64) -> f64 {
    ((value.abs().ceil() / 2.0).ceil() * 2.0).copysign(value)
}
