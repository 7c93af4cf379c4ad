//! Sessions with a database, none of which is waited on for ever.

use std::{error::Error, time::Duration};

use arrow::error::ArrowError;
use parking_lot::Mutex;
use tokio::{sync::Semaphore, task::JoinSet, time::timeout};
use tokio_postgres::{
    Client,
    error::{DbError, SqlState},
};

use crate::Connection;

/// For a statement that moves no rows.
const TIMEOUT: Duration = Duration::from_secs(5);

/// Why something was not done. The words go into the log and the catalog, so they quote no rows.
#[derive(Debug, thiserror::Error)]
pub enum RetryableFailure {
    #[error("the database does not answer")]
    Silent,
    #[error("another session of the database holds a lock on the table or on the run's progress row")]
    Locked,
    #[error("another worker is delivering the same versions")]
    Rival,
    #[error("{0}")]
    Other(String),
}

impl From<tokio_postgres::Error> for RetryableFailure {
    fn from(error: tokio_postgres::Error) -> Self {
        match (error.as_db_error(), error.source()) {
            (Some(said), _) if *said.code() == SqlState::LOCK_NOT_AVAILABLE => Self::Locked,
            // Its own words would name the user.
            (Some(said), _) if said.code().code().starts_with("28") => {
                Self::Other("the database refuses the connection's credentials".into())
            }
            (Some(said), _) if may_quote_rows(said) => Self::Other(without_rows(said)),
            // Without the detail, which may quote the rows of another run.
            (Some(said), _) => Self::Other(format!("the database says: {}", said.message())),
            (None, Some(cause)) => Self::Other(format!("cannot reach the database: {error}: {cause}")),
            (None, None) => Self::Other(format!("cannot reach the database: {error}")),
        }
    }
}

/// Only these classes of SQLSTATE are about the session, the schema or the server, and only outside a row of a `COPY`
/// or a trigger, for which PostgreSQL gives a context.
fn may_quote_rows(said: &DbError) -> bool {
    const HARMLESS: [&str; 10] = ["08", "0A", "25", "3D", "3F", "40", "42", "53", "55", "57"];
    said.where_().is_some() || !HARMLESS.iter().any(|class| said.code().code().starts_with(class))
}

/// Tells the error by its code and the names in the schema, without its message.
fn without_rows(said: &DbError) -> String {
    let code = said.code().code();
    let cause = match code {
        "22001" => "a value is too long for its column",
        "22003" | "22008" => "a value is out of its column's range",
        "22007" | "22P02" => "a value does not have its column's type",
        "23502" => "a row has a NULL in column",
        "23503" => "a row violates foreign key constraint",
        "23505" => "a row violates unique constraint",
        "23514" => "a row violates check constraint",
        "53100" => "its disk is full",
        "57P01" => "it is shutting down",
        "P0001" => "a trigger has raised an exception",
        _ => "an error",
    };
    let name = said.column().or(said.constraint()).map(|name| format!(" \"{name}\"")).unwrap_or_default();
    format!("the database says: {cause}{name} (SQLSTATE {code}; its own log has the full message)")
}

impl From<ArrowError> for RetryableFailure {
    /// The error's message may quote the value.
    fn from(_: ArrowError) -> Self {
        Self::Other("a value has no form in PostgreSQL".into())
    }
}

/// Waits for the database, but not for longer than `limit`.
pub async fn within<T>(
    limit: Duration,
    answer: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, RetryableFailure> {
    Ok(timeout(limit, answer).await.map_err(|_| RetryableFailure::Silent)??)
}

/// The same, for a small statement.
pub async fn promptly<T>(
    answer: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, RetryableFailure> {
    within(TIMEOUT, answer).await
}

/// Dropping it closes the socket, which rolls back what was not committed.
pub struct Session {
    pub client: Client,
    _socket: JoinSet<()>,
}

/// At most so many sessions, handed out in the order of asking.
pub struct Pool {
    turns: Semaphore,
    idle: Mutex<Vec<Session>>,
}

impl Pool {
    pub fn new(size: usize) -> Self {
        Self { turns: Semaphore::new(size), idle: Mutex::default() }
    }

    /// Lends a session. It is used again only if `work` hands it back, as it may else be in mid-transaction.
    pub async fn lend<T, F>(
        &self,
        connection: &Connection,
        work: impl FnOnce(Session) -> F,
    ) -> Result<T, RetryableFailure>
    where
        F: Future<Output = Result<(Session, T), RetryableFailure>>,
    {
        let _turn = self.turns.acquire().await.expect("the semaphore is never closed");
        let idle = self.idle.lock().pop().filter(|session| !session.client.is_closed());
        let session = match idle {
            Some(session) => session,
            None => open(connection).await?,
        };
        // What broke one session has most likely broken the others.
        let (session, outcome) = work(session).await.inspect_err(|_| self.idle.lock().clear())?;
        self.idle.lock().push(session);
        Ok(outcome)
    }
}

async fn open(connection: &Connection) -> Result<Session, RetryableFailure> {
    let hosts = connection.config.get_hosts().len().max(1) as u32;
    let mut config = connection.config.clone();
    // So that a silent host leaves time for the next on the list.
    config.connect_timeout(TIMEOUT - Duration::from_secs(1));
    let (client, socket) = within(TIMEOUT * hosts, config.connect(connection.tls.clone())).await?;
    let mut task = JoinSet::new();
    task.spawn(async move { drop(socket.await) });
    Ok(Session { client, _socket: task })
}
