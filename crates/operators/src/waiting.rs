//! Rows that an operator holds back.

use baton_columns::Batch;

/// The batches are materialised, so that a few rows do not keep a large batch alive.
#[derive(Default)]
pub(crate) struct Waiting {
    batches: Vec<Batch>,
    pub rows: usize,
    pub bytes: usize,
}

impl Waiting {
    pub fn add(&mut self, batch: Batch) {
        let batch = batch.materialise();
        self.rows += batch.rows();
        self.bytes += batch.bytes();
        self.batches.push(batch);
    }

    /// What it takes to put them in one batch and sort that.
    pub fn sorting_bytes(&self) -> usize {
        2 * self.bytes + 24 * self.rows
    }

    /// All the rows, in the order in which they came, unless there are none.
    pub fn take(&mut self) -> Option<Batch> {
        let Self { mut batches, rows, .. } = std::mem::take(self);
        match batches.len() {
            _ if rows == 0 => None,
            1 => batches.pop(),
            _ => Some(Batch::concat(&batches)),
        }
    }
}
