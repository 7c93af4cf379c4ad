//! What a workflow says of the tables that clients get. It is kept with the submission, so no request has to compile that.

use arrow::datatypes::Schema;
use baton_plan::Graph;
use baton_protocol::review::{Sink, StateTable, Tables};
use baton_sql::Workflow;

const RULE_COLUMNS: [&str; 3] = ["rule_id", "predicate", "weight"];

pub(crate) fn tables(workflow: &Workflow, graph: &Graph) -> Tables {
    Tables {
        state: graph.state.iter().map(|table| state_table(workflow, table)).collect(),
        sinks: graph.released_sinks().iter().map(|table| sink(graph, table)).collect(),
        steps: workflow.steps(),
    }
}

fn state_table(workflow: &Workflow, table: &baton_plan::StateTable) -> StateTable {
    let is_rule_set = RULE_COLUMNS.iter().all(|name| table.schema.index_of(name).is_ok());
    StateTable {
        name: table.name.clone(),
        columns: names(&table.schema),
        is_rule_set,
        client: workflow.shown_to_client(&table.name),
    }
}

fn sink(graph: &Graph, sink: &baton_plan::Sink) -> Sink {
    let columns = names(&sink.schema);
    let key = columns.iter().find(|name| *name == "id" || name.ends_with("_id")).or(columns.first());
    let rule_set = |(name, state): (&String, &Option<usize>)| Some((name.clone(), graph.state[(*state)?].name.clone()));
    let rules_hit = columns.iter().zip(&graph.rules_hit_columns()[sink.from]).filter_map(rule_set).collect();
    let carried = graph.carried_read_by(sink.from);
    Sink { name: sink.name.clone(), key: key.cloned().unwrap_or_default(), rules_hit, columns, carried }
}

fn names(schema: &Schema) -> Vec<String> {
    schema.fields().iter().map(|field| field.name().clone()).collect()
}
