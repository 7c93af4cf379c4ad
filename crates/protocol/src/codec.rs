//! The binary form of messages and checkpoint files. Their checksums are added by whoever carries them.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// Bytes that are not what they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(pub String);

/// Writes `value`.
pub fn encode(value: &impl Serialize) -> Bytes {
    // A checkpoint's file has megabytes, which a growing buffer would copy twice more.
    let encode = |bytes| postcard::to_extend(value, Vec::with_capacity(bytes));
    let encoded = postcard::experimental::serialized_size(value).and_then(encode);
    encoded.expect("our types have no form that postcard lacks").into()
}

/// Reads what [`encode`] wrote, and nothing more.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, rest)) => Err(Malformed(format!("{} bytes too many", rest.len()))),
        Err(error) => Err(Malformed(error.to_string())),
    }
}
