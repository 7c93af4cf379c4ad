//! Hashes of whole keys, however their columns are stored. Rows that `GROUP BY` puts together hash alike.

use arrow::{
    array::{Array, ArrayRef, AsArray},
    datatypes::{DataType, Decimal128Type, Float32Type, UInt64Type},
    row::{RowConverter, SortField},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Column, Int, Values,
    column::{comparable, gather},
    hash::{canonical_bits, combine, hash_inline, hash_int, hash_text_at, hash_texts},
    simd, with_ints,
};

const NULL_HASH: u64 = 0x6a09_e667_f3bc_c909;

/// The hash of each row's key. For one integer or text column it is [`hash_int`] or [`crate::hash_text`] of the value.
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

fn hash_column(column: &Column) -> Vec<u64> {
    let mut hashes = match column.values() {
        Values::Int(ints) => with_ints!(ints, |slots| simd::map(slots, |slot| hash_int(slot.wide()))),
        Values::Float(floats) => simd::map(floats, hash_float),
        Values::Bool(bools) => bools.iter().map(|bit| hash_int(bit.into())).collect(),
        Values::Dictionary(codes, dictionary) if dictionary.values().len() <= 4 * codes.len() => {
            gather::slots(dictionary.hashes(), codes)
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
            let hash = |units: i128| units.try_into().map_or_else(|_| hash_inline(units as u128), hash_int);
            simd::map(array.as_primitive::<Decimal128Type>().values(), hash)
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
                .and_then(|converter| converter.convert_columns(&[comparable(array)]));
            // One hash for all is slow, and still right.
            rows.map_or_else(|_| vec![0; array.len()], |rows| rows.iter().map(|row| xxh3_64(row.data())).collect())
        }
    }
}
