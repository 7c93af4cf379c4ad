//! Keeps a client to one cluster.
//!
//! A follower may outlive a worker, and the address may then go to a worker of another cluster, which has another run of
//! the same id, or none. So the first worker that carries out a request settles which cluster is meant.

use std::collections::BTreeSet;

use baton_protocol::view::CLUSTER_HEADER;
use reqwest::header::HeaderMap;

/// The numbers by which a cluster is known. See [`CLUSTER_HEADER`].
#[derive(Default)]
pub(crate) struct Origins(BTreeSet<u64>);

impl Origins {
    /// Those that an answer names.
    pub fn of(headers: &HeaderMap) -> Self {
        let text = headers.get(CLUSTER_HEADER).and_then(|value| value.to_str().ok()).unwrap_or_default();
        Self(text.split(',').filter_map(|origin| origin.parse().ok()).collect())
    }

    pub fn first(&self) -> Option<u64> {
        self.0.first().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a worker that names `theirs` may be believed.
    pub fn admit(&self, theirs: &Self) -> bool {
        self.is_empty() || !self.0.is_disjoint(&theirs.0)
    }

    pub fn learn(&mut self, theirs: Self) {
        self.0.extend(theirs.0);
    }
}
