//! Removes the files of submissions that were never accepted. They are written before the run's record, and may be gigabytes.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::{
    checkpoint::{FileName, RunKey},
    record::RunRecord,
};
use baton_store::LocalStore;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::registry::Registry;

/// A submission that has not saved its files in this time is given up.
pub const LONGEST_SUBMISSION: Duration = Duration::from_secs(30 * 60);
const GRACE: Duration = LONGEST_SUBMISSION.saturating_mul(2);

/// Since when this worker has known no record of each run, and has been sent none of its files.
#[derive(Default)]
pub(crate) struct Orphans(Mutex<BTreeMap<RunKey, Instant>>);

impl Orphans {
    /// The run has a record, or may be being submitted again.
    pub fn forget(&self, run: &RunKey) {
        self.0.lock().remove(run);
    }

    fn is_due(&self, run: &RunKey) -> bool {
        self.0.lock().get(run).is_some_and(|since| since.elapsed() > GRACE)
    }

    /// Removes a run's irreplaceable `files` if it has long had no record.
    pub async fn sweep(&self, registry: &Registry, store: &LocalStore, run: &RunKey, files: &[FileName]) {
        let is_known = |record: Option<&RunRecord>| record.is_some_and(|record| record.run >= *run);
        let files = Vec::from_iter(files.iter().copied().filter(FileName::is_irreplaceable));
        if files.is_empty() || is_known(registry.seen.confirmed(&run.id).as_deref()) {
            return self.forget(run);
        }
        self.0.lock().entry(run.clone()).or_insert_with(Instant::now);
        if self.is_due(run) && registry.get(&run.id).await.is_ok_and(|entry| !is_known(entry.record.as_ref())) {
            for file in &files {
                store.remove_unless(run, file, || !self.is_due(run)).await;
            }
        }
    }
}
