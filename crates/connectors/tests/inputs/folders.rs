use std::time::{Duration, SystemTime};

use baton_connectors::{pin_batch, resolve_root};

use crate::*;

#[test]
fn a_folder_is_its_data_files() {
    let data = Data::new();
    for name in ["b.csv", "a.CSV", "_tmp.csv", ".hidden.csv", "README", "c.csv.tmp"] {
        data.write(&format!("t/{name}"), format!("name\n{name}\n"));
    }
    assert_eq!(data.rows("./t//", 1000).unwrap(), ["a.CSV", "b.csv"]);
}

#[test]
fn a_path_that_gives_no_table_is_refused() {
    let data = Data::new();
    for path in ["empty/_SUCCESS", "other/a.json", "mixed/a.csv", "mixed/b.parquet", "packed/a.csv", "packed/b.csv.gz"]
    {
        data.write(path, "a\n");
    }
    for (path, cause) in [
        ("missing/", "does not exist"),
        ("empty/", "holds no"),
        ("other/", "a.json"),
        ("other/a.json", "neither"),
        ("mixed/", "both"),
        ("packed/", "b.csv.gz"),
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
    data.write("days/2/p.parquet", encode(&[("b", longs([]))], None));
    data.write("days/3/_SUCCESS", "");
    let schema = data.pin(path).unwrap().schema();
    assert_eq!(pin_batch(data.root(), path, 2), Ok(None));
    assert_eq!(pin_batch(data.root(), path, 3), Ok(Some(vec![])));
    assert_eq!(pin_batch(data.root(), path, 4), Ok(None));

    data.write("days/2/_SUCCESS", "");
    let files = pin_batch(data.root(), path, 2).unwrap().unwrap();
    let mut no_columns = read(data.root(), &split(&files, 1 << 20)[0], &schema, &[]).unwrap();
    assert_fails(no_columns.next().unwrap(), &["days/2/p.parquet", "lacks `a`"]);
    assert!(no_columns.next().is_none());
}

#[test]
fn a_file_that_changed_after_it_was_pinned_is_an_error() {
    let data = Data::new();
    let set_time = |path: &PathBuf, seconds| {
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        fs::File::options().write(true).open(path).unwrap().set_modified(time).unwrap();
    };
    let path = data.write("t.csv", "a\n1\n");
    set_time(&path, 100);
    let snapshot = data.pin("t.csv").unwrap();
    let read_again = || rows(data.root(), &snapshot.files, &snapshot.schema(), 100);
    assert_eq!(data.pin("t.csv").unwrap(), snapshot);

    let mut begun = read(data.root(), &split(&snapshot.files, 100)[0], &snapshot.schema(), &[0]).unwrap();
    begun.next().unwrap().unwrap();
    data.write("t.csv", "a\n2\n");
    assert_fails(begun.next().unwrap(), &["t.csv", "while it was being read"]);
    assert_fails(read_again(), &["t.csv", "written again"]);
    assert_ne!(data.pin("t.csv").unwrap().fingerprint, snapshot.fingerprint);
    set_time(&path, 100);
    assert_fails(read_again(), &["contents differ"]);
    data.write("t.csv", "a\n12\n");
    assert_fails(read_again(), &["now has 5"]);
    fs::remove_file(path).unwrap();
    assert_fails(read_again(), &["no longer"]);
}

#[test]
fn small_files_share_a_split() {
    let data = Data::new();
    (100..200).for_each(|id| drop(data.write(&format!("t/{id}.csv"), format!("a\n{id}\n"))));
    let snapshot = data.pin("t").unwrap();
    assert_eq!(split(&snapshot.files, 60).iter().map(|split| split.bytes()).collect::<Vec<_>>(), [60; 10]);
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
