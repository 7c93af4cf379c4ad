//! What a reviewer sees of a run: its tables, a stretch of a sink's rows, and why a row is there. All of it is saved.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{Version, view::RunStatus};

/// A run's state tables and sinks, in the workflow's order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tables {
    /// The state tables.
    pub state: Vec<StateTable>,
    /// The sinks.
    pub sinks: Vec<Sink>,
    /// The names of the steps and of the carried tables.
    #[serde(default)]
    pub steps: Vec<String>,
}

impl Tables {
    /// The state tables that have a [`StateTable::client`], each with that.
    pub fn of_client(&self) -> BTreeMap<String, Vec<String>> {
        self.state.iter().filter_map(|table| Some((table.name.clone(), table.client.clone()?))).collect()
    }
}

/// A table of the loop state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateTable {
    /// Its name.
    pub name: String,
    /// Its columns' names.
    pub columns: Vec<String>,
    /// Whether it has the columns `rule_id`, `predicate` and `weight`.
    pub is_rule_set: bool,
    /// If its next version comes from a client: the sinks which that is shown.
    #[serde(default)]
    pub client: Option<Vec<String>>,
}

/// A sink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sink {
    /// Its name.
    pub name: String,
    /// Its columns' names.
    pub columns: Vec<String>,
    /// The column that a key without a name stands for: the first that is `id` or ends in `_id`, or else the first.
    pub key: String,
    /// The columns that hold `rules_hit`, each with its rule set.
    pub rules_hit: Vec<(String, String)>,
    /// The carried tables that its rows are made from.
    pub carried: Vec<String>,
}

/// Some of a table's rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rows {
    /// The columns' names.
    pub columns: Vec<String>,
    /// A list of objects. It stays text, so that no number is rounded on its way.
    pub rows: Box<RawValue>,
    /// How many there are, with those that were left out.
    pub total: usize,
}

/// A stretch of the rows that one saved version gave a sink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Released {
    /// The version.
    pub version: Version,
    /// The rows, in the sink's order.
    pub table: Rows,
}

/// Where a key appears in a sink, in a stretch of the saved versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Why {
    /// The run, as of a moment when all of the stretch was saved.
    pub status: RunStatus,
    /// The columns and the values that were looked for.
    pub key: Vec<(String, String)>,
    /// The versions that have such a row, ascending.
    pub appearances: Vec<Appearance>,
    /// The first version that has been searched.
    pub first: Version,
    /// The version to go on from.
    pub next: Version,
}

/// A version in which a key appears.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Appearance {
    /// The version.
    pub version: Version,
    /// The sink's rows that have the key.
    pub found: Rows,
    /// The state that they were judged by.
    pub in_force: Vec<InForce>,
    /// The carried tables that had a say too. A preview gives their rows.
    pub carried: Vec<String>,
}

/// The first rows of a step in one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preview {
    /// The version.
    pub version: Version,
    /// The rows, in the order of their columns.
    pub table: Rows,
    /// The id of a scratch run, whose only sink has all of them for some minutes.
    pub scratch: String,
}

/// Where a row dropped out on its way to a sink.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WhyNot {
    /// The version.
    pub version: Version,
    /// The columns and the values that were looked for.
    pub key: Vec<(String, String)>,
    /// The first table on the way that lacks the row.
    pub step: String,
    /// The table before it, which has the row. There is none if the key comes into being in `step`.
    pub from: Option<String>,
    /// The rows of that table that have the key.
    pub found: Rows,
    /// The state that they met in `step`, and on the way there.
    pub in_force: Vec<InForce>,
    /// See [`Appearance::carried`].
    pub carried: Vec<String>,
    /// Each table on the way, with whether it has the row.
    pub path: Vec<(String, bool)>,
}

/// One state table, as far as it bears on some rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InForce {
    /// Its name.
    pub name: String,
    /// Columns of it that the workflow's joins tie to the sink's. Only rows that agree in these are given.
    pub matched_by: Vec<String>,
    /// For a rule set whose `rules_hit` the sink has: how many rules hit. They come first.
    pub hits: Option<usize>,
    /// Its rows.
    pub table: Rows,
}
