//! Tables in PostgreSQL.
//!
//! A transaction is `BEGIN`, an `UPDATE` of the run's row in the progress table, a `COPY` for each piece of rows, and `COMMIT`.

mod errors;
mod exactness;
mod patience;
mod rows;
mod session;
mod types;
mod url;

use std::time::Duration;

use async_trait::async_trait;
use tokio::task::JoinSet;
use tokio_postgres::Config;
use tokio_postgres_rustls::MakeRustlsConnect;

use self::{
    errors::{TIMEOUT, within},
    session::PostgresSession,
};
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
    config: Config,
    tls: MakeRustlsConnect,
}

#[async_trait]
impl Sink for Postgres {
    async fn connect(&self) -> Result<Box<dyn Session>> {
        Ok(Box::new(self.open().await?))
    }
}

impl Postgres {
    async fn open(&self) -> Result<PostgresSession> {
        let hosts = self.config.get_hosts().len().max(1) as u32;
        let mut config = self.config.clone();
        // So that a silent host leaves time for the next on the list.
        config.connect_timeout(TIMEOUT - Duration::from_secs(1));
        let (client, socket) = within(TIMEOUT * hosts, config.connect(self.tls.clone())).await?;
        let mut task = JoinSet::new();
        task.spawn(async move { drop(socket.await) });
        Ok(PostgresSession { client, database: self.clone(), name: Default::default(), _socket: task })
    }
}
