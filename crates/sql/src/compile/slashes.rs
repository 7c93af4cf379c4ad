//! Refuses each `/` of two integers, in queries, functions and the rules that are written out, and gives its mend.

use std::collections::BTreeSet;

use baton_plan::{Graph, RuleTexts};
use baton_protocol::view::{Diagnostic, Edit, Mend};
use datafusion_sql::sqlparser::{
    dialect::GenericDialect,
    tokenizer::{Location, Span, Token, Tokenizer},
};

use super::Compiler;
use crate::{
    Predicates,
    file::{Text, location_of, offset_of},
    query::Slash,
    sql_error::{Place, SqlError},
};

impl Compiler<'_> {
    /// One that is in the query `sql`, or in a function that this calls.
    pub(super) fn refuse_slash(&mut self, slash: &Slash, sql: &Text, origin: &str) {
        let function = self.sections.functions.iter().find(|(it, _)| Some(&it.name) == slash.function.as_ref());
        let (sql, origin) = function.map_or((sql, origin.into()), |(it, sql)| (sql, format!("function `{}`", it.name)));
        self.diagnostics.push(with_mend(sql.locate(&origin, slash.error(&sql.value)), slash, &sql.value));
    }

    /// Rules are data, so in general they are read when they are applied. A constant can be read now.
    pub(super) fn refuse_slashes_in_rules(&mut self, graph: &Graph) {
        let predicates = Predicates(self.declared.clone());
        let has_functions_to_mend = self.sections.functions.iter().any(|(it, _)| has_slash(&it.sql));
        for (state, table) in graph.state.iter().enumerate() {
            let calls = graph.nodes.iter().flat_map(|node| node.relation.rule_calls());
            let scopes = Vec::from_iter(calls.filter(|call| call.state == state).map(|call| &call.scope));
            if scopes.is_empty() {
                continue;
            }
            let rules = RuleTexts::of(graph, state).fragments.into_iter().filter(|it| it.is_whole());
            for rule in rules.map(|it| it.text).filter(|rule| has_functions_to_mend || has_slash(rule)) {
                for slash in scopes.iter().flat_map(|scope| predicates.slashes_of_integers(&rule, scope)) {
                    self.refuse_slash_in_rule(&slash, &rule, &table.name);
                }
            }
        }
    }

    fn refuse_slash_in_rule(&mut self, slash: &Slash, rule: &str, rule_set: &str) {
        let (name, origin) = (&self.sections.tables[self.positions[rule_set]].name, format!("a rule of `{rule_set}`"));
        if slash.function.is_some() {
            return self.refuse_slash(slash, name, &origin);
        }
        let earlier = rule[..offset_of(rule, slash.span.start)].matches('/').count();
        let known = self.diagnostics.len();
        for sql in self.sources.values().chain(self.sections.functions.iter().map(|(_, sql)| sql)) {
            for at in in_constants(&sql.value, rule, earlier) {
                let diagnostic = sql.locate(&origin, slash.error(rule).at(Span::new(at, at)));
                self.diagnostics.push(with_mend(diagnostic, slash, rule));
            }
        }
        // It is a parameter, or has been put together of constants.
        if self.diagnostics.len() == known {
            let sql_error = SqlError { place: Place::Start, ..slash.error(rule) };
            self.diagnostics.push(name.locate(&format!("{origin}, `{rule:.200}`"), sql_error));
        }
    }
}

/// Whether SQL, or a piece of it, may have a `/`.
fn has_slash(sql: &str) -> bool {
    sql.split("//").any(|part| part.contains('/'))
}

/// In each constant of `sql` that is this `text`, the `/` that has so many before it.
fn in_constants(sql: &str, text: &str, earlier: usize) -> Vec<Location> {
    let is_text = |token: &Token| match token {
        Token::SingleQuotedString(own) | Token::EscapedStringLiteral(own) => own == text,
        Token::DollarQuotedString(own) => own.value == text,
        _ => false,
    };
    let place = |span: Span| {
        let start = offset_of(sql, span.start);
        let (at, _) = sql[start..offset_of(sql, span.end)].match_indices('/').nth(earlier)?;
        Some(location_of(sql, start + at))
    };
    let tokens = Tokenizer::new(&GenericDialect, sql).tokenize_with_location().unwrap_or_default();
    tokens.iter().filter(|it| is_text(&it.token)).filter_map(|it| place(it.span)).collect()
}

fn with_mend(diagnostic: Diagnostic, slash: &Slash, sql: &str) -> Diagnostic {
    let edit = Edit { line: diagnostic.line, column: diagnostic.column, old: "/".into(), new: "//".into() };
    let note = format!("wrote `//`, which gives the whole quotient. For a fraction, write {}", slash.with_cast(sql));
    Diagnostic { mend: (!slash.is_rounded).then(|| Mend { edits: vec![edit], note }), ..diagnostic }
}

/// The rules that may have a `/` and cannot be read before the run: each rule set's name, and words that describe them.
pub fn unseen_rules(graph: &Graph) -> Vec<(&str, String)> {
    let calls = graph.nodes.iter().flat_map(|node| node.relation.rule_calls());
    let mut unseen = vec![];
    for state in BTreeSet::from_iter(calls.map(|call| call.state)) {
        let (name, texts) = (&*graph.state[state].name, RuleTexts::of(graph, state));
        let pieces = texts.fragments.iter().filter(|it| !it.is_whole() && has_slash(&it.text));
        let pieces = BTreeSet::from_iter(pieces.map(|it| &it.text));
        unseen.extend(pieces.into_iter().map(|piece| (name, format!("that a query builds with `{piece:.200}`"))));
        unseen.extend(texts.has_unseen_text.then(|| (name, "that have text from an input".into())));
    }
    unseen
}
