//! Turns `avg(x) OVER (PARTITION BY k)` into a `GROUP BY` and a join back.
//!
//! A window brings each partition into one lane, so it moves every row, and a large partition is one thread's work.
//! The totals can be added up where the rows are, and only the totals move.

use baton_plan::{
    AggregateCall, Aggregation, Expr, ExprKind, Graph, Join, JoinKind, Node, NodeId, Relation, Window, WindowCall,
    fields_of, schema_of,
};

use super::{rebuild, row_totals::grouped_by_row};

/// Replaces each window whose calls all aggregate their whole partition, unless that is the few pairs of one row.
pub(crate) fn join_partition_totals(graph: Graph) -> Graph {
    let (graph, is_by_row) = grouped_by_row(graph);
    rebuild(graph, |graph, old, node| {
        if let Relation::Window(input, window) = &node.relation
            && !is_by_row[old]
            && let Some(calls) = window.calls.iter().map(|call| total(window, call)).collect()
        {
            return join_totals(graph, &node, *input, Aggregation { keys: window.partition_by.clone(), calls });
        }
        graph.add(node)
    })
}

/// The aggregate that a call is, if it sees its whole partition from every row.
fn total(window: &Window, call: &WindowCall) -> Option<AggregateCall> {
    // The totals do not evaluate the order, but an error in it spoils the partition.
    let has_order = window.order_by.iter().any(|key| !matches!(key.value.kind, ExprKind::Literal(_)));
    window.total(call).filter(|_| !has_order).cloned()
}

fn join_totals(graph: &mut Graph, node: &Node, input: NodeId, aggregation: Aggregation) -> NodeId {
    let (width, keys) = (graph.width(input), aggregation.keys.clone());
    let mut fields = fields_of(&node.schema);
    let name = |key: &Expr| key.as_column().map_or("key".into(), |column| fields[column].0.clone());
    let key_fields: Vec<_> = keys.iter().map(|key| (name(key), key.data_type.clone())).collect();
    fields.splice(width..width, key_fields);

    let schema = schema_of(fields[width..].to_vec());
    let totals = graph.add(Node { relation: Relation::Aggregate(input, aggregation), schema, ..node.clone() });
    let kept: Vec<usize> = (0..width).chain(width + keys.len()..fields.len()).collect();
    let keys = keys.into_iter().zip(graph.columns(totals)).collect();
    let join =
        Join { kind: JoinKind::Inner, keys, nulls_match: true, condition: None, is_subquery: false, domain: vec![] };
    let joined =
        graph.add(Node { relation: Relation::Join(input, totals, join), schema: schema_of(fields), ..node.clone() });
    let exprs = kept.into_iter().map(|column| graph.column(joined, column)).collect();
    graph.add(Node { relation: Relation::Project(joined, exprs), ..node.clone() })
}
