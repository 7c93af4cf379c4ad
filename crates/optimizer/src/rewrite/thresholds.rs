//! Tests rows against a threshold before they are looked up in any table that varies.
//!
//! `amount > (SELECT floor FROM plan)` is a join with one row. It costs less than any look-up, and is there to drop
//! most rows. But joins come in the order in which they were written.

use baton_plan::{Expr, Graph, Join, JoinKind, Node, NodeId, Relation, columns_of, fields_of, inline, schema_of};

use super::{
    descent::{descend, widen_side},
    pushdown::Pusher,
};

impl Pusher {
    /// Moves a join with one row below the joins with keys that come before it.
    pub(super) fn threshold(&self, graph: &mut Graph, node: &Node, inputs: [NodeId; 2], join: &Join) -> Option<NodeId> {
        let ([left, right], width) = (inputs, graph.width(inputs[0]));
        let condition = join.condition.as_ref().filter(|condition| !condition.can_fail())?;
        let read: Vec<usize> = columns_of([condition]).range(..width).copied().collect();
        let is_cross = join.kind == JoinKind::Inner && join.keys.is_empty();
        if !is_cross || read.is_empty() || !is_likely_one_row(graph, right, &self.one_row_states) {
            return None;
        }
        let mut values: Vec<Expr> = read.iter().map(|&column| graph.column(left, column)).collect();
        let (mut path, mut bottom, mut lowest) = (Vec::new(), left, None);
        while self.follows_look_up[bottom]
            && self.may_pass(graph, node, bottom)
            && let Some(descent) = descend(graph, bottom, &values, |_| false).filter(|descent| descent.side == 0)
        {
            path.push(bottom);
            if matches!(&graph.nodes[bottom].relation, Relation::Join(_, _, passed) if !passed.keys.is_empty()) {
                lowest = Some((path.len(), descent.input, descent.exprs.clone()));
            }
            (bottom, values) = (descent.input, descent.exprs);
        }
        let (depth, bottom, values) = lowest?;

        let mut columns = graph.columns(left);
        read.iter().zip(values).for_each(|(&column, value)| columns[column] = value);
        let bottom_width = graph.width(bottom);
        columns.extend(graph.columns(right).iter().map(|column| column.renumbered(|at| at + bottom_width)));
        let join = Join { condition: Some(inline(condition, &columns)), ..join.clone() };
        let schema = schema_of([bottom, right].into_iter().flat_map(|side| fields_of(&graph.nodes[side].schema)));
        let tested = graph.add(Node { relation: Relation::Join(bottom, right, join), schema, ..node.clone() });
        Some(path[..depth].iter().rev().fold(tested, |wide, &passed| widen_side(graph, passed, 0, wide)))
    }
}

/// Whether a node that varies is a join with keys, or has its rows from one that varies too. Otherwise a threshold has
/// nothing to pass, and need not search a chain that may be thousands long. `earlier` has the answers for its inputs.
pub(super) fn follows_look_up(node: &Node, earlier: &[bool]) -> bool {
    match &node.relation {
        Relation::Join(left, _, join) => !join.keys.is_empty() || earlier[*left],
        Relation::Filter(input, _) | Relation::Project(input, _) => earlier[*input],
        _ => false,
    }
}

/// For each state table, whether it starts with one row.
pub(super) fn one_row_states(graph: &Graph) -> Vec<bool> {
    graph.state.iter().map(|table| is_likely_one_row(graph, table.start, &[])).collect()
}

/// Only the speed depends on it.
fn is_likely_one_row(graph: &Graph, node: NodeId, one_row_states: &[bool]) -> bool {
    match &graph.nodes[node].relation {
        Relation::State(state) => one_row_states[*state],
        Relation::Project(input, _) => is_likely_one_row(graph, *input, one_row_states),
        Relation::Values(rows) => rows.len() == 1,
        Relation::Aggregate(_, aggregation) => aggregation.keys.is_empty(),
        relation => matches!(relation, Relation::Single(_)),
    }
}
