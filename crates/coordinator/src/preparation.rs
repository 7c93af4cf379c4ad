//! Decides the work before the loop: which tables must be built, given what the worker group has kept, and who reads
//! what.

use std::collections::{BTreeMap, BTreeSet};

use baton_plan::{Edge, Placement, Plan, Role, Route, Scope, Source, Stage, StageId, TableId, Target};
use baton_protocol::{
    Digest, Rank,
    balance::{Job, balance},
    checkpoint::Head,
};
use baton_runtime::{Executor, Holding, Holdings, Piece, Start, Supply, Work, is_split_wise, split_key};
use baton_submission::Submission;

/// An input is cut into about this many splits, within bounds. The worker group has no say in it, so that the
/// prepared rows of a split can be used by any later worker group.
const SPLITS: u64 = 128;
/// Whoever reads a split of a table that is fetched from also answers for its keys, and some ranges of keys are hot.
const FETCHED_SPLITS: u64 = 4096;
pub(crate) const MAX_SPLIT_BYTES: u64 = 64 << 20;

/// The work before the loop, which goes on from `head`: what is common to all workers, and what each has besides.
pub(crate) fn share_out(
    executor: &Executor,
    submission: &Submission,
    holdings: &[Holdings],
    head: &Head,
) -> (Work, Vec<Work>) {
    let (plan, start) = (&*executor.plan, &executor.start);
    let own = vec![Work::default(); holdings.len()];
    let common = Work { plan: Some(executor.plan_digest()), ..Work::default() };
    let mut preparation = Preparation { plan, start, submission, holdings, common, own };
    let all_shards = BTreeSet::from_iter(0..plan.sizing.shards);
    plan.tables_read_in_loop().for_each(|table| preparation.need(table, &all_shards));
    for (id, table) in plan.tables.iter().enumerate() {
        match table.role {
            Role::StartState(_) | Role::StartCarried(_) if head.version == 0 => preparation.need(id, &all_shards),
            Role::SavedCarried(_) if head.version > 0 => preparation.need(id, &all_shards),
            _ => {}
        }
    }
    // A stage comes after those that feed it, so going backwards finds all that is wanted of each.
    for id in (0..plan.stages.len()).rev().filter(|&id| plan.stages[id].scope == Scope::Once) {
        preparation.run_if_wanted(id, head, &all_shards);
    }
    (preparation.common, preparation.own)
}

struct Preparation<'a> {
    plan: &'a Plan,
    start: &'a Start,
    submission: &'a Submission,
    holdings: &'a [Holdings],
    /// What is the same for every worker.
    common: Work,
    /// By rank: what a worker reads, and what it uses again.
    own: Vec<Work>,
}

impl Preparation<'_> {
    /// Someone will read the table; if it is sharded, these shards of it.
    fn need(&mut self, table: TableId, shards: &BTreeSet<usize>) {
        let holding = |rank: Rank| self.holdings[rank].get(&table);
        let mut holdings = (0..self.holdings.len()).map(holding);
        let supply = match self.plan.tables[table].placement {
            _ if self.plan.tables[table].scope != Scope::Once => return,
            _ if is_split_wise(self.plan, table) => Supply::Splits(Vec::new()),
            Placement::Sharded => {
                let is_lost = |shard: &&usize| match holding(self.start.owners[**shard]) {
                    Some(Holding::Shards(kept)) => !kept.contains(shard),
                    _ => true,
                };
                self.common.shards.entry(Target::Table(table)).or_default().extend(shards.iter().filter(is_lost));
                match self.common.tables.get(&table) {
                    Some(Supply::Shards(needed)) => Supply::Shards(needed | shards),
                    _ => Supply::Shards(shards.clone()),
                }
            }
            // Two builds scatter the rows differently, so parts of one cannot be mixed with parts of another.
            Placement::Scattered if holdings.any(|held| held != holding(0)) => Supply::Build,
            _ if (0..self.holdings.len()).all(|rank| holding(rank).is_some()) => Supply::Held,
            _ => Supply::Build,
        };
        self.common.tables.insert(table, supply);
    }

    fn wants_rows(&self, target: Target) -> bool {
        match (target, self.common.shards.get(&target)) {
            (_, Some(shards)) => !shards.is_empty(),
            (Target::Stage(stage), _) => self.common.stages.contains_key(&stage),
            (Target::Table(table), _) => self.common.tables.get(&table).is_some_and(|supply| *supply != Supply::Held),
        }
    }

    fn run_if_wanted(&mut self, id: StageId, head: &Head, all_shards: &BTreeSet<usize>) {
        let stage = &self.plan.stages[id];
        let edges: Vec<_> = self.plan.edges.iter().filter(|edge| edge.from == id && self.wants_rows(edge.to)).collect();
        let wanted: Vec<_> = edges.iter().map(|edge| edge.to).collect();
        match &stage.source {
            _ if wanted.is_empty() => return,
            Source::Inputs { inputs, .. } if !self.share_out_splits(id, inputs, &wanted) => return,
            Source::Checkpoint(_) => {
                for (number, &file) in head.carried.iter().enumerate() {
                    self.own[number % self.holdings.len()].stages.entry(id).or_default().push(Piece::Saved(file));
                }
            }
            _ => {}
        }
        self.common.stages.insert(id, Vec::new());

        // Rows that stay in their shard come from that shard alone, and any others from all.
        let mut shards = all_shards.clone();
        if stage.placement == Placement::Sharded {
            let source_shards = |edge: &&Edge| self.common.shards.get(&edge.to).filter(|_| edge.route == Route::Local);
            shards = edges.iter().flat_map(|edge| source_shards(edge).unwrap_or(all_shards)).copied().collect();
            self.common.shards.insert(Target::Stage(id), shards.clone());
        }
        stage.tables_read().into_iter().for_each(|table| self.need(table, &shards));
        // Any row may fetch from any shard.
        stage.fetches().into_iter().for_each(|(_, table)| self.need(table, all_shards));
    }

    /// Gives whether the stage has to run, which it does not if the worker group has kept all that is wanted of it.
    fn share_out_splits(&mut self, stage: StageId, inputs: &[usize], wanted: &[Target]) -> bool {
        let mut splits = Vec::new();
        for &input in inputs {
            let files = &self.submission.inputs[input].files;
            let split_bytes = self.split_bytes(stage, files.iter().map(|file| file.bytes).sum(), wanted);
            let of_input = baton_connectors::split(files, split_bytes);
            splits.extend(of_input.into_iter().map(|split| (split_key(self.plan, input, &split), input, split)));
        }
        let kept: Vec<_> = (0..self.own.len()).map(|rank| self.kept_splits(rank, wanted)).collect();
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for (rank, keys) in kept.iter().enumerate() {
            keys.iter().for_each(|key| holders.entry(key).or_default().push(rank));
        }
        let holders = |key| holders.get(key).cloned().unwrap_or_default();
        let jobs: Vec<_> =
            splits.iter().map(|(key, _, split)| Job { weight: split.bytes(), holders: holders(key) }).collect();

        let mut must_run = jobs.is_empty();
        for ((key, input, split), rank) in splits.into_iter().zip(balance(&jobs, &self.start.capacities)) {
            if kept[rank].contains(&key) {
                let tables =
                    wanted.iter().filter_map(|target| if let Target::Table(id) = target { Some(*id) } else { None });
                for table in tables {
                    let supply = self.own[rank].tables.entry(table).or_insert(Supply::Splits(Vec::new()));
                    let Supply::Splits(kept) = supply else { unreachable!("a worker's own tables are split-wise") };
                    kept.push(key);
                }
            } else {
                self.own[rank].stages.entry(stage).or_default().push(Piece::Split(input, split));
                must_run = true;
            }
        }
        must_run
    }

    /// Whoever reads a split that goes to every worker sends it as many times. So all workers get a piece of such an
    /// input, unless its splits are kept: twenty senders would each have gigabytes for a worker group of hundreds.
    fn split_bytes(&self, stage: StageId, input_bytes: u64, wanted: &[Target]) -> u64 {
        let least = self.start.tuning.min_split_bytes;
        let is_fetched =
            |stage: &Stage| stage.fetches().iter().any(|(_, table)| wanted.contains(&Target::Table(*table)));
        let splits = if self.plan.stages.iter().any(is_fetched) { FETCHED_SPLITS } else { SPLITS };
        let usual = (input_bytes / splits).clamp(least, MAX_SPLIT_BYTES);
        let is_broadcast = self.plan.edges.iter().any(|edge| edge.from == stage && edge.route == Route::Broadcast);
        let is_kept = wanted.iter().any(|to| matches!(*to, Target::Table(table) if is_split_wise(self.plan, table)));
        if is_broadcast && !is_kept { usual.min(input_bytes.max(least).div_ceil(self.own.len() as u64)) } else { usual }
    }

    /// The splits that a worker need not read, as it has their rows for everything that is wanted.
    fn kept_splits(&self, rank: Rank, wanted: &[Target]) -> BTreeSet<Digest> {
        let kept_for = |target: &Target| match target {
            Target::Table(table) => match self.holdings[rank].get(table) {
                Some(Holding::Splits(splits)) => splits.iter().copied().collect(),
                _ => BTreeSet::new(),
            },
            Target::Stage(_) => BTreeSet::new(),
        };
        wanted.iter().map(kept_for).reduce(|all, next| &all & &next).unwrap_or_default()
    }
}
