//! Makes one node of those that do the same to the same rows, so that an input is scanned once for all its readers.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use baton_plan::{Graph, NodeId, Relation};

use super::{drop_unread, rebuild};

/// Merges equal nodes, and drops those that nothing reads.
pub(crate) fn merge_equal_nodes(graph: Graph) -> Graph {
    // The types tell apart `Values` that have no row.
    let mut seen: HashMap<(Relation, Vec<DataType>), NodeId> = HashMap::new();
    rebuild(drop_unread(graph), |graph, _, node| {
        let types = node.schema.fields().iter().map(|field| field.data_type().clone()).collect();
        let id = *seen.entry((node.relation.clone(), types)).or_insert_with(|| graph.add(node.clone()));
        // A step runs in the last iteration too, and before any `next` that could fail in the same way.
        if graph.nodes[id].is_feedback && !node.is_feedback {
            graph.nodes[id] = node;
        }
        id
    })
}
