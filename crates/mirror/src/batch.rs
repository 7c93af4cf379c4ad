//! How batches are named and ordered.

use serde::{Deserialize, Serialize};

use crate::roster::Roster;

/// Drawn at random when a cluster is founded or restored.
pub type ClusterId = u64;

/// Drawn at random each time that the catalog closes.
pub type Tag = u64;

/// One attempt to open the catalog, and the time for which it then stays open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term {
    /// Above that of every term which the catalog knew of.
    pub count: u64,
    /// A catalog that has gone back in time uses a count again, but never a tag.
    pub tag: Tag,
}

/// Names a batch for good. Within a cluster, the greater is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    /// Whose it is.
    pub cluster: ClusterId,
    /// The term in which it was cut.
    pub term: Term,
    /// One more than that of the batch before.
    pub number: u64,
}

impl Position {
    /// Whether a copy that ends here has all of `batch`.
    pub fn covers(self, batch: Self) -> bool {
        self.term == batch.term && self >= batch
    }
}

/// All that the rule needs to know of a batch, or of a copy that ends with it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Header<N: Ord> {
    /// Which batch.
    pub position: Position,
    /// The roster that is in force once it is confirmed.
    pub roster: Roster<N>,
    /// The others that may be in force until then.
    pub outgoing: Vec<Roster<N>>,
}

impl<N: Ord> Header<N> {
    /// All that must confirm it.
    pub fn rosters(&self) -> impl Iterator<Item = &Roster<N>> {
        self.outgoing.iter().chain([&self.roster])
    }
}
