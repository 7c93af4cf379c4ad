//! Kafka topics. See journal/kafka-sinks.md.
//!
//! A run has one transactional id for each connection, so a new writer ends the last one's transaction and keeps it from another.
//! Its progress is the offset of a consumer group with the same name (`marks`), which moves in the transaction of the `messages`.
//! The `witnesses` tell whether the topics still have those.

mod marks;
mod messages;
mod readings;
mod session;
mod witnesses;

use std::time::Duration;

use baton_connectors::ProducerError;

pub use self::session::Brokers;
use crate::sink::{Kind, RetryableFailure};

/// A client has threads and sockets. It is kept so long for its run's next use.
const IDLE_TIME: Duration = Duration::from_secs(30);

/// A transaction has a time limit, so versions share one only while it stays short.
pub const KIND: Kind = Kind {
    encode: messages::encode,
    digest: messages::digest,
    shared_bytes: Some(16 << 20),
    commit_interval: None,
    advice: marks::advice,
};

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, ProducerError> + Send + 'static,
) -> Result<T, ProducerError> {
    tokio::task::spawn_blocking(work).await.expect("a producer does not panic")
}

impl From<ProducerError> for RetryableFailure {
    fn from(error: ProducerError) -> Self {
        Self::Other(match error {
            ProducerError::Fenced => {
                "the brokers have ended a transaction: another worker delivers, or it took over transaction.timeout.ms"
                    .into()
            }
            ProducerError::Refused(cause) | ProducerError::Other(cause) => cause,
        })
    }
}
