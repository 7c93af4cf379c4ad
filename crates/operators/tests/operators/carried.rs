use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use baton_columns::Lineage;
use baton_operators::{Part, carried};
use baton_plan::CarriedTable;
use rand::{
    Rng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    model::{self, assert_same_rows},
    table::{Row, Table, any_types, for_seeds, null, rows_of, schema},
};

fn described(types: &[DataType], keys: usize) -> CarriedTable {
    CarriedTable {
        name: "history".into(),
        schema: schema(types),
        key: (0..keys).collect(),
        start: 0,
        update: None,
        delete: None,
    }
}

fn rows(part: &Part) -> Vec<Row> {
    part.batches().iter().flat_map(rows_of).collect()
}

#[test]
fn updates_deletes_and_a_restore_keep_each_keys_newest_row() {
    for_seeds(300, |random| {
        let (types, keys) = (any_types(random, 3..4), random.random_range(1..3));
        let (table, mut all) = (described(&types, keys), Table::random(random, types.clone(), 200).rows);
        all.retain(|row| !row[..keys].iter().any(|value| value.is_null()));
        let mut saved = Table { types: [&types[..], &[DataType::Int64]].concat(), rows: Vec::new() };
        let mut part = None;
        let numbered = |row: &Row, version, is_deleted| {
            [&row[..], &[carried::sequence_number(version, is_deleted).into()]].concat()
        };
        let mut want = Vec::<Row>::new();
        for version in 0..6 {
            let doomed: Vec<Row> =
                all.iter().filter(|_| random.random_bool(0.1)).map(|row| row[..keys].to_vec()).collect();
            let groups = model::groups(&[&want[..], &doomed].concat(), keys).into_iter();
            want = groups.filter(|group| group.iter().all(|row| row.len() > keys)).flatten().collect();
            let doomed = Table { types: types[..keys].to_vec(), rows: doomed }.part(random);
            if let Some((kept, deleted)) = part.as_ref().and_then(|old| carried::delete(&table, old, &doomed).unwrap())
            {
                saved.rows.extend(rows(&deleted).iter().map(|row| numbered(row, version, true)));
                part = Some(kept);
            }
            let some: Vec<Row> = all.iter().filter(|_| random.random_bool(0.3)).cloned().collect();
            let unique = model::groups(&some, keys).into_iter().map(|group| group[0].clone()).collect();
            let update = Table { types: types.clone(), rows: unique };
            saved.rows.extend(update.rows.iter().map(|row| numbered(row, version, false)));
            let new = match &part {
                None => carried::start(&table, &update.part(random)),
                Some(old) => carried::update(&table, old, &update.part(random)),
            };
            let newest = |group: Vec<Row>| group[group.len() - 1][..3].to_vec();
            want = model::groups(&[&want[..], &update.rows].concat(), keys).into_iter().map(newest).collect();
            assert_same_rows(rows(part.insert(new.unwrap())), want.clone());
            let (mut restored, mut batches) = (carried::Restored::new(&table), saved.part(random).batches().to_vec());
            batches.shuffle(random);
            batches.chunks(random.random_range(1..4)).for_each(|some| restored.add(some.to_vec()));
            assert_same_rows(rows(&restored.finish()), want.clone());
        }
    });
}

#[test]
fn a_repeated_or_null_key_is_an_error() {
    for_seeds(5, |random| {
        let good = Table::of_ints([[1, 0], [2, 0]]);
        let table = described(&good.types, 1);
        let old = carried::start(&table, &good.part(random)).unwrap();
        let mut with_null = Table::of_ints([[1, 0], [2, 0]]);
        with_null.rows[1][0] = null(&DataType::Int64);
        for (bad, cause) in [
            (Table::of_ints([[1, 0], [2, 1], [2, 2]]), "two rows have the same key, (2)"),
            (Table::of_ints([[1, 0], [7, 1], [7, 1]]), "two rows have the same key, (7)"),
            (with_null, "a row has a NULL key"),
        ] {
            let part = bad.part(random);
            assert_eq!(carried::start(&table, &part).unwrap_err().to_string(), format!("start of `history`: {cause}"));
            assert_eq!(
                carried::update(&table, &old, &part).unwrap_err().to_string(),
                format!("update of `history`: {cause}")
            );
        }
    });
}

#[test]
fn the_first_version_has_the_fixed_keys_of_the_next() {
    for_seeds(20, |random| {
        let (table, gap) = (described(&[const { DataType::Int64 }; 2], 1), *[1, 70, 1 << 30].choose(random).unwrap());
        let mut rows = |value: i64| {
            let mut rows = Table::of_ints((0..1000).map(|key| [key * gap, value + key]));
            rows.rows.shuffle(random);
            rows.part(random)
        };
        let first = carried::start(&table, &rows(0)).unwrap();
        let second = carried::update(&table, &first, &rows(1)).unwrap();
        let [first, second] = [first, second].map(|part| Lineage::of(&part.batches()[0].columns()[..1]).unwrap());
        assert_eq!(first.digest(), second.digest());
    });
}

#[test]
fn a_table_that_grows_and_shrinks_finds_every_key_again() {
    for_seeds(12, |random| {
        let (table, mut model) =
            (described(&[const { DataType::Int64 }; 3], random.random_range(1..3)), BTreeMap::new());
        let (mut part, gap) = (None, random.random_range(1..80));
        for version in 0..25 {
            let rows = if version == 0 { 2000 } else { random.random_range(0..400) };
            let keys: BTreeSet<i64> = (0..rows).map(|_| random.random_range(0..6000) * gap).collect();
            if let Some(old) = part.as_ref().filter(|_| random.random_bool(0.5)) {
                let doomed = Vec::from_iter((0..300).map(|_| random.random_range(0..6000) * gap));
                model.retain(|key, _| !doomed.contains(key));
                let mut doomed = Table::of_ints(doomed.into_iter().map(|key| [key, key % 7]));
                doomed.types.truncate(table.key.len());
                doomed.rows.iter_mut().for_each(|row| row.truncate(table.key.len()));
                part = carried::delete(&table, old, &doomed.part(random)).unwrap().map(|(kept, _)| kept).or(part);
            }
            model.extend(keys.iter().map(|&key| (key, version)));
            let update = Table::of_ints(keys.iter().map(|&key| [key, key % 7, version])).part(random);
            let new =
                part.map_or_else(|| carried::start(&table, &update), |old| carried::update(&table, &old, &update));
            part = Some(new.unwrap());
        }
        let want = Table::of_ints(model.into_iter().map(|(key, version)| [key, key % 7, version]));
        assert_same_rows(rows(&part.unwrap()), want.rows);
    });
}

#[test]
fn an_update_in_place_changes_no_version_that_is_still_read() {
    for_seeds(20, |random| {
        let (table, mut model) = (described(&[const { DataType::Int64 }; 3], 1), BTreeMap::new());
        let sorted = |model: &BTreeMap<i64, i64>| Table::of_ints(model.iter().map(|(&key, &it)| [key, it, it % 3]));
        model.extend((0..3000).map(|key| (key * 2, 0)));
        let (mut part, mut readers) = (carried::start(&table, &sorted(&model).part(random)).unwrap(), Vec::new());
        for version in 1..30 {
            // Values outgrow their width, keys are added, and now and then all rows are rewritten.
            let keys = match version % 9 {
                0 => Vec::from_iter(model.keys().copied()),
                _ => Vec::from_iter((0..random.random_range(0..40)).map(|_| random.random_range(0..6000))),
            };
            let changes = BTreeMap::from_iter(keys.into_iter().map(|key| (key, version * version * 50 + key % 5)));
            let new = carried::update(&table, &part, &sorted(&changes).part(random)).unwrap();
            let old = std::mem::replace(&mut part, new);
            readers.extend(random.random_bool(0.2).then(|| (old.batches()[0].slice(0, 2999), rows(&old))));
            model.extend(changes);
            assert_same_rows(rows(&part), sorted(&model).rows);
        }
        for (batch, then) in readers {
            assert_eq!(rows_of(&batch), then[..2999]);
        }
    });
}
