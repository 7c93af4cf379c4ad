//! A fork takes over its parent's tables, and runs only the `start` of new ones. So it cannot change a parameter that only those read.

use arrow::array::AsArray;
use baton_plan::Graph;
use baton_protocol::{experiments::Fork, view::Refusal};
use bytes::Bytes;

use super::{LoadedRun, inherit::Offspring};
use crate::decode_table;

/// Refuses a setting that would change nothing. `states` are the versions of the state that the fork begins with.
pub(super) fn check_settings(
    parent: &LoadedRun,
    child: &Offspring,
    fork: &Fork,
    states: &[Vec<Bytes>],
) -> Result<(), Refusal> {
    let (old, new) = (&parent.submission.definition.params, &child.checked.0.definition.params);
    let is_state = |name: &String| parent.shape.state.iter().any(|table| table.name == *name);
    let is_taken_over = |name: &String| is_state(name) || parent.shape.carried.iter().any(|table| table.name == *name);
    for (param, tables) in &child.graph.start_params {
        let is_changed = fork.params.contains_key(param) && old.get(param) != new.get(param);
        let Some(table) = tables.iter().find(|table| !fork.state.contains_key(*table)) else { continue };
        if is_changed && tables.iter().all(is_taken_over) && !is_in_rules(param, &child.graph, states) {
            let way = match is_state(table) {
                true => format!("give it other rows with `--state {table}=FILE`"),
                false => "submit a new run, as `--state` replaces no carried table".into(),
            };
            return Err(Refusal::Invalid(format!(
                "setting `{param}` would change nothing: only the `start` of `{table}` reads it, and a fork takes that table over; {way}"
            )));
        }
    }
    Ok(())
}

fn is_in_rules(param: &str, graph: &Graph, states: &[Vec<Bytes>]) -> bool {
    let (name, tables) = (format!("${param}"), states.iter().flat_map(|state| state.iter().zip(&graph.state)));
    let rule_sets = tables.filter(|(_, table)| table.schema.index_of("predicate").is_ok());
    rule_sets.filter_map(|(rows, _)| decode_table(rows).ok()).any(|rules| {
        let predicates = rules.column_by_name("predicate").and_then(|column| column.as_string_opt::<i32>());
        predicates.into_iter().flatten().flatten().any(|predicate| predicate.contains(&name))
    })
}
