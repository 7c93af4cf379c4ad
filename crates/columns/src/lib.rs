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

mod allocator;
mod batch;
mod column;
mod eval;
mod fast;
mod hash;
mod plain;
mod rules;
pub mod simd;
#[cfg(test)]
mod tests;
mod wire;

pub use allocator::Allocator;
pub use batch::Batch;
pub use column::{Column, Dictionary, Int, IntSlice, Ints, Selection, Values, is_stored_as_ints};
pub use eval::{Evaluator, Iteration, Kernels};
pub use hash::{canonical_bits, hash_int, hash_rows, hash_text, shard_of};
pub use plain::{FUNCTION_TASK, use_sandboxes};
pub use rules::{RuleCache, Sieve, Sifted, Sifter};
pub use wire::DecodeError;

/// The rows of a batch that is large enough to hide the cost of starting each kernel, and still fits the cache.
pub const BATCH_ROWS: usize = 32 * 1024;
