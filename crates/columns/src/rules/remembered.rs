//! Skips the rules that a new version has not changed, by keeping each batch's bitmap of each predicate. Chosen by
//! `BATON_RULES=remembered`.

use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use baton_plan::Expr;
use hashbrown::HashMap;
use parking_lot::Mutex;

use crate::{Batch, column::WeakColumn};

/// A batch's bitmaps from the last version that scored it, by the address of the predicate, which they keep alive.
pub(super) type Bitmaps = HashMap<usize, (Arc<Expr>, BooleanBuffer)>;

/// Batches are told apart by the identity of their columns.
#[derive(Debug, Default)]
pub(super) struct Remembered(Mutex<HashMap<Vec<WeakColumn>, Bitmaps>>);

impl Remembered {
    pub fn take(&self, batch: &Batch) -> Bitmaps {
        self.0.lock().remove(&key(batch)).unwrap_or_default()
    }

    pub fn put(&self, batch: &Batch, bitmaps: Bitmaps) {
        self.0.lock().insert(key(batch), bitmaps);
    }

    /// Forgets the batches that no longer exist.
    pub fn sweep(&self) {
        self.0.lock().retain(|columns, _| !columns.is_empty() && columns.iter().all(WeakColumn::is_alive));
    }
}

fn key(batch: &Batch) -> Vec<WeakColumn> {
    batch.columns().iter().map(WeakColumn::new).collect()
}
