//! What keeps one run from taking a worker's threads, memory or disk from the others.
//!
//! Rows at rest can go to disk, but what an operator holds cannot, and no estimate foresees an exploding join. So lanes
//! say what they hold as they go. A run that needs more than the worker has is paused, and the worker lives.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use baton_plan::EvalError;

use super::Share;

/// A run may put this many times as much into one table as it was expected to prepare, or as a worker has memory.
const TABLE_FACTOR: u64 = 8;

/// What one run's operators hold on this worker.
#[derive(Default)]
pub(super) struct Allowance(AtomicU64);

/// Some of that. It is given back when dropped.
pub(super) struct Claim {
    share: Arc<Share>,
    bytes: u64,
}

impl Claim {
    /// Fails if the worker has no room for so much, and this run is why.
    pub fn resize(&mut self, bytes: usize) -> Result<(), EvalError> {
        let (own, has_grown) = (self.set(bytes as u64), bytes as u64 > self.bytes);
        self.bytes = bytes as u64;
        let node = &self.share.node;
        let least_bytes = self.share.start.tuning.least_operator_bytes;
        if !has_grown || own <= least_bytes / 8 {
            return Ok(());
        }
        let all: Vec<_> = node.shares.lock().values().map(|share| share.allowance.0.load(Relaxed)).collect();
        let (total, room) = (all.iter().sum(), |wanted| node.memory.make_room_for_operators(wanted).max(least_bytes));
        if total <= room(total) || all.iter().any(|&other| other > own) {
            return Ok(());
        }
        Err(EvalError::NoRoom(format!(
            "it holds {} MiB at once, and {} has {} MiB for all its runs' operators",
            own >> 20,
            node.config.name,
            room(0) >> 20
        )))
    }

    /// Gives what the whole run holds.
    fn set(&self, bytes: u64) -> u64 {
        let change = bytes.wrapping_sub(self.bytes);
        self.share.allowance.0.fetch_add(change, Relaxed).wrapping_add(change)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Share {
    /// Claims memory for something that is about to be loaded whole.
    pub(super) fn claim(self: &Arc<Self>, bytes: usize) -> Result<Claim, EvalError> {
        let mut claim = Claim { share: self.clone(), bytes: 0 };
        claim.resize(bytes).map(|()| claim)
    }

    /// What a lane calls every so often, with what it holds beside the `loaded_bytes` of its tables.
    pub(super) fn supervisor(
        self: &Arc<Self>,
        loaded_bytes: usize,
    ) -> Result<impl FnMut(usize) -> Result<(), EvalError> + Send + use<>, EvalError> {
        let mut claim = self.claim(loaded_bytes)?;
        Ok(move |held_bytes| {
            claim.share.node.host.runtime.give_way();
            if claim.share.over.is_cancelled() {
                return Err(EvalError::NoRoom("its epoch is over".into()));
            }
            claim.resize(loaded_bytes + held_bytes)
        })
    }

    /// Fails once a table has far outgrown the run's input, before it fills the disk. Fails sooner if its rows fill the
    /// memory, because they must stay there or because the disk is full.
    pub(super) fn check_table(&self, bytes: u64) -> Result<(), EvalError> {
        let memory = self.node.config.memory_bytes.max(self.start.tuning.least_operator_bytes);
        let expected = self.start.demand.bytes / self.start.crew.len() as u64;
        let is_full = self.node.memory.held_bytes() > memory;
        let limit = if is_full { memory / 8 } else { TABLE_FACTOR.saturating_mul(expected.max(memory)) };
        if bytes <= limit {
            return Ok(());
        }
        Err(EvalError::NoRoom(format!("one of its tables takes over {} MiB on {}", limit >> 20, self.node.config.name)))
    }
}
