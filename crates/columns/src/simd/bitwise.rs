//! `AND`, `OR` and `NOT` of bitmaps. Arrow's own are compiled for the oldest processors.

use arrow::buffer::{BooleanBuffer, Buffer};

use super::{Side, Words, map, zip};

pub(crate) fn and(left: &BooleanBuffer, right: &BooleanBuffer) -> BooleanBuffer {
    combine(left, right, |a, b| a & b)
}

pub(crate) fn or(left: &BooleanBuffer, right: &BooleanBuffer) -> BooleanBuffer {
    combine(left, right, |a, b| a | b)
}

pub(crate) fn not(bits: &BooleanBuffer) -> BooleanBuffer {
    BooleanBuffer::new(Buffer::from_vec(map(&Words::new(bits), |word| !word)), 0, bits.len())
}

#[inline(always)]
fn combine(left: &BooleanBuffer, right: &BooleanBuffer, f: impl Fn(u64, u64) -> u64) -> BooleanBuffer {
    assert_eq!(left.len(), right.len(), "both have a bit for each row");
    let (x, y) = (Words::new(left), Words::new(right));
    BooleanBuffer::new(Buffer::from_vec(zip(Side::Slots(&x), Side::Slots(&y), x.len(), f)), 0, left.len())
}
