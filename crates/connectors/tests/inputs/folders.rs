use baton_connectors::resolve_root;

use crate::*;

#[test]
fn a_folder_is_its_data_files() {
    let data = Data::new();
    for name in ["b.csv", "a.CSV", "_SUCCESS", ".a.CSV.crc", "._b.csv", "README", ".snapshot/b.csv"] {
        data.write(&format!("t/{name}"), format!("name\n{name}\n"));
    }
    assert_eq!(data.rows("./t//", 1000).unwrap(), ["a.CSV", "b.csv"]);
}

#[test]
fn a_path_that_gives_no_table_is_refused() {
    let data = Data::new();
    for path in ["empty/_SUCCESS", "other/a.json", "mixed/a.csv", "mixed/b.parquet", "packed/a.csv", "packed/b.csv.xz"]
    {
        data.write(path, "a\n");
    }
    for (path, cause) in [
        ("missing/", "does not exist"),
        ("empty/", "holds no"),
        ("other/", "a.json"),
        ("other/a.json", "neither"),
        ("mixed/", "both"),
        ("packed/", "b.csv.xz"),
        ("mixed/../../t", "leads out"),
        ("/etc/passwd", "leads out"),
        ("../{iteration}/", "leads out"),
        ("days/{iteration}/", "_SUCCESS"),
    ] {
        assert_fails(data.pin(path), &[cause]);
    }
}

#[test]
fn a_batch_counts_once_it_has_its_success_file() {
    let data = Data::new();
    let path = "days/{iteration}/";
    data.write("days/1/p.parquet", encode(&[("a", longs([1]))], None));
    data.write("days/1/_SUCCESS", "");
    data.write("days/2/p.parquet", encode(&[("b", longs([2]))], None));
    data.write("days/3/_SUCCESS", "");
    let schema = data.pin(path).unwrap().schema();
    assert_eq!(pin_batch(data.root(), path, 2), Ok(None));
    assert_eq!(pin_batch(data.root(), path, 3), Ok(Some(vec![])));
    assert_eq!(pin_batch(data.root(), path, 4), Ok(None));

    data.write("days/2/_SUCCESS", "");
    let files = pin_batch(data.root(), path, 2).unwrap().unwrap();
    let mut no_columns =
        read(data.root(), &split(&files, 1 << 20)[0], &Default::default(), &Default::default(), &schema, &[], &[])
            .unwrap();
    assert_fails(no_columns.next().unwrap(), &["days/2/p.parquet", "lacks `a`"]);
    assert!(no_columns.next().is_none());
}

#[test]
fn a_folder_is_never_read_in_part() {
    for (other, cause) in [
        ("_delta_log/0.json", "a Delta table"),
        ("metadata/v1.metadata.json", "an Iceberg table"),
        (".hoodie/hoodie.properties", "a Hudi table"),
        ("_spark_metadata/0", "Spark streaming"),
        ("_committed_123", "Databricks"),
        ("year=2025/b.csv", "partition folder `year=2025`"),
        ("_year=2025/b.csv", "partition folder `_year=2025`"),
        ("more/b.csv", "the folder `more`"),
        ("b.csv/c.csv", "the folder `b.csv`"),
        ("_temporary/0/b.csv", "still writing"),
        ("_b.csv", "`_b.csv`, which is hidden"),
        (".b.csv", "`.b.csv`, which is hidden"),
        ("b.json", "`b.json`, which is neither"),
        ("000000_0", "`000000_0`, which is neither"),
        ("b.csv.tmp", "`b.csv.tmp`, which is neither"),
    ] {
        let data = Data::new();
        for name in ["a.csv", "_SUCCESS", other] {
            data.write(&format!("t/2/{name}"), "a\n1\n");
        }
        assert_fails(data.pin("t/2"), &[cause]);
        assert_fails(pin_batch(data.root(), "t/{iteration}", 2), &[cause]);
    }
}

#[test]
fn a_folder_inside_a_table_is_refused_but_a_named_file_is_not() {
    let data = Data::new();
    for path in ["d/_delta_log/0.json", "d/y=1/m=2/a.csv", "i/metadata/v1.metadata.json", "i/data/a.csv"] {
        data.write(path, "a\n1\n");
    }
    assert_fails(data.pin("d/y=1/m=2/"), &["inside `d/`", "Delta"]);
    assert_fails(data.pin("i/data"), &["inside `i/`", "Iceberg"]);
    assert_eq!(data.rows("i/data/a.csv", 100).unwrap(), ["1"]);
}

#[test]
fn a_folder_inside_a_table_is_refused_by_whatever_way_it_is_reached() {
    let data = Data::new();
    data.write("days/2/_delta_log/0.json", "");
    data.write("days/2/y=1/_SUCCESS", "");
    let partition = data.write("days/2/y=1/a.csv", "a\n1\n").with_file_name("");
    std::os::unix::fs::symlink(&partition, data.0.path().join("current")).unwrap();
    assert_fails(data.pin("current/"), &["inside `2/`", "Delta"]);
    assert_fails(pin(partition.to_str().unwrap(), &"./".into()), &["inside `2/`", "Delta"]);
    assert_fails(pin_batch(data.root(), "days/{iteration}/y=1/", 2), &["inside `2/`", "Delta"]);
}

#[test]
fn a_data_root_beside_a_folder_of_schemas_is_no_table() {
    let data = Data::new();
    data.write("metadata/schema.avro", "");
    let root = data.write("data/t/a.csv", "a\n1\n").with_file_name("..").canonicalize().unwrap();
    assert_eq!(pin(root.to_str().unwrap(), &"t/".into()).unwrap().rows, 1);
    data.write("metadata/v1.metadata.json.gz", "");
    assert_fails(pin(root.to_str().unwrap(), &"t/".into()), &["Iceberg"]);
}

#[test]
fn a_data_root_that_is_named_by_way_of_a_table_is_not_inside_it() {
    let data = Data::new();
    for path in ["table/_delta_log/0.json", "table/y=1/a.csv", "export/a.csv"] {
        data.write(path, "a\n1\n");
    }
    let root = format!("{}/table/..", data.root());
    assert_eq!(pin(&root, &"export/".into()).unwrap().rows, 1);
    assert_fails(pin(&root, &"table/y=1/".into()), &["Delta"]);
}

#[test]
fn a_name_that_can_never_be_read_is_the_inputs_fault() {
    use std::{ffi::OsStr, os::unix::ffi::OsStrExt};
    let data = Data::new();
    let folder = data.write("s/1/_SUCCESS", "").with_file_name("");
    let error = || pin_batch(data.root(), "s/{iteration}", 1).unwrap_err();
    data.write("s/mount-point/NOT_MOUNTED", "");
    for (target, is_certain) in [("gone.csv", true), ("../not-mounted/a.csv", false), ("../mount-point/a.csv", false)] {
        std::os::unix::fs::symlink(target, folder.join("link.csv")).unwrap();
        assert_eq!(error().is_local(), !is_certain, "{}", error());
        fs::remove_file(folder.join("link.csv")).unwrap();
    }
    fs::write(folder.join(OsStr::from_bytes(b"sch\xE4den.csv")), "a\n1\n").unwrap();
    assert!(!error().is_local() && error().to_string().contains("not UTF-8"), "{}", error());
}

#[test]
fn a_symbolic_link_counts_as_what_it_leads_to() {
    let data = Data::new();
    data.write("elsewhere/b.csv", "a\n2\n");
    for (link, target, cause) in
        [("b.csv", "b.csv", None), ("more", ".", Some("the folder `more`")), ("c.csv", "gone.csv", Some("t/c.csv"))]
    {
        let link = data.write("t/a.csv", "a\n1\n").with_file_name(link);
        std::os::unix::fs::symlink(format!("../elsewhere/{target}"), &link).unwrap();
        match cause {
            Some(cause) => assert_fails(data.pin("t"), &[cause]),
            None => assert_eq!(data.rows("t", 100).unwrap(), ["1", "2"]),
        }
        fs::remove_file(link).unwrap();
    }
}

#[test]
fn small_files_share_a_split() {
    let data = Data::new();
    (100..200).for_each(|id| drop(data.write(&format!("t/{id}.csv"), format!("a\n{id}\n"))));
    let snapshot = data.pin("t").unwrap();
    assert_eq!(split(&snapshot.files, 60).iter().map(|split| split.bytes()).collect::<Vec<_>>(), [60; 10]);
    let (halved, parts) = crate::rows_of_halves(data.root(), &snapshot.files, &snapshot.schema(), 60);
    assert!(parts > 10 && halved == crate::rows(data.root(), &snapshot.files, &snapshot.schema(), 60).unwrap());
    assert_eq!(data.rows("t", 60).unwrap(), (100..200).map(|id| id.to_string()).collect::<Vec<_>>());
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&snapshot).unwrap()), Ok(snapshot));
}

#[test]
fn roots_are_made_absolute() {
    assert_eq!(PathBuf::from(resolve_root("./data/").unwrap()), std::env::current_dir().unwrap().join("data"));
    assert_eq!(resolve_root("synthetic:claims=5").unwrap(), "synthetic:claims=5");
    assert_fails(resolve_root("synthetic:rows=5"), &["claims=1000000"]);
    assert_eq!(resolve_root("s3://bucket/prefix/").unwrap(), "s3://bucket/prefix/");
    for root in ["gs://bucket", "s3://", "s3://key:secret@bucket", "s3://bucket/../other"] {
        assert_fails(resolve_root(root), &["is not a data root"]);
    }
}
