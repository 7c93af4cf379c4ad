//! Batches of columns, and the expressions evaluated over them.
//!
//! A [`Column`] has one of the plan's types, and may be stored in a smaller way: as narrow integers with known bounds,
//! as codes into a [`Dictionary`], as a constant, or as a [`Selection`] of another column that nobody has read yet.
//! How it is stored never shows in a result, in an error, or in [`hash_rows`].
//!
//! An [`Evaluator`] computes expressions over a [`Batch`], with the state of one [`Iteration`]. The `plain`
//! module defines each function's result, for every type, and alone reports errors. The `fast` module gives the same
//! result for the common cases, and declines the rest. A function that is not known to be cheap is called in a child
//! process: see [`use_sandboxes`].
//!
//! Each module uses only those above it in this table, and `tests/layers.rs` checks that.
//!
//! | module | what it is |
//! | --- | --- |
//! | `allocator` | a front end for the memory allocator |
//! | `simd` | loops, and an interpreter of arithmetic on floats, that use the processor's vector instructions |
//! | `hash` | hashes of single values |
//! | `column` | one column, and the ways to store it |
//! | `batch` | columns of equal length |
//! | `cut` | batches in pieces of a bounded size |
//! | `row_hash` | hashes of keys |
//! | `row_packing` | several columns of integers in one |
//! | `wire` | batches as bytes, for the network and for disks |
//! | `plain` | every function, by Arrow's and DataFusion's kernels |
//! | `fast` | our own kernels for the common cases |
//! | `eval` | the interpreter, which chooses between the two |
//! | `rules` | rule sets, and the [`Iteration`] that holds them |
//! | `evaluator` | the interpreter as other crates use it |
//! | `bounds` | interval arithmetic: what an expression can be in any of a range of states |

mod allocator;
mod batch;
mod bounds;
mod column;
mod cut;
mod eval;
mod evaluator;
mod fast;
mod hash;
pub mod ipc;
mod plain;
mod row_hash;
mod row_packing;
mod rules;
pub mod simd;
#[cfg(test)]
mod tests;
mod wire;

pub use allocator::Allocator;
pub use batch::Batch;
pub use bounds::{Bounds, BoundsContext, BoundsEvaluator, Mask, RuleBounds};
pub use column::{
    Column, Dictionary, Int, IntSlice, Ints, Lineage, LookUp, Selection, Values, constant_int, is_stored_as_ints,
};
pub use eval::Kernels;
pub use eval::failing_row::with_rows;
pub use evaluator::Evaluator;
pub use fast::interval_steps;
pub use hash::{canonical_bits, hash_int, hash_text, shard_of};
pub use plain::{FUNCTION_TASK, check_wanted, use_sandboxes};
pub use row_hash::hash_rows;
pub use row_packing::RowPacking;
pub use rules::{Iteration, LARGEST_EXACT_INT, PreparedPredicates, RuleCache, RuleShape};
pub use wire::DecodeError;

/// The rows of a batch that is large enough to hide the cost of starting each kernel, and still fits the cache.
///
/// It is just under a power of two, so that a column of 4 or 8 bytes a row fills one of the allocator's large blocks.
pub const BATCH_ROWS: usize = 31 * 1024;
