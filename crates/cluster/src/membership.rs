//! This worker's place in its cluster, and an operator's word on that of others.

use std::sync::{Arc, atomic::AtomicU16};

use baton_catalog::Unavailable;
use baton_host::Shared;
use baton_protocol::access::Revocations;
use parking_lot::Mutex;

use crate::{
    backup_pins::Sightings,
    mirrors::{enrolment, follow::Follower},
    registry::Registry,
    rescue,
    restrictions::Own,
    site::Whereabouts,
};

/// See the module.
pub struct Membership {
    pub(crate) registry: Arc<Registry>,
    pub(crate) follower: Arc<Follower>,
    pub(crate) has_joined: Arc<Shared<bool>>,
    pub(crate) feature_level: AtomicU16,
    pub(crate) revoked: Mutex<Revocations>,
    pub(crate) own_restrictions: Mutex<Own>,
    pub(crate) whereabouts: Whereabouts,
    pub(crate) pin_sightings: Sightings,
}

impl Membership {
    /// The random number that the cluster got when it was founded, if this worker knows it. It does once the catalog has answered.
    pub fn identity(&self) -> Option<u64> {
        self.registry.gate.last_pass().and_then(|pass| pass.cluster).or_else(|| self.follower.local.cluster())
    }

    /// Waits until this worker is enrolled, and its disk counts when the catalog restarts.
    pub async fn until_joined(&self) {
        self.has_joined.until(|has| *has).await;
    }

    /// Whether it has anything to tell a catalog that has restarted.
    pub fn has_read_disk(&self) -> bool {
        self.follower.local.has_read_disk()
    }

    /// Takes an operator's word that a worker and its disk are gone for good. Gives whether the catalog may wait for that
    /// worker without listing it.
    pub async fn forget(&self, name: &str, life: Option<u64>) -> Result<bool, Unavailable> {
        let Registry { fleet, confirmer, .. } = &*self.registry;
        let is_closed = enrolment::forget(fleet, confirmer, name, life).await?;
        Ok(is_closed || (fleet.named(name).is_none() && rescue::forget(&self.registry, name).await?))
    }
}
