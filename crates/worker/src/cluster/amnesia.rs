//! A worker's doubts about the catalog just after it has started again, perhaps from a power cut that hit both.
//!
//! If the catalog has gone back in time, each run's witnesses will bring it forward, but they may not have started yet.
//! If it has lost everything, the list of members is gone too, and no one even knows whom to ask. Either way it would
//! deny versions and runs that exist, so for a short while it is not simply believed.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_host::Host;
use bytes::Bytes;
use tokio::{sync::OnceCell, time::Instant};

use super::Fleet;

/// An empty file, on the disk of a worker that the catalog has listed.
const WAS_LISTED: &str = "was-listed";
const TIME_TO_RETURN: Duration = Duration::from_secs(8);

pub(crate) struct Amnesia {
    host: Host,
    fleet: Arc<Fleet>,
    /// Nothing, if the worker is new.
    found: OnceCell<Option<Return>>,
}

/// How a worker that was listed before first found the catalog.
#[derive(Clone, Copy)]
struct Return {
    at: Instant,
    was_forgotten: bool,
}

impl Amnesia {
    pub fn new(host: Host, fleet: Arc<Fleet>) -> Self {
        Self { host, fleet, found: OnceCell::new() }
    }

    /// Lists this worker in the catalog, having first looked whether it should have been there.
    pub async fn join(&self) -> Result<(), Unavailable> {
        self.look().await?;
        self.fleet.join().await?;
        let disk = self.host.disk.clone();
        self.host.spawn(async move {
            if disk.read(WAS_LISTED).await.is_err() && disk.write(WAS_LISTED, Bytes::new()).await.is_ok() {
                let _ = disk.sync(WAS_LISTED).await;
            }
        });
        Ok(())
    }

    /// Fails while the catalog is not to be believed at all, because it had forgotten this worker.
    pub async fn check(&self) -> Result<(), Unavailable> {
        if self.look().await?.is_some_and(|found| found.was_forgotten) && self.has_just_returned() {
            return Err(Unavailable("it has lost its data, and waits for the workers to bring theirs".into()));
        }
        Ok(())
    }

    /// Whether others may still be starting. It is known once [`Amnesia::check`] has passed.
    pub fn has_just_returned(&self) -> bool {
        self.found.get().copied().flatten().is_some_and(|found| found.at.elapsed() < TIME_TO_RETURN)
    }

    async fn look(&self) -> Result<Option<Return>, Unavailable> {
        let look = async || {
            if self.host.disk.read(WAS_LISTED).await.is_err() {
                return Ok(None);
            }
            Ok(Some(Return { was_forgotten: self.fleet.listing().await?.is_none(), at: Instant::now() }))
        };
        self.found.get_or_try_init(look).await.copied()
    }
}
