//! The first bytes of a connection. Frames follow at once, without waiting for an answer.
//!
//! ```text
//! PEER_BYTE | "baton" | protocol version: u16 | the address's length: u16 | the address that was dialled
//! ```

use baton_host::{PEER_BYTE, Socket};
use bytes::BufMut;
use tokio::io::AsyncReadExt;

const MAGIC: [u8; 6] = [PEER_BYTE, b'b', b'a', b't', b'o', b'n'];
/// Goes up with any change to what nodes send each other, also inside messages.
const PROTOCOL_VERSION: u16 = 6;
/// More than any host name with its port.
const MAX_ADDRESS_BYTES: u16 = 512;

pub(crate) fn encode(address: &str) -> Vec<u8> {
    let mut hello = MAGIC.to_vec();
    hello.put_u16_le(PROTOCOL_VERSION);
    hello.put_u16_le(address.len() as u16);
    hello.put_slice(address.as_bytes());
    hello
}

/// Reads a hello. An error is the reason for hanging up, in words for the other end's operator.
pub(crate) async fn expect(socket: &mut Socket, own_address: &str) -> Result<(), String> {
    let cut_short = |error| format!("the hello was cut short: {error}");
    let mut fixed = [0; 10];
    socket.read_exact(&mut fixed).await.map_err(cut_short)?;
    if !fixed.starts_with(&MAGIC) {
        return Err("the connection does not begin with Baton's hello".into());
    }
    let version = u16::from_le_bytes([fixed[6], fixed[7]]);
    if version != PROTOCOL_VERSION {
        return Err(format!(
            "{own_address} speaks protocol version {PROTOCOL_VERSION} and its caller version {version}; \
             run the same release of Baton on every node"
        ));
    }
    let mut dialled = Vec::new();
    let length = u16::from_le_bytes([fixed[8], fixed[9]]);
    socket.take(length.min(MAX_ADDRESS_BYTES).into()).read_to_end(&mut dialled).await.map_err(cut_short)?;
    // A name may come to point at another machine, which must not be counted as the one that was meant.
    if dialled != own_address.as_bytes() {
        return Err(format!(
            "this is {own_address}, not {:.100}",
            String::from_utf8_lossy(&dialled).escape_debug().to_string()
        ));
    }
    Ok(())
}
