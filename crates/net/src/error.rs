//! Why a connection broke.

use std::io::{self, ErrorKind};

/// A call failed, or a link broke.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{address} {cause}")]
pub struct NetError {
    /// The peer.
    pub address: String,
    /// What happened.
    pub cause: Cause,
}

impl NetError {
    /// Whether the process is known to be dead or outside the cluster, and not merely silent.
    pub fn is_gone(&self) -> bool {
        matches!(self.cause, Cause::Gone | Cause::Stranger(_) | Cause::OtherTag)
    }

    /// Whether the failure detector has given the peer up.
    pub fn is_silent(&self) -> bool {
        self.cause == Cause::Silent
    }
}

/// What happened to a connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// Refused, or answered by another process than before.
    #[error("is gone")]
    Gone,
    /// Another worker has its address, and has said this.
    #[error("is gone: {0}")]
    Stranger(String),
    /// It answers, but is of another cluster, or one of the two has not heard from the catalog since that started.
    #[error("answers, but does not report to the same catalog")]
    OtherTag,
    /// No sign of life in time: dead, paused or cut off.
    #[error("is silent")]
    Silent,
    /// It answers probes, but nothing gets through on the connection, however often that is dialled.
    #[error("is alive, but its connection is stuck")]
    Stuck,
    /// Some other error of the socket, perhaps on this machine.
    #[error("cannot be reached: {0}")]
    Unreachable(String),
    /// The peer hung up, and gave this reason.
    #[error("hung up: {0}")]
    Rejected(String),
    /// The peer's bytes are damaged, or not of this protocol.
    #[error("sent {0}")]
    Garbled(&'static str),
    /// One message, or the backlog of them, passed its bound.
    #[error("was sent more than a connection may hold")]
    Overflow,
}

impl From<io::Error> for Cause {
    fn from(error: io::Error) -> Cause {
        match error.kind() {
            ErrorKind::ConnectionRefused
            | ErrorKind::ConnectionReset
            | ErrorKind::ConnectionAborted
            | ErrorKind::BrokenPipe
            | ErrorKind::NotConnected
            | ErrorKind::UnexpectedEof => Cause::Gone,
            ErrorKind::TimedOut => Cause::Silent,
            _ => Cause::Unreachable(error.to_string()),
        }
    }
}
