//! Which cluster a worker belongs to: that of the catalog which it was given, and of no other.
//!
//! Whatever is on a disk can be copied, so nothing there tells a cluster from a copy of it. But a catalog draws a random
//! [incarnation](baton_catalog::Era::incarnation) whenever it starts from its disks. That is its workers' **tag**, and they talk
//! only to those with theirs. A worker takes it from its catalog alone, and never stores it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use baton_net::Tag;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{cluster::Cluster, shared_reads::SharedReads};

/// A peer waits for this, and is then told that the tags differ. It is less than a failure detector waits.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);
/// Later peers with the same tag wait only this long. Or a worker that is cut off from the catalog would seem silent whenever it is a little slow.
const REPEATED_RENEWAL_TIMEOUT: Duration = Duration::from_millis(100);

/// A worker's attempts to bring its tag up to date.
pub(crate) struct Renewals {
    reads: SharedReads<()>,
    /// The last tag that a peer has shown, and when it was first shown.
    shown: Mutex<Option<(Tag, Instant)>>,
}

impl Renewals {
    pub fn new() -> Self {
        Self { reads: SharedReads::new(), shown: Mutex::default() }
    }

    fn time_limit(&self, other: Tag) -> Duration {
        let mut shown = self.shown.lock();
        shown.take_if(|(tag, _)| *tag != other);
        let (_, since) = shown.get_or_insert((other, Instant::now()));
        RENEWAL_TIMEOUT.saturating_sub(since.elapsed()).max(REPEATED_RENEWAL_TIMEOUT)
    }
}

impl Cluster {
    /// This worker's tag. Until its catalog has answered, or if that is another cluster's, it has none, and talks to no one.
    pub fn tag(&self) -> Option<Tag> {
        let era = self.fleet.catalog.era();
        (era.changes > 0 && !self.membership.follower.is_foreign.load(Relaxed)).then_some(era.incarnation)
    }

    /// Asks the catalog for the tag, as a peer has shown this `other` one. Every answer carries it.
    pub async fn renew_tag(&self, other: Tag) {
        let read = || {
            let catalog = self.fleet.catalog.clone();
            async move { catalog.get("").await.map(drop) }
        };
        let answer = timeout(self.renewals.time_limit(other), self.renewals.reads.after(other, read)).await;
        if answer.is_err() || !self.registry.is_open() {
            self.registry.gate.doubts.notify_one();
        }
    }
}
