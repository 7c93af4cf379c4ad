//! What a run's workflow says of the tables that clients get.

use arrow::datatypes::Schema;
use baton_host::Turn;
use baton_plan::Graph;
use baton_protocol::{
    review::{Sink, StateTable, Tables},
    view::Refusal,
};

use crate::{Worker, unavailable};

const RULE_COLUMNS: [&str; 3] = ["rule_id", "predicate", "weight"];

impl Worker {
    /// A run's state tables and sinks, without rows.
    pub async fn tables(&self, id: &str) -> Result<Tables, Refusal> {
        let parts = &self.parts;
        let entry = parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.existing(&entry, id).await?;
        let submission = parts.submissions.load(record).await.map_err(Refusal::Unavailable)?;
        let turn = Turn::brief(&record.facts.owner, id);
        let outline = move || {
            let graph = submission.definition.compile().ok()?;
            Some(Tables {
                state: graph.state.iter().map(state_table).collect(),
                sinks: graph.sinks.iter().map(|table| sink(&graph, table)).collect(),
            })
        };
        let tables = parts.fleet.host.compute(turn, outline).await;
        tables.ok_or_else(|| Refusal::Invalid("the run was accepted by another release of Baton".into()))
    }
}

fn state_table(table: &baton_plan::StateTable) -> StateTable {
    let is_rule_set = RULE_COLUMNS.iter().all(|name| table.schema.index_of(name).is_ok());
    StateTable { name: table.name.clone(), columns: names(&table.schema), is_rule_set }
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
