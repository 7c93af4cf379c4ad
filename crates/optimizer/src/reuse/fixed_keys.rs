//! Finds the aggregates, joins and exchanges whose keys are the same in every version.
//!
//! The columns of a prepared table are fixed, and so are usually the keys of a carried table and what its update passes on. They stay fixed through
//! filters and on the probing side of joins, and so do the prepared rows that fixed keys find. An aggregate with fixed keys gives fixed keys again, and an exchange passes
//! them on, so the property can hold all the way round the loop.

use std::collections::BTreeMap;

use baton_plan::{
    Aggregation, Edge, Expr, JoinKind, Operator, Pipe, Placement, Plan, Role, Route, Scope, Source, TableId, Target,
    columns_of,
};

use super::{Marked, joined, passed_on};
use crate::analysis::is_kept;

/// Numbering keys costs somewhat more than one iteration without the numbers.
const LEAST_ITERATIONS: u64 = 3;

/// Sets [`baton_plan::Reuse::has_fixed_keys`] and [`baton_plan::Reuse::fixed_calls`].
pub(crate) fn reuse_fixed_keys(plan: &mut Plan) {
    if plan.graph.iterations < LEAST_ITERATIONS {
        return;
    }
    let mut arriving = BTreeMap::new();
    for id in 0..plan.stages.len() {
        let stage = &plan.stages[id];
        // The rows of a stage at the coordinator must keep their order, and are few.
        if stage.scope != Scope::EachVersion || stage.placement == Placement::Coordinator {
            continue;
        }
        let (width, mut pipes) = (plan.source_schema(id).fields().len(), stage.pipes.clone());
        let mut finder = Finder { plan, arriving: &mut arriving };
        let fixed = match stage.source {
            Source::Table(table) => finder.of_table(table),
            Source::Edges if stage.placement == Placement::Sharded => finder.of_target(Target::Stage(id)),
            // It only passes its rows on, so it does not matter which lane gets which.
            Source::Edges if plan.is_fed_by(id, |route| *route == Route::Machines) => {
                finder.of_target(Target::Stage(id))
            }
            _ => Marked::new(),
        };
        finder.mark(&mut pipes, &fixed, width);
        plan.stages[id].pipes = pipes;
        // Skipping would settle all rows of such a stage too, but the groups that it gives are not fixed columns.
        plan.stages[id].skips_settled_rows &= !plan.stages[id].operators().into_iter().all(gives_only_fixed_columns);
    }
}

struct Finder<'a> {
    plan: &'a Plan,
    /// The columns that are fixed on all edges into each target so far. Stages come after those that feed them.
    arriving: &'a mut BTreeMap<Target, Marked>,
}

impl Finder<'_> {
    fn of_target(&self, target: Target) -> Marked {
        self.arriving.get(&target).cloned().unwrap_or_default()
    }

    fn of_table(&self, id: TableId) -> Marked {
        let table = &self.plan.tables[id];
        match table.role {
            Role::Carried(carried) => {
                let graph = &self.plan.graph;
                let stays =
                    |column: &usize| graph.carried[carried].key.contains(column) || is_kept(graph, carried, *column);
                (0..table.schema.fields().len()).filter(stays).collect()
            }
            _ if table.scope == Scope::Once => (0..table.schema.fields().len()).collect(),
            _ => self.of_target(Target::Table(id)),
        }
    }

    /// `fixed` are the input's fixed columns, and `width` counts all.
    fn mark(&mut self, pipes: &mut [Pipe], fixed: &Marked, width: usize) {
        for pipe in pipes {
            let fixed = self.mark_operator(pipe, fixed, width);
            self.mark(&mut pipe.readers, &fixed, pipe.schema.fields().len());
        }
    }

    /// Gives the fixed columns of its result.
    fn mark_operator(&mut self, Pipe { operator, reuse, .. }: &mut Pipe, fixed: &Marked, width: usize) -> Marked {
        match &*operator {
            Operator::Filter(_) | Operator::UnlessLast => fixed.clone(),
            Operator::Project(values) => passed_on(values, fixed),
            Operator::Join(table, join) => {
                let (left, right): (Vec<Expr>, Vec<Expr>) = join.keys.iter().cloned().unzip();
                let of_right = match self.plan.tables[*table].role {
                    // What fixed keys are looked up by mostly stays too. The join finds out whether it does.
                    Role::State(_) => right.iter().filter_map(Expr::as_column).collect(),
                    _ => self.of_table(*table),
                };
                reuse.has_fixed_keys = is_fixed_key(&left, fixed) && is_fixed_key(&right, &of_right);
                let mut result = joined(join, fixed, width);
                let is_prepared = self.plan.tables[*table].scope == Scope::Once;
                if reuse.has_fixed_keys && is_prepared && join.kind == JoinKind::Inner {
                    result.extend(of_right.iter().map(|column| width + column));
                }
                result
            }
            Operator::Aggregate(aggregation)
            | Operator::PartialAggregate(aggregation)
            | Operator::PartialMerge(aggregation)
            | Operator::MergeAggregate(aggregation) => {
                let (keys, is_merge) = (
                    aggregation.keys.len(),
                    matches!(operator, Operator::PartialMerge(_) | Operator::MergeAggregate(_)),
                );
                let has_fixed_keys = match is_merge {
                    true => keys > 0 && (0..keys).all(|key| fixed.contains(&key)),
                    false => is_fixed_key(&aggregation.keys, fixed),
                };
                if !has_fixed_keys || !has_small_states(aggregation) {
                    return Marked::new();
                }
                let is_fixed_call = |call: &usize| match is_merge {
                    true => fixed.contains(&(keys + call)),
                    false => are_fixed(&aggregation.calls[*call].arguments, fixed),
                };
                reuse.has_fixed_keys = true;
                reuse.fixed_calls = (0..aggregation.calls.len()).filter(is_fixed_call).collect();
                (0..keys).chain(reuse.fixed_calls.iter().map(|call| keys + call)).collect()
            }
            Operator::Send(edge) => {
                let edge = &self.plan.edges[*edge];
                reuse.has_fixed_keys = self.keeps_fixed(edge, fixed, width);
                let mut sent = if reuse.has_fixed_keys { fixed.clone() } else { Marked::new() };
                sent.extend((reuse.has_fixed_keys && matches!(edge.route, Route::Ask(_))).then_some(width));
                let on_all = self.arriving.entry(edge.to).or_insert_with(|| sent.clone());
                on_all.retain(|column| sent.contains(column));
                Marked::new()
            }
            _ => Marked::new(),
        }
    }

    /// Whether each fixed row goes to the same place in every version, and it is worth keeping them apart on the way.
    fn keeps_fixed(&self, edge: &Edge, fixed: &Marked, width: usize) -> bool {
        match &edge.route {
            _ if fixed.is_empty() => false,
            Route::Hash(key) | Route::Ask(key) | Route::Combine(key) => key.iter().all(|column| fixed.contains(column)),
            Route::Answer => fixed.contains(&(width - 1)),
            Route::Broadcast | Route::Machines | Route::Neighbours => true,
            Route::Local => matches!(edge.to, Target::Table(table) if self.plan.tables[table].role == Role::Rows),
            Route::Coordinator => false,
        }
    }
}

/// Whether it drops no row, and computes nothing that depends on the version.
fn gives_only_fixed_columns(Pipe { operator, reuse, .. }: &Pipe) -> bool {
    match operator {
        Operator::Aggregate(of) | Operator::PartialAggregate(of) => {
            reuse.has_fixed_keys && reuse.fixed_calls.len() == of.calls.len()
        }
        Operator::Send(_) => reuse.has_fixed_keys,
        _ => false,
    }
}

fn are_fixed(values: &[Expr], fixed: &Marked) -> bool {
    !values.iter().any(Expr::depends_on_version) && columns_of(values).iter().all(|column| fixed.contains(column))
}

fn is_fixed_key(key: &[Expr], fixed: &Marked) -> bool {
    are_fixed(key, fixed) && !columns_of(key).is_empty()
}

/// Numbered groups each have a state from the start, whether or not a row reaches them.
fn has_small_states(aggregation: &Aggregation) -> bool {
    aggregation.calls.iter().all(|call| !call.distinct && call.function.has_small_state(&call.signature()))
}
