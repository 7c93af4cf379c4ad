//! Which cluster a worker belongs to: that of the catalog which it was given, and of no other.
//!
//! Whatever is on a disk can be copied, so nothing there tells a cluster from a copy of it. But a catalog draws a random
//! [incarnation](baton_catalog::Era::incarnation) whenever it starts from its disks. That is its workers' **tag**, and they talk
//! only to those with theirs. A worker takes it from its catalog alone, and never stores it.

use std::time::Duration;

use baton_net::Tag;
use tokio::time::timeout;

use crate::cluster::Cluster;

/// A peer waits for this, and is then told that the tags differ. It is less than a failure detector waits.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);

impl Cluster {
    /// This worker's tag. Until its catalog has answered it has none, and talks to no one.
    pub fn tag(&self) -> Option<Tag> {
        let era = self.fleet.catalog.era();
        (era.changes > 0).then_some(era.incarnation)
    }

    /// Asks the catalog for the tag, as a peer has shown this `other` one. Every answer carries it.
    pub async fn renew_tag(&self, other: Tag) {
        let read = || {
            let catalog = self.fleet.catalog.clone();
            async move { catalog.get("").await.map(drop) }
        };
        let _ = timeout(RENEWAL_TIMEOUT, self.tag_reads.after(other, read)).await;
        if !self.registry.is_open() {
            self.registry.gate.doubts.notify_one();
        }
    }
}
