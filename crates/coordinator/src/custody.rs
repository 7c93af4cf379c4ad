//! Who has which of the shards that the loop reads, and which copies follow from that.
//!
//! To build one shard again, every worker scans all of its input. So a shard is copied to its owner from whoever has it, and a
//! long run gives each a second holder: the worker that will inherit it if its owner's machine is lost.
//!
//! Nothing here says which rows an epoch uses. A copy only fills a cache, under a name that holds all that its rows depend on.

use std::collections::{BTreeMap, BTreeSet};

use baton_plan::{Placement, Plan};
use baton_protocol::{Rank, layout::Layout};
use baton_runtime::{Holding, Holdings, Key};

use crate::handover::Transfer;

/// For each such shard: its number, and the workers that have it in memory or on disk.
#[derive(Clone)]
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

    /// A copy has been made.
    pub fn add(&mut self, Transfer { part, to, .. }: Transfer) {
        self.0.entry(part).and_modify(|(_, holders)| holders.push(to));
    }

    /// What these workers have will not outlast the epoch.
    pub fn write_off(&mut self, leavers: &BTreeSet<Rank>) {
        self.0.values_mut().for_each(|(_, holders)| holders.retain(|holder| !leavers.contains(holder)));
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

/// Who would own each shard if its owner's machine were lost, and the `leavers` went too. No one would if the rest had to cut the
/// rows into other shards. The `workers` are their names and machines, by rank.
pub(crate) fn heirs(
    layout: &Layout,
    workers: &[(&str, &str)],
    owners: &[Rank],
    leavers: &BTreeSet<Rank>,
) -> Vec<Option<Rank>> {
    let owners_without = |machine: &str| {
        let rest = (0..workers.len()).filter(|rank| workers[*rank].1 != machine && !leavers.contains(rank));
        let rest = Vec::from_iter(rest);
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
        beside_leavers(custody, machines, &BTreeSet::new())
    }

    fn beside_leavers(custody: &Custody, machines: usize, leavers: &BTreeSet<Rank>) -> Vec<Transfer> {
        let (workers, layout, owners) = fleet(machines);
        let workers = Vec::from_iter(workers.iter().map(|(name, machine)| (&**name, &**machine)));
        let labels = Vec::from_iter(workers.iter().map(|it| it.1));
        custody.for_heirs(&owners, &heirs(&layout, &workers, &owners, leavers), &labels)
    }

    #[test]
    fn after_the_loss_of_any_machine_every_owner_has_its_shards() {
        for machines in [2, 3, 7, 25] {
            let (workers, layout, owners) = fleet(machines);
            let mut custody = held_by(owners.iter().map(|&owner| vec![owner]));
            second_copies(&custody, machines).into_iter().for_each(|copy| custody.add(copy));
            assert!(second_copies(&custody, machines).is_empty());
            for lost in 0..machines {
                let rest = Vec::from_iter((0..workers.len()).filter(|rank| rank / 2 != lost));
                let owners = layout.owners(&Vec::from_iter(rest.iter().map(|&rank| workers[rank].0.clone())));
                assert!(custody.0.values().all(|(shard, holders)| holders.contains(&rest[owners[*shard]])));
            }
        }
    }

    #[test]
    fn a_death_that_a_leaver_goes_with_loses_no_shard_of_the_dead() {
        let (machines, leavers) = (7, BTreeSet::from([4, 5]));
        let owners = fleet(machines).2;
        let mut custody = held_by(owners.iter().map(|&owner| vec![owner]));
        second_copies(&custody, machines).into_iter().for_each(|copy| custody.add(copy));
        custody.write_off(&leavers);
        let copies = beside_leavers(&custody, machines, &leavers);
        assert!((1..owners.len() / 2).contains(&copies.len()));
        copies.into_iter().for_each(|copy| custody.add(copy));
        let is_elsewhere = |shard: usize, holder: &Rank| holder / 2 != owners[shard] / 2 && !leavers.contains(holder);
        assert!(custody.0.values().all(|(shard, holders)| holders.iter().any(|it| is_elsewhere(*shard, it))));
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
