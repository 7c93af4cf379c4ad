//! The diagnostics about input columns whose types are in doubt.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use arrow::datatypes::{DataType, FieldRef};
use baton_plan::{ExprKind, Graph, Relation, ScopeColumn};
use baton_types::{Comparison, Doubt, Subtype, Suspicion};

use super::Compiler;
use crate::{
    doubts::{Tracker, add_subtype, without_subtype},
    file::Text,
    sql_error::SqlError,
};

impl Compiler<'_> {
    pub(super) fn check_doubts(&mut self, graph: &mut Graph) {
        let has_batches = |at: &usize| graph.inputs[*at].is_stream && graph.inputs[*at].spec.service.is_none();
        let streams = Vec::from_iter((0..graph.inputs.len()).filter(has_batches));
        if streams.is_empty() && self.doubts().next().is_none() {
            return;
        }
        let facts = Vec::from_iter(self.facts.iter().flatten());
        let mut compared = compared_columns(graph.clone(), &streams);
        for &stream in &streams {
            let accepted = &mut Arc::make_mut(&mut graph.inputs[stream].spec).accepted;
            accepted.compared = std::mem::take(&mut compared[stream]);
        }
        let by_column = facts.iter().map(|input| {
            let doubt = |name: &String| input.doubts.iter().find(|it| it.column == *name).and_then(without_subtype);
            input.schema.fields().iter().map(|field| doubt(field.name())).collect()
        });
        for sink in &self.sections.sinks {
            self.sources.insert(format!("sink `{}`", sink.name.value), sink.from.clone());
        }
        let mut tracker = Tracker::through(graph, &Vec::from_iter(by_column));
        graph.doubts = std::mem::take(&mut tracker.of_output);
        let state = graph.state.iter().map(|it| (format!("state/{}", it.name), &*it.name));
        let sinks = self.sections.sinks.iter().map(|it| (format!("sinks/{}", it.name.value), &*it.from.value));
        for (output, table) in state.chain(sinks) {
            let subtypes = self.tables[&self.positions[table]].iter().flat_map(|table| &table.subtypes);
            let doubts = graph.doubts.get_mut(&output).into_iter().flatten();
            doubts.zip(subtypes).for_each(|(doubt, subtype)| add_subtype(doubt, *subtype));
        }
        let mut errors = tracker.errors();
        errors.extend(self.doubted_rules(graph));
        for (origin, sql_error) in errors {
            let sql = self.sources.get(&*origin).unwrap_or(&self.sections.tables[0].name).clone();
            self.diagnostics.push(sql.locate(&origin, sql_error));
        }
    }

    /// A text in the workflow that reads as a rule is very likely one. Refusing it now spares a run that would fail.
    fn doubted_rules(&self, graph: &Graph) -> Option<(Arc<str>, SqlError)> {
        let (mut scopes, mut texts) = (HashSet::new(), Vec::new());
        for node in &graph.nodes {
            let mut constants = Vec::new();
            if let Relation::Values(rows) = &node.relation {
                constants.extend(rows.iter().flatten());
            }
            for expr in node.relation.exprs() {
                expr.visit(&mut |part| match &part.kind {
                    ExprKind::Literal(constant) => constants.push(constant),
                    ExprKind::Rules(call) if call.scope.iter().any(|it| it.doubt.is_some()) => {
                        scopes.insert(&call.scope);
                    }
                    _ => {}
                });
            }
            texts.extend(constants.iter().filter_map(|constant| Some((&node.origin, constant.try_as_str()??))));
        }
        texts.into_iter().find_map(|(origin, text)| {
            let errors = scopes.iter().filter_map(|scope| {
                scope.iter().find(|column| column.doubt.is_some() && names(text, &column.name))?;
                let trusted = scope.iter().map(|column| ScopeColumn { doubt: None, ..column.clone() }).collect();
                Tracker::check_predicate(&mut graph.predicates.parse(text, &trusted).ok()?, scope).err()
            });
            Some((origin.clone(), errors.min_by_key(|sql_error| sql_error.cause.clone())?))
        })
    }

    /// If a query fails for want of a number or a date, a column that it or another query names may not be meant as text.
    pub(super) fn with_likely_cause(&self, sql: &Text, sql_error: SqlError) -> SqlError {
        let is_about_text = ["VARCHAR", "Utf8", "String"].iter().any(|name| sql_error.cause.contains(name));
        let suspects = || {
            self.doubts().filter(|doubt| is_about_text && !doubt.is_certain() && doubt.suspicion != Suspicion::Codes)
        };
        let renamed =
            |doubt: &&Doubt| doubt.refused.is_some() && self.sources.values().any(|it| names(&it.value, &doubt.column));
        match suspects().find(|doubt| names(&sql.value, &doubt.column)).or_else(|| suspects().find(renamed)) {
            Some(doubt) => SqlError { hint: format!("{}; {}", doubt.cause(), doubt.hint()), ..sql_error },
            None => sql_error,
        }
    }

    /// Those of an input's columns. Texts differ only if some input has a `char(n)`.
    pub(super) fn subtypes_of(&self, input: &crate::InputFacts) -> Vec<Subtype> {
        let has_chars = self.doubts().filter_map(Doubt::subtype).any(Subtype::is_char);
        let of_column = |field: &FieldRef| {
            let other = if has_chars && field.data_type().is_string() { Subtype::Varchar } else { Subtype::Plain };
            input.doubts.iter().find(|it| it.column == *field.name()).and_then(Doubt::subtype).unwrap_or(other)
        };
        input.schema.fields().iter().map(of_column).collect()
    }

    fn doubts(&self) -> impl Iterator<Item = &Doubt> {
        self.facts.iter().flatten().flat_map(|input| &input.doubts)
    }
}

/// By input and column, the first comparison that would be refused if a later batch of these `streams` raised a doubt.
fn compared_columns(mut graph: Graph, streams: &[usize]) -> Vec<BTreeMap<String, Comparison>> {
    let mut doubts = Vec::from_iter(graph.inputs.iter().enumerate().map(|(at, input)| {
        let possible = |field: &FieldRef| {
            (streams.contains(&at) && input.spec.declared(field.name()).is_none()).then_some(())?;
            let (suspicion, first) = match field.data_type() {
                number if number.is_integer() || *number == DataType::Float64 => {
                    (Suspicion::Codes, Comparison::Grouping)
                }
                DataType::Utf8 => (Suspicion::Numbers, Comparison::Order),
                _ => return None,
            };
            let (column, file) = (field.name().clone(), input.name.clone());
            Some(Arc::new(Doubt { column, file, suspicion, refused: Some(first), quoted: None }))
        };
        Vec::from_iter(input.schema.fields().iter().map(possible))
    }));
    let (mut compared, mut has_more) = (vec![BTreeMap::new(); doubts.len()], !streams.is_empty());
    // Where two doubts meet, one hides the other until it is taken away.
    while std::mem::take(&mut has_more) {
        let refused = Tracker::through(&mut graph, &doubts).first_refused();
        for (doubts, compared) in doubts.iter_mut().zip(&mut compared) {
            for doubt in doubts.iter_mut().filter_map(|it| it.take_if(|it| refused.contains_key(&*it))) {
                compared.insert(doubt.column.clone(), refused[&doubt]);
                has_more = true;
            }
        }
    }
    compared
}

fn names(sql: &str, column: &str) -> bool {
    let (sql, name) = (sql.to_lowercase(), column.to_lowercase());
    let is_word = |it: char| it.is_alphanumeric() || it == '_';
    sql.match_indices(&name)
        .any(|(at, _)| !sql[..at].ends_with(is_word) && !sql[at + name.len()..].starts_with(is_word))
}
