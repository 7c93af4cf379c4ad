//! The last resort of a run that lacks room: its lanes take a few rows at a time.
//!
//! A step holds all that it makes of one batch, and nothing in a batch shows how much that will be. But that is also what
//! stops a stage that explodes before it fills the disk. So here such a stage is stopped by an estimate, from its first rows.

use std::sync::{
    OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use baton_columns::Batch;
use baton_plan::EvalError;

use super::Executor;

const PIECE_ROWS: usize = 256;
/// Less than this says little of the rest.
const SAMPLE_BYTES: u64 = 64 << 20;

/// What the lanes of one stage in one version have made of their rows.
#[derive(Default)]
pub(super) struct Piecemeal {
    /// About how many rows they will get. Without this there is no estimate, so batches stay whole.
    source_rows: OnceLock<u64>,
    taken_rows: AtomicU64,
    sent_bytes: AtomicU64,
}

impl Piecemeal {
    /// Turns it on, if the run needs that.
    pub fn expect(&self, executor: &Executor, source_rows: usize) {
        if executor.start.is_piecemeal {
            self.source_rows.get_or_init(|| source_rows as u64);
        }
    }

    pub fn is_on(&self) -> bool {
        self.source_rows.get().is_some()
    }

    /// The rows in order, in the pieces that a lane is to take.
    pub fn cut(&self, batch: Batch) -> impl Iterator<Item = Batch> + use<> {
        batch.cut(if self.is_on() { PIECE_ROWS } else { usize::MAX }, Batch::rows)
    }

    /// Rows count before they are worked on, so that the estimate errs low.
    pub fn add_taken(&self, batch: &Batch) {
        if self.is_on() {
            self.taken_rows.fetch_add(batch.rows() as u64, Relaxed);
        }
    }

    /// A few rows may bring a dictionary of thousands, which says nothing of the rows to come.
    pub fn add_sent(&self, batch: &Batch) {
        if self.is_on() {
            self.sent_bytes.fetch_add(batch.bytes().min(batch.arrow_bytes()) as u64, Relaxed);
        }
    }

    /// Fails if at this rate the stage would send more than a table may have.
    pub fn check(&self, executor: &Executor) -> Result<(), EvalError> {
        let Some(&source_rows) = self.source_rows.get() else { return Ok(()) };
        let (rows, bytes) = (self.taken_rows.load(Relaxed), self.sent_bytes.load(Relaxed));
        if bytes < SAMPLE_BYTES || rows == 0 {
            return Ok(());
        }
        executor.check_table((bytes / rows).saturating_mul(source_rows))
    }
}
