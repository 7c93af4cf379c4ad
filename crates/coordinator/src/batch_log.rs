//! Makes the choice of a version's batches durable before the version opens.
//!
//! The digest of the batches goes into the run's record, and is confirmed. A later epoch pins the batches again, and
//! must come to the same digest. So a failure does not decide which contents of a replaced batch are read.

use std::collections::{BTreeMap, BTreeSet};

use baton_host::Shared;
use baton_protocol::{Digest, Version, reasons::Reason, record::RunRecord};

use crate::lease::{Deposed, Lease};

#[derive(Default)]
pub(crate) struct BatchLog(Shared<Progress>);

#[derive(Default)]
struct Progress {
    /// What has been pinned, and is for the next write.
    pending: BTreeMap<Version, Digest>,
    /// The versions whose digests are durable, of those that have not opened.
    durable: BTreeSet<Version>,
    /// Why the last write cannot be confirmed.
    obstacle: Option<Reason>,
}

impl BatchLog {
    /// Has the digest written, unless the record has one for that version.
    pub fn propose(&self, version: Version, digest: Digest) {
        self.0.update(|progress| progress.pending.insert(version, digest));
    }

    /// Waits until a version for which a digest has been proposed may open.
    pub async fn await_durable(&self, version: Version) {
        self.0.until(|progress| progress.durable.contains(&version)).await;
        self.0.update(|progress| progress.durable.retain(|later| *later > version));
    }

    /// What keeps the digests from becoming durable, if the catalog has them.
    pub fn obstacle(&self) -> Option<Reason> {
        self.0.peek(|progress| progress.obstacle.clone())
    }

    /// Writes all that has been proposed, again and again. `report` adds how the run is doing.
    pub async fn write(&self, lease: &Lease, report: impl Fn(&mut RunRecord)) -> Deposed {
        // So the batches that an earlier epoch has noted need not wait for the catalog when their turn comes.
        lease.record().batches.into_iter().for_each(|(version, digest)| self.propose(version, digest));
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
            lease.confirm(|obstacle| self.0.update(|progress| progress.obstacle = obstacle)).await;
            self.0.update(|progress| progress.durable.extend(digests.into_keys()));
        }
    }
}
