//! The changes of the last batches, for mirrors that have missed some. One that has missed more takes a new snapshot.
//!
//! They must reach back to the start of such a snapshot, which may be thousands of batches. Most of those rewrite the same records,
//! so older ones are merged.

use std::{collections::VecDeque, sync::Arc};

use baton_mirror::Position;

use super::layout::{Changes, bytes_of};

const MOST_BYTES: usize = 8 << 20;
const UNMERGED_BATCHES: usize = 64;
const MERGED_BYTES: usize = 256 << 10;

/// The oldest comes first.
pub(crate) type History = VecDeque<Span>;

/// One batch, or several that follow each other.
#[derive(Clone)]
pub(crate) struct Span {
    /// The batch before them.
    pub since: Position,
    pub changes: Arc<Changes>,
    bytes: usize,
}

impl Span {
    pub fn new(since: Position, changes: Changes) -> Self {
        Self { since, bytes: bytes_of(&changes), changes: changes.into() }
    }
}

/// Comes after each new batch.
pub(crate) fn trim(history: &mut History) {
    if let Some(at) = history.len().checked_sub(UNMERGED_BATCHES + 2).filter(|&at| history[at].bytes < MERGED_BYTES) {
        let mut changes = Arc::unwrap_or_clone(std::mem::take(&mut history[at].changes));
        changes.extend(history.remove(at + 1).into_iter().flat_map(|next| Arc::unwrap_or_clone(next.changes)));
        history[at] = Span::new(history[at].since, changes);
    }
    while history.iter().map(|span| span.bytes).sum::<usize>() > MOST_BYTES {
        history.pop_front();
    }
}
