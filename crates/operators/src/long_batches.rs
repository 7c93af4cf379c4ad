//! Rows that stay in memory, and that every version reads, are kept in batches that are longer than others.
//!
//! Whatever its length, a batch costs each operator some microseconds: to walk expressions, to make lazy columns, and to
//! fetch its own code, which the rows have pushed out of the cache.

use baton_columns::{BATCH_ROWS, Batch};

/// Twice as many again gain nothing, as the kernels then miss the cache more. See journal/less-for-each-worker.md.
pub(crate) const LONG_BATCH_ROWS: usize = 2 * BATCH_ROWS;
/// Wide rows keep the usual length, as an operator may copy all that it is given.
const MOST_BYTES: usize = 2 << 20;

/// How many rows like these a long batch has.
pub(crate) fn rows_like(rows: &Batch) -> usize {
    (MOST_BYTES * rows.rows() / rows.bytes().max(1)).clamp(BATCH_ROWS, LONG_BATCH_ROWS)
}
