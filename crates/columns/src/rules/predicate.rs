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

use super::template::Template;
use crate::column::Serial;

/// A predicate stands still once it has been in so many versions in a row.
const STILL_VERSIONS: u64 = 3;
/// Versions overlap, so they may come a little out of order.
const GAP_VERSIONS: u64 = 2;
/// A batch that has not been read for so many versions is probably gone, or is being skipped.
const IDLE_VERSIONS: u64 = 10;
/// What an entry takes beside its bits.
const ENTRY_BYTES: usize = 192;

#[derive(Debug)]
pub(super) struct Predicate {
    pub expression: Expr,
    template: OnceLock<(Arc<Template>, Vec<f64>)>,
    /// The bytes that the run may still spend on memories.
    room: Arc<AtomicUsize>,
    history: Mutex<History>,
}

#[derive(Debug, Default)]
struct History {
    /// The versions in a row that have had it.
    first: u64,
    last: u64,
    /// Its true rows, by the columns that it reads, and the value of `last` when they were last of use.
    hits: HashMap<Vec<Serial>, (BooleanBuffer, u64)>,
    bytes: usize,
}

impl Predicate {
    pub fn new(expression: Expr, room: Arc<AtomicUsize>) -> Self {
        Self { expression, template: OnceLock::new(), room, history: Mutex::default() }
    }

    /// The predicate apart from its numbers, and those numbers.
    pub fn template(&self) -> &(Arc<Template>, Vec<f64>) {
        self.template.get_or_init(|| Template::of(&self.expression))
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

    /// Forgets its rows in the batches that are no longer read, and in all if it is no longer in use by `version`. Says
    /// whether it is.
    pub fn outlasts(&self, version: u64) -> bool {
        let history = &mut *self.history.lock();
        let is_in_use = version <= history.last + GAP_VERSIONS;
        let stale = history.hits.extract_if(|_, (_, used)| !is_in_use || version > *used + IDLE_VERSIONS);
        let freed: usize = stale.map(|(_, (hits, _))| entry_bytes(&hits)).sum();
        history.bytes -= freed;
        self.room.fetch_add(freed, Relaxed);
        is_in_use
    }

    pub fn recall(&self, columns: &[Serial]) -> Option<BooleanBuffer> {
        let history = &mut *self.history.lock();
        let (hits, used) = history.hits.get_mut(columns)?;
        *used = history.last;
        Some(hits.clone())
    }

    /// Does nothing if the run has no room.
    pub fn remember(&self, columns: Vec<Serial>, hits: &BooleanBuffer) {
        let (mut history, bytes) = (self.history.lock(), entry_bytes(hits));
        if !history.hits.contains_key(&columns)
            && self.room.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(bytes)).is_ok()
        {
            history.bytes += bytes;
            let used = history.last;
            history.hits.insert(columns, (hits.clone(), used));
        }
    }
}

fn entry_bytes(hits: &BooleanBuffer) -> usize {
    ENTRY_BYTES + hits.inner().capacity()
}

impl Drop for Predicate {
    fn drop(&mut self) {
        self.room.fetch_add(self.history.get_mut().bytes, Relaxed);
    }
}
