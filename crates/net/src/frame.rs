//! What follows the hello, in both directions: frames of a header and a body.
//!
//! ```text
//! kind: u8 | number: u64 | body's length: u32 | body's checksum: u64 | checksum of the header so far: u32 | body
//! ```
//!
//! The header has a checksum of its own, so that nobody waits for the body of a damaged length. Its layout and
//! [`Kind::GoAway`] must stay as they are, because that is how another version of the protocol is told so.

use baton_host::in_place;
use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::Cause;

/// The largest message, request or reply. It has room for the largest state that a workflow may have, which is 1 GiB.
pub const MAX_MESSAGE_BYTES: usize = (1024 + 64) << 20;
pub(crate) const HEADER_BYTES: usize = 25;
/// After one read or write of so much, the thread's other tasks get a turn. Tokio would allow a hundred in a row.
pub(crate) const TURN_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The last frame, whose body says why in words.
    GoAway,
    /// Of a link.
    Message,
    /// The number names the call.
    Request,
    /// The number is the request's.
    Reply,
    /// The number counts the bytes of frames that have been read.
    Ack,
    /// Asks for an `Ack` at once.
    AckRequest,
    /// The answer to a hello, with a number as in an `Ack`. Like `GoAway`, it is not itself counted.
    Welcome,
    /// The answer to a hello that would resume a connection which this process does not have. With a body, it
    /// says that this process is not the one that was meant.
    Unknown,
    /// A request that gets its own body for a reply.
    Echo,
    /// The answer to a hello with another tag. The body has this node's, if it has one.
    OtherTag,
}

/// A frame on its way out.
pub(crate) struct Frame {
    pub kind: Kind,
    pub number: u64,
    pub parts: Vec<Bytes>,
}

impl Frame {
    pub fn empty(kind: Kind, number: u64) -> Frame {
        Frame { kind, number, parts: Vec::new() }
    }

    pub fn body_bytes(&self) -> usize {
        self.parts.iter().map(Bytes::len).sum()
    }

    pub fn wire_bytes(&self) -> usize {
        HEADER_BYTES + self.body_bytes()
    }

    pub fn header(&self) -> [u8; HEADER_BYTES] {
        let mut body = Xxh3Default::new();
        in_place(self.body_bytes(), || self.parts.iter().for_each(|part| body.update(part)));
        let mut header = [0; HEADER_BYTES];
        let (fields, checksum) = header.split_at_mut(HEADER_BYTES - 4);
        let mut rest = &mut *fields;
        rest.put_u8(self.kind as u8);
        rest.put_u64_le(self.number);
        rest.put_u32_le(self.body_bytes() as u32);
        rest.put_u64_le(body.digest());
        checksum.copy_from_slice(&(xxh3_64(fields) as u32).to_le_bytes());
        header
    }

    pub fn into_body(mut self) -> Bytes {
        if self.parts.len() == 1 { self.parts.remove(0) } else { self.parts.concat().into() }
    }
}

/// The header of a frame on its way in.
#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub kind: Kind,
    pub number: u64,
    pub body_bytes: usize,
    checksum: u64,
}

impl Header {
    pub fn decode(header: &[u8; HEADER_BYTES]) -> Result<Header, Cause> {
        let (mut fields, mut checksum) = header.split_at(HEADER_BYTES - 4);
        if xxh3_64(fields) as u32 != checksum.get_u32_le() {
            return Err(Cause::Garbled("a damaged frame header"));
        }
        use Kind::*;
        let kinds = [GoAway, Message, Request, Reply, Ack, AckRequest, Welcome, Unknown, Echo, OtherTag];
        let kind = *kinds.get(fields.get_u8() as usize).ok_or(Cause::Garbled("an unknown kind of frame"))?;
        let (number, body_bytes, checksum) = (fields.get_u64_le(), fields.get_u32_le() as usize, fields.get_u64_le());
        if body_bytes > MAX_MESSAGE_BYTES {
            return Err(Cause::Garbled("a frame that is too long"));
        }
        Ok(Header { kind, number, body_bytes, checksum })
    }

    pub fn check(&self, body: &[u8]) -> Result<(), Cause> {
        if xxh3_64(body) == self.checksum { Ok(()) } else { Err(Cause::Garbled("a damaged frame")) }
    }
}
