//! The files of a checkpoint that a worker writes and reads: large sinks and large carried tables do not pass through Loop End.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use baton_host::in_place;
use baton_protocol::{
    Digest, Version,
    checkpoint::FileName,
    origin::{Kind, Origin},
};
use baton_store::NotDurable;
use bytes::Bytes;
use tokio::time::sleep;

use super::Executor;
use crate::message::{Body, Fault, Reply, Request, RetryableFailure};

const RETRY: Duration = Duration::from_millis(500);

impl Executor {
    /// Returns once the file is durable. Full disks or too few machines pause the run, for as long as they last.
    pub(super) async fn store(self: &Arc<Self>, kind: Kind, version: Version, contents: Bytes) -> FileName {
        let (group, epoch) = (Origin::new(kind, &self.fleet.me.name, self.start.fence).group(), self.start.epoch);
        let name = FileName { group, epoch, version, digest: in_place(contents.len(), || Digest::of(&contents)) };
        let mut has_failed = false;
        let mut report = |error: NotDurable| {
            has_failed = true;
            self.send(self.start.coordinator, Body::Obstacle(Some(error.reason())));
        };
        let (store, run) = (&self.executors.store, &self.start.run);
        while let Err(error) = store.put_reporting(run, name, contents.clone(), &mut report).await {
            report(error);
            sleep(RETRY).await;
            self.fleet.refresh_or_ask(&self.start.worker_group[self.start.coordinator]).await;
        }
        if has_failed {
            self.send(self.start.coordinator, Body::Obstacle(None));
        }
        name
    }

    /// A file of the checkpoint. The coordinator decides whether one is lost, by the copies that it reaches. So if this
    /// worker reaches none, the coordinator relays it, or else each epoch would end in the same way.
    pub(super) async fn load(&self, file: FileName) -> Result<Bytes, Fault> {
        let missing = || Fault::RetryableFailure(RetryableFailure::Missing(file));
        let search = async || self.executors.store.get(&self.start.run, file).await.map_err(|_| missing());
        // A search that fails takes seconds, and the next file is most likely in the same place.
        let needs_relay = self.needs_relay.load(Relaxed);
        if !needs_relay {
            let found = search().await;
            if found.is_ok() || self.loop_end.is_some() {
                return found;
            }
            self.needs_relay.store(true, Relaxed);
        }
        let coordinator = self.start.coordinator;
        match self
            .fleet
            .call(&self.start.worker_group[coordinator], &Request::File { fence: self.start.fence, name: file })
            .await
        {
            Ok(Reply::File(Some(contents))) if Digest::of(&contents) == file.digest => Ok(contents),
            Ok(_) if needs_relay => search().await,
            Ok(_) => Err(missing()),
            Err(error) => Err(Fault::RetryableFailure(RetryableFailure::lost(coordinator, &error))),
        }
    }
}
