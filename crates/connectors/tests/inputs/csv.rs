use arrow::array::{Decimal128Array, TimestampMillisecondArray};
use baton_connectors::split;

use crate::*;

#[test]
fn types_are_the_narrowest_that_every_value_fits() {
    let data = Data::new();
    let lines = [
        "i,f,b,d,t,zip,none,mixed",
        "1,2,true,2024-02-29,2024-01-01,01234,,y",
        "-7,2.5,FALSE,,2024-01-01 10:30:00,5,,x",
    ];
    data.write("t.csv", lines.join("\n"));
    let wanted = ["Int64", "Float64", "Boolean", "Date32", "Timestamp(µs)", "Utf8", "Utf8", "Utf8"];
    assert_eq!(types(&data.pin("t.csv").unwrap()), wanted);
    data.write("u.csv", "mixed\n1\nx\n");
    assert_objects(data.pin("u.csv"), "mixed", "`x`");
    assert_eq!(
        data.rows("t.csv", 1).unwrap(),
        ["1|2.0|true|2024-02-29|2024-01-01T00:00:00|01234|NULL|y", "-7|2.5|false|NULL|2024-01-01T10:30:00|5|NULL|x"]
    );
}

#[test]
fn types_do_not_depend_on_how_rows_are_split_into_files() {
    let data = Data::new();
    data.write("one/all.csv", "a,b\n1,\n2.5,true\n");
    data.write("many/0.csv", "a,b\n1,\n");
    data.write("many/1.csv", "a,b\n");
    data.write("many/2.csv", "b,a\ntrue,2.5\n");
    assert_eq!(data.pin("one").unwrap().schema(), data.pin("many").unwrap().schema());
    assert_eq!(data.rows("one", 1), data.rows("many", 1));
}

#[test]
fn quotes_line_breaks_and_byte_order_marks() {
    let data = Data::new();
    data.write("t.csv", "\u{feff}\"a\",b\r\n\"x,\"\"y\"\"\r\nz\",1\r\n\r\n5\" pipe,2");
    assert_eq!(data.rows("t.csv", 1).unwrap(), ["x,\"y\"\r\nz|1", "5\" pipe|2"]);
    assert_eq!(data.pin("t.csv").unwrap().schema().field(0).name(), "a");
    data.write("lone.csv", "a\r\n1\r\n\r\n2\r\n");
    assert_eq!(data.rows("lone.csv", 1).unwrap(), ["1", "NULL", "2"]);
}

#[test]
fn a_large_file_is_cut_only_between_records() {
    // Nearly every line inside the quotes looks like a record, so a wrong guess at a boundary parses well.
    let data = Data::new();
    let text = |id: usize| format!("{}end", "7,fake\r\n".repeat(id % 9));
    let lines: String = (0..120_000).map(|id| format!("{id},\"{}\"\r\n", text(id))).collect();
    data.write("t.csv", format!("id,text\r\n{lines}"));
    let snapshot = data.pin("t.csv").unwrap();
    assert_eq!(snapshot.rows, 120_000);
    assert!(split(&snapshot.files, 1 << 20).len() >= 4);
    let wanted: Vec<String> = (0..120_000).map(|id| format!("{id}|{}", text(id))).collect();
    for target_bytes in [100_000, 1 << 21, u64::MAX / 2] {
        assert!(rows(data.root(), &snapshot.files, &snapshot.schema(), target_bytes).unwrap() == wanted);
    }
}

#[test]
fn a_malformed_file_is_refused() {
    let data = Data::new();
    for (contents, cause) in [
        (&b"a,b\n1\n"[..], "line 2 has 1 fields"),
        (b"a,b\n1,\"open\n2,3\n", "never closed"),
        (b"a,b\n1,\"open\n2,3\n4,\"again\n5,6\n", "line 2 has text after its closing quote at byte 18"),
        (b"a,b\n\xC3,\xA9\n", "UTF-8"),
        (b"", "no header"),
    ] {
        data.write("t.csv", contents);
        assert_fails(data.pin("t.csv"), &["t.csv", cause]);
    }
    data.write("t.csv", "a,a\n1,2\n");
    assert_objects(data.pin("t.csv"), "a", "`t.csv` has two columns");
}

/// The rows of a stream's second batch, which has this one value.
fn second_batch(first_name: &str, first: impl AsRef<[u8]>, value: &str) -> Result<Vec<String>, InputError> {
    let data = Data::new();
    data.write(&format!("s/1/{first_name}"), first);
    data.write("s/2/p.csv", format!("a\n{value}\n"));
    for batch in [1, 2] {
        data.write(&format!("s/{batch}/_SUCCESS"), "");
    }
    let schema = data.pin("s/{iteration}/").unwrap().schema();
    rows(data.root(), &pin_batch(data.root(), "s/{iteration}/", 2).unwrap().unwrap(), &schema, 100)
}

#[test]
fn a_later_batch_must_fit_the_first_ones_types() {
    assert_fails(second_batch("p.csv", "a\n1\n", "x"), &["s/2/p.csv", "`x` in `a` on line 2", "BIGINT"]);
    for first in ["a\n1\n", "a\n1.5\n", "a\n99999999999999999999\n"] {
        for value in ["01234", "+4420", "-007"] {
            assert_fails(second_batch("p.csv", first, value), &["s/2/p.csv", "line 2", value]);
        }
        assert!(second_batch("p.csv", first, "-1234").unwrap()[0].starts_with("-1234"));
    }
}

#[test]
fn a_csv_batch_is_not_cast_to_the_types_of_a_parquet_one() {
    let amount: ArrayRef = Arc::new(Decimal128Array::from(vec![125]).with_precision_and_scale(10, 2).unwrap());
    let filed: ArrayRef = Arc::new(TimestampMillisecondArray::from(vec![0]));
    for (first, value) in
        [(amount, "1.239"), (filed.clone(), "2024-01-01T00:00:00.123456"), (filed, "2024-01-01T00:00:00+02:00")]
    {
        let first = encode(&[("a", first)], None);
        assert_fails(second_batch("p.parquet", &first, value), &["s/2/p.csv", "line 2", value]);
        assert_eq!(second_batch("p.parquet", &first, "").unwrap(), ["NULL"]);
    }
}

#[test]
fn a_value_that_its_type_would_cut_is_text() {
    let data = Data::new();
    for value in ["12E-345", "12E345", "2024-01-01T00:00:00.1234567891", "2016-12-31T23:59:60"] {
        data.write("t.csv", format!("a\n{value}\n"));
        assert_eq!(types(&data.pin("t.csv").unwrap()), ["Utf8"], "{value}");
    }
}

#[test]
fn a_long_whole_number_is_not_rounded_to_a_double() {
    let data = Data::new();
    data.write("t.csv", "a\n9007199254740992\n9007199254740993\nnan\n");
    assert_objects(data.pin("t.csv"), "a", "`t.csv`");
    data.write("u.csv", "a\n9007199254740992.00\n9007199254740993.00\n");
    assert_eq!(types(&data.pin("u.csv").unwrap()), ["Utf8"]);
    for value in
        ["9007199254740993", "9007199254740993.", "-9007199254740993.0", "-123456789012345678901234567890123456789012"]
    {
        assert_fails(second_batch("p.csv", "a\n1.5\n", value), &["s/2/p.csv", "line 2", value]);
    }
    assert!(second_batch("p.csv", "a\n1.5\n", "9007199254740992.00").is_ok());
    for value in ["9007199254740992", "100000000000000000000000", "99999999999999991611392", "0.10000000000000001"] {
        assert!(second_batch("p.csv", "a\n1.5\n", value).is_ok(), "{value}");
    }
}

#[test]
fn a_csv_batch_has_the_values_that_the_types_of_a_parquet_one_hold_exactly() {
    use arrow::datatypes::{DataType::*, TimeUnit};
    let zoned = Timestamp(TimeUnit::Millisecond, Some("+02:00".into()));
    for (data_type, fitting, others) in [
        (Int8, "-128 127", "128 -129 01 1.5"),
        (Int32, "-2147483648 7", "2147483648 +1"),
        (UInt64, "0 18446744073709551615", "-1 18446744073709551616"),
        (Decimal128(4, 2), "1.23 -0.05 99.99", "1.239 100 01.5 . - .-5 1.2.3"),
        (Float32, "0.1 -2.5 NaN inf", "16777217 0.123456789012 1e39 1e-50"),
        (Timestamp(TimeUnit::Millisecond, None), "1969-12-31T23:59:59.123", "2024-01-01T00:00:00.1234"),
        (zoned, "2024-01-01T00:00:00+02:00", "2024-01-01T00:00:00"),
        (Binary, "", "x"),
    ] {
        let first = encode(&[("a", arrow::array::new_null_array(&data_type, 1))], None);
        assert_eq!(second_batch("p.parquet", &first, "").unwrap(), ["NULL"]);
        for value in fitting.split_whitespace() {
            assert_eq!(second_batch("p.parquet", &first, value).unwrap(), [value]);
        }
        for value in others.split_whitespace() {
            assert_fails(second_batch("p.parquet", &first, value), &["s/2/p.csv", "line 2", value]);
        }
    }
}
