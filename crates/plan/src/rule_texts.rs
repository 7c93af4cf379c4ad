//! The constant texts that the predicates of one rule set are made of.

use std::collections::{BTreeSet, HashSet};

use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use crate::{Expr, ExprKind, Graph, NodeId, Relation, holds_text};

/// What a rule set's predicates are made of, in any version.
#[derive(Default)]
pub struct RuleTexts {
    /// The constants.
    pub fragments: BTreeSet<Fragment>,
    /// Whether some of the text is in an input's files, where the planner cannot see it.
    pub has_unseen_text: bool,
}

/// A constant that may become a part of a predicate.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Fragment {
    /// Its text.
    pub text: String,
    /// Where in the predicate.
    pub place: Place,
}

impl Fragment {
    /// Whether it is a predicate by itself.
    pub fn is_whole(&self) -> bool {
        self.place == Place::default()
    }
}

/// How a text gets into a predicate. By default it is the whole predicate.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    /// Whether other text comes before it.
    pub follows_text: bool,
    /// Whether other text comes after it.
    pub precedes_text: bool,
    /// Whether it goes through anything but concatenation, such as `replace`.
    pub is_edited: bool,
}

/// Columns that have yet to be followed back.
type Pending = Vec<(NodeId, usize, Place)>;

impl RuleTexts {
    /// Of the table at this position of the state.
    pub fn of(graph: &Graph, state: usize) -> Self {
        let table = &graph.state[state];
        let mut texts = Self::default();
        let Ok(predicate) = table.schema.index_of("predicate") else { return texts };
        let mut pending = Vec::from([table.start, table.next].map(|node| (node, predicate, Place::default())));
        let mut seen = HashSet::new();
        while let Some((node, column, place)) = pending.pop() {
            if holds_text(graph.nodes[node].schema.field(column).data_type()) && seen.insert((node, column, place)) {
                texts.follow(graph, node, column, place, &mut pending);
            }
        }
        texts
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
            self.fragments.insert(Fragment { text: value.to_string(), place });
        }
    }
}
