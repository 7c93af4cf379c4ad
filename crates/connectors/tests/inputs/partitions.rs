//! Partition folders, globs, and files whose columns differ.

use std::os::unix::fs::symlink;

use arrow::array::{Int32Array, StringArray};
use baton_connectors::{InputSpec, prune};
use baton_types::{Filter, Test, Value};

use crate::*;

/// Each file has one row, whose `id` is its position.
fn with_files(paths: &[&str]) -> Data {
    let data = Data::new();
    for (path, id) in paths.iter().zip(0..) {
        match path.ends_with(".parquet") {
            true => data.write(path, encode(&[("id", longs([id]))], None)),
            false => data.write(path, format!("id\n{id}\n")),
        };
    }
    data
}

#[test]
fn partition_folders_are_columns_with_the_types_of_a_csv_file() {
    for kind in ["csv", "parquet"] {
        let data = with_files(&[
            &format!("t/year=2025/day=2025-03-04/zip=01234/a%20b=x%2Fy+%C3%BC/0.{kind}"),
            &format!("t/year=2026/day=/zip=99999/a%20b=/0.{kind}"),
            &format!("t/year=__HIVE_DEFAULT_PARTITION__/day=2025-03-05/zip=1/a%20b=100%/0.{kind}"),
            "t/year=2027/_SUCCESS",
            "t/year=2026_$folder$",
        ]);
        assert_eq!(types(&data.pin("t").unwrap()), ["Int64", "Int64", "Date32", "Utf8", "Utf8"]);
        let rows = ["0|2025|2025-03-04|01234|x/y+ü", "1|2026|NULL|99999|", "2|NULL|2025-03-05|1|100%"];
        assert_eq!(data.rows("t", 1 << 20).unwrap(), rows);
        assert_eq!(data.rows("t/year=2025/day=2025-03-04/", 1).unwrap(), ["0|01234|x/y+ü"]);
    }
}

#[test]
fn a_partition_column_that_the_files_have_too_keeps_its_place_and_type() {
    let data = Data::new();
    let (year, code) = (Arc::new(Int32Array::from(vec![2026])), Arc::new(StringArray::from(vec!["7"])));
    data.write("t/code=7/year=2026/0.parquet", encode(&[("year", year), ("id", longs([1])), ("code", code)], None));
    assert_eq!(types(&data.pin("t").unwrap()), ["Int32", "Int64", "Utf8"]);
    assert_eq!(data.rows("t", 1 << 20).unwrap(), ["2026|1|7"]);
}

#[test]
fn a_partitioned_folder_is_never_read_in_part() {
    for (other, cause) in [
        ("y=2/b.csv", "in the partition folder `y=2`"),
        ("m=1/y=2/b.csv", "in the partition folder `m=1/y=2`"),
        ("y=2/y=3/b.csv", "two partition folders for the column `y`"),
        ("y=2/m=%FF/b.csv", "not UTF-8"),
        ("y=2/m=1/b.parquet", "both Parquet and CSV"),
        ("y=2/m=1/b.json", "`b.json`, which is neither"),
        ("y=2/old/b.csv", "the folder `old`"),
        ("y=2/_temporary/b.csv", "still writing"),
        ("y=2/m=1/_delta_log/0.json", "a Delta table"),
        ("y=2/.hoodie/hoodie.properties", "a Hudi table"),
    ] {
        assert_fails(with_files(&["t/y=1/m=1/a.csv", &format!("t/{other}")]).pin("t"), &[cause]);
    }
    assert_fails(with_files(&["t/ID=1/a.csv"]).pin("t"), &["`ID` is also spelt `id`"]);
}

#[test]
fn a_link_leads_neither_in_a_circle_nor_into_a_table() {
    let data = with_files(&["t/y=1/a.csv", "d/_delta_log/0.json", "d/y=2/dead.csv", "archive/a.csv"]);
    let link = data.0.path().join("t/y=2");
    for (target, cause) in [(".", "read twice"), ("y=1", "read twice"), ("../d/y=2", "a Delta table")] {
        symlink(target, &link).unwrap();
        assert_fails(data.pin("t"), &[cause]);
        assert_fails(data.pin("t/**/*.csv"), &[cause]);
        fs::remove_file(&link).unwrap();
    }
    symlink("../archive", &link).unwrap();
    assert_eq!(data.rows("t", 100).unwrap(), ["0|1", "3|2"]);
}

#[test]
fn a_glob_gives_each_file_that_it_matches_once() {
    let data = with_files(&[
        "a1.csv",
        "a2.csv",
        "a[1].csv",
        "t/2025/01/a.csv",
        "t/2025/a.csv",
        "t/b.csv",
        "u/y=1/m=1/a.csv",
        "u/y=2/m=1/a.csv",
        "u/y=2/m=2/a.csv",
        "t/.snapshot/a.csv",
        "t/_SUCCESS",
        "metadata/notes.json",
    ]);
    for (glob, rows) in [
        ("a?.csv", &["0", "1"][..]),
        ("a[2-9].csv", &["1"]),
        ("a[1].csv", &["2"]),
        ("t/*.csv", &["5"]),
        ("t/*/a.csv", &["4"]),
        ("t/**", &["3", "4", "5"]),
        ("t/**/*/**/*.csv", &["3", "4"]),
        ("t/**/01", &["3"]),
        ("u/*/m=1", &["6|1|1", "7|2|1"]),
        ("u/y=[2-9]/", &["7|2|1", "8|2|2"]),
        ("u/y=2/*/*.csv", &["7|1", "8|2"]),
    ] {
        assert_eq!(data.rows(glob, 100).unwrap(), rows, "{glob}");
    }
    for (glob, cause) in [
        ("*.parquet", "matches no"),
        ("a1.csv/*", "a1.csv"),
        ("t/a**", "no glob"),
        ("m*/*", "notes.json"),
        ("*/../..", "leads out"),
    ] {
        assert_fails(data.pin(glob), &[cause]);
    }
}

#[test]
fn a_glob_reads_no_file_of_a_table() {
    let data = with_files(&["d/_delta_log/0.json", "d/y=1/a.csv", "i/metadata/v1.metadata.json", "i/data/a.csv"]);
    for glob in ["d/*/*.csv", "d/y=1/*.csv", "d*/y=1/a.csv", "[d]/**/a.csv"] {
        assert_fails(data.pin(glob), &["a Delta table"]);
    }
    for glob in ["i/d*/*.csv", "i/data/*.csv", "i*/data/a.csv"] {
        assert_fails(data.pin(glob), &["an Iceberg table"]);
    }
}

#[test]
fn the_same_files_with_other_partition_columns_are_another_input() {
    let data = with_files(&["t/y=1/m=2/a.parquet"]);
    assert_ne!(data.pin("t").unwrap().fingerprint, data.pin("t/y=1").unwrap().fingerprint);
}

#[test]
fn a_column_that_only_some_files_have_is_objected_to() {
    let data = Data::new();
    data.write("t/0.parquet", encode(&[("a", longs([1])), ("old", longs([2]))], None));
    data.write("t/1.parquet", encode(&[("new", longs([4])), ("a", longs([3]))], None));
    data.write("t/2.parquet", encode(&[("a", longs([5])), ("old", longs([6])), ("new", longs([7]))], None));
    assert_objects(data.pin("t"), "new", "`t/0.parquet` lacks `new`");
    assert_objects(data.pin("t"), "old", "`t/1.parquet` lacks `old`");
    data.write("t/3.parquet", encode(&["a", "New"].map(|name| (name, longs([1]))), None));
    assert_objects(data.pin("t"), "new", "`New` is also spelt `new`");
    data.write("t/3.parquet", encode(&["x", "y"].map(|name| (name, longs([1]))), None));
    assert_fails(data.pin("t"), &["t/3.parquet", "lacks `a`, and all the others"]);
}

#[test]
fn a_later_batch_may_have_more_columns_but_its_partitions_must_fit() {
    let data = with_files(&["s/1/y=1/a.parquet", "s/1/_SUCCESS", "s/2/_SUCCESS", "s/3/_SUCCESS", "s/3/y=x/a.parquet"]);
    data.write("s/2/y=2/m=3/a.parquet", encode(&[("new", longs([8])), ("id", longs([9]))], None));
    let (root, path) = (data.root(), "s/{iteration}");
    let schema = data.pin(path).unwrap().schema();
    let batch = |iteration| rows(root, &pin_batch(root, path, iteration).unwrap().unwrap(), &schema, 1 << 20);
    assert_eq!(batch(2).unwrap(), ["9|2"]);
    assert_fails(batch(3), &["s/3/y=x/a.parquet", "`y` is Int64"]);
}

#[test]
fn what_is_known_of_a_range_of_days_comes_from_its_own_files() {
    let data = Data::new();
    for day in 0..12 {
        data.write(
            &format!("t/day={day}/a.parquet"),
            encode(&[("id", longs((0..64).map(|row| day * 8 + row % 8)))], None),
        );
    }
    for (first, keys) in [(8, Some(32)), (0, data.pin("t").unwrap().variety[0])] {
        let filter = Filter::Leaf(Test::Within(1, Some(Value::Number(first)), None));
        let mut snapshot = data.pin("t").unwrap();
        prune(data.root(), &InputSpec { filter, .."t".into() }, &mut snapshot).unwrap();
        assert_eq!(snapshot.variety[0], keys);
        assert_eq!(snapshot.partition_bounds[&1].least, Some(Value::Number(first)));
    }
}
