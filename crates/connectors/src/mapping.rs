//! How an input's columns are found in its files.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::{File, Snapshot, source::parse_as_delta};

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

    /// In any file, editions 1 and 2 find the same values for such a column, or edition 2 refuses the file.
    fn is_plain(&self) -> bool {
        !self.has_namesake() && self.default.is_none() && self.children.iter().all(Self::is_plain)
    }
}

impl Snapshot {
    /// Of a lake table: whether it has none of the names and defaults that editions 1 and 2 read differently.
    pub fn is_plain_table(&self) -> bool {
        self.mapping.stored.iter().flatten().all(StoredColumn::is_plain)
    }

    /// The first edition that finds and reads the partition values of these `files` of it as this one does.
    pub fn edition_of_partitions<'a>(&self, files: impl Iterator<Item = &'a File>) -> u32 {
        let Some(table) = &self.table else { return 0 };
        let (schema, is_iceberg) = (self.schema(), table.format == "iceberg");
        let is_rounded =
            |value: f64| f64::from(value as f32) == value && (value as f32).to_string() != value.to_string();
        let edition = |(name, value): &(String, Option<String>)| {
            match (value, schema.field_with_name(name).map(|field| field.data_type())) {
                // It may stand for a value that was not found.
                (None, _) if is_iceberg && !is_avro_name(name) => 2,
                (Some(value), Ok(DataType::Float64)) if is_iceberg && value.parse().is_ok_and(is_rounded) => 3,
                (Some(value), Ok(data_type)) if parse_as_delta(value, data_type).is_none() => 2,
                _ => 0,
            }
        };
        BTreeSet::from_iter(files.flat_map(|file| &file.part.partition)).into_iter().map(edition).max().unwrap_or(0)
    }
}

fn is_avro_name(name: &str) -> bool {
    !name.starts_with(|it: char| it.is_ascii_digit()) && name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_')
}

/// Whether two names of columns differ at most in their capitals.
pub(crate) fn is_same_in_any_case(one: &str, other: &str) -> bool {
    one.chars().flat_map(char::to_lowercase).eq(other.chars().flat_map(char::to_lowercase))
}
