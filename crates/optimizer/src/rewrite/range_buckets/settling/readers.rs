//! Walks from a window to all that read it, and finds for which range buckets the order or the rows can matter to any.

use baton_plan::{Expr, ExprKind, Join, JoinKind, NodeId, Relation, Scope};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::{self, And, Or};

use super::{
    Measured, quantiles,
    trace::{Threshold, Tracer, Traces},
};
use crate::{analysis::Facts, rewrite::builder::binary};

/// The walk takes every path through the graph, so it gives up after so many nodes.
const MOST_VISITS: usize = 40;

/// Two conditions over the table of range buckets.
pub(super) struct Concern {
    /// Whether a result or an error may depend on the range bucket's rows being there.
    pub is_wanted: Expr,
    /// Whether one may depend on their order.
    pub is_open: Expr,
}

impl Concern {
    /// That of a reader which takes every row, and looks at values that may differ if any of these is true.
    fn seeing<'a>(differs: impl IntoIterator<Item = &'a Expr>) -> Self {
        Self { is_wanted: constant(true), is_open: combine(Or, differs.into_iter().cloned()) }
    }

    pub fn is_always_wanted(&self) -> bool {
        self.is_wanted == constant(true)
    }

    pub fn is_always_open(&self) -> bool {
        self.is_open == constant(true)
    }

    fn with(self, operator: Operator, other: Self) -> Self {
        Self {
            is_wanted: combine(operator, [self.is_wanted, other.is_wanted]),
            is_open: combine(operator, [self.is_open, other.is_open]),
        }
    }
}

pub(super) struct Walk<'a> {
    facts: &'a Facts,
    tracer: Tracer<'a>,
    window: NodeId,
    measured: Measured,
    visits: usize,
}

impl<'a> Walk<'a> {
    /// From the window at `node`, whose table of range buckets has so many `columns`.
    pub fn new(facts: &'a Facts, node: NodeId, measured: Measured, columns: usize) -> Self {
        let thresholds = (facts.scoped.scopes[node] == Scope::EachVersion).then(Vec::new);
        Self {
            facts,
            tracer: Tracer { graph: facts.graph(), thresholds, first_column: columns },
            window: node,
            measured,
            visits: 0,
        }
    }

    pub fn into_thresholds(self) -> Vec<Threshold> {
        self.tracer.thresholds.unwrap_or_default()
    }

    /// That of all readers of `node`.
    pub fn concern(&mut self, node: NodeId, traces: &Traces) -> Concern {
        let graph = self.facts.graph();
        self.visits += 1;
        if traces.is_empty() || self.visits > MOST_VISITS || graph.roots().contains(&node) {
            return Concern::seeing(traces.values().flat_map(|trace| &trace.differs));
        }
        let mut concern = Concern { is_wanted: constant(false), is_open: constant(false) };
        for reader in node + 1..graph.nodes.len() {
            for (side, _) in
                graph.nodes[reader].relation.inputs().into_iter().enumerate().filter(|(_, input)| *input == node)
            {
                let needed = &self.facts.needs.inputs[reader][side];
                let read = traces.iter().filter(|(at, _)| needed.contains(at)).map(|(at, trace)| (*at, trace.clone()));
                concern = concern.with(Or, self.of_reader(reader, side, node, read.collect()));
            }
        }
        concern
    }

    fn of_reader(&mut self, reader: NodeId, side: usize, input: NodeId, traces: Traces) -> Concern {
        match &self.facts.graph().nodes[reader].relation {
            Relation::Project(_, exprs) => {
                let needed = || self.facts.needs.outputs[reader].iter().map(|at| (*at, &exprs[*at]));
                let made =
                    needed().filter_map(|(at, expr)| Some((at, self.tracer.trace(expr, input, &traces)?))).collect();
                let fallible: Vec<&Expr> = needed().map(|(_, expr)| expr).filter(|expr| expr.can_fail()).collect();
                let onward = self.concern(reader, &made);
                if fallible.is_empty() { onward } else { onward.with(Or, self.evaluating(fallible, input, &traces)) }
            }
            Relation::Filter(_, condition) => self.filtered(reader, Some(condition), &traces),
            Relation::Join(left, _, join) if join.kind == JoinKind::Inner => {
                let ahead = side * self.facts.graph().width(*left);
                let moved = traces.iter().map(|(at, trace)| (at + ahead, trace.clone())).collect();
                let onward = self.filtered(reader, join.condition.as_ref(), &moved);
                let mut keys = self.evaluating(side_keys(join, side), input, &traces);
                keys.is_wanted = constant(side_keys(join, side).any(Expr::can_fail));
                onward.with(Or, keys)
            }
            Relation::Join(_, _, join) if join.kind == JoinKind::Left && side == 0 => {
                let keys = self.evaluating(side_keys(join, 0), input, &traces);
                keys.with(Or, self.evaluating(&join.condition, reader, &traces)).with(Or, self.concern(reader, &traces))
            }
            relation @ Relation::Aggregate(_, aggregation) => {
                let (graph, mut concern) = (self.facts.graph(), self.evaluating(relation.exprs(), input, &traces));
                if let Relation::Window(rows, window) = &graph.nodes[input].relation
                    && input == self.window
                    && let Some(wanted) =
                        quantiles::wanted(aggregation, (window, graph.width(*rows)), &traces, &self.measured)
                {
                    concern.is_wanted = combine(Or, wanted);
                }
                concern
            }
            _ => Concern::seeing(traces.values().flat_map(|trace| &trace.differs)),
        }
    }

    /// That of a node which passes on the rows of which a condition over its own columns is true.
    fn filtered(&mut self, node: NodeId, condition: Option<&Expr>, traces: &Traces) -> Concern {
        let conjuncts = condition.map(Expr::conjuncts).unwrap_or_default();
        let traced: Vec<_> =
            conjuncts.iter().filter_map(|conjunct| self.tracer.trace(conjunct, node, traces)).collect();
        let may_pass = combine(And, traced.iter().filter_map(|trace| Some(trace.bounds.as_ref()?[1].clone())));
        let onward = self.concern(node, traces).with(And, Concern { is_wanted: may_pass.clone(), is_open: may_pass });
        let own = Concern::seeing(traced.iter().flat_map(|trace| &trace.differs));
        onward.with(Or, Concern { is_wanted: constant(condition.is_some_and(Expr::can_fail)), ..own })
    }

    /// That of evaluating these for every row of `node`.
    fn evaluating<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>, node: NodeId, traces: &Traces) -> Concern {
        let traced: Vec<_> = exprs.into_iter().filter_map(|expr| self.tracer.trace(expr, node, traces)).collect();
        Concern::seeing(traced.iter().flat_map(|trace| &trace.differs))
    }
}

fn side_keys(join: &Join, side: usize) -> impl Iterator<Item = &Expr> {
    join.keys.iter().map(move |(left, right)| [left, right][side])
}

fn constant(value: bool) -> Expr {
    Expr::literal(value.into())
}

/// `AND` or `OR` of all, without the constants and the repeats.
fn combine(operator: Operator, conditions: impl IntoIterator<Item = Expr>) -> Expr {
    let (settling, mut kept) = (operator == Or, Vec::new());
    for condition in conditions {
        match condition.kind {
            ExprKind::Literal(ScalarValue::Boolean(Some(value))) if value == settling => return condition,
            ExprKind::Literal(ScalarValue::Boolean(Some(_))) => {}
            _ if kept.contains(&condition) => {}
            _ => kept.push(condition),
        }
    }
    kept.into_iter().reduce(|left, right| binary(operator, &left, &right)).unwrap_or_else(|| constant(!settling))
}
