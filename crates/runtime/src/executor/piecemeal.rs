//! The last resort of a run that lacks room: its lanes take a few rows at a time.
//!
//! A step holds all that it makes of one batch, and nothing in a batch shows how much that will be. But that is also what
//! stops a stage that explodes before it fills the disk. So here a stage that seems to explode goes on only to count what
//! it would send. Its epoch then ends either way: for lack of room, or to begin again without estimates.

use std::sync::{
    OnceLock,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use baton_columns::Batch;
use parking_lot::Mutex;

use super::Executor;
use crate::message::{Fault, RetryableFailure};

const PIECE_ROWS: usize = 256;
/// Less than this says little of the rest.
const SAMPLE_BYTES: u64 = 64 << 20;

/// What the lanes of one stage in one version have made of their rows.
#[derive(Default)]
pub(super) struct Piecemeal {
    /// About how many rows they will get. Without this there is no estimate, so batches stay whole.
    source_rows: OnceLock<u64>,
    counts: Mutex<Counts>,
    only_counts: AtomicBool,
}

#[derive(Default)]
struct Counts {
    sent_bytes: u64,
    /// Since the last estimate, as the first rows may not be typical.
    sample_rows: u64,
    sample_bytes: u64,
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

    /// Whether the stage's rows are dropped. If so it never ends, and nothing of it may be kept or declared whole.
    pub fn only_counts(&self) -> bool {
        self.only_counts.load(SeqCst)
    }

    /// The rows in order, in the pieces that a lane is to take.
    pub fn cut(&self, batch: Batch) -> impl Iterator<Item = Batch> + use<> {
        batch.cut(if self.is_on() { PIECE_ROWS } else { usize::MAX }, Batch::rows)
    }

    pub fn add_taken(&self, batch: &Batch) {
        if self.is_on() {
            self.counts.lock().sample_rows += batch.rows() as u64;
        }
    }

    /// A few rows may bring a dictionary of thousands, which says nothing of the rows to come.
    pub fn add_sent(&self, batch: &Batch) {
        if self.is_on() {
            let (bytes, mut counts) = (batch.bytes().min(batch.arrow_bytes()) as u64, self.counts.lock());
            counts.sent_bytes += bytes;
            counts.sample_bytes += bytes;
        }
    }

    /// Begins to only count if at its latest rate the stage would send more than a table may have. Fails once it would have.
    pub fn check(&self, executor: &Executor) -> Result<(), Fault> {
        let Some(&source_rows) = self.source_rows.get().filter(|_| executor.start.may_estimate) else { return Ok(()) };
        let mut counts = self.counts.lock();
        if self.only_counts() {
            return Ok(executor.check_table(counts.sent_bytes)?);
        }
        if counts.sample_bytes >= SAMPLE_BYTES && counts.sample_rows > 0 {
            let estimate = (counts.sample_bytes / counts.sample_rows).saturating_mul(source_rows);
            self.only_counts.store(executor.check_table(estimate).is_err(), SeqCst);
            (counts.sample_rows, counts.sample_bytes) = (0, 0);
        }
        Ok(())
    }

    /// All lanes are done. Fails if they have dropped rows, which would have fitted after all.
    pub fn end(&self) -> Result<(), Fault> {
        if self.only_counts() { Err(Fault::RetryableFailure(RetryableFailure::Overestimated)) } else { Ok(()) }
    }
}
