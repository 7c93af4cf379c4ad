//! Decides the work before the loop: which tables must be built, given what the crew has kept, and who reads what.

use std::collections::BTreeSet;

use baton_plan::{Placement, Plan, Role, Scope, Source, StageId, TableId, Target};
use baton_protocol::{
    Digest, Rank,
    balance::{Job, balance},
    checkpoint::Head,
};

use crate::{
    message::{Holding, Holdings, Piece, Supply, Work},
    share::{Share, is_split_wise, split_key, tables_read},
    submission::Submission,
};

/// An input is cut into about this many splits, within bounds. The crew has no say in it, so that the
/// prepared rows of a split can be used by any later crew.
const SPLITS: u64 = 128;
pub(super) const MAX_SPLIT_BYTES: u64 = 64 << 20;

/// Each worker's work before the loop, which goes on from `head`.
pub(super) fn share_out(share: &Share, submission: &Submission, holdings: &[Holdings], head: &Head) -> Vec<Work> {
    let (plan, min_split_bytes) = (&*share.plan, share.start.tuning.min_split_bytes);
    let mut preparation =
        Preparation { plan, min_split_bytes, submission, holdings, work: vec![Work::default(); holdings.len()] };
    let in_loop = plan.stages.iter().filter(|stage| stage.scope != Scope::Once);
    in_loop.flat_map(tables_read).for_each(|table| preparation.need(table));
    for (id, table) in plan.tables.iter().enumerate() {
        match table.role {
            Role::StartState(_) | Role::StartCarried(_) if head.version == 0 => preparation.need(id),
            Role::SavedCarried(_) if head.version > 0 => preparation.need(id),
            _ => {}
        }
    }
    // A stage comes after those that feed it, so going backwards finds all that is wanted of each.
    for (id, stage) in plan.stages.iter().enumerate().rev().filter(|(_, stage)| stage.scope == Scope::Once) {
        let wanted = preparation.wanted_of(id);
        let pieces = match &stage.source {
            _ if wanted.is_empty() => continue,
            Source::Inputs { inputs, .. } => {
                let Some(pieces) = preparation.share_out_splits(inputs, &wanted) else { continue };
                pieces
            }
            Source::Checkpoint(_) => {
                let files_of = |rank| head.carried.iter().skip(rank).step_by(holdings.len()).copied().map(Piece::Saved);
                (0..holdings.len()).map(|rank| files_of(rank).collect()).collect()
            }
            _ => vec![Vec::new(); holdings.len()],
        };
        preparation.work.iter_mut().zip(pieces).for_each(|(work, pieces)| drop(work.stages.insert(id, pieces)));
        tables_read(stage).into_iter().for_each(|table| preparation.need(table));
    }
    preparation.work
}

struct Preparation<'a> {
    plan: &'a Plan,
    min_split_bytes: u64,
    submission: &'a Submission,
    holdings: &'a [Holdings],
    /// By rank. All list the same stages and tables.
    work: Vec<Work>,
}

impl Preparation<'_> {
    fn need(&mut self, table: TableId) {
        if self.plan.tables[table].scope != Scope::Once || self.work[0].tables.contains_key(&table) {
            return;
        }
        let supply = match () {
            () if is_split_wise(self.plan, table) => Supply::Splits(Vec::new()),
            () if self.is_held(table) => Supply::Held,
            () => Supply::Build,
        };
        self.work.iter_mut().for_each(|work| drop(work.tables.insert(table, supply.clone())));
    }

    fn is_held(&self, table: TableId) -> bool {
        let first = self.holdings[0].get(&table);
        let mut holdings = self.holdings.iter().map(|holdings| holdings.get(&table));
        match self.plan.tables[table].placement {
            // Two builds scatter the rows differently, so parts of one cannot be mixed with parts of another.
            Placement::Scattered => first.is_some() && holdings.all(|holding| holding == first),
            _ => holdings.all(|holding| holding.is_some()),
        }
    }

    /// The ends of the stage's edges that need its rows.
    fn wanted_of(&self, stage: StageId) -> Vec<Target> {
        let is_wanted = |target: &Target| match target {
            Target::Stage(stage) => self.work[0].stages.contains_key(stage),
            Target::Table(table) => self.work[0].tables.get(table).is_some_and(|supply| *supply != Supply::Held),
        };
        self.plan.edges.iter().filter(|edge| edge.from == stage).map(|edge| edge.to).filter(is_wanted).collect()
    }

    /// What each worker must read, or `None` if the crew has kept all that is wanted.
    fn share_out_splits(&mut self, inputs: &[usize], wanted: &[Target]) -> Option<Vec<Vec<Piece>>> {
        let mut splits = Vec::new();
        for &input in inputs {
            let files = &self.submission.inputs[input].files;
            let split_bytes = files.iter().map(|file| file.bytes).sum::<u64>() / SPLITS;
            let of_input = baton_connectors::split(files, split_bytes.clamp(self.min_split_bytes, MAX_SPLIT_BYTES));
            splits.extend(of_input.into_iter().map(|split| (split_key(self.plan, input, &split), input, split)));
        }
        let kept: Vec<_> = (0..self.work.len()).map(|rank| self.kept_splits(rank, wanted)).collect();
        let holders = |key| (0..kept.len()).filter(|&rank| kept[rank].contains(key)).collect();
        let jobs: Vec<_> =
            splits.iter().map(|(key, _, split)| Job { weight: split.bytes(), holders: holders(key) }).collect();

        let mut pieces = vec![Vec::new(); self.work.len()];
        let is_all_kept = jobs.iter().all(|job| !job.holders.is_empty()) && !jobs.is_empty();
        for ((key, input, split), rank) in splits.into_iter().zip(balance(&jobs, self.work.len())) {
            if !kept[rank].contains(&key) {
                pieces[rank].push(Piece::Split(input, split));
                continue;
            }
            for (table, supply) in &mut self.work[rank].tables {
                match supply {
                    Supply::Splits(reused) if wanted.contains(&Target::Table(*table)) => reused.push(key),
                    _ => {}
                }
            }
        }
        (!is_all_kept || pieces.iter().any(|pieces| !pieces.is_empty())).then_some(pieces)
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
