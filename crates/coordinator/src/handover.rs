//! Has parts of prepared tables copied from one worker to another.

use std::collections::{BTreeMap, BTreeSet};

use baton_cluster::Fleet;
use baton_plan::Plan;
use baton_protocol::Rank;
use baton_runtime::{Donor, Executor, Extent, Haste, Holding, Holdings, Key, Reply, Request, Start};
use futures::{StreamExt, future::join_all, stream};

use crate::custody::Custody;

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
    let request = |part, donor| Request::Adopt { fence: takers.fence, part, donor };
    order(fleet, (donors, takers), transfers, (haste, SPARE_TRANSFERS), request).await
}

/// The same within an epoch, onto the takers' disks. Gives those that have arrived. A taker takes one part at a time, so a donor that
/// gave only when it is idle would hold up all others.
pub(crate) async fn shelve(fleet: &Fleet, start: &Start, transfers: &[Transfer]) -> Vec<Transfer> {
    let request = |part, donor| Request::Shelve { fence: start.fence, part, donor };
    arrived(transfers, order(fleet, (start, start), transfers, (Haste::Urgent, 0), request).await)
}

/// Before an epoch's work is shared out, owners copy the shards that other workers have.
pub(crate) async fn bring_shards(fleet: &Fleet, executor: &Executor, holdings: &mut [Holdings]) {
    let transfers = Custody::of(&executor.plan, holdings).for_owners(&executor.start.owners);
    for Transfer { part, to, .. } in copy_ahead(fleet, executor, transfers).await {
        note_arrival(&executor.plan, &mut holdings[to], part);
    }
}

/// Copies within an epoch that has opened no work yet. Gives the parts that have arrived.
pub(crate) async fn copy_ahead(fleet: &Fleet, executor: &Executor, transfers: Vec<Transfer>) -> Vec<Transfer> {
    if transfers.is_empty() {
        return transfers;
    }
    // A donor of another release may give nothing until it has done that work. Its plan is another too.
    let (start, donors) = (&executor.start, BTreeSet::from_iter(transfers.iter().map(|it| it.from)));
    let question = Request::AgreesOnPlan { fence: start.fence, plan: executor.plan_digest() };
    let replies = join_all(Vec::from_iter(donors.iter().map(|&it| fleet.call(&start.worker_group[it], &question))));
    if !replies.await.iter().all(|reply| matches!(reply, Ok(Reply::Yes))) {
        return Vec::new();
    }
    arrived(&transfers, copy(fleet, start, start, &transfers, Haste::Urgent).await)
}

/// Those of the `transfers` of which [`copy`] has said so.
pub(crate) fn arrived(transfers: &[Transfer], arrivals: Vec<bool>) -> Vec<Transfer> {
    transfers.iter().zip(arrivals).filter_map(|(it, has_arrived)| has_arrived.then_some(*it)).collect()
}

async fn order(
    fleet: &Fleet,
    (donors, takers): (&Start, &Start),
    transfers: &[Transfer],
    (haste, spare_transfers): (Haste, usize),
    request: impl Fn(Key, Box<Donor>) -> Request,
) -> Vec<bool> {
    let copy = async |position: usize| {
        let Transfer { part, from, to } = transfers[position];
        let donor = Box::new(Donor { member: donors.worker_group[from].clone(), fence: donors.fence, haste });
        let reply = fleet.call(&takers.worker_group[to], &request(part, donor)).await;
        (position, matches!(reply, Ok(Reply::Yes)))
    };
    let mut by_donor = BTreeMap::<Rank, Vec<_>>::new();
    transfers.iter().enumerate().for_each(|(position, it)| by_donor.entry(it.from).or_default().push(copy(position)));
    let mut givings = Vec::new();
    for (from, copies) in by_donor {
        let at_once = donors.worker_group[from].threads.max(1) + spare_transfers;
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
