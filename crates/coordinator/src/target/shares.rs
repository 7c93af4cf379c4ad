//! Who works on which rows: now, and in a target.

use std::collections::BTreeSet;

use baton_plan::{Placement, TableId};
use baton_protocol::{Rank, copies::Member};
use baton_runtime::{Executor, Key, Start};

use crate::{
    balance::even_out,
    handover::Transfer,
    keepers::Keepers,
    work_stealing::{Owned, SplitPool},
    worker_group::names,
};

/// The prepared rows that an epoch's loop reads.
pub(super) struct Rows<'a> {
    executor: &'a Executor,
    /// By stage.
    splits: Vec<Vec<Owned>>,
    /// How much of them is in splits, and not in shards.
    split_part: f64,
}

/// One worker's part of all splits, and of all shards.
#[derive(Clone, Copy, Default)]
pub(super) struct Share {
    splits: f64,
    shards: f64,
}

/// The owner of each split in some worker group, by stage.
pub(super) struct Deal(Vec<Vec<Rank>>);

impl<'a> Rows<'a> {
    pub fn of(executor: &'a Executor, split_pool: &SplitPool) -> Self {
        let [splits, shards] = executor.movable_bytes();
        let tables = Vec::from_iter(executor.plan.tables_read_in_loop());
        Self {
            executor,
            splits: split_pool.owned(&tables),
            split_part: splits as f64 / (splits + shards).max(1) as f64,
        }
    }

    pub fn present_deal(&self) -> Deal {
        Deal(self.splits.iter().map(|splits| splits.iter().map(|(owner, ..)| *owner).collect()).collect())
    }

    /// Even shares for these workers, by their capacities.
    pub fn deal(&self, worker_group: &[Member], capacities: &[u64]) -> Deal {
        let ranks = self.ranks_in(worker_group);
        let jobs = |splits: &Vec<Owned>| Vec::from_iter(splits.iter().map(|&(owner, _, bytes)| (bytes, ranks[owner])));
        // A worker that gives one split away must settle the rows of all its others again.
        let is_giving_dear = self.executor.plan.stages.iter().any(|stage| stage.skips_settled_rows);
        Deal(self.splits.iter().map(|splits| even_out(&jobs(splits), capacities, is_giving_dear)).collect())
    }

    /// Only those give splits away that are absent from these workers, or are to keep `parts` of less than a usual share.
    pub fn relieve(&self, worker_group: &[Member], parts: &[f64], speeds: &[f64]) -> Deal {
        let ranks = self.ranks_in(worker_group);
        let jobs = |splits: &Vec<Owned>| Vec::from_iter(splits.iter().map(|&(owner, _, bytes)| (bytes, ranks[owner])));
        Deal(self.splits.iter().map(|splits| relieved(jobs(splits), parts, speeds)).collect())
    }

    /// For each worker of the epoch, its rank in another group.
    pub fn ranks_in(&self, worker_group: &[Member]) -> Vec<Option<Rank>> {
        let rank = |member: &Member| worker_group.binary_search_by(|other| other.name.cmp(&member.name)).ok();
        self.executor.start.worker_group.iter().map(rank).collect()
    }

    /// By rank, with this `deal`, and these `owners` of the shards.
    pub fn shares(&self, workers: usize, deal: &Deal, owners: &[Rank]) -> Vec<Share> {
        let mut shares = vec![Share::default(); workers];
        let all_bytes = self.splits.iter().flatten().map(|split| split.2).sum::<u64>().max(1) as f64;
        self.dealt(deal).for_each(|(split, owner)| shares[owner].splits += split.2 as f64 / all_bytes);
        owners.iter().for_each(|&owner| shares[owner].shards += 1.0 / owners.len() as f64);
        shares
    }

    /// A worker's part of all work.
    pub fn load(&self, share: Share) -> f64 {
        self.split_part * share.splits + (1.0 - self.split_part) * share.shards
    }

    /// Whether its time says how fast it is. The loop may also shuffle rows to shards that have no table, and with far more of
    /// those than of the splits, a worker would seem slow.
    pub fn is_telling(&self, share: Share) -> bool {
        2.0 * self.load(share) >= share.splits.max(share.shards)
    }

    /// The splits that change hands on the way to a standby with this `deal`, the last to be read first; and the size of their input.
    pub fn moved_splits(&self, standby: &Start, deal: &Deal) -> (Vec<Transfer>, u64) {
        let (plan, ranks) = (&self.executor.plan, self.ranks_in(&standby.worker_group));
        let (mut transfers, mut seen, mut all_bytes) = (Vec::new(), BTreeSet::new(), 0);
        for ((from, keys, bytes), to) in self.dealt(deal).filter(|((from, ..), to)| ranks[*from] != Some(*to)) {
            let parts = keys.iter().map(|&(table, key)| Key::split(plan, table, key)).filter(|part| seen.insert(*part));
            transfers.extend(parts.map(|part| Transfer { part, from: *from, to }));
            all_bytes += bytes;
        }
        transfers.reverse();
        (transfers, all_bytes)
    }

    /// The same for the shards of those `tables` that have any.
    pub fn moved_shards(&self, standby: &Start, tables: impl Iterator<Item = TableId>) -> Vec<Transfer> {
        let (Executor { plan, start, .. }, ranks) = (self.executor, self.ranks_in(&standby.worker_group));
        let sharded = Vec::from_iter(tables.filter(|&table| plan.tables[table].placement == Placement::Sharded));
        let mut transfers = Vec::new();
        for (shard, (&from, &to)) in start.owners.iter().zip(&standby.owners).enumerate() {
            transfers.extend(sharded.iter().map(|&table| Transfer { part: Key::shard(plan, table, shard), from, to }));
        }
        transfers.retain(|it| ranks[it.from] != Some(it.to));
        transfers.sort_by_key(|it| it.part);
        transfers.dedup_by_key(|it| it.part);
        transfers
    }

    pub fn keepers(&self, worker_group: &[Member], deal: &Deal) -> Keepers {
        let plan = &self.executor.plan;
        let of_split = |((_, keys, _), rank): (&Owned, Rank)| {
            Vec::from_iter(keys.iter().map(|&(table, key)| (Key::split(plan, table, key), rank)))
        };
        Keepers { names: names(worker_group), ranks: self.dealt(deal).flat_map(of_split).collect() }
    }

    fn dealt(&self, Deal(owners): &Deal) -> impl Iterator<Item = (&Owned, Rank)> {
        self.splits.iter().flatten().zip(owners.iter().flatten().copied())
    }
}

/// The new owners of jobs that each have a size, and an owner unless that is absent.
fn relieved(mut jobs: Vec<(u64, Option<Rank>)>, parts: &[f64], speeds: &[f64]) -> Vec<Rank> {
    let usual_bytes = jobs.iter().map(|(bytes, _)| *bytes as f64).sum::<f64>() / parts.len() as f64;
    let mut room = Vec::from_iter(parts.iter().map(|&part| if part < 1.0 { part * usual_bytes } else { f64::MAX }));
    for (bytes, owner) in &mut jobs {
        *owner = owner.filter(|&rank| room[rank] >= *bytes as f64 / 2.0);
        owner.inspect(|&rank| room[rank] -= *bytes as f64);
    }
    let capacity = |(part, speed): (&f64, &f64)| (256.0 * part.min(*speed)).ceil().max(1.0) as u64;
    let capacities = Vec::from_iter(parts.iter().zip(speeds).map(capacity));
    let unchanged = jobs.iter().map(|(_, owner)| *owner).collect::<Option<_>>();
    unchanged.unwrap_or_else(|| even_out(&jobs, &capacities, true))
}

#[test]
fn only_a_relieved_worker_gives_splits_away_and_the_quick_take_them() {
    let owners = [&[0; 8][..], &[1; 10], &[2; 7], &[3; 7]].concat();
    let after = |part| {
        let jobs = owners.iter().map(|&owner| (1, Some(owner))).collect();
        let chosen = relieved(jobs, &[part, 1.0, 1.0, 1.0], &[0.4, 1.0, 1.0, 0.7]);
        assert_eq!(chosen[8..], owners[8..]);
        [0, 1, 2, 3].map(|rank| chosen.iter().filter(|&&owner| owner == rank).count())
    };
    assert_eq!([after(1.0), after(0.625)], [[8, 10, 7, 7], [5, 10, 10, 7]]);
}
