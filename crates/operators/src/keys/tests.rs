//! Tables of keys against a map, while their order and their ranges change from batch to batch.

use std::collections::HashMap;

use arrow::buffer::NullBuffer;
use baton_columns::Ints;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{ints::IntIds, *};

type Key = Vec<Option<i64>>;

/// How the values of one column are drawn.
struct Source {
    least: i64,
    span: i64,
    has_nulls: bool,
}

impl Source {
    fn any(random: &mut StdRng) -> Self {
        let least = *[0, 0, 0, 0, -5, 1 << 29, 1 << 40].choose(random).unwrap();
        Self {
            least,
            span: *[1, 3, 40, 200, 3000, 1 << 17, 1 << 30].choose(random).unwrap(),
            has_nulls: random.random_bool(0.1),
        }
    }

    fn value(&self, random: &mut StdRng) -> Option<i64> {
        // Squares, so that even a wide range has repeats.
        let value = self.least + random.random_range(0..=self.span.isqrt()).pow(2) % self.span;
        (!self.has_nulls || random.random_bool(0.9)).then_some(value)
    }
}

fn columns(keys: &[Key], width: usize) -> Vec<Column> {
    let column = |at: usize| {
        let ints = Ints::new(keys.iter().map(|key| key[at].unwrap_or(0)).collect::<Vec<_>>());
        Column::from_ints(DataType::Int64, ints, Some(keys.iter().map(|key| key[at].is_some()).collect::<NullBuffer>()))
    };
    (0..width).map(column).collect()
}

/// The seeds of a random test. `BATON_TEST_PERCENT` asks for more of them, or for fewer, as `scripts/memcheck` does.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    let percent = std::env::var("BATON_TEST_PERCENT").map_or(100, |percent| percent.parse().unwrap());
    0..(usual * percent).div_ceil(100)
}

#[test]
fn a_table_and_a_set_agree_with_a_map() {
    for seed in seeds(400) {
        let random = &mut StdRng::seed_from_u64(seed);
        let (width, expected) = (random.random_range(1..4), *[0, 100, 50_000].choose(random).unwrap());
        let types = vec![DataType::Int64; width];
        let (mut table, mut set) =
            (KeyTable::new(&types, Kernels::Fast), KeySet::new(&types, expected, random.random()));
        table.expect(expected);
        let mut sources: Vec<Source> = (0..width).map(|_| Source::any(random)).collect();
        let (mut model, mut in_order) = (HashMap::<Key, Id>::new(), Vec::new());
        let sorted_rounds = random.random_range(0..12);
        for round in 0..10 {
            if random.random_bool(0.2) {
                sources[random.random_range(0..width)] = Source::any(random);
            }
            let rows = random.random_range(0..1500);
            let mut keys: Vec<Key> =
                (0..rows).map(|_| sources.iter().map(|source| source.value(random)).collect()).collect();
            if round < sorted_rounds {
                keys.sort_by_key(|key| key[0]);
                sources[0].least = keys.last().and_then(|key| key[0]).unwrap_or(sources[0].least);
            }
            keys.extend(in_order.iter().filter(|_| round >= sorted_rounds).step_by(50).cloned());
            let (key, rows) = (columns(&keys, width), keys.len());
            if random.random_bool(0.15) {
                table.prepare_to_find();
                let want: Vec<Id> = keys.iter().map(|key| model.get(key).copied().unwrap_or(MISSING)).collect();
                assert_eq!(table.find(&key, rows, true).unwrap(), want, "seed {seed}");
            }
            let (mut want, mut new_rows) = (Vec::new(), Vec::new());
            for (key, row) in keys.into_iter().zip(0..) {
                want.push(*model.entry(key.clone()).or_insert_with(|| {
                    new_rows.push(row);
                    in_order.push(key);
                    in_order.len() as Id - 1
                }));
            }
            assert_eq!(table.insert(&key, rows).unwrap(), want, "seed {seed}");
            if rows > 0 {
                assert_eq!(set.insert(&key, rows).unwrap(), new_rows, "seed {seed}");
            }
        }
        let arrays = |columns: Vec<Column>| columns.iter().map(|column| column.to_arrow().unwrap()).collect::<Vec<_>>();
        assert_eq!(arrays(table.into_keys().unwrap()), arrays(columns(&in_order, width)), "seed {seed}");
    }
}

#[test]
fn integers_agree_with_a_map_however_the_spread_changes() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in seeds(100) {
        let (mut table, mut model) = (IntIds::default(), HashMap::new());
        let mut centre = [0, i64::MIN, i64::MAX, -70_000][random.random_range(0..4)];
        let sorted_rounds = random.random_range(0..6);
        for round in 0..12 {
            let spread = 1i64 << [3, 10, 16, 18, 18, 62][random.random_range(0..6)];
            centre = centre.saturating_add(random.random_range(-5000..5000));
            let mut values: Vec<i64> = (0..random.random_range(0..6000))
                .map(|_| centre.saturating_add(random.random_range(-spread..spread)))
                .collect();
            if round < sorted_rounds {
                values.iter_mut().for_each(|value| *value = centre.max(*value));
                values.sort();
                centre = values.last().map_or(centre, |last| last.saturating_add(5000));
            }
            let mut ids = vec![0; values.len()];
            if random.random() {
                table.prepare_to_find();
                table.find(&values, |value| value, &mut ids);
                assert!(values.iter().zip(&ids).all(|(value, id)| model.get(value).unwrap_or(&MISSING) == id));
            }
            table.insert(&values, |value| value, &mut ids);
            for (value, id) in values.iter().zip(ids) {
                let next = model.len() as Id;
                assert_eq!(*model.entry(*value).or_insert(next), id);
            }
        }
    }
}

#[test]
fn keys_from_a_joined_table_get_the_ids_that_their_values_would() {
    for seed in seeds(100) {
        let random = &mut StdRng::seed_from_u64(seed);
        let draw = |random: &mut StdRng, rows: usize, width: usize| {
            let source = Source { least: 0, span: 40, has_nulls: true };
            columns(&Vec::from_iter((0..rows).map(|_| (0..width).map(|_| source.value(random)).collect())), width)
        };
        let tables = [30, 2000].map(|rows| draw(random, rows, 2));
        let [mut fast, mut plain] =
            [Kernels::Fast, Kernels::Plain].map(|it| KeyTable::new(&vec![DataType::Int64; 3], it));
        for round in 0..9 {
            let (table, rows) = (&tables[round / 3 % 2], random.random_range(1..400));
            let positions = (0..rows).map(|_| random.random_range(0..table[0].rows() as u32)).collect();
            let found = Selection::with_nulls(positions, Some((0..rows).map(|_| random.random_bool(0.9)).collect()));
            let joined = table.iter().map(|column| column.take(&found)).chain(draw(random, rows, 1));
            let kept =
                baton_columns::Batch::new(joined.collect(), rows).filter(&(0..rows).map(|row| row % 7 > 0).collect());
            let insert = |table: &mut KeyTable| table.insert(kept.columns(), kept.rows()).unwrap();
            assert_eq!(insert(&mut fast), insert(&mut plain), "seed {seed}");
        }
    }
}
