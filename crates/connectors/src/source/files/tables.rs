//! Tables with a log, which alone says which of their files count. Such a folder is never read as plain files.

use super::names::join;
use crate::{
    InputError,
    error::Result,
    source::{delta, iceberg},
    store::{Entry, Store},
};

const DELTA: &str = "a Delta table";
const ICEBERG: &str = "an Iceberg table";
/// The folders that hold a log, with what they show.
const LOGS: [(&str, &str); 3] =
    [(delta::LOG, DELTA), (".hoodie", "a Hudi table"), ("_spark_metadata", "the output of a Spark streaming query")];

/// Whether the `entries` of the folder at `path` show a table that Baton can read.
pub(super) fn is_readable(store: &dyn Store, path: &str, entries: &[Entry]) -> Result<bool> {
    let has = |name| entries.iter().any(|entry| entry.name == name);
    Ok(has(delta::LOG) || (has(iceberg::METADATA) && iceberg::is_at(store, path)?))
}

/// Refuses the folder at `path` if its `entries` show it to be a table.
pub(super) fn check_is_none(store: &dyn Store, path: &str, entries: &[Entry]) -> Result<()> {
    for Entry { name, is_folder, .. } in entries {
        let table = match name.as_str() {
            iceberg::METADATA if *is_folder => iceberg::is_at(store, path)?.then_some(ICEBERG),
            name if name.starts_with("_committed_") => Some("a table under Databricks' commit protocol"),
            name => LOGS.iter().find(|(log, _)| *log == name).map(|(_, table)| *table),
        };
        if let Some(table) = table {
            return Err(refusal(path, table, &format!("is {table}, as its `{name}` shows")));
        }
    }
    Ok(())
}

/// Refuses a folder that lies inside a table, such as one of its partitions. It may hold dead files too. The table may
/// be above the data root, or at the other end of a link. The folders that `checked` is in are passed over.
pub(super) fn check_outside(store: &dyn Store, path: &str, checked: &str) -> Result<()> {
    for location in store.locations(path)? {
        let mut inner = location.as_str();
        while !inner.is_empty() {
            let outer = inner.rsplit_once('/').map_or("", |(outer, _)| outer);
            if !checked.is_empty() && checked.starts_with(outer) {
                break;
            } else if let Some(table) = table_at(store, path, outer)? {
                // What is above the data root is not for everyone to know, and may differ between machines.
                let folder = outer.rsplit_once('/').map_or(outer, |(_, folder)| folder);
                return Err(refusal(path, table, &format!("is inside `{folder}/`, which is {table}")));
            }
            inner = outer;
        }
    }
    Ok(())
}

/// The kind of table that is at `location`. One that was converted in place has data in folders of any name.
fn table_at(store: &dyn Store, path: &str, location: &str) -> Result<Option<&'static str>> {
    for (log, table) in LOGS {
        if store.has_name_at(path, &join(location, log), None)? {
            return Ok(Some(table));
        }
    }
    Ok(iceberg::is_at_location(store, path, location)?.then_some(ICEBERG))
}

/// `what` says that `path` is such a `table`, or a part of one.
fn refusal(path: &str, table: &str, what: &str) -> InputError {
    if table == DELTA || table == ICEBERG {
        let advice = "give the table's own folder, with no wildcard and no `{iteration}`";
        return InputError::path(path, format!("{what}. Its files alone would include deleted rows; {advice}"));
    }
    let why = "Baton cannot read its log yet, and its files alone would include deleted rows";
    InputError::path(path, format!("{what}. {why}; export the table to a folder of plain Parquet files"))
}
