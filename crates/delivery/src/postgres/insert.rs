//! Adds rows with `INSERT`, where `COPY` will not do: it refuses row-level security and an updatable view, skips rules,
//! counts the rows that a view's trigger drops, and replaces no row.

use std::error::Error;

use bytes::BytesMut;
use tokio_postgres::types::{Format, IsNull, ToSql, Type, to_sql_checked};

use super::{errors::promptly, rows::value_of, session::PostgresSession};
use crate::sink::Result;

const IS_NEEDED: &str = "SELECT 1 FROM pg_class WHERE oid = to_regclass($1) AND (relkind = 'v' OR row_security_active(oid) \
     OR oid IN (SELECT ev_class FROM pg_rewrite WHERE ev_type = '3'))";
/// The protocol counts a statement's parameters in 16 bits.
const MAX_PARAMETERS: usize = i16::MAX as usize;
/// The database shows no work on a statement until it has all of it, so one must pass a slow link soon.
const STATEMENT_BYTES: usize = 256 << 10;

pub async fn is_needed(session: &PostgresSession, table: &str) -> Result<bool> {
    Ok(promptly(session.client.query_typed_opt(IS_NEEDED, &[(&table, Type::TEXT)])).await?.is_some())
}

/// Adds the lines of a `COPY` to `target`, which is a table with `width` of its columns. Gives how many it took.
pub async fn insert(
    session: &PostgresSession,
    (target, width): (&str, usize),
    on_conflict: &str,
    lines: &[u8],
) -> Result<u64> {
    let lines = String::from_utf8_lossy(lines);
    let (mut lines, mut taken) = (lines.lines().peekable(), 0);
    while lines.peek().is_some() {
        let (mut rows, mut values, mut bytes) = (Vec::new(), Vec::new(), 0);
        while let Some(line) = lines.next_if(|_| bytes < STATEMENT_BYTES && values.len() + width <= MAX_PARAMETERS) {
            rows.push(Vec::from_iter((1..=width).map(|column| format!("${}", values.len() + column))).join(","));
            values.extend(line.split('\t').map(|field| Untyped(value_of(field))));
            bytes += line.len();
        }
        let statement =
            format!("INSERT INTO {target} OVERRIDING SYSTEM VALUE VALUES ({}) {on_conflict}", rows.join("),("));
        let values = Vec::from_iter(values.iter().map(|value| (value as &(dyn ToSql + Sync), Type::UNKNOWN)));
        taken += session.patiently(session.client.execute_typed(&statement, &values)).await?;
    }
    Ok(taken)
}

/// A text that the database reads by its column's type, as it does in a `COPY`.
#[derive(Debug)]
struct Untyped(Option<String>);

impl ToSql for Untyped {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Send + Sync>> {
        self.0.to_sql(&Type::TEXT, out)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}
