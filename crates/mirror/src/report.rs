//! What a worker's disk says.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::batch::{ClusterId, Header, Position, Term};

/// What a worker keeps on its disk, and publishes to the catalog once it is synced. The default is an empty disk's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Report<N: Ord> {
    /// It takes no batch of a lower term.
    pub promised: Term,
    /// The newest batch in its copy, if it has a copy. The two reach the disk together.
    pub copy: Option<Header<N>>,
    /// A confirmed batch that is newer than any that this worker may have lost. Without one, the disk counts as empty.
    pub noted: Option<Position>,
}

/// By worker. Any of them may be missing or out of date.
pub type Reports<N> = BTreeMap<N, Report<N>>;

impl<N: Ord> Default for Report<N> {
    fn default() -> Self {
        Self { promised: Term::default(), copy: None, noted: None }
    }
}

impl<N: Ord> Report<N> {
    /// The cluster that the disk belongs to.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.position().or(self.noted).map(|position| position.cluster)
    }

    /// That of its copy.
    pub fn position(&self) -> Option<Position> {
        self.copy.as_ref().map(|copy| copy.position)
    }

    pub(crate) fn is_foreign_to(&self, cluster: Option<ClusterId>) -> bool {
        self.cluster().zip(cluster).is_some_and(|(own, other)| own != other)
    }
}
