//! Hashes of single values, for shards and hash tables.
//!
//! A hash depends on the values alone: not on how they are stored, nor on the processor. Values that `GROUP BY` puts
//! together hash alike.

use arrow::array::{Array, StringViewArray};
use xxhash_rust::xxh3::xxh3_64;

use crate::simd;

/// The shard of a key with this hash. It depends on bits 24 to 55, which leaves the lowest and the highest, that hash
/// tables use, spread evenly within a shard.
#[inline(always)]
pub fn shard_of(hash: u64, shards: usize) -> usize {
    (((hash >> 24 & 0xffff_ffff) * shards as u64) >> 32) as usize
}

/// The hash of an integer of any width. No two have the same.
#[inline(always)]
pub fn hash_int(value: i64) -> u64 {
    let mixed = (value as u64).wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let mixed = (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    mixed ^ mixed >> 32
}

/// The hash of a text.
#[inline]
pub fn hash_text(text: &str) -> u64 {
    if text.len() > INLINE_BYTES {
        return xxh3_64(text.as_bytes());
    }
    let mut view = [0; 16];
    view[0] = text.len() as u8;
    view[4..4 + text.len()].copy_from_slice(text.as_bytes());
    hash_inline(u128::from_le_bytes(view))
}

/// The bits of a float, the same for both zeros, and for all NaNs.
#[inline(always)]
pub fn canonical_bits(float: f64) -> u64 {
    if float.is_nan() { f64::NAN.to_bits() } else { (float + 0.0).to_bits() }
}

/// A text this short is all in its view, followed by zeros.
const INLINE_BYTES: usize = 12;

#[inline(always)]
pub(crate) fn hash_inline(view: u128) -> u64 {
    combine(hash_int(view as i64), (view >> 64) as u64)
}

#[inline(always)]
pub(crate) fn combine(first: u64, second: u64) -> u64 {
    hash_int((first.rotate_left(23).wrapping_mul(5) ^ second) as i64)
}

#[inline]
pub(crate) fn hash_text_at(text: &StringViewArray, row: usize) -> u64 {
    let view = text.views()[row];
    if view as u32 as usize <= INLINE_BYTES { hash_inline(view) } else { xxh3_64(text.value(row).as_bytes()) }
}

pub(crate) fn hash_texts(text: &StringViewArray) -> Vec<u64> {
    if text.data_buffers().is_empty() {
        return simd::map(text.views(), hash_inline);
    }
    (0..text.len()).map(|row| hash_text_at(text, row)).collect()
}
