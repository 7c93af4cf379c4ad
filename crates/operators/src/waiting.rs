//! Rows that an operator holds back.

use std::sync::Arc;

use baton_columns::{Batch, Column, Ints, Values};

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

    /// Likewise, but a column keeps its codes if it has the dictionary of the same column of `kept`, which the caller
    /// holds anyway. Few rows of a large dictionary would otherwise be written out as texts. A `rules_hit` that nobody
    /// has read stays one bit for each rule.
    pub fn add_like(&mut self, batch: &Batch, kept: &Batch) {
        let column = |(column, kept): (&Column, &Column)| {
            if column.as_constant().is_none()
                && column.data_type().is_string()
                && kept.as_constant().is_none()
                && let (Values::Dictionary(codes, own), Values::Dictionary(_, shared)) =
                    (column.values(), kept.values())
                && Arc::ptr_eq(own, shared)
            {
                self.bytes += size_of::<u32>() * codes.len();
                let values = Values::Dictionary(Ints::new(codes.to_buffer::<i32>().to_vec()), own.clone());
                return Column::new(column.data_type().clone(), values, column.nulls().cloned());
            }
            let column = column.detached_hits().unwrap_or_else(|| column.materialise());
            self.bytes += column.bytes();
            column
        };
        let columns = batch.columns().iter().zip(kept.columns()).map(column).collect();
        self.batches.push(Batch::new(columns, batch.rows()));
        self.rows += batch.rows();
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
