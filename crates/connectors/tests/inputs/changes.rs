//! A pinned file is known by its contents, and by nothing else.

use std::os::unix::fs::FileExt;

use baton_connectors::{Probe, list, omissible_columns, survey};

use crate::*;

/// Changes one bit in place, and keeps the file's size and modification time.
fn flip(path: &PathBuf, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let (modified, mut byte) = (file.metadata().unwrap().modified().unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    file.set_modified(modified).unwrap();
}

fn pin_without(data: &Data, path: &str, listed: Vec<File>, omitted: &[String]) -> Result<Snapshot, InputError> {
    let snapshot = survey(data.root(), &path.into(), listed)?;
    let files = digest(data.root(), &snapshot.files, block_bytes(&snapshot.files), omitted)?;
    Ok(snapshot.with_files(files))
}

#[test]
fn a_change_anywhere_is_an_error_and_gives_another_fingerprint() {
    let plain = WriterProperties::builder().set_dictionary_enabled(false).set_max_row_group_row_count(Some(9000));
    let parquet = encode(&[("a", longs(0..30_000))], Some(plain.build()));
    let csv = format!("a\n{}", "123456\n".repeat(30_000)).into_bytes();
    for (name, contents) in [("t.parquet", parquet), ("t.csv", csv)] {
        let data = Data::new();
        let path = data.write(name, &contents);
        let snapshot = data.pin(name).unwrap();
        for offset in (100..contents.len() as u64).step_by(9973) {
            flip(&path, offset);
            assert_fails(rows(data.root(), &snapshot.files, &snapshot.schema(), 50_000), &[name, "contents differ"]);
            let is_same = |other: Snapshot| {
                other.fingerprint == snapshot.fingerprint && other.column_fingerprints == snapshot.column_fingerprints
            };
            assert!(!data.pin(name).is_ok_and(is_same));
            flip(&path, offset);
        }
        assert_eq!(data.pin(name).unwrap(), snapshot);
    }
}

#[test]
fn a_true_copy_is_read_whatever_its_times() {
    let (data, copy) = (Data::new(), Data::new());
    data.write("t.csv", "a\n1\n");
    let snapshot = data.pin("t.csv").unwrap();
    copy.write("t.csv", "a\n1\n");
    assert_eq!(rows(copy.root(), &snapshot.files, &snapshot.schema(), 100).unwrap(), ["1"]);
}

#[test]
fn a_missing_file_is_told_from_a_changed_one_and_another_machine_can_repeat_the_read() {
    let (data, other) = (Data::new(), Data::new());
    let contents = format!("a\n{}", "1\n".repeat(100_000));
    data.write("t/a.csv", &contents);
    let snapshot = data.pin("t").unwrap();
    let assert_error = |words, is_local| {
        let error = rows(other.root(), &snapshot.files, &snapshot.schema(), 1 << 20).unwrap_err();
        assert!(error.to_string().contains(words) && error.is_local() == is_local, "{error}");
        let probe = Probe::of(&split(&snapshot.files, 1 << 20)[0], &error).unwrap();
        assert_eq!((probe.check(data.root()), probe.check(other.root())), (Ok(()), Err(error)));
    };
    assert_error("is it mounted?", true);
    fs::create_dir(other.0.path().join("t")).unwrap();
    assert_error("is it mounted?", true);
    other.write("t/_SUCCESS", "");
    other.write("t/NOT_MOUNTED.csv", "");
    other.write("t/README.txt", "mount the share here");
    assert_error("is it mounted?", true);
    other.write("t/b.csv", "a\n");
    assert_error("is it mounted?", true);
    other.write("t/a.csv", "a\n1\n");
    assert_error("now has 4", false);
    flip(&other.write("t/a.csv", &contents), 150_000);
    assert_error("contents differ", false);
}

#[test]
fn a_column_that_was_left_out_cannot_be_read_and_a_change_in_any_other_is_an_error() {
    let notes = arrow::array::StringArray::from_iter_values((0..30_000).map(|id| format!("{id:0100}")));
    let plain = WriterProperties::builder().set_dictionary_enabled(false).set_max_row_group_row_count(Some(9000));
    let columns = [("a", longs(0..30_000)), ("notes", Arc::new(notes) as ArrayRef), ("b", longs(0..30_000))];
    let (data, contents) = (Data::new(), encode(&columns, Some(plain.build())));
    let path = data.write("t.parquet", &contents);
    let pin = || {
        let listed = list(data.root(), &"t.parquet".into())?;
        let omitted = [omissible_columns(data.root(), &listed).remove(1)];
        pin_without(&data, "t.parquet", listed, &omitted)
    };
    let snapshot = pin().unwrap();
    let read = |columns| {
        let split = &split(&snapshot.files, 1 << 30)[0];
        read(data.root(), split, &Default::default(), &Default::default(), &snapshot.schema(), columns, &[])?
            .collect::<Result<Vec<_>, _>>()
    };
    assert_fails(read(&[1]), &["t.parquet", "left out"]);
    let (wanted, mut unnoticed) = (read(&[0, 2]).unwrap(), 0);
    let offsets = (100..contents.len() as u64).step_by(49_999);
    for offset in offsets.clone() {
        flip(&path, offset);
        if pin().is_ok_and(|other| other == snapshot) {
            assert_eq!(read(&[0, 2]).unwrap(), wanted);
            unnoticed += 1;
        } else {
            assert_fails(read(&[0, 2]), &["contents differ"]);
        }
        flip(&path, offset);
    }
    assert!((offsets.clone().count() / 2..offsets.count()).contains(&unnoticed));
}

#[test]
fn a_column_has_one_fingerprint_whichever_others_are_pinned_and_another_once_it_has_changed() {
    let data = Data::new();
    let plain = || Some(WriterProperties::builder().set_dictionary_enabled(false).build());
    let [a, b, c] = ["a", "b", "c"].map(|name| (name, longs(0..100_000)));
    data.write("t/1.parquet", encode(&[a.clone(), b.clone(), c.clone()], plain()));
    let path = data.write("t/2.parquet", encode(&[c, a, b], plain()));
    let pin = |omitted: &str| {
        let (listed, omitted) = (list(data.root(), &"t".into()).unwrap(), [omitted.to_owned()]);
        pin_without(&data, "t", listed, &omitted).unwrap()
    };
    let (whole, previewed) = (data.pin("t").unwrap(), baton_connectors::preview(data.root(), &"t".into()).unwrap());
    assert_eq!(previewed.with_files(whole.files.clone()), whole);
    let equal_columns = |other: &Snapshot| {
        assert_eq!(other.fingerprint, whole.fingerprint);
        [0, 1, 2].map(|column| other.column_fingerprints[column] == whole.column_fingerprints[column])
    };
    assert_eq!(equal_columns(&pin("a")), [false, true, true]);
    let without_b = pin("b");
    assert_eq!(equal_columns(&without_b), [true, false, true]);
    assert_eq!(without_b, pin("b"));
    flip(&path, 400_000);
    assert_eq!(equal_columns(&pin("none")), [true, true, false], "`c` comes first in that file");
}
