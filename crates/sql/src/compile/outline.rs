//! What `baton check` says of a valid workflow.

use baton_plan::Graph;
use serde::{Deserialize, Serialize};

use super::{Compiler, slashes::unseen_rules};
use crate::{
    file::Kind,
    types::{storable, type_name},
};

/// See the module.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    /// The workflow's name.
    pub name: String,
    /// The most that it runs, unless it is endless.
    pub iterations: Option<u64>,
    /// How many it has.
    pub inputs: usize,
    /// Likewise.
    pub sinks: usize,
    /// Its steps, and its state and carried tables.
    pub tables: Vec<TableOutline>,
    /// Each rule set with rules that cannot be checked before the run, and which those are.
    pub unseen_rules: Vec<(String, String)>,
}

/// A table that a query makes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableOutline {
    /// Such as `step`.
    pub kind: String,
    /// As queries write it.
    pub name: String,
    /// The name and the type of each.
    pub columns: Vec<(String, String)>,
}

impl Compiler<'_> {
    pub(super) fn outline(&self, graph: &Graph) -> Outline {
        let made = self.sections.tables.iter().enumerate();
        let made = made.filter(|(_, table)| matches!(table.kind, Kind::State | Kind::Carried | Kind::Step));
        let tables = made.filter_map(|(at, table)| {
            let fields = self.tables.get(&at)?.as_ref()?.schema.fields().iter();
            let columns = fields.map(|it| (it.name().clone(), type_name(&storable(it.data_type())))).collect();
            Some(TableOutline { kind: table.kind.noun().into(), name: table.name.value.to_string(), columns })
        });
        Outline {
            name: graph.name.to_string(),
            iterations: Some(graph.iterations).filter(|&most| most != baton_protocol::ENDLESS),
            inputs: graph.inputs.len(),
            sinks: graph.released_sinks().len(),
            tables: tables.collect(),
            unseen_rules: unseen_rules(graph).into_iter().map(|(name, rules)| (name.into(), rules)).collect(),
        }
    }
}
