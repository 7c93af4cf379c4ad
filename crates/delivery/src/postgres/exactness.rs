//! Finds out whether a table has kept the values that it was sent.
//!
//! `COPY` reads text into whatever type a column has, and rounds or cuts it without an error. A table may have been
//! made by hand, or for another run. So where a column's type is not the one that Baton would have given it,
//! the database is asked whether each value comes back from that type unchanged.

use arrow::datatypes::{DataType, Field, Schema, TimeUnit::Nanosecond};
use tokio_postgres::{Client, Row, types::Type};

use super::{errors::promptly, rows::values_of, session::PostgresSession, types::column_type};
use crate::sink::{Result, RetryableFailure};

/// For each column: its name, its type, the type of its items or else its own, and that type's category. A domain counts
/// as the type that it is made of, at any depth. An enum changes nothing, and is left out.
/// A view's trigger may write to the columns that the view reads, so those with the same name and category are listed too, unless
/// their table is only looked up: no rule for inserts and no trigger names it, and it has no `_uid` for a trigger to fill.
const COLUMNS: &str = "\
    WITH RECURSIVE origin(name, relation, type, modifier) AS ( \
        SELECT attname, attrelid, atttypid, atttypmod FROM pg_attribute \
        WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped \
        UNION \
        SELECT attname, attrelid, atttypid, atttypmod FROM origin JOIN pg_rewrite ON ev_class = relation \
        JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid AND refclassid = 'pg_class'::regclass \
        JOIN pg_attribute ON attrelid = refobjid AND attnum = refobjsubid AND attname = name \
        JOIN pg_type above ON above.oid = type \
        JOIN pg_type below ON below.oid = atttypid AND below.typcategory = above.typcategory \
        JOIN pg_class ON pg_class.oid = attrelid \
        WHERE (atttypid, atttypmod) = (type, modifier) OR ev_type = '3' OR EXISTS ( \
            SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE tgrelid = relation AND ( \
                strpos(lower(prosrc), lower(relname::text)) > 0 \
                OR refobjid IN (SELECT attrelid FROM pg_attribute WHERE attrelid = refobjid AND attname = '_uid')))), \
    layer(name, relation, type, modifier, brackets) AS ( \
        SELECT name::text, relation, type, modifier, '' FROM origin \
        UNION ALL \
        SELECT name, relation, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, greatest(modifier, typtypmod), \
               CASE typtype WHEN 'd' THEN brackets ELSE '[]' END \
        FROM layer JOIN pg_type ON oid = type WHERE typtype = 'd' OR typcategory = 'A') \
    SELECT name, format_type(type, modifier) || brackets, typname::text, typcategory::text, \
           nullif(relation, to_regclass($1))::regclass::text \
    FROM layer JOIN pg_type ON oid = type WHERE typtype NOT IN ('d', 'e') AND typcategory <> 'A'";

/// Each of these can be cast to each.
const NUMBERS: [&str; 6] = ["int2", "int4", "int8", "float4", "float8", "numeric"];
/// Of a decimal.
const MOST_DIGITS: usize = 76;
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

/// What a table might do to a sink's values.
#[derive(Default)]
pub struct Doubts {
    pub columns: Vec<DoubtfulColumn>,
    /// The places of the sink's columns whose nanoseconds it rounds off.
    pub rounded: Vec<usize>,
}

/// The transaction must have written to the table already, so that no one can alter it any more.
pub async fn doubts(client: &Client, table: &str, schema: &Schema) -> Result<Doubts> {
    let mut doubts = Doubts::default();
    for column in promptly(client.query_typed(COLUMNS, &[(&table, Type::TEXT)])).await? {
        if let Some((position, field)) = schema.column_with_name(column.try_get(0)?) {
            let table = column.try_get::<_, Option<&str>>(4)?.unwrap_or(table);
            doubts.columns.extend(DoubtfulColumn::of(position, field, &column, table)?);
            if has_nanoseconds(field) && column.try_get::<_, &str>(3)? != "S" && !doubts.rounded.contains(&position) {
                doubts.rounded.push(position);
            }
        }
    }
    Ok(doubts)
}

fn has_nanoseconds(field: &Field) -> bool {
    matches!(
        item_type(field),
        DataType::Timestamp(Nanosecond, _) | DataType::Time64(Nanosecond) | DataType::Duration(Nanosecond)
    )
}

fn item_type(field: &Field) -> &DataType {
    if let DataType::List(item) = field.data_type() { item.data_type() } else { field.data_type() }
}

impl DoubtfulColumn {
    fn of(position: usize, field: &Field, column: &Row, table: &str) -> Result<Option<Self>> {
        let (ours, theirs): (String, &str) = (column_type(field.data_type()), column.try_get(1)?);
        let (their_item, is_text): (&str, _) = (column.try_get(2)?, column.try_get::<_, &str>(3)? == "S");
        let in_short = theirs.replace(" without time zone", "").replace(" with time zone", "tz");
        // The text of an empty list would be an object there.
        let is_list_in_json = ours.ends_with("[]") && matches!(theirs, "json" | "jsonb");
        if in_short == ours || (VERBATIM.contains(&theirs) && !is_list_in_json) {
            return Ok(None);
        }
        let name = field.name();
        let complaint =
            format!("the column \"{name}\" of {table} is {theirs}, which would change a value: make it {ours}");
        if is_list_in_json {
            return Ok(Some(Self { position, query: any_value("true"), complaint }));
        }
        // It keeps the JSON that a text spells, but only the last of two equal keys.
        if theirs == "jsonb" {
            let query = any_value(&format!("{} <> {}", count_of_keys("value"), count_of_keys("value::jsonb::text")));
            return Ok(Some(Self { position, query, complaint }));
        }
        let item = item_type(field);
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
        let mut is_changed = format!("value::{theirs}{by_way_of}::{ours} IS DISTINCT FROM value::{ours}");
        if item.is_numeric() && ours.starts_with("numeric") && their_item.starts_with("float") {
            // The cast back rounds to the digits that are sure, and so puts a large number's last zeros back.
            let exact = format!("to_char(number::{their_item}::float8, '9.{}EEEE')::numeric", "9".repeat(MOST_DIGITS));
            is_changed += &format!(
                " OR EXISTS (SELECT FROM unnest(ARRAY[value::{ours}]) number WHERE abs({exact} - number) >= 1)"
            );
        }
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
