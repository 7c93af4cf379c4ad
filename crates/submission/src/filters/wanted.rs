//! Works back from the results to what a row must meet to matter to any of them.
//!
//! An error in a row that is dropped does not count, but one in a key spreads to other rows. So no condition passes an
//! operator whose keys may be errors.

use baton_plan::{Expr, ExprKind, Fallibility, Graph, JoinKind, NodeId, Relation, columns_of, try_inline};
use baton_types::Condition;
use datafusion_expr::Operator;

use super::MOST_LEVELS;

/// Each node's conditions are copied to the next, and those of a node with several readers add up.
const MOST_CLAUSES: usize = 64;
const MOST_CLAUSE_SIZE: usize = 2000;

pub(super) type Wanted = Condition<Clause>;

/// A boolean over one column at most, and which of true and false it must be.
#[derive(Clone, PartialEq)]
pub(super) struct Clause {
    pub value: Expr,
    pub is_true: bool,
}

/// For each input. One that nothing reads is kept whole, for a fork's sake.
pub(super) fn of_inputs(graph: &Graph) -> Vec<Wanted> {
    let errors = Fallibility::of(&graph.nodes);
    let (mut by_readers, mut of_inputs) = (vec![Vec::new(); graph.nodes.len()], vec![Vec::new(); graph.inputs.len()]);
    graph.roots().into_iter().for_each(|root| by_readers[root].push(Wanted::ALWAYS));
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        if by_readers[id].is_empty() {
            continue;
        }
        let own = Wanted::any(std::mem::take(&mut by_readers[id])).cut_to(MOST_LEVELS, &mut { MOST_CLAUSES });
        for (side, input) in node.relation.inputs().into_iter().enumerate() {
            by_readers[input].push(of_side(graph, &errors, id, side, &own));
        }
        if let Relation::Input(input) = node.relation {
            of_inputs[input].push(own);
        }
    }
    of_inputs.into_iter().map(|all| if all.is_empty() { Wanted::ALWAYS } else { Wanted::any(all) }).collect()
}

/// What a node wants of one of its inputs, if its readers want `own` of it.
fn of_side(graph: &Graph, errors: &[Fallibility], node: NodeId, side: usize, own: &Wanted) -> Wanted {
    let relation = &graph.nodes[node].relation;
    let input = relation.inputs()[side];
    let below = &errors[input];
    let are_sound = |keys: &[Expr]| !keys.iter().any(|key| below.spoils(key));
    let over = |may_pass: &dyn Fn(usize) -> bool| {
        moved(own, below, |value| columns_of([value]).into_iter().all(may_pass).then(|| value.clone()))
    };
    match relation {
        Relation::Filter(_, condition) => Wanted::all([clauses(condition, true, below), own.clone()]),
        Relation::Project(_, made) => moved(own, below, |value| try_inline(value, made)),
        Relation::Union(_) => own.clone(),
        Relation::Unnest(_, lists) if are_sound(&Vec::from_iter(lists.iter().map(|&it| graph.column(input, it)))) => {
            over(&|column| !lists.contains(&column))
        }
        Relation::Window(_, window) if are_sound(&window.partition_by) => over(&|column| {
            window.partition_by.iter().any(|key| key.as_column() == Some(column) && key.groups_exactly())
        }),
        Relation::Aggregate(_, aggregation) if are_sound(&aggregation.keys) => moved(own, below, |value| {
            let is_key = |column: usize| aggregation.keys.get(column).is_some_and(Expr::groups_exactly);
            columns_of([value]).into_iter().all(is_key).then(|| try_inline(value, &aggregation.keys))?
        }),
        Relation::Join(left, right, join) if Fallibility::has_sound_keys(errors, [*left, *right], join) => {
            let of_pairs = errors[*left].beside(&errors[*right]);
            let condition = join.condition.as_ref().map_or(Wanted::ALWAYS, |it| clauses(it, true, &of_pairs));
            let first = side * graph.width(*left);
            moved(&of_pairs_with(side, join.kind, condition, own), below, |value| {
                let is_own = |column: usize| (first..first + graph.width(input)).contains(&column);
                columns_of([value]).into_iter().all(is_own).then(|| value.renumbered(|column| column - first))
            })
        }
        _ => Wanted::ALWAYS,
    }
}

/// The join's `condition` counts for a side whose rows are dropped without a match. What its readers want counts for a side
/// that it never fills with NULLs, and whose columns it gives.
fn of_pairs_with(side: usize, kind: JoinKind, condition: Wanted, own: &Wanted) -> Wanted {
    use JoinKind::*;
    match (side, kind) {
        (_, Inner) | (0, Semi) => Wanted::all([condition, own.clone()]),
        (0, Left | Anti | Mark) | (1, Right) => own.clone(),
        (_, Left | Right | Semi | Anti | Mark) => condition,
        (_, Full) => Wanted::ALWAYS,
    }
}

/// With each clause's value in other terms, in which it has these `errors`, or left out.
fn moved(wanted: &Wanted, errors: &Fallibility, rewrite: impl Fn(&Expr) -> Option<Expr>) -> Wanted {
    wanted.map(&mut |it| rewrite(&it.value).map_or(Wanted::ALWAYS, |value| clauses(&value, it.is_true, errors)))
}

fn clauses(value: &Expr, is_true: bool, errors: &Fallibility) -> Wanted {
    match &value.kind {
        ExprKind::Not(inner) => clauses(inner, !is_true, errors),
        // `NULL AND error` drops a row, but `NOT (NULL OR error)` fails it.
        ExprKind::Binary(operator @ (Operator::And | Operator::Or), one, other) if is_true || !errors.spoils(value) => {
            let parts = [one, other].map(|part| clauses(part, is_true, errors));
            if (*operator == Operator::And) == is_true { Wanted::all(parts) } else { Wanted::any(parts) }
        }
        _ if value.size() > MOST_CLAUSE_SIZE || value.depends_on_version() || columns_of([value]).len() > 1 => {
            Wanted::ALWAYS
        }
        _ => Wanted::Leaf(Clause { value: value.clone(), is_true }),
    }
}
