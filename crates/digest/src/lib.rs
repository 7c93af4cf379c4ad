//! The digest that names whatever is saved or shared: workflows, plans, cached rows, files and the contents of inputs.
//!
//! Runs of different analysts find each other's work by these names, and compare nothing else. So the hash is a
//! cryptographic one, and no two sequences of parts give it the same bytes. See journal/digests.md.

use std::{
    fmt,
    hash::{Hash, Hasher},
    io,
    str::FromStr,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

/// It is no secret. It keeps the digests of sequences apart from those of plain bytes.
const SEQUENCE_KEY: &[u8; 32] = b"baton: a sequence of sized parts";

/// The first 128 bits of BLAKE3. Nobody can make other bytes that have a given digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub u128);

impl Digest {
    /// The digest of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self::first_bits(blake3::hash(bytes))
    }

    /// The same as [`Digest::of`] all these pieces, joined.
    pub fn of_joined(pieces: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let mut hasher = blake3::Hasher::new();
        pieces.into_iter().for_each(|piece| _ = hasher.update(piece.as_ref()));
        Self::first_bits(hasher.finalize())
    }

    /// The same as [`Digest::of`] all that `reader` gives, of which it holds only a little at a time.
    pub fn of_reader(reader: impl io::Read) -> io::Result<Self> {
        Ok(Self::first_bits(blake3::Hasher::new().update_reader(reader)?.finalize()))
    }

    /// The digest of a sequence. Where one part ends and the next begins matters.
    pub fn of_parts(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let mut digester = Digester::default();
        parts.into_iter().for_each(|part| digester.add(part.as_ref()));
        digester.digest()
    }

    /// The digest of all that `value` gives to a hasher, which may differ between builds.
    pub fn of_value(value: impl Hash) -> Self {
        let mut buffered = Buffered::default();
        value.hash(&mut buffered);
        buffered.flush();
        buffered.digester.digest()
    }

    /// The digest of all that this one covers, followed by all that `next` covers.
    pub fn then(self, next: Self) -> Self {
        Self::of_parts([self.0.to_le_bytes(), next.0.to_le_bytes()])
    }

    /// In the order in which `b3sum` prints them.
    fn first_bits(hash: blake3::Hash) -> Self {
        Self(u128::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

/// Makes the digest of a sequence, part by part.
pub struct Digester(blake3::Hasher);

impl Default for Digester {
    fn default() -> Self {
        Self(blake3::Hasher::new_keyed(SEQUENCE_KEY))
    }
}

impl Digester {
    /// Adds the next part.
    pub fn add(&mut self, part: &[u8]) {
        // The length follows, so that a long first part lies on BLAKE3's chunks, where it is hashed fastest. The parts
        // can be told apart from the end.
        self.0.update(part).update(&(part.len() as u64).to_le_bytes());
    }

    /// Of the parts so far.
    pub fn digest(&self) -> Digest {
        Digest::first_bits(self.0.finalize())
    }
}

impl Hasher for Digester {
    fn write(&mut self, bytes: &[u8]) {
        self.add(bytes);
    }

    fn finish(&self) -> u64 {
        self.digest().0 as u64
    }
}

/// Gives the same as a [`Digester`]. A value has many small parts, and BLAKE3 is ten times as fast with many chunks at once.
#[derive(Default)]
struct Buffered {
    digester: Digester,
    buffer: Vec<u8>,
}

impl Buffered {
    const BYTES: usize = 64 << 10;

    fn flush(&mut self) {
        self.digester.0.update(&self.buffer);
        self.buffer.clear();
    }
}

impl Hasher for Buffered {
    fn write(&mut self, part: &[u8]) {
        if self.buffer.len() + part.len() > Self::BYTES {
            self.flush();
            return self.digester.add(part);
        }
        self.buffer.extend_from_slice(part);
        self.buffer.extend_from_slice(&(part.len() as u64).to_le_bytes());
    }

    fn finish(&self) -> u64 {
        Digester(self.digester.0.clone().update(&self.buffer).clone()).finish()
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for Digest {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u128::from_str_radix(text, 16).map(Self)
    }
}

// JSON readers lose the low bits of so long a number, so there it is text.
impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.to_le_bytes().serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(D::Error::custom)
        } else {
            Ok(Self(u128::from_le_bytes(Deserialize::deserialize(from)?)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// From the test vectors that are published with BLAKE3.
    #[test]
    fn a_digest_is_the_start_of_blake3() {
        let of_length = |length: usize| Digest::of(&Vec::from_iter((0..length).map(|at| (at % 251) as u8)));
        assert_eq!(of_length(0).to_string(), "af1349b9f5f9a1a6a0404dea36dcc949");
        assert_eq!(of_length(1).to_string(), "2d3adedff11b61f14c886e35afa03673");
        assert_eq!(of_length(1024).to_string(), "42214739f095a406f3fc83deb889744a");
    }

    #[test]
    fn sequences_and_values_go_through_blake3_with_their_lengths() {
        let framed = b"ab\x02\0\0\0\0\0\0\0c\x01\0\0\0\0\0\0\0";
        let expected = blake3::keyed_hash(SEQUENCE_KEY, framed).to_hex();
        assert_eq!(Digest::of_parts(["ab", "c"]).to_string(), expected[..32]);
        assert_eq!(Digest::of_value((u16::from_ne_bytes(*b"ab"), b'c')).to_string(), expected[..32]);
        assert_ne!(Digest::of(framed), Digest::of_parts(["ab", "c"]));
    }

    #[test]
    fn the_same_bytes_in_other_parts_have_another_digest() {
        let cuts: [&[&str]; 5] = [&["abc"], &["ab", "c"], &["a", "bc"], &["abc", ""], &["", "abc"]];
        assert_eq!(std::collections::BTreeSet::from(cuts.map(Digest::of_parts)).len(), cuts.len());
        assert_ne!(Digest::of_value((0u8, 0u16)), Digest::of_value((0u16, 0u8)));
    }
}
