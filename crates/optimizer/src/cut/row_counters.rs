//! Finds where the rows of each node can be counted. Those of any other follow from these.

use std::collections::BTreeMap;

use baton_plan::{NodeId, Plan, Relation, RowCounter, Scope, Site, Subject, TableId};

use super::{Cutter, draft::TapId};
use crate::{analysis::Facts, layout::Move};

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

    /// Notes where the rows of a node's input at position `side` arrive. If they are hashed, that shows how evenly.
    pub(super) fn count_arrival(&mut self, node: NodeId, side: usize, spot: Spot) {
        if self.scope(node) == Scope::EachVersion && matches!(self.layout[node].method.moves[side], Move::Hash(_)) {
            self.draft.spots.push((Subject::Hashed(node, side), spot));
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
        Site::Source(_) | Site::Operator(..) => true,
        Site::Table(table) | Site::Sample(table, _) => plan.tables_read_in_loop().any(|read| read == table),
    };
    let row_counter = |(subject, site): (Subject, Site)| {
        let placement = match site {
            Site::Source(stage) | Site::Operator(stage, _) => plan.stages[stage].placement,
            Site::Table(table) | Site::Sample(table, _) => plan.tables[table].placement,
        };
        let node = match subject {
            Subject::Output(node) | Subject::Prepared(node) | Subject::Key(node, _) => node,
            Subject::Hashed(node, side) => facts.graph().nodes[node].relation.inputs()[side],
        };
        RowCounter {
            site,
            placement,
            expected_rows: facts.estimates[node].rows.round() as u64,
            origin: facts.graph().nodes[node].origin.clone(),
            subject,
        }
    };
    BTreeMap::from_iter(sites.filter(is_in_loop)).into_iter().map(row_counter).collect()
}
