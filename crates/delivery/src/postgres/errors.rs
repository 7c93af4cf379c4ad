//! Waits for the database with a timeout, and words its errors so that they quote no rows.

use std::{error::Error, time::Duration};

use tokio::time::timeout;
use tokio_postgres::error::{DbError, SqlState};

use super::keys::ALIKE_KEYS;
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
            (Some(said), _) if said.where_().is_none() && *said.code() == SqlState::INVALID_COLUMN_REFERENCE => {
                Self::Other(
                    "the table has no unique index on exactly the columns of the sink's `key`; create one".into(),
                )
            }
            (Some(said), _) if said.where_().is_none() && *said.code() == SqlState::CARDINALITY_VIOLATION => {
                Self::Other(ALIKE_KEYS.into())
            }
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

/// Whether a login might work with TLS if it was without, or the other way round.
pub fn may_be_about_tls(error: &tokio_postgres::Error) -> bool {
    // The driver tells the kind of an error only in words.
    error.code() == Some(&SqlState::INVALID_AUTHORIZATION_SPECIFICATION) || error.to_string().contains("TLS")
}

/// Tells of each attempt. The server's words say which of its rules is in the way, and are given without the user's name.
pub fn failed_login(attempts: Vec<tokio_postgres::Error>, user: Option<&str>) -> RetryableFailure {
    let words = |error: tokio_postgres::Error| match (error.as_db_error(), user) {
        (Some(said), Some(user)) if *said.code() == SqlState::INVALID_AUTHORIZATION_SPECIFICATION => {
            format!("the database says: {}", said.message().replace(user, "..."))
        }
        _ => RetryableFailure::from(error).to_string(),
    };
    let mut causes = Vec::from_iter(attempts.into_iter().map(words));
    causes.dedup();
    RetryableFailure::Other(causes.join("; then "))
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
        "22021" | "22P05" => "its encoding lacks a character of a value or a name, which needs a database in UTF8",
        "23502" => "a row has a NULL in column",
        "23503" => "a row violates foreign key constraint",
        "23505" => "a row violates unique constraint",
        "23514" if said.constraint().is_none() => "the table has no partition for a row",
        "23P01" => "a row violates exclusion constraint",
        "23514" => "a row violates check constraint",
        "40P01" => "the transaction was in a deadlock",
        "42501" => "a trigger lacks a right, or violates a policy",
        "44000" => "a row violates the view's CHECK OPTION",
        "53100" => "its disk is full",
        "53200" => "it is out of memory",
        "54000" => "a row is too big for a page of the table or of an index, so select fewer or narrower columns",
        "57014" => "the statement was cancelled, by `statement_timeout` or by someone",
        "57P01" => "it is shutting down",
        "P0001" => "a trigger has raised an exception",
        _ => cause_by_class(code),
    };
    let name = said.column().or(said.constraint()).map(|name| format!(" \"{name}\"")).unwrap_or_default();
    format!("the database says: {cause}{name} (SQLSTATE {code}; its own log has the full message)")
}

fn cause_by_class(code: &str) -> &'static str {
    match code.get(..2).unwrap_or(code) {
        "08" => "a connection has failed",
        "0A" => "the table or a trigger needs a feature that is not supported",
        "21" => "a query of a trigger or a policy gives too many rows",
        "22" => "a value does not suit its column, or an expression of the table or a trigger",
        "23" => "a row violates a constraint",
        "25" | "2D" | "3B" => "a trigger does what this transaction does not allow",
        "26" => "a prepared statement is gone, as behind a pooler in statement mode",
        "09" | "27" | "2F" | "38" | "39" | "P0" => "a trigger or a function has failed",
        "3D" | "3F" | "42" => "a trigger or a value names what is not there, or a trigger's SQL is wrong",
        "40" => "the transaction conflicts with another",
        "53" => "it is short of a resource",
        "54" => "a limit of PostgreSQL is passed, on columns, arguments or the depth of triggers",
        "55" => "an object is in use, or not ready",
        "57" => "an operator or a timeout has ended the session",
        "58" => "it cannot read or write a file",
        "HV" => "a foreign table has failed",
        "XX" => "it has an internal error, or damaged data",
        _ => "a trigger or an extension has raised an error of its own",
    }
}

/// Waits for the database, but not for longer than `limit`.
pub async fn within<T>(limit: Duration, answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
    Ok(timeout(limit, answer).await.map_err(|_| RetryableFailure::Timeout)??)
}

/// The same, for a small statement.
pub async fn promptly<T>(answer: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T> {
    within(TIMEOUT, answer).await
}
