//! One predicate through the versions of a run. If it stands still, it remembers its rows in each prepared batch.
//!
//! Many rule sets only grow, or change only their weights. Reading a bit costs less than even one comparison.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::buffer::BooleanBuffer;
use baton_expr::Expr;
use hashbrown::HashMap;
use parking_lot::Mutex;

use super::Bounded;
use crate::column::Serial;

/// A predicate stands still once it has been in so many versions in a row.
const STILL_VERSIONS: u64 = 3;
/// Versions overlap, so they may come a little out of order.
const GAP_VERSIONS: u64 = 2;
/// What an entry takes beside its bits.
const ENTRY_BYTES: usize = 192;

#[derive(Debug)]
pub(super) struct Predicate {
    pub expression: Expr,
    bounded: OnceLock<Bounded>,
    /// The bytes that the run may still spend on memories.
    room: Arc<AtomicUsize>,
    history: Mutex<History>,
}

#[derive(Debug, Default)]
struct History {
    /// The versions in a row that have had it.
    first: u64,
    last: u64,
    /// Its true rows, by the columns that it reads.
    hits: HashMap<Vec<Serial>, BooleanBuffer>,
    bytes: usize,
}

impl Predicate {
    pub fn new(expression: Expr, room: Arc<AtomicUsize>) -> Self {
        Self { expression, bounded: OnceLock::new(), room, history: Mutex::default() }
    }

    pub fn bounded(&self) -> &Bounded {
        self.bounded.get_or_init(|| Bounded::new(&self.expression))
    }

    /// Notes that `version` has it, and says whether it stands still.
    pub fn is_still_in(&self, version: u64) -> bool {
        let mut history = self.history.lock();
        if history.last == 0 || version > history.last + GAP_VERSIONS {
            history.first = version;
        }
        history.last = history.last.max(version);
        version + 1 >= history.first + STILL_VERSIONS
    }

    /// Forgets its rows if it is no longer in use by `version`. Says whether it is.
    pub fn outlasts(&self, version: u64) -> bool {
        let mut history = self.history.lock();
        let is_in_use = version <= history.last + GAP_VERSIONS;
        if !is_in_use {
            history.hits = HashMap::new();
            self.room.fetch_add(std::mem::take(&mut history.bytes), Relaxed);
        }
        is_in_use
    }

    pub fn recall(&self, columns: &[Serial]) -> Option<BooleanBuffer> {
        self.history.lock().hits.get(columns).cloned()
    }

    /// Does nothing if the run has no room.
    pub fn remember(&self, columns: Vec<Serial>, hits: &BooleanBuffer) {
        let (mut history, bytes) = (self.history.lock(), ENTRY_BYTES + hits.inner().capacity());
        if !history.hits.contains_key(&columns)
            && self.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).is_ok()
        {
            history.bytes += bytes;
            history.hits.insert(columns, hits.clone());
        }
    }
}

impl Drop for Predicate {
    fn drop(&mut self) {
        self.room.fetch_add(self.history.get_mut().bytes, Relaxed);
    }
}
