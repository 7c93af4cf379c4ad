//! One task at a time for each file.
//!
//! Otherwise two writers of a file both find it absent, and the slower writes over the copy that the quicker has
//! already reported as fsynced.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

#[derive(Default)]
pub(crate) struct Turns {
    /// By path, when its turn began.
    busy: Mutex<BTreeMap<String, Instant>>,
    freed: Notify,
}

/// Ends when it is dropped.
pub(crate) struct Turn<'a> {
    turns: &'a Turns,
    path: String,
}

impl Turns {
    pub async fn take(&self, path: String) -> Turn<'_> {
        loop {
            let freed = self.freed.notified();
            if let Entry::Vacant(free) = self.busy.lock().entry(path.clone()) {
                free.insert(Instant::now());
                return Turn { turns: self, path };
            }
            freed.await;
        }
    }

    /// For how long the oldest turn has been going on.
    pub fn longest(&self) -> Duration {
        self.busy.lock().values().min().map_or(Duration::ZERO, Instant::elapsed)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.busy.lock().remove(&self.path);
        self.turns.freed.notify_waiters();
    }
}
