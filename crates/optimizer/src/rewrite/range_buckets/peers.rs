//! Counts instead of sorting, where the order has few different values, as days and the scores of rules have.
//!
//! Each group of peers is then a range bucket by itself. If no call tells peers apart, the window can be taken over a
//! table with one row for each group. The rows stay where they are, and look their results up.

use arrow::datatypes::DataType::{Float64, Int64};
use baton_functions::Decomposition;
use baton_plan::{
    AggregateCall, AggregateFunction, Expr, NodeId, Relation, SortKey, Window, WindowCall, WindowFunction,
};
use datafusion_common::ScalarValue;
use datafusion_expr::{
    Operator::{Divide, Minus, Plus},
    WindowFrameBound,
};

use super::{places, running};
use crate::rewrite::builder::{
    Builder, aggregate, binary, cast, count, either, integer, is_null, numbering, ordered, over_rows,
};

/// Whether the call's result follows from aggregates of the groups.
pub(super) fn can_count(call: &WindowCall) -> bool {
    use WindowFunction::*;
    match &call.function {
        Rank | DenseRank | PercentRank | CumeDist => true,
        Aggregate(aggregate) if !call.tells_peers_apart() && aggregate.data_type == call.data_type => {
            let terms = aggregate.arguments.first().map_or(&Int64, |terms| &terms.data_type);
            running::can_go_on(aggregate)
                && match aggregate.function.decomposition() {
                    _ if adds_floats(aggregate) => {
                        call.frame.start_bound.is_unbounded() && call.frame.end_bound == WindowFrameBound::CurrentRow
                    }
                    Some(Decomposition::Sum) => !terms.is_floating(),
                    Some(Decomposition::Mean) => terms.is_integer() && call.data_type == Float64,
                    _ => true,
                }
        }
        _ => false,
    }
}

fn adds_floats(call: &AggregateCall) -> bool {
    matches!(call.function.decomposition(), Some(Decomposition::Sum | Decomposition::Mean))
        && call.arguments[0].data_type == Float64
}

/// Gives the node that has the window's rows. `needed` are the positions of the calls that any reader needs.
pub(super) fn count_peers(mut builder: Builder, mut rows: NodeId, window: &Window, needed: &[usize]) -> NodeId {
    let (width, mut outputs) = (builder.graph.width(rows), super::outputs(&builder, rows, window));
    let keys = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value));
    let keys = builder.as_columns(&mut rows, keys.map(|key| ("key", key.clone())).collect());

    let mut table = Table { keys: keys.len(), of_groups: vec![count()], calls: Vec::new() };
    let results: Vec<_> = needed.iter().map(|&at| table.plan(&window.calls[at])).collect();
    let of_groups = table.of_groups.into_iter().map(|call| ("of_peers".into(), call)).collect();
    let mut groups = builder.aggregate(rows, &keys, of_groups);
    let columns = builder.graph.columns(groups);
    let (partition_by, order) = columns.split_at(window.partition_by.len());
    let order_by =
        window.order_by.iter().zip(order).map(|(key, value)| SortKey { value: value.clone(), ..*key }).collect();
    let shape = ordered(partition_by.to_vec(), order_by);
    let totals =
        builder.window(&mut groups, shape, table.calls.into_iter().map(|call| ("total".into(), call)).collect());

    let result = |(&at, parts): (&usize, Vec<usize>)| {
        let parts: Vec<&Expr> = parts.into_iter().map(|part| &totals[part]).collect();
        let name = builder.owner.schema.field(width + at).name().clone();
        let value = match &window.calls[at].function {
            WindowFunction::Aggregate(call) if adds_floats(call) => {
                let each_group = ordered(columns[..keys.len()].to_vec(), Vec::new());
                builder.window(&mut groups, each_group, vec![(name.clone(), rounded(call, &parts))]).remove(0)
            }
            _ => result(&window.calls[at], &columns[keys.len()], &parts),
        };
        (name, value)
    };
    let results = needed.iter().zip(results).map(result).collect();
    builder.append(&mut groups, results);
    let joined = builder.join(&mut rows, &keys, groups);
    for (at, result) in needed.iter().zip(&joined[joined.len() - needed.len()..]) {
        outputs[width + at] = result.clone();
    }
    builder.finish(Relation::Project(rows, outputs))
}

/// What the table of groups is to have, after so many keys.
struct Table {
    keys: usize,
    /// The aggregates of each group. The first counts its rows.
    of_groups: Vec<AggregateCall>,
    /// The window over the groups.
    calls: Vec<WindowCall>,
}

impl Table {
    /// Adds what `written` needs, and gives the positions of the calls from which its [`result`] follows.
    fn plan(&mut self, written: &WindowCall) -> Vec<usize> {
        let rows = aggregate(AggregateFunction::SUM, Expr::column(self.keys, Int64), &Int64);
        let calls = match &written.function {
            WindowFunction::DenseRank => vec![numbering(WindowFunction::DenseRank)],
            WindowFunction::Aggregate(call) => {
                let over_frame = |measure: running::Measure| {
                    let combined = measure.combined(self.keys + self.of_groups.len());
                    self.of_groups.push(measure.of_range_bucket);
                    let (data_type, frame) = (combined.data_type.clone(), written.frame.clone());
                    WindowCall { function: WindowFunction::Aggregate(combined), frame, data_type }
                };
                running::measures(call).into_iter().map(over_frame).collect()
            }
            _ => vec![numbering(WindowFunction::Aggregate(rows.clone())), over_rows(rows, None, None)],
        };
        let first = self.calls.len();
        self.calls.extend(calls);
        (first..self.calls.len()).collect()
    }
}

/// The result for a group of so many `peers`, from the `parts` that were planned for it.
fn result(written: &WindowCall, peers: &Expr, parts: &[&Expr]) -> Expr {
    let first = parts[0].clone();
    match &written.function {
        WindowFunction::DenseRank => cast(first, &written.data_type),
        WindowFunction::Aggregate(call) => match call.function.decomposition() {
            Some(Decomposition::Count) => either(is_null(&first), integer(0), first),
            Some(Decomposition::Mean) => binary(Divide, &cast(first, &Float64), &cast(parts[1].clone(), &Float64)),
            _ => first,
        },
        WindowFunction::CumeDist => places::result(written, first, parts[1]),
        _ => places::result(written, binary(Plus, &binary(Minus, &first, peers), &integer(1)), parts[1]),
    }
}

/// A sum or a mean of floats, from its exact sum and its count: it goes on from those, with no further term.
fn rounded(call: &AggregateCall, parts: &[&Expr]) -> WindowCall {
    let call = AggregateCall { arguments: vec![Expr::literal(ScalarValue::Float64(None))], ..call.clone() };
    let function = WindowFunction::Continued { call: call.clone(), sum: parts[0].clone(), count: parts[1].clone() };
    WindowCall { function, ..over_rows(call, None, None) }
}
