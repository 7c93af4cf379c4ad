//! A worker that joins an epoch without a replicated table copies it from one that has it. To build the table again, all
//! workers would read its inputs, and send all its rows to all.

use baton_cluster::Fleet;
use baton_plan::{Placement, Plan, TableId};
use baton_protocol::Rank;
use baton_runtime::{Executor, Haste, Holding, Holdings, Key};

use crate::handover::{self, Transfer};

/// If a holder had to serve more workers than this, they would have the table sooner by building it together.
const MOST_COPIES_EACH: usize = 3;

/// A table that one worker lacks and another has.
pub(crate) struct Replica {
    pub table: TableId,
    from: Rank,
    to: Rank,
}

/// The copies that could be made. They are added to the `holdings` as if they had been.
pub(crate) fn promise(plan: &Plan, holdings: &mut [Holdings]) -> Vec<Replica> {
    let mut replicas = Vec::new();
    for table in (0..plan.tables.len()).filter(|&table| plan.tables[table].placement == Placement::Replicated) {
        let (mut holders, lacking): (Vec<_>, Vec<_>) =
            (0..holdings.len()).partition(|&rank| holdings[rank].tables.contains_key(&table));
        if lacking.len() > MOST_COPIES_EACH * holders.len() {
            continue;
        }
        // A table that no epoch is known to have built may be only on disk, from where it is not copied.
        let is_in_memory = |&rank: &Rank| holdings[rank].tables[&table] != Holding::Whole(0);
        if lacking.len() <= MOST_COPIES_EACH * holders.iter().copied().filter(is_in_memory).count() {
            holders.retain(is_in_memory);
        }
        for (to, &from) in lacking.into_iter().zip(holders.iter().cycle()) {
            holdings[to].tables.insert(table, Holding::Whole(0));
            replicas.push(Replica { table, from, to });
        }
    }
    replicas
}

/// Gives whether all have arrived. The others are taken out of the `holdings` again.
pub(crate) async fn copy(
    fleet: &Fleet,
    executor: &Executor,
    replicas: Vec<Replica>,
    holdings: &mut [Holdings],
) -> bool {
    let Executor { plan, start, .. } = executor;
    let transfer = |it: &Replica| Transfer { part: Key::whole(plan, it.table, &[]), from: it.from, to: it.to };
    let arrivals =
        handover::copy(fleet, start, start, &Vec::from_iter(replicas.iter().map(transfer)), Haste::Urgent).await;
    for (replica, _) in replicas.iter().zip(&arrivals).filter(|(_, has_arrived)| !**has_arrived) {
        holdings[replica.to].tables.remove(&replica.table);
    }
    !arrivals.contains(&false)
}
