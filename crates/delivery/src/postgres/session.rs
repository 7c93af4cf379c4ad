//! Every statement that a sink writer sends.

use std::{collections::BTreeMap, pin::pin};

use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use async_trait::async_trait;
use baton_protocol::{
    Version,
    delivery::{Delivery, PROGRESS_TABLE},
};
use bytes::Bytes;
use futures::SinkExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_postgres::{Client, SimpleQueryMessage, error::SqlState};

use super::{
    Postgres,
    errors::{WOULD_HIDE, promptly},
    exactness::doubtful_columns,
    patience::{Activity, while_moving},
    types::column_type,
};
use crate::{
    sandboxed::Encoded,
    sink::{Result, RetryableFailure, Run, Session},
};

/// Shorter than the timeout for a statement, so that a lock is told from silence. Every statement that can
/// wait for a lock needs it: the server does not notice that the client of a waiting session has gone.
const LOCK_TIMEOUT: &str = "SET LOCAL lock_timeout = '2s'";
/// Whatever the database's own settings are, a NULL in an array must be read as one, and a time's text must read back
/// as that time. Other styles name a zone by letters that several zones share.
const TEXT_FORMS: &str = "SET LOCAL array_nulls = on; SET LOCAL DateStyle = ISO";
/// A run may be deleted as soon as its commit can be seen, so that must be on the disk by then. A stricter setting stays,
/// and is set too, or a reload of the server's settings could lower it before the commit.
const DURABLE: &str = "SELECT set_config('synchronous_commit', \
                       coalesce(nullif(current_setting('synchronous_commit'), 'off'), 'local'), true)";
/// The table, or one of its partitions, if a crash would empty it.
const UNLOGGED_PART: &str = "\
    WITH RECURSIVE part(oid) AS ( \
        SELECT to_regclass($1)::oid UNION SELECT inhrelid FROM pg_inherits JOIN part ON inhparent = part.oid \
        JOIN pg_class parent ON parent.oid = inhparent WHERE parent.relkind = 'p') \
    SELECT oid::regclass::text FROM part JOIN pg_class USING (oid) WHERE relpersistence = 'u' AND relkind = 'r' LIMIT 1";
/// An index can hide a table, or take its name, so it gets a name that no sink's table can have. The number is new each
/// time, as a table that has been renamed keeps its index.
const INDEX_NAME_IF_MISSING: &str = "SELECT 'baton key ' || txid_current() WHERE to_regclass($1) IS NULL";
/// It fills a packet on any network, even one with jumbo frames.
const ECHO_BYTES: usize = 9000;
/// The database takes in a message of a `COPY` only when that is whole, so only small ones show that a slow link moves.
const MESSAGE_BYTES: usize = 64 << 10;

/// Dropping it closes the socket, which rolls back what was not committed.
pub struct PostgresSession {
    pub client: Client,
    pub(super) database: Postgres,
    /// What it is called in its newest transaction.
    pub name: Mutex<String>,
    pub _socket: JoinSet<()>,
}

impl PostgresSession {
    /// Waits for a statement of the transaction that may rightly take long.
    pub async fn patiently<T>(&self, answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
        let name = self.name.lock().clone();
        while_moving(answer, || async { Activity::of(&name, &self.database.open().await?.client).await }).await
    }

    /// A crash that emptied a sink's table would lose rows, and one that emptied the progress would double them.
    async fn require_logged(&self, table: &str) -> Result<()> {
        let Some(row) = promptly(self.client.query_opt(UNLOGGED_PART, &[&table])).await? else { return Ok(()) };
        let part: &str = row.try_get(0)?;
        Err(RetryableFailure::Other(format!(
            "{part} is unlogged, so a crash would empty it: ALTER TABLE {part} SET LOGGED"
        )))
    }
}

#[async_trait]
impl Session for PostgresSession {
    fn is_closed(&self) -> bool {
        self.client.is_closed()
    }

    async fn echo(&self) -> Result<()> {
        promptly(self.client.simple_query(&format!("SELECT '{}'", ".".repeat(ECHO_BYTES)))).await.map(drop)
    }

    async fn progress(&self, connection: &str, uids: &[&str]) -> Result<BTreeMap<String, Version>> {
        // Neither can hold a quote.
        let mine = format!("connection = '{connection}' AND uid IN ('{}')", uids.join("', '"));
        let script = format!("{LOCK_TIMEOUT}; SELECT uid, version FROM {PROGRESS_TABLE} WHERE {mine}");
        let answers = promptly(async {
            match self.client.simple_query(&script).await {
                Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => Ok(Vec::new()),
                outcome => outcome,
            }
        });
        let progress = |answer: &SimpleQueryMessage| match answer {
            SimpleQueryMessage::Row(row) => Some((row.get(0)?.to_owned(), row.get(1)?.parse().ok()?)),
            _ => None,
        };
        Ok(answers.await?.iter().filter_map(progress).collect())
    }

    /// It is one message, so that a sink writer that freezes cannot be holding its locks.
    async fn prepare(&self, run: &Run, sinks: &[(&Delivery, SchemaRef)]) -> Result<()> {
        let progress = "uid text, connection text, run text NOT NULL, version bigint NOT NULL, ";
        let mut tables = vec![(PROGRESS_TABLE.to_owned(), progress.to_owned(), "uid, connection")];
        for (sink, schema) in sinks {
            let typed = |field: &FieldRef| format!("{} {}, ", quote(field.name()), column_type(field.data_type()));
            let own: String = schema.fields().iter().map(typed).collect();
            let added = "_run text NOT NULL, _uid text, _version bigint, _row bigint";
            tables.push((table_name(sink), format!("{added}, {own}"), "_uid, _version, _row"));
        }
        let mut script = format!("{LOCK_TIMEOUT};");
        for (table, columns, key) in tables {
            self.require_logged(&table).await?;
            // `IF NOT EXISTS` alone needs the right to create tables.
            let missing = promptly(self.client.query_opt(INDEX_NAME_IF_MISSING, &[&table])).await?;
            if let Some(row) = missing {
                let index = quote(row.try_get(0)?);
                script += &creation(&table, &format!("{columns}CONSTRAINT {index} PRIMARY KEY ({key})"));
            }
        }
        // None of these three can hold a quote. The key is named so that a table without it is refused: it would get a
        // further row at 0 with each attempt, and then no attempt could pass the fence.
        let Run { id, uid, connection, .. } = run;
        script += &format!(
            "INSERT INTO {PROGRESS_TABLE} (uid, connection, run, version) \
             VALUES ('{uid}', '{connection}', '{id}', 0) ON CONFLICT (uid, connection) DO NOTHING"
        );
        promptly(self.client.batch_execute(&script)).await
    }

    /// Another session waits at the row's lock, and then finds that the version has moved.
    async fn begin(&self, run: &Run, from: Version, to: Version) -> Result<bool> {
        let name = session_name(run);
        let begin = format!("BEGIN; {LOCK_TIMEOUT}; {TEXT_FORMS}; {DURABLE}; SET LOCAL application_name = '{name}'");
        *self.name.lock() = name;
        promptly(self.client.batch_execute(&begin)).await?;
        let update =
            format!("UPDATE {PROGRESS_TABLE} SET version = $4 WHERE uid = $1 AND connection = $2 AND version = $3");
        let (from, to) = (from as i64, to as i64);
        Ok(promptly(self.client.execute(&update, &[&run.uid, &run.connection, &from, &to])).await? == 1)
    }

    async fn append(&self, table: &Delivery, schema: &Schema, mut rows: Encoded) -> Result<()> {
        let (statement, mut doubtful) = (copy_statement(table, schema), None);
        while let Some((piece, rest)) = rows.next().await? {
            let piece = Bytes::from(piece);
            rows = rest;
            let mut copy = pin!(promptly(self.client.copy_in::<_, Bytes>(&statement)).await?);
            let send = async {
                for message in piece.chunks(MESSAGE_BYTES) {
                    copy.send(piece.slice_ref(message)).await?;
                }
                copy.finish().await
            };
            self.patiently(send).await?;
            if doubtful.is_none() {
                doubtful = Some(doubtful_columns(&self.client, &table_name(table), schema).await?);
            }
            for column in doubtful.iter().flatten() {
                column.check(self, &piece).await?;
            }
        }
        Ok(())
    }

    async fn commit(&self) -> Result<()> {
        self.patiently(self.client.batch_execute("COMMIT")).await
    }

    /// No timeout of the server's would end them: none is acted on while a `COPY` waits for its client.
    /// A session that is at work is left alone, as it may be in a long `COMMIT`, which succeeds without its client.
    async fn abort_others(&self, run: &Run) -> Result<()> {
        let abort = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity \
                     WHERE application_name = $1 AND wait_event_type = 'Client'";
        promptly(self.client.execute(abort, &[&session_name(run)])).await.map(drop)
    }
}

/// Makes a table, unless it would come ahead of another on the search path. That would give a name without a schema a
/// new meaning, and so take the rows of other runs. The lock is there because two sessions cannot do this at once.
fn creation(table: &str, columns: &str) -> String {
    let bare = table.rsplit('.').next().unwrap_or(table);
    format!(
        "SELECT pg_advisory_xact_lock(hashtext('baton')); \
         SELECT set_config('baton.meant', coalesce(to_regclass('{bare}')::oid::text, ''), true); \
         CREATE TABLE IF NOT EXISTS {table} ({columns}); \
         DO $$ BEGIN IF current_setting('baton.meant') NOT IN ('', to_regclass('{bare}')::oid::text) THEN \
             RAISE SQLSTATE '{WOULD_HIDE}' \
             USING MESSAGE = 'a new table {table} would hide the {bare} that is later on the search path'; \
         END IF; END $$;"
    )
}

fn session_name(run: &Run) -> String {
    format!("baton {} {}", run.uid, run.connection)
}

fn copy_statement(sink: &Delivery, schema: &Schema) -> String {
    let columns: String = schema.fields().iter().map(|field| format!(", {}", quote(field.name()))).collect();
    format!("COPY {} (_run, _uid, _version, _row{columns}) FROM STDIN", table_name(sink))
}

fn table_name(sink: &Delivery) -> String {
    sink.table.split('.').map(quote).collect::<Vec<_>>().join(".")
}

fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
