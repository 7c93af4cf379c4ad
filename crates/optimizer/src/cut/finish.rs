//! Turns a draft into a plan: drops what leads to no result, and numbers the rest, each stage after its feeders.

use std::{collections::BTreeMap, sync::Arc};

use baton_plan::{
    Edge, Graph, Operator, Pipe, Plan, Replan, Role, Scope, Site, Sizing, Source, Stage, StageId, TableId, Target,
};

use super::{
    draft::{Draft, TapId},
    row_counters::{Spot, row_counters},
};
use crate::analysis::Facts;

/// The plan, as yet without fingerprints.
pub(super) fn finish(draft: Draft, graph: Arc<Graph>, sizing: Sizing, facts: &Facts) -> Plan {
    let mut live = Live {
        draft: &draft,
        taps: vec![false; draft.taps.len()],
        tables: draft.tables.iter().map(|table| table.role != Role::Rows).collect(),
    };
    let order = feeders_first(&draft);
    order.iter().rev().for_each(|stage| live.mark_stage(*stage));

    let mut order: Vec<_> = order.into_iter().filter(|stage| live.taps[draft.stages[*stage].source_tap]).collect();
    order.sort_by_key(|stage| draft.stages[*stage].scope != Scope::Once);
    let tables: Vec<TableId> = (0..draft.tables.len()).filter(|table| live.tables[*table]).collect();
    let mut copier = Copier {
        live: &live,
        stages: &order,
        tables: &tables,
        edges: Vec::new(),
        positions: BTreeMap::new(),
        copied: 0,
    };
    let stages = order.iter().map(|stage| copier.stage(*stage)).collect();
    let Copier { edges, positions, .. } = copier;
    let site = |spot| match spot {
        Spot::Tap(tap) => live.taps[tap].then(|| {
            let stage = renumbered(&order, draft.taps[tap].stage);
            positions.get(&tap).map_or(Site::Source(stage), |position| Site::Operator(stage, *position))
        }),
        Spot::Column(table, column) => live.tables[table].then(|| Site::Sample(renumbered(&tables, table), column)),
        Spot::Table(table) => live.tables[table].then(|| Site::Table(renumbered(&tables, table))),
    };
    let sites = draft.spots.iter().filter_map(|(subject, spot)| Some((*subject, site(*spot)?)));
    let tables = tables.iter().map(|table| draft.tables[*table].clone()).collect();
    let plan = Plan { graph, sizing, stages, edges, tables, row_counters: Vec::new(), replan: Replan::default() };
    Plan { row_counters: row_counters(&plan, facts, sites), ..plan }
}

fn feeders_first(draft: &Draft) -> Vec<StageId> {
    let mut order = Vec::new();
    let mut is_entered = vec![false; draft.stages.len()];
    let mut pending: Vec<(StageId, bool)> = (0..draft.stages.len()).rev().map(|stage| (stage, false)).collect();
    while let Some((stage, has_feeders_placed)) = pending.pop() {
        if has_feeders_placed {
            order.push(stage);
        } else if !std::mem::replace(&mut is_entered[stage], true) {
            pending.push((stage, true));
            pending.extend(draft.feeders(stage).into_iter().rev().map(|feeder| (feeder, false)));
        }
    }
    order
}

/// Which taps and tables lead to a result.
struct Live<'a> {
    draft: &'a Draft,
    taps: Vec<bool>,
    tables: Vec<bool>,
}

impl Live<'_> {
    /// All stages that this one feeds must have been marked.
    fn mark_stage(&mut self, stage: StageId) {
        let stage = &self.draft.stages[stage];
        if let (true, Source::Table(table)) = (self.mark(stage.source_tap), &stage.source) {
            self.tables[*table] = true;
        }
    }

    fn mark(&mut self, id: TapId) -> bool {
        let tap = &self.draft.taps[id];
        for reader in &tap.readers {
            self.taps[id] |= self.mark(*reader);
        }
        match tap.operator {
            Some(Operator::Join(table, _) | Operator::Fetch(table, ..)) => self.tables[table] |= self.taps[id],
            Some(Operator::Send(edge)) => {
                self.taps[id] = match self.draft.edges[edge].to {
                    Target::Stage(stage) => self.taps[self.draft.stages[stage].source_tap],
                    Target::Table(table) => self.tables[table],
                }
            }
            _ => {}
        }
        self.taps[id]
    }
}

/// Copies what is live, under its new numbers.
struct Copier<'a> {
    live: &'a Live<'a>,
    /// The draft's stages and tables that remain, in their new order.
    stages: &'a [StageId],
    tables: &'a [TableId],
    edges: Vec<Edge>,
    /// Of each operator in [`Stage::operators`].
    positions: BTreeMap<TapId, usize>,
    /// How many operators the present stage has so far.
    copied: usize,
}

impl Copier<'_> {
    fn stage(&mut self, stage: StageId) -> Stage {
        self.copied = 0;
        let stage = &self.live.draft.stages[stage];
        let source = match &stage.source {
            Source::Table(table) => Source::Table(renumbered(self.tables, *table)),
            other => other.clone(),
        };
        Stage {
            scope: stage.scope,
            placement: stage.placement,
            source,
            pipes: self.readers(stage.source_tap),
            skips_settled_rows: false,
        }
    }

    fn readers(&mut self, tap: TapId) -> Vec<Pipe> {
        let live = self.live;
        live.draft.taps[tap].readers.iter().filter(|reader| live.taps[**reader]).map(|tap| self.pipe(*tap)).collect()
    }

    fn pipe(&mut self, id: TapId) -> Pipe {
        self.positions.insert(id, self.copied);
        self.copied += 1;
        let tap = &self.live.draft.taps[id];
        let operator = match tap.operator.clone().expect("only a source has no operator") {
            Operator::Join(table, join) => Operator::Join(renumbered(self.tables, table), join),
            Operator::Fetch(table, join, by) => Operator::Fetch(renumbered(self.tables, table), join, by),
            Operator::Send(edge) => {
                let edge = &self.live.draft.edges[edge];
                let to = match edge.to {
                    Target::Stage(stage) => Target::Stage(renumbered(self.stages, stage)),
                    Target::Table(table) => Target::Table(renumbered(self.tables, table)),
                };
                self.edges.push(Edge { from: renumbered(self.stages, edge.from), route: edge.route.clone(), to });
                Operator::Send(self.edges.len() - 1)
            }
            other => other,
        };
        Pipe {
            operator,
            schema: tap.schema.clone(),
            origin: tap.origin.clone(),
            reuse: Default::default(),
            readers: self.readers(id),
        }
    }
}

fn renumbered(remaining: &[usize], old: usize) -> usize {
    remaining.iter().position(|id| *id == old).expect("what is live reads only what is live")
}
