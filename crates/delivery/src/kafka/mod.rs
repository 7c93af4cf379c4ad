//! Kafka topics. See journal/kafka-sinks.md.
//!
//! A run has one transactional id for each connection, so a new writer ends the last one's transaction and keeps it from another.
//! Its progress is the offset of a consumer group with the same name (`marks`), which moves in the transaction of the `messages`.

mod marks;
mod messages;
mod session;

pub use self::session::Brokers;
use crate::sink::Kind;

/// A transaction has a time limit, so versions share one only while it stays short.
pub const KIND: Kind = Kind {
    encode: messages::encode,
    digest: messages::digest,
    shared_bytes: Some(16 << 20),
    commit_interval: None,
    advice: marks::advice,
};
