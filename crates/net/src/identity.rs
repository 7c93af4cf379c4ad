//! Who a node is. An address does not say: it may come to belong to another worker, or to another cluster.
//!
//! So a peer is known by its id, `NAME@ADDRESS`. Every hello and every datagram has the ids of both ends and the
//! sender's cluster, and its receiver [checks](Identity::check) them before it acts on anything.

use std::sync::{Arc, Weak};

use crate::Service;

/// The id of the node with this name, which listens at this address.
pub fn peer_id(name: &str, address: &str) -> String {
    format!("{name}@{address}")
}

/// Where the node with this id listens.
pub(crate) fn address_of(id: &str) -> &str {
    id.rsplit_once('@').map_or(id, |(_, address)| address)
}

/// This node's own.
#[derive(Clone)]
pub(crate) struct Identity {
    pub id: Arc<str>,
    /// The accepting task owns the service, which usually owns a `Peers`.
    pub service: Weak<dyn Service>,
}

impl Identity {
    /// See [`Service::cluster`].
    pub fn cluster(&self) -> Vec<u64> {
        self.service.upgrade().map(|service| service.cluster()).unwrap_or_default()
    }

    /// Says why this node is not the one that a node of `cluster` has meant by `to`, if it is not.
    pub fn check(&self, to: &str, cluster: &[u64]) -> Result<(), String> {
        if to != &*self.id {
            Err(format!("this is {}, not {:.200}", self.id, to.escape_debug().to_string()))
        } else if !self.cluster().iter().any(|own| cluster.contains(own)) {
            Err(format!("{} is not known to be of its caller's cluster", self.id))
        } else {
            Ok(())
        }
    }
}
