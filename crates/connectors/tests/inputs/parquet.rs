use ::parquet::{
    basic::{Compression, Encoding},
    file::{metadata::ParquetMetaDataReader, properties::WriterVersion},
};
use arrow::{
    array::{
        Decimal128Array, DictionaryArray, Float64Array, Int32Array, LargeListArray, LargeStringArray, ListArray,
        NullArray, StringArray, StructArray, TimestampMillisecondArray,
    },
    buffer::OffsetBuffer,
    datatypes::{DataType, Field, Int8Type, Int32Type},
};

use crate::*;

fn sample(rows: i64) -> Vec<(&'static str, ArrayRef)> {
    let lists = (0..rows as i32).map(|id| (id % 5 > 0).then(|| (0..id % 3).map(Some)));
    vec![
        ("id", longs(0..rows)),
        ("kind", Arc::new(StringArray::from_iter((0..rows).map(|id| (id % 7 > 0).then(|| format!("k{}", id % 3)))))),
        ("note", Arc::new(LargeStringArray::from_iter_values((0..rows).map(|id| format!("a long note about {id}"))))),
        ("list", Arc::new(LargeListArray::from_iter_primitive::<Int32Type, _, _>(lists))),
    ]
}

#[test]
fn footers_show_about_how_many_values_a_column_has() {
    let data = Data::new();
    data.write("t/a.parquet", encode(&sample(5000), None));
    let variety = data.pin("t").unwrap().variety;
    assert!(matches!(variety[..], [Some(5000), Some(3..20), _, None]), "{variety:?}");
}

#[test]
fn footers_show_which_columns_the_files_are_sorted_by() {
    let data = Data::new();
    for (name, first) in [("t/a.parquet", 100), ("t/b.parquet", 0)] {
        let columns = [("mixed", longs(first / 2..first / 2 + 100)), ("id", longs(first..first + 100))];
        data.write(name, encode(&columns, None));
    }
    assert_eq!(data.pin("t").unwrap().sorted_columns, [1]);
}

#[test]
fn every_row_is_read_once_however_a_file_is_cut() {
    let data = Data::new();
    let columns = sample(5000);
    let wanted = render(&RecordBatch::try_from_iter(columns.clone()).unwrap());
    data.write("s/1/_SUCCESS", "");
    for group_rows in [70, 1200, 4999, 5000] {
        let properties = WriterProperties::builder()
            .set_max_row_group_row_count(Some(group_rows))
            .set_write_batch_size(100)
            .set_data_page_row_count_limit(300);
        data.write("s/1/t.parquet", encode(&columns, Some(properties.build())));
        let snapshot = data.pin("s/1").unwrap();
        for files in [snapshot.files.clone(), pin_batch(data.root(), "s/{iteration}", 1).unwrap().unwrap()] {
            for target_bytes in [900, 7001, 30_000, 70_000, 1 << 30] {
                assert!(rows(data.root(), &files, &snapshot.schema(), target_bytes).unwrap() == wanted);
                let (halved, parts) = crate::rows_of_halves(data.root(), &files, &snapshot.schema(), target_bytes);
                assert!(halved == wanted && (group_rows > 70 || parts >= 8));
                let batches = split(&files, target_bytes).into_iter();
                let batches = batches.flat_map(|split| {
                    read(data.root(), &split, &Default::default(), &Default::default(), &snapshot.schema(), &[], &[])
                        .unwrap()
                });
                assert_eq!(batches.map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 5000);
            }
        }
    }
}

#[test]
fn the_pieces_of_a_large_row_group_have_its_rows_whatever_the_size_of_its_pages() {
    let (data, count) = (Data::new(), 150_000);
    let columns = [("id", longs(0..count)), ("other", longs(count..2 * count))];
    let wanted = render(&RecordBatch::try_from_iter(columns.clone()).unwrap());
    // Within a block, across a few, and across many.
    for page_rows in [1000, 20_000, 70_000] {
        let properties =
            WriterProperties::builder().set_dictionary_enabled(false).set_data_page_row_count_limit(page_rows);
        data.write("t.parquet", encode(&columns, Some(properties.build())));
        let snapshot = data.pin("t.parquet").unwrap();
        assert!(split(&snapshot.files, 500_000).len() > 2);
        assert!(rows(data.root(), &snapshot.files, &snapshot.schema(), 500_000).unwrap() == wanted);
    }
}

#[test]
fn integers_and_texts_come_as_they_were_written_and_the_integers_narrow() {
    let data = Data::new();
    let scrambled = |id: i64| id.wrapping_mul(0x2545_F491_4F6C_DD1D) ^ id << 40;
    let with_nulls = |id: i64| (id % 3 > 0 || id / 1000 % 3 == 0) && id / 1000 % 4 != 3;
    let rows = || 0..35_000_i64;
    let text = |id: i64| format!("{}{}", "x".repeat(id as usize % 41), ["", "é", &id.to_string()][id as usize % 7 % 3]);
    let edges = [0, 127, -128, 128, -129, 32_767, -32_768, 32_768, i32::MIN.into(), 1 << 31, i64::MIN, i64::MAX];
    let columns: Vec<(&str, ArrayRef)> = vec![
        ("small", longs(rows().map(|id| scrambled(id) >> 57))),
        ("runs", longs(rows().map(|id| id / 700 - 20))),
        ("growing", longs(rows().map(|id| scrambled(id) >> (63 - id / 550)))),
        ("edges", longs(rows().map(|id| edges[id as usize / 3000]))),
        (
            "sparse",
            Arc::new(Int32Array::from_iter(rows().map(|id| with_nulls(id).then_some((scrambled(id) >> 52) as i32)))),
        ),
        ("text", Arc::new(StringArray::from_iter(rows().map(|id| with_nulls(id).then(|| text(id)))))),
        ("none", Arc::new(Int32Array::new_null(35_000))),
    ];
    let wanted = render(&RecordBatch::try_from_iter(columns.clone()).unwrap());
    for variant in 0..12 {
        let mut properties = WriterProperties::builder()
            .set_writer_version([WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0][variant % 2])
            .set_compression([Compression::SNAPPY, Compression::LZ4_RAW][variant / 2 % 2])
            .set_dictionary_enabled(variant < 8)
            .set_dictionary_page_size_limit(if variant < 4 { 1 << 20 } else { 3000 })
            .set_data_page_row_count_limit(1000 + 999 * variant)
            .set_write_batch_size(333);
        if variant != 7 {
            properties = properties.set_encoding(Encoding::PLAIN);
        }
        data.write("t.parquet", encode(&columns, Some(properties.build())));
        for target_bytes in [70_000, 1 << 30] {
            assert!(data.rows("t.parquet", target_bytes).unwrap() == wanted, "variant {variant}");
        }
        let snapshot = data.pin("t.parquet").unwrap();
        let reader = read(
            data.root(),
            &split(&snapshot.files, 1 << 30)[0],
            &Default::default(),
            &Default::default(),
            &snapshot.schema(),
            &[0, 1, 2, 3, 4, 5],
            &[],
        );
        assert!(reader.unwrap().all(|batch| batch.unwrap().column(0).data_type() == &DataType::Int8), "{variant}");
    }
}

#[test]
fn a_byte_that_is_not_utf8_is_an_error_wherever_it_is_in_a_text() {
    let (data, text) = (Data::new(), "0123456789abcdefghijklmnopqrstuvwxyzABCDE");
    let plain = || WriterProperties::builder().set_dictionary_enabled(false).build();
    for text in [&text[..9], &text[..16], text] {
        let whole = encode(&[("text", Arc::new(StringArray::from(vec![text])))], Some(plain()));
        let start = whole.windows(text.len()).position(|window| window == text.as_bytes()).unwrap();
        for position in start..start + text.len() {
            data.write("t.parquet", [&whole[..position], &[0xC3], &whole[position + 1..]].concat());
            assert_fails(data.rows("t.parquet", 1 << 20), &["damaged"]);
        }
    }
}

#[test]
fn a_row_group_too_large_to_fetch_at_once_is_read_by_pages() {
    let data = Data::new();
    let texts = || (0..300).map(|id| format!("{id:060000}"));
    data.write("t.parquet", encode(&[("text", Arc::new(StringArray::from_iter_values(texts())))], None));
    assert!(data.rows("t.parquet", 6 << 20).unwrap().into_iter().eq(texts()));
}

#[test]
fn every_codec_is_read() {
    let data = Data::new();
    let (gzip, brotli, zstd) = Default::default();
    use Compression::*;
    for codec in [UNCOMPRESSED, SNAPPY, GZIP(gzip), BROTLI(brotli), ZSTD(zstd), LZ4, LZ4_RAW] {
        let properties = WriterProperties::builder().set_compression(codec).build();
        data.write("t.parquet", encode(&[("a", longs([4, 5]))], Some(properties)));
        assert_eq!(data.rows("t.parquet", 1 << 20).unwrap(), ["4", "5"], "{codec}");
    }
}

#[test]
fn types_are_those_of_a_plan() {
    let data = Data::new();
    let mut columns = sample(1);
    columns.push(("code", Arc::new(DictionaryArray::<Int8Type>::from_iter(["x"]))));
    columns.push(("price", Arc::new(Decimal128Array::from(vec![150]).with_precision_and_scale(9, 2).unwrap())));
    columns.push(("at", Arc::new(TimestampMillisecondArray::from(vec![0]))));
    data.write("t.parquet", encode(&columns, None));
    let snapshot = data.pin("t.parquet").unwrap();
    assert_eq!(types(&snapshot), ["Int64", "Utf8", "Utf8", "List(Int32)", "Utf8", "Decimal128(9, 2)", "Timestamp(ms)"]);
    assert!(snapshot.schema().fields().iter().all(|field| field.is_nullable()));
}

#[test]
fn columns_come_in_the_order_asked_for_and_repeated_text_as_a_dictionary() {
    let data = Data::new();
    data.write("t.parquet", encode(&sample(1000), None));
    let snapshot = data.pin("t.parquet").unwrap();
    let mut reader = read(
        data.root(),
        &split(&snapshot.files, 1 << 30)[0],
        &Default::default(),
        &Default::default(),
        &snapshot.schema(),
        &[2, 0, 1, 0],
        &[],
    )
    .unwrap();
    let batch = reader.next().unwrap().unwrap();
    assert_eq!(render(&batch)[1], "a long note about 1|1|k1|1");
    assert_eq!(batch.column(0).data_type(), &DataType::Utf8View);
    assert!(matches!(batch.column(2).data_type(), DataType::Dictionary(..)));
}

#[test]
fn columns_are_matched_by_name() {
    let data = Data::new();
    data.write("t/0.parquet", encode(&[("a", longs([1])), ("b", Arc::new(NullArray::new(1)))], None));
    data.write("t/1.parquet", encode(&[("b", longs([4])), ("a", longs([3]))], None));
    assert_eq!(data.rows("t", 1 << 20).unwrap(), ["1|NULL", "3|4"]);
    let pinned_with = |columns: &[(&str, ArrayRef)]| {
        data.write("t/2.parquet", encode(columns, None));
        data.pin("t")
    };
    assert_fails(pinned_with(&[("c", longs([1]))]), &["t/2.parquet", "lacks `a`"]);
    assert_objects(pinned_with(&[("a", longs([1])), ("B", longs([1]))]), "b", "`B` is also spelt `b`");
    let text: ArrayRef = Arc::new(StringArray::from(vec!["1"]));
    assert_objects(pinned_with(&[("a", longs([1])), ("b", text)]), "b", "`b` is Utf8, not Int64");
    pinned_with(&[("a", longs([1])), ("b", Arc::new(Int32Array::from(vec![2])))]).unwrap();
    assert_eq!(data.rows("t", 1 << 20).unwrap(), ["1|NULL", "3|4", "1|2"]);
}

#[test]
fn damage_anywhere_gives_rows_or_an_error_that_names_the_file() {
    let data = Data::new();
    let properties = WriterProperties::builder().set_max_row_group_row_count(Some(25));
    let whole = encode(&sample(40), Some(properties.set_compression(Compression::SNAPPY).build()));
    for position in 0..whole.len() {
        for flip in [0x01, 0x80, 0xFF] {
            let mut damaged = whole.clone();
            damaged[position] ^= flip;
            data.write("t.parquet", damaged);
            match data.rows("t.parquet", 1 << 20) {
                Ok(rows) => assert_eq!(rows.len(), 40, "byte {position} ^ {flip}"),
                failed => assert_fails(failed, &["t.parquet"]),
            }
        }
        data.write("t.parquet", &whole[..position]);
        assert_fails(data.pin("t.parquet"), &["t.parquet", "damaged"]);
    }
}

#[test]
fn a_wrong_count_in_a_pages_header_is_found_however_the_file_is_cut() {
    // The count 101 as a field of a header: Thrift's compact type, and the zigzag varint.
    const COUNT: [u8; 3] = [0x15, 0xCA, 0x01];
    let data = Data::new();
    data.write("s/1/_SUCCESS", "");
    let lists = LargeListArray::from_iter_primitive::<Int32Type, _, _>((0..1000).map(|id| Some([Some(id % 7)])));
    for column in [longs((0..1000).map(|id| id * id % 13)), Arc::new(lists)] {
        let field = Field::new("a", column.data_type().clone(), false);
        let batch =
            RecordBatch::try_new(Arc::new(arrow::datatypes::Schema::new([Arc::new(field)])), vec![column]).unwrap();
        for (version, counts) in [(WriterVersion::PARQUET_1_0, 1), (WriterVersion::PARQUET_2_0, 2)] {
            let properties = WriterProperties::builder().set_writer_version(version);
            let properties = properties.set_write_batch_size(101).set_data_page_row_count_limit(101).build();
            let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
            writer.write(&batch).unwrap();
            let whole = bytes::Bytes::from(writer.into_inner().unwrap());
            let footer = ParquetMetaDataReader::new().parse_and_finish(&whole).unwrap();
            let first_page = footer.row_group(0).column(0).data_page_offset() as usize;
            let places = (first_page..first_page + 40).filter(|&at| whole[at..].starts_with(&COUNT));
            let places = Vec::from_iter(places.map(|at| at + 1));
            assert_eq!(places.len(), counts);
            for (place, flip) in places.into_iter().flat_map(|place| [0, 0x02, 0x04, 0x08].map(|flip| (place, flip))) {
                data.write("s/1/t.parquet", [&whole[..place], &[whole[place] ^ flip], &whole[place + 1..]].concat());
                let files = pin_batch(data.root(), "s/{iteration}", 1).unwrap().unwrap();
                let schema = data.pin("s/1").unwrap().schema();
                for pieces in [1, 2, 5] {
                    match rows(data.root(), &files, &schema, files[0].bytes / pieces) {
                        rows if flip == 0 => assert!(rows.unwrap() == render(&batch)),
                        rows => assert_fails(rows, &["s/1/t.parquet", "damaged"]),
                    }
                }
            }
        }
    }
}

#[test]
fn damage_in_the_header_of_a_page_of_version_2_gives_the_rows_or_an_error_however_the_file_is_cut() {
    let data = Data::new();
    data.write("s/1/_SUCCESS", "");
    let number = |id: i32| (id % 4 != 1).then_some(id * id % 13 + 1000);
    let lists = (0..60).map(|id| number(id).map(|first| (first..first + id % 3).map(Some)));
    let columns: [ArrayRef; 3] = [
        Arc::new(Int64Array::from_iter((0..60).map(|id| number(id).map(i64::from)))),
        Arc::new(Float64Array::from_iter((0..60).map(|id| number(id).map(f64::from)))),
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
    ];
    for column in columns {
        let properties = WriterProperties::builder().set_writer_version(WriterVersion::PARQUET_2_0);
        let properties = properties.set_dictionary_enabled(false).set_encoding(Encoding::PLAIN);
        let whole = encode(
            &[("a", column)],
            Some(properties.set_write_batch_size(20).set_data_page_row_count_limit(20).build()),
        );
        data.write("s/1/t.parquet", &whole);
        let (schema, wanted) = (data.pin("s/1").unwrap().schema(), data.rows("s/1", 1 << 20).unwrap());
        // After three numbers of two or three bytes, the first header has a struct that begins with six numbers.
        let inner = whole.iter().position(|&byte| byte == 0x5C).unwrap();
        let (nulls, definition_bytes, repetition_bytes) = (inner + 4, inner + 10, inner + 12);
        for place in [nulls, definition_bytes, repetition_bytes] {
            assert_eq!(whole[place - 1], 0x15);
            for more in [-2, 2, 4, 8, 16] {
                data.write(
                    "s/1/t.parquet",
                    [&whole[..place], &[whole[place].wrapping_add_signed(more)], &whole[place + 1..]].concat(),
                );
                let files = pin_batch(data.root(), "s/{iteration}", 1).unwrap().unwrap();
                let read = |pieces: u64| rows(data.root(), &files, &schema, files[0].bytes / pieces).ok();
                assert!(read(1).is_none_or(|rows| rows == wanted), "{more} more at byte {place}");
                assert!(read(1) == read(7), "{more} more at byte {place}");
            }
        }
    }
}

#[test]
fn nested_parts_without_a_type_take_that_of_other_files() {
    let nested = |items: ArrayRef, notes: ArrayRef| {
        let field = |name, array: &ArrayRef| Arc::new(Field::new(name, array.data_type().clone(), true));
        let list = ListArray::new(field("item", &items), OffsetBuffer::from_lengths([items.len()]), items, None);
        let record = StructArray::from(vec![(field("id", &longs([])), longs([1])), (field("note", &notes), notes)]);
        encode(&[("codes", Arc::new(list)), ("record", Arc::new(record))], None)
    };
    let (data, nulls) = (Data::new(), |rows| Arc::new(NullArray::new(rows)));
    data.write("t/0.parquet", nested(nulls(0), longs([5])));
    assert_eq!(types(&data.pin("t").unwrap())[0], "List(Utf8)");
    data.write("t/1.parquet", nested(longs([7]), nulls(1)));
    data.write("t/2.parquet", nested(nulls(1), nulls(1)));
    let wanted = ["[]|{id: 1, note: 5}", "[7]|{id: 1, note: NULL}", "[NULL]|{id: 1, note: NULL}"];
    assert_eq!(data.rows("t", 1 << 20).unwrap(), wanted);
    data.write("t/3.parquet", nested(Arc::new(Int32Array::from(vec![7])), nulls(1)));
    assert_eq!(data.rows("t", 1 << 20).unwrap()[3], "[7]|{id: 1, note: NULL}");
    data.write("t/3.parquet", nested(Arc::new(StringArray::from(vec!["7"])), nulls(1)));
    assert_objects(data.pin("t"), "codes", "`codes` is List(Utf8), not List(Int64)");
}

/// parquet-mr names the obsolete bit packing for levels that a column does not have.
#[test]
fn a_footer_that_asks_for_levels_which_were_never_written_is_not_believed() {
    let data = Data::new();
    let properties = WriterProperties::builder().set_dictionary_enabled(false).build();
    let flags: ArrayRef = Arc::new(arrow::array::BooleanArray::from_iter((0..60).map(|id| Some(id == 3))));
    let batch = RecordBatch::try_from_iter_with_nullable([("name", flags, false)]).unwrap();
    let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
    writer.write(&batch).unwrap();
    let mut file = writer.into_inner().unwrap();
    let encodings = file.windows(6).position(|bytes| bytes == b"\x15\x00\x15\x06\x15\x06").unwrap();
    (file[encodings + 3], file[encodings + 5]) = (8, 8);
    data.write("t.parquet", &file);
    data.rows("t.parquet", 1 << 20).unwrap();
    let place = file.windows(6).position(|bytes| bytes == b"\x18\x04name").unwrap() - 1;
    file[place] ^= 2;
    data.write("t.parquet", &file);
    assert!(data.rows("t.parquet", 1 << 20).unwrap_err().to_string().contains("other levels than the footer says"));
}

#[test]
fn a_footer_that_is_wrong_about_what_may_be_null_gives_the_rows_or_an_error() {
    let data = Data::new();
    let number = |id: i32| (id >= 25 && id % 4 != 1).then_some(id * id % 13);
    let lists = |is_nullable| {
        let offsets = OffsetBuffer::from_lengths((0..60).map(|id| usize::from(id >= 30) * 2));
        Arc::new(ListArray::new(
            Arc::new(Field::new("name", DataType::Int64, is_nullable)),
            offsets,
            longs(0..60),
            None,
        ))
    };
    let columns: [(&str, ArrayRef); 6] = [
        ("name", longs(0..60)),
        ("name", Arc::new(Int32Array::from_iter((0..60).map(number)))),
        ("name", Arc::new(StringArray::from_iter_values((0..60).map(|id| format!("text {id}"))))),
        ("name", Arc::new(arrow::array::BooleanArray::from_iter((0..60).map(|id| number(id).map(|it| it > 3))))),
        ("outer", lists(true)),
        ("outer", lists(false)),
    ];
    for (column, way) in columns.iter().flat_map(|column| (0..8).map(move |way| (column, way))) {
        let version = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0][way % 2];
        let properties = WriterProperties::builder().set_writer_version(version).set_dictionary_enabled(way < 2);
        let encoding = match (way / 2, column.1.data_type()) {
            (0 | 1, _) | (_, DataType::Boolean) => Encoding::PLAIN,
            (2, DataType::Utf8) => Encoding::DELTA_LENGTH_BYTE_ARRAY,
            (_, DataType::Utf8) => Encoding::DELTA_BYTE_ARRAY,
            _ => Encoding::DELTA_BINARY_PACKED,
        };
        let properties = properties.set_encoding(encoding).set_write_batch_size(20);
        let properties =
            properties.set_data_page_row_count_limit(20).set_compression(::parquet::basic::Compression::SNAPPY);
        let mut file = encode(std::slice::from_ref(column), Some(properties.build()));
        data.write("t.parquet", &file);
        let wanted = data.rows("t.parquet", 1 << 20).unwrap();
        // A field's repetition comes just before its name.
        let place = file.windows(6).position(|bytes| bytes == b"\x18\x04name").unwrap() - 1;
        assert!(matches!(file[place], 0 | 2));
        file[place] ^= 2;
        data.write("t.parquet", &file);
        for piece_bytes in [1 << 20, 100] {
            let got = data.rows("t.parquet", piece_bytes).ok();
            assert!(got.is_none_or(|rows| rows == wanted), "{} in way {way}", column.1.data_type());
        }
    }
}
