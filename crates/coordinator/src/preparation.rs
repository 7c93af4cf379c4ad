//! Decides the work before the loop: which tables must be built, given what the worker group has kept, and who reads
//! what.

use std::collections::BTreeSet;

use baton_plan::{Edge, Placement, Plan, Route, Scope, Source, StageId, TableId, Target};
use baton_protocol::{Rank, checkpoint::Head};
use baton_runtime::{Executor, Holding, Holdings, Piece, Start, Supply, Work, is_split_wise};
use baton_submission::Submission;

use crate::{
    replicas,
    splits::{Recovery, Scan},
    work_stealing::SplitPool,
};

/// The work before the loop, which goes on from `head`: what is common to all workers, and what each has besides.
/// The splits that are held back go into `split_pool`. Those that the loop reads are dealt by these `capacities`.
pub(crate) fn share_out(
    executor: &Executor,
    submission: &Submission,
    (mut holdings, capacities): (Vec<Holdings>, &[u64]),
    head: &Head,
    recovery: Option<Recovery<'_>>,
    split_pool: &SplitPool,
) -> (Work, Vec<Work>) {
    let (replicas, holdings) = (replicas::promise(executor, &mut holdings), &holdings);
    let (plan, start) = (&*executor.plan, &executor.start);
    let own = vec![Work::default(); holdings.len()];
    let common = Work { plan: Some(executor.plan_digest()), ..Work::default() };
    let mut preparation =
        Preparation { executor, plan, start, capacities, submission, holdings, recovery, split_pool, common, own };
    let all_shards = BTreeSet::from_iter(0..plan.sizing.shards);
    plan.tables_read_in_loop().for_each(|table| preparation.need(table, &all_shards));
    for id in (0..plan.tables.len()).filter(|&id| start.begins_with(plan.tables[id].role)) {
        preparation.need(id, &all_shards);
    }
    // A stage comes after those that feed it, so going backwards finds all that is wanted of each.
    for id in (0..plan.stages.len()).rev().filter(|&id| plan.stages[id].scope == Scope::Once) {
        preparation.run_if_wanted(id, head, &all_shards);
    }
    let Preparation { common, mut own, .. } = preparation;
    for replica in replicas.iter().filter(|it| common.tables.get(&it.table) == Some(&Supply::Held)) {
        own[replica.to].replicas.insert(replica.table, replica.from);
    }
    (common, own)
}

struct Preparation<'a> {
    executor: &'a Executor,
    plan: &'a Plan,
    start: &'a Start,
    capacities: &'a [u64],
    submission: &'a Submission,
    holdings: &'a [Holdings],
    recovery: Option<Recovery<'a>>,
    split_pool: &'a SplitPool,
    /// What is the same for every worker.
    common: Work,
    /// By rank: what a worker reads, and what it uses again.
    own: Vec<Work>,
}

impl Preparation<'_> {
    /// Someone will read the table; if it is sharded, these shards of it.
    fn need(&mut self, table: TableId, shards: &BTreeSet<usize>) {
        let holding = |rank: Rank| self.holdings[rank].tables.get(&table);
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
            Placement::Coordinator if holding(self.start.coordinator).is_some() => Supply::Held,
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
                for (file, rank) in head.carried_readers(&self.start.worker_group) {
                    self.own[rank].stages.entry(id).or_default().push(Piece::Saved(file));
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
        let Self { executor, plan, start, submission, holdings, recovery, .. } = *self;
        let is_for_loop = plan.tables_read_in_loop().any(|table| wanted.contains(&Target::Table(table)));
        let by_speed = (is_for_loop && self.capacities != start.capacities)
            .then(|| Start { capacities: self.capacities.into(), ..start.clone() });
        let start = by_speed.as_ref().unwrap_or(start);
        let assignment = Scan {
            executor,
            plan,
            start,
            submission,
            holdings,
            stage,
            inputs,
            wanted,
            shards: &self.common.shards,
            recovery,
        }
        .assign();
        for split in &assignment.splits {
            for &(table, key) in &split.kept_in {
                let supply = self.own[split.rank].tables.entry(table).or_insert(Supply::Splits(Vec::new()));
                let Supply::Splits(kept) = supply else { unreachable!("a worker's own tables are split-wise") };
                kept.push(key);
            }
        }
        let is_all_kept = assignment.splits.iter().all(|split| split.kept_in.len() == wanted.len());
        let must_run = assignment.splits.is_empty() || !is_all_kept;
        self.common.waves.extend(assignment.waves.clone());
        if self.split_pool.deal(start, stage, assignment, wanted.len(), &mut self.own) {
            self.common.may_steal.insert(stage);
        }
        if !must_run {
            self.own.iter_mut().for_each(|work| drop(work.stages.remove(&stage)));
        }
        must_run
    }
}
