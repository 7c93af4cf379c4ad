//! Keeps the files that a draining worker counts on, until this worker has read their run's record again.
//!
//! That worker is about to remove its own copies, and may know [a late record](crate::late_records) that names them. By the
//! record that this worker has, they may be garbage, and they need not be [old](crate::old_files) here. The other hands over
//! no old file until the catalog has every late record, so any later read gives one that is safe to go by.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use baton_protocol::checkpoint::{FileName, RunKey};
use futures::{StreamExt, stream};
use parking_lot::Mutex;

use crate::Registry;

const READS_AT_ONCE: usize = 8;

/// See the module. Nothing need be on disk, as all files are old to the next process.
#[derive(Default)]
pub(crate) struct Handovers(Mutex<BTreeMap<RunKey, BTreeSet<FileName>>>);

impl Handovers {
    /// Comes before this worker says that it has these files.
    pub fn note(&self, run: &RunKey, files: impl IntoIterator<Item = FileName>) {
        self.0.lock().entry(run.clone()).or_default().extend(files);
    }

    pub fn has(&self, run: &RunKey, file: &FileName) -> bool {
        self.0.lock().get(run).is_some_and(|files| files.contains(file))
    }

    /// Reads the records, and leaves the files to those. No round of repair may be under way, as that may go by earlier ones.
    pub async fn release(&self, registry: &Registry, has_quorum: &AtomicBool) {
        let release = async |(run, files): (RunKey, BTreeSet<FileName>)| {
            if !has_quorum.load(Relaxed) || registry.get(&run.id).await.is_err() {
                has_quorum.store(false, Relaxed);
                self.note(&run, files);
            }
        };
        let releases = Vec::from_iter(std::mem::take(&mut *self.0.lock()).into_iter().map(release));
        stream::iter(releases).buffer_unordered(READS_AT_ONCE).count().await;
    }
}
