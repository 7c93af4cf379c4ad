//! One task at a time for each file.
//!
//! Otherwise two writers of a file both find it absent, and the slower writes over the copy that the quicker has
//! already reported as fsynced.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Turns {
    busy: Mutex<BTreeSet<String>>,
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
            if self.busy.lock().insert(path.clone()) {
                return Turn { turns: self, path };
            }
            freed.await;
        }
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.turns.busy.lock().remove(&self.path);
        self.turns.freed.notify_waiters();
    }
}
