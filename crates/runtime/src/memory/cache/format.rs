//! An entry of the cache as a file.
//!
//! ```text
//! file = (length of a batch (8 bytes), the batch in its wire form)..., digest (16 bytes)
//! ```
//!
//! The digest covers the entry's maker and its key as well as the bytes before it. So a file that is
//! damaged or cut short fails the check, and so does a sound one that has another's name or comes from another maker.

use baton_columns::Batch;
use baton_protocol::{Digest, codec};
use bytes::Bytes;

use super::Key;

pub(super) fn encode(maker: u128, key: Key, batches: &[Batch]) -> Bytes {
    assemble(maker, key, batches.iter().map(|batch| batch.bytes() + 64).sum(), batches.iter().map(Batch::encode))
}

/// The same from batches in their wire form, of about so many `bytes`.
pub(super) fn assemble(maker: u128, key: Key, bytes: usize, batches: impl Iterator<Item = Bytes>) -> Bytes {
    let mut file = Vec::with_capacity(bytes);
    for encoded in batches {
        file.extend((encoded.len() as u64).to_le_bytes());
        file.extend_from_slice(&encoded);
    }
    file.extend(digest(maker, key, &file));
    file.into()
}

/// The batches in their wire form.
pub(super) fn check(maker: u128, key: Key, file: &Bytes) -> Option<Vec<Bytes>> {
    let (mut body, _) = file.split_last_chunk().filter(|(body, found)| digest(maker, key, body) == **found)?;
    let mut batches = Vec::new();
    while let Some((length, rest)) = body.split_first_chunk() {
        let (batch, rest) = rest.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
        batches.push(file.slice_ref(batch));
        body = rest;
    }
    Some(batches)
}

pub(super) fn decode(maker: u128, key: Key, file: &Bytes) -> Option<Vec<Batch>> {
    check(maker, key, file)?.into_iter().map(|batch| Batch::decode(batch).ok()).collect()
}

fn digest(maker: u128, key: Key, body: &[u8]) -> [u8; 16] {
    Digest::of_parts([&codec::encode(&(maker, key))[..], body]).0.to_le_bytes()
}

#[cfg(test)]
mod tests {
    use baton_columns::Column;

    use super::{super::Extent, *};

    #[test]
    fn only_the_whole_file_of_this_key_and_maker_is_read() {
        let key = |shard| Key { fingerprint: 7, extent: Extent::Shard(4, shard) };
        let batch = |rows| Batch::new(vec![Column::from_floats(vec![0.5; rows], None)], rows);
        let file = encode(1, key(0), &[batch(3), batch(2)]);
        assert_eq!(Vec::from_iter(decode(1, key(0), &file).unwrap().iter().map(Batch::rows)), [3, 2]);
        assert!(decode(2, key(0), &file).is_none() && decode(1, key(1), &file).is_none());
        for position in 0..file.len() {
            let mut flipped = file.to_vec();
            flipped[position] ^= 1;
            assert!(decode(1, key(0), &flipped.into()).is_none());
            assert!(decode(1, key(0), &file.slice(..position)).is_none());
        }
    }
}
