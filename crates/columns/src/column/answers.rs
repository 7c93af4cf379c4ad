//! What a long-lived column of text remembers of the conditions that rules put to it.
//!
//! The planner computes a fixed condition once, but it cannot see those inside a rule set. Searching a text costs a
//! thousand times as much as reading a bit, and the bit is small beside the text.

use std::{collections::VecDeque, sync::Arc};

use baton_expr::Expr;

use super::{Column, Values};

/// A condition on one column and nothing else, and its hash.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Question(pub u64, pub Arc<Expr>);

pub(super) struct Answers {
    first_version: u64,
    /// The oldest first.
    known: VecDeque<(Question, Column)>,
}

pub(crate) enum Recall {
    Known(Column),
    /// Worth computing for every row, for [`Column::remember`].
    Wanted,
    /// The column has been seen in only one version, as a stream's is. An answer is worth keeping if it is there anyway.
    Welcome,
    /// The column is cheap to ask.
    Unwanted,
}

impl Column {
    pub(crate) fn recall(&self, question: &Question, version: u64) -> Recall {
        if self.most_answers() == 0 {
            return Recall::Unwanted;
        }
        let mut answers = self.0.answers.lock();
        let answers =
            answers.get_or_insert_with(|| Box::new(Answers { first_version: version, known: VecDeque::new() }));
        match answers.known.iter().find(|(asked, _)| asked == question) {
            Some((_, answer)) => Recall::Known(answer.clone()),
            None if answers.first_version == version => Recall::Welcome,
            None => Recall::Wanted,
        }
    }

    pub(crate) fn remember(&self, question: &Question, answer: &Column) {
        let answer = answer.materialise();
        if let Some(answers) = &mut *self.0.answers.lock() {
            if answers.known.len() >= self.most_answers() {
                answers.known.pop_front();
            }
            answers.known.push_back((question.clone(), answer));
        }
    }

    /// Without NULLs, so many take at most half as much memory as the column.
    fn most_answers(&self) -> usize {
        if self.as_constant().is_some() || self.as_unread_take().is_some() {
            return 0;
        }
        match self.values() {
            Values::Text(_) => 64,
            Values::Dictionary(codes, _) if codes.max() > i8::MAX.into() => 8,
            _ => 0,
        }
    }
}
