//! The aggregate functions, each behind the [`Aggregate`] trait.
//!
//! The SQL front end, the optimizer and the operators hold an [`AggregateFunction`], and ask it what they need to know.
//! This crate knows columns, and nothing of plans or stages.
//!
//! | module | what it is |
//! | --- | --- |
//! | `aggregate` | the two traits that a function implements: [`Aggregate`] and [`Accumulator`] |
//! | `aggregates` | the functions, and their registry |
//! | `grouping` | the loops that take a batch's rows to their groups |
//! | `frames` | the loops that go over a window's [`Frames`] |
//! | `exact` | sums that do not depend on the order of their terms |
//! | `ordering` | the order of values |
//!
//! `CONTRIBUTING.md` has the steps for adding an aggregate. What each must ensure is that **the result depends on the
//! multiset of rows alone, to the last bit**: not on their order, nor on how they were divided between partial states.
//! So never add floats with `+`; use the sums in `exact/`.

mod aggregate;
mod aggregates;
mod exact;
mod frames;
mod grouping;
pub mod ordering;
pub mod quantiles;
mod run_sums;

pub use aggregate::{Accumulator, Aggregate, Decomposition, FACTOR_SIZES, Failure, Signature, Typing};
pub use aggregates::{AggregateFunction, FloatSums, gathered};
pub use exact::{decimal_scale, sum_layers, unrounded_sum_type};
pub use frames::{Earlier, Frames, look_up, zip};
pub use grouping::Grouping;

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Ints};

type Result<T, E = baton_expr::EvalError> = std::result::Result<T, E>;

fn int64_column(values: Vec<i64>, nulls: Option<NullBuffer>) -> Column {
    Column::from_ints(DataType::Int64, Ints::new(values), nulls)
}
