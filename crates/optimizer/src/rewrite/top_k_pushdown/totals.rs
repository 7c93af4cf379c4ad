//! Computes an aggregate only as far as a join is going to look at it.

use arrow::datatypes::DataType::{Boolean, Float64, Int64};
use baton_functions::Failure;
use baton_plan::{AggregateCall, AggregateFunction, Expr, Join, JoinKind, NodeId, Relation};
use datafusion_expr::Operator;

use super::path::{Step, is_private};
use crate::{
    analysis::Facts,
    rewrite::builder::{Builder, aggregate, binary, cast, count},
};

/// Well short of what a `BIGINT` holds, so that rounding does not matter.
const SAFE_SUM: f64 = 9e18;

/// An aggregate on the other side of a join, perhaps behind some filters and projections.
#[derive(Clone)]
pub(super) struct Totals {
    /// Keys of the join, each with the key of the aggregate that it is. There is at least one.
    keys: Vec<(usize, usize)>,
    /// The positions of the calls whose overflow could reach a result. To look at another would read columns for nothing.
    needed_calls: Vec<usize>,
}

impl Totals {
    /// The one that the rows from `side` meet in `node`, if leaving groups out of it loses no error but an overflow.
    pub fn joined_by(node: NodeId, side: usize, facts: &Facts, readers: &[usize]) -> Option<Self> {
        let nodes = &facts.graph().nodes;
        let Relation::Join(left, right, join) = &nodes[node].relation else { return None };
        let columns = join.keys.iter().map(|(left, right)| [right, left][side].as_column());
        let mut keys: Vec<_> = columns.enumerate().filter_map(|(key, column)| Some((key, column?))).collect();
        let mut node = *[right, left][side];
        while is_private(facts, readers, node) && !nodes[node].relation.exprs().into_iter().any(Expr::can_fail) {
            node = match &nodes[node].relation {
                Relation::Filter(input, _) => *input,
                Relation::Project(input, exprs) => {
                    keys = keys.into_iter().filter_map(|(key, at)| Some((key, exprs[at].as_column()?))).collect();
                    *input
                }
                Relation::Aggregate(_, aggregation) => {
                    keys.retain(|(_, at)| aggregation.keys.get(*at).is_some_and(Expr::groups_exactly));
                    let is_guarded = |call: &AggregateCall| !may_overflow(call) || call.data_type == Int64;
                    let needed = facts.needs.outputs[node].iter();
                    let needed_calls = needed.filter_map(|column| column.checked_sub(aggregation.keys.len())).collect();
                    let is_safe = !keys.is_empty() && aggregation.calls.iter().all(is_guarded);
                    return is_safe.then_some(Self { keys, needed_calls });
                }
                _ => break,
            };
        }
        None
    }
}

fn may_overflow(call: &AggregateCall) -> bool {
    match call.function.failure() {
        Failure::Never => false,
        Failure::SumOverflows => !call.data_type.is_floating(),
    }
}

impl Builder<'_> {
    /// The other side of a join, with just the groups that its own side has the keys of.
    pub(super) fn for_keys_of(&mut self, relation: &Relation, step: &Step) -> NodeId {
        let (Relation::Join(_, _, join), Some(totals)) = (relation, &step.totals) else {
            unreachable!("it has totals")
        };
        let inputs = relation.inputs();
        self.with_fewer_rows(inputs[1 - step.side], &mut |builder, rows, aggregation| {
            let pair = |&(key, at): &(usize, usize)| {
                (aggregation.keys[at].clone(), [&join.keys[key].0, &join.keys[key].1][step.side].clone())
            };
            let keys = totals.keys.iter().map(pair).collect();
            let semi = Join {
                kind: JoinKind::Semi,
                keys,
                nulls_match: join.nulls_match,
                condition: None,
                is_subquery: false,
                domain: vec![],
            };
            builder.add(Relation::Join(rows, inputs[step.side], semi), builder.fields(rows))
        })
    }

    /// The other side of a join, or none of it while `short` is empty. If some group's sum could overflow, it is
    /// computed all the same, so that the run fails where the sequential program does.
    pub(super) fn only_if_any(&mut self, short: NodeId, relation: &Relation, step: &Step) -> NodeId {
        let needed_calls = &step.totals.as_ref().expect("it has totals").needed_calls;
        self.with_fewer_rows(relation.inputs()[1 - step.side], &mut |builder, rows, aggregation| {
            let mut reasons = vec![short];
            for call in needed_calls.iter().map(|&call| &aggregation.calls[call]).filter(|call| may_overflow(call)) {
                reasons.extend(call.arguments.iter().map(|value| builder.could_overflow(rows, value)));
            }
            let yes = |reason| Relation::Project(reason, vec![Expr::literal(true.into())]);
            let fields = || vec![("is_wanted".to_owned(), Boolean)];
            let reasons = reasons.into_iter().map(|reason| builder.add(yes(reason), fields())).collect();
            let reasons = builder.add(Relation::Union(reasons), fields());
            builder.among(JoinKind::Semi, rows, &[], reasons)
        })
    }

    /// One row if any of these values could add up to too much, and else none.
    fn could_overflow(&mut self, rows: NodeId, value: &Expr) -> NodeId {
        let extreme = |function| aggregate(function, value.clone(), &value.data_type);
        let calls = [
            ("values", count()),
            ("least", extreme(AggregateFunction::MIN)),
            ("most", extreme(AggregateFunction::MAX)),
        ];
        let range = self.aggregate(rows, &[], calls.into_iter().map(|(name, call)| (name.into(), call)).collect());
        let [values, least, most] = [0, 1, 2].map(|at| cast(self.graph.column(range, at), &Float64));
        let beyond = |operator, extreme: &Expr, bound: f64| {
            binary(operator, &binary(Operator::Multiply, &values, extreme), &Expr::literal(bound.into()))
        };
        let sides = [beyond(Operator::Lt, &least, -SAFE_SUM), beyond(Operator::Gt, &most, SAFE_SUM)];
        self.filter(range, binary(Operator::Or, &sides[0], &sides[1]))
    }

    /// Copies `node` and what is below it, down to an aggregate, which then reads what `fewer` makes of its rows.
    fn with_fewer_rows(
        &mut self,
        node: NodeId,
        fewer: &mut dyn FnMut(&mut Self, NodeId, &baton_plan::Aggregation) -> NodeId,
    ) -> NodeId {
        let mut copy = self.graph.nodes[node].clone();
        *copy.relation.inputs_mut()[0] = match &copy.relation {
            Relation::Aggregate(rows, aggregation) => fewer(self, *rows, aggregation),
            relation => self.with_fewer_rows(relation.inputs()[0], fewer),
        };
        self.graph.add(copy)
    }
}
