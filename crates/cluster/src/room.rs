//! Keeps new runs out of a catalog, and off disks, that are filling up.
//!
//! At its quota etcd takes no write at all: no run can save, and none can be deleted. So only submissions are refused, and
//! long before that. The same goes for the workers' disks, which mirror each run's record and submission.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};
use std::time::Duration;

use baton_catalog::Unavailable;
use tokio::{sync::Mutex, time::Instant};

use crate::{leftovers, registry::Registry};

/// The most, as a day's runs over different large inputs may keep 1 GiB.
pub const DEFAULT_CATALOG_BYTES: u64 = MOST_CATALOG_BYTES;
/// Half of etcd's quota. The rest is for the runs that there are.
pub const MOST_CATALOG_BYTES: u64 = 4 << 30;
/// A catalog with so much room is not asked again for so long, as it cannot fill up sooner.
const ROOMY_BYTES: u64 = 1 << 30;
const ROOMY_TIME: Duration = Duration::from_secs(1);
/// An empty entry that is written after each tidying.
const TIDIED: &str = "tidied";

pub(crate) struct Room {
    registry: Arc<Registry>,
    limit_bytes: u64,
    /// What the tombstones took at the last look. No delete frees that, so it is allowed on top.
    tombstone_bytes: AtomicU64,
    tidying: Mutex<()>,
    /// When it was last found to have plenty of room.
    roomy_at: parking_lot::Mutex<Option<Instant>>,
}

impl Room {
    pub fn new(registry: Arc<Registry>, limit_bytes: u64) -> Arc<Self> {
        Arc::new(Self {
            registry,
            limit_bytes,
            tombstone_bytes: AtomicU64::default(),
            tidying: Mutex::default(),
            roomy_at: None.into(),
        })
    }

    /// Fails if there is no room for a new run. It then sees to it that nothing is in the way but runs that can be deleted.
    pub async fn check(self: &Arc<Self>) -> Result<(), Unavailable> {
        let fleet = &self.registry.fleet;
        if fleet.host.disk.is_full() && !fleet.has_room_for_files().await {
            return Err(Unavailable::Other(
                "the workers' disks have no room for another run. Delete runs that are no longer needed".into(),
            ));
        }
        if self.roomy_at.lock().is_some_and(|at| at.elapsed() < ROOMY_TIME) {
            return Ok(());
        }
        let (asked_at, used_bytes) = (Instant::now(), self.registry.catalog.used_bytes().await?);
        *self.roomy_at.lock() = (used_bytes + ROOMY_BYTES < self.limit_bytes).then_some(asked_at);
        self.refusal(used_bytes).map_or(Ok(()), Err)
    }

    fn refusal(self: &Arc<Self>, used_bytes: u64) -> Option<Unavailable> {
        let allowed_bytes = MOST_CATALOG_BYTES.min(self.limit_bytes + self.tombstone_bytes.load(Relaxed));
        if used_bytes <= allowed_bytes {
            return None;
        }
        let this = self.clone();
        self.registry.fleet.host.spawn(async move {
            if let Err(error) = this.tidy().await {
                tracing::warn!(%error, "cannot remove what no run needs from the catalog");
            }
        });
        let or_raise = match allowed_bytes {
            MOST_CATALOG_BYTES => "",
            _ => ", or give it more disk and raise the workers' BATON_CATALOG_BYTES",
        };
        Some(Unavailable::Other(format!(
            "the catalog has no room for another run, as it would hold over {} MiB. Delete runs that are no longer needed{or_raise}",
            allowed_bytes >> 20
        )))
    }

    async fn tidy(&self) -> Result<(), Unavailable> {
        let Ok(_turn) = self.tidying.try_lock() else { return Ok(()) };
        let records = Vec::from_iter(self.registry.list_from("").await?.into_iter().flatten());
        let lengths =
            records.iter().filter(|it| it.is_deleted()).flat_map(serde_json::to_vec).map(|it| it.len() as u64);
        // etcd's pages may be half empty.
        self.tombstone_bytes.store(lengths.map(|bytes| 2 * (bytes + 512)).sum(), Relaxed);
        drop(records);
        leftovers::remove(&self.registry).await?;
        // etcd counts the pages that it has freed only at its next write, and an idle cluster makes none.
        let catalog = &self.registry.fleet.catalog;
        catalog.swap(TIDIED, catalog.get(TIDIED).await?.map(|entry| entry.revision), Default::default()).await.map(drop)
    }
}
