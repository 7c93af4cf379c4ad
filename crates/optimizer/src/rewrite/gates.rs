//! Skips the steps whose rows no reader wants in this iteration.
//!
//! A final report is often written `SELECT ... FROM ranked WHERE $last`. Such a condition, which reads no column, is
//! a **gate**. A node whose readers all have one gate is behind it too, so the gate is tested where rows enter the
//! first of those nodes, and all of them stay empty while it is shut.

use baton_plan::{Expr, Graph, JoinKind, Node, NodeId, Relation, columns_of};

use super::{rebuild, scopes::varying_nodes};

/// Tests each gate as early as it can be.
pub(crate) fn close_gates_early(graph: Graph) -> Graph {
    let gates = gates(&graph);
    let inputs: Vec<Vec<NodeId>> = graph.nodes.iter().map(|node| node.relation.inputs()).collect();
    rebuild(graph, |graph, old, mut node| {
        let Some(gate) = &gates[old] else { return graph.add(node) };
        let is_behind = |side: usize| gates[inputs[old][side]].as_ref() == Some(gate);
        let sides: Vec<usize> = match &node.relation {
            Relation::Join(_, _, join) => match join.kind {
                JoinKind::Inner if is_behind(1) => vec![],
                JoinKind::Right => vec![1],
                JoinKind::Full => vec![0, 1],
                JoinKind::Inner | JoinKind::Left | JoinKind::Semi | JoinKind::Anti | JoinKind::Mark => vec![0],
            },
            _ => (0..inputs[old].len()).collect(),
        };
        for side in sides.into_iter().filter(|side| !is_behind(*side)) {
            let input = node.relation.inputs()[side];
            *node.relation.inputs_mut()[side] = add_gate(graph, &node, input, gate);
        }
        // These make a row out of none, and a reader could fail on it: a count of zero is often a divisor.
        let makes_a_row = match &node.relation {
            Relation::Aggregate(_, aggregation) => aggregation.keys.is_empty(),
            relation => matches!(relation, Relation::Single(_)),
        };
        let new = graph.add(node.clone());
        if makes_a_row { add_gate(graph, &node, new, gate) } else { new }
    })
}

/// For each node that is computed in every iteration, the gate that it is behind.
fn gates(graph: &Graph) -> Vec<Option<Expr>> {
    let varies = varying_nodes(graph);
    // The outer `None` is for a node whose readers are still to come.
    let mut gates: Vec<Option<Option<&Expr>>> = vec![None; graph.nodes.len()];
    graph.roots().into_iter().for_each(|root| gates[root] = Some(None));
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        if !varies[id] || node.relation.inputs().is_empty() {
            gates[id] = Some(None);
        }
        let gate = gates[id].flatten().or_else(|| own_gate(node));
        // A join that has the gate in its own condition must not make its pairs either.
        if matches!(node.relation, Relation::Join(..)) {
            gates[id] = Some(gate);
        }
        for input in node.relation.inputs() {
            gates[input] = Some(gate.filter(|_| gates[input].is_none_or(|others| others == gate)));
        }
    }
    gates.into_iter().map(|gate| gate.flatten().cloned()).collect()
}

fn own_gate(node: &Node) -> Option<&Expr> {
    let condition = match &node.relation {
        Relation::Filter(_, condition) => condition,
        Relation::Join(_, _, join) if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) => {
            join.condition.as_ref()?
        }
        _ => return None,
    };
    let is_gate = |part: &&Expr| part.depends_on_version() && columns_of([*part]).is_empty() && !part.can_fail();
    condition.conjuncts().into_iter().find(is_gate)
}

fn add_gate(graph: &mut Graph, owner: &Node, input: NodeId, gate: &Expr) -> NodeId {
    let schema = graph.nodes[input].schema.clone();
    graph.add(Node { relation: Relation::Filter(input, gate.clone()), schema, ..owner.clone() })
}
