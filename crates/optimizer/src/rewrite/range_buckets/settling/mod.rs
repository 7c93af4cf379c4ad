//! Sorts only the range buckets in which the order matters.
//!
//! Few readers need a row's very place. They ask for its decile, or whether it is above the 99th percentile. Once the
//! range buckets are counted, the first and the last place of each are known. If no reader can tell those two apart,
//! the range bucket is **settled**: its rows stay where they are, and all get the result of the first place. If a
//! filter would drop them all, they are dropped at once. Only the other, **open** range buckets are sent and sorted.

mod quantiles;
mod readers;
mod trace;

use arrow::datatypes::DataType;
use baton_plan::{AggregateFunction, Expr, NodeId, Relation, Window, WindowFunction, fields_of};
use datafusion_expr::Operator::{Gt, IsNotDistinctFrom, Plus};

use self::{
    readers::{Concern, Walk},
    trace::{Threshold, Trace},
};
use super::{places, running::Measured};
use crate::{
    analysis::Facts,
    rewrite::builder::{Builder, aggregate, binary, either, integer, not},
};

/// About so many of the rows are in open range buckets.
const OPEN_SHARE: f64 = 0.1;
/// With more tiles than this, most range buckets have the end of one.
const MOST_TILES: u64 = 1000;

/// Its expressions are over the table of range buckets, followed by the least and the greatest value of each threshold.
pub(super) struct Settling {
    concern: Concern,
    thresholds: Vec<Threshold>,
    /// The window's columns that are needed, each with its value at the range bucket's first place.
    results: Vec<(usize, Expr)>,
}

impl Settling {
    /// For a window whose needed calls all follow from a row's place, unless every range bucket would be open.
    pub fn of(facts: &Facts, node: NodeId, window: &Window) -> Option<Self> {
        // A settled row never meets these, and whether a run fails must not depend on that.
        if window.order_by[1..].iter().any(|key| key.value.can_fail()) {
            return None;
        }
        let keys = window.partition_by.len() + 1;
        let columns = Vec::from_iter((0..keys + 3).map(|at| Expr::column(at, DataType::Int64)));
        let Measured { own, total, earlier } = Measured::of(&columns, keys);
        let width = facts.graph().width(node) - window.calls.len();
        let (mut results, mut traces) = (Vec::new(), trace::Traces::new());
        for &column in facts.needs.outputs[node].range(width..) {
            let call = &window.calls[column - width];
            if window.total(call).is_some() {
                results.push((column, total.clone()));
                traces.insert(column, Trace::known(total.clone()));
                continue;
            }
            // A count of values leaves out the range bucket of the NULLs.
            let first = match call.function {
                WindowFunction::Aggregate(_) => either(binary(Gt, &own, &integer(0)), integer(1), integer(0)),
                _ => integer(1),
            };
            let [low, high] =
                [&first, &own].map(|place| places::result(call, binary(Plus, &earlier[0], place), &total));
            results.push((column, low.clone()));
            traces.insert(
                column,
                Trace::between(low, high, matches!(call.function, WindowFunction::Ntile(..=MOST_TILES))),
            );
        }
        let mut walk = Walk::new(facts, node, Measured::of(&columns, keys), columns.len());
        let concern = walk.concern(node, &traces);
        (!concern.is_always_open()).then(|| Self { concern, thresholds: walk.into_thresholds(), results })
    }

    /// Moves `rows` on to those of the open range buckets, and gives the measures that they then have. Also gives the
    /// node with the window's columns for the settled rows: `outputs`, but for the results.
    pub fn part(
        &self,
        builder: &mut Builder,
        rows: &mut NodeId,
        keys: &[Expr],
        mut range_buckets: NodeId,
        mut outputs: Vec<Expr>,
    ) -> (Measured, NodeId) {
        for Threshold { state, value } in &self.thresholds {
            let state = builder.add(Relation::State(*state), fields_of(&builder.graph.state[*state].schema));
            let extreme =
                |(name, function): (&str, _)| (name.into(), aggregate(function, value.clone(), &value.data_type));
            let range = builder.aggregate(
                state,
                &[],
                [("least", AggregateFunction::MIN), ("greatest", AggregateFunction::MAX)].map(extreme).into(),
            );
            builder.join(&mut range_buckets, &[], range);
        }
        if !self.concern.is_always_wanted() {
            range_buckets = builder.filter(range_buckets, self.concern.is_wanted.clone());
        }
        let is_open = binary(IsNotDistinctFrom, &self.concern.is_open, &Expr::literal(true.into()));
        let results =
            self.results.iter().map(|(at, value)| (builder.owner.schema.field(*at).name().clone(), value.clone()));
        let added = results.chain([("is_open".into(), is_open)]).collect();
        builder.append(&mut range_buckets, added);

        let mut joined = builder.join(rows, keys, range_buckets);
        let is_open = joined.pop().expect("it was just added");
        for (result, (at, _)) in joined.split_off(joined.len() - self.results.len()).into_iter().zip(&self.results) {
            outputs[*at] = result;
        }
        let settled = builder.filter(*rows, not(&is_open).with_share(1.0 - OPEN_SHARE));
        *rows = builder.filter(*rows, is_open.with_share(OPEN_SHARE));
        (Measured::of(&joined, keys.len()), builder.finish(Relation::Project(settled, outputs)))
    }
}
