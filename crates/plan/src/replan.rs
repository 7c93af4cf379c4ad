//! What a replanned run's plan is made from, besides its graph. The optimizer writes and reads this; to everything else it
//! is a value to store in the run's record and to send to the workers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What a node is called in every plan of a run. Its position will not do, as a rule that goes by sizes may add nodes to
/// one plan and not to the next.
pub type NodeName = u64;

/// The mean rows in a version, by the name of a node.
pub type Counts = BTreeMap<NodeName, u64>;

/// What crossing the network has shown of some rows. It outlasts the plan that showed it, or the next replan would go
/// back to a way that this one has left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// The share of the rows that the most common key has, in parts of `u16::MAX`: by the name of their node, and a
    /// digest of the key.
    pub hot_keys: BTreeMap<NodeName, BTreeMap<u64, u16>>,
    /// The rows and encoded bytes in a version: by the name of their reader, and the position of its input.
    pub inputs: BTreeMap<(NodeName, usize), (u64, u64)>,
    /// Likewise for the partial groups of an aggregate.
    pub partial_groups: BTreeMap<NodeName, (u64, u64)>,
}

/// What a run has measured, and how it has chosen to go on. The default is a first plan's: nothing.
///
/// It holds for any [`crate::Sizing`] that has the same rewrites made. With any other it gives a plan that is only slow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replan {
    /// The newest counts.
    pub counts: Counts,
    /// The counts that the rewrites go by. They are older ones, if the graph that those gave is priced lower.
    pub shaping: Counts,
    /// What this plan and the earlier ones have sent.
    pub traffic: Traffic,
    /// For each node, which of its choices it takes. The search for them depends on the plan before, which a new worker
    /// has never seen.
    pub picks: Vec<usize>,
    /// Whether the graph that those are for does without the rewrites that must pay their way.
    #[serde(default)]
    pub declines_priced_rules: bool,
}
