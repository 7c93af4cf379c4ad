//! Prepared tables, kept from one epoch to the next and from one run to another.
//!
//! They can always be made again, so they are only a cache: no one waits for one that is missing.

use std::{collections::BTreeMap, hash::Hash, sync::Arc};

use baton_connectors::Split;
use baton_plan::{Placement, Plan, Role, Route, Scope, Source, TableId, Target};
use baton_protocol::{Digest, Fence, copies::Member};
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use super::{Parts, Stored};
use crate::message::{Holding, Holdings};

/// What an entry is counted as beyond its rows, so that many empty ones are bounded too.
const ENTRY_BYTES: u64 = 4 << 10;

/// Whether each of the table's rows comes from one split, on the worker that read it. Such a table is kept split by
/// split, so that a change of worker group rebuilds only the splits that change hands.
pub fn is_split_wise(plan: &Plan, table: TableId) -> bool {
    let edges: Vec<_> = plan.edges.iter().filter(|edge| edge.to == Target::Table(table)).collect();
    let [edge] = edges[..] else { return false };
    is_kept(plan, table)
        && plan.tables[table].placement == Placement::Scattered
        && edge.route == Route::Local
        && matches!(plan.stages[edge.from].source, Source::Inputs { .. })
}

/// Names a split of an input within a prepared table.
pub fn split_key(plan: &Plan, input: usize, split: &Split) -> Digest {
    // One file can give other rows as part of another input, whose columns it is read as.
    let fingerprint = plan.graph.inputs[input].fingerprint;
    // A union may read one input twice, or two inputs may be the same files.
    let is_twin = |other: &&baton_plan::Input| other.fingerprint == fingerprint;
    let twins_before = plan.graph.inputs[..input].iter().filter(is_twin).count();
    let mut hasher = Xxh3::new();
    (fingerprint, twins_before, split).hash(&mut hasher);
    Digest(hasher.digest128())
}

pub(crate) fn is_kept(plan: &Plan, table: TableId) -> bool {
    plan.tables[table].scope == Scope::Once && plan.tables[table].role == Role::Rows
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Extent {
    /// This worker's whole part, in the worker group with this digest if that matters.
    Whole(Digest),
    Split(Digest),
    /// Of so many shards, this one.
    Shard(usize, usize),
}

impl Extent {
    fn whole(plan: &Plan, table: TableId, worker_group: &[Member]) -> Self {
        let is_scattered = plan.tables[table].placement == Placement::Scattered;
        Self::Whole(Digest::of_parts(worker_group.iter().filter(|_| is_scattered).map(|member| &member.name)))
    }
}

#[derive(Clone)]
struct Entry {
    parts: Parts,
    built_by: Fence,
    last_use: u64,
}

impl Entry {
    fn bytes(&self) -> u64 {
        ENTRY_BYTES + self.parts.iter().map(|part| part.bytes() as u64).sum::<u64>()
    }

    fn is_in_use(&self) -> bool {
        self.parts.iter().any(|part| Arc::strong_count(part) > 1)
    }
}

/// A worker's prepared tables.
pub(crate) struct Prepared {
    /// What no run is using may take this much, in memory or on disk. It also makes way for any run that needs room.
    budget_bytes: u64,
    cache: Mutex<Cache>,
}

#[derive(Default)]
struct Cache {
    entries: BTreeMap<(u128, Extent), Entry>,
    uses: u64,
}

/// The entries that fit one plan.
#[derive(Default)]
pub(crate) struct Pinned(BTreeMap<(TableId, Extent), Entry>);

impl Prepared {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes, cache: Mutex::default() }
    }

    pub fn pin(&self, plan: &Plan, worker_group: &[Member]) -> Pinned {
        let shards = plan.sizing.shards;
        let cache = &mut *self.cache.lock();
        cache.uses += 1;
        let mut pinned = Pinned::default();
        for table in (0..plan.tables.len()).filter(|&table| is_kept(plan, table)) {
            let (first, last) = if is_split_wise(plan, table) {
                (Extent::Split(Digest(0)), Extent::Split(Digest(u128::MAX)))
            } else if plan.tables[table].placement == Placement::Sharded {
                (Extent::Shard(shards, 0), Extent::Shard(shards, shards))
            } else {
                (Extent::whole(plan, table, worker_group), Extent::whole(plan, table, worker_group))
            };
            let fingerprint = plan.tables[table].fingerprint;
            for ((_, extent), entry) in cache.entries.range_mut((fingerprint, first)..=(fingerprint, last)) {
                entry.last_use = cache.uses;
                pinned.0.insert((table, *extent), entry.clone());
            }
        }
        pinned
    }

    pub fn keep_whole(&self, plan: &Plan, table: TableId, worker_group: &[Member], built_by: Fence, parts: &Parts) {
        if is_kept(plan, table) {
            self.keep(
                plan.tables[table].fingerprint,
                built_by,
                [(Extent::whole(plan, table, worker_group), parts.clone())],
            );
        }
    }

    pub fn keep_splits(&self, plan: &Plan, table: TableId, splits: &[Digest], parts: &Parts) {
        let entries = splits.iter().zip(parts).map(|(&split, part)| (Extent::Split(split), vec![part.clone()]));
        self.keep(plan.tables[table].fingerprint, 0, entries);
    }

    pub fn keep_shard(&self, plan: &Plan, table: TableId, shard: usize, part: &Arc<Stored>) {
        if is_kept(plan, table) {
            self.keep(
                plan.tables[table].fingerprint,
                0,
                [(Extent::Shard(plan.sizing.shards, shard), vec![part.clone()])],
            );
        }
    }

    pub fn has_shard(&self, plan: &Plan, table: TableId, shard: usize) -> bool {
        let key = (plan.tables[table].fingerprint, Extent::Shard(plan.sizing.shards, shard));
        self.cache.lock().entries.contains_key(&key)
    }

    /// Drops the least recently used entry that no run is using, if there is one.
    pub fn evict_one(&self) -> bool {
        let entries = &mut self.cache.lock().entries;
        let idle = entries.iter().filter(|(_, entry)| !entry.is_in_use());
        let oldest = idle.min_by_key(|(_, entry)| entry.last_use).map(|(key, _)| *key);
        oldest.is_some_and(|key| entries.remove(&key).is_some())
    }

    pub fn clear(&self) {
        self.cache.lock().entries.clear();
    }

    fn keep(&self, fingerprint: u128, built_by: Fence, entries: impl IntoIterator<Item = (Extent, Parts)>) {
        for (extent, parts) in entries {
            let cache = &mut *self.cache.lock();
            cache.entries.insert((fingerprint, extent), Entry { parts, built_by, last_use: cache.uses });
        }
        while self.idle_bytes() > self.budget_bytes && self.evict_one() {}
    }

    fn idle_bytes(&self) -> u64 {
        self.cache.lock().entries.values().filter(|entry| !entry.is_in_use()).map(Entry::bytes).sum()
    }
}

impl Pinned {
    pub fn holdings(&self) -> Holdings {
        let mut holdings = Holdings::new();
        for (&(table, extent), entry) in &self.0 {
            match (extent, holdings.get_mut(&table)) {
                (Extent::Split(split), Some(Holding::Splits(splits))) => splits.push(split),
                (Extent::Shard(_, shard), Some(Holding::Shards(shards))) => shards.push(shard),
                (Extent::Split(split), _) => drop(holdings.insert(table, Holding::Splits(vec![split]))),
                (Extent::Shard(_, shard), _) => drop(holdings.insert(table, Holding::Shards(vec![shard]))),
                (Extent::Whole(_), _) => drop(holdings.insert(table, Holding::Whole(entry.built_by))),
            }
        }
        holdings
    }

    pub fn whole(&self, table: TableId) -> Option<Parts> {
        let entry = self.0.iter().find(|((pinned, _), _)| *pinned == table);
        entry.map(|(_, entry)| entry.parts.clone())
    }

    pub fn shard(&self, table: TableId, shards: usize, shard: usize) -> Option<Arc<Stored>> {
        self.0.get(&(table, Extent::Shard(shards, shard)))?.parts.first().cloned()
    }

    pub fn splits(&self, table: TableId, splits: &[Digest]) -> Option<Parts> {
        splits.iter().map(|&split| self.0.get(&(table, Extent::Split(split)))?.parts.first().cloned()).collect()
    }
}
