//! The tokens that no longer count: for each name, those that were made up to some moment.
//!
//! The list only grows, so any two copies can be merged. The catalog spreads it. Each worker also keeps it on its own
//! disk and writes back what the catalog lacks, so a catalog that goes back in time brings no token back.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::{Catalog, Unavailable};
use baton_host::Disk;
use baton_protocol::{
    codec::{seal, unseal},
    view::{Refusal, Revoke},
};
use baton_security::{Bearer, is_valid_name, now_ms};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// In the catalog, and on the disk.
const NAME: &str = "revoked";

/// For how long after its revocation a token may still read.
const STALE_AFTER: Duration = Duration::from_secs(1);

/// A thousand idle workers then ask the catalog 17 times a second.
const IDLE_GAP: Duration = Duration::from_secs(60);
const MAX_CLOCK_LEAD_MS: u64 = 10 * 60 * 1000;

/// Keeps the list within one entry of the catalog, as a name has at most 64 bytes.
const MAX_NAMES: usize = 10_000;

/// It is kept sealed, as a flipped bit must not come to lock someone out of the whole fleet.
type List = BTreeMap<String, u64>;

pub(crate) struct Revoked {
    catalog: Arc<dyn Catalog>,
    disk: Arc<dyn Disk>,
    list: Mutex<List>,
    /// When the last successful refresh began.
    fresh_at: Mutex<Option<Instant>>,
    on_disk: tokio::sync::Mutex<List>,
}

impl Revoked {
    pub async fn load(catalog: Arc<dyn Catalog>, disk: Arc<dyn Disk>) -> Self {
        let list: List = disk.read(NAME).await.ok().and_then(|bytes| unseal(&bytes)).unwrap_or_default();
        Self { catalog, disk, on_disk: list.clone().into(), list: list.into(), fresh_at: Mutex::default() }
    }

    pub fn check(&self, bearer: &Bearer) -> Result<(), Refusal> {
        match self.list.lock().get(&bearer.name) {
            Some(&up_to_ms) if bearer.issued_at_ms <= up_to_ms => {
                Err(Refusal::Unauthenticated("the token has been revoked; ask the operator for a new one".into()))
            }
            _ => Ok(()),
        }
    }

    /// Returns once the catalog has it.
    pub async fn add(&self, Revoke { name, up_to_ms }: Revoke) -> Result<(), Refusal> {
        if !is_valid_name(&name) {
            return Err(Refusal::Invalid("no token can have that name".into()));
        }
        // Nothing leaves the list, so a moment far ahead would spoil the name for good.
        if up_to_ms > now_ms() + MAX_CLOCK_LEAD_MS {
            return Err(Refusal::Invalid("that moment is still to come; check this machine's clock".into()));
        }
        if self.list.lock().keys().filter(|other| **other != name).count() >= MAX_NAMES {
            return Err(Refusal::Invalid(format!("the tokens of {MAX_NAMES} names are revoked; make a new authority")));
        }
        tracing::info!(target: crate::AUDIT_TARGET, name, up_to_ms, "revoking tokens");
        self.merge(List::from([(name, up_to_ms)]));
        self.refresh().await
    }

    /// For a worker that nobody asks anything: it may have the last copy, or come to be needed as one.
    pub async fn keep_in_step(&self) {
        loop {
            sleep(if self.refresh().await.is_ok() { IDLE_GAP } else { STALE_AFTER }).await;
        }
    }

    pub async fn refresh_if_stale(&self) -> Result<(), Refusal> {
        let is_fresh = self.fresh_at.lock().is_some_and(|at| at.elapsed() < STALE_AFTER);
        if is_fresh { Ok(()) } else { self.refresh().await }
    }

    pub async fn refresh(&self) -> Result<(), Refusal> {
        let began = Instant::now();
        self.exchange().await.map_err(|error| Refusal::Unavailable(error.to_string()))?;
        *self.fresh_at.lock() = Some(began);
        self.save().await;
        Ok(())
    }

    async fn exchange(&self) -> Result<(), Unavailable> {
        loop {
            let entry = self.catalog.get(NAME).await?;
            let theirs: List = entry.as_ref().and_then(|entry| unseal(&entry.value)).unwrap_or_default();
            let merged = self.merge(theirs.clone());
            let revision = entry.map(|entry| entry.revision);
            if merged == theirs || self.catalog.swap(NAME, revision, seal(&merged)).await?.is_some() {
                return Ok(());
            }
        }
    }

    fn merge(&self, other: List) -> List {
        let mut list = self.list.lock();
        for (name, up_to_ms) in other {
            let known = list.entry(name).or_default();
            *known = up_to_ms.max(*known);
        }
        list.clone()
    }

    /// A slow disk holds up one request only. What it misses, the next refresh writes.
    async fn save(&self) {
        let Ok(mut on_disk) = self.on_disk.try_lock() else { return };
        let list = self.list.lock().clone();
        if list != *on_disk && self.disk.write(NAME, seal(&list)).await.is_ok() && self.disk.sync(NAME).await.is_ok() {
            *on_disk = list;
        }
    }
}
