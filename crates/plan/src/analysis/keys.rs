//! Finds the columns by which it could pay to shard a node's rows.

use crate::{Expr, Graph, Relation, expr_tools::Columns};

/// For each node, the columns that a later node joins, groups or partitions by, as they are.
pub(super) fn key_columns(graph: &Graph) -> Vec<Columns> {
    let mut keys = vec![Columns::new(); graph.nodes.len()];
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        let mut used: Vec<(usize, Expr)> = keys[id].iter().flat_map(|column| graph.makers(id, *column)).collect();
        match &node.relation {
            Relation::Join(left, right, join) => {
                used.extend(join.keys.iter().flat_map(|key| [(*left, key.0.clone()), (*right, key.1.clone())]));
            }
            Relation::Aggregate(input, aggregation) => {
                used = aggregation.keys.iter().map(|key| (*input, key.clone())).collect()
            }
            Relation::Window(input, window) => used.extend(window.partition_by.iter().map(|key| (*input, key.clone()))),
            _ => {}
        }
        used.into_iter().for_each(|(input, key)| keys[input].extend(key.as_column()));
    }
    keys
}
