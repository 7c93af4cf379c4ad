//! An incremental aggregate against a plain one. Its table changes in a few rows, or in none or all, and now and then goes back to
//! what it was in an earlier version, as it does when versions overtake each other.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{ArrayRef, Int64Array},
    datatypes::DataType::{self, Boolean, Float64, Int64},
};
use baton_columns::{Batch, Column, Kernels};
use baton_operators::{KeyCache, Part, Program, Reservation};
use baton_plan::*;
use datafusion_expr::Operator as Binary;
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

use crate::{
    harness::Chain,
    table::{for_seeds, rows_of, schema},
};

const KEYS: i64 = 300;

fn batch<const WIDTH: usize>(rows: &[[Option<i64>; WIDTH]]) -> Batch {
    let column =
        |at| Column::from_arrow(&(Arc::new(Int64Array::from_iter(rows.iter().map(|row| row[at]))) as ArrayRef));
    Batch::new((0..WIDTH).map(column).collect(), rows.len())
}

fn call(name: &str, argument: Option<Expr>) -> AggregateCall {
    let data_type: DataType = match name {
        "avg" => Float64,
        "count" => Int64,
        _ => argument.as_ref().unwrap().data_type.clone(),
    };
    let function = AggregateFunction::named(name).unwrap();
    AggregateCall { function, arguments: Vec::from_iter(argument), distinct: false, data_type }
}

/// The source has a key, a group and a weight; the table, a key and a value. The first call is fixed.
fn any_chain(random: &mut StdRng) -> Chain {
    use JoinKind::*;
    let (column, kind) =
        (|at| Expr::column(at, Int64), *[Inner, Inner, Inner, Left, Semi, Anti].choose(random).unwrap());
    let keys = vec![(column(0), column(0))];
    let join = Join { kind, keys, nulls_match: random.random(), condition: None, is_subquery: false, domain: vec![] };
    let (width, mut operators) = (if kind.gives_right_columns() { 5 } else { 3 }, vec![Operator::Join(1, join)]);
    let value = column(width - 1);
    if random.random_bool(0.3) {
        let kind = ExprKind::Binary(Binary::Lt, value.clone().into(), Expr::literal(30i64.into()).into());
        operators.push(Operator::Filter(Expr { kind, data_type: Boolean }));
    }
    let mut calls = vec![call("sum", Some(column(2)))];
    for _ in 0..random.random_range(0..3) {
        calls.push(match *["sum", "avg", "count", "min", "max", "floats", "rows"].choose(random).unwrap() {
            "floats" => call("min", Some(cast(value.clone(), &Float64))),
            "rows" => call("count", None),
            name => call(name, Some(value.clone())),
        });
    }
    let aggregation = Aggregation { keys: vec![column(1)], calls };
    operators.extend(match random.random() {
        true => vec![Operator::Aggregate(aggregation)],
        false => vec![Operator::PartialAggregate(aggregation.clone()), Operator::MergeAggregate(aggregation)],
    });
    Chain { types: vec![Int64; width], ..Chain::new(operators) }
}

fn programs(chain: &Chain) -> [Arc<Program>; 2] {
    let mut plan = chain.plan();
    let table = |scope, width| baton_plan::Table {
        role: Role::Rows,
        scope,
        placement: Placement::Sharded,
        schema: schema(&vec![Int64; width]),
        fingerprint: 0,
        by_split: None,
        has_repeats: false,
    };
    plan.tables = vec![table(Scope::Once, 3), table(Scope::EachVersion, 2)];
    (plan.stages[0].source, Arc::make_mut(&mut plan.graph).iterations) = (Source::Table(0), 99);
    let plain = Program::with_kernels(Arc::new(plan.clone()), Kernels::Plain);
    let mut pipes = &mut plan.stages[0].pipes;
    while let Some(Pipe { operator, reuse, readers, .. }) = pipes.first_mut() {
        reuse.is_incremental = matches!(operator, Operator::Aggregate(_) | Operator::PartialAggregate(_));
        reuse.has_fixed_keys = reuse.is_incremental || matches!(operator, Operator::Join(..));
        reuse.fixed_calls = Vec::from_iter(reuse.is_incremental.then_some(0));
        pipes = readers;
    }
    [Program::with_kernels(Arc::new(plan), Kernels::Fast), plain]
}

#[test]
fn its_groups_and_its_counts_are_those_of_all_rows() {
    let updated = std::cell::Cell::new(0);
    for_seeds(150, |random| {
        let (mut chain, stride) = (any_chain(random), *[1, 1, 1 << 40].choose(random).unwrap());
        let (is_tame, drift) = (random.random_bool(0.5), *[-1, 1, 0].choose(random).unwrap());
        let key =
            |random: &mut StdRng| (is_tame || random.random_bool(0.99)).then(|| random.random_range(0..KEYS) * stride);
        let any_source = |random: &mut StdRng| {
            let row = |random: &mut StdRng| {
                [key(random), Some(random.random_range(0..500) * 9), Some(random.random_range(0..50))]
            };
            [0; 2].map(|_| batch(&Vec::from_iter((0..700).map(|_| row(random)))))
        };
        let (programs, mut source) = (programs(&chain), any_source(random));
        let cache = KeyCache::new(|_| Some(Box::new(()) as Reservation));
        let mut tables = vec![BTreeMap::from_iter((0..KEYS).map(|key| (Some(key * stride), Some(key % 50))))];
        for version in 1..=16 {
            let mut table =
                if random.random_bool(0.2) { tables.choose(random) } else { tables.last() }.unwrap().clone();
            for _ in 0..*[0, 1, 3, 3, 8, 8, 8, 8, 200].choose(random).unwrap() {
                let key = key(random);
                let moved = table
                    .get(&key)
                    .copied()
                    .flatten()
                    .unwrap_or(7)
                    .saturating_add(drift * 5 + random.random_range(-4..5));
                _ = match random.random_range(0..200) {
                    0..40 if !is_tame => table.remove(&key),
                    40..70 if !is_tame => table.insert(key, None),
                    70 => table.insert(key, Some(i64::MAX / 2)),
                    _ => table.insert(key, Some(moved)),
                };
            }
            let mut rows = Vec::from_iter(table.iter().map(|(key, value)| [*key, *value]));
            match random.random_range(0..40) {
                0 => source = any_source(random),
                1 => cache.clear(),
                2 => rows.push(rows[0]),
                3 => rows.clear(),
                4..14 => rows.shuffle(random),
                _ => {}
            }
            tables.push(table);
            chain.version = version;
            let right = Arc::new(Part::new(schema(&[Int64, Int64]), vec![batch(&rows)]));
            let [incremental, plain] = programs.each_ref().map(|program| {
                let mut lane = program.lane(0, chain.iteration(), vec![right.clone()], Box::new(|_| Ok(())));
                let mut outputs = Vec::new();
                lane.rely_on_source();
                lane.remember_in(cache.clone(), 0);
                source.iter().try_for_each(|batch| lane.push(batch.clone(), &mut outputs)).ok()?;
                let stats = lane.finish(&mut outputs).ok()?;
                updated.set(updated.get() + usize::from(stats.iter().any(|stats| stats.rows_in_doubt > 0)));
                let rows = outputs.iter().flat_map(|output| rows_of(&output.batch));
                let mut lines = Vec::from_iter(rows.map(|row| format!("{row:?}")));
                lines.sort();
                Some((stats[0].rows_in, stats[0].rows_out, stats[1].rows_in, lines))
            });
            assert_eq!(incremental, plain, "in version {version}");
        }
    });
    assert!(updated.get() > 0);
    println!("{} versions ran only their changed rows", updated.get());
}
