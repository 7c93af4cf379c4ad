//! Sums that lose nothing, so that they cannot depend on the order of their terms. Only a final result can overflow.

mod big;
mod dyadic;
mod float;
pub(crate) mod grid;
mod grouped;
mod layered;
mod parts;
mod unrounded;
mod wide;

pub(crate) use dyadic::{Dyadic, LEAST_EXPONENT};
pub(crate) use float::{FloatSum, float_terms, two_sum};
pub(crate) use grouped::{GroupedSums, add_together};
pub use layered::sum_layers;
pub(crate) use unrounded::UnroundedSums;
pub use unrounded::unrounded_sum_type;
pub use wide::decimal_scale;
pub(crate) use wide::{WideSum, wide_terms};
