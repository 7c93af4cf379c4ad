//! What a kind of database must do to receive a run's rows, and the list of those kinds.

use std::collections::BTreeMap;

use arrow::{
    array::RecordBatch,
    datatypes::{Schema, SchemaRef},
    error::ArrowError,
};
use async_trait::async_trait;
use baton_protocol::{
    Version,
    delivery::{Delivery, Progress, Wanted},
    view::Refusal,
};
use serde::{Deserialize, Serialize};

use crate::{postgres, sandboxed::Encoded};

/// Every kind of sink.
pub const KINDS: &[Kind] = &[postgres::KIND];

/// A kind of sink.
pub struct Kind {
    /// How its connections' URLs begin.
    pub schemes: &'static [&'static str],
    /// How to write such a URL.
    pub usage: &'static str,
    /// Reads a URL, and connects to nothing. An error must not quote the URL, which may hold a password.
    /// For a cluster that `is_secured`, the server must prove who it is, unless the URL says otherwise.
    pub parse: Parse,
    /// Turns rows into the pieces that [`Session::append`] gets, and hands each to `emit`. It runs in a sandbox.
    pub encode: Encode,
    /// The exclusive or of a hash of each row in such a piece. So it does not depend on where the pieces are cut.
    pub digest: fn(&[u8]) -> u64,
}

type Parse = fn(url: &str, is_secured: bool) -> Result<Box<dyn Sink>, String>;
type Encode = fn(&RecordBatch, &Origin, emit: fn(&[u8])) -> Result<(), ArrowError>;

/// One database.
#[async_trait]
pub trait Sink: baton_frontend::Readable {
    async fn connect(&self) -> Result<Box<dyn Session>>;
}

/// A session with a database. Every call must end once nothing moves any more. After an error the session is dropped, and dropping it
/// must roll back what was not committed.
#[async_trait]
pub trait Session: Send + Sync {
    fn is_closed(&self) -> bool;

    /// Has packets of the largest size go to the database and back. With a wrong MTU, only small statements work.
    async fn echo(&self) -> Result<()>;

    /// What is committed of each of these runs, by its uid. One of which it has nothing is left out.
    async fn progress(&self, connection: &str, uids: &[&str]) -> Result<BTreeMap<String, Committed>>;

    /// What the run's tables show of earlier deliveries.
    async fn traces(&self, run: &Run) -> Result<Traces>;

    /// Sets the run's progress durably, unless it has one.
    async fn put_back_progress(&self, run: &Run, version: Version) -> Result<()>;

    /// Makes these tables and the one for the progress, unless they are there.
    async fn prepare(&self, tables: &[(&Delivery, SchemaRef)]) -> Result<()>;

    /// Begins a transaction that moves the run's progress, and gives false if that is not at `from`. This is the fence:
    /// of all the sessions that begin at the same progress, at most one may ever commit.
    async fn begin(&self, run: &Run, from: Version, to: Version) -> Result<bool>;

    /// Adds rows to a table, within the transaction. It fails if the table would change a value. Rows that the table
    /// silently does not take are counted in the run's progress. Gives their [`Kind::digest`].
    /// With a key, a row replaces the one that has it, unless that is from a run that was submitted later.
    async fn append(&self, run: &Run, table: &Delivery, schema: &Schema, rows: Encoded) -> Result<u64>;

    /// Adds the transaction's receipt to the run's. Then makes that, the rows and the progress visible and durable, all or none.
    async fn commit(&self, run: &Run, receipt: &Receipt) -> Result<()>;

    /// Keeps a copy of the run's receipt as it is, within the transaction.
    async fn keep_receipt(&self, run: &Run) -> Result<()>;

    /// Those copies, and a blank one from where the receipt began. They go when a transaction does not follow the run's receipt.
    async fn kept_receipts(&self, run: &Run) -> Result<Vec<Receipt>>;

    /// Ends the run's transactions in other sessions. It is called after [`RetryableFailure::Locked`], which a sink
    /// writer that has frozen or been cut off may cause.
    async fn abort_others(&self, run: &Run) -> Result<()>;
}

/// A run, with those of its sinks that go to one connection.
pub struct Run {
    pub id: String,
    pub uid: String,
    pub connection: String,
    pub submitted_at_ms: u64,
    pub sinks: Vec<Delivery>,
}

impl Run {
    /// Those of its sinks whose rows replace others.
    pub fn keyed_sinks(&self) -> impl Iterator<Item = &Delivery> {
        self.sinks.iter().filter(|sink| !sink.key.is_empty())
    }
}

/// What a database says of a run.
#[derive(Default)]
pub struct Committed {
    /// The run's id, unless its progress is missing.
    pub id: Option<String>,
    pub progress: Progress,
    /// The sum of the run's latest receipts, as far back as each has followed the one before.
    pub receipt: Option<Receipt>,
}

/// Whether tables have rows of a run. Of two tables, the greater counts.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Traces {
    None,
    /// The role may not look, or not for so long, or the query fails.
    Hidden,
    /// With the newest version among them.
    Rows(Version),
}

/// What a database has got of some versions of a run.
#[derive(Clone)]
pub struct Receipt {
    /// The version before the first of them.
    pub after: Version,
    pub last: Version,
    /// The [`Kind::digest`] of their rows.
    pub digest: u64,
    /// The identity of the cluster that has delivered the last.
    pub cluster: String,
}

/// Which version of which run some rows are of.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub id: String,
    pub uid: String,
    pub version: Version,
    /// How many rows the sink has before them, in that version.
    pub offset: u64,
}

/// Why something was not done. The words go into the log and the catalog, so they quote no rows.
#[derive(Debug, thiserror::Error)]
pub enum RetryableFailure {
    #[error("the database does not answer")]
    Timeout,
    #[error("another session of the database holds a lock on the table or on the run's progress row")]
    Locked,
    #[error("another worker is delivering the same versions")]
    Fenced,
    /// With the values of the run's row in the progress table, but for the version.
    #[error(
        "baton_progress has lost this run's row, or the run was restored without one. If the tables should get all its rows, run `baton redeliver RUN`. \
         Otherwise put the row back, with the last version N that must not come again: ({0}, N)"
    )]
    LostProgress(String),
    #[error("{0}")]
    Unread(String, Wanted),
    #[error("{0}")]
    Other(String),
}

impl From<ArrowError> for RetryableFailure {
    /// The error's message may quote the value.
    fn from(_: ArrowError) -> Self {
        Self::Other("a value has no form in the database".into())
    }
}

impl From<Refusal> for RetryableFailure {
    /// Not for a read of rows: see [`RetryableFailure::unread`].
    fn from(refusal: Refusal) -> Self {
        Self::Other(refusal.to_string())
    }
}

impl RetryableFailure {
    pub fn unread(refusal: Refusal, wanted: Wanted) -> Self {
        match refusal {
            // Its words are meant for a reader of the rows, and may quote them.
            Refusal::Invalid(_) => Self::Other("the saved rows cannot be read".into()),
            refusal => Self::Unread(refusal.to_string(), wanted),
        }
    }
}

pub type Result<T, E = RetryableFailure> = std::result::Result<T, E>;
