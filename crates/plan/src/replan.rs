//! What a replanned run's plan is made from, besides its graph. The optimizer writes and reads this; to everything else it
//! is a value to store in the run's record and to send to the workers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// What a node is called in every plan of a run: its position before any rewrite that goes by sizes; and if such a
/// rewrite has put several nodes in its place, how far this one is from the last of them.
pub type NodeName = (NodeId, usize);

/// The mean rows in a version, by the name of a node.
pub type Counts = BTreeMap<NodeName, u64>;

/// The share of the rows that the most common key has, in parts of `u16::MAX`: by the name of their node, and a digest
/// of the key.
pub type HotKeys = BTreeMap<NodeName, BTreeMap<u64, u16>>;

/// What a run has measured, and how it has chosen to go on. The default is a first plan's: nothing.
///
/// It holds for any [`crate::Sizing`] that has the same rewrites made. With any other it gives a plan that is only slow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replan {
    /// The newest counts.
    pub counts: Counts,
    /// The counts that the rewrites go by. They are older ones, if the graph that those gave is priced lower.
    pub shaping: Counts,
    /// These outlast the plan that showed them, or the next replan would go back to the key that this one has left.
    pub hot_keys: HotKeys,
    /// For each node, which of its choices it takes. The search for them depends on the plan before, which a new worker
    /// has never seen.
    pub picks: Vec<usize>,
}
