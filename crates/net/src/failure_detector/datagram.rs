//! What failure detectors send each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Tag,
    hello::{PROTOCOL_VERSION, is_understood},
};

/// One datagram. It may be lost, and it is never sent again.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Datagram<'a> {
    pub from: &'a str,
    /// Another node may have the address by now, and must not answer for the one that was meant.
    pub to: &'a str,
    pub tag: Option<Tag>,
    pub probe: Probe,
}

/// The messages of the SWIM protocol, except that a helper answers at once, from what it has heard so far.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Probe {
    /// Gets an `Ack` with the same number, which is the sender's tick.
    Ping(u64),
    Ack(u64),
    /// Asks a helper to ping this peer, and gets a `Report`.
    PingRequest(String),
    /// How many milliseconds ago the helper last had anything from this peer.
    Report(String, Option<u64>),
}

impl<'a> Datagram<'a> {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(PROTOCOL_VERSION, self)).expect("a datagram is plain data").into()
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().and_then(|(version, it): (u16, _)| is_understood(version).then_some(it))
    }
}
