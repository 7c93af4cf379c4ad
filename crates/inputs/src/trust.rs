//! Whether a run may still take a batch from two machines, on the store of its submission.
//!
//! That rests on the store being the fleet's. Once most machines have given a batch from elsewhere, it is known not to be.

use std::sync::atomic::{AtomicBool, Ordering};

use baton_protocol::Digest;

use crate::InputScope;

/// One run's trust in the stores of its streams. It is lost for all of them at once, as any one can hold the run up. The
/// caller must save a loss no later than the batch that has shown it.
pub struct StoreTrust {
    is_lost: AtomicBool,
}

impl StoreTrust {
    /// As it was last saved.
    pub fn new(is_lost: bool) -> Self {
        Self { is_lost: is_lost.into() }
    }

    /// Whether every batch now takes most machines.
    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Ordering::SeqCst)
    }

    pub(crate) fn lose(&self) {
        self.is_lost.store(true, Ordering::SeqCst);
    }

    /// The store on which two machines are enough for this stream.
    pub(crate) fn store_of(&self, stream: &InputScope) -> Option<Digest> {
        stream.store.filter(|_| !self.is_lost())
    }
}
