//! Leaves out the columns that no rule is likely to name, and the texts that rules are likely to test in fixed ways only.
//!
//! A predicate may name any column of its query's `FROM`, but to keep them all would double the prepared table. So we
//! follow the `predicate` column back to the text that it is made of, and keep the columns that this text mentions. If it
//! mentions `notes` only as `notes LIKE '%police%'`, the call gets the result of that test in place of the column. A wrong
//! guess costs time only: see [`baton_plan::EvalError::PrunedColumn`].

mod fixed_parts;
mod vocabulary;

use baton_plan::{Expr, ExprKind, Graph, RuleCall, ScopeColumn, inline};

use self::{fixed_parts::FixedParts, vocabulary::Vocabulary};

/// Takes from each rule call the arguments that its rule set is not expected to need.
pub(crate) fn prune_rule_columns(mut graph: Graph) -> Graph {
    let vocabularies: Vec<_> = (0..graph.state.len()).map(|state| Vocabulary::of(&graph, state)).collect();
    let mut fixed_parts = FixedParts::new(graph.predicates.clone());
    for expr in graph.nodes.iter_mut().flat_map(|node| node.relation.exprs_mut()) {
        expr.visit_mut(&mut |part| {
            if let ExprKind::Rules(call) = &mut part.kind {
                prune(call, &vocabularies[call.state], &mut fixed_parts);
            }
        });
    }
    graph
}

/// Leaves each rule call only the arguments whose names are in the workflow's own text of its rules.
pub(crate) fn keep_named_columns(mut graph: Graph) -> Graph {
    let vocabularies: Vec<_> = (0..graph.state.len()).map(|state| Vocabulary::of(&graph, state)).collect();
    for expr in graph.nodes.iter_mut().flat_map(|node| node.relation.exprs_mut()) {
        expr.visit_mut(&mut |part| {
            let ExprKind::Rules(call) = &mut part.kind else { return };
            for (argument, column) in call.arguments.iter_mut().zip(call.scope.iter()) {
                argument.take_if(|_| vocabularies[call.state].naming(column).next().is_none());
            }
        });
    }
    graph
}

fn prune(call: &mut RuleCall, vocabulary: &Vocabulary, fixed_parts: &mut FixedParts) {
    let values: Vec<Expr> = call.arguments.iter().flatten().cloned().collect();
    assert_eq!(values.len(), call.scope.len(), "a call has all its arguments until now");
    let mut scope = call.scope.to_vec();
    for (position, column) in call.scope.iter().enumerate() {
        if !vocabulary.may_name(column) {
            call.arguments[position] = None;
        } else if let Some(parts) = fixed_parts.of(vocabulary, &call.scope, position) {
            call.arguments[position] = None;
            call.arguments.extend(parts.iter().map(|part| Some(inline(part, &values))));
            scope.extend(parts.into_iter().map(ScopeColumn::standing_for));
        }
    }
    if scope.len() > call.scope.len() {
        call.scope = scope.into();
    }
}
