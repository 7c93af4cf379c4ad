//! Which stages of the loop may run a row of their prepared table on any worker.
//!
//! A scattered row may be anywhere, with one exception: a join with a scattered table, such as one of answers, counts on
//! both sides having come from the same rows of one worker. That holds as long as one stage has given both.

use std::collections::BTreeSet;

use baton_plan::{Placement, Plan, Route, Scope, Source, StageId, Target};

pub(super) fn untied_stages(plan: &Plan) -> Vec<StageId> {
    let in_loop = || (0..plan.stages.len()).filter(|&id| plan.stages[id].scope == Scope::EachVersion);
    let mut tied = BTreeSet::new();
    for id in in_loop() {
        let asks = plan.edges.iter().any(|edge| edge.from == id && matches!(edge.route, Route::Ask(_)));
        let mut near = plan.stages[id].lookups();
        near.retain(|&table| plan.tables[table].placement == Placement::Scattered);
        let mut unvisited = Vec::from_iter((asks || !near.is_empty()).then_some(Target::Stage(id)));
        let is_answered = |&table: &usize| {
            let mut edges = plan.edges.iter().filter(|edge| edge.to == Target::Table(table)).peekable();
            edges.peek().is_some() && edges.all(|edge| edge.route == Route::Answer)
        };
        unvisited.extend(near.into_iter().filter(|table| !is_answered(table)).map(Target::Table));
        tied.extend(origins(plan, unvisited));
    }
    let is_untied = |&id: &StageId| {
        let stage = &plan.stages[id];
        let Source::Table(table) = stage.source else { return false };
        (stage.placement, plan.tables[table].placement) == (Placement::Scattered, Placement::Scattered)
            && plan.tables[table].scope == Scope::Once
            && stage.lookups().iter().all(|&table| plan.tables[table].placement == Placement::Replicated)
            && (tied.len() == 1 || !tied.contains(&Target::Stage(id)))
    };
    in_loop().filter(is_untied).collect()
}

/// Where the rows of these have begun their way on their worker, in the same version.
fn origins(plan: &Plan, mut unvisited: Vec<Target>) -> BTreeSet<Target> {
    let (mut visited, mut origins) = (BTreeSet::new(), BTreeSet::new());
    while let Some(target) = unvisited.pop() {
        if !visited.insert(target) {
            continue;
        }
        let filled = match target {
            Target::Stage(id) if let Source::Table(table) = plan.stages[id].source => Target::Table(table),
            _ => target,
        };
        let edges = Vec::from_iter(plan.edges.iter().filter(|edge| edge.to == filled));
        let is_local = |edge: &&&baton_plan::Edge| {
            edge.route == Route::Local && plan.stages[edge.from].scope == Scope::EachVersion
        };
        let before = Vec::from_iter(edges.iter().filter(is_local).map(|edge| Target::Stage(edge.from)));
        if before.is_empty() || before.len() < edges.len() {
            origins.insert(target);
        }
        unvisited.extend(before);
    }
    origins
}
