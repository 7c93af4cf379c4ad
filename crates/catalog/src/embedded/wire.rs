//! What the embedded catalog and its clients send each other. Every answer begins with the incarnation.

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};

use crate::{Condition, Range, Write};

/// Takes a [`Request`].
pub(super) const PATH: &str = "/catalog/v3";
/// Takes a [`Range`]. The answer goes on, with a [`frame`] for each list of changes, and empty ones as heartbeats.
pub(super) const WATCH_PATH: &str = "/catalog/v3/watch";

/// Answered with what the method of `Catalog` of the same name gives.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Read(Vec<Range>),
    Transact(Vec<Condition>, Vec<Write>),
}

pub(super) fn frame(contents: &[u8]) -> Bytes {
    [&(contents.len() as u64).to_le_bytes(), contents].concat().into()
}

/// Takes the contents of the first frame, if it is whole.
pub(super) fn next_frame(bytes: &mut BytesMut) -> Option<BytesMut> {
    let (length, rest) = bytes.split_first_chunk()?;
    let length = usize::try_from(u64::from_le_bytes(*length)).ok().filter(|&length| length <= rest.len())?;
    Some(bytes.split_to(size_of::<u64>() + length).split_off(size_of::<u64>()))
}
