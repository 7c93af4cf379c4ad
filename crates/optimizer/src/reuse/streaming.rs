//! Finds the aggregates and windows that can finish their groups while the lane still reads its shard.
//!
//! A prepared shard is sorted by the key that the loop uses. An operator that groups by the first column of that key
//! holds only the groups of one batch at a time, and these stay in the processor's cache.

use baton_plan::{Operator, Pipe, Plan};

use super::{Marked, joined, passed_on};

/// Sets [`baton_plan::Reuse::is_streaming`].
pub(crate) fn stream_sorted_groups(plan: &mut Plan) {
    for stage in 0..plan.stages.len() {
        if let Some(column) = plan.sorted_column(stage) {
            let width = plan.source_schema(stage).fields().len();
            mark(&mut plan.stages[stage].pipes, &Marked::from([column]), width);
        }
    }
}

/// `sorted` are the input's columns that have the value of the source's sorted column, and `width` counts all.
fn mark(pipes: &mut [Pipe], sorted: &Marked, width: usize) {
    for pipe in pipes {
        let sorted = match &pipe.operator {
            Operator::Filter(_) | Operator::UnlessLast => sorted.clone(),
            Operator::Project(values) => passed_on(values, sorted),
            Operator::Join(_, join) => joined(join, sorted, width),
            Operator::Aggregate(aggregation) => passed_on(&aggregation.keys, sorted),
            Operator::Window(window) if !passed_on(&window.partition_by, sorted).is_empty() => sorted.clone(),
            _ => Marked::new(),
        };
        if !sorted.is_empty() {
            pipe.reuse.is_streaming = matches!(pipe.operator, Operator::Aggregate(_) | Operator::Window(_));
            mark(&mut pipe.readers, &sorted, pipe.schema.fields().len());
        }
    }
}
