//! Finds the aggregates and windows that can finish their groups while the lane still reads its shard.
//!
//! A prepared shard is sorted by the key that the loop uses. An operator that groups by the first column of that key
//! holds only the groups of one batch at a time, and these stay in the processor's cache.

use baton_plan::{Expr, JoinKind, Operator, Pipe, Plan};

use super::{Marked, joined, passed_on};

/// Sets [`baton_plan::Reuse::is_streaming`].
pub(crate) fn stream_sorted_groups(plan: &mut Plan) {
    for stage in 0..plan.stages.len() {
        if let Some(column) = plan.sorted_column(stage) {
            let width = plan.source_schema(stage).fields().len();
            mark(&mut plan.stages[stage].pipes, &Marked::from([column]), width, false);
        }
    }
}

/// `sorted` are the input's columns that have the value of the source's sorted column, and `width` counts all.
fn mark(pipes: &mut [Pipe], sorted: &Marked, width: usize, may_have_layers: bool) {
    for pipe in pipes {
        let sorted = match &pipe.operator {
            Operator::Filter(_) | Operator::UnlessLast => sorted.clone(),
            Operator::Project(values) => passed_on(values, sorted),
            Operator::Join(_, join) => {
                if matches!(join.kind, JoinKind::Inner | JoinKind::Left) && join.condition.is_none() {
                    let mut key =
                        row_key(&pipe.readers, &Vec::from_iter((0..width).map(Some)), sorted).unwrap_or_default();
                    key.sort_by_key(|column| !sorted.contains(column));
                    pipe.reuse.row_key = key;
                }
                joined(join, sorted, width)
            }
            Operator::PartialTopK { keys, share: None, .. }
                if may_have_layers && !passed_on(keys, sorted).is_empty() =>
            {
                sorted.clone()
            }
            Operator::Aggregate(aggregation) => passed_on(&aggregation.keys, sorted),
            Operator::Window(window) if !passed_on(&window.partition_by, sorted).is_empty() => sorted.clone(),
            _ => Marked::new(),
        };
        if !sorted.is_empty() {
            pipe.reuse.is_streaming =
                matches!(pipe.operator, Operator::Aggregate(_) | Operator::Window(_) | Operator::PartialTopK { .. });
            mark(
                &mut pipe.readers,
                &sorted,
                pipe.schema.fields().len(),
                may_have_layers || !pipe.reuse.row_key.is_empty(),
            );
        }
    }
}

/// See [`baton_plan::Reuse::row_key`]. `origins` has the column of the join's left side behind each column of `pipes`' input.
fn row_key(pipes: &[Pipe], origins: &[Option<usize>], sorted: &Marked) -> Option<Vec<usize>> {
    let origin = |value: &Expr| *origins.get(value.as_column()?)?;
    let key = |values: &[Expr]| {
        values
            .iter()
            .map(origin)
            .collect::<Option<Vec<_>>>()
            .filter(|key| key.iter().any(|column| sorted.contains(column)))
    };
    pipes.iter().find_map(|pipe| match &pipe.operator {
        Operator::Aggregate(aggregation) if !aggregation.calls.is_empty() => key(&aggregation.keys),
        Operator::Window(window) if window.suits_layers() => key(&window.partition_by),
        Operator::Join(..) | Operator::PartialTopK { share: None, .. } | Operator::UnlessLast => {
            row_key(&pipe.readers, origins, sorted)
        }
        Operator::Project(values) => row_key(&pipe.readers, &Vec::from_iter(values.iter().map(origin)), sorted),
        _ => None,
    })
}
