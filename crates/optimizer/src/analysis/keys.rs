//! Finds the columns by which it could pay to shard a node's rows.

use std::collections::BTreeSet;

use baton_plan::{Expr, Graph, NodeId, Relation};

/// Columns that are some or all of one key, as they are.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    /// Their positions.
    pub columns: Vec<usize>,
    /// The node whose rows are joined, grouped or partitioned by them.
    pub keyed: NodeId,
}

/// For each node, the keys of later nodes.
pub(super) fn key_columns(graph: &Graph) -> Vec<BTreeSet<Key>> {
    let mut keys = vec![BTreeSet::<Key>::new(); graph.nodes.len()];
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        let made = |key: &Key| (key.columns.iter().flat_map(|column| graph.makers(id, *column)).collect(), key.keyed);
        let mut used: Vec<(Vec<(NodeId, Expr)>, NodeId)> = keys[id].iter().map(made).collect();
        let of = |input: NodeId, key: &[Expr]| (key.iter().map(|value| (input, value.clone())).collect(), input);
        match &node.relation {
            Relation::Join(left, right, join) => {
                let (of_left, of_right): (Vec<_>, Vec<_>) = join.keys.iter().cloned().unzip();
                used.extend([of(*left, &of_left), of(*right, &of_right)]);
            }
            Relation::Aggregate(input, aggregation) => used = vec![of(*input, &aggregation.keys)],
            Relation::Window(input, window) => used.push(of(*input, &window.partition_by)),
            _ => {}
        }
        for input in node.relation.inputs() {
            for (values, keyed) in &used {
                let own = values.iter().filter(|(from, _)| *from == input);
                let columns: Vec<usize> = own.filter_map(|(_, value)| value.as_column()).collect();
                keys[input].extend((!columns.is_empty()).then_some(Key { columns, keyed: *keyed }));
            }
        }
    }
    keys
}
