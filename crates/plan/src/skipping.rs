//! Which stages can leave rows out of an iteration.
//!
//! A row of a prepared table is **settled** if, for every state near the present one, each branch of the stage either
//! drops it or adds the same values to the same group of an aggregate. All other rows are **in doubt**. Which rows
//! those are is found out while the run goes on. The plan only says which operators take part.

use crate::{
    Expr, ExprKind, JoinKind, Limit, Operator, Pipe, Placement, Plan, Role, RuleCall, Scope, Source, Stage, StageId,
};

/// What an operator does for the rows that reach it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settling {
    /// It passes their bounds on to its readers, and may drop some.
    Passes,
    /// It is an aggregate, and settles those whose keys and arguments do not vary.
    Totals,
    /// It is a partial top-k, and settles those that are sure to be behind enough others.
    Ranks,
    /// It, or an operator that gets all of its rows, must see each of them in every iteration.
    Never,
}

impl Pipe {
    /// Its part in settling rows.
    pub fn settling(&self) -> Settling {
        let readers_settle = || self.readers.iter().all(|reader| reader.settling() != Settling::Never);
        let passes = match &self.operator {
            Operator::Aggregate(aggregation) | Operator::PartialAggregate(aggregation) => {
                let can_merge = aggregation.calls.iter().all(|call| !call.distinct);
                return if can_merge { Settling::Totals } else { Settling::Never };
            }
            Operator::PartialTopK { order_by, limit: Limit::Rows(_), .. } if !order_by.is_empty() => {
                return Settling::Ranks;
            }
            Operator::Filter(_) => true,
            Operator::Join(_, join) => match join.kind {
                JoinKind::Inner => !join.keys.is_empty() || join.condition.is_some() || readers_settle(),
                JoinKind::Semi | JoinKind::Anti => true,
                JoinKind::Left | JoinKind::Mark => readers_settle(),
                JoinKind::Right | JoinKind::Full => false,
            },
            Operator::Project(_) | Operator::UnlessLast => readers_settle(),
            _ => false,
        };
        if passes { Settling::Passes } else { Settling::Never }
    }
}

impl Stage {
    /// Every part of the expressions that take part in settling rows.
    pub fn settling_exprs(&self) -> Vec<&Expr> {
        let (mut open, mut parts) = (Vec::from_iter(&self.pipes), Vec::new());
        while let Some(pipe) = open.pop() {
            match pipe.settling() {
                Settling::Never => continue,
                Settling::Passes => open.extend(&pipe.readers),
                Settling::Totals | Settling::Ranks => {}
            }
            crate::newest_rules::exprs(&pipe.operator).iter().for_each(|expr| expr.visit(&mut |part| parts.push(part)));
        }
        parts
    }

    /// One call for each rule set and scope among those.
    pub fn settling_rule_calls(&self) -> Vec<&RuleCall> {
        let mut calls: Vec<&RuleCall> = Vec::new();
        for part in self.settling_exprs() {
            if let ExprKind::Rules(call @ RuleCall { is_newest: false, .. }) = &part.kind
                && !calls.iter().any(|known| known.state == call.state && known.scope == call.scope)
            {
                calls.push(call);
            }
        }
        calls
    }
}

impl Plan {
    /// Lets every stage that can settle rows skip them.
    pub fn skip_settled_rows(&mut self) {
        for id in 0..self.stages.len() {
            let settles = self.stages[id].pipes.iter().all(|pipe| pipe.settling() != Settling::Never);
            self.stages[id].skips_settled_rows = self.rereads_prepared_rows(id) && settles;
        }
    }

    /// If the loop's work is a scan that skips rows, and what follows from it: about the most rows that any of its
    /// sharded stages gets in one version. `None` if the loop also keeps rows in shards from one version to the next.
    pub fn rows_after_skipping(&self) -> Option<u64> {
        let mut read = self.tables_read_in_loop().map(|id| &self.tables[id]);
        let keeps_shards = !self.graph.carried.is_empty()
            || read.any(|table| (table.placement, table.scope) == (Placement::Sharded, Scope::Once));
        let applies = self.stages.iter().any(|stage| stage.skips_settled_rows);
        let counters = self.row_counters.iter().filter(|it| it.placement == Placement::Sharded && !it.is_in_reserve);
        (applies && !keeps_shards).then(|| counters.map(|counter| counter.expected_rows).max().unwrap_or(0))
    }

    /// Whether a stage has the same source in each of several iterations.
    pub(crate) fn rereads_prepared_rows(&self, id: StageId) -> bool {
        let is_prepared =
            |table: usize| (self.tables[table].scope, self.tables[table].role) == (Scope::Once, Role::Rows);
        self.stages[id].scope == Scope::EachVersion
            && self.graph.iterations > self.graph.in_flight + 1
            && matches!(self.stages[id].source, Source::Table(table) if is_prepared(table))
    }
}
