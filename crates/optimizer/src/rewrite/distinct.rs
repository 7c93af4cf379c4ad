//! Turns `count(DISTINCT x)` into two levels of plain aggregates: the distinct pairs of key and `x`, then their count.
//!
//! Both levels can be aggregated before they are sent, and the first spreads a hot key over all shards. Calls with
//! other arguments get levels of their own, and the results are joined on the keys.

use baton_plan::{
    AggregateCall, Aggregation, Expr, ExprKind, Graph, Join, JoinKind, Node, NodeId, Relation, fields_of, schema_of,
};

use super::rebuild;

/// Leaves no `DISTINCT` call in any `GROUP BY`.
pub(crate) fn split_distinct_aggregates(graph: Graph) -> Graph {
    rebuild(graph, |graph, _, node| match &node.relation {
        Relation::Aggregate(input, aggregation) if aggregation.calls.iter().any(|call| call.distinct) => {
            split(graph, &node, *input, aggregation)
        }
        _ => graph.add(node),
    })
}

fn split(graph: &mut Graph, node: &Node, input: NodeId, aggregation: &Aggregation) -> NodeId {
    let distinct_argument = |call: &AggregateCall| call.distinct.then(|| call.arguments.clone());
    let mut arguments: Vec<Option<Vec<Expr>>> = Vec::new();
    for argument in aggregation.calls.iter().map(distinct_argument) {
        if !arguments.contains(&argument) {
            arguments.push(argument);
        }
    }

    let key_count = aggregation.keys.len();
    let mut positions: Vec<usize> = (0..key_count + aggregation.calls.len()).collect();
    let mut joined: Option<NodeId> = None;
    for argument in arguments {
        let has_argument = |call: &usize| distinct_argument(&aggregation.calls[*call]) == argument;
        let calls: Vec<usize> = (0..aggregation.calls.len()).filter(has_argument).collect();
        let first = joined.map_or(0, |joined| graph.width(joined)) + key_count;
        calls.iter().enumerate().for_each(|(offset, call)| positions[key_count + call] = first + offset);
        let part = aggregate(graph, node, input, aggregation, &calls, argument);
        joined = Some(joined.map_or(part, |joined| join_on_keys(graph, node, joined, part, key_count)));
    }
    let joined = joined.expect("there is a distinct call");
    let exprs = positions.into_iter().map(|position| graph.column(joined, position)).collect();
    graph.add(Node { relation: Relation::Project(joined, exprs), ..node.clone() })
}

/// The keys and the chosen calls, which are all over the distinct values of `distinct`, or all plain.
fn aggregate(
    graph: &mut Graph,
    node: &Node,
    mut input: NodeId,
    aggregation: &Aggregation,
    chosen: &[usize],
    distinct: Option<Vec<Expr>>,
) -> NodeId {
    let fields = fields_of(&node.schema);
    let (key_fields, call_fields) = fields.split_at(aggregation.keys.len());
    let mut keys = aggregation.keys.clone();
    let mut calls: Vec<_> =
        chosen.iter().map(|call| AggregateCall { distinct: false, ..aggregation.calls[*call].clone() }).collect();
    if let Some(arguments) = distinct {
        let fields = counted_fields(&arguments, &calls);
        let values = fields.unwrap_or(&arguments);
        let value_fields = values.iter().map(|value| ("value".into(), value.data_type.clone()));
        let schema = schema_of(key_fields.iter().cloned().chain(value_fields));
        keys.extend_from_slice(values);
        let relation = Relation::Aggregate(input, Aggregation { keys, calls: vec![] });
        input = graph.add(Node { relation, schema, ..node.clone() });
        keys = graph.columns(input);
        let values = keys.split_off(key_fields.len());
        calls.iter_mut().for_each(|call| call.arguments = if fields.is_none() { values.clone() } else { vec![] });
    }
    let schema = schema_of(key_fields.iter().chain(chosen.iter().map(|call| &call_fields[*call])).cloned());
    graph.add(Node { relation: Relation::Aggregate(input, Aggregation { keys, calls }), schema, ..node.clone() })
}

/// The fields of `(a, b)`, if it is only counted. They are far quicker to compare than the whole, which is never NULL.
fn counted_fields<'a>(arguments: &'a [Expr], calls: &[AggregateCall]) -> Option<&'a [Expr]> {
    let [Expr { kind: ExprKind::Function(function, fields), .. }] = arguments else { return None };
    let is_counted = calls.iter().all(|call| call.function.ignores_values());
    (function.name() == "struct" && is_counted && !fields.is_empty()).then_some(fields)
}

fn join_on_keys(graph: &mut Graph, node: &Node, left: NodeId, right: NodeId, key_count: usize) -> NodeId {
    let keys = (0..key_count).map(|key| (graph.column(left, key), graph.column(right, key))).collect();
    let join =
        Join { kind: JoinKind::Inner, keys, nulls_match: true, condition: None, is_subquery: false, domain: vec![] };
    let schema = schema_of([left, right].into_iter().flat_map(|side| fields_of(&graph.nodes[side].schema)));
    graph.add(Node { relation: Relation::Join(left, right, join), schema, ..node.clone() })
}
