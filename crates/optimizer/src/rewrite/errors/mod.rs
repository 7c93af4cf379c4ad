//! Rewrites a graph so that it carries errors as values. This is the engine's definition of when a run fails.
//!
//! The rule is in docs/workflows.md: an expression that fails gives an error in place of its value, and the run fails
//! only when an error reaches a sink, the state, a carried table or `until`.
//!
//! A run starts with a plan that does none of this, and stops at the first expression that fails. That failure is only
//! a suspicion: the run goes back to its last saved version, and carries on with a plan of the graph that is made here.
//! So the other rewrites may evaluate an expression for any rows they like, and may skip any row that is sure to be
//! dropped. They must only never skip an evaluation whose error would have reached a result.
//!
//! In the new graph a column that may hold errors has a second column with their messages, and a node whose rows may
//! have failed has a column for that. Nothing in it can fail, except one projection in front of each result,
//! and those that [`strictness`] adds.

mod failing_row;
mod grouping;
mod join;
mod rows;
mod strictness;

use arrow::datatypes::DataType;
use baton_plan::{Columns, Expr, ExprKind, Graph, NodeId, Relation};
use datafusion_common::ScalarValue;

pub(crate) use self::rows::null;
use self::rows::{Rows, attempt, first_error, only_if, raise};
use super::{
    builder::{Builder, either, is_null, not},
    drop_unread,
};

/// A graph with the same answer, which fails exactly when the rule says so.
pub(crate) fn track_errors(mut graph: Graph) -> Graph {
    let strict = strictness::strict_columns(&graph);
    let originals = std::mem::take(&mut graph.nodes);
    let mut tracked: Vec<Rows> = Vec::new();
    for (owner, strict) in originals.iter().zip(&strict) {
        let inputs: Vec<Rows> = owner.relation.inputs().into_iter().map(|input| tracked[input].clone()).collect();
        tracked.push(Builder { graph: &mut graph, owner }.track(inputs, strict));
    }
    let roots = graph.results();
    let check = |(root, is_feedback): (NodeId, bool)| {
        Builder { graph: &mut graph, owner: &originals[root] }.check(&tracked[root], is_feedback)
    };
    let checked: Vec<NodeId> = roots.into_iter().map(check).collect();
    graph.roots_mut().into_iter().zip(checked).for_each(|(root, checked)| *root = checked);
    failing_row::quote_rows(drop_unread(graph))
}

impl Builder<'_> {
    /// The owner's rows, from those of its inputs.
    fn track(&mut self, mut inputs: Vec<Rows>, strict: &Columns) -> Rows {
        let owner = self.owner;
        if !owner.can_fail() && inputs.iter().all(Rows::is_clean) {
            let mut node = owner.clone();
            node.relation.inputs_mut().into_iter().zip(&inputs).for_each(|(input, rows)| *input = rows.node);
            let node = self.graph.add(node);
            return Rows { node, columns: self.graph.columns(node), failure: None };
        }
        let mut input = inputs[0].clone();
        let parts = match &self.fail_early(&mut input, strict) {
            Relation::Project(_, exprs) => {
                vec![Rows { columns: exprs.iter().map(|expr| input.bind(expr)).collect(), ..input }]
            }
            Relation::Filter(_, condition) => vec![self.keep(&input, &input.bind(condition))],
            Relation::Join(_, _, join) => self.tracked_join(input, inputs.remove(1), join),
            Relation::Aggregate(_, aggregation) => vec![self.tracked_aggregate(&input, aggregation)],
            Relation::Window(_, window) => vec![self.tracked_window(input, window)],
            Relation::Top(_, top) => vec![self.tracked_top(input, top)],
            Relation::Single(_) => vec![self.tracked_single(&input)],
            Relation::Unnest(_, lists) => vec![self.tracked_unnest(input, lists)],
            Relation::Union(_) => inputs,
            Relation::Input(_)
            | Relation::State(_)
            | Relation::NewestState(_)
            | Relation::Carried(_)
            | Relation::Values(_) => unreachable!("stored rows hold no errors"),
        };
        self.store(parts)
    }

    /// Drops the rows of which a condition is false or NULL. A row for which it is an error stays, as a failed row.
    fn keep(&mut self, rows: &Rows, condition: &Expr) -> Rows {
        let (may_hold, error) = self.test(condition);
        let failure = first_error([rows.failure.clone(), error]);
        Rows { node: self.filter(rows.node, may_hold), columns: rows.columns.clone(), failure }
    }

    /// A list that is an error gives one failed row.
    fn tracked_unnest(&mut self, mut rows: Rows, lists: &[usize]) -> Rows {
        let (mut made, mut fields) = (self.graph.columns(rows.node), self.fields(rows.node));
        for &list in lists {
            let item = self.owner.schema.field(list).data_type();
            fields[list].1 = item.clone();
            let error = self.error_of(&rows.columns[list]);
            if let Some(error) = &error {
                let one_null = ScalarValue::new_list_nullable(&[rows::null_value(item)], item);
                let one_null = Expr::literal(ScalarValue::List(one_null));
                made[list] = either(is_null(error), attempt(&rows.columns[list]), one_null);
            }
            rows.failure = first_error([rows.failure, error.clone()]);
            rows.columns[list] = self.or_error(Expr::column(list, item.clone()), error);
        }
        let with_lists = self.add(Relation::Project(rows.node, made), self.fields(rows.node));
        Rows { node: self.add(Relation::Unnest(with_lists, lists.to_vec()), fields), ..rows }
    }

    /// The rows of a result. The node fails if any of them has failed, or holds an error.
    ///
    /// The feedback of the last iteration is no result. The node tests that itself, since its rows may be a step's, and
    /// later rules may merge it with an equal node or take it out of the loop.
    fn check(&mut self, rows: &Rows, is_feedback: bool) -> NodeId {
        let errors = rows.columns.iter().map(|column| self.error_of(column));
        let Some(error) = first_error([rows.failure.clone()].into_iter().chain(errors)) else { return rows.node };
        let is_last = Expr { kind: ExprKind::Last, data_type: DataType::Boolean };
        let error = if is_feedback { only_if(not(&is_last), error) } else { error };
        let mut values: Vec<Expr> = rows.columns.iter().map(attempt).collect();
        values[0] = raise(values[0].clone(), error);
        self.finish(Relation::Project(rows.node, values))
    }
}
