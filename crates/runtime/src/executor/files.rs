//! The files that a worker writes for a checkpoint: large sinks and large carried tables do not pass through Loop End.

use std::{sync::Arc, time::Duration};

use baton_protocol::{
    Digest, Version,
    checkpoint::FileName,
    origin::{Kind, Origin},
};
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
        while let Err(error) = self.executors.store.put(&self.start.run, name, contents.clone()).await {
            has_failed = true;
            self.send(self.start.coordinator, Body::Obstacle(Some(error.to_string())));
            sleep(RETRY).await;
            let _ = self.fleet.refresh().await;
        }
        if has_failed {
            self.send(self.start.coordinator, Body::Obstacle(None));
        }
        name
    }
}
