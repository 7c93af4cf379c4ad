//! What is added up for each range bucket, and then over the range buckets before it; and the running aggregates that
//! go on from that.

use arrow::datatypes::DataType;
use baton_functions::{
    Decomposition::{self, *},
    unrounded_sum_type,
};
use baton_plan::{
    AggregateCall, AggregateFunction, Expr, NodeId, Relation, SortKey, WindowCall, WindowFunction, fields_of,
};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use crate::rewrite::builder::{Builder, aggregate, binary, count, either, is_null, ordered, over_rows};

/// An aggregate of each range bucket, and the one that combines those of the range buckets before.
pub(super) struct Measure {
    name: &'static str,
    pub of_range_bucket: AggregateCall,
    combined_by: AggregateFunction,
    combined_type: DataType,
}

impl Measure {
    /// One whose whole numbers are added.
    pub fn counting(name: &'static str, of_range_bucket: AggregateCall) -> Self {
        Self { name, of_range_bucket, combined_by: AggregateFunction::SUM, combined_type: DataType::Int64 }
    }

    /// The aggregate that combines those of some range buckets, which are in this column.
    pub fn combined(&self, column: usize) -> AggregateCall {
        aggregate(self.combined_by, Expr::column(column, self.of_range_bucket.data_type.clone()), &self.combined_type)
    }
}

/// The columns of a table that [`measure_range_buckets`] made.
pub(super) struct Measured {
    /// The first measure of the range bucket, and of its whole partition.
    pub own: Expr,
    pub total: Expr,
    /// Each measure of the range buckets before. A sum of none is zero.
    pub earlier: Vec<Expr>,
}

impl Measured {
    /// From the table's columns, which begin with so many keys.
    pub fn of(columns: &[Expr], keys: usize) -> Self {
        Self { own: columns[keys].clone(), total: columns[keys + 1].clone(), earlier: columns[keys + 2..].to_vec() }
    }
}

/// A table with a row for each range bucket. `keys` are the columns of `rows` with the partition and the range bucket.
pub(super) fn measure_range_buckets(
    builder: &mut Builder,
    rows: NodeId,
    keys: &[Expr],
    order: &SortKey,
    measures: &[Measure],
) -> NodeId {
    let of_range_buckets =
        measures.iter().map(|measure| (format!("range_bucket_{}", measure.name), measure.of_range_bucket.clone()));
    let mut table = builder.aggregate(rows, keys, of_range_buckets.collect());
    let mut partition_by = builder.graph.columns(table);
    partition_by.truncate(keys.len());
    let order_by = vec![SortKey { value: partition_by.pop().expect("there is a range bucket"), ..*order }];
    let combined = |at: usize| measures[at].combined(keys.len() + at);
    let mut calls = vec![(format!("partition_{}", measures[0].name), over_rows(combined(0), None, None))];
    for (at, measure) in measures.iter().enumerate() {
        calls.push((format!("earlier_{}", measure.name), over_rows(combined(at), None, Some(-1))));
    }
    let shape = ordered(partition_by, order_by);
    let mut combined = builder.window(&mut table, shape, calls);
    for (earlier, measure) in combined[1..].iter_mut().zip(measures) {
        if measure.combined_by == AggregateFunction::SUM && earlier.data_type.is_numeric() {
            let zero = ScalarValue::new_zero(&earlier.data_type).expect("it is a number");
            *earlier = either(is_null(earlier), Expr::literal(zero), earlier.clone());
        }
    }
    let mut fields = fields_of(&builder.graph.nodes[table].schema);
    fields.drain(keys.len() + 1..keys.len() + measures.len());
    let exprs = [&builder.graph.columns(table)[..=keys.len()], &combined].concat();
    builder.add(Relation::Project(table, exprs), fields)
}

/// Whether the aggregate of some rows and that of the others give exactly that of all.
pub(super) fn can_go_on(call: &AggregateCall) -> bool {
    match (call.function.decomposition(), &call.arguments[..]) {
        _ if call.distinct => false,
        (Some(Count), _) => true,
        (Some(Sum | Mean), [terms]) => wide_type(&terms.data_type).is_some(),
        (Some(Least | Greatest), [values]) => values.groups_exactly(),
        _ => false,
    }
}

fn decomposition(call: &AggregateCall) -> Decomposition {
    call.function.decomposition().expect("it can go on")
}

/// A type in which no range bucket's sum is rounded or overflows. It might in the call's own, though no running sum
/// does.
fn wide_type(terms: &DataType) -> Option<DataType> {
    match *terms {
        DataType::Decimal128(_, scale @ 0..) => Some(DataType::Decimal256(76, scale)),
        _ if terms.is_floating() => Some(unrounded_sum_type()),
        _ => terms.is_integer().then_some(DataType::Decimal128(38, 0)),
    }
}

/// What `call` needs to know of the earlier range buckets.
pub(super) fn measures(call: &AggregateCall) -> Vec<Measure> {
    let counted = Measure::counting("count", AggregateCall { arguments: call.arguments.clone(), ..count() });
    match decomposition(call) {
        Count => vec![counted],
        Sum | Mean => {
            let terms = &call.arguments[0];
            let wide = wide_type(&terms.data_type).expect("it can go on");
            // The sum of the earlier range buckets is some row's result, so if that overflows the run fails anyway.
            let combined_type = if decomposition(call) == Sum && !terms.data_type.is_floating() {
                call.data_type.clone()
            } else {
                wide.clone()
            };
            vec![
                Measure {
                    name: "sum",
                    of_range_bucket: aggregate(AggregateFunction::SUM, terms.clone(), &wide),
                    combined_by: AggregateFunction::SUM,
                    combined_type,
                },
                counted,
            ]
        }
        Least | Greatest => {
            vec![Measure {
                name: "best",
                of_range_bucket: call.clone(),
                combined_by: call.function,
                combined_type: call.data_type.clone(),
            }]
        }
    }
}

/// The call within a range bucket. `earlier` begins with its [`measures`] of the range buckets before.
pub(super) fn within_range_bucket(written: &WindowCall, call: &AggregateCall, earlier: &[Expr]) -> WindowCall {
    let function = match decomposition(call) {
        Sum | Mean => {
            WindowFunction::Continued { call: call.clone(), sum: earlier[0].clone(), count: earlier[1].clone() }
        }
        _ => written.function.clone(),
    };
    WindowCall { function, ..written.clone() }
}

/// The result, from that of [`within_range_bucket`].
pub(super) fn result(call: &AggregateCall, within: &Expr, earlier: &[Expr]) -> Expr {
    let better = |beats| {
        let is_earlier = binary(Operator::Or, &is_null(within), &binary(beats, &earlier[0], within));
        either(is_earlier, earlier[0].clone(), within.clone())
    };
    match decomposition(call) {
        Sum | Mean => within.clone(),
        Count => binary(Operator::Plus, &earlier[0], within),
        Least => better(Operator::Lt),
        Greatest => better(Operator::Gt),
    }
}
