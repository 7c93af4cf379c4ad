//! How a column is stored never shows: not in its rows, its hashes, or what comes over the wire.

use arrow::{
    array::ArrayRef,
    buffer::BooleanBuffer,
    datatypes::{DataType, TimeUnit},
};
use bytes::Bytes;

use super::{
    build::{floats, ints, show, show_array, texts},
    random::{COLUMNS, Random},
};
use crate::{Batch, Column, RowPacking, Selection, hash_int, hash_rows, hash_text, shard_of, simd::at_each_level};

fn for_each_type(check: impl Fn(&mut Random, &DataType)) {
    use DataType::*;
    let list = |item| DataType::new_list(item, true);
    let others = [Date32, Timestamp(TimeUnit::Microsecond, None), Float32, Binary, Decimal128(30, 2)];
    for data_type in COLUMNS[2..].iter().chain(&others).chain(&[list(Int64), list(Utf8), list(list(Float64))]) {
        at_each_level(|| super::seeds(60).for_each(|seed| check(&mut Random::new(seed), data_type)));
    }
}

#[track_caller]
fn assert_same(column: &Column, array: &ArrayRef) {
    assert_eq!((column.data_type(), show(column)), (array.data_type(), show_array(array)));
    let hashes = |column: &Column| hash_rows(std::slice::from_ref(column), array.len());
    assert_eq!(hashes(column), hashes(&Column::from_arrow(array)));
}

#[test]
fn rows_survive_every_change_of_storage() {
    for_each_type(|random, data_type| {
        let rows = random.rows();
        let (column, array) = random.column(data_type, rows);
        assert_same(&column.materialise(), &array);
        assert_same(&column.compact(), &array);
        assert_same(&column.scrubbed(), &array);
        assert_same(&column, &array);
        let batch = Batch::new(vec![column], rows);
        assert_same(Batch::decode(batch.encode()).unwrap().column(0), &array);
        assert_same(Batch::decode(batch.encode_packed()).unwrap().column(0), &array);
        assert_same(Batch::decode_spilled(batch.encode_to_spill()).unwrap().column(0), &array);
    });
}

#[test]
fn ascending_integers_travel_as_their_steps() {
    let mut random = Random::new(5);
    for first in [0, -70_000, i64::MIN, i64::MAX - 3_000_000] {
        let steps = (0..3000).map(|_| random.pick(&[0, 1, 9, 9, 30, 30, 254, 255, 256, 510]));
        let values: Vec<i64> = steps.scan(first, |value, step| Some(std::mem::replace(value, *value + step))).collect();
        let (column, rows) = (ints(&values), values.len());
        let bytes = Batch::new(vec![column.clone()], rows).encode();
        assert!(bytes.len() < 2 * rows);
        assert_same(Batch::decode(bytes).unwrap().column(0), &column.to_arrow().unwrap());
    }
}

#[test]
fn takes_of_takes_become_one() {
    let source = texts(&["a", "b", "c", "d"]);
    let some = source.take(&Selection::new(vec![3, 1, 0]));
    let fewer = some.take(&Selection::with_nulls(vec![2, 9, 0], Some(vec![true, false, true].into())));
    let want = fewer.to_arrow().unwrap();
    let straight = fewer.as_take_of(std::slice::from_ref(&source)).unwrap();
    assert!(straight.as_unread_take().unwrap().0.ptr_eq(&source));
    assert_same(&straight, &want);
    assert!(fewer.as_take_of(&[texts(&["a", "b", "c", "d"])]).is_none());
}

#[test]
fn parts_that_are_stored_differently_concatenate() {
    for_each_type(|random, data_type| {
        let sizes = [random.rows(), random.rows(), random.rows()];
        let (columns, arrays): (Vec<_>, Vec<_>) = sizes.iter().map(|&rows| random.column(data_type, rows)).unzip();
        let arrays: Vec<_> = arrays.iter().map(AsRef::as_ref).collect();
        assert_same(&Column::concat(&columns), &arrow::compute::concat(&arrays).unwrap());
    });
}

#[test]
fn a_mask_selects_its_set_bits() {
    at_each_level(|| {
        for seed in super::seeds(300) {
            let mut random = Random::new(seed);
            let (rows, offset, one_in) = (random.rows(), random.pick(&[0, 3, 64]), random.pick(&[1, 2, 5, 50]));
            let mask = BooleanBuffer::from_iter((0..rows + 130).map(|_| random.below(one_in) == 0)).slice(offset, rows);
            assert_eq!(
                Selection::from_mask(&mask).positions().to_buffer::<i64>(),
                Vec::from_iter(mask.set_indices().map(|at| at as i64))
            );
        }
    });
}

#[test]
fn compact_columns_are_narrow() {
    let regions = ints(&(0..10_000).map(|row| row % 64).collect::<Vec<_>>());
    let channels = texts(&(0..10_000).map(|row| ["web", "an agent's own office"][row % 2]).collect::<Vec<_>>());
    assert!(Batch::new(vec![regions, channels], 10_000).compact().bytes() < 20_100);
}

#[test]
fn hashes_are_those_of_the_values() {
    assert_eq!(hash_rows(&[ints(&[-5]).compact()], 1), [hash_int(-5)]);
    for text in ["", "twelve bytes", "thirteen byte"] {
        assert_eq!(hash_rows(&[texts(&[text])], 1), [hash_text(text)]);
    }
    assert_eq!(hash_rows(&[floats(&[0.0, f64::NAN])], 2), hash_rows(&[floats(&[-0.0, -f64::NAN])], 2));
    let mut loads = [0; 48];
    (0..48_000).for_each(|key| loads[shard_of(hash_int(key << 10), 48)] += 1);
    assert!(loads.iter().all(|load| (850..1150).contains(load)), "{loads:?}");
}

#[test]
fn damaged_bytes_are_refused() {
    let bytes = Random::new(3).batch().slice(0, 0).encode();
    let batch = Batch::new(vec![ints(&[1, 700, 3]), texts(&["a", "a", "b"]).compact(), floats(&[0.5; 3])], 3);
    let packed = [Vec::from_iter((0..20).map(|at| at * at)), Vec::from_iter((0..20).map(|at| 900 >> (at % 10)))];
    let packed = Batch::new(packed.iter().map(|values| ints(values)).collect(), 20).encode_packed();
    for bytes in [bytes, batch.encode(), packed] {
        for at in 0..bytes.len() {
            assert!(Batch::decode(bytes.slice(..at)).is_err());
            let mut damaged = bytes.to_vec();
            damaged[at] ^= 0x21;
            assert!(Batch::decode(Bytes::from(damaged.clone())).is_err());
            // Even with a checksum that fits, whatever is accepted can be read.
            let (body, checksum) = damaged.split_last_chunk_mut().unwrap();
            *checksum = xxhash_rust::xxh3::xxh3_64(body).to_le_bytes();
            if let Ok(batch) = Batch::decode(damaged.into()) {
                batch.columns().iter().for_each(|column| drop(column.to_arrow()));
            }
        }
    }
}

#[test]
fn rows_survive_being_packed_and_taken() {
    at_each_level(|| {
        for mut random in super::seeds(200).map(Random::new) {
            let pieces = [random.batch(), random.joined_batch().0, random.batch()];
            let (whole, (packing, packed)) = (Batch::concat(&pieces), RowPacking::pack(&pieces));
            let (selection, _) = random.selection(whole.rows(), 100);
            let (got, want) = (packing.unpack(&packed.take(&selection)), whole.take(&selection));
            got.columns()
                .iter()
                .zip(want.columns())
                .for_each(|(got, want)| assert_same(got, &want.to_arrow().unwrap()));
        }
    });
}

#[test]
fn rows_are_overwritten_whether_or_not_the_column_before_is_reused() {
    for_each_type(|random, data_type| {
        let (mut column, array) = random.column(data_type, 300);
        let (mut want, mut earlier, mut readers) = (show_array(&array), None::<(Column, Vec<u32>)>, Vec::new());
        for _ in 0..6 {
            let (rows, gap) = (want.len() + random.pick(&[0, 0, 3]), random.pick(&[2, 30, 30, 1000]));
            let places =
                Vec::from_iter((0..rows as u32).filter(|&at| at as usize >= want.len() || random.below(gap) == 0));
            let (new, array) = random.column(data_type, places.len());
            let (spare, stale) = earlier.take().unzip();
            let next = column.overwritten(rows, &places, &new, spare.zip(stale.as_deref()));
            readers.extend((random.below(4) == 0).then(|| (column.slice(1, 200), want[1..201].to_vec())));
            let before = want.clone();
            want.resize(rows, String::new());
            places.iter().zip(show_array(&array)).for_each(|(&place, value)| want[place as usize] = value);
            assert_eq!(show(&next), want);
            assert!(rows > before.len() || !next.is_stored_as(&column) || want == before);
            earlier = Some((std::mem::replace(&mut column, next), places));
        }
        readers.into_iter().for_each(|(column, then)| assert_eq!(show(&column), then));
    });
}
