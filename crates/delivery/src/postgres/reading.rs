//! Reads tables for a submission, all as they were at one moment.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::RecordBatch,
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use async_trait::async_trait;
use baton_frontend::{Decode, Readable, Reading};
use baton_protocol::view::Refusal;
use baton_types::{TextUse, UnlikeText};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::time::timeout;
use tokio_postgres::{Client, Row, types::Type};

use super::{
    Postgres,
    columns::{self, Raw},
    moment,
    session::PostgresSession,
};
use crate::sink::RetryableFailure;

/// A view may work for long before its first row.
const LONGEST_SILENCE: Duration = Duration::from_secs(120);
const BATCH_ROWS: usize = 8192;
const BATCH_BYTES: usize = 4 << 20;

/// Trailing zeros count up to the places of PostgreSQL's quotients.
const QUOTIENT_PLACES: i32 = 20;

/// No row if there is no such name. Otherwise, whether row security hides every row for want of a policy.
const IS_HIDDEN: &str = "\
    SELECT row_security_active(id) AND NOT EXISTS ( \
        SELECT FROM pg_policy, unnest(polroles) grantee WHERE polrelid = id AND polpermissive AND polcmd IN ('r', '*') \
        AND CASE grantee WHEN 0 THEN true ELSE pg_has_role(grantee, 'USAGE') END) \
    FROM to_regclass($1) id WHERE id IS NOT NULL";
/// Each column's name, that name and its table's for a query, its type as a user writes it, whether it is an array,
/// the type and the modifier of its values below all domains, and any collation of its own that does not go by bytes.
const COLUMNS: &str = "\
    WITH RECURSIVE layer(attnum, oid, modifier, arrays, depth) AS ( \
        SELECT attnum, atttypid, atttypmod, 0, 0 FROM pg_attribute \
        WHERE attrelid = to_regclass($1) AND attnum > 0 AND NOT attisdropped UNION ALL \
        SELECT attnum, CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, greatest(modifier, typtypmod), \
               arrays + (typtype <> 'd')::int, depth + 1 \
        FROM layer JOIN pg_type USING (oid) WHERE typtype = 'd' OR typcategory = 'A') \
    SELECT DISTINCT ON (attnum) attname::text, quote_ident(attname), attrelid::regclass::text, \
           format_type(atttypid, atttypmod), arrays > 0, \
           CASE WHEN arrays > 1 THEN '' WHEN typtype = 'e' THEN 'anyenum' ELSE typname::text END, modifier, \
           collname::text, collisdeterministic \
    FROM layer JOIN pg_type USING (oid) JOIN pg_attribute USING (attnum) \
    LEFT JOIN pg_collation ON pg_collation.oid = attcollation \
         AND collname !~ '^(default|C([.].*)?|POSIX|ucs_basic|pg_c_utf8|pg_unicode_fast)$' \
    WHERE attrelid = to_regclass($1) ORDER BY attnum, depth DESC";

struct Transaction {
    session: PostgresSession,
    table: Option<(SchemaRef, BoxStream<'static, Result<Row, tokio_postgres::Error>>)>,
}

#[async_trait]
impl Readable for Postgres {
    async fn begin(&self, tables: &[&str]) -> Result<Box<dyn Reading>, Refusal> {
        let session = self.open_for_reading().await.map_err(|failure| Refusal::Unavailable(failure.to_string()))?;
        moment::begin(&session.client, &Vec::from_iter(tables.iter().copied().map(in_quotes))).await?;
        Ok(Box::new(Transaction { session, table: None }))
    }
}

#[async_trait]
impl Reading for Transaction {
    async fn open(&mut self, table: &str, earlier: Option<&Schema>) -> Result<(SchemaRef, Vec<UnlikeText>), Refusal> {
        let client = &self.session.client;
        let described = describe(client, &in_quotes(table)).await?;
        let table: &str = described[0].get(2);
        let earlier_scale = |column: &Row| scale_of(earlier?.field_with_name(column.get(0)).ok()?.data_type());
        let (mut selected, mut scales) = (Vec::new(), Vec::new());
        for column in &described {
            let ([quoted, base], is_array) = ([1, 5].map(|place| column.get::<_, &str>(place)), column.get(4));
            if lacks_scale(column) {
                let values = if is_array { format!("unnest({quoted})") } else { quoted.into() };
                scales.push(scale_query(&values, earlier_scale(column)));
            }
            let (_, sent) = read_as(column, 0)?;
            selected.push(match (base, is_array) {
                // Its cast to text adds a mask that it is not written with.
                ("inet", false) => format!("abbrev({quoted}::inet)"),
                ("inet", true) => format!("{quoted}::text::text[]"),
                (_, false) => format!("{quoted}::{sent}"),
                (_, true) => format!("{quoted}::{sent}[]"),
            });
        }
        // PostgreSQL computes `copied` once, so the scales that end each row are those of these very rows.
        let query =
            format!("WITH copied AS (TABLE {table}) SELECT {} FROM copied", [selected, scales].concat().join(", "));
        let mut rows = answer(client.query_typed_raw(&query, Vec::<(i32, Type)>::new())).await?.boxed().fuse();
        let first = if described.iter().any(lacks_scale) { answer(rows.try_next()).await? } else { None };
        let mut scales = first.iter().flat_map(|row| (described.len()..row.len()).map(|place| row.get(place)));
        let fields = described.iter().map(|column| {
            let scale = if lacks_scale(column) { scales.next() } else { None };
            Ok(read_as(column, scale.or(earlier_scale(column)).unwrap_or(0))?.0)
        });
        let schema = Arc::new(Schema::new(fields.collect::<Result<Vec<_>, Refusal>>()?));
        self.table = Some((schema.clone(), stream::iter(first.map(Ok)).chain(rows).boxed()));
        Ok((schema, described.iter().filter_map(unlike_text).collect()))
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
            moment::confirm(&self.session.client).await?;
        }
        Ok(Some(Box::new(move || decode(schema, &rows))))
    }
}

fn in_quotes(table: &str) -> String {
    Vec::from_iter(table.split('.').map(|part| format!("\"{}\"", part.replace('"', "\"\"")))).join(".")
}

/// Its [`COLUMNS`], of which there is at least one.
async fn describe(client: &Client, table: &str) -> Result<Vec<Row>, Refusal> {
    let missing = || Refusal::Invalid(format!("the database has no table or view {table} with any column"));
    let found = answer(client.query_typed_opt(IS_HIDDEN, &[(&table, Type::TEXT)])).await?.ok_or_else(missing)?;
    answer(client.batch_execute(&format!("SELECT FROM {table} LIMIT 0"))).await?;
    moment::confirm(client).await?;
    if found.get(0) {
        return Err(Refusal::Invalid(format!(
            "{table} has row-level security, and no policy lets the connection's role read any row"
        )));
    }
    let columns = answer(client.query_typed(COLUMNS, &[(&table, Type::TEXT)])).await?;
    if columns.is_empty() { Err(missing()) } else { Ok(columns) }
}

/// Whether this one of the [`COLUMNS`] is a plain `numeric`.
fn lacks_scale(column: &Row) -> bool {
    column.get::<_, &str>(5) == "numeric" && column.get::<_, i32>(6) < 4
}

/// What one of the [`COLUMNS`] becomes, with this `scale` if it lacks one, and the type in which its values are asked for.
fn read_as(column: &Row, scale: i32) -> Result<(Field, &str), Refusal> {
    let ([name, written, base], modifier) =
        ([0, 3, 5].map(|place| column.get::<_, &str>(place)), column.get::<_, i32>(6) - 4);
    // A declared scale is a signed number of 11 bits.
    let digits = if lacks_scale(column) { (i32::MAX, scale) } else { (modifier >> 16, (modifier << 21) >> 21) };
    let (data_type, sent) = columns::read_as(base, digits).ok_or_else(|| {
        let advice = "read a view that casts it or leaves it out";
        Refusal::Invalid(format!("its column `{name}` has the type {written}, which cannot be read; {advice}"))
    })?;
    Ok((Field::new(name, if column.get(4) { DataType::new_list(data_type, true) } else { data_type }, true), sent))
}

/// Asks for the scale of these `values` of a plain `numeric`: the `earlier` one if that holds them, or else their longest.
fn scale_query(values: &str, earlier: Option<i32>) -> String {
    let least = earlier.map_or(format!("least(coalesce(max(scale(n)), 0), {QUOTIENT_PLACES})"), |it| it.to_string());
    format!("(SELECT greatest(max(min_scale(n)), {least}) FROM (SELECT {values} FROM copied) t(n))")
}

fn scale_of(data_type: &DataType) -> Option<i32> {
    match data_type {
        DataType::Decimal128(_, scale) => Some((*scale).into()),
        DataType::List(item) => scale_of(item.data_type()),
        _ => None,
    }
}

/// For one of the [`COLUMNS`] that becomes text, but does not compare as text does.
fn unlike_text(column: &Row) -> Option<UnlikeText> {
    let [name, written, base] = [0, 3, 5].map(|place| column.get::<_, &str>(place));
    let of_collation = |is_deterministic| if is_deterministic { TextUse::Order } else { TextUse::Search };
    let first_refused = columns::unlike_text(base).or(column.get::<_, Option<bool>>(8).map(of_collation))?;
    let collation = column.get::<_, Option<&str>>(7).map(|name| format!(" COLLATE \"{name}\"")).unwrap_or_default();
    Some(UnlikeText { column: name.into(), database_type: Some(format!("{written}{collation}")), first_refused })
}

fn decode(schema: SchemaRef, rows: &[Row]) -> Result<RecordBatch, String> {
    let array = |(place, field): (usize, &Arc<Field>)| {
        let values = Vec::from_iter(rows.iter().map(|row| row.get::<_, Option<Raw>>(place)));
        columns::array(&values, field.data_type()).map_err(|_| {
            format!(
                "its column `{}` has a value that {} cannot hold, such as an infinity, a NaN, a longer number or an \
                 array of arrays; read a view that casts or replaces it",
                field.name(),
                field.data_type()
            )
        })
    };
    let arrays = schema.fields().iter().enumerate().map(array).collect::<Result<_, _>>()?;
    RecordBatch::try_new(schema, arrays).map_err(|error| error.to_string())
}

/// Another attempt is made unless the database has found fault with the query itself.
pub async fn answer<T>(answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T, Refusal> {
    const PASSING: [&str; 5] = ["08", "40", "53", "55P", "57P"];
    let silent = |_| Refusal::Unavailable(RetryableFailure::Timeout.to_string());
    timeout(LONGEST_SILENCE, answer).await.map_err(silent)?.map_err(|error| {
        let lasts = error.code().is_some_and(|code| !PASSING.iter().any(|class| code.code().starts_with(class)));
        (if lasts { Refusal::Invalid } else { Refusal::Unavailable })(RetryableFailure::from(error).to_string())
    })
}
