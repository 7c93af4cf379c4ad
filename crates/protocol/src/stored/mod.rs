//! The form of values that outlive the process: a version, and then MessagePack with the names of the fields.
//!
//! Every later release must read them. Nothing is ever converted in place, as many values are named by the digest of their
//! bytes: an old one is upgraded each time that it is read. CONTRIBUTING.md says how to change a stored type.

pub mod format8;
#[cfg(test)]
mod tests;

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Digest,
    codec::{self, Length, Malformed},
};

/// Begins every value. Those of [`format8`] begin with a varint in its shortest form, and this is a longer form of 0.
const MAGIC: [u8; 2] = [0x80, 0];

/// A type whose values are stored on their own, and not only inside others.
pub trait Stored: Serialize + DeserializeOwned {
    /// Its layout in [`format8`], or [`Never`].
    type Format8: Serialize + DeserializeOwned;

    /// Goes up only for a change that `#[serde(default)]` and `#[serde(alias)]` cannot bridge.
    const VERSION: u8 = 1;

    /// Without names a value of many small structs is a third of the size, but its fields can only be added to, at the end.
    const HAS_NAMES: bool = true;

    /// The version that this value is written in. A release whose own is lower refuses it.
    fn version(&self) -> u8 {
        Self::VERSION
    }

    /// Reads a value of a lower version.
    fn upgrade(old: Older<'_>) -> Result<Self, Malformed> {
        Err(Malformed(format!("there is no upgrade from version {}", old.version)))
    }
}

/// The [`Stored::Format8`] of a type that came later.
#[derive(Serialize, Deserialize)]
pub enum Never {}

/// A value that is yet to be [upgraded](Stored::upgrade).
pub struct Older<'a> {
    /// The version that it was written in. Format 8 counts as 1.
    pub version: u8,
    body: &'a [u8],
}

impl Older<'_> {
    /// Reads it as a type that has the fields of that version, or some of them.
    pub fn read<T: DeserializeOwned>(&self) -> Result<T, Malformed> {
        rmp_serde::from_slice(self.body).map_err(|error| Malformed(error.to_string()))
    }
}

/// Writes `value`.
pub fn encode<T: Stored>(value: &T) -> Bytes {
    // A checkpoint's file has megabytes, which a growing buffer would copy twice more.
    let length = write(value, Length(0)).0;
    write(value, Vec::with_capacity(length)).into()
}

/// The same bytes, in parts. See [`codec::encode_sharing`].
pub fn encode_sharing(value: &impl Stored, shared: &[Bytes]) -> Vec<Bytes> {
    if shared.is_empty() { vec![encode(value)] } else { write(value, codec::Parts::new(shared)).finish() }
}

fn write<T: Stored, W: io::Write>(value: &T, mut to: W) -> W {
    to.write_all(&[MAGIC[0], MAGIC[1], value.version()]).expect("it is written to memory");
    let body = if T::HAS_NAMES { rmp_serde::encode::write_named } else { rmp_serde::encode::write };
    body(&mut to, value).expect("our types have no form that MessagePack lacks");
    to
}

/// Reads what [`encode`] wrote, in this release or an earlier one.
pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T, Malformed> {
    let named;
    let found = match bytes.strip_prefix(&MAGIC) {
        Some([version, body @ ..]) => Older { version: *version, body },
        _ => {
            named = rmp_serde::to_vec_named(&codec::decode::<T::Format8>(bytes)?).expect("it is plain data");
            Older { version: 1, body: &named }
        }
    };
    match found.version.cmp(&T::VERSION) {
        std::cmp::Ordering::Less => T::upgrade(found),
        std::cmp::Ordering::Equal => found.read(),
        std::cmp::Ordering::Greater => Err(Malformed("a later release of Baton has written it".into())),
    }
}

/// Writes `value` with its digest, for a file whose name has none.
pub fn seal(value: &impl Stored) -> Bytes {
    let body = encode(value);
    codec::encode(&(Digest::of(&body), body))
}

/// Reads what [`seal`] wrote, unless it is damaged.
pub fn unseal<T: Stored>(bytes: &[u8]) -> Option<T> {
    let (digest, body): (Digest, Bytes) = codec::decode(bytes).ok()?;
    (Digest::of(&body) == digest).then(|| decode(&body).ok())?
}
