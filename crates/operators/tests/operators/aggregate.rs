use arrow::datatypes::DataType;
use baton_columns::{Batch, Column, Ints, Kernels, Selection, hash_rows};
use baton_operators::Output;
use baton_plan::{AggregateCall, AggregateFunction, Aggregation, EvalError, Expr, Operator};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    harness::{Chain, KERNELS},
    model::{self, assert_same_rows},
    table::{Row, Table, any_types, for_seeds},
};

fn any_case(random: &mut StdRng, may_be_distinct: bool) -> (Table, Aggregation) {
    let types = any_types(random, 4..5);
    let most_rows = if random.random_bool(0.1) { 3000 } else { 200 };
    let table = Table::random(random, types, most_rows);
    let keys = table.columns(0..[0, 1, 1, 1, 2, 3][random.random_range(0..6)]);
    let calls = table
        .columns(random.random_range(0..5)..4)
        .into_iter()
        .map(|value| model::any_call(random, value, may_be_distinct));
    let aggregation = Aggregation { keys, calls: calls.collect() };
    (table, aggregation)
}

fn check(got: Result<Vec<Row>, EvalError>, table: &Table, Aggregation { keys, calls }: &Aggregation) {
    let groups = if keys.is_empty() { vec![table.rows.clone()] } else { model::groups(&table.rows, keys.len()) };
    let row = |group: &Vec<Row>| {
        let results = calls.iter().map(|call| model::aggregate(call, group));
        (0..keys.len()).map(|at| Some(group[0][at].clone())).chain(results).collect::<Option<Row>>()
    };
    match groups.iter().map(row).collect() {
        Some(want) => assert_same_rows(got.unwrap(), want),
        None => assert!(got.unwrap_err().to_string().starts_with("step `0`: overflow")),
    }
}

#[test]
fn in_one_lane() {
    for_seeds(1500, |random| {
        let (table, aggregation) = any_case(random, true);
        check(
            Chain::new(vec![Operator::Aggregate(aggregation.clone())]).agreed_rows(random, &table),
            &table,
            &aggregation,
        );
    });
}

#[test]
fn in_two_halves() {
    for_seeds(1500, |random| {
        let (table, aggregation) = any_case(random, false);
        for kernels in KERNELS {
            let partial = Chain::new(vec![Operator::PartialAggregate(aggregation.clone())]);
            let batches = table.batches(random);
            let lanes = batches.chunks(2).map(<[Batch]>::to_vec).chain([Vec::new()]);
            let states = lanes.flat_map(|lane| partial.batches(kernels, lane).unwrap()).collect();
            check(
                Chain::new(vec![Operator::MergeAggregate(aggregation.clone())]).rows(kernels, states),
                &table,
                &aggregation,
            );
        }
    });
}

#[test]
fn a_partial_aggregate_that_gives_up_changes_no_result() {
    for_seeds(12, |random| {
        let types = any_types(random, 5..6);
        let values = Table::random(random, types, 300);
        let Some(batch) = values.batches(random).into_iter().next() else { return };
        let rows = 200_000;
        let cycle = Selection::new((0..rows).map(|row| row % batch.rows() as u32).collect());
        let key = Ints::new((0..rows).map(|row| i64::from(row % 170_000) * 1001).collect::<Vec<_>>());
        let columns = [batch.take(&cycle).columns(), &[Column::from_ints(DataType::Int64, key, None)]].concat();
        let input = vec![Batch::new(columns, rows as usize)];
        let calls = values.columns(0..5).into_iter().map(|value| model::any_call(random, value, false)).collect();
        let aggregation = Aggregation { keys: vec![Expr::column(5, DataType::Int64)], calls };
        let halves = [Operator::PartialAggregate(aggregation.clone()), Operator::MergeAggregate(aggregation.clone())];
        let states = Chain::new(halves[..1].to_vec()).batches(Kernels::Fast, input.clone()).unwrap();
        assert_eq!(states.iter().map(Batch::rows).sum::<usize>(), rows as usize);
        let arrays = |batches: Vec<Batch>| {
            let all = Batch::concat(&batches);
            let mut order: Vec<u32> = (0..all.rows() as u32).collect();
            order.sort_by_key(|&row| all.column(0).ints().unwrap().get(row as usize));
            all.take(&Selection::new(order))
                .columns()
                .iter()
                .map(|column| column.to_arrow().unwrap())
                .collect::<Vec<_>>()
        };
        let got = Chain::new(halves[1..].to_vec()).batches(Kernels::Fast, states).map(arrays);
        let want = Chain::new(vec![Operator::Aggregate(aggregation)]).batches(Kernels::Plain, input).map(arrays);
        assert_eq!(got.ok(), want.ok());
    });
}

/// Three versions, as the later ones start with what the earlier ones have learnt.
#[test]
fn many_groups_in_no_order() {
    for_seeds(24, |random| {
        let types = any_types(random, 4..5);
        let values = Table::random(random, types, 300);
        let Some(batch) = values.batches(random).into_iter().next() else { return };
        let (rows, groups) = ([250_000, 700_000][random.random_range(0..2)], random.random_range(70_000..130_000));
        let (gap, has_nulls) = ([1, 1001, i64::MAX / groups][random.random_range(0..3)], random.random::<bool>());
        let numbers: Vec<i64> = (0..rows).map(|_| random.random_range(0..groups)).collect();
        let some_rows = Selection::new(numbers.iter().map(|&number| number as u32 % batch.rows() as u32).collect());
        let nulls = has_nulls.then(|| numbers.iter().map(|number| number % 999 != 0).collect());
        let key = Ints::new(numbers.iter().map(|number| number * gap - 77).collect::<Vec<_>>());
        let any_rows = Selection::new((0..rows).map(|_| random.random_range(0..batch.rows() as u32)).collect());
        let (keys, arguments) = (batch.project(&[0, 1]).take(&some_rows), batch.project(&[2, 3]).take(&any_rows));
        let key = Column::from_ints(DataType::Int64, key, nulls).to_arrow().unwrap();
        let key_types = [DataType::Int64, DataType::Int64, DataType::Utf8, DataType::Float64];
        let key_type = key_types.choose(random).unwrap();
        let key = Column::from_arrow(&arrow::compute::cast(&key, key_type).unwrap());
        let columns = [keys.columns(), arguments.columns(), &[key]].concat();
        let input = Batch::new(columns, rows);

        let keys = [values.columns(0..random.random_range(0..3)), vec![Expr::column(4, key_type.clone())]].concat();
        let arguments = values.columns(random.random_range(2..5)..4).into_iter();
        let calls = arguments.map(|value| model::any_call(random, value, false)).collect();
        let aggregation = Aggregation { keys, calls };
        let whole = vec![Operator::Aggregate(aggregation.clone())];
        let halves = vec![Operator::PartialAggregate(aggregation.clone()), Operator::MergeAggregate(aggregation)];
        let want = Chain::new(whole.clone()).outputs(Kernels::Plain, vec![input.clone()]).map(digest).ok();
        for operators in [whole, halves] {
            let versions = Chain::new(operators).versions(3, &input);
            assert!(versions.into_iter().all(|outputs| outputs.map(digest).ok() == want));
        }
    });
}

/// The rows of a chain's outputs, and a digest of them in any order.
fn digest(outputs: Vec<Output>) -> (usize, u64) {
    let hashes = outputs.iter().flat_map(|output| hash_rows(output.batch.columns(), output.batch.rows()));
    hashes.fold((0, 0), |(rows, sum), hash| (rows + 1, sum.wrapping_add(hash)))
}

#[test]
fn after_a_short_lane_of_nearly_distinct_keys_the_partial_half_lets_rows_pass() {
    let table = Table::of_ints((0..10_000).map(|row| [row * 7919 % 9_700, row]));
    for_seeds(10, |random| {
        let input = Batch::concat(&table.batches(random));
        let calls = (0..random.random_range(0..3)).map(|_| model::any_call(random, table.column(1), false)).collect();
        let aggregation = Aggregation { keys: table.columns(0..1), calls };
        let versions = |operators| Chain::new(operators).versions(2, &input).into_iter().map(|it| digest(it.unwrap()));
        let partial = Operator::PartialAggregate(aggregation.clone());
        assert!(versions(vec![partial.clone()]).map(|(rows, _)| rows).eq([9_700, 10_000]));
        let halves = versions(vec![partial, Operator::MergeAggregate(aggregation.clone())]);
        assert!(halves.eq(versions(vec![Operator::Aggregate(aggregation)])));
    });
}

#[test]
fn float_sums_over_short_runs_are_those_of_the_plain_kernels() {
    for_seeds(40, |random| {
        let (rows, spread) = (5000, [1, 30, 300][random.random_range(0..3)]);
        let keys =
            (0..rows).scan(0i64, |key, _| Some(std::mem::replace(key, *key + i64::from(random.random_bool(0.1)))));
        let keys = Column::from_ints(DataType::Int64, Ints::new(Vec::from_iter(keys)), None);
        let term = |_| (random.random::<f64>() - 0.5) * 2f64.powi(random.random_range(-spread..spread));
        let mut terms = Vec::from_iter((0..rows).map(term));
        terms[77] = *[0.0, -0.0, 1.0, f64::NAN, f64::INFINITY, f64::MAX].choose(random).unwrap();
        let nulls = random.random::<bool>().then(|| (0..rows).map(|row| row % 7 != 3).collect());
        let input = Batch::new(vec![keys, Column::from_floats(terms, nulls)], rows);
        let call = AggregateCall {
            function: AggregateFunction::SUM,
            arguments: vec![Expr::column(1, DataType::Float64)],
            distinct: false,
            data_type: DataType::Float64,
        };
        let aggregation = Aggregation { keys: vec![Expr::column(0, DataType::Int64)], calls: vec![call] };
        let chain = Chain::new(vec![Operator::Aggregate(aggregation)]);
        let [fast, plain] = KERNELS.map(|kernels| chain.outputs(kernels, vec![input.clone()]).map(digest).ok());
        assert_eq!(fast, plain);
    });
}

#[test]
fn keys_that_are_constant_or_in_runs_or_whole_floats_group_as_with_the_plain_kernels() {
    for_seeds(200, |random| {
        let types = any_types(random, 4..5);
        let values = Table::random(random, types, 300);
        let Some(batch) = values.batches(random).into_iter().next() else { return };
        let key_types = [(); 2].map(|()| [DataType::Int64, DataType::Float64].choose(random).unwrap().clone());
        let input = Vec::from_iter((0..3).map(|_| {
            let rows = random.random_range(200..3000);
            let any_rows = Selection::new((0..rows).map(|_| random.random_range(0..batch.rows() as u32)).collect());
            let keys = key_types.clone().map(|key_type| {
                let odd = *[Some(-0.0), Some(-0.0), Some(9.0), Some(0.5), Some(3e9), Some(f64::NAN), None]
                    .choose(random)
                    .unwrap();
                let (run_rows, mut keys) = (*[1, 1, 7, 40, 300].choose(random).unwrap(), Vec::new());
                while keys.len() < rows {
                    let key = *[Some(0.0), Some(1.0), Some(-2.0), odd].choose(random).unwrap();
                    keys.resize(rows.min(keys.len() + random.random_range(1..2 * run_rows)), key);
                }
                let keys = Column::from_arrow(
                    &arrow::compute::cast(&arrow::array::Float64Array::from(keys), &key_type).unwrap(),
                );
                if random.random_bool(0.3) { keys.repeat(0, rows) } else { keys }
            });
            Batch::new([batch.take(&any_rows).columns(), &keys].concat(), rows)
        }));
        let keys = key_types.into_iter().zip(4..).map(|(key_type, at)| Expr::column(at, key_type)).collect();
        let calls = values.columns(0..4).into_iter().map(|value| model::any_call(random, value, false)).collect();
        let chain = Chain::new(vec![Operator::Aggregate(Aggregation { keys, calls })]);
        let [fast, plain] = KERNELS.map(|kernels| chain.outputs(kernels, input.clone()).map(digest).ok());
        assert_eq!(fast, plain);
    });
}

#[test]
fn sums_of_mostly_zeros() {
    for_seeds(30, |random| {
        let spread = [3, 1 << 40][random.random_range(0..2)];
        let term = |row: i64| if row % 11 == 0 { row - 9000 } else { 0 };
        let table = Table::of_ints((0..20_000).map(|row| [row % 5 * spread, term(row)]));
        let calls = (0..4).map(|_| model::any_call(random, table.column(1), false)).collect();
        let aggregation = Aggregation { keys: table.columns(0..1), calls };
        let got = Chain::new(vec![Operator::Aggregate(aggregation.clone())]).agreed_rows(random, &table);
        check(got, &table, &aggregation);
    });
}

#[test]
fn only_the_final_sum_can_overflow() {
    let table = Table::of_ints([[i64::MAX], [i64::MAX], [i64::MAX], [i64::MIN], [i64::MIN], [-5]]);
    let argument = Some(table.column(0));
    let call = AggregateCall {
        function: AggregateFunction::SUM,
        arguments: Vec::from_iter(argument),
        distinct: false,
        data_type: DataType::Int64,
    };
    let chain = Chain::new(vec![Operator::Aggregate(Aggregation { keys: Vec::new(), calls: vec![call] })]);
    for_seeds(20, |random| assert_eq!(chain.agreed_rows(random, &table).unwrap(), [[(i64::MAX - 7).into()]]));
}
