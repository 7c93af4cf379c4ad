//! Who has which of the shards that the loop reads, and which copies follow from that.
//!
//! To build one shard again, every worker scans all of its input. So a shard is copied to its owner from whoever has it, and a
//! long run gives each a second holder: the worker that will inherit it if its owner's machine is lost.
//!
//! Nothing here says which rows an epoch uses. A copy only fills a cache, under a name that holds all that its rows depend on.

use std::collections::BTreeMap;

use baton_plan::{Placement, Plan};
use baton_protocol::{Rank, copies::Member, layout::Layout};
use baton_runtime::{Holding, Holdings, Key};

use crate::handover::Transfer;

/// For each such shard: its number, and the workers that have it in memory or on disk.
pub(crate) struct Custody(BTreeMap<Key, (usize, Vec<Rank>)>);

impl Custody {
    /// From what the workers have reported, by rank.
    pub fn of(plan: &Plan, holdings: &[Holdings]) -> Self {
        let mut shards = BTreeMap::new();
        for table in plan.tables_read_in_loop().filter(|&table| plan.tables[table].placement == Placement::Sharded) {
            let mut holders = vec![Vec::new(); plan.sizing.shards];
            for (rank, holdings) in holdings.iter().enumerate() {
                let Some(Holding::Shards(held)) = holdings.tables.get(&table) else { continue };
                held.iter().filter(|&&shard| shard < plan.sizing.shards).for_each(|&shard| holders[shard].push(rank));
            }
            shards.extend(holders.into_iter().enumerate().map(|it| (Key::shard(plan, table, it.0), it)));
        }
        shards.retain(|part, _| part.tables_in(plan).next().is_some());
        Self(shards)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The shards that their `owners` lack, and others have.
    pub fn for_owners(&self, owners: &[Rank]) -> Vec<Transfer> {
        let transfer = |(&part, (shard, holders)): (&Key, &(usize, Vec<Rank>))| {
            let (from, to) = (*holders.first()?, owners[*shard]);
            (!holders.contains(&to)).then_some(Transfer { part, from, to })
        };
        self.0.iter().filter_map(transfer).collect()
    }

    /// Once the `owners` have all of theirs: the shards that the loss of one machine would destroy. `machines` are by rank.
    pub fn for_heirs(&self, owners: &[Rank], heirs: &[Option<Rank>], machines: &[&str]) -> Vec<Transfer> {
        let transfer = |(&part, (shard, holders)): (&Key, &(usize, Vec<Rank>))| {
            let (from, to) = (owners[*shard], heirs[*shard]?);
            holders.iter().all(|&holder| machines[holder] == machines[from]).then_some(Transfer { part, from, to })
        };
        self.0.iter().filter_map(transfer).collect()
    }
}

/// Who would own each shard if its owner's machine were lost. No one would if the rest had to cut the rows into other shards.
pub(crate) fn heirs(layout: &Layout, worker_group: &[Member], owners: &[Rank]) -> Vec<Option<Rank>> {
    heirs_among(layout, &Vec::from_iter(worker_group.iter().map(|it| (&*it.name, &*it.machine))), owners)
}

fn heirs_among(layout: &Layout, workers: &[(&str, &str)], owners: &[Rank]) -> Vec<Option<Rank>> {
    let owners_without = |machine: &str| {
        let rest = Vec::from_iter((0..workers.len()).filter(|&rank| workers[rank].1 != machine));
        let names = Vec::from_iter(rest.iter().map(|&rank| workers[rank].0.to_owned()));
        layout.suits(&names).then(|| Vec::from_iter(layout.owners(&names).into_iter().map(|owner| rest[owner])))
    };
    let mut by_machine = BTreeMap::new();
    let heir = |(shard, &owner): (usize, &Rank)| {
        let machine = workers[owner].1;
        by_machine.entry(machine).or_insert_with(|| owners_without(machine)).as_ref()?.get(shard).copied()
    };
    owners.iter().enumerate().map(heir).collect()
}

#[cfg(test)]
mod tests {
    use baton_runtime::Extent;

    use super::*;

    const SHARDS_EACH: usize = 4;

    /// So many machines of two workers each, with their layout and the owners of its shards.
    fn fleet(machines: usize) -> (Vec<(String, String)>, Layout, Vec<Rank>) {
        let workers = Vec::from_iter((0..2 * machines).map(|rank| (format!("{rank:03}"), format!("m{}", rank / 2))));
        let homes = Vec::from_iter(workers.iter().map(|it| it.0.clone()));
        let layout = Layout { shards: homes.len() * SHARDS_EACH, homes, ..Layout::default() };
        let owners = layout.owners(&layout.homes);
        (workers, layout, owners)
    }

    fn held_by(holders: impl Iterator<Item = Vec<Rank>>) -> Custody {
        let key = |shard| Key { fingerprint: 1, extent: Extent::Shard(0, shard) };
        Custody(holders.enumerate().map(|it| (key(it.0), it)).collect())
    }

    fn second_copies(custody: &Custody, machines: usize) -> Vec<Transfer> {
        let (workers, layout, owners) = fleet(machines);
        let workers = Vec::from_iter(workers.iter().map(|(name, machine)| (&**name, &**machine)));
        let labels = Vec::from_iter(workers.iter().map(|it| it.1));
        custody.for_heirs(&owners, &heirs_among(&layout, &workers, &owners), &labels)
    }

    #[test]
    fn after_the_loss_of_any_machine_every_owner_has_its_shards() {
        for machines in [2, 3, 7, 25] {
            let (workers, layout, owners) = fleet(machines);
            let mut custody = held_by(owners.iter().map(|&owner| vec![owner]));
            for Transfer { part, to, .. } in second_copies(&custody, machines) {
                custody.0.get_mut(&part).unwrap().1.push(to);
            }
            assert!(second_copies(&custody, machines).is_empty());
            for lost in 0..machines {
                let rest = Vec::from_iter((0..workers.len()).filter(|rank| rank / 2 != lost));
                let owners = layout.owners(&Vec::from_iter(rest.iter().map(|&rank| workers[rank].0.clone())));
                assert!(custody.0.values().all(|(shard, holders)| holders.contains(&rest[owners[*shard]])));
            }
        }
    }

    #[test]
    fn a_copy_on_the_owners_machine_does_not_count() {
        let (_, _, owners) = fleet(4);
        let count = |other: fn(Rank) -> Rank| {
            second_copies(&held_by(owners.iter().map(|&owner| vec![owner, other(owner)])), 4).len()
        };
        assert_eq!([count(|owner| owner ^ 1), count(|owner| owner ^ 2)], [owners.len(), 0]);
        assert!(second_copies(&held_by(fleet(1).2.into_iter().map(|owner| vec![owner])), 1).is_empty());
    }

    #[test]
    fn only_an_owner_that_lacks_a_shard_gets_it_and_only_from_a_holder() {
        let custody = held_by([vec![0], vec![2, 1], vec![0], vec![]].into_iter());
        assert_eq!(Vec::from_iter(custody.for_owners(&[0, 1, 2, 3]).iter().map(|it| (it.from, it.to))), [(0, 2)]);
    }
}
