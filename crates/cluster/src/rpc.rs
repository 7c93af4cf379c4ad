//! Typed calls between workers. Each crate that answers calls defines its own request and reply, so no crate has to
//! know the messages of those above it.

use std::time::Duration;

use baton_host::in_place;
use baton_net::Traffic;
use baton_protocol::{codec::Malformed, message};
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// A request that [`Fleet::call`](crate::Fleet::call) can send.
pub trait Rpc: Serialize + DeserializeOwned {
    /// The request's first byte, by which the node finds the crate that answers it.
    const SERVICE: u8;
    /// What it gets back.
    type Reply: Serialize + DeserializeOwned;

    /// What the caller is given if the peer is not serving, or one of them cannot decode what the other has sent.
    fn failed(cause: String) -> Self::Reply;

    /// Which connection it takes.
    fn traffic(&self) -> Traffic {
        Traffic::Control
    }

    /// How long the reply is waited for, at most. Any call ends once its connection makes no progress.
    fn time_limit(&self) -> Option<Duration> {
        None
    }
}

/// Decodes a request that begins with its [`Rpc::SERVICE`], and gives the encoded reply of `answer`.
pub async fn serve<R: Rpc, F: Future<Output = R::Reply>>(request: &[u8], answer: impl FnOnce(R) -> F) -> Bytes {
    match in_place(request.len(), || message::decode::<R>(&request[1..])) {
        Ok(request) => encode_in_place(&[], &Ok::<_, String>(answer(request).await)),
        Err(error) => refuse(&error.to_string()),
    }
}

/// The encoded reply to any request that cannot be served.
pub fn refuse(cause: &str) -> Bytes {
    message::encode(&[], &Err::<(), _>(cause))
}

pub(crate) fn encode<R: Rpc>(request: &R) -> Bytes {
    encode_in_place(&[R::SERVICE], request)
}

/// A call may carry a file, and a file has at least one whole row.
fn encode_in_place(prefix: &[u8], value: &impl Serialize) -> Bytes {
    let size = message::size(value);
    in_place(size, || message::encode_sized(prefix, value, size))
}

pub(crate) fn decode_reply<R: Rpc>(reply: &[u8]) -> R::Reply {
    in_place(reply.len(), || message::decode(reply))
        .unwrap_or_else(|error: Malformed| Err(error.to_string()))
        .unwrap_or_else(R::failed)
}
