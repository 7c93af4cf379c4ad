//! In a grid, an exchange that everyone knows to be empty sends nothing, and so waits for no one.
//!
//! A replicated table is the same on every worker. If a stage begins by matching its rows with one that is empty, as a
//! plan's fallbacks do in most versions, each worker knows that no other has rows either: in that stage, or in those that
//! only it feeds. So each receiver passes the markers of all such channels itself. See journal/empty-exchanges.md.

use std::collections::BTreeMap;

use baton_host::Shared;
use baton_operators::OperatorStats;
use baton_plan::{EdgeId, Placement, Role, Route, Source, StageId, TableId, Target};
use baton_protocol::BEFORE_LOOP;

use super::{lane::Slot, version::Opened};

/// Which workers may have rows in one version. All of them come to the same answer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Whereabouts {
    Nowhere,
    Coordinator,
    Anywhere,
}

/// Those of the rows that each stage has made, once its lanes on this worker have ended.
pub(super) type Findings = Shared<BTreeMap<StageId, Whereabouts>>;

impl Slot {
    /// Whether the stage would drop every row at once. If so, the rows are counted, and no lane is to run.
    pub async fn skip_if_shut(&self) -> bool {
        let Opened { executor, version, .. } = &*self.opened;
        let (stage, outline) = (&executor.plan.stages[self.stage], &executor.outlines[self.stage]);
        let Source::Table(source) = stage.source else { return false };
        let is_shut = |&gate: &TableId| {
            executor.plan.tables[gate].placement == Placement::Replicated
                && executor.tables.peek(gate, *version).iter().all(|part| part.rows() == 0)
        };
        if !self.opened.may_be_silent() || outline.gates.is_empty() || !outline.gates.iter().all(is_shut) {
            return false;
        }
        let parts = executor.tables.get(source, *version).await;
        for of_lane in parts.chunks(if stage.placement == Placement::Sharded { 1 } else { parts.len().max(1) }) {
            let mut stats = vec![OperatorStats::default(); outline.operators];
            stats[0].rows_in = of_lane.iter().map(|part| part.rows() as u64).sum();
            self.count_lane(&stats);
        }
        true
    }
}

impl Opened {
    /// Notes where the stage may have sent rows from, now that its lanes here have ended.
    pub async fn note_whereabouts(&self, id: StageId, is_shut: bool) -> Whereabouts {
        let (plan, outline) = (&self.executor.plan, &self.executor.outlines[id]);
        let stage = &plan.stages[id];
        if !self.may_be_silent() || stage.placement == Placement::Coordinator {
            return Whereabouts::Anywhere;
        }
        let rows = match stage.source {
            _ if is_shut => Whereabouts::Nowhere,
            _ if !outline.is_idle_without_rows || stage.skips_settled_rows => Whereabouts::Anywhere,
            Source::Edges => self.rows_for(Target::Stage(id)).await,
            Source::Table(table)
                if plan.tables[table].role == Role::Rows && plan.tables[table].scope == stage.scope =>
            {
                self.rows_for(Target::Table(table)).await
            }
            _ => Whereabouts::Anywhere,
        };
        self.whereabouts.update(|found| found.insert(id, rows));
        rows
    }

    /// Whether no row passes between two workers on an edge whose senders have their rows there.
    pub fn is_silent(&self, edge: EdgeId, rows: Whereabouts) -> bool {
        let (topology, edge) = (&self.executor.topology, &self.executor.plan.edges[edge]);
        let is_funnel = edge.route.is_all_to_all() && topology.placement(edge.to) == Placement::Coordinator;
        edge.route != Route::Local && (rows == Whereabouts::Nowhere || (rows == Whereabouts::Coordinator && is_funnel))
    }

    /// Only a grid's channels may leave out a version.
    fn may_be_silent(&self) -> bool {
        self.version != BEFORE_LOOP && self.executor.has_grid()
    }

    async fn rows_for(&self, target: Target) -> Whereabouts {
        let (plan, mut widest) = (&self.executor.plan, Whereabouts::Nowhere);
        for edge in Vec::from_iter(plan.edges.iter().filter(|edge| edge.to == target)) {
            // What the coordinator knows of its own stages, no other worker does.
            let sent = match plan.stages[edge.from].placement {
                Placement::Coordinator => Whereabouts::Coordinator,
                _ => self.whereabouts.wait(|found| found.get(&edge.from).copied()).await,
            };
            let stays = sent == Whereabouts::Nowhere || edge.route == Route::Local;
            widest = widest.max(if stays { sent } else { Whereabouts::Anywhere });
        }
        widest
    }
}
