//! Computes a join's keys ahead of it if they depend on the version, as in `ON c.day = d.first + $iteration`.
//!
//! A prepared table is sharded and indexed once, by its keys. That would be wrong for keys that change.

use baton_plan::{Expr, Graph, Node, NodeId, Relation};

use super::{
    descent::{append, cut_back, widen},
    rebuild,
};

/// Leaves no join key that reads anything but its row.
pub(crate) fn compute_varying_keys(graph: Graph) -> Graph {
    let varies = |(left, right): &(Expr, Expr)| left.depends_on_version() || right.depends_on_version();
    rebuild(graph, |graph, _, node| {
        let mut on_columns = node.clone();
        let Relation::Join(left, right, join) = &mut on_columns.relation else { return graph.add(node) };
        if !join.keys.iter().any(varies) {
            return graph.add(node);
        }
        let left = with_keys(graph, &node, *left, join.keys.iter_mut().map(|(left, _)| left));
        let right = with_keys(graph, &node, *right, join.keys.iter_mut().map(|(_, right)| right));
        let wide = widen(graph, &on_columns, &[left, right]);
        cut_back(graph, &node, wide)
    })
}

/// The columns of `input`, followed by those of `keys` that vary. Each of these becomes its new column.
fn with_keys<'a>(graph: &mut Graph, join: &Node, input: NodeId, keys: impl Iterator<Item = &'a mut Expr>) -> NodeId {
    let mut computed = Vec::new();
    for key in keys.filter(|key| key.depends_on_version()) {
        let column = Expr::column(graph.width(input) + computed.len(), key.data_type.clone());
        computed.push(std::mem::replace(key, column));
    }
    append(graph, join, input, &computed)
}
