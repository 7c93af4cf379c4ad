//! Who a node is. An address does not say: it may come to belong to another worker, or to another cluster.
//!
//! So a peer is known by its id, `NAME@ADDRESS`, and by its [tag](Service::tag). Every hello and every datagram has the ids of
//! both ends and the sender's tag, and its receiver checks them before it acts on anything.

use std::sync::{Arc, Weak};

use crate::{Service, Tag};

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
    /// See [`Service::tag`].
    pub fn tag(&self) -> Option<Tag> {
        self.service.upgrade()?.tag()
    }

    /// Whether this node talks to one with that tag.
    pub fn shares(&self, tag: Option<Tag>) -> bool {
        tag.is_some() && tag == self.tag()
    }

    /// The same, once this node has made sure that it is not its own tag that is out of date.
    pub async fn comes_to_share(&self, tag: Option<Tag>) -> bool {
        if let (Some(other), Some(service)) = (tag.filter(|_| !self.shares(tag)), self.service.upgrade()) {
            service.renew_tag(other).await;
        }
        self.shares(tag)
    }
}
