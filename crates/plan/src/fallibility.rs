//! Finds where a graph may have errors, in the sense of docs/workflows.md: in which columns, and as failed rows.
//!
//! A row with an error for a join key is paired with a row of errors, so what becomes of it depends on the order in
//! which the joins were written. The rules that move joins, or conclude anything from their keys, leave such joins alone.

use baton_functions::Failure;

use crate::{Expr, Join, JoinKind, Node, NodeId, Relation};

/// Where the rows of one node may have errors.
#[derive(Clone)]
pub struct Fallibility {
    columns: Vec<bool>,
    rows: bool,
}

impl Fallibility {
    /// For each node.
    pub fn of(nodes: &[Node]) -> Vec<Self> {
        let mut all = Vec::with_capacity(nodes.len());
        nodes.iter().for_each(|node| all.push(Self::of_node(node, &all)));
        all
    }

    /// Whether a value over the node's columns may be an error.
    pub fn spoils(&self, value: &Expr) -> bool {
        match value.as_column() {
            Some(column) => self.columns[column],
            None if value.catches_errors() => false,
            None => !value.is_total() || value.children().into_iter().any(|child| self.spoils(child)),
        }
    }

    /// The columns of a pair of rows.
    pub fn beside(&self, right: &Self) -> Self {
        Self { columns: [&self.columns[..], &right.columns].concat(), rows: self.rows || right.rows }
    }

    /// Whether the keys of a join between two nodes can never be errors.
    pub fn has_sound_keys(all: &[Self], [left, right]: [NodeId; 2], join: &Join) -> bool {
        join.keys.iter().all(|key| !all[left].spoils(&key.0) && !all[right].spoils(&key.1))
    }

    fn of_node(node: &Node, all: &[Self]) -> Self {
        let width = node.schema.fields().len();
        let throughout = |has_errors: bool| Self { columns: vec![has_errors; width], rows: has_errors };
        match &node.relation {
            Relation::Input(_)
            | Relation::State(_)
            | Relation::NewestState(_)
            | Relation::Carried(_)
            | Relation::Values(_) => throughout(false),
            Relation::Project(input, exprs) => {
                Self { columns: exprs.iter().map(|expr| all[*input].spoils(expr)).collect(), rows: all[*input].rows }
            }
            Relation::Filter(input, condition) => {
                Self { rows: all[*input].rows || all[*input].spoils(condition), ..all[*input].clone() }
            }
            Relation::Join(left, right, join) if !Self::has_sound_keys(all, [*left, *right], join) => throughout(true),
            Relation::Join(left, right, join) => Self::of_join(&all[*left], &all[*right], join),
            Relation::Aggregate(input, aggregation) => {
                let input = &all[*input];
                let mut columns: Vec<bool> = aggregation.keys.iter().map(|key| input.spoils(key)).collect();
                let rows = input.rows || columns.contains(&true);
                columns.extend(aggregation.calls.iter().map(|call| {
                    rows || call.function.failure() != Failure::Never
                        || call.arguments.iter().any(|it| input.spoils(it))
                }));
                Self { columns, rows }
            }
            Relation::Window(input, _) => {
                let mut widened = all[*input].clone();
                widened.columns.resize(width, true);
                widened
            }
            Relation::Unnest(input, lists) => {
                let input = &all[*input];
                Self { rows: input.rows || lists.iter().any(|list| input.columns[*list]), ..input.clone() }
            }
            Relation::Top(input, _) => {
                throughout(all[*input].rows || all[*input].columns.contains(&true) || node.can_fail())
            }
            Relation::Single(_) => throughout(true),
            Relation::Union(inputs) => inputs.iter().fold(throughout(false), |mut any, input| {
                any.columns.iter_mut().zip(&all[*input].columns).for_each(|(any, one)| *any |= one);
                Self { rows: any.rows || all[*input].rows, ..any }
            }),
        }
    }

    fn of_join(left: &Self, right: &Self, join: &Join) -> Self {
        let mut pair = left.beside(right);
        let has_failed_test = join.condition.as_ref().is_some_and(|condition| pair.spoils(condition));
        pair.rows |= has_failed_test;
        let (of_left, of_right) = pair.columns.split_at_mut(left.columns.len());
        if join.kind.keeps_right_rows() && (left.rows || has_failed_test) {
            of_left.fill(true);
        }
        if matches!(join.kind, JoinKind::Left | JoinKind::Full) && (right.rows || has_failed_test) {
            of_right.fill(true);
        }
        if !join.kind.gives_right_columns() {
            pair.columns.truncate(left.columns.len());
            pair.columns.extend((join.kind == JoinKind::Mark).then_some(right.rows || has_failed_test));
        }
        pair
    }
}
