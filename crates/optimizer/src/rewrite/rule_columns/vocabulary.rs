//! Which columns the predicates of one rule set may name, going by the constant texts that they are made of.

use baton_plan::{Fragment, Graph, RuleTexts, ScopeColumn};

use crate::analysis::is_free_text;

pub(super) struct Vocabulary {
    /// Each with its text in lower case.
    fragments: Vec<(String, Fragment)>,
    has_unseen_text: bool,
}

impl Vocabulary {
    pub fn of(graph: &Graph, state: usize) -> Self {
        let RuleTexts { fragments, has_unseen_text } = RuleTexts::of(graph, state);
        Self { fragments: fragments.into_iter().map(|it| (it.text.to_lowercase(), it)).collect(), has_unseen_text }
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
        self.fragments.iter().filter(move |(text, _)| has_word(text, &name)).map(|(_, fragment)| fragment)
    }
}

fn has_word(text: &str, word: &str) -> bool {
    let is_letter = |c: char| c.is_alphanumeric() || c == '_';
    let stands_alone = |at: usize| !text[..at].ends_with(is_letter) && !text[at + word.len()..].starts_with(is_letter);
    text.match_indices(word).any(|(at, _)| stands_alone(at))
}
