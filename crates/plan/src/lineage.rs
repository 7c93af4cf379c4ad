//! Where a sink's rows come from: the state's columns, the results of `rules_hit`, and the carried tables.

use std::collections::BTreeSet;

use crate::{Expr, ExprKind, Graph, JoinKind, Node, NodeId, Relation, RuleFunction};

impl Graph {
    /// The names of the carried tables that a node reads in its own iteration, directly or through others.
    pub fn carried_read_by(&self, node: NodeId) -> Vec<String> {
        let name =
            |leaf: &Relation| if let Relation::Carried(table) = leaf { Some(&self.carried[*table].name) } else { None };
        BTreeSet::from_iter(self.upstream_of(node).into_iter().filter_map(name)).into_iter().cloned().collect()
    }

    /// The node's operator, and all that it reads in its own iteration.
    pub(crate) fn upstream_of(&self, node: NodeId) -> Vec<&Relation> {
        let (mut unread, mut found) = (BTreeSet::from([node]), Vec::new());
        while let Some(node) = unread.pop_last() {
            let relation = &self.nodes[node].relation;
            found.push(relation);
            unread.extend(relation.inputs());
        }
        found
    }

    /// By node and column: whether it is computed from a column of a state table.
    pub(crate) fn columns_from_state(&self) -> Vec<Vec<bool>> {
        let reads = |expr: &Expr, read: &[bool]| expr.any(&|part| part.as_column().is_some_and(|column| read[column]));
        trace_columns(&self.nodes, |leaf| matches!(leaf, Relation::State(_)), reads)
    }

    /// By node and column: the rule set whose `rules_hit` it holds in every row, unchanged and of the version at hand.
    pub fn rules_hit_columns(&self) -> Vec<Vec<Option<usize>>> {
        let mut nodes: Vec<Vec<Option<usize>>> = Vec::new();
        for node in &self.nodes {
            let of_expr = |input: usize, expr: &Expr| match &expr.kind {
                ExprKind::Column(column) => nodes[input][*column],
                ExprKind::Rules(call) if call.function == RuleFunction::Hit => Some(call.state),
                _ => None,
            };
            let width = node.schema.fields().len();
            let mut columns: Vec<_> = match &node.relation {
                Relation::Project(input, exprs) => exprs.iter().map(|expr| of_expr(*input, expr)).collect(),
                Relation::Aggregate(input, groups) => groups.keys.iter().map(|key| of_expr(*input, key)).collect(),
                Relation::Join(left, right, join) if join.kind != JoinKind::Mark => {
                    [&nodes[*left][..], &nodes[*right]].concat()
                }
                Relation::Filter(input, _)
                | Relation::Top(input, _)
                | Relation::Single(input)
                | Relation::Window(input, _)
                | Relation::Join(input, ..) => nodes[*input].clone(),
                Relation::Unnest(input, lists) => {
                    (0..width).map(|column| nodes[*input][column].filter(|_| !lists.contains(&column))).collect()
                }
                Relation::Union(inputs) => {
                    let in_all = |column: usize| {
                        inputs.iter().map(|input| nodes[*input][column]).reduce(|a, b| a.filter(|_| a == b))?
                    };
                    (0..width).map(in_all).collect()
                }
                _ => Vec::new(),
            };
            columns.resize(width, None);
            nodes.push(columns);
        }
        nodes
    }
}

/// By node and column: whether it has some property. All columns of a source have it. `holds` tells whether an expression
/// has, given which columns of its inputs do.
pub fn trace_columns(
    graph: &[Node],
    is_source: fn(&Relation) -> bool,
    holds: fn(&Expr, &[bool]) -> bool,
) -> Vec<Vec<bool>> {
    let mut nodes: Vec<Vec<bool>> = Vec::new();
    for node in graph {
        let (inputs, width) = (node.relation.inputs(), node.schema.fields().len());
        let read = Vec::from_iter(inputs.iter().flat_map(|input| nodes[*input].iter().copied()));
        let of = |expr: &Expr| holds(expr, &read);
        let mut columns = match &node.relation {
            source if is_source(source) => vec![true; width],
            Relation::Project(_, exprs) => exprs.iter().map(of).collect(),
            Relation::Aggregate(_, groups) => {
                let calls = groups.calls.iter().map(|call| call.arguments.iter().any(of));
                groups.keys.iter().map(of).chain(calls).collect()
            }
            Relation::Window(_, window) => {
                let calls = window.calls.iter().map(|call| call.function.arguments().into_iter().any(of));
                read.iter().copied().chain(calls).collect()
            }
            Relation::Union(_) => (0..width).map(|at| inputs.iter().any(|input| nodes[*input][at])).collect(),
            Relation::Join(left, _, join) if !join.kind.gives_right_columns() => nodes[*left].clone(),
            _ => read.clone(),
        };
        columns.resize(width, false);
        nodes.push(columns);
    }
    nodes
}
