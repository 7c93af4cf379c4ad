//! Tables with a `key`: a row replaces the one that has its key, unless that is from a run that was submitted later.
//!
//! A row names its run in `_uid`, and the progress table has that run's rank. That has a row of its own there, with the
//! rank as a negative `version`, which is committed with the run's first rows. A row of any other origin counts as older.
//! From its submission on, the run also has a row for each of its tables there, by which other clusters know of it.
//!
//! Runs take turns at a table. So each knows of all the later ones whose rows it can meet, and no two deadlock.

use arrow::datatypes::Schema;
use baton_protocol::delivery::{ADDED_COLUMNS, Delivery, PROGRESS_TABLE};
use tokio_postgres::{SimpleQueryMessage, SimpleQueryRow};

use super::{
    errors::promptly,
    session::{DURABLE, LOCK_TIMEOUT, PostgresSession, quote, rows_of, table_name},
};
use crate::sink::{RankEntry, Result, RetryableFailure, Run};

pub const ALIKE_KEYS: &str =
    "two keys of one version are equal in the table, by its types, its collation or its rounding";

/// What comes before the run's uid in the row with its rank.
const SUBMITTED: &str = "submitted ";
/// How the uid of a [`RankEntry`] begins. Its `connection` is the table, and its `run` the cluster.
const ENTERED: &str = "rank ";
/// Settings of the transaction, in which a statement counts the rows that it leaves alone. `RETURNING` has none of those.
const OUTDATED: &str = "baton.outdated";
const ALIKE: &str = "baton.alike";

/// A sound writer is silent for so long only if it cannot read its rows, and then the others had better go first.
const IDLE_TURN: &str = "10 s";

/// Waits for the run's turn at its tables, which lasts to the end of the transaction.
pub async fn take_turn(session: &PostgresSession, run: &Run) -> Result<()> {
    let Some(Delivery { rank, .. }) = run.keyed_sinks().next() else { return Ok(()) };
    let (Run { uid, connection, .. }, tables) = (run, keyed_tables(run));
    let script = format!(
        "SELECT pg_advisory_xact_lock(hashtext('baton'), it::int) FROM (SELECT unnest(ARRAY[{tables}]) AS it ORDER BY 1) sorted; \
         INSERT INTO {PROGRESS_TABLE} (uid, connection, run, version) \
         VALUES ('{SUBMITTED}{uid}', '{connection}', '', -{rank}) ON CONFLICT (uid, connection) DO NOTHING; \
         SET LOCAL {OUTDATED} = 0; SET LOCAL {ALIKE} = 0"
    );
    promptly(session.client.batch_execute(&script)).await
}

/// Ends the sessions that have a turn at the run's tables, and have long sent nothing. If their own run is deleted, nobody else would.
pub async fn end_idle_turns(session: &PostgresSession, run: &Run) -> Result<()> {
    if run.keyed_sinks().next().is_none() {
        return Ok(());
    }
    let abort = format!(
        "SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid) \
         WHERE locktype = 'advisory' AND granted AND objsubid = 2 AND classid = hashtext('baton')::oid AND objid IN ({}) \
         AND datname = current_database() AND usename = session_user AND wait_event_type = 'Client' \
         AND state_change < clock_timestamp() - interval '{IDLE_TURN}'",
        keyed_tables(run)
    );
    promptly(session.client.batch_execute(&abort)).await
}

/// See [`Session::ranks`](crate::sink::Session::ranks).
pub async fn ranks(session: &PostgresSession, tables: &[&str]) -> Result<(u64, Vec<RankEntry>)> {
    // One statement, so that the highest is above all that are counted.
    let script = format!(
        "{LOCK_TIMEOUT}; SELECT connection, run, -version FROM {PROGRESS_TABLE} WHERE {} UNION ALL \
         SELECT '', '', coalesce(-min(version), 0) FROM {PROGRESS_TABLE} WHERE uid LIKE '{SUBMITTED}%' OR uid LIKE '{ENTERED}%'",
        entries_for(tables)
    );
    let entry = |row: SimpleQueryRow| {
        Some(RankEntry { table: row.get(0)?.into(), cluster: row.get(1)?.into(), rank: row.get(2)?.parse().ok()? })
    };
    let mut entries = Vec::from_iter(rows_of(promptly(session.client.simple_query(&script)).await?).filter_map(entry));
    let highest = entries.iter().map(|entry| entry.rank).max().unwrap_or(0);
    entries.retain(|entry| !entry.table.is_empty());
    Ok((highest, entries))
}

/// It is one message, so that a worker that freezes cannot be holding its lock.
pub async fn enter(
    session: &PostgresSession,
    tables: &[&str],
    (cluster, rank): (&str, u64),
    foreign: usize,
) -> Result<bool> {
    let (entries, names) = (entries_for(tables), tables.join("', '"));
    let script = format!(
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED; {LOCK_TIMEOUT}; {DURABLE}; SELECT pg_advisory_xact_lock(hashtext('baton')); \
         INSERT INTO {PROGRESS_TABLE} (uid, connection, run, version) \
         SELECT '{ENTERED}{rank} {cluster}', it, '{cluster}', -{rank} FROM unnest(ARRAY['{names}']) it \
         WHERE (SELECT count(*) FROM {PROGRESS_TABLE} WHERE {entries} AND run <> '{cluster}') = {foreign} \
         ON CONFLICT (uid, connection) DO UPDATE SET run = excluded.run"
    );
    let answers = promptly(session.client.simple_query(&script)).await?;
    Ok(matches!(answers.last(), Some(SimpleQueryMessage::CommandComplete(1..))))
}

pub async fn has_rank(session: &PostgresSession, Run { uid, connection, .. }: &Run) -> Result<bool> {
    let script = format!(
        "{LOCK_TIMEOUT}; SELECT 1 FROM {PROGRESS_TABLE} WHERE uid = '{SUBMITTED}{uid}' AND connection = '{connection}'"
    );
    Ok(rows_of(promptly(session.client.simple_query(&script)).await?).next().is_some())
}

/// No table's name can hold a quote.
fn entries_for(tables: &[&str]) -> String {
    format!("uid LIKE '{ENTERED}%' AND connection IN ('{}')", tables.join("', '"))
}

fn keyed_tables(run: &Run) -> String {
    Vec::from_iter(run.keyed_sinks().map(|sink| format!("to_regclass('{}')::oid", table_name(sink)))).join(", ")
}

/// What follows an `INSERT` into the sink's table, which is called `present` there. It is for a run that has its turn.
pub async fn on_conflict(session: &PostgresSession, run: &Run, sink: &Delivery, schema: &Schema) -> Result<String> {
    let Run { uid, connection, .. } = run;
    let later = format!(
        "SELECT quote_literal(substr(uid, length('{SUBMITTED}') + 1)) FROM {PROGRESS_TABLE} WHERE uid LIKE '{SUBMITTED}%' \
         AND uid <> '{SUBMITTED}{uid}' AND (version, uid::text COLLATE \"C\") < \
         ((SELECT version FROM {PROGRESS_TABLE} WHERE uid = '{SUBMITTED}{uid}' AND connection = '{connection}'), '{SUBMITTED}{uid}')"
    );
    let later = promptly(session.client.query_typed(&later, &[])).await?;
    let later =
        later.iter().map(|row| row.try_get(0)).chain([Ok("NULL")]).collect::<Result<Vec<&str>, _>>()?.join(", ");
    let own = schema.fields().iter().map(|field| field.name()).filter(|name| !sink.key.contains(name));
    let replaced = ADDED_COLUMNS.into_iter().chain(own.map(String::as_str)).map(quote);
    let replaced = Vec::from_iter(replaced.map(|column| format!("{column} = excluded.{column}"))).join(", ");
    let [outdated, alike] = [OUTDATED, ALIKE]
        .map(|it| format!("set_config('{it}', (current_setting('{it}')::bigint + 1)::text, true) IS NULL"));
    Ok(format!(
        "ON CONFLICT ({}) DO UPDATE SET {replaced} WHERE CASE WHEN present._uid IN ({later}) THEN {outdated} \
         WHEN (present._uid, present._version) = (excluded._uid, excluded._version) AND present._row <> excluded._row THEN {alike} \
         ELSE true END",
        columns(sink)
    ))
}

/// How many rows have given way to those of later runs, since the last call.
pub async fn take_outdated(session: &PostgresSession) -> Result<u64> {
    let counts = format!("SELECT current_setting('{OUTDATED}')::bigint, current_setting('{ALIKE}')::bigint");
    let counts = promptly(session.client.query_typed_one(&counts, &[])).await?;
    if counts.try_get::<_, i64>(1)? > 0 {
        return Err(RetryableFailure::Other(ALIKE_KEYS.into()));
    }
    promptly(session.client.batch_execute(&format!("SET LOCAL {OUTDATED} = 0"))).await?;
    Ok(counts.try_get::<_, i64>(0)?.unsigned_abs())
}

/// The key, as a list in SQL.
pub fn columns(sink: &Delivery) -> String {
    Vec::from_iter(sink.key.iter().map(|name| quote(name))).join(", ")
}
