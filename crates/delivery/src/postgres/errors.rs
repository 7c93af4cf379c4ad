//! Waits for the database with a timeout, and words its errors so that they quote no rows.

use std::{error::Error, time::Duration};

use tokio::time::timeout;
use tokio_postgres::error::{DbError, SqlState};

use crate::sink::{Result, RetryableFailure};

/// For a statement that moves no rows.
pub const TIMEOUT: Duration = Duration::from_secs(5);

/// The SQLSTATE with which Baton itself refuses to make a table.
pub const WOULD_HIDE: &str = "BA001";

impl From<tokio_postgres::Error> for RetryableFailure {
    fn from(error: tokio_postgres::Error) -> Self {
        match (error.as_db_error(), error.source()) {
            (Some(said), _) if *said.code() == SqlState::LOCK_NOT_AVAILABLE => Self::Locked,
            (Some(said), _) if said.code().code() == WOULD_HIDE => Self::Other(said.message().into()),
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

/// Waits for the database, but not for longer than `limit`.
pub async fn within<T>(limit: Duration, answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
    Ok(timeout(limit, answer).await.map_err(|_| RetryableFailure::Timeout)??)
}

/// The same, for a small statement.
pub async fn promptly<T>(answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
    within(TIMEOUT, answer).await
}
