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
use crate::sink::{Kind, Result, RetryableFailure, Session, Sink};

pub const KIND: Kind = Kind {
    schemes: &["postgres://", "postgresql://"],
    usage: "postgres://USER:PASSWORD@HOST:PORT/DATABASE, with odd characters as %XX",
    parse: |url, is_secured| Ok(Box::new(url::parse(url, is_secured)?)),
    digest: receipts::digest,
    encode: rows::encode,
};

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
