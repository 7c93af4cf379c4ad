//! Reads tables for a submission, all as they were at one moment.

use std::{pin::Pin, sync::Arc, time::Duration};

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use async_trait::async_trait;
use baton_frontend::{Decode, Readable, Reading};
use baton_protocol::view::Refusal;
use futures::TryStreamExt;
use tokio::time::timeout;
use tokio_postgres::{Row, RowStream, config::TargetSessionAttrs, types::Type};

use super::{
    Postgres,
    columns::{self, Raw},
    session::PostgresSession,
};
use crate::sink::RetryableFailure;

/// A view may work for long before its first row.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
const BATCH_ROWS: usize = 8192;
const BATCH_BYTES: usize = 4 << 20;

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL lock_timeout = '5s'";
/// Each column's name, that name and its table's for a query, its type as a user writes it, whether it is an array, and
/// the type and the modifier of its values below all domains.
const COLUMNS: &str = "\
    WITH RECURSIVE layer(attnum, oid, modifier, arrays, depth) AS ( \
        SELECT attnum, atttypid, atttypmod, 0, 0 FROM pg_attribute \
        WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped UNION ALL \
        SELECT attnum, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, greatest(modifier, typtypmod), \
               arrays + (typtype <> 'd')::int, depth + 1 \
        FROM layer JOIN pg_type USING (oid) WHERE typtype = 'd' OR typcategory = 'A') \
    SELECT DISTINCT ON (attnum) attname::text, quote_ident(attname), attrelid::regclass::text, \
           format_type(atttypid, atttypmod), arrays > 0, \
           CASE WHEN arrays > 1 THEN '' WHEN typtype = 'e' THEN 'anyenum' ELSE typname::text END, modifier \
    FROM layer JOIN pg_type USING (oid) JOIN pg_attribute USING (attnum) \
    WHERE attrelid = to_regclass($1) ORDER BY attnum, depth DESC";

struct Transaction {
    session: PostgresSession,
    table: Option<(SchemaRef, Pin<Box<RowStream>>)>,
}

#[async_trait]
impl Readable for Postgres {
    /// A standby will do.
    async fn begin(&self) -> Result<Box<dyn Reading>, Refusal> {
        let mut any = self.clone();
        any.hosts.iter_mut().for_each(|host| _ = host.target_session_attrs(TargetSessionAttrs::Any));
        let session = any.open().await.map_err(|failure| Refusal::Unavailable(failure.to_string()))?;
        answer(session.client.batch_execute(BEGIN)).await?;
        Ok(Box::new(Transaction { session, table: None }))
    }
}

#[async_trait]
impl Reading for Transaction {
    async fn open(&mut self, table: &str) -> Result<SchemaRef, Refusal> {
        let client = &self.session.client;
        let quoted =
            Vec::from_iter(table.split('.').map(|part| format!("\"{}\"", part.replace('"', "\"\"")))).join(".");
        let described = answer(client.query_typed(COLUMNS, &[(&quoted, Type::TEXT)])).await?;
        let missing = || Refusal::Invalid(format!("the database has no table or view {quoted} with any column"));
        let table: &str = described.first().ok_or_else(missing)?.get(2);
        let (mut fields, mut selected) = (Vec::new(), Vec::new());
        for column in &described {
            let [name, quoted, written, base] = [0, 1, 3, 5].map(|place| column.get::<_, &str>(place));
            let (is_array, modifier) = (column.get::<_, bool>(4), column.get::<_, i32>(6) - 4);
            // The scale is a signed number of 11 bits.
            let mut digits = (modifier >> 16, (modifier << 21) >> 21);
            if base == "numeric" && modifier < 0 {
                let values = if is_array { format!("unnest({quoted})") } else { quoted.into() };
                let longest = format!("SELECT coalesce(max(min_scale(n)), 0) FROM (SELECT {values} FROM {table}) t(n)");
                digits = (i32::MAX, answer(client.query_typed_one(&longest, &[])).await?.get(0));
            }
            let unsupported = || {
                let advice = "read a view that casts it or leaves it out";
                Refusal::Invalid(format!("its column `{name}` has the type {written}, which cannot be read; {advice}"))
            };
            let (data_type, sent) = columns::read_as(base, digits).ok_or_else(unsupported)?;
            selected.push(format!("{quoted}::{sent}{}", if is_array { "[]" } else { "" }));
            fields.push(Field::new(name, if is_array { DataType::new_list(data_type, true) } else { data_type }, true));
        }
        let query = format!("SELECT {} FROM {table}", selected.join(", "));
        let rows = answer(client.query_typed_raw(&query, Vec::<(i32, Type)>::new())).await?;
        Ok(self.table.insert((Arc::new(Schema::new(fields)), Box::pin(rows))).0.clone())
    }

    async fn next_batch(&mut self) -> Result<Option<Decode>, Refusal> {
        let Some((schema, stream)) = &mut self.table else { return Ok(None) };
        let (schema, mut rows, mut bytes) = (schema.clone(), Vec::new(), 0);
        let has_more = answer(async {
            while rows.len() < BATCH_ROWS && bytes < BATCH_BYTES {
                let Some(row) = stream.try_next().await? else { return Ok(false) };
                bytes += row.raw_size_bytes();
                rows.push(row);
            }
            Ok(true)
        });
        if !has_more.await? {
            self.table = None;
        }
        Ok(Some(Box::new(move || decode(schema, &rows))))
    }
}

fn decode(schema: SchemaRef, rows: &[Row]) -> Result<RecordBatch, String> {
    let array = |(place, field): (usize, &Arc<Field>)| {
        let values = Vec::from_iter(rows.iter().map(|row| row.get::<_, Option<Raw>>(place)));
        columns::array(&values, field.data_type()).map_err(|_| {
            format!(
                "its column `{}` has a value that {} cannot hold, such as an infinity, a NaN or an array of arrays; \
                 read a view that replaces it",
                field.name(),
                field.data_type()
            )
        })
    };
    let arrays = schema.fields().iter().enumerate().map(array).collect::<Result<_, _>>()?;
    RecordBatch::try_new(schema, arrays).map_err(|error| error.to_string())
}

/// Another attempt is made unless the database has found fault with the query itself.
async fn answer<T>(answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T, Refusal> {
    const PASSING: [&str; 5] = ["08", "40", "53", "55P", "57P"];
    let silent = |_| Refusal::Unavailable(RetryableFailure::Timeout.to_string());
    timeout(LONGEST_SILENCE, answer).await.map_err(silent)?.map_err(|error| {
        let lasts = error.code().is_some_and(|code| !PASSING.iter().any(|class| code.code().starts_with(class)));
        (if lasts { Refusal::Invalid } else { Refusal::Unavailable })(RetryableFailure::from(error).to_string())
    })
}
