//! A run that goes on may replace its checkpoint, and have the old one removed, while a fork or a preview is being made from that.

use std::{convert::Infallible, time::Duration};

use baton_protocol::{Digest, Epoch, Version, checkpoint::FileName, view::Refusal};
use tokio::time::sleep;

use crate::Worker;

const RENEWAL_GAP: Duration = Duration::from_secs(3);
/// A pin keeps the files up to a head, and none is after this.
const EVERYTHING: FileName = FileName { group: 0, epoch: Epoch::MAX, version: Version::MAX, digest: Digest(0) };

impl Worker {
    /// Makes an `attempt` that reads the files of the run with this id. If it fails while the run has saved again, it is made
    /// once more, with those files pinned as for a backup. Most take a moment, and so cost the catalog nothing.
    pub(super) async fn with_files_of<T, F: Future<Output = Result<T, Refusal>>>(
        &self,
        id: &str,
        attempt: impl Fn() -> F,
    ) -> Result<T, Refusal> {
        let (registry, membership) = (&self.parts.registry, &self.parts.membership);
        let before = registry.seen.confirmed(id).and_then(|record| record.saved);
        let first = attempt().await;
        if !matches!(first, Err(Refusal::Unavailable(_))) {
            return first;
        }
        let has_saved = registry.get(id).await.is_ok_and(|entry| entry.live().is_some_and(|it| it.saved != before));
        let holder = self.parts.fleet.host.runtime.random();
        if !has_saved || membership.pin(id, holder, Some(EVERYTHING)).await.is_err() {
            return first;
        }
        let renew = async || -> Infallible {
            loop {
                sleep(RENEWAL_GAP).await;
                _ = membership.renew_pin(id, holder).await;
            }
        };
        let second = tokio::select! {
            biased;
            second = attempt() => second,
            never = renew() => match never {},
        };
        // If this is never reached, the pin lapses.
        _ = membership.pin(id, holder, None).await;
        second
    }
}
