//! Every statement that a sink writer sends.

use std::{collections::BTreeMap, io::Cursor, pin::pin, time::Duration};

use arrow::{datatypes::Schema, ipc::reader::StreamReader};
use baton_protocol::{
    Version,
    delivery::{Delivery, PROGRESS_TABLE},
    view::{Page, SavedVersion},
};
use bytes::Bytes;
use futures::SinkExt;
use tokio_postgres::{Client, error::SqlState};

use crate::{
    rows,
    sandboxed::Lines,
    session::{RetryableFailure, promptly, within},
};

/// For one piece of a `COPY`, and for a `COMMIT`.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// Shorter than the timeout for a statement, so that a lock is told from silence.
const LOCK_TIMEOUT: &str = "SET LOCAL lock_timeout = '2s'";

/// The newest version that the database has of each of these runs. One that has no progress row is left out.
pub async fn progress(
    client: &Client,
    connection: &str,
    uids: &[&str],
) -> Result<BTreeMap<String, Version>, RetryableFailure> {
    let query = format!("SELECT uid, version FROM {PROGRESS_TABLE} WHERE connection = $1 AND uid = ANY($2)");
    let rows = promptly(async {
        match client.query(&query, &[&connection, &uids]).await {
            Err(error) if error.code() == Some(&SqlState::UNDEFINED_TABLE) => Ok(Vec::new()),
            outcome => outcome,
        }
    });
    rows.await?.iter().map(|row| Ok((row.try_get(0)?, row.try_get::<_, i64>(1)?.max(0) as Version))).collect()
}

/// The sinks of one run that go to one connection.
pub struct Consignment {
    pub id: String,
    pub uid: String,
    pub connection: String,
    pub sinks: Vec<Delivery>,
}

impl Consignment {
    /// Makes the tables and the progress row, unless they are there. It is one message, so that a sink writer that
    /// freezes cannot be holding its locks.
    pub async fn prepare(&self, client: &Client, columns: &SavedVersion) -> Result<(), RetryableFailure> {
        let progress = "uid text, connection text, run text NOT NULL, version bigint NOT NULL, \
                        PRIMARY KEY (uid, connection)";
        let mut tables = vec![(PROGRESS_TABLE.to_owned(), progress.to_owned())];
        for sink in &self.sinks {
            let schema = read(columns, sink)?.schema();
            let typed = |field: &arrow::datatypes::FieldRef| {
                format!("{} {}, ", quote(field.name()), baton_types::in_postgres(field.data_type()))
            };
            let own: String = schema.fields().iter().map(typed).collect();
            let added = "_run text NOT NULL, _uid text, _version bigint, _row bigint";
            tables.push((table_name(sink), format!("{added}, {own}PRIMARY KEY (_uid, _version, _row)")));
        }
        let mut script = format!("{LOCK_TIMEOUT};");
        for (table, columns) in tables {
            // `IF NOT EXISTS` alone needs the right to create tables, and fails if two sessions do it at once.
            if promptly(client.query_one("SELECT to_regclass($1) IS NULL", &[&table])).await?.try_get(0)? {
                script += "SELECT pg_advisory_xact_lock(hashtext('baton'));";
                script += &format!("CREATE TABLE IF NOT EXISTS {table} ({columns});");
            }
        }
        // None of these three can hold a quote.
        let Self { id, uid, connection, .. } = self;
        script += &format!(
            "INSERT INTO {PROGRESS_TABLE} (uid, connection, run, version) \
             VALUES ('{uid}', '{connection}', '{id}', 0) ON CONFLICT DO NOTHING"
        );
        promptly(client.batch_execute(&script)).await
    }

    /// Writes a page that begins right after the version `delivered`. Versions without rows share the transaction of
    /// the next that has some.
    pub async fn write(&self, client: &Client, mut delivered: Version, page: &Page) -> Result<(), RetryableFailure> {
        for (saved, expected) in page.versions.iter().zip(delivered + 1..) {
            assert_eq!(saved.version, expected, "a page holds consecutive versions from the one asked for");
            let filled = Vec::from_iter(self.sinks.iter().filter(|sink| has_rows(saved, sink)));
            if filled.is_empty() && page.versions.last().is_some_and(|last| last.version > saved.version) {
                continue;
            }
            self.begin(client, delivered, saved.version).await?;
            for sink in filled {
                self.copy(client, saved, sink).await?;
            }
            within(WRITE_TIMEOUT, client.batch_execute("COMMIT")).await?;
            delivered = saved.version;
        }
        Ok(())
    }

    /// The fence. A rival waits at the row's lock, and then finds that the version has moved.
    async fn begin(&self, client: &Client, from: Version, to: Version) -> Result<(), RetryableFailure> {
        let name = self.session_name();
        promptly(client.batch_execute(&format!("BEGIN; {LOCK_TIMEOUT}; SET LOCAL application_name = '{name}'")))
            .await?;
        let update =
            format!("UPDATE {PROGRESS_TABLE} SET version = $4 WHERE uid = $1 AND connection = $2 AND version = $3");
        let (from, to) = (from as i64, to as i64);
        let moved = promptly(client.execute(&update, &[&self.uid, &self.connection, &from, &to])).await?;
        if moved == 1 { Ok(()) } else { Err(RetryableFailure::Rival) }
    }

    async fn copy(&self, client: &Client, saved: &SavedVersion, sink: &Delivery) -> Result<(), RetryableFailure> {
        let statement = copy_statement(sink, &read(saved, sink)?.schema());
        let prefix = format!("{}\t{}\t{}\t", self.id, self.uid, saved.version);
        let mut lines = Lines::start(stream(saved, sink), prefix).await?;
        let mut copy = pin!(promptly(client.copy_in::<_, Bytes>(&statement)).await?);
        while let Some((piece, rest)) = lines.next().await? {
            lines = rest;
            within(WRITE_TIMEOUT, copy.send(piece.into())).await?;
        }
        within(WRITE_TIMEOUT, copy.finish()).await.map(drop)
    }

    /// Ends the transaction of an earlier sink writer that has frozen or been cut off. No timeout of the server's
    /// would: none is acted on while a `COPY` waits for its client.
    pub async fn evict_rivals(&self, client: &Client) -> Result<(), RetryableFailure> {
        let evict = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = $1";
        promptly(client.execute(evict, &[&self.session_name()])).await.map(drop)
    }

    fn session_name(&self) -> String {
        format!("baton {} {}", self.uid, self.connection)
    }
}

/// Whatever cannot be read counts as rows, and `copy` then says what is wrong with it.
fn has_rows(saved: &SavedVersion, sink: &Delivery) -> bool {
    const SURELY_ROWS_BYTES: usize = 1 << 20;
    let is_empty = |mut batches: rows::Batches| batches.all(|batch| batch.is_ok_and(|batch| batch.num_rows() == 0));
    stream(saved, sink).len() > SURELY_ROWS_BYTES || !read(saved, sink).is_ok_and(is_empty)
}

fn stream(saved: &SavedVersion, sink: &Delivery) -> Bytes {
    saved.sinks.iter().find(|table| table.name == sink.sink).expect("a version has each sink").arrow.clone()
}

fn read(saved: &SavedVersion, sink: &Delivery) -> Result<rows::Batches, RetryableFailure> {
    Ok(StreamReader::try_new(Cursor::new(stream(saved, sink)), None)?)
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
