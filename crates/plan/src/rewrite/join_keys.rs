//! Computes a join's keys ahead of it if they depend on the version, as in `ON c.day = d.first + $iteration`.
//!
//! A prepared table is sharded and indexed once, by its keys. That would be wrong for keys that change.

use super::rebuild;
use crate::{
    Expr, Graph, Join, Node, NodeId, Relation,
    graph_tools::{fields_of, schema_of},
};

/// Leaves no join key that reads anything but its row.
pub(super) fn compute_varying_keys(graph: Graph) -> Graph {
    let varies = |(left, right): &(Expr, Expr)| left.depends_on_version() || right.depends_on_version();
    rebuild(graph, |graph, _, node| match &node.relation {
        Relation::Join(left, right, join) if join.keys.iter().any(varies) => {
            join_on_columns(graph, &node, [*left, *right], join.clone())
        }
        _ => graph.add(node),
    })
}

fn join_on_columns(graph: &mut Graph, node: &Node, [left, right]: [NodeId; 2], mut join: Join) -> NodeId {
    let left_width = graph.width(left);
    let wide_left = with_keys(graph, node, left, join.keys.iter_mut().map(|(left, _)| left));
    let wide_right = with_keys(graph, node, right, join.keys.iter_mut().map(|(_, right)| right));
    let added = graph.width(wide_left) - left_width;
    let moved = |column: usize| if column < left_width { column } else { column + added };
    join.condition = join.condition.map(|condition| condition.renumbered(moved));

    let mut fields = fields_of(&graph.nodes[wide_left].schema);
    match join.kind.gives_right_columns() {
        true => fields.extend(fields_of(&graph.nodes[wide_right].schema)),
        false => fields.extend(fields_of(&node.schema).split_off(left_width)),
    }
    let relation = Relation::Join(wide_left, wide_right, join);
    let joined = graph.add(Node { relation, schema: schema_of(fields), ..node.clone() });
    let exprs = (0..node.schema.fields().len()).map(|column| graph.column(joined, moved(column))).collect();
    graph.add(Node { relation: Relation::Project(joined, exprs), ..node.clone() })
}

/// The columns of `input`, followed by those of `keys` that vary. Each of these becomes its new column.
fn with_keys<'a>(graph: &mut Graph, join: &Node, input: NodeId, keys: impl Iterator<Item = &'a mut Expr>) -> NodeId {
    let (mut exprs, mut fields) = (graph.columns(input), fields_of(&graph.nodes[input].schema));
    for key in keys.filter(|key| key.depends_on_version()) {
        fields.push(("key".into(), key.data_type.clone()));
        exprs.push(std::mem::replace(key, Expr::column(exprs.len(), key.data_type.clone())));
    }
    graph.add(Node { relation: Relation::Project(input, exprs), schema: schema_of(fields), ..join.clone() })
}
