//! How an input's columns are found in its files.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// By default every file has each column, under its own name. It may have others too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnMapping {
    /// The columns that are NULL in a file that lacks them. Some file did at submission.
    pub(crate) optional: BTreeSet<String>,
    /// For each column of a table with a log, what its files call it. They may lack any, or have it in a narrower type.
    #[serde(default)]
    pub(crate) stored: Option<Vec<StoredColumn>>,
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
