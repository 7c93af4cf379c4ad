//! The reads that runs have long been waiting for on this worker.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::silence::Silence;
use crate::{InputError, Probe};

/// In the order in which they became late.
static LATE: Mutex<Vec<Weak<LateRead>>> = Mutex::new(Vec::new());

/// A read that is overdue, or has failed and is being repeated. It is dropped when the read ends.
pub struct LateRead {
    /// That of its file.
    pub path: String,
    /// How another worker can try it. Only a [patient](super::ScanReads::is_patient) read has that: any other gives up by itself.
    pub probe: Option<Probe>,
    pub(super) run: u64,
    pub(super) began: Instant,
    pub(super) silence: Arc<Silence>,
    pub(super) error: Mutex<Option<InputError>>,
}

impl LateRead {
    /// Those of the run with this [tag](baton_host::crash::current_tag).
    pub fn of_run(tag: u64) -> Vec<Arc<Self>> {
        LATE.lock().iter().filter_map(Weak::upgrade).filter(|read| read.run == tag).collect()
    }

    pub(super) fn listed(self) -> Arc<Self> {
        let (read, mut late) = (Arc::new(self), LATE.lock());
        late.retain(|other| other.strong_count() > 0);
        late.push(Arc::downgrade(&read));
        read
    }

    /// The time since its first request.
    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// How its last attempt has failed, unless the present one is overdue.
    pub fn error(&self) -> Option<InputError> {
        self.error.lock().clone()
    }

    /// Whether the bucket answers nothing else either, not even a listing.
    pub fn is_cut_off(&self) -> bool {
        self.silence.is_cut_off()
    }
}
