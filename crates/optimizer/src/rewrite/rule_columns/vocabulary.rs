//! The constant texts that the predicates of one rule set are made of.

use std::collections::{BTreeSet, HashSet};

use baton_plan::{Expr, ExprKind, Graph, NodeId, Relation, ScopeColumn, holds_text};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use crate::analysis::is_free_text;

#[derive(Default)]
pub(super) struct Vocabulary {
    /// Each with its text in lower case.
    fragments: BTreeSet<(Fragment, String)>,
    /// Whether some of the text is in an input's files, where the planner cannot see it.
    has_unseen_text: bool,
}

/// A constant that may become a part of a predicate.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fragment {
    pub text: String,
    pub place: Place,
}

/// How a text gets into a predicate. By default it is the whole predicate.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Place {
    pub follows_text: bool,
    pub precedes_text: bool,
    /// Whether it goes through anything but concatenation, such as `replace`.
    pub is_edited: bool,
}

/// Columns that have yet to be followed back.
type Pending = Vec<(NodeId, usize, Place)>;

impl Vocabulary {
    pub fn of(graph: &Graph, state: usize) -> Self {
        let table = &graph.state[state];
        let mut vocabulary = Self::default();
        let Ok(predicate) = table.schema.index_of("predicate") else { return vocabulary };
        let mut pending = Vec::from([table.start, table.next].map(|node| (node, predicate, Place::default())));
        let mut seen = HashSet::new();
        while let Some((node, column, place)) = pending.pop() {
            if holds_text(graph.nodes[node].schema.field(column).data_type()) && seen.insert((node, column, place)) {
                vocabulary.follow(graph, node, column, place, &mut pending);
            }
        }
        vocabulary
    }

    pub fn may_name(&self, column: &ScopeColumn) -> bool {
        self.may_name_unseen(column) || self.naming(column).next().is_some()
    }

    /// Whether to expect the column's name in text that comes from an input.
    pub fn may_name_unseen(&self, column: &ScopeColumn) -> bool {
        self.has_unseen_text && !is_free_text(&column.name.to_lowercase(), &column.data_type)
    }

    /// The fragments that have the column's name in them.
    pub fn naming(&self, column: &ScopeColumn) -> impl Iterator<Item = &Fragment> {
        let name = column.name.to_lowercase();
        self.fragments.iter().filter(move |(_, text)| has_word(text, &name)).map(|(fragment, _)| fragment)
    }

    fn follow(&mut self, graph: &Graph, node: NodeId, column: usize, place: Place, pending: &mut Pending) {
        match &graph.nodes[node].relation {
            Relation::Input(_) => self.has_unseen_text = true,
            Relation::Values(rows) => rows.iter().for_each(|row| self.note(&row[column], place)),
            Relation::State(state) | Relation::NewestState(state) => {
                let table = &graph.state[*state];
                pending.extend([table.start, table.next].map(|node| (node, column, place)));
            }
            Relation::Carried(carried) => {
                let table = &graph.carried[*carried];
                pending.extend([table.start].into_iter().chain(table.update).map(|node| (node, column, place)));
            }
            _ => {
                for (input, expr) in graph.makers(node, column) {
                    self.follow_expr(input, &expr, place, pending);
                }
            }
        }
    }

    fn follow_expr(&mut self, input: NodeId, expr: &Expr, place: Place, pending: &mut Pending) {
        match &expr.kind {
            ExprKind::Literal(value) => return self.note(value, place),
            ExprKind::Column(column) => return pending.push((input, *column, place)),
            _ => {}
        }
        let is_concatenation = match &expr.kind {
            ExprKind::Function(function, _) => function.name() == "concat",
            kind => matches!(kind, ExprKind::Binary(Operator::StringConcat, ..)),
        };
        let children = expr.children();
        for (position, child) in children.iter().enumerate() {
            let place = match expr.kind {
                _ if is_concatenation => Place {
                    follows_text: place.follows_text || position > 0,
                    precedes_text: place.precedes_text || position + 1 < children.len(),
                    ..place
                },
                ExprKind::Case(..) | ExprKind::Cast(_) | ExprKind::IsNull(_) | ExprKind::Not(_) => place,
                _ => Place { is_edited: true, ..place },
            };
            self.follow_expr(input, child, place, pending);
        }
    }

    fn note(&mut self, value: &ScalarValue, place: Place) {
        if holds_text(&value.data_type()) {
            let text = value.to_string();
            let lower_case = text.to_lowercase();
            self.fragments.insert((Fragment { text, place }, lower_case));
        }
    }
}

fn has_word(text: &str, word: &str) -> bool {
    let is_letter = |c: char| c.is_alphanumeric() || c == '_';
    let stands_alone = |at: usize| !text[..at].ends_with(is_letter) && !text[at + word.len()..].starts_with(is_letter);
    text.match_indices(word).any(|(at, _)| stands_alone(at))
}
