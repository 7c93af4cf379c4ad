//! The binary form of messages and checkpoint files. Whoever carries them adds a checksum, or has them [`seal`]ed.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::Digest;

/// Bytes that are not what they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(pub String);

/// Writes `value`.
pub fn encode(value: &impl Serialize) -> Bytes {
    // A checkpoint's file has megabytes, which a growing buffer would copy twice more.
    postcard::to_io(value, Vec::with_capacity(size(value))).expect("our types have no form that postcard lacks").into()
}

/// How many bytes [`encode`] will give. This copies none.
pub fn size(value: &impl Serialize) -> usize {
    postcard::experimental::serialized_size(value).expect("our types have no form that postcard lacks")
}

/// Reads what [`encode`] wrote, and nothing more.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(Malformed(format!("{} bytes too many", rest.len()))),
        Err(error) => Err(Malformed(error.to_string())),
    }
}

/// Writes `value` with its digest, for a file whose name has none.
pub fn seal(value: &impl Serialize) -> Bytes {
    let body = encode(value);
    encode(&(Digest::of(&body), body))
}

/// Reads what [`seal`] wrote, unless it is damaged.
pub fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (digest, body): (Digest, Bytes) = decode(bytes).ok()?;
    (Digest::of(&body) == digest).then(|| decode(&body).ok())?
}
