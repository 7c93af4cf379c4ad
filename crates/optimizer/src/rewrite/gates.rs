//! Skips the steps whose rows no reader wants in this iteration.
//!
//! A final report is often written `SELECT ... FROM ranked WHERE $last`. Such a condition, which reads no column, is
//! a **gate**. A node whose readers all have gates is behind those too, so the gate is tested where rows enter the
//! first of those nodes, and all of them stay empty while it is shut.

use baton_plan::{Expr, ExprKind, Fallibility, Graph, JoinKind, Node, NodeId, Relation, columns_of};
use datafusion_expr::Operator;

use super::{builder::binary, rebuild, scopes::varying_nodes};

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
    let (varies, errors) = (varying_nodes(graph), Fallibility::of(&graph.nodes));
    let emptied = emptying_gates(graph, &errors);
    // The outer `None` is for a node whose readers are still to come.
    let mut gates: Vec<Option<Option<Expr>>> = vec![None; graph.nodes.len()];
    graph.roots().into_iter().for_each(|root| gates[root] = Some(None));
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        if !varies[id] || node.relation.inputs().is_empty() {
            gates[id] = Some(None);
        }
        let gate = gates[id].clone().flatten().or_else(|| own_gate(node));
        // A join that has the gate in its own condition must not make its pairs either.
        if matches!(node.relation, Relation::Join(..)) {
            gates[id] = Some(gate.clone());
        }
        for (side, input) in node.relation.inputs().into_iter().enumerate() {
            // One side of a join is of no use while the other has no rows.
            let other = deciding_sides(node, &errors)[usize::from(side == 0)];
            let gate = gate.clone().or_else(|| emptied[other?].clone());
            gates[input] = Some(match gates[input].take() {
                None => gate,
                Some(others) => others.zip(gate).and_then(either),
            });
        }
    }
    gates.into_iter().map(Option::flatten).collect()
}

/// For each node, a gate below it that leaves it no row while it is shut.
fn emptying_gates(graph: &Graph, errors: &[Fallibility]) -> Vec<Option<Expr>> {
    let mut gates: Vec<Option<Expr>> = Vec::new();
    for node in &graph.nodes {
        let below = match &node.relation {
            Relation::Filter(input, _) | Relation::Project(input, _) | Relation::Unnest(input, _) => {
                gates[*input].clone()
            }
            _ => deciding_sides(node, errors).into_iter().find_map(|side| gates[side?].clone()),
        };
        gates.push(own_gate(node).filter(|_| matches!(node.relation, Relation::Filter(..))).or(below));
    }
    gates
}

/// Each input of a join without whose rows it has none. A row with an error for a key comes out without a match.
fn deciding_sides(node: &Node, errors: &[Fallibility]) -> [Option<NodeId>; 2] {
    match &node.relation {
        Relation::Join(left, right, join) if Fallibility::has_sound_keys(errors, [*left, *right], join) => {
            [(!join.kind.keeps_right_rows()).then_some(*left), (join.kind == JoinKind::Inner).then_some(*right)]
        }
        _ => [None; 2],
    }
}

fn own_gate(node: &Node) -> Option<Expr> {
    match &node.relation {
        Relation::Filter(_, condition) => gate_of(condition),
        Relation::Join(_, _, join) if matches!(join.kind, JoinKind::Inner | JoinKind::Semi) => {
            gate_of(join.condition.as_ref()?)
        }
        _ => None,
    }
}

/// One that is open whenever the condition is true.
fn gate_of(condition: &Expr) -> Option<Expr> {
    let is_gate = |part: &Expr| part.depends_on_version() && columns_of([part]).is_empty() && !part.can_fail();
    condition.conjuncts().into_iter().find_map(|part| match &part.kind {
        _ if is_gate(part) => Some(part.clone()),
        ExprKind::Binary(Operator::Or, one, other) => either((gate_of(one)?, gate_of(other)?)),
        _ => None,
    })
}

/// One that is open when either is, unless that gets long.
fn either((one, other): (Expr, Expr)) -> Option<Expr> {
    const MOST_EFFORT: usize = 64;
    let gate = if one == other { one } else { binary(Operator::Or, &one, &other) };
    (gate.effort() <= MOST_EFFORT).then_some(gate)
}

fn add_gate(graph: &mut Graph, owner: &Node, input: NodeId, gate: &Expr) -> NodeId {
    let schema = graph.nodes[input].schema.clone();
    graph.add(Node { relation: Relation::Filter(input, gate.clone()), schema, ..owner.clone() })
}
