//! Tables in PostgreSQL.
//!
//! A transaction is `BEGIN`, an `UPDATE` of the run's row in the progress table, a `COPY` for each piece of rows, and `COMMIT`.

mod errors;
mod exactness;
mod hosts;
mod logins;
mod patience;
mod rows;
mod session;
mod types;
mod url;

use async_trait::async_trait;
use tokio::task::JoinSet;
use tokio_postgres::Config;
use tokio_postgres_rustls::MakeRustlsConnect;

use self::{errors::promptly, session::PostgresSession};
use crate::sink::{Kind, Result, Session, Sink};

pub const KIND: Kind = Kind {
    schemes: &["postgres://", "postgresql://"],
    usage: "postgres://USER:PASSWORD@HOST:PORT/DATABASE, with odd characters as %XX",
    parse: |url| Ok(Box::new(url::parse(url)?)),
    encode: rows::encode,
};

/// It has no `Debug`, as it holds a password.
#[derive(Clone)]
struct Postgres {
    /// One for each host, in the order in which they are tried.
    hosts: Vec<Config>,
    tls: MakeRustlsConnect,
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
        let (client, socket) = promptly(host.connect(self.tls.clone())).await?;
        let mut task = JoinSet::new();
        task.spawn(async move { drop(socket.await) });
        Ok(PostgresSession { client, database: self.clone(), name: Default::default(), _socket: task })
    }
}
