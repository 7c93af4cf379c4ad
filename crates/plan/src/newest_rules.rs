//! Rule sets that a `next` applies while several versions are in flight.
//!
//! Those are the rules of the newest state, which only the coordinator has, and only once the iteration before has made
//! it. So such an operator runs at the coordinator, in a stage that waits for that state.

use crate::{Expr, ExprKind, Node, Operator, Relation, RuleCall, Stage};

impl Node {
    /// Makes its calls of rule sets apply the newest rules. Even one without a `next` may differ between versions, by an
    /// amendment or in a fork.
    pub fn apply_newest_rules(&mut self) {
        for expr in self.relation.exprs_mut() {
            expr.visit_mut(&mut |part| {
                if let ExprKind::Rules(call) = &mut part.kind {
                    call.is_newest = true;
                }
            });
        }
    }

    /// Whether it applies the newest rules, which only the coordinator has.
    pub fn needs_newest_rules(&self) -> bool {
        self.relation.exprs().into_iter().any(needs_newest_rules)
    }
}

impl Relation {
    /// Its calls of rule sets.
    pub fn rule_calls(&self) -> Vec<&RuleCall> {
        rule_calls(self.exprs())
    }
}

impl Stage {
    /// Its calls of rule sets.
    pub fn rule_calls(&self) -> Vec<&RuleCall> {
        rule_calls(self.operators().into_iter().flat_map(|pipe| exprs(&pipe.operator)).collect())
    }

    /// Whether it must wait for the newest state before it starts.
    pub fn needs_newest_rules(&self) -> bool {
        let is_needed = |operator| exprs(operator).into_iter().any(needs_newest_rules);
        self.operators().into_iter().any(|pipe| is_needed(&pipe.operator))
    }
}

fn rule_calls(mut open: Vec<&Expr>) -> Vec<&RuleCall> {
    let mut calls = Vec::new();
    while let Some(expr) = open.pop() {
        open.extend(expr.children());
        if let ExprKind::Rules(call) = &expr.kind {
            calls.push(call);
        }
    }
    calls
}

fn needs_newest_rules(expr: &Expr) -> bool {
    expr.any(&|part| matches!(&part.kind, ExprKind::Rules(call) if call.is_newest))
}

pub(crate) fn exprs(operator: &Operator) -> Vec<&Expr> {
    use Operator::*;
    match operator {
        Project(exprs) => exprs.iter().collect(),
        Filter(condition) => vec![condition],
        Join(_, join) | Fetch(_, join, _) => {
            join.keys.iter().flat_map(|(left, right)| [left, right]).chain(&join.condition).collect()
        }
        Aggregate(it) | PartialAggregate(it) | PartialMerge(it) | MergeAggregate(it) => {
            it.keys.iter().chain(it.calls.iter().flat_map(|call| &call.arguments)).collect()
        }
        Window(window) => {
            let keys = window.partition_by.iter().chain(window.order_by.iter().map(|key| &key.value));
            keys.chain(window.calls.iter().flat_map(|call| call.function.arguments())).collect()
        }
        PartialTopK { keys, order_by, .. } => keys.iter().chain(order_by.iter().map(|key| &key.value)).collect(),
        Top(top) => top.order_by.iter().map(|key| &key.value).collect(),
        Unnest(_) | Single | UnlessLast | Send(_) => vec![],
    }
}
