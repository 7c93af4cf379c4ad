//! Refuses a workflow that reads a column to which its input has an [objection](baton_connectors::Objection).
//!
//! A column is read if it can reach a result, decide which rows do, or is named by a rule in the workflow's text. Any
//! other such column is NULL where it would break a tie, and a rule that comes later cannot name it.

use std::{collections::BTreeSet, sync::Arc};

use baton_connectors::{Ground, Objection, Snapshot};
use baton_plan::{Columns, Expr, ExprKind, Graph, Relation, columns_of};
use baton_protocol::view::{Diagnostic, Mend};
use baton_sql::InputPath;
use datafusion_common::ScalarValue;

/// So many are told of one input. The lines to paste meet all.
const MOST_TOLD: usize = 3;

/// One diagnostic for each of the `inputs` of which the `graph` reads such a column.
pub(crate) fn check(
    workflow: &str,
    graph: &Graph,
    paths: &[InputPath],
    inputs: &[Snapshot],
) -> Result<(), Vec<Diagnostic>> {
    let found = Vec::from_iter(paths.iter().zip(met_by(graph, inputs)).filter_map(|(path, met)| {
        let mend = declarations(workflow, path, &met);
        Some(Diagnostic { mend, ..diagnostic((path, met))? })
    }));
    if found.is_empty() { Ok(()) } else { Err(found) }
}

/// For a `workflow` that does not compile, perhaps because such a column has no proper type: about those that it names.
pub(crate) fn likely_causes(workflow: &str, paths: &[InputPath], inputs: &[Snapshot]) -> Vec<Diagnostic> {
    let text = workflow.to_lowercase();
    let is_named = |column: &str| {
        let is_in_word = |next: Option<char>| next.is_some_and(|it| it.is_alphanumeric() || it == '_');
        let is_word = |(at, name): (usize, &str)| {
            !is_in_word(text[..at].chars().next_back()) && !is_in_word(text[at + name.len()..].chars().next())
        };
        !column.is_empty() && text.match_indices(&column.to_lowercase()).any(is_word)
    };
    let is_untyped = |it: &Objection| matches!(it.ground, Ground::Ambiguous | Ground::Unreadable);
    let of_input = |(path, input): (&InputPath, &Snapshot)| {
        let named = Vec::from_iter(
            objections(input).filter(|(_, column, _)| is_named(column)).map(|(_, column, it)| (column, it)),
        );
        let were_text = Vec::from_iter(named.iter().filter(|(column, it)| it.keeping_text(column).is_some()).copied());
        let mend = declarations(workflow, path, &were_text);
        let is_cause = !were_text.is_empty() || named.iter().any(|(_, it)| is_untyped(it));
        is_cause.then(|| Some(Diagnostic { mend, ..diagnostic((path, named))? }))?
    };
    paths.iter().zip(inputs).filter_map(of_input).collect()
}

/// For each input, the objections to the columns that are read. If one of those lacks a declaration, so do here all that
/// could break a tie or be named by a rule, for the answer to be that of a fixed input.
fn met_by<'a>(graph: &Graph, inputs: &'a [Snapshot]) -> Vec<Vec<(&'a str, &'a Objection)>> {
    if inputs.iter().all(|input| input.mapping.objections.is_empty()) {
        return vec![Vec::new(); inputs.len()];
    }
    let columns = baton_optimizer::used_columns(graph).into_iter().zip(baton_optimizer::readable_columns(graph));
    let of_input = |(input, (used, readable)): (&'a Snapshot, (Columns, Columns))| {
        let (mut met, rest): (Vec<_>, Vec<_>) = objections(input).partition(|(at, ..)| used.contains(at));
        if met.iter().any(|(.., it)| it.ground == Ground::Undeclared) {
            let is_sole = |column: &str| input.mapping.objections[column].len() == 1;
            met.extend(rest.iter().filter(|(at, column, it)| {
                readable.contains(at) && it.ground == Ground::Undeclared && is_sole(column)
            }));
        }
        met.into_iter().map(|(_, column, objection)| (column, objection)).collect()
    };
    inputs.iter().zip(columns).map(of_input).collect()
}

/// Each with its column's position and name, in the order of the columns.
fn objections(input: &Snapshot) -> impl Iterator<Item = (usize, &str, &Objection)> {
    let schema = input.schema();
    (0..schema.fields().len()).flat_map(move |at| {
        let of_column = input.mapping.objections.get_key_value(schema.field(at).name());
        of_column.into_iter().flat_map(move |(column, all)| all.iter().map(move |it| (at, column.as_str(), it)))
    })
}

fn diagnostic((input, mut met): (&InputPath, Vec<(&str, &Objection)>)) -> Option<Diagnostic> {
    let (InputPath { name, line, column, spec, .. }, hint) = (input, baton_connectors::advice(&input.spec, &met));
    let first_undeclared = met.iter().find(|(_, it)| it.ground == Ground::Undeclared).copied();
    met.retain(|(_, it)| it.ground != Ground::Undeclared);
    met.extend(first_undeclared);
    let mut told = Vec::from_iter(met.iter().take(MOST_TOLD).map(|(_, it)| it.message.clone()));
    if met.len() > MOST_TOLD {
        told.push(format!("and so on in other columns of `{}`", spec.path));
    }
    let cause = format!("input `{name}`: {}", told.join("; "));
    (!told.is_empty()).then_some(Diagnostic { mend: None, line: *line, column: *column, cause, hint })
}

/// Declares the types that the release before gave. Every other objection takes a decision.
fn declarations(workflow: &str, input: &InputPath, met: &[(&str, &Objection)]) -> Option<Mend> {
    let undeclared = met.iter().filter(|(_, it)| it.ground == Ground::Undeclared);
    let kept = Vec::from_iter(undeclared.map(|&(column, it)| (column, it.keeping_answer(column))));
    let undeclared = Vec::from_iter(kept.iter().map(|(column, it)| (*column, it)));
    let keys = baton_connectors::mended_keys(&input.spec, &undeclared);
    let lines = Vec::from_iter(keys.iter().map(|(key, value)| format!("`{key}: {value}`"))).join(" and ");
    let note = format!(
        "wrote {lines} for `{}`, by its first batch or its present files alone. Later ones must fit, as before",
        input.name
    );
    (!keys.is_empty())
        .then(|| Some(Mend { edits: baton_sql::additions_to_input(workflow, &input.name, &keys)?, note }))?
}

/// Takes from each rule call the values that come from such columns, and tells each stream which columns no plan reads.
pub(crate) fn leave_out(graph: &mut Graph, inputs: &[Snapshot]) {
    if inputs.iter().any(|input| !input.mapping.objections.is_empty()) {
        hide_from_rules(graph, inputs);
    }
    if graph.inputs.iter().any(|input| input.is_stream) {
        let readable = baton_optimizer::readable_columns(graph);
        for (input, readable) in graph.inputs.iter_mut().zip(readable).filter(|(input, _)| input.is_stream) {
            let unread = input.schema.fields().iter().enumerate().filter(|(at, _)| !readable.contains(at));
            Arc::make_mut(&mut input.spec).unread = unread.map(|(_, field)| field.name().clone()).collect();
        }
    }
}

fn hide_from_rules(graph: &mut Graph, inputs: &[Snapshot]) {
    let mut refused: Vec<Columns> = Vec::new();
    for node in 0..graph.nodes.len() {
        let (mut below, mut width) = (Columns::new(), 0);
        for input in graph.nodes[node].relation.inputs() {
            below.extend(refused[input].iter().map(|column| width + column));
            width += graph.width(input);
        }
        let mut hide = |part: &mut Expr| {
            let ExprKind::Rules(call) = &mut part.kind else { return };
            for (at, value) in call.arguments.iter_mut().enumerate() {
                let Some(value) = value.as_mut().filter(|it| !columns_of([&**it]).is_disjoint(&below)) else {
                    continue;
                };
                *value = Expr::literal(ScalarValue::try_new_null(&value.data_type).expect("every type has a NULL"));
                Arc::make_mut(&mut call.scope)[at].is_refused = true;
            }
        };
        graph.nodes[node].relation.exprs_mut().into_iter().for_each(|expr| expr.visit_mut(&mut hide));
        let is_refused = |&column: &usize| {
            graph.makers(node, column).iter().any(|(input, expr)| !columns_of([expr]).is_disjoint(&refused[*input]))
        };
        refused.push(match graph.nodes[node].relation {
            Relation::Input(input) => BTreeSet::from_iter(objections(&inputs[input]).map(|(at, ..)| at)),
            _ => (0..graph.width(node)).filter(is_refused).collect(),
        });
    }
}
