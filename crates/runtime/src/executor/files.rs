//! The files that a worker writes for a checkpoint: large sinks and large carried tables do not pass through Loop End.

use std::{sync::Arc, time::Duration};

use baton_protocol::{
    Digest, Version,
    checkpoint::FileName,
    origin::{Kind, Origin},
};
use baton_store::NotDurable;
use bytes::Bytes;
use tokio::time::sleep;

use super::Executor;
use crate::message::Body;

const RETRY: Duration = Duration::from_millis(500);

impl Executor {
    /// Returns once the file is durable. Full disks or too few machines pause the run, for as long as they last.
    pub(super) async fn store(self: &Arc<Self>, kind: Kind, version: Version, contents: Bytes) -> FileName {
        let (group, epoch) = (Origin::new(kind, &self.fleet.me.name, self.start.fence).group(), self.start.epoch);
        let name = FileName { group, epoch, version, digest: Digest::of(&contents) };
        let mut has_failed = false;
        let mut report = |error: NotDurable| {
            has_failed = true;
            self.send(self.start.coordinator, Body::Obstacle(Some(error.to_string())));
        };
        let (store, run) = (&self.executors.store, &self.start.run);
        while let Err(error) = store.put_reporting(run, name, contents.clone(), &mut report).await {
            report(error);
            sleep(RETRY).await;
            let _ = self.fleet.refresh().await;
        }
        if has_failed {
            self.send(self.start.coordinator, Body::Obstacle(None));
        }
        name
    }
}
