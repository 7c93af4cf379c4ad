//! The databases that an operator has named. Their URLs go no further than the sink that reads them.

use std::sync::Arc;

use async_trait::async_trait;
use baton_frontend::{Readable, Reading};
use baton_protocol::{
    delivery::{is_valid_connection, variable},
    view::Refusal,
};

use crate::{
    postgres,
    sink::{POSTGRES, Sink},
};

/// A name, and the way to a database. It has no `Debug`, as it holds a password.
pub struct Connection {
    pub(crate) name: String,
    /// Its place in [`KINDS`](crate::sink::KINDS).
    pub(crate) kind: usize,
    pub(crate) sink: Arc<dyn Sink>,
    readable: Arc<dyn Readable>,
}

/// What kind of cluster a connection serves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    /// Whoever reaches it may do anything.
    Open,
    /// Its analysts do not have the role's password.
    Secured {
        /// Whether the operator lets them read through the connection, and not only deliver.
        is_readable: bool,
    },
}

/// A connection's variable cannot be used. This never quotes its value.
#[derive(Debug, thiserror::Error)]
#[error("{variable}: {cause}")]
pub struct BadConnection {
    variable: String,
    cause: String,
}

impl Connection {
    /// From the `url` in the variable `BATON_POSTGRES_<NAME>`. An argument would show in the list of processes.
    pub fn new(name: &str, url: &str, trust: Trust) -> Result<Self, BadConnection> {
        Self::parse(name, url, trust).map_err(|cause| BadConnection { variable: variable(name), cause })
    }

    /// The name that workflows use.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The way to its tables.
    pub fn readable(&self) -> Arc<dyn Readable> {
        self.readable.clone()
    }

    /// What stands for one, for a lake or for brokers.
    pub(crate) fn of_kind(kind: usize, name: String, sink: Arc<dyn Sink>) -> Self {
        Self { kind, sink, readable: Arc::new(OnlyForDelivery(name.clone())), name }
    }

    fn parse(name: &str, url: &str, trust: Trust) -> Result<Self, String> {
        if !is_valid_connection(name) {
            return Err("a connection's name is 1 to 24 letters, digits and underscores".into());
        }
        let database = Arc::new(postgres::parse(url, trust != Trust::Open)?);
        let readable: Arc<dyn Readable> = match trust {
            Trust::Open | Trust::Secured { is_readable: true } => database.clone(),
            Trust::Secured { is_readable: false } => Arc::new(OnlyForDelivery(name.into())),
        };
        Ok(Self { name: name.into(), kind: POSTGRES, sink: database, readable })
    }
}

/// It has the connection's name.
struct OnlyForDelivery(String);

#[async_trait]
impl Readable for OnlyForDelivery {
    async fn begin(&self, _tables: &[&str]) -> Result<Box<dyn Reading>, Refusal> {
        let advice = "an operator opens it for inputs by naming it in BATON_READABLE_POSTGRES";
        Err(Refusal::Forbidden(format!("the connection `{}` is only for delivery; {advice}", self.0)))
    }
}

#[test]
fn a_bad_url_is_refused_and_not_quoted() {
    let bad =
        ["hunter2", "postgres://u:hunter2@h:port/d", "postgres://u:x?hunter2=1@h", "postgres://h?sslmode=hunter2"];
    for url in bad {
        assert!(Connection::parse("queue", url, Trust::Open).is_err_and(|cause| !cause.contains("hunter2")), "{url}");
    }
}
