//! The form of control messages: MessagePack with the names of fields and variants. Whoever carries them adds a checksum.
//!
//! A reader skips the fields that it does not know, so a message can gain one. CONTRIBUTING.md says how to change a message.

use std::io;

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use crate::codec::{Length, Malformed, Parts};

/// Writes `value` behind a `prefix`, by which its receiver may tell what to read it as.
pub fn encode(prefix: &[u8], value: &impl Serialize) -> Bytes {
    encode_sized(prefix, value, size(value))
}

/// The same, for a caller that knows its [`size`]. A message may have megabytes, which a growing buffer would copy twice more.
pub fn encode_sized(prefix: &[u8], value: &impl Serialize, size: usize) -> Bytes {
    write(prefix, value, Vec::with_capacity(prefix.len() + size)).into()
}

/// The same bytes, in parts. Those of its fields that are among `shared` are parts of their own, and are not copied.
pub fn encode_sharing(prefix: &[u8], value: &impl Serialize, shared: &[Bytes]) -> Vec<Bytes> {
    write(prefix, value, Parts::new(shared)).finish()
}

/// How many bytes `value` takes. This copies none.
pub fn size(value: &impl Serialize) -> usize {
    write(&[], value, Length(0)).0
}

/// Reads what [`encode`] wrote behind its prefix.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    rmp_serde::from_slice(bytes).map_err(|error| Malformed(error.to_string()))
}

fn write<W: io::Write>(prefix: &[u8], value: &impl Serialize, mut to: W) -> W {
    to.write_all(prefix).expect("it is written to memory");
    rmp_serde::encode::write_named(&mut to, value).expect("our types have no form that MessagePack lacks");
    to
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Before {
        Open { version: u64, state: Bytes },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum After {
        Stop,
        Open {
            version: u64,
            #[serde(default)]
            added: Vec<(String, u64)>,
            state: Bytes,
        },
    }

    #[test]
    fn a_message_can_gain_a_field_and_an_enum_a_variant() {
        let state = Bytes::from_static(b"rows");
        let (before, after) = (Before::Open { version: 7, state: state.clone() }, |added| After::Open {
            version: 7,
            added,
            state: state.clone(),
        });
        assert_eq!(decode(&encode(&[], &before)), Ok(after(Vec::new())));
        assert_eq!(decode(&encode(&[], &after(vec![("a".into(), 1)]))), Ok(before));
        assert!(decode::<Before>(&encode(&[], &After::Stop)).is_err());
    }

    #[test]
    fn a_shared_field_is_written_the_same_without_being_copied() {
        let state = Bytes::from(vec![7; 1000]);
        let value = Before::Open { version: 7, state: state.clone() };
        let parts = encode_sharing(&[1], &value, std::slice::from_ref(&state));
        assert_eq!(parts.concat(), encode(&[1], &value));
        assert_eq!((parts[1].as_ptr(), parts.concat().len()), (state.as_ptr(), 1 + size(&value)));
    }
}
