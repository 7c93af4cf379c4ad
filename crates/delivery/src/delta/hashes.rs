//! The digest of rows, for receipts. Tables keep it, so it must never change, and depends on no library's layout of values.

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::DataType,
};
use baton_digest::Digest;

/// Appends the bytes of a column's value in a row. No value's are the beginning of another's.
type Encoder<'a> = Box<dyn Fn(usize, &mut Vec<u8>) + 'a>;

/// For rows with a table's types, which have so many before them in their version. Their order counts, and not where they are cut.
pub fn digest(rows: &RecordBatch, offset: u64) -> u64 {
    let (columns, mut bytes) = (Vec::from_iter(rows.columns().iter().map(|column| encoder(column))), Vec::new());
    (0..rows.num_rows()).fold(0, |digest, row| {
        bytes.clear();
        bytes.extend((offset + row as u64).to_le_bytes());
        columns.iter().for_each(|encode| encode(row, &mut bytes));
        digest ^ (Digest::of(&bytes).0 as u64 >> 1)
    })
}

fn encoder(column: &dyn Array) -> Encoder<'_> {
    let with_length = |value: &[u8], bytes: &mut Vec<u8>| {
        bytes.extend((value.len() as u32).to_le_bytes());
        bytes.extend_from_slice(value);
    };
    let value: Encoder = match column.data_type() {
        DataType::Boolean => Box::new(move |row, bytes| bytes.push(column.as_boolean().value(row).into())),
        DataType::Utf8 => {
            Box::new(move |row, bytes| with_length(column.as_string::<i32>().value(row).as_bytes(), bytes))
        }
        DataType::Binary => Box::new(move |row, bytes| with_length(column.as_binary::<i32>().value(row), bytes)),
        DataType::List(_) => of_lists(column.as_list::<i32>().value_offsets(), column.as_list::<i32>().values()),
        DataType::Map(..) => of_lists(column.as_map().value_offsets(), column.as_map().entries()),
        DataType::Struct(_) => {
            let fields = Vec::from_iter(column.as_struct().columns().iter().map(|field| encoder(field)));
            Box::new(move |row, bytes| fields.iter().for_each(|encode| encode(row, bytes)))
        }
        other => {
            let (data, width) = (column.to_data(), other.primitive_width().expect("a table has no other types"));
            let values = data.buffers()[0].slice(data.offset() * width);
            Box::new(move |row, bytes| bytes.extend_from_slice(&values[row * width..][..width]))
        }
    };
    let nulls = column.nulls();
    Box::new(move |row, bytes| {
        let is_valid = nulls.is_none_or(|nulls| nulls.is_valid(row));
        bytes.push(is_valid.into());
        if is_valid {
            value(row, bytes);
        }
    })
}

fn of_lists<'a>(offsets: &'a [i32], items: &'a dyn Array) -> Encoder<'a> {
    let encode = encoder(items);
    Box::new(move |row, bytes| {
        bytes.extend((offsets[row + 1] - offsets[row]).to_le_bytes());
        (offsets[row]..offsets[row + 1]).for_each(|item| encode(item as usize, bytes));
    })
}

#[test]
fn a_digest_goes_by_the_rows_and_their_order_and_not_by_cuts() {
    use std::sync::Arc;

    use arrow::{
        array::{ArrayRef, Int64Array, ListArray, StringArray},
        datatypes::Int32Type,
    };
    let rows = |numbers: [Option<i64>; 3], item| {
        let lists = ListArray::from_iter_primitive::<Int32Type, _, _>([Some(vec![Some(1)]), None, Some(vec![item])]);
        let columns: [ArrayRef; 3] =
            [Arc::new(Int64Array::from_iter(numbers)), Arc::new(StringArray::from(vec!["a"; 3])), Arc::new(lists)];
        RecordBatch::try_from_iter(["n", "t", "l"].into_iter().zip(columns)).unwrap()
    };
    let whole = rows([Some(0), Some(2), None], Some(0));
    assert_eq!(digest(&whole, 0), digest(&whole.slice(0, 1), 0) ^ digest(&whole.slice(1, 2), 1));
    for other in [
        rows([Some(2), Some(0), None], Some(0)),
        rows([Some(0), Some(2), Some(0)], Some(0)),
        rows([Some(0), Some(2), None], None),
    ] {
        assert_ne!(digest(&whole, 0), digest(&other, 0));
    }
}
