//! The first bytes on a socket. They say who calls whom, which connection it is to carry, and from where on.
//!
//! ```text
//! PEER_BYTE | "baton" | protocol version: u16 | the rest's length: u16 | Hello | its checksum: u64
//! ```

use baton_host::{PEER_BYTE, Socket};
use bytes::BufMut;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use xxhash_rust::xxh3::xxh3_64;

use crate::Tag;

const MAGIC: [u8; 6] = [PEER_BYTE, b'b', b'a', b't', b'o', b'n'];
/// Neighbouring versions talk, so raising it ends rolling upgrades from the one before last. What they may send each other goes by
/// the cluster's feature level.
pub const PROTOCOL_VERSION: u16 = 14;
/// That of release 0.2.0. The one before has 12, and would take 13 for a neighbour.
const FIRST_WITH_NEIGHBOURS: u16 = 14;
/// How a cluster gets from an earlier release to this one.
pub const ONE_STOP: &str = "That upgrade takes one stop: stop every node, and then start them all with the new release";
/// More than any two ids, and the numbers.
const MAX_HELLO_BYTES: u16 = 4096;
const CHECKSUM_BYTES: u16 = 8;

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The id of the node that is meant.
    pub to: String,
    pub from: String,
    pub tag: Option<Tag>,
    /// A random number, which is the same on all sockets of the connection.
    pub connection: u64,
    /// Counts those sockets, so that a hello that was held up cannot displace a later one.
    pub attempt: u64,
    /// How many bytes the dialling end has read, if the connection has been welcomed before.
    pub resumes_at: Option<u64>,
}

impl Hello {
    pub fn encode(&self) -> Vec<u8> {
        let rest = postcard::to_stdvec(self).expect("a hello is plain data");
        let mut hello = MAGIC.to_vec();
        hello.put_u16_le(PROTOCOL_VERSION);
        hello.put_u16_le(rest.len() as u16 + CHECKSUM_BYTES);
        hello.put_slice(&rest);
        hello.put_u64_le(xxh3_64(&rest));
        hello
    }
}

pub(crate) fn is_understood(version: u16) -> bool {
    version.abs_diff(PROTOCOL_VERSION) <= 1 && version >= FIRST_WITH_NEIGHBOURS
}

/// Reads a hello. An error is the reason for hanging up, in words for the other end's operator.
pub(crate) async fn expect(socket: &mut Socket, own_address: &str) -> Result<Hello, String> {
    let cut_short = |error| format!("the hello was cut short: {error}");
    let mut fixed = [0; 10];
    socket.read_exact(&mut fixed).await.map_err(cut_short)?;
    if !fixed.starts_with(&MAGIC) {
        return Err("the connection does not begin with Baton's hello".into());
    }
    let version = u16::from_le_bytes([fixed[6], fixed[7]]);
    if version < FIRST_WITH_NEIGHBOURS {
        return Err(format!("{own_address} runs Baton 0.2.0 or later, and its caller an earlier release. {ONE_STOP}"));
    } else if !is_understood(version) {
        return Err(format!(
            "{own_address} speaks protocol version {PROTOCOL_VERSION} and its caller version {version}; \
             run the same release of Baton on every node"
        ));
    }
    let mut rest = Vec::new();
    let length = u16::from_le_bytes([fixed[8], fixed[9]]);
    socket.take(length.min(MAX_HELLO_BYTES).into()).read_to_end(&mut rest).await.map_err(cut_short)?;
    let checked = rest.split_last_chunk().filter(|(rest, checksum)| xxh3_64(rest).to_le_bytes() == **checksum);
    let checked = checked.filter(|_| rest.len() == usize::from(length));
    Ok(checked.and_then(|(rest, _)| postcard::from_bytes(rest).ok()).ok_or("the hello is damaged")?)
}
