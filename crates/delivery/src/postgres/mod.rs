//! Tables in PostgreSQL.
//!
//! A transaction is `BEGIN`, an `UPDATE` of the run's row in the progress table, a `COPY` for each piece of rows, and `COMMIT`.

mod adjustments;
mod columns;
mod errors;
mod exactness;
mod hosts;
mod insert;
mod keys;
mod logins;
mod moment;
mod patience;
mod reading;
mod receipts;
mod rows;
mod servers;
mod session;
mod tls;
mod types;
mod url;
mod verifier;

use async_trait::async_trait;
use tokio::{task::JoinSet, time::timeout};
use tokio_postgres::{
    Config,
    config::{Host, SslMode},
};

use self::{
    errors::{TIMEOUT, failed_login, may_be_about_tls},
    session::PostgresSession,
    tls::Tls,
};
use crate::sink::{Doubt, Kind, Result, RetryableFailure, Run, Session, Sink};

const USAGE: &str = "postgres://USER:PASSWORD@HOST:PORT/DATABASE, with odd characters as %XX";

pub const KIND: Kind =
    Kind { digest: receipts::digest, encode: rows::encode, shared_bytes: None, commit_interval: None, advice };

/// Reads a URL, and connects to nothing. An error does not quote the URL, which may hold a password.
/// For a cluster that `is_secured`, the server must prove who it is, unless the URL says otherwise.
pub fn parse(url: &str, is_secured: bool) -> Result<impl Sink + baton_frontend::Readable + use<>, String> {
    if !url.starts_with("postgres://") && !url.starts_with("postgresql://") {
        return Err(format!("write {USAGE}"));
    }
    url::parse(url, is_secured)
}

fn advice(Run { id, uid, connection, .. }: &Run, doubt: Doubt) -> String {
    let row = format!("'{uid}', '{connection}', '{id}'");
    match doubt {
        Doubt::Lost => format!(
            "baton_progress has lost this run's row, or the run was restored without one. If the tables should get all its rows, run \
             `baton redeliver RUN`. Otherwise put the row back, with the last version N that must not come again: ({row}, N)"
        ),
        Doubt::LostAfter(version) => format!(
            "baton_progress lacks this run's row, though at least {version} versions were delivered. Put it back, with \
             the last version that must not come again: ({row}, {version})"
        ),
        Doubt::DiffersAfter(kept) => format!(
            "To have its own rows instead, remove those with the _uid {uid} and a _version above {kept} from its tables, and then set \
             that uid's version in baton_progress to {kept}"
        ),
        Doubt::Incomparable => format!("remove only the row 'receipt {uid}' from baton_progress"),
        Doubt::Unranked(rank) => format!(
            "the database has missed this run's submission, so nothing tells whether another cluster's run for its table came before or \
             after. If this is the later, put this row into baton_progress: ('submitted {uid}', '{connection}', '', -{rank}). \
             Otherwise run `baton delete --force RUN`"
        ),
    }
}

/// It has no `Debug`, as it holds a password.
#[derive(Clone)]
struct Postgres {
    /// One for each host, in the order in which they are tried.
    hosts: Vec<Config>,
    read_from: servers::Wanted,
    tls: Tls,
}

#[async_trait]
impl Sink for Postgres {
    async fn connect(&self) -> Result<Box<dyn Session>> {
        Ok(Box::new(self.open().await?))
    }
}

impl Postgres {
    /// With the first host that takes writes. If none does, the failure is that of the last.
    async fn open(&self) -> Result<PostgresSession> {
        logins::first_in_order(self.hosts.iter().map(|host| self.open_at(host)).collect()).await
    }

    async fn open_at(&self, host: &Config) -> Result<PostgresSession> {
        let log_in = |mode| async move { host.clone().ssl_mode(mode).connect(self.tls.connector.clone()).await };
        let (mode, fallback) = match host.get_hosts() {
            [Host::Unix(_)] if host.get_hostaddrs().is_empty() => (SslMode::Disable, None),
            _ => (self.tls.mode, self.tls.fallback),
        };
        let logins = async {
            match (log_in(mode).await, fallback) {
                (Err(first), Some(mode)) if may_be_about_tls(&first) => {
                    log_in(mode).await.map_err(|it| vec![first, it])
                }
                (outcome, _) => outcome.map_err(|error| vec![error]),
            }
        };
        let outcome = timeout(TIMEOUT, logins).await.map_err(|_| RetryableFailure::Timeout)?;
        let (client, socket) = outcome.map_err(|errors| failed_login(errors, host.get_user()))?;
        let mut task = JoinSet::new();
        task.spawn(async move { drop(socket.await) });
        Ok(PostgresSession { client, database: self.clone(), name: Default::default(), _socket: task })
    }
}
