//! Finds where the rows of each node can be counted. Those of any other follow from these.

use std::collections::BTreeMap;

use baton_plan::{NodeId, Plan, Relation, Route, RowCounter, Scope, Site, Source, Subject, TableId, Target};

use super::{Cutter, draft::TapId};
use crate::{
    analysis::{Facts, reserves},
    layout::Move,
};

/// Where rows are, in the draft.
#[derive(Clone, Copy)]
pub(super) enum Spot {
    Tap(TapId),
    Table(TableId),
    Column(TableId, usize),
}

impl Cutter<'_> {
    /// Notes that a node's rows come out of `tap`.
    pub(super) fn count_rows(&mut self, node: NodeId, tap: TapId) {
        let spot = match self.graph.nodes[node].relation {
            _ if self.scope(node) != Scope::EachVersion => None,
            Relation::Filter(..) | Relation::Join(..) | Relation::Aggregate(..) | Relation::Unnest(..) => {
                Some(Spot::Tap(tap))
            }
            Relation::State(_) | Relation::NewestState(_) | Relation::Carried(_) => {
                self.draft.table_at(tap).map(Spot::Table)
            }
            // What a window sees after a partial top-k depends on the plan.
            _ => None,
        };
        self.draft.spots.extend(spot.map(|spot| (Subject::Output(node), spot)));
    }

    /// Notes a table that has a handover's rows, with its columns at these positions.
    pub(super) fn count_keys(&mut self, handover: NodeId, table: TableId, position: impl Fn(usize) -> Option<usize>) {
        let spot = |column: &usize| Some((Subject::Key(handover, *column), Spot::Column(table, position(*column)?)));
        self.draft.spots.extend(self.facts.keys[handover].iter().flat_map(|key| &key.columns).filter_map(spot));
    }

    /// Notes where the rows of a node's input at position `side` arrive. That shows their bytes, and if they are hashed,
    /// how evenly.
    pub(super) fn count_arrival(&mut self, node: NodeId, side: usize, spot: Spot) {
        let method = &self.layout[node].method;
        // What goes by machine says little of what would be sent otherwise.
        if self.scope(node) == Scope::EachVersion && method.moves[side] != Move::Stay && !method.is_by_machine {
            self.draft.spots.push((Subject::Sent(node, side), spot));
            if matches!(method.moves[side], Move::Hash(_)) && !method.is_partial {
                self.draft.spots.push((Subject::Hashed(node, side), spot));
            }
        }
    }
}

/// One row counter for each subject, of which a plan may have several copies.
pub(super) fn row_counters(
    plan: &Plan,
    facts: &Facts,
    sites: impl Iterator<Item = (Subject, Site)>,
) -> Vec<RowCounter> {
    let is_in_loop = |(_, site): &(Subject, Site)| match *site {
        Site::Source(_) | Site::Operator(..) | Site::Edge(_) => true,
        Site::Table(table) | Site::Sample(table, _) => plan.tables_read_in_loop().any(|read| read == table),
    };
    let reserves = reserves(facts.graph());
    let row_counter = |(subject, site): (Subject, Site)| {
        let placement = match site {
            Site::Source(stage) | Site::Operator(stage, _) => plan.stages[stage].placement,
            Site::Edge(edge) => plan.stages[plan.edges[edge].from].placement,
            Site::Table(table) | Site::Sample(table, _) => plan.tables[table].placement,
        };
        let node = match subject {
            Subject::Output(node) | Subject::Prepared(node) | Subject::Key(node, _) => node,
            Subject::Hashed(node, side) | Subject::Sent(node, side) => {
                facts.graph().nodes[node].relation.inputs()[side]
            }
        };
        RowCounter {
            site,
            placement,
            expected_rows: facts.estimates[node].rows.round() as u64,
            is_in_reserve: reserves[match subject {
                Subject::Hashed(reader, _) | Subject::Sent(reader, _) => reader,
                _ => node,
            }],
            origin: facts.graph().nodes[node].origin.clone(),
            subject,
        }
    };
    // What is sent is counted where it is encoded: at the edge that leads to its site.
    let at_sender = |(subject, site): (Subject, Site)| {
        let target = match (subject, site) {
            // A stage that could wait for itself has been given a table to read.
            (Subject::Sent(..), Site::Source(stage)) => match plan.stages[stage].source {
                Source::Table(table) => Target::Table(table),
                _ => Target::Stage(stage),
            },
            (Subject::Sent(..), Site::Table(table)) => Target::Table(table),
            _ => return Some((subject, site)),
        };
        let edge = plan.edges.iter().position(|edge| edge.to == target && edge.route != Route::Local)?;
        Some((subject, Site::Edge(edge)))
    };
    BTreeMap::from_iter(sites.filter(is_in_loop).filter_map(at_sender)).into_iter().map(row_counter).collect()
}
