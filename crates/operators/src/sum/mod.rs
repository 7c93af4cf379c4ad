//! Sums that lose nothing, so that they cannot depend on the order of their terms. Only a final result can overflow.

mod big;
mod float;
mod grid;
mod result;
mod wide;

pub(crate) use float::{FloatSum, float_terms, unrounded};
pub(crate) use grid::Grid;
pub(crate) use result::{decimal_scale, float_results, has_plain_results, plain_results, whole_results};
pub(crate) use wide::{WideSum, wide_terms};
