//! A sink's `postgres` key.

use arrow::datatypes::Schema;
use baton_protocol::{
    bounds::{MAX_DESTINATIONS, MAX_KEY_BYTES},
    delivery::{ADDED_COLUMNS, PROGRESS_TABLE, has_room_for_key, is_valid_connection},
    view::Diagnostic,
};

use super::{SinkSection, Text};

/// PostgreSQL cuts a longer name short without an error.
const MAX_NAME_BYTES: usize = 63;
/// PostgreSQL's limit, less the columns that Baton adds.
const MAX_COLUMNS: usize = 1600 - ADDED_COLUMNS.len();
/// As many as an index may have.
const MAX_KEY_COLUMNS: usize = 32;
/// Every table has these already.
const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"];

#[derive(Clone, Debug)]
pub struct DestinationSection {
    pub connection: Text,
    pub table: Text,
    pub key: Vec<Text>,
}

impl DestinationSection {
    /// What is wrong with the names, given the sinks before.
    pub fn diagnostics(&self, earlier: &[SinkSection]) -> Vec<Diagnostic> {
        let Self { connection, table, key } = self;
        let mut diagnostics = vec![];
        // The value is not repeated: it may be a URL with a password.
        if !is_valid_connection(&connection.value) {
            let hint = "give the name by which the workers know the database, and never a URL: \
                        at most 24 lower case letters, digits and underscores";
            diagnostics.push(connection.diagnostic("this is not a connection's name", hint));
        }
        let is_name = |name: &str| {
            (1..=MAX_NAME_BYTES).contains(&name.len())
                && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        };
        if !table.value.splitn(2, '.').all(is_name) || table.value.rsplit('.').next() == Some(PROGRESS_TABLE) {
            let hint = "write `table` or `schema.table`, each at most 63 lower case letters, digits and underscores";
            diagnostics.push(table.diagnostic(format!("a sink cannot go to the table `{}`", table.value), hint));
        }
        // Among them is `pg_temp`, whose tables end with a session, and until then hide others of the same name.
        if table.value.starts_with("pg_") {
            let cause =
                format!("a sink cannot go to `{}`: names that begin with `pg_` are PostgreSQL's own", table.value);
            diagnostics.push(table.diagnostic(cause, "write `schema.table`, with an ordinary schema"));
        }
        if key.len() > MAX_KEY_COLUMNS || !has_room_for_key(&Vec::from_iter(key.iter().map(|column| &*column.value))) {
            let hint =
                format!("name at most {MAX_KEY_COLUMNS} columns, whose list takes {MAX_KEY_BYTES} bytes in JSON");
            diagnostics.push(key[0].diagnostic("this `key` is too long", hint));
        }
        if earlier.iter().filter(|sink| sink.is_delivered()).count() >= MAX_DESTINATIONS {
            let cause = format!("more than {MAX_DESTINATIONS} sinks go to a database");
            diagnostics.push(connection.diagnostic(cause, "join sinks with UNION ALL, or split the workflow"));
        }
        let is_same = |other: &&Self| other.connection.value == connection.value && other.may_mean(&table.value);
        if let Some(other) = earlier.iter().filter_map(|sink| sink.destination.as_ref()).find(is_same) {
            let cause = format!("the sink on line {} goes to `{}` already", other.table.line, other.table.value);
            let hint =
                "give each sink a table of its own, with its schema if they have one name, or join them with UNION ALL";
            diagnostics.push(table.diagnostic(cause, hint));
        }
        diagnostics
    }

    /// Only the database knows which schema a name without one is in.
    fn may_mean(&self, table: &str) -> bool {
        let own = &*self.table.value;
        let is_short_for = |short: &str, long: &str| long.split_once('.').is_some_and(|(_, bare)| bare == short);
        own == table || is_short_for(own, table) || is_short_for(table, own)
    }

    /// The first of a sink's columns that a table cannot have, as a diagnostic.
    pub fn check_columns(&self, schema: &Schema) -> Option<Diagnostic> {
        if schema.fields().len() > MAX_COLUMNS {
            let cause = format!("the table cannot have more than {MAX_COLUMNS} columns of a sink");
            return Some(self.table.diagnostic(cause, "select fewer, or split the sink"));
        }
        let taken = [&ADDED_COLUMNS[..], &SYSTEM_COLUMNS].concat();
        let is_unfit =
            |name: &&str| taken.contains(name) || !(1..=MAX_NAME_BYTES).contains(&name.len()) || name.contains('\0');
        let name = schema.fields().iter().map(|field| field.name().as_str()).find(is_unfit)?;
        let hint = format!("rename it with AS: at most 63 bytes, and none of {}", taken.join(", "));
        Some(self.table.diagnostic(format!("the table cannot have a column `{name}`"), hint))
    }
}
