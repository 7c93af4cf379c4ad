//! The constant texts of a workflow's queries, and the columns of inputs that they are compared with.

use std::collections::BTreeSet;

use baton_plan::{Expr, ExprKind, Graph, NodeId, Relation};
use baton_types::QueryText;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::{
    self, Eq, ILikeMatch, IsDistinctFrom, IsNotDistinctFrom, LikeMatch, NotEq, NotILikeMatch, NotLikeMatch,
};

pub(super) fn constant_texts(graph: &Graph) -> BTreeSet<QueryText> {
    let mut texts = BTreeSet::new();
    for (id, node) in graph.nodes.iter().enumerate() {
        let mut add = |constants: &[ScalarValue], test: Option<(Operator, &Expr)>| {
            let constants = Vec::from_iter(constants.iter().filter_map(|it| it.try_as_str()?));
            let (is_exact, pattern_for) = match test.filter(|_| !constants.is_empty()) {
                Some((Eq | NotEq | IsDistinctFrom | IsNotDistinctFrom, value)) => {
                    (trace(graph, id, value).0, BTreeSet::new())
                }
                Some((LikeMatch | NotLikeMatch, value)) => trace(graph, id, value),
                Some((ILikeMatch | NotILikeMatch, value)) => (false, trace(graph, id, value).1),
                _ => (false, BTreeSet::new()),
            };
            texts.extend(constants.into_iter().map(|it| QueryText {
                text: it.into(),
                is_exact,
                pattern_for: pattern_for.clone(),
            }));
        };
        let mut pending: Vec<&Expr> = Vec::new();
        pending.extend(node.relation.exprs());
        while let Some(expr) = pending.pop() {
            match &expr.kind {
                ExprKind::Literal(constant) => add(std::slice::from_ref(constant), None),
                ExprKind::InList(value, constants) => add(constants, Some((Eq, &**value))),
                ExprKind::Binary(operator, left, right) => {
                    let (value, other) =
                        if matches!(left.kind, ExprKind::Literal(_)) { (&**right, left) } else { (&**left, right) };
                    if let ExprKind::Literal(constant) = &other.kind {
                        add(std::slice::from_ref(constant), Some((*operator, value)));
                        pending.push(value);
                        continue;
                    }
                }
                _ => {}
            }
            pending.extend(expr.children());
        }
    }
    texts
}

/// Whether a `value` in this node is just what inputs have, and the names of their columns that it is made from.
fn trace(graph: &Graph, node: NodeId, value: &Expr) -> (bool, BTreeSet<String>) {
    // The node and its column that are at this position among a node's arguments.
    let below = |node: NodeId, position: usize| {
        let columns = |input: NodeId| (0..graph.nodes[input].schema.fields().len()).map(move |at| (input, at));
        graph.nodes[node].relation.inputs().into_iter().flat_map(columns).nth(position)
    };
    let (mut is_unchanged, mut names, mut seen) = (true, BTreeSet::new(), BTreeSet::new());
    let (mut exprs, mut columns) = (vec![(node, value)], Vec::new());
    loop {
        while let Some((node, expr)) = exprs.pop() {
            if let ExprKind::Column(at) = expr.kind {
                columns.extend(below(node, at));
            } else {
                is_unchanged = false;
                exprs.extend(expr.children().into_iter().map(|child| (node, child)));
            }
        }
        let Some((node, at)) = columns.pop() else { return (is_unchanged, names) };
        if !seen.insert((node, at)) {
            continue;
        }
        match &graph.nodes[node].relation {
            Relation::Input(input) => _ = names.insert(graph.inputs[*input].schema.field(at).name().clone()),
            Relation::Project(_, values) => exprs.push((node, &values[at])),
            Relation::Aggregate(_, groups) => exprs.extend(groups.keys.get(at).map(|key| (node, key))),
            Relation::Union(inputs) => columns.extend(inputs.iter().map(|&input| (input, at))),
            Relation::State(table) | Relation::NewestState(table) => {
                columns.extend([(graph.state[*table].start, at), (graph.state[*table].next, at)]);
            }
            Relation::Carried(table) => {
                let table = &graph.carried[*table];
                columns.extend(table.update.into_iter().chain([table.start]).map(|node| (node, at)));
            }
            _ => columns.extend(below(node, at)),
        }
    }
}
