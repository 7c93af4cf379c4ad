//! How unevenly rows have turned out to be sharded. A first plan can only fear a hot key, or overlook one.

use std::hash::Hash;

use baton_plan::{Expr, HotKeys, NodeId, Subject};
use xxhash_rust::xxh3::Xxh3;

use super::{Choice, Move, Spread, spread::Sharding};
use crate::analysis::Facts;

/// Shares are kept as so many parts of this.
const WHOLE: f64 = u16::MAX as f64;

/// The hot keys that a run has shown.
pub(crate) struct Skews(pub HotKeys);

impl Skews {
    /// A row counter of the plan with this `layout` has shown the `hottest` share.
    pub fn learn(&mut self, facts: &Facts, layout: &[Choice], subject: Subject, hottest: f64) {
        let (node, spread) = match subject {
            Subject::Output(node) => (node, layout[node].spread.clone()),
            Subject::Prepared(_) | Subject::Key(..) => return,
            Subject::Hashed(node, side) => {
                let Move::Hash(keys) = &layout[node].method.moves[side] else { return };
                (facts.graph().nodes[node].relation.inputs()[side], Spread::hashed(keys, hottest))
            }
        };
        if let Spread::Sharded(sharding) = spread {
            self.0.entry(facts.names[node]).or_default().insert(digest(&sharding.parts), (hottest * WHOLE) as u16);
        }
    }

    /// A spread of the rows of `node`, with what is known of it in the place of what was guessed.
    pub(super) fn correct(&self, facts: &Facts, node: NodeId, spread: &mut Spread) {
        if let (Spread::Sharded(Sharding { parts, hottest }), Some(known)) = (spread, self.0.get(&facts.names[node]))
            && let Some(share) = known.get(&digest(parts))
        {
            *hottest = f64::from(*share) / WHOLE;
        }
    }
}

fn digest(key: &[Vec<Expr>]) -> u64 {
    let mut hasher = Xxh3::new();
    key.hash(&mut hasher);
    hasher.digest()
}
