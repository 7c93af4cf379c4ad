//! The aggregate functions, each behind the [`Aggregate`] trait.
//!
//! The SQL front end, the optimizer and the operators hold an [`AggregateFunction`], and ask it what they need to know.
//! This crate knows columns, and nothing of plans or stages.
//!
//! # How to add an aggregate
//!
//! 1. Write one file in `aggregates/`. `count.rs` is the shortest example, and `variance.rs` the most complete.
//!    - Implement [`Aggregate`]: the name, the types, whether it can fail, and the result over a window's [`Frames`].
//!      Its other methods only allow optimizations, and their defaults are always safe.
//!    - Implement [`Accumulator`]: the state of each group, and how rows and other states are merged into it.
//!    - List the file's functions in a constant `FUNCTIONS`.
//! 2. In `aggregates/mod.rs`, declare the module and add that constant to `REGISTRY`.
//! 3. Add a case to `tests/cases/sql/`, and the name to the table in `docs/workflows.md`. If `baton-sql`'s
//!    `dialects.rs` recommends a formula in its place, remove that.
//!
//! NULLs, `DISTINCT`, `FILTER`, the split into a partial and a final phase, and errors in the arguments are handled for
//! you. What you must ensure is that **the result depends on the multiset of rows alone, to the last bit**: not on
//! their order, nor on how they were divided between partial states. So never add floats with `+`; use the sums in
//! `exact/`.

mod aggregate;
mod aggregates;
mod exact;
mod frames;
mod grouping;
pub mod ordering;

pub use aggregate::{Accumulator, Aggregate, Decomposition, Failure, Signature, Typing};
pub use aggregates::AggregateFunction;
pub use exact::{decimal_scale, unrounded_sum_type};
pub use frames::{Earlier, Frames, look_up, zip};
pub use grouping::Grouping;

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Ints};

type Result<T, E = baton_expr::EvalError> = std::result::Result<T, E>;

fn int64_column(values: Vec<i64>, nulls: Option<NullBuffer>) -> Column {
    Column::from_ints(DataType::Int64, Ints::new(values), nulls)
}
