//! Spreads the ranking of a large partition over all shards.
//!
//! A window sorts each partition in one lane, so a hot key, or no `PARTITION BY` at all, leaves the others idle. Here a
//! partition is cut into **bands** of its first `ORDER BY` value, and each band is ranked by itself. A row's place is then
//! its place in its band, and the number of rows in the bands before. Peers are never parted.

use arrow::datatypes::DataType::{self, Float64, Int64};
use datafusion_common::ScalarValue;
use datafusion_expr::{Operator, WindowFrame, WindowFrameBound as Bound, WindowFrameUnits};

use super::{Scoped, rebuild};
use crate::{
    AggregateCall, AggregateFunction, Aggregation, Expr, ExprKind, Graph, Join, JoinKind, Node, NodeId, Relation,
    Scope, SortKey, Strategy, Window, WindowCall, WindowFunction,
    analysis::Facts,
    graph_tools::{fields_of, schema_of},
};

/// With fewer rows in all, or in the average partition, the counting costs more than it can save.
const LEAST_ROWS: f64 = 200_000.0;
const LEAST_PARTITION_ROWS: f64 = 16_000.0;

/// Ranks in bands wherever that is likely to pay; or, to test it, wherever it can be done.
pub(crate) fn rank_in_bands(facts: Facts, strategy: Strategy) -> Facts {
    let is_forced =
        matches!(strategy, Strategy::Shuffle) || matches!(strategy, Strategy::Random(seed) if seed % 2 == 1);
    let bits: Vec<Option<i32>> =
        (0..facts.graph().nodes.len()).map(|node| band_bits(&facts, node, is_forced)).collect();
    if bits.iter().all(Option::is_none) {
        return facts;
    }
    let (mut scopes, mut names) = (Vec::new(), Vec::new());
    let graph = rebuild(facts.scoped.graph, |graph, old, node| {
        let new = match (&node.relation, bits[old]) {
            (Relation::Window(input, window), Some(bits)) => rank(graph, &node, *input, window, bits),
            _ => graph.add(node),
        };
        scopes.resize(graph.nodes.len(), facts.scoped.scopes[old]);
        names.extend((names.len()..graph.nodes.len()).map(|added| (facts.names[old].0, new - added)));
        new
    });
    assert_eq!(scopes.len(), graph.nodes.len(), "every node is still read");
    Facts { names, ..Facts::of(Scoped { graph, scopes }) }
}

/// How fine a node's bands should be, if it should have any.
fn band_bits(facts: &Facts, node: NodeId, is_forced: bool) -> Option<i32> {
    use WindowFunction::*;
    let Relation::Window(input, window) = &facts.graph().nodes[node].relation else { return None };
    let first = &window.order_by.first()?.value.data_type;
    let is_possible = (first.is_integer() || first.is_floating())
        && window
            .calls
            .iter()
            .all(|call| matches!(call.function, RowNumber | Rank | PercentRank | CumeDist | Ntile(_)))
        && facts.scoped.scopes[node] != Scope::Until;
    let estimate = &facts.estimates[*input];
    let partition_rows = estimate.rows / estimate.groups(&window.partition_by);
    // Of a ranking that is cut short, few rows are sent at all.
    let pays = estimate.rows >= LEAST_ROWS && partition_rows >= LEAST_PARTITION_ROWS && facts.limits[node].is_none();
    (is_possible && (pays || is_forced)).then(|| (partition_rows.log2() as i32 - 14).clamp(2, 10))
}

fn rank(graph: &mut Graph, node: &Node, input: NodeId, window: &Window, bits: i32) -> NodeId {
    let mut add = |relation, fields: &[(String, DataType)]| {
        graph.add(Node { relation, schema: schema_of(fields.to_vec()), ..node.clone() })
    };
    let columns = |fields: &[(String, DataType)]| -> Vec<Expr> {
        fields.iter().enumerate().map(|(at, field)| Expr::column(at, field.1.clone())).collect()
    };
    let counts = |names: &[&str]| Vec::from_iter(names.iter().map(|&name| (name.to_owned(), Int64)));
    let mut own = fields_of(&node.schema);
    let results = own.split_off(own.len() - window.calls.len());

    // The rows, each followed by its partition and its band.
    let first = &window.order_by[0];
    let keys = [&window.partition_by[..], &[cast(first.value.clone(), &Float64).band(bits)]].concat();
    let name = |key: &Expr| key.as_column().map_or(if key.bands().is_some() { "band" } else { "key" }, |at| &own[at].0);
    let key_fields: Vec<_> = keys.iter().map(|key| (name(key).to_owned(), key.data_type.clone())).collect();
    let keyed_fields = [&own[..], &key_fields].concat();
    let keyed = add(Relation::Project(input, [columns(&own), keys].concat()), &keyed_fields);
    let keys = columns(&keyed_fields).split_off(own.len());

    // For each band: its rows, those up to its end, and those of its partition.
    let mut band_fields = [key_fields.clone(), counts(&["band_rows"])].concat();
    let sizes = add(Relation::Aggregate(keyed, Aggregation { keys: keys.clone(), calls: vec![count()] }), &band_fields);
    let sums = running_sums(columns(&band_fields), first);
    band_fields.extend(counts(&["rows_so_far", "partition_rows"]));
    let bands = add(Relation::Window(sizes, sums), &band_fields);

    let calls = window.calls.iter().map(within_band).collect();
    let ranked_fields =
        Vec::from_iter(keyed_fields.into_iter().chain(results.iter().map(|field| (field.0.clone(), Int64))));
    let ranked =
        add(Relation::Window(keyed, Window { partition_by: keys.clone(), calls, ..window.clone() }), &ranked_fields);

    let keys = keys.into_iter().zip(columns(&key_fields)).collect();
    let join = Join { kind: JoinKind::Inner, keys, nulls_match: true, condition: None };
    let joined_fields = [&ranked_fields[..], &band_fields].concat();
    let joined = add(Relation::Join(ranked, bands, join), &joined_fields);

    let [band_rows, so_far, total] = [3, 2, 1].map(|back| Expr::column(joined_fields.len() - back, Int64));
    let before = binary(Operator::Minus, &so_far, &band_rows);
    let result = |(at, call): (usize, &WindowCall)| {
        let place = binary(Operator::Plus, &before, &Expr::column(own.len() + key_fields.len() + at, Int64));
        cast(from_place(&call.function, place, &total), &call.data_type)
    };
    let exprs = columns(&own).into_iter().chain(window.calls.iter().enumerate().map(result)).collect();
    add(Relation::Project(joined, exprs), &fields_of(&node.schema))
}

/// Over the columns of a partition, a band and its size.
fn running_sums(mut columns: Vec<Expr>, order: &SortKey) -> Window {
    let (size, band) = (columns.pop(), columns.pop().expect("there is a band"));
    let sum = |end| WindowCall {
        function: WindowFunction::Aggregate(AggregateCall {
            function: AggregateFunction::Sum,
            argument: size.clone(),
            ..count()
        }),
        frame: frame_until(end),
        data_type: Int64,
    };
    let calls = vec![sum(Bound::CurrentRow), sum(Bound::Following(ScalarValue::UInt64(None)))];
    Window {
        partition_by: columns,
        order_by: vec![SortKey { value: band, ..*order }],
        tie_breakers: Vec::new(),
        pruned: None,
        calls,
    }
}

/// The call that gives the place from which `call` is worked out.
fn within_band(call: &WindowCall) -> WindowCall {
    let function = match call.function {
        WindowFunction::Rank | WindowFunction::PercentRank => WindowFunction::Rank,
        WindowFunction::CumeDist => WindowFunction::Aggregate(count()),
        _ => WindowFunction::RowNumber,
    };
    WindowCall { function, frame: frame_until(Bound::CurrentRow), data_type: Int64 }
}

fn from_place(function: &WindowFunction, place: Expr, total: &Expr) -> Expr {
    use Operator::*;
    let (one, float) = (Expr::literal(1i64.into()), |value: Expr| cast(value, &Float64));
    let either = |condition, then, otherwise| Expr {
        kind: ExprKind::Case(vec![(condition, then)], Box::new(otherwise)),
        data_type: Int64,
    };
    let ahead = binary(Minus, &place, &one);
    match *function {
        WindowFunction::CumeDist => binary(Divide, &float(place), &float(total.clone())),
        WindowFunction::PercentRank => {
            let others = either(binary(Gt, total, &one), binary(Minus, total, &one), one);
            binary(Divide, &float(ahead), &float(others))
        }
        // The first tiles have one row more than the others.
        WindowFunction::Ntile(tiles) => {
            let tiles = Expr::literal((tiles.clamp(1, i64::MAX as u64) as i64).into());
            let (small, large_tiles) = (binary(Divide, total, &tiles), binary(Modulo, total, &tiles));
            let large = binary(Plus, &small, &one);
            let is_in_large = binary(Lt, &ahead, &binary(Multiply, &large_tiles, &large));
            let later = binary(Divide, &binary(Minus, &ahead, &large_tiles), &small);
            binary(Plus, &either(is_in_large, binary(Divide, &ahead, &large), later), &one)
        }
        _ => place,
    }
}

fn count() -> AggregateCall {
    AggregateCall { function: AggregateFunction::Count, argument: None, distinct: false, data_type: Int64 }
}

fn frame_until(end: Bound) -> WindowFrame {
    WindowFrame::new_bounds(WindowFrameUnits::Range, Bound::Preceding(ScalarValue::UInt64(None)), end)
}

fn binary(operator: Operator, left: &Expr, right: &Expr) -> Expr {
    let data_type = if operator.is_numerical_operators() { left.data_type.clone() } else { DataType::Boolean };
    Expr { kind: ExprKind::Binary(operator, left.clone().into(), right.clone().into()), data_type }
}

fn cast(value: Expr, to: &DataType) -> Expr {
    if value.data_type == *to { value } else { Expr { kind: ExprKind::Cast(value.into()), data_type: to.clone() } }
}
