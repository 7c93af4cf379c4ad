//! Finds out whether a table has kept the values that it was sent.
//!
//! `COPY` reads text into whatever type a column has, and rounds or cuts it without an error. A table may have been
//! made by hand, or for another run. So where a column's type is not the one that Baton would have given it, the
//! database is asked whether each value comes back from that type unchanged.

use arrow::datatypes::{DataType, Field, Schema};
use tokio_postgres::{Client, Row, types::Type};

use super::{errors::promptly, rows::values_of, session::PostgresSession, types::column_type};
use crate::sink::{Result, RetryableFailure};

/// For each column: its name, its type, the type of its items or else its own, and that type's category. A domain counts
/// as the type that it is made of, at any depth. An enum changes nothing, and is left out.
const COLUMNS: &str = "\
    WITH RECURSIVE layer(name, type, modifier, brackets) AS ( \
        SELECT attname::text, atttypid, atttypmod, '' FROM pg_attribute \
        WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped \
        UNION ALL \
        SELECT name, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, greatest(modifier, typtypmod), \
               CASE typtype WHEN 'd' THEN brackets ELSE '[]' END \
        FROM layer JOIN pg_type ON oid = type WHERE typtype = 'd' OR typcategory = 'A') \
    SELECT name, format_type(type, modifier) || brackets, typname::text, typcategory::text \
    FROM layer JOIN pg_type ON oid = type WHERE typtype NOT IN ('d', 'e') AND typcategory <> 'A'";

/// Each of these can be cast to each.
const NUMBERS: [&str; 6] = ["int2", "int4", "int8", "float4", "float8", "numeric"];
/// These keep a value's text.
const VERBATIM: [&str; 3] = ["text", "character varying", "json"];

/// A column of the table that might change the sink's values.
pub struct DoubtfulColumn {
    /// Its place among the sink's columns.
    position: usize,
    /// Whether any of the texts in `$1` comes back as another value.
    query: String,
    complaint: String,
}

/// The transaction must have written to the table already, so that no one can alter it any more.
pub async fn doubtful_columns(client: &Client, table: &str, schema: &Schema) -> Result<Vec<DoubtfulColumn>> {
    let mut doubtful = Vec::new();
    for column in promptly(client.query_typed(COLUMNS, &[(&table, Type::TEXT)])).await? {
        if let Some((position, field)) = schema.column_with_name(column.try_get(0)?) {
            doubtful.extend(DoubtfulColumn::of(position, field, &column, table)?);
        }
    }
    Ok(doubtful)
}

impl DoubtfulColumn {
    fn of(position: usize, field: &Field, column: &Row, table: &str) -> Result<Option<Self>> {
        let (ours, theirs): (String, &str) = (column_type(field.data_type()), column.try_get(1)?);
        let (their_item, is_text): (&str, _) = (column.try_get(2)?, column.try_get::<_, &str>(3)? == "S");
        let in_short = theirs.replace(" without time zone", "").replace(" with time zone", "tz");
        if in_short == ours || VERBATIM.contains(&theirs) {
            return Ok(None);
        }
        let name = field.name();
        let complaint =
            format!("the column \"{name}\" of {table} is {theirs}, which would change a value: make it {ours}");
        // It keeps the JSON that a text spells, but only the last of two equal keys.
        if theirs == "jsonb" {
            let query = any_value(&format!("{} <> {}", count_of_keys("value"), count_of_keys("value::jsonb::text")));
            return Ok(Some(Self { position, query, complaint }));
        }
        let item = if let DataType::List(item) = field.data_type() { item.data_type() } else { field.data_type() };
        // The session's time zone would stand in for the missing one, and the value would seem to come back.
        let has_zone = matches!(their_item, "timestamptz" | "timetz");
        if item.is_temporal() && !is_text && matches!(item, DataType::Timestamp(_, Some(_))) != has_zone {
            return Err(RetryableFailure::Other(complaint));
        }
        let by_way_of = match their_item {
            // A float's text is only the shortest that identifies it, so numbers are cast directly.
            _ if item.is_numeric() && NUMBERS.contains(&their_item) => "",
            // Its text has a currency.
            "money" if field.data_type().is_numeric() => "::numeric",
            _ => "::text",
        };
        let is_changed = format!("value::{theirs}{by_way_of}::{ours} IS DISTINCT FROM value::{ours}");
        Ok(Some(Self { position, query: any_value(&is_changed), complaint }))
    }

    /// Fails if the column has changed a value in these lines of a `COPY`.
    pub async fn check(&self, session: &PostgresSession, lines: &[u8]) -> Result<()> {
        let values = values_of(lines, self.position);
        let is_changed = session.patiently(async {
            match session.client.query_typed_one(&self.query, &[(&values, Type::TEXT_ARRAY)]).await {
                // Class 22 is that of values that cannot be cast: what the table has is not even of the sink's type.
                Err(error) if error.code().is_some_and(|code| code.code().starts_with("22")) => Ok(true),
                answer => answer?.try_get(0),
            }
        });
        if is_changed.await? { Err(RetryableFailure::Other(self.complaint.clone())) } else { Ok(()) }
    }
}

fn any_value(condition: &str) -> String {
    format!("SELECT EXISTS (SELECT FROM unnest($1::text[]) value WHERE {condition})")
}

/// Each key of a JSON text has a colon that is outside the strings. The backslashes go first, in pairs and before quotes.
fn count_of_keys(json: &str) -> String {
    let unescaped = format!(r#"replace(replace({json}, E'\\\\', ''), E'\\"', '')"#);
    format!(
        r#"(SELECT sum(length(part) - length(replace(part, ':', '')))
            FROM unnest(string_to_array({unescaped}, '"')) WITH ORDINALITY parts(part, place) WHERE place % 2 = 1)"#
    )
}
