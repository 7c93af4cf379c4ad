//! Hashes of keys, for shards and hash tables.
//!
//! A hash depends on the values alone: not on how they are stored, nor on the processor. Values that `GROUP BY` puts
//! together hash alike.

use arrow::{
    array::{Array, ArrayRef, AsArray, StringViewArray},
    datatypes::{DataType, Decimal128Type, Float32Type, UInt64Type},
    row::{RowConverter, SortField},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Column, Int, Values, simd, with_ints};

const NULL_HASH: u64 = 0x6a09_e667_f3bc_c909;

/// The hash of each row's key. For one integer or text column it is [`hash_int`] or [`hash_text`] of the value.
pub fn hash_rows(key: &[Column], rows: usize) -> Vec<u64> {
    let Some((first, others)) = key.split_first() else { return vec![0; rows] };
    let mut hashes = hash_column(first);
    for column in others {
        let next = hash_column(column);
        simd::vectorised(
            #[inline(always)]
            |_| {
                for (hash, &next) in hashes.iter_mut().zip(&next) {
                    *hash = combine(*hash, next);
                }
            },
        );
    }
    hashes
}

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
fn hash_inline(view: u128) -> u64 {
    combine(hash_int(view as i64), (view >> 64) as u64)
}

#[inline(always)]
fn combine(first: u64, second: u64) -> u64 {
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

fn hash_column(column: &Column) -> Vec<u64> {
    let mut hashes = match column.values() {
        Values::Int(ints) => with_ints!(ints, |slots| simd::map(slots, |slot| hash_int(slot.wide()))),
        Values::Float(floats) => simd::map(floats, hash_float),
        Values::Bool(bools) => bools.iter().map(|bit| hash_int(bit.into())).collect(),
        Values::Dictionary(codes, dictionary) if dictionary.values().len() <= 4 * codes.len() => {
            crate::column::gather::slots(dictionary.hashes(), codes)
        }
        Values::Dictionary(codes, dictionary) => {
            (0..codes.len()).map(|row| hash_text_at(dictionary.values(), codes.get(row) as usize)).collect()
        }
        Values::Text(text) => hash_texts(text),
        Values::Arrow(array) => hash_array(array),
    };
    if let Some(nulls) = column.nulls() {
        (!nulls.inner()).set_indices().for_each(|row| hashes[row] = NULL_HASH);
    }
    hashes
}

#[inline(always)]
fn hash_float(float: f64) -> u64 {
    hash_int(canonical_bits(float) as i64)
}

fn hash_array(array: &ArrayRef) -> Vec<u64> {
    match array.data_type() {
        DataType::Null => vec![NULL_HASH; array.len()],
        DataType::UInt64 => simd::map(array.as_primitive::<UInt64Type>().values(), |value| hash_int(value as i64)),
        DataType::Float32 => simd::map(array.as_primitive::<Float32Type>().values(), |value| hash_float(value.into())),
        DataType::Decimal128(..) => {
            simd::map(array.as_primitive::<Decimal128Type>().values(), |value| hash_inline(value as u128))
        }
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            let (offsets, first) = (lists.offsets(), lists.offsets()[0] as usize);
            let items = lists.values().slice(first, offsets[lists.len()] as usize - first);
            let items = hash_column(&Column::from_arrow(&items));
            let list = |ends: &[i32]| &items[ends[0] as usize - first..ends[1] as usize - first];
            offsets.windows(2).map(|ends| list(ends).iter().fold(0, |hash, &item| combine(hash, item))).collect()
        }
        DataType::Struct(_) => {
            let fields: Vec<Column> = array.as_struct().columns().iter().map(Column::from_arrow).collect();
            hash_rows(&fields, array.len())
        }
        data_type => {
            let rows = RowConverter::new(vec![SortField::new(data_type.clone())])
                .and_then(|converter| converter.convert_columns(&[crate::plain::comparable(array)]));
            // One hash for all is slow, and still right.
            rows.map_or_else(|_| vec![0; array.len()], |rows| rows.iter().map(|row| xxh3_64(row.data())).collect())
        }
    }
}
