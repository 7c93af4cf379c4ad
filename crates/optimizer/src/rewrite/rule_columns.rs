//! Leaves out the columns that no rule is likely to name.
//!
//! A predicate may name any column of its query's `FROM`, but to keep them all would double the prepared table. So we
//! follow the `predicate` column back to the text that it is made of, and keep the columns that this text mentions. A
//! wrong guess costs time only: see [`baton_plan::EvalError::PrunedColumn`].

use std::collections::HashSet;

use baton_plan::{ExprKind, Graph, NodeId, Relation, ScopeColumn, holds_text};
use datafusion_common::ScalarValue;

use crate::analysis::is_free_text;

/// Takes from each rule call the arguments that its rule set is not expected to need.
pub(crate) fn prune_rule_columns(mut graph: Graph) -> Graph {
    let vocabularies: Vec<_> = (0..graph.state.len()).map(|state| Vocabulary::of(&graph, state)).collect();
    for expr in graph.nodes.iter_mut().flat_map(|node| node.relation.exprs_mut()) {
        expr.visit_mut(&mut |part| {
            let ExprKind::Rules(call) = &mut part.kind else { return };
            for (column, argument) in call.scope.iter().zip(&mut call.arguments) {
                argument.take_if(|_| !vocabularies[call.state].may_name(column));
            }
        });
    }
    graph
}

/// What the predicates of one rule set are made of.
#[derive(Default)]
struct Vocabulary {
    /// The constants, in lower case.
    texts: Vec<String>,
    /// Whether some of the text is in an input's files, where the planner cannot see it.
    has_unseen_text: bool,
}

impl Vocabulary {
    fn of(graph: &Graph, state: usize) -> Self {
        let table = &graph.state[state];
        let mut vocabulary = Self::default();
        let Ok(predicate) = table.schema.index_of("predicate") else { return vocabulary };
        let mut pending = vec![(table.start, predicate), (table.next, predicate)];
        let mut seen = HashSet::new();
        while let Some((node, column)) = pending.pop() {
            if holds_text(graph.nodes[node].schema.field(column).data_type()) && seen.insert((node, column)) {
                vocabulary.follow(graph, node, column, &mut pending);
            }
        }
        vocabulary
    }

    fn follow(&mut self, graph: &Graph, node: NodeId, column: usize, pending: &mut Vec<(NodeId, usize)>) {
        match &graph.nodes[node].relation {
            Relation::Input(_) => self.has_unseen_text = true,
            Relation::Values(rows) => rows.iter().for_each(|row| self.note(&row[column])),
            Relation::State(state) | Relation::NewestState(state) => {
                pending.extend([(graph.state[*state].start, column), (graph.state[*state].next, column)]);
            }
            Relation::Carried(carried) => {
                let table = &graph.carried[*carried];
                pending.extend([table.start].into_iter().chain(table.update).map(|node| (node, column)));
            }
            _ => {
                for (input, expr) in graph.makers(node, column) {
                    expr.visit(&mut |part| match &part.kind {
                        ExprKind::Literal(value) => self.note(value),
                        ExprKind::Column(column) => pending.push((input, *column)),
                        _ => {}
                    });
                }
            }
        }
    }

    fn note(&mut self, value: &ScalarValue) {
        if holds_text(&value.data_type()) {
            self.texts.push(value.to_string().to_lowercase());
        }
    }

    fn may_name(&self, column: &ScopeColumn) -> bool {
        let name = column.name.to_lowercase();
        (self.has_unseen_text && !is_free_text(&name, &column.data_type))
            || self.texts.iter().any(|text| has_word(text, &name))
    }
}

fn has_word(text: &str, word: &str) -> bool {
    let is_letter = |c: char| c.is_alphanumeric() || c == '_';
    let stands_alone = |at: usize| !text[..at].ends_with(is_letter) && !text[at + word.len()..].starts_with(is_letter);
    text.match_indices(word).any(|(at, _)| stands_alone(at))
}
