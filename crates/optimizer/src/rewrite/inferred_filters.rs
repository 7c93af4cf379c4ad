//! Copies a filter on a join's key to the other side: from `a.day = b.day` and `a.day > 300` follows `b.day > 300`.

use baton_plan::{Expr, ExprKind, Graph, JoinKind, Node, NodeId, Relation, both};
use datafusion_expr::Operator;

use super::{pushdown::push_down, rebuild, scopes::varying_nodes};
use crate::analysis::Fallibility;

/// Each round takes a filter across one more join of a chain.
const MOST_ROUNDS: usize = 3;
const MOST_KNOWN_TESTS: usize = 32;

/// A comparison of the column at this position with constants. In the expression, the column's position is zero.
pub(super) type Test = (usize, Expr);

/// Adds the filters, and pushes them down. Only joins before the loop get any, where they cost one pass.
pub(crate) fn infer_filters(mut graph: Graph) -> Graph {
    for _ in 0..MOST_ROUNDS {
        let inferred = inferred(&graph);
        if inferred.iter().flatten().all(Option::is_none) {
            break;
        }
        graph = push_down(rebuild(graph, |graph, old, mut node| {
            for (side, condition) in inferred[old].iter().enumerate() {
                let Some(condition) = condition else { continue };
                let input = node.relation.inputs()[side];
                let (relation, schema) =
                    (Relation::Filter(input, condition.clone()), graph.nodes[input].schema.clone());
                let filter = graph.add(Node { relation, schema, ..node.clone() });
                *node.relation.inputs_mut()[side] = filter;
            }
            graph.add(node)
        }));
    }
    graph
}

/// For each join, what its two sides could be filtered by and are not yet.
fn inferred(graph: &Graph) -> Vec<[Option<Expr>; 2]> {
    let (errors, varies) = (Fallibility::of(&graph.nodes), varying_nodes(graph));
    let mut passed: Vec<Vec<Test>> = Vec::new();
    let mut inferred = vec![[None, None]; graph.nodes.len()];
    for (id, node) in graph.nodes.iter().enumerate() {
        passed.push(passed_tests(graph, id, &passed));
        let Relation::Join(left, right, join) = &node.relation else { continue };
        let inputs = [*left, *right];
        if varies[id] || !Fallibility::has_sound_keys(&errors, inputs, join) {
            continue;
        }
        let drops_unmatched =
            [matches!(join.kind, JoinKind::Inner | JoinKind::Right | JoinKind::Semi), !join.kind.keeps_right_rows()];
        for side in (0..2).filter(|side| drops_unmatched[*side]) {
            let keys = join.keys.iter().filter(|key| key.0.groups_exactly());
            let keys = keys.filter_map(|key| Some([key.0.as_column()?, key.1.as_column()?]));
            let copies = keys.flat_map(|key| {
                let of_other = passed[inputs[1 - side]].iter().filter(move |test| test.0 == key[1 - side]);
                of_other.map(move |test| (key[side], test.1.clone()))
            });
            let new = copies.filter(|test| !passed[inputs[side]].contains(test));
            inferred[id][side] = new.map(|(column, test)| test.renumbered(|_| column)).reduce(both);
        }
    }
    inferred
}

/// Tests that every row of a node has passed.
fn passed_tests(graph: &Graph, node: NodeId, passed: &[Vec<Test>]) -> Vec<Test> {
    let picked = |input: NodeId, exprs: &[Expr]| {
        let copies = |(column, test): &Test| {
            let places = exprs.iter().enumerate().filter(|(_, expr)| expr.as_column() == Some(*column));
            Vec::from_iter(places.map(|(at, _)| (at, test.clone())))
        };
        passed[input].iter().flat_map(copies).collect()
    };
    let mut tests: Vec<Test> = match &graph.nodes[node].relation {
        Relation::Filter(input, condition) => {
            condition.conjuncts().into_iter().filter_map(as_test).chain(passed[*input].iter().cloned()).collect()
        }
        Relation::Project(input, exprs) => picked(*input, exprs),
        Relation::Aggregate(input, aggregation) => picked(*input, &aggregation.keys),
        Relation::Window(input, _) | Relation::Top(input, _) => passed[*input].clone(),
        Relation::Join(left, right, join) => {
            let of_left = passed[*left].iter().filter(|_| !join.kind.keeps_right_rows()).cloned();
            let of_right = passed[*right].iter().filter(|_| matches!(join.kind, JoinKind::Inner | JoinKind::Right));
            of_left.chain(of_right.map(|(column, test)| (column + graph.width(*left), test.clone()))).collect()
        }
        _ => Vec::new(),
    };
    tests.truncate(MOST_KNOWN_TESTS);
    tests
}

pub(super) fn as_test(condition: &Expr) -> Option<Test> {
    use Operator::*;
    let is_constant = |value: &Expr| !value.any(&|part| part.as_column().is_some());
    let value = match &condition.kind {
        ExprKind::InList(value, _) => value,
        ExprKind::Binary(Eq | Lt | LtEq | Gt | GtEq, value, constant) if is_constant(constant) => value,
        ExprKind::Binary(Eq | Lt | LtEq | Gt | GtEq, constant, value) if is_constant(constant) => value,
        _ => return None,
    };
    let column = if let ExprKind::Cast(own) = &value.kind { own.as_column() } else { value.as_column() }?;
    (!condition.can_fail() && !condition.depends_on_version()).then(|| (column, condition.renumbered(|_| 0)))
}
