//! Has parts of prepared tables copied from one worker to another.

use std::collections::BTreeMap;

use baton_cluster::Fleet;
use baton_plan::Plan;
use baton_protocol::Rank;
use baton_runtime::{Donor, Extent, Haste, Holding, Holdings, Key, Reply, Request, Start};
use futures::{StreamExt, future::join_all, stream};

/// A donor gives so many more parts at a time than it has threads. With all at once, its death would leave none whole.
const SPARE_TRANSFERS: usize = 2;

/// A part that one worker has, and another is to get.
#[derive(Clone, Copy)]
pub(crate) struct Transfer {
    pub part: Key,
    pub from: Rank,
    pub to: Rank,
}

/// Copies from the workers of one epoch to those of another, or of the same. Gives for each part whether it has arrived.
pub(crate) async fn copy(
    fleet: &Fleet,
    donors: &Start,
    takers: &Start,
    transfers: &[Transfer],
    haste: Haste,
) -> Vec<bool> {
    let copy = async |position: usize| {
        let Transfer { part, from, to } = transfers[position];
        let donor = Box::new(Donor { member: donors.worker_group[from].clone(), fence: donors.fence, haste });
        let reply = fleet.call(&takers.worker_group[to], &Request::Adopt { fence: takers.fence, part, donor }).await;
        (position, matches!(reply, Ok(Reply::Yes)))
    };
    let mut by_donor = BTreeMap::<Rank, Vec<_>>::new();
    transfers.iter().enumerate().for_each(|(position, it)| by_donor.entry(it.from).or_default().push(copy(position)));
    let mut givings = Vec::new();
    for (from, copies) in by_donor {
        let at_once = donors.worker_group[from].threads + SPARE_TRANSFERS;
        givings.push(stream::iter(copies).buffer_unordered(at_once).collect::<Vec<_>>());
    }
    BTreeMap::from_iter(join_all(givings).await.into_iter().flatten()).into_values().collect()
}

/// Whether a worker has this shard or split already, or the plan has no use for it.
pub(crate) fn is_needless(plan: &Plan, holdings: &Holdings, part: Key) -> bool {
    part.tables_in(plan).all(|table| match (holdings.tables.get(&table), part.extent) {
        (Some(Holding::Splits(splits)), Extent::Split(split)) => splits.contains(&split),
        (Some(Holding::Shards(shards)), Extent::Shard(_, shard)) => shards.contains(&shard),
        _ => false,
    })
}

/// A worker has been given this shard or split.
pub(crate) fn note_arrival(plan: &Plan, holdings: &mut Holdings, part: Key) {
    for table in part.tables_in(plan) {
        match (holdings.tables.get_mut(&table), part.extent) {
            (Some(Holding::Splits(splits)), Extent::Split(split)) => splits.push(split),
            (Some(Holding::Shards(shards)), Extent::Shard(_, shard)) => shards.push(shard),
            (_, Extent::Split(split)) => _ = holdings.tables.insert(table, Holding::Splits(vec![split])),
            (_, Extent::Shard(_, shard)) => _ = holdings.tables.insert(table, Holding::Shards(vec![shard])),
            _ => {}
        }
    }
}
