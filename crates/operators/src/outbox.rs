//! Where a lane leaves the rows that it sends.

use crate::Output;

/// Takes a lane's outputs as they are made. One batch of its source may give thousands.
pub trait Outbox {
    /// Gives whether the rows stay in memory that only the lane answers for.
    fn put(&mut self, output: Output) -> bool;
}

impl Outbox for Vec<Output> {
    fn put(&mut self, output: Output) -> bool {
        self.push(output);
        true
    }
}
