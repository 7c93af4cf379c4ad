//! The compact form of frames of rows, of caches, and of what a worker tells its own sandboxes. Fields go by position, so whatever
//! may gain one is a [`message`](crate::message), or is [`stored`](crate::stored).

use std::io;

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

const LEAST_SHARED_BYTES: usize = 256 << 10;

/// Bytes that are not what they should be.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed data: {0}")]
pub struct Malformed(pub String);

/// Writes `value`.
pub fn encode(value: &impl Serialize) -> Bytes {
    // A message may have megabytes, which a growing buffer would copy twice more.
    postcard::to_io(value, Vec::with_capacity(size(value))).expect("our types have no form that postcard lacks").into()
}

/// Those of a value's `fields` that are too large to copy.
pub fn worth_sharing<'a>(fields: impl IntoIterator<Item = &'a Bytes>) -> Vec<Bytes> {
    fields.into_iter().filter(|field| field.len() >= LEAST_SHARED_BYTES).cloned().collect()
}

/// The bytes of [`encode`], in parts. Those of its fields that are among `shared` are parts of their own, and are not copied.
pub fn encode_sharing(value: &impl Serialize, shared: &[Bytes]) -> Vec<Bytes> {
    if shared.is_empty() {
        return vec![encode(value)];
    }
    postcard::to_io(value, Parts::new(shared)).expect("our types have no form that postcard lacks").finish()
}

pub(crate) struct Parts<'a> {
    shared: &'a [Bytes],
    done: Vec<Bytes>,
    /// Since the last shared part.
    copied: Vec<u8>,
}

impl<'a> Parts<'a> {
    pub fn new(shared: &'a [Bytes]) -> Self {
        Self { shared, done: Vec::new(), copied: Vec::new() }
    }

    pub fn finish(mut self) -> Vec<Bytes> {
        self.done.push(self.copied.into());
        self.done
    }
}

impl io::Write for Parts<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.shared.iter().find(|shared| std::ptr::eq(&shared[..], bytes)) {
            Some(shared) => self.done.extend([std::mem::take(&mut self.copied).into(), shared.clone()]),
            None => self.copied.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Counts what is written to it.
pub(crate) struct Length(pub usize);

impl io::Write for Length {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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

#[test]
fn a_shared_field_is_written_the_same_without_being_copied() {
    let (rows, other) = (Bytes::from(vec![7; 1000]), Bytes::from(vec![7; 1000]));
    let value = (1u8, rows.clone(), other, "end");
    let parts = encode_sharing(&value, std::slice::from_ref(&rows));
    assert_eq!(parts.concat(), encode(&value));
    assert_eq!((parts.len(), parts[1].as_ptr()), (3, rows.as_ptr()));
}
