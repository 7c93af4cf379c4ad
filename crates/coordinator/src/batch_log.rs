//! Makes the choice of a version's batches durable before the version opens.
//!
//! The digest of the batches goes into the run's record, and is confirmed. A later epoch pins the batches again, and
//! must come to the same digest. So a failure does not decide which contents of a replaced batch are read.
//!
//! While the catalog or the mirrors do not answer, versions open all the same. Waiting would gain nothing then: whether
//! a later epoch knows of the batch depends only on whether the write arrives, and nothing is saved before they are back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_host::Shared;
use baton_protocol::{Digest, Version, record::RunRecord};
use tokio::time::timeout;

use crate::lease::{Deposed, Lease};

/// A write that takes longer has met an outage.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct BatchLog(Shared<Progress>);

#[derive(Default)]
struct Progress {
    /// What has been pinned, and is for the next write.
    pending: BTreeMap<Version, Digest>,
    /// The versions whose digests are durable, of those that have not opened.
    durable: BTreeSet<Version>,
    /// Whether the write that is under way has timed out.
    is_stalled: bool,
}

impl BatchLog {
    /// Has the digest written, unless the record has one for that version.
    pub fn propose(&self, version: Version, digest: Digest) {
        self.0.update(|progress| progress.pending.insert(version, digest));
    }

    /// Waits until a version for which a digest has been proposed may open.
    pub async fn await_durable(&self, version: Version) {
        let written = self.0.until(|progress| progress.is_stalled || progress.durable.contains(&version));
        let has_timed_out = timeout(WRITE_TIMEOUT, written).await.is_err();
        self.0.update(|progress| {
            progress.is_stalled |= has_timed_out;
            progress.durable.retain(|later| *later > version);
        });
    }

    /// Writes all that has been proposed, again and again. `report` adds how the run is doing.
    pub async fn write(&self, lease: &Lease, report: impl Fn(&mut RunRecord)) -> Deposed {
        loop {
            let take =
                |progress: &mut Progress| Some(std::mem::take(&mut progress.pending)).filter(|it| !it.is_empty());
            let digests = self.0.wait(take).await;
            let change = |record: &mut RunRecord| {
                for (&version, &digest) in digests.range(record.saved_version() + 1..) {
                    record.batches.entry(version).or_insert(digest);
                }
                report(record);
            };
            if let Err(deposed) = lease.write(change).await {
                return deposed;
            }
            // The saver meets the same obstacle, and tells of it.
            lease.confirm(drop).await;
            self.0.update(|progress| {
                progress.durable.extend(digests.into_keys());
                progress.is_stalled = false;
            });
        }
    }
}
