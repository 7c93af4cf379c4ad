//! Draws out of an `OR` what all its branches have in common, so that it can be tested earlier.
//!
//! `(p.id = l.part AND p.size = 1 AND l.units < 5) OR (p.id = l.part AND p.size = 2 AND l.units < 9)` gives the join
//! key `p.id = l.part`. It also implies `p.size = 1 OR p.size = 2` and `l.units < 5 OR l.units < 9`, each of which reads
//! one table, and is added in front of it.
//!
//! In a condition, `AND` takes the least and `OR` the greatest of false (or NULL), error and true. So the usual laws
//! hold for errors too, and the new condition has the same value for every row.

use baton_plan::{Expr, ExprKind, Graph, Join, NodeId, Relation, both, columns_of};
use datafusion_expr::Operator;

/// The branches are compared with each other, and the implied conditions are as long as the whole.
const MOST_BRANCHES: usize = 64;

/// Rewrites the conditions of joins, and of the filters that read a join.
pub(crate) fn factor_disjunctions(mut graph: Graph) -> Graph {
    for id in 0..graph.nodes.len() {
        let (condition, pair) = match &graph.nodes[id].relation {
            Relation::Filter(input, condition) => (condition, [*input, *input]),
            Relation::Join(left, right, Join { condition: Some(condition), .. }) => (condition, [*left, *right]),
            _ => continue,
        };
        let table_of = |column: usize| match column.checked_sub(graph.width(pair[0])) {
            None => table_of(&graph, pair[0], column, 0),
            Some(column) => table_of(&graph, pair[1], column, graph.width(pair[0])),
        };
        let written = condition.conjuncts();
        let factored: Vec<_> = written.iter().map(|conjunct| factor(conjunct, &table_of)).collect();
        if factored.iter().all(Option::is_none) {
            continue;
        }
        let parts = factored.into_iter().zip(written).flat_map(|(new, old)| new.unwrap_or_else(|| vec![old.clone()]));
        let factored = parts.reduce(both).expect("a condition has a part");
        if let Relation::Filter(_, condition) | Relation::Join(_, _, Join { condition: Some(condition), .. }) =
            &mut graph.nodes[id].relation
        {
            *condition = factored;
        }
    }
    graph
}

/// Stands for the joined table that a column comes from. `offset` tells apart two uses of one node.
fn table_of(graph: &Graph, mut node: NodeId, mut column: usize, mut offset: usize) -> (NodeId, usize) {
    loop {
        (node, column) = match &graph.nodes[node].relation {
            Relation::Filter(input, _) => (*input, column),
            Relation::Project(input, exprs) if let Some(picked) = exprs[column].as_column() => (*input, picked),
            Relation::Join(left, ..) if column < graph.width(*left) => (*left, column),
            Relation::Join(left, right, join) if join.kind.gives_right_columns() => {
                offset += graph.width(*left);
                (*right, column - graph.width(*left))
            }
            _ => return (node, offset),
        };
    }
}

/// Conjuncts with the same meaning, if `condition` is an `OR` over several tables that has something to draw out.
fn factor<T: PartialEq>(condition: &Expr, table_of: &impl Fn(usize) -> T) -> Option<Vec<Expr>> {
    let only_table = |part: &Expr| {
        let mut tables = columns_of([part]).into_iter().map(table_of);
        tables.next().filter(|first| tables.all(|other| other == *first))
    };
    let mut branches: Vec<Vec<&Expr>> = disjuncts(condition).into_iter().map(Expr::conjuncts).collect();
    if !(2..=MOST_BRANCHES).contains(&branches.len()) || only_table(condition).is_some() {
        return None;
    }
    // A part that can fail stays behind its guards.
    let may_move = |part: &Expr| !part.can_fail() && !part.depends_on_version();
    let is_common = |part: &&Expr| may_move(part) && branches.iter().all(|branch| has(branch, part));
    let common: Vec<&Expr> = branches[0].iter().copied().filter(is_common).collect();
    branches.iter_mut().for_each(|branch| branch.retain(|part| !has(&common, part)));
    let mut conjuncts: Vec<Expr> = common.into_iter().cloned().collect();
    // An empty branch is true, and so then is the `OR`.
    let Some(rest) = any_of(&branches) else { return Some(conjuncts) };

    let mut seen = Vec::from_iter(only_table(&rest));
    for table in branches[0].iter().filter_map(|part| only_table(part)) {
        if !seen.contains(&table) {
            let is_own = |part: &&Expr| may_move(part) && only_table(part).as_ref() == Some(&table);
            let own = branches.iter().map(|branch| branch.iter().copied().filter(is_own).collect());
            conjuncts.extend(any_of(&own.collect::<Vec<_>>()));
            seen.push(table);
        }
    }
    (!conjuncts.is_empty()).then(|| [conjuncts, vec![rest]].concat())
}

fn has(parts: &[&Expr], wanted: &Expr) -> bool {
    parts.iter().any(|part| match (&part.kind, &wanted.kind) {
        (ExprKind::Binary(Operator::Eq, a, b), ExprKind::Binary(Operator::Eq, c, d)) if a == d && b == c => true,
        _ => *part == wanted,
    })
}

fn disjuncts(condition: &Expr) -> Vec<&Expr> {
    match &condition.kind {
        ExprKind::Binary(Operator::Or, left, right) => [disjuncts(left), disjuncts(right)].concat(),
        _ => vec![condition],
    }
}

/// The `OR` of the branches, unless one of them is empty.
pub(super) fn any_of(branches: &[Vec<&Expr>]) -> Option<Expr> {
    let branches = branches.iter().map(|branch| branch.iter().copied().cloned().reduce(both));
    let or = |left: Expr, right: Expr| Expr {
        data_type: left.data_type.clone(),
        kind: ExprKind::Binary(Operator::Or, left.into(), right.into()),
    };
    branches.collect::<Option<Vec<_>>>()?.into_iter().reduce(or)
}
