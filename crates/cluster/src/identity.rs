//! Which cluster a worker belongs to. No one configures that: it is the cluster of the catalog that the worker was given.

use std::collections::BTreeSet;

use crate::{Cluster, Registry};

impl Registry {
    /// The cluster's origins, as far as this worker knows them. They outlast every catalog, so clients go by them alone.
    pub fn origins(&self) -> BTreeSet<u64> {
        let mut origins = self.witness.state.origins();
        origins.extend(self.recovery.trusted().iter().flat_map(|trust| &trust.term.origins));
        origins
    }
}

impl Cluster {
    /// Numbers of which any two workers of one cluster have one in common, and workers of two clusters none.
    ///
    /// The [origins](baton_protocol::recovery::Term::origins) are on the disk, so they serve while the catalog is away.
    /// A worker with an empty disk has none until the catalog has recovered, and must take part in that recovery. It is
    /// known by the catalog's incarnation. One that has neither its disk nor an answer from the catalog talks to no one.
    ///
    /// A witness that has not reached the catalog has only its origins. So whoever calls the witnesses goes by those of the
    /// ones that it has heard. The catalog's own will not do: it may be a copy of one whose cluster is running.
    pub fn ids(&self) -> Vec<u64> {
        let mut ids = self.registry.origins();
        ids.extend(self.registry.recovery.origins());
        let era = self.registry.era();
        ids.extend((era.changes > 0).then_some(era.incarnation));
        ids.into_iter().collect()
    }
}
