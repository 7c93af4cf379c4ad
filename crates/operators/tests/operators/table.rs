//! Random tables, as rows and as batches.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use baton_columns::{Batch, Column, Selection};
use baton_operators::Part;
use baton_plan::{Expr, SortKey};
use datafusion_common::ScalarValue;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom, seq::SliceRandom};

pub type Row = Vec<ScalarValue>;

pub struct Table {
    pub types: Vec<DataType>,
    pub rows: Vec<Row>,
}

/// Runs `case` with many seeds, and names the one that fails. `BATON_TEST_PERCENT` asks for more or fewer.
pub fn for_seeds(count: u64, case: impl Fn(&mut StdRng)) {
    let percent = std::env::var("BATON_TEST_PERCENT").map_or(100, |percent| percent.parse().unwrap());
    for seed in 0..(count * percent).div_ceil(100) {
        let run = std::panic::AssertUnwindSafe(|| case(&mut StdRng::seed_from_u64(seed)));
        assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed} failed");
    }
}

pub fn any_types(random: &mut StdRng, counts: std::ops::Range<usize>) -> Vec<DataType> {
    use DataType::*;
    let others =
        [Int8, UInt32, UInt64, Float32, Boolean, Date32, Timestamp(TimeUnit::Microsecond, None), Decimal128(20, 2)];
    let lists = [DataType::new_list(Float64, true), DataType::new_list(Utf8, true)];
    let all = [&[Int64, Int64, Int64, Float64, Utf8, Utf8][..], &others, &lists].concat();
    (0..random.random_range(counts)).map(|_| all.choose(random).unwrap().clone()).collect()
}

/// One of about `spread` ordinary values, or sometimes, if `is_wild`, one at the edge of its type.
fn value(random: &mut StdRng, data_type: &DataType, spread: i64, is_wild: bool) -> ScalarValue {
    let (number, is_edge) = (random.random_range(-1..spread - 1), is_wild && random.random_bool(0.3));
    let edge_floats = [-0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY, 1e300, -1e300, 1e-300];
    let float = if is_edge { *edge_floats.choose(random).unwrap() } else { number as f64 / 10.0 };
    match data_type {
        DataType::Int64 if is_edge => (*[i64::MIN, i64::MAX, 1 << 40].choose(random).unwrap()).into(),
        DataType::UInt64 if is_edge => (u64::MAX - number.unsigned_abs()).into(),
        DataType::Int8 => (number as i8).into(),
        DataType::UInt32 => (number as u32).into(),
        DataType::UInt64 => number.unsigned_abs().into(),
        DataType::Float64 => float.into(),
        DataType::Float32 => (float as f32).into(),
        DataType::Boolean => (number % 2 == 0).into(),
        DataType::Utf8 if number < 0 => "".into(),
        DataType::Utf8 => format!("{}{number}", if is_edge { "a text that is not short " } else { "é" }).into(),
        DataType::Date32 => ScalarValue::Date32(Some(number as i32)),
        DataType::Decimal128(precision, scale) => ScalarValue::Decimal128(Some(number.into()), *precision, *scale),
        DataType::List(item) => {
            let item = item.data_type();
            let mut next = |at| if at == 2 { null(item) } else { value(random, item, 2, is_wild) };
            let items: Vec<_> = (0..number.rem_euclid(4)).map(|at| next(at + number % 3)).collect();
            ScalarValue::List(ScalarValue::new_list_nullable(&items, item))
        }
        _ => ScalarValue::from(number).cast_to(data_type).unwrap(),
    }
}

pub fn null(data_type: &DataType) -> ScalarValue {
    ScalarValue::try_new_null(data_type).unwrap()
}

pub fn schema(types: &[DataType]) -> SchemaRef {
    Arc::new(Schema::new(types.iter().map(|data_type| Field::new("c", data_type.clone(), true)).collect::<Vec<_>>()))
}

pub fn rows_of(batch: &Batch) -> Vec<Row> {
    let arrays: Vec<_> = batch.columns().iter().map(|column| column.to_arrow().unwrap()).collect();
    let row = |row| arrays.iter().map(|array| ScalarValue::try_from_array(array, row).unwrap()).collect();
    (0..batch.rows()).map(row).collect()
}

/// The same values, as an unread selection of the distinct ones.
fn as_a_join_gives_it(column: &Column, values: &[&ScalarValue]) -> Column {
    let (mut firsts, mut known) = (vec![0, 0], std::collections::HashMap::new());
    let position = |(value, row)| {
        *known.entry(value).or_insert_with(|| {
            firsts.push(row);
            firsts.len() as u32 - 1
        })
    };
    let positions = values.iter().zip(0..).map(position).collect();
    column.take(&Selection::new(firsts)).take(&Selection::new(positions))
}

impl Table {
    pub fn random(random: &mut StdRng, types: Vec<DataType>, most_rows: usize) -> Self {
        let mut rows =
            vec![
                Vec::new();
                if random.random_bool(0.1) { random.random_range(0..2) } else { random.random_range(0..most_rows) }
            ];
        for data_type in &types {
            let spread = *[2, 4, 30, 100_000].choose(random).unwrap();
            let (null_share, is_wild) =
                (*[0.0, 0.0, 0.0, 0.02, 0.3, 0.95].choose(random).unwrap(), random.random_bool(0.3));
            for row in &mut rows {
                row.push(if random.random_bool(null_share) {
                    null(data_type)
                } else {
                    value(random, data_type, spread, is_wild)
                });
            }
        }
        Self { types, rows }
    }

    pub fn of_ints<const N: usize>(rows: impl IntoIterator<Item = [i64; N]>) -> Self {
        Self {
            types: vec![DataType::Int64; N],
            rows: rows.into_iter().map(|row| row.map(Into::into).to_vec()).collect(),
        }
    }

    pub fn column(&self, position: usize) -> Expr {
        Expr::column(position, self.types[position].clone())
    }

    pub fn columns(&self, positions: std::ops::Range<usize>) -> Vec<Expr> {
        positions.map(|position| self.column(position)).collect()
    }

    pub fn any_order(&self, random: &mut StdRng, positions: std::ops::Range<usize>) -> Vec<SortKey> {
        let key = |value| SortKey { value, descending: random.random(), nulls_first: random.random() };
        self.columns(positions).into_iter().map(key).collect()
    }

    pub fn batches(&self, random: &mut StdRng) -> Vec<Batch> {
        let mut rows: Vec<&Row> = self.rows.iter().collect();
        rows.shuffle(random);
        let sorted_columns = [0, 0, 1, self.types.len()][random.random_range(0..4)].min(self.types.len());
        rows.sort_by(|a, b| crate::model::compare_rows(&a[..sorted_columns], &b[..sorted_columns]));
        let size = random.random_range(rows.len() / 8..=rows.len()) + 1;
        let batch = |rows: &[&Row]| {
            let column = |at: usize| {
                let column =
                    Column::from_arrow(&ScalarValue::iter_to_array(rows.iter().map(|row| row[at].clone())).unwrap());
                match random.random_range(0..5) {
                    0 => column,
                    3 => as_a_join_gives_it(&column, &rows.iter().map(|row| &row[at]).collect::<Vec<_>>()),
                    1 => column.compact().take(&Selection::new((0..rows.len() as u32).collect())),
                    2 if rows.iter().all(|row| row[at] == rows[0][at]) => column.repeat(0, rows.len()),
                    _ => column.compact(),
                }
            };
            Batch::new((0..self.types.len()).map(column).collect(), rows.len())
        };
        rows.chunks(size).map(batch).collect()
    }

    pub fn part(&self, random: &mut StdRng) -> Arc<Part> {
        Arc::new(Part::new(schema(&self.types), self.batches(random)))
    }
}
