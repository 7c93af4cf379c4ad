//! Sinks whose rows also go to a table in a database or a lake, and what the catalog says of how far they have come.
//!
//! For each connection one worker is the **sink writer**. Only the database says what has been delivered: a [`Report`]
//! is for people to read, and for other workers to see that the sink writer is alive, and what it fails to do.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Version,
    bounds::MAX_DIRECTIONS_BYTES,
    checkpoint::SinkBatch,
    stored::{Stored, format8},
    text::Text,
    view::RunStatus,
};

/// The catalog has a [`Report`] under this and the connection's name.
pub const REPORTS: &str = "sink_writers/";

const DELTA: &str = "delta.";
const ICEBERG: &str = "iceberg.";
const KAFKA: &str = "kafka.";

/// How a [`topic_place`] begins.
pub const TOPICS: &str = "kafka://";

/// The table in which a database keeps how far each run has come.
pub const PROGRESS_TABLE: &str = "baton_progress";

/// The columns that come ahead of a sink's own in its table.
pub const ADDED_COLUMNS: [&str; 4] = ["_run", "_uid", "_version", "_row"];

/// Whether a table is one that runs deliver to, or the [`PROGRESS_TABLE`]. That goes by its columns, as it may have many names.
pub fn is_written_by_runs(has_column: impl Fn(&str) -> bool) -> bool {
    [ADDED_COLUMNS, ["uid", "connection", "run", "version"]].into_iter().any(|names| names.into_iter().all(&has_column))
}

/// Whether `name` can be a connection's. It is part of an environment variable, and of a session's name.
pub fn is_valid_connection(name: &str) -> bool {
    (1..=24).contains(&name.len()) && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
}

/// What stands for the connection of a workflow's first, second or later Delta table, counted from 1. Each table has a progress of
/// its own, as each connection has. No operator's connection has such a name.
pub fn delta_connection(number: usize) -> String {
    format!("{DELTA}{number}")
}

/// Whether this is a [`delta_connection`].
pub fn is_delta(connection: &str) -> bool {
    connection.starts_with(DELTA)
}

/// The same for its Iceberg tables. The catalog is part of each one's [name](catalog_table).
pub fn iceberg_connection(number: usize) -> String {
    format!("{ICEBERG}{number}")
}

/// Whether this is an [`iceberg_connection`].
pub fn is_iceberg(connection: &str) -> bool {
    connection.starts_with(ICEBERG)
}

/// What a [`Destination`] calls an Iceberg table, given the operator's name for the catalog.
pub fn catalog_table(catalog: &str, table: &str) -> String {
    format!("{catalog}:{table}")
}

/// The parts of a [`catalog_table`].
pub fn in_catalog(name: &str) -> (&str, &str) {
    name.split_once(':').unwrap_or(("", name))
}

/// What stands for an operator's connection to Kafka, as one to PostgreSQL may have the same name.
pub fn kafka_connection(name: &str) -> String {
    format!("{KAFKA}{name}")
}

/// Whether this is a [`kafka_connection`].
pub fn is_kafka(connection: &str) -> bool {
    connection.starts_with(KAFKA)
}

/// What workflows, variables and restrictions call a connection.
pub fn operators_name(connection: &str) -> &str {
    connection.strip_prefix(KAFKA).unwrap_or(connection)
}

/// What `--allow-write` calls a topic.
pub fn topic_place(connection: &str, topic: &str) -> String {
    format!("{TOPICS}{}/{topic}", operators_name(connection))
}

/// Whether a run's record has room for a key, or a `partition_by`, with these columns.
pub fn has_room_for_key(columns: &[&str]) -> bool {
    serde_json::to_vec(columns).is_ok_and(|json| json.len() <= crate::bounds::MAX_KEY_BYTES)
}

/// The environment variable that gives a worker a connection's URL.
pub fn variable(connection: &str) -> String {
    let kind = if is_kafka(connection) { "KAFKA" } else { "POSTGRES" };
    format!("BATON_{kind}_{}", operators_name(connection).to_ascii_uppercase())
}

/// Where a sink's rows go.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Destination {
    /// The sink's name.
    pub sink: String,
    /// The name by which the workers know the database, a [`kafka_connection`], a [`delta_connection`] or an [`iceberg_connection`].
    pub connection: String,
    /// `table` or `schema.table`, a topic, the path of a Delta table, or a [`catalog_table`].
    pub table: String,
    /// The columns by which a row replaces another, or that make a message's key.
    #[serde(default)]
    pub key: Vec<String>,
    /// With a key in PostgreSQL: the run's rows give way to those of runs with a higher rank, which were submitted later.
    #[serde(default)]
    pub rank: u64,
    /// The columns by which a Delta table is partitioned.
    #[serde(default)]
    pub partition_by: Vec<String>,
}

/// How far a sink has been delivered, as `baton status` shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// The sink's name.
    pub sink: String,
    /// The name by which the workers know the database, a [`kafka_connection`], a [`delta_connection`] or an [`iceberg_connection`].
    pub connection: String,
    /// `table` or `schema.table`, a topic, the path of a Delta table, or a [`catalog_table`].
    pub table: String,
    /// The columns by which a row replaces another, or that make a message's key.
    #[serde(default)]
    pub key: Vec<String>,
    /// See [`Destination::rank`]. Only the sink writer needs it.
    #[serde(skip)]
    pub rank: u64,
    /// The columns by which a Delta table is partitioned.
    #[serde(default)]
    pub partition_by: Vec<String>,
    /// The newest version that the database had when it was last asked, or 0.
    pub version: Version,
    /// Why delivery waits.
    pub reason: Option<String>,
    /// How many rows of those versions a trigger has kept out of the table. `None` if the database has not said.
    pub rows_not_taken: Option<u64>,
    /// How many of their values have arrived rounded to microseconds, or with U+FFFD for U+0000. `None` if the database has not said.
    pub values_adjusted: Option<u64>,
    /// How many of their rows have given way, in some columns or in all, to a later run with the same key. `None` if the database has not said.
    #[serde(default)]
    pub rows_outdated: Option<u64>,
    /// Whether the `reason` only says that another cluster has delivered more than the run has ended with. That never passes.
    #[serde(default)]
    pub is_overtaken: bool,
}

/// What a database has committed of a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The newest version.
    pub version: Version,
    /// [`Delivery::rows_not_taken`] under a table's name, and [`Delivery::values_adjusted`] under [another](Self::adjusted_in), unless 0.
    pub counts: BTreeMap<String, u64>,
    /// Why the database has not confirmed it just now.
    #[serde(default)]
    pub doubt: Option<String>,
    /// The version up to which another cluster has delivered, if this one has yet to compare that with its own. Otherwise 0.
    #[serde(default)]
    pub foreign: Version,
}

impl Progress {
    /// The name of the count of a table's adjusted values. No table has it.
    pub fn adjusted_in(table: &str) -> String {
        format!("{table} adjusted")
    }

    /// The same for [`Delivery::rows_outdated`].
    pub fn outdated_in(table: &str) -> String {
        format!("{table} outdated")
    }

    /// One of the [`Progress::counts`].
    pub fn count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    /// The versions alone, as a [`Report`] has them.
    pub fn versions(by_uid: &BTreeMap<String, Self>) -> BTreeMap<String, Version> {
        by_uid.iter().map(|(uid, progress)| (uid.clone(), progress.version)).collect()
    }
}

/// What a connection's sink writer has last found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The sink writer's name.
    pub sink_writer: String,
    /// The [life](crate::copies::Member::life) of its process. A later one may not have the connection.
    pub life: u64,
    /// What keeps it from the database, or from the list of runs.
    pub retry_status: Option<Text<400>>,
    /// The newest version in the database, by the run's uid.
    pub delivered: BTreeMap<String, Version>,
    /// Why the next version was not taken, by the run's uid.
    pub retryable_failures: BTreeMap<String, Text<400>>,
    /// What it has long failed to read, by the run's uid. A worker that can read any of that takes over.
    pub unread: BTreeMap<String, Wanted>,
    /// Whether it has a transaction open, which a takeover would end.
    pub is_writing: bool,
    /// What it has learnt of the way to the destination, such as the brokers that the connection does not name.
    #[serde(default)]
    pub directions: Option<Text<MAX_DIRECTIONS_BYTES>>,
}

impl Stored for Report {
    type Format8 = format8::Report;
}

/// What a sink writer reads of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// The page that begins with this version.
    Page(Version),
    /// A batch that is in a file, of the sink at this position.
    Rows(usize, SinkBatch),
    /// Its progress, where that is in a place of its own.
    Progress,
    /// A trial of writing where its rows go.
    Writing,
}

impl Destination {
    /// The delivery, before any report.
    pub fn unreported(&self) -> Delivery {
        let Self { sink, connection, table, key, rank, partition_by } = self.clone();
        let (reason, rows_not_taken, values_adjusted, rows_outdated) = Default::default();
        Delivery {
            sink,
            connection,
            table,
            key,
            rank,
            partition_by,
            version: 0,
            reason,
            rows_not_taken,
            values_adjusted,
            rows_outdated,
            is_overtaken: false,
        }
    }
}

impl Delivery {
    /// Whether the table is known to have got anything but the very rows of the versions that it has.
    pub fn is_inexact(&self) -> bool {
        self.rows_not_taken > Some(0) || self.values_adjusted > Some(0)
    }

    /// What the table lacks of a run's `saved` versions, if anything. A database that cannot be asked may lack any, as
    /// that is how a restore or a failover looks while it lasts.
    pub fn backlog(&self, saved: Version) -> Option<String> {
        let Self { table, connection, version, .. } = self;
        let place = if is_delta(connection) || is_iceberg(connection) {
            format!("`{table}`")
        } else {
            format!("`{table}` in `{connection}`")
        };
        let why = self.reason.as_ref().map(|reason| format!(" ({reason})")).unwrap_or_default();
        if *version < saved {
            return Some(format!("{place} has {version} of its {saved} versions{why}"));
        }
        let is_in_doubt = saved > 0 && self.reason.is_some() && !self.is_overtaken;
        is_in_doubt.then(|| format!("{place} is not known to have its {saved} versions still{why}"))
    }
}

impl RunStatus {
    /// How many saved versions the table of this delivery was last known to lack.
    pub fn undelivered_versions(&self, delivery: &Delivery) -> u64 {
        self.saved_version.saturating_sub(delivery.version.max(self.first_version() - 1))
    }

    /// Whether the run has yet to end, or to deliver.
    pub fn is_active(&self) -> bool {
        !self.phase.has_ended() || self.deliveries.iter().any(|delivery| self.undelivered_versions(delivery) > 0)
    }

    /// Whether the run has ended, and its databases have all its rows.
    pub fn is_settled(&self) -> bool {
        self.phase.has_ended() && self.deliveries.iter().all(|delivery| delivery.backlog(self.saved_version).is_none())
    }
}

impl Report {
    /// Fills in a run's deliveries on the connection that this report is of.
    pub fn describe(&self, connection: &str, run: &mut RunStatus) {
        let version = self.delivered.get(&run.uid).copied().unwrap_or(0);
        let failure = self.retryable_failures.get(&run.uid).filter(|_| version < run.saved_version);
        let has_no_rows = run.phase.has_ended() && run.saved_version == 0;
        let reason = self.retry_status.as_ref().or(failure).filter(|_| !has_no_rows);
        for delivery in run.deliveries.iter_mut().filter(|delivery| delivery.connection == connection) {
            (delivery.version, delivery.reason) = (version, reason.map(ToString::to_string));
        }
    }
}
