//! How an input's columns are found in its files.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// By default every file has each column, under its own name. It may have others too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnMapping {
    /// The columns that some file lacked at submission.
    pub(crate) optional: BTreeSet<String>,
    /// For each column of a table with a log, what its files call it. They may lack any, or have it in a narrower type.
    #[serde(default)]
    pub(crate) stored: Option<Vec<StoredColumn>>,
    /// By column, why it cannot be read. No workflow that reads it is accepted. Where it would only break a tie, it is NULL.
    #[serde(default)]
    pub objections: BTreeMap<String, Vec<crate::Objection>>,
    /// By column, the one format that all of its dates fit, if that is neither ISO's nor the input's own.
    #[serde(default)]
    pub(crate) date_formats: BTreeMap<String, String>,
}

impl ColumnMapping {
    /// Whether every file has each column, under its own name.
    pub fn is_by_name(&self) -> bool {
        self.optional.is_empty() && self.stored.is_none()
    }

    /// A column keeps the first of each kind.
    pub(crate) fn object(&mut self, column: &str, objection: crate::Objection) {
        let known = self.objections.entry(column.into()).or_default();
        if known.iter().all(|it| it.ground != objection.ground) {
            known.push(objection);
        }
    }

    pub(crate) fn withdraw(&mut self, column: &str, is_met: impl Fn(crate::Ground) -> bool) {
        let mut known = self.objections.remove(column).unwrap_or_default();
        known.retain(|it| !is_met(it.ground));
        self.objections.extend((!known.is_empty()).then(|| (column.into(), known)));
    }
}

/// What a table's files call a column, or a child of one. That stays the same when it is renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StoredColumn {
    /// It is empty if only its id can tell it from other columns.
    pub name: String,
    /// Of an Iceberg table, the other names that it may have in a file without ids. `name` is among them if that, in other
    /// capitals, is known to mean another column.
    pub aliases: Vec<String>,
    /// Its Parquet field id, if that counts and not its name.
    pub id: Option<i64>,
    /// Its value in a file that lacks it, written as a partition's is, if that is not NULL.
    pub default: Option<String>,
    /// One for each child of its type in a plan.
    pub children: Vec<StoredColumn>,
}

impl StoredColumn {
    pub fn has_namesake(&self) -> bool {
        self.aliases.contains(&self.name)
    }
}

/// Whether two names of columns differ at most in their capitals.
pub(crate) fn is_same_in_any_case(one: &str, other: &str) -> bool {
    one.chars().flat_map(char::to_lowercase).eq(other.chars().flat_map(char::to_lowercase))
}
