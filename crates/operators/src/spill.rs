//! How an operator keeps rows for which it has no room. The worker decides whether they go to disk.

use baton_columns::Batch;

use crate::Result;

/// Takes the rows of one lane's operators.
pub trait Spill: Send + Sync {
    /// How much an operator may hold by itself.
    fn room_bytes(&self) -> usize;

    /// Keeps at least one row, which shares no memory with others.
    fn put(&self, rows: Batch) -> Result<Box<dyn Block>>;
}

/// Some rows, which may be on disk.
pub trait Block: Send + Sync {
    /// About what they take once they are loaded.
    fn bytes(&self) -> usize;

    /// The same rows in the same order, each time.
    fn load(&self) -> Result<Batch>;
}
