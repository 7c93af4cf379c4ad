//! Puts the nodes of one bucketed window together.

use arrow::datatypes::DataType;
use baton_plan::{AggregateFunction, NodeId, Relation, Window, WindowFunction};
use datafusion_expr::Operator::Plus;

use super::{
    Bucketing, Way,
    neighbours::{self, Bucketed},
    places,
    running::{self, Measure, Measured, measure_range_buckets},
};
use crate::rewrite::builder::{Builder, aggregate, binary, numbering};

/// Gives the node that has the window's rows.
pub(super) fn split(mut builder: Builder, mut rows: NodeId, window: &Window, bucketing: &Bucketing) -> NodeId {
    let (ways, first) = (&bucketing.ways, &window.order_by[0]);
    let (schema, width) = (builder.owner.schema.clone(), builder.graph.width(rows));
    let mut outputs = super::outputs(&builder, rows, window);
    let partition = window.partition_by.iter().map(|key| ("key", key.clone()));
    let keys = builder
        .as_columns(&mut rows, partition.chain([("range_bucket", first.value.range_bucket(bucketing.bits))]).collect());

    let (measures, firsts) = measures(bucketing);
    let is_measured = ways.iter().any(|(_, way)| matches!(way, Way::Place | Way::Size | Way::Running(_)));
    let table = is_measured.then(|| measure_range_buckets(&mut builder, rows, &keys, first, &measures));
    let look_up =
        |builder: &mut Builder, rows: &mut NodeId, table| Measured::of(&builder.join(rows, &keys, table), keys.len());
    // The rows meet their range bucket's measures after the sort if they can, when those of a range bucket are
    // together.
    let (mut measured, settled) = match (table, &bucketing.settling) {
        (Some(table), Some(settling)) => {
            let (measured, settled) = settling.part(&mut builder, &mut rows, &keys, table, outputs.clone());
            (Some(measured), Some(settled))
        }
        (Some(table), None) if measures.len() > 1 => (Some(look_up(&mut builder, &mut rows, table)), None),
        _ => (None, None),
    };

    let earlier =
        |measured: &Option<Measured>, first: usize| measured.as_ref().expect("it is joined").earlier[first..].to_vec();
    let within = |((at, way), &first): (&(usize, Way), &usize)| {
        let written = &window.calls[*at];
        let call = match way {
            Way::Place => places::within_range_bucket(written),
            Way::Size => numbering(WindowFunction::Rank),
            Way::Dense => numbering(WindowFunction::DenseRank),
            Way::Running(call) => running::within_range_bucket(written, call, &earlier(&measured, first)),
            Way::Near(reach) => reach.within_range_bucket(written),
        };
        (schema.field(width + at).name().clone(), call)
    };
    let near = Vec::from_iter(
        ways.iter().filter_map(|(at, way)| if let Way::Near(reach) = way { Some((*at, *reach)) } else { None }),
    );
    let distances = neighbours::distances().into_iter().filter(|_| !near.is_empty());
    let calls = ways.iter().zip(&firsts).map(within).chain(distances).collect();
    let within = builder.window(&mut rows, Window { partition_by: keys.clone(), ..window.clone() }, calls);

    let dense = ways.iter().position(|(_, way)| matches!(way, Way::Dense)).map(|at| {
        let groups =
            Measure::counting("ranks", aggregate(AggregateFunction::MAX, within[at].clone(), &DataType::Int64));
        let table = measure_range_buckets(&mut builder, rows, &keys, first, &[groups]);
        look_up(&mut builder, &mut rows, table)
    });
    measured = measured.or_else(|| table.map(|table| look_up(&mut builder, &mut rows, table)));
    for (((at, way), &first), within) in ways.iter().zip(&firsts).zip(&within) {
        outputs[width + at] = match way {
            Way::Place => {
                let Measured { total, earlier, .. } = measured.as_ref().expect("it is joined");
                places::result(&window.calls[*at], binary(Plus, &earlier[0], within), total)
            }
            Way::Size => measured.as_ref().expect("it is joined").total.clone(),
            Way::Dense => binary(Plus, &earlier(&dense, 0)[0], within),
            Way::Running(call) => running::result(call, within, &earlier(&measured, first)),
            Way::Near(_) => within.clone(),
        };
    }
    if !near.is_empty() {
        let bucketed = Bucketed { rows, keys: &keys, distances: &within[ways.len()..], outputs };
        return neighbours::mend_ends(&mut builder, bucketed, window, &near);
    }
    let sorted = builder.finish(Relation::Project(rows, outputs));
    settled.map_or(sorted, |settled| builder.finish(Relation::Union(vec![settled, sorted])))
}

/// What the calls need to know of the earlier range buckets, beginning with their rows; and where each call's own part
/// begins.
fn measures(Bucketing { ways, count, .. }: &Bucketing) -> (Vec<Measure>, Vec<usize>) {
    let (mut measures, mut firsts) = (vec![Measure::counting("rows", count.clone())], Vec::new());
    for (_, way) in ways {
        firsts.push(measures.len());
        if let Way::Running(call) = way {
            measures.extend(running::measures(call));
        }
    }
    (measures, firsts)
}
