use baton_datagen::{Spec, Table, write};

use crate::*;

#[test]
fn synthetic_tables_are_the_written_ones() {
    let data = Data::new();
    write(data.0.path(), &Spec { claims: 20_003, seed: 7, streams: false }).unwrap();
    let root = "synthetic:claims=20003,seed=7";
    for table in Table::ALL {
        let path = format!("{}/", table.name());
        let (made_up, written) = (pin(root, &path.as_str().into()).unwrap(), data.pin(&path).unwrap());
        assert_eq!((made_up.schema(), made_up.rows), (written.schema(), written.rows));
        for target_bytes in [10_007, 1 << 30] {
            assert!(rows(root, &made_up.files, &made_up.schema(), target_bytes) == data.rows(&path, 1 << 30));
        }
    }
}

#[test]
fn any_split_of_ten_billion_claims_can_be_made() {
    let root = "synthetic:claims=10000000000";
    let snapshot = pin(root, &"claims/".into()).unwrap();
    let last = split(&snapshot.files, 8 << 20).pop().unwrap();
    let batch = read(root, &last, &Default::default(), &Default::default(), &snapshot.schema(), &[0], &[])
        .unwrap()
        .last()
        .unwrap()
        .unwrap();
    assert_eq!(render(&batch).last().unwrap(), "9999999999");
    assert_ne!(
        snapshot.fingerprint,
        pin("synthetic:claims=10000000000,seed=2", &"claims/".into()).unwrap().fingerprint
    );
    assert_fails(pin(root, &"weeks/{iteration}/".into()), &["not in synthetic data"]);
}

#[test]
fn synthetic_streams_are_the_written_ones() {
    let data = Data::new();
    write(data.0.path(), &Spec { claims: 20_003, seed: 7, streams: true }).unwrap();
    let root = "synthetic:claims=20003,seed=7";
    for stream in ["days/{iteration}/", "offices/0/{iteration}/", "offices/63/{iteration}/"] {
        let schema = pin(root, &stream.into()).unwrap().schema();
        for day in [1, 17, 60] {
            let batch = baton_connectors::list_batch(root, stream, day).unwrap().unwrap();
            let written = data.rows(&stream.replace("{iteration}", &day.to_string()), 1 << 30);
            for target_bytes in [101, 1 << 30] {
                assert!(rows(root, &batch, &schema, target_bytes) == written);
            }
        }
        assert_eq!(baton_connectors::list_batch(root, stream, 61).unwrap(), None);
    }
}
