//! Lets joins be reordered although a key may be an error, where the written order has a needless cross join.
//!
//! In `FROM a, b, c WHERE a.id = c.id AND b.id = c.id + 1` the sum may overflow, so the rule on errors joins `a` with
//! `b` first. But while no key is an error, all orders give the same rows. So each such key becomes NULL in place of an
//! error, and is computed once more for all rows of its table, beside the joins. An error there gives a failed row of
//! errors, which reaches every result that the rule's own row would. The run then goes on with the plan that tracks errors.

use std::collections::{BTreeMap, BTreeSet};

use baton_plan::{Expr, ExprKind, Graph, JoinKind, NodeId, Relation, both};

use super::{
    builder::{Builder, either, is_null, not},
    descent::descend,
    errors::null,
    rebuild,
};
use crate::analysis::Fallibility;

/// A key that may be an error.
struct Hazard {
    /// Its join, its position among the keys, and its side.
    place: (NodeId, usize, usize),
    /// The one table that it reads, and the key over that table's columns.
    table: NodeId,
    value: Expr,
}

/// Rewrites each tree of inner joins that has such keys, and a cross join between tables that later keys connect.
pub(crate) fn free_comma_joins(mut graph: Graph) -> Graph {
    let (errors, mut hazards_of) = (Fallibility::of(&graph.nodes), BTreeMap::new());
    for (root, tree) in join_trees(&graph) {
        hazards_of.extend(hazards(&graph, &errors, &tree).map(|hazards| (root, hazards)));
    }
    for &Hazard { place: (node, at, side), .. } in hazards_of.values().flatten() {
        let Relation::Join(_, _, join) = &mut graph.nodes[node].relation else { unreachable!("it has keys") };
        let key = if side == 0 { &mut join.keys[at].0 } else { &mut join.keys[at].1 };
        key.kind = ExprKind::Try(key.clone().into());
    }
    let mut moved: Vec<NodeId> = Vec::new();
    rebuild(graph, |graph, old, node| {
        let (mut parts, columns) = (vec![graph.add(node.clone())], node.schema.fields());
        let mut builder = Builder { graph, owner: &node };
        for Hazard { table, value, .. } in hazards_of.get(&old).into_iter().flatten() {
            let failed = builder.filter(moved[*table], both(is_null(value), not(&is_null(value))));
            let spoiled = columns.iter().map(|it| either(is_null(value), null(it.data_type()), null(it.data_type())));
            parts.push(builder.finish(Relation::Project(failed, spoiled.collect())));
        }
        moved.push(if parts.len() == 1 { parts[0] } else { builder.finish(Relation::Union(parts)) });
        moved[old]
    })
}

/// The nodes of each largest tree of inner joins, with the filters and renamings between them, by its root.
fn join_trees(graph: &Graph) -> BTreeMap<NodeId, BTreeSet<NodeId>> {
    let (readers, mut trees) = (graph.reader_counts(), BTreeMap::<NodeId, BTreeSet<NodeId>>::new());
    for (id, node) in graph.nodes.iter().enumerate() {
        let is_join = matches!(&node.relation, Relation::Join(_, _, join) if join.kind == JoinKind::Inner);
        if is_join || matches!(node.relation, Relation::Filter(..)) || node.relation.as_renaming().is_some() {
            let private = node.relation.inputs().into_iter().filter(|input| readers[*input] == 1);
            let below: Vec<NodeId> = private.filter_map(|input| trees.remove(&input)).flatten().collect();
            if is_join || !below.is_empty() {
                trees.insert(id, below.into_iter().chain([id]).collect());
            }
        }
    }
    trees
}

/// The tree's keys that may be errors, if it has a needless cross join and each of them reads one table.
fn hazards(graph: &Graph, errors: &[Fallibility], tree: &BTreeSet<NodeId>) -> Option<Vec<Hazard>> {
    let (mut hazards, mut keyed_sides, mut cross_joins) = (Vec::new(), BTreeSet::new(), Vec::new());
    for &id in tree {
        let Relation::Join(left, right, join) = &graph.nodes[id].relation else { continue };
        cross_joins.extend(join.keys.is_empty().then_some(id));
        for (at, side) in (0..join.keys.len()).flat_map(|at| [(at, 0), (at, 1)]) {
            let (mut table, mut value) = ([*left, *right][side], [&join.keys[at].0, &join.keys[at].1][side].clone());
            while tree.contains(&table)
                && let Some(mut below) = descend(graph, table, std::slice::from_ref(&value), |_| false)
            {
                keyed_sides.insert((table, below.side));
                (table, value) = (below.input, below.exprs.pop()?);
            }
            if errors[table].spoils(&value) {
                hazards.push(Hazard { place: (id, at, side), table, value });
            }
        }
    }
    let is_needless = |join: &NodeId| keyed_sides.contains(&(*join, 0)) && keyed_sides.contains(&(*join, 1));
    (cross_joins.iter().any(is_needless) && hazards.iter().all(|it| !tree.contains(&it.table))).then_some(hazards)
}
