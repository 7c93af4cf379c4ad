//! A worker that joins an epoch without a replicated table copies it from one that has it, as part of its own work before the
//! loop. To build the table again, all workers would read its inputs, and send all its rows to all.

use baton_plan::{Placement, TableId};
use baton_protocol::Rank;
use baton_runtime::{Executor, Holding, Holdings};

use crate::balance::across_machines;

/// If a holder had to serve more workers than this, they would have the table sooner by building it together.
const MOST_COPIES_EACH: usize = 3;

/// A table that one worker lacks and another has.
pub(crate) struct Replica {
    pub table: TableId,
    pub from: Rank,
    pub to: Rank,
}

/// The copies that could be made. They are added to the `holdings` as if they had been.
pub(crate) fn promise(Executor { plan, start, .. }: &Executor, holdings: &mut [Holdings]) -> Vec<Replica> {
    let mut replicas = Vec::new();
    let ranks = across_machines(start.worker_group.iter().map(|member| &*member.machine));
    for table in (0..plan.tables.len()).filter(|&table| plan.tables[table].placement == Placement::Replicated) {
        let (mut holders, lacking): (Vec<_>, Vec<_>) =
            ranks.iter().copied().partition(|&rank| holdings[rank].tables.contains_key(&table));
        // A table that no epoch is known to have built is only on disk, from where it is not copied.
        holders.retain(|&rank| holdings[rank].tables[&table] != Holding::Whole(0));
        if lacking.len() > MOST_COPIES_EACH * holders.len() {
            continue;
        }
        for (to, &from) in lacking.into_iter().zip(holders.iter().cycle()) {
            holdings[to].tables.insert(table, Holding::Whole(0));
            replicas.push(Replica { table, from, to });
        }
    }
    replicas
}
