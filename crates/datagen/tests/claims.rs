//! The data's shape, and the files that hold it.

use std::{collections::BTreeMap, fs, path::Path};

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{Int32Type, Int64Type},
    util::pretty::pretty_format_batches,
};
use baton_datagen::{DAYS, OFFICES, Spec, Table, write};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;

fn batches(folder: &Path) -> Vec<RecordBatch> {
    let file = fs::File::open(folder.join("part-00000.parquet")).unwrap();
    ParquetRecordBatchReader::try_new(file, 8192).unwrap().map(Result::unwrap).collect()
}

fn ids(folder: &Path) -> Vec<i64> {
    batches(folder).iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values().to_vec()).collect()
}

#[test]
fn values_are_the_same_on_every_machine() {
    let spec = Spec { claims: 10_000_000_000, seed: 1, streams: false };
    let ids: Vec<i64> = (0..2000).map(|step| step * 499).collect();
    let tables = Table::ALL.map(|table| table.rows(&spec, &ids, &Vec::from_iter(0..table.schema().fields().len())));
    let text: String = tables.into_iter().map(|rows| pretty_format_batches(&[rows]).unwrap().to_string()).collect();
    let values = text.bytes().filter(u8::is_ascii_alphanumeric);
    assert_eq!(
        values.fold(0_u64, |hash, byte| hash.wrapping_mul(31).wrapping_add(byte.into())),
        17_193_773_605_352_269_595
    );
}

#[test]
fn keys_are_skewed_and_few_claims_are_audited() {
    let spec = Spec { claims: 200_000, seed: 3, streams: false };
    let claims = Table::Claims.rows(&spec, &Vec::from_iter(0..200_000), &[2, 4, 11]);
    let mut by_provider = BTreeMap::<i64, u64>::new();
    claims
        .column(0)
        .as_primitive::<Int64Type>()
        .values()
        .iter()
        .for_each(|id| *by_provider.entry(*id).or_default() += 1);
    assert_eq!(by_provider.keys().copied().collect::<Vec<_>>(), Vec::from_iter(0..200));
    assert!(by_provider[&0] > 10 * by_provider[&150]);
    let in_region =
        |region| claims.column(1).as_primitive::<Int32Type>().values().iter().filter(|&&r| r == region).count();
    assert!(in_region(0) > 10 * in_region(63) && in_region(63) > 0 && in_region(64) == 0);
    let audits = claims.column(2).as_boolean();
    assert!((9500..10_500).contains(&(audits.len() - audits.null_count())));
    assert!((50..600).contains(&audits.true_count()));
}

#[test]
fn each_stream_holds_every_claim_once() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    fs::create_dir(dir.join("claims")).unwrap();
    fs::write(dir.join("claims/part-00001.parquet"), "left from more claims").unwrap();
    write(dir, &Spec { claims: 20_000, seed: 1, streams: true }).unwrap();
    assert_eq!(fs::read_dir(dir.join("claims")).unwrap().count(), 1);

    let (mut all, mut by_office) = (Vec::new(), [0; OFFICES as usize]);
    for day in 1..=DAYS {
        let folder = dir.join(format!("days/{day}"));
        assert!(folder.join("_SUCCESS").exists());
        assert!(batches(&folder)[0].column(3).as_primitive::<Int32Type>().values().iter().all(|&d| d == day as i32));
        let mut from_offices = Vec::new();
        for (office, count) in by_office.iter_mut().enumerate() {
            let ids = ids(&dir.join(format!("offices/{office}/{day}")));
            *count += ids.len();
            from_offices.extend(ids);
        }
        from_offices.sort();
        assert_eq!(from_offices, ids(&folder));
        all.extend(from_offices);
    }
    all.sort();
    assert_eq!(all, ids(&dir.join("claims")));
    assert!((15..27).contains(&(by_office[0] / by_office[1])));
}

#[test]
fn slices_make_up_the_whole() {
    let (whole, sliced) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let spec = Spec { claims: 1000, seed: 1, streams: true };
    let whole = write(whole.path(), &spec).unwrap();
    let slices = [0, 1, 2].map(|slice| baton_datagen::write_slice(sliced.path(), &spec, slice, 3).unwrap());
    assert_eq!(slices.iter().map(|slice| slice.files).sum::<u64>(), whole.files);
    assert_eq!(slices.iter().map(|slice| slice.bytes).sum::<u64>(), whole.bytes);
}
