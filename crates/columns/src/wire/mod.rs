//! A batch as bytes, for the network and the disk.
//!
//! ```text
//! batch  = rows, column count, column..., checksum of all that (8 bytes)
//! column = type or form (1 byte), whether there are NULLs (1 byte), [their bitmap], values
//! ```
//!
//! Counts are LEB128, and everything else is little-endian. Integers are written as their distance from the least, in
//! as few whole bytes as the greatest needs; or, if they ascend in small steps as the keys of a shard do, as those
//! steps. Where bytes cost more than time, as on a real network, they are packed into bits instead (`packing`).
//! A type without a layout of its own travels as an Arrow IPC stream.

mod decode;
mod encode;
mod packing;

use arrow::datatypes::DataType;

/// The bytes are not a batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a batch is damaged: {0}")]
pub struct DecodeError(&'static str);

/// The types that are written as their position here.
static SIMPLE_TYPES: [DataType; 13] = {
    use DataType::*;
    [Int64, Float64, Boolean, Utf8, Int32, Int16, Int8, UInt64, UInt32, UInt16, UInt8, Date32, Binary]
};

/// In place of such a position.
mod form {
    /// Followed by a column of one row.
    pub const CONSTANT: u8 = 0x80;
    /// Followed by the NULLs, the length of each list, and a column of all items.
    pub const LIST: u8 = 0x81;
    /// Followed by the precision, the scale, the NULLs, and the low and the high halves.
    pub const DECIMAL: u8 = 0x82;
    /// Followed by an Arrow IPC stream.
    pub const IPC: u8 = 0x83;
    /// As [`DECIMAL`], where the low halves say all.
    pub const SMALL_DECIMAL: u8 = 0x84;
}

/// In place of the integers' width: the length of their steps follows, and then those, a byte each.
const ASCENDING: u8 = 0x80;
/// Likewise: the width of the low bits follows, whether they are steps, [the least step], the low bits, and the length
/// and the bytes of the high bits. See [`packing::Packed`].
const PACKED: u8 = 0x81;
/// A step of this size leads to no integer, but is followed by more.
const LONG_STEP: u8 = u8::MAX;

/// In a spilled batch, slots are written as they lie in memory, from a multiple of this on, and are used where they
/// are read to.
const SPILL_ALIGNMENT: usize = 64;

/// How deep lists are nested before IPC takes over. It bounds the decoder's recursion.
const MAX_DEPTH: usize = 4;
