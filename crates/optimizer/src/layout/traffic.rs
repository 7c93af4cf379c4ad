//! What a run has shown of the rows that cross the network: how many bytes they take, and how unevenly they are sharded.
//! A first plan can only guess either.

use std::hash::Hash;

use baton_plan::{Count, Expr, NodeId, Plan, Route, RowCounter, Site, Subject, Traffic};
use xxhash_rust::xxh3::Xxh3;

use super::{Choice, Move, Spread, spread::Sharding};
use crate::analysis::Facts;

/// Shares are kept as so many parts of this.
const WHOLE: f64 = u16::MAX as f64;
/// The bytes of fewer rows than this are mostly headers, and say little about the size of a row.
const LEAST_SIZED_ROWS: f64 = 1000.0;

/// Notes what a row counter has shown. The `plan` was cut from these `facts` and this `layout`.
pub(crate) fn learn(
    traffic: &mut Traffic,
    plan: &Plan,
    facts: &Facts,
    layout: &[Choice],
    shown: (&RowCounter, &Count),
) {
    let (counter, count) = shown;
    let (node, spread) = match (counter.subject, counter.site) {
        (Subject::Sent(node, side), Site::Edge(edge)) if count.rows >= LEAST_SIZED_ROWS && count.bytes > 0.0 => {
            // Only the bytes that left their worker were counted, and those of a broadcast once for each receiver.
            let workers = plan.sizing.workers.max(2) as f64;
            let copies = (workers - 1.0) / if plan.edges[edge].route == Route::Broadcast { 1.0 } else { workers };
            let sent = (count.rows as u64, (count.bytes / copies) as u64);
            match layout[node].method.is_partial {
                true => traffic.partial_groups.insert(facts.names[node], sent),
                false => traffic.inputs.insert((facts.names[node], side), sent),
            };
            return;
        }
        (Subject::Output(node), _) => (node, layout[node].spread.clone()),
        (Subject::Hashed(node, side), _) if let Move::Hash(keys) = &layout[node].method.moves[side] => {
            (facts.graph().nodes[node].relation.inputs()[side], Spread::hashed(keys, 0.0))
        }
        _ => return,
    };
    if let (Spread::Sharded(sharding), Some(hottest)) = (spread, count.hottest()) {
        let known = traffic.hot_keys.entry(facts.names[node]).or_default();
        known.insert(digest(&sharding.parts), (hottest * WHOLE) as u16);
    }
}

/// A spread of the rows of `node`, with what is known of it in the place of what was guessed.
pub(super) fn corrected(traffic: &Traffic, facts: &Facts, node: NodeId, mut spread: Spread) -> Spread {
    if let (Spread::Sharded(sharding), Some(known)) = (&mut spread, traffic.hot_keys.get(&facts.names[node])) {
        let Sharding { parts, hottest } = sharding;
        *hottest = known.get(&digest(parts)).map_or(*hottest, |share| f64::from(*share) / WHOLE);
    }
    spread
}

fn digest(key: &[Vec<Expr>]) -> u64 {
    let mut hasher = Xxh3::new();
    key.hash(&mut hasher);
    hasher.digest()
}
