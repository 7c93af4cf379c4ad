use arrow::datatypes::DataType;
use baton_columns::Kernels;
use baton_columns::{Batch, Column, Ints};
use baton_plan::{AggregateCall, AggregateFunction, Aggregation, EvalError, Expr, Operator};
use rand::{Rng, rngs::StdRng};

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
        let cycle = baton_columns::Selection::new((0..rows).map(|row| row % batch.rows() as u32).collect());
        let key = Ints::new((0..rows).map(|row| i64::from(row % 170_000) * 1001).collect::<Vec<_>>());
        let columns = [batch.take(&cycle).columns(), &[Column::from_ints(DataType::Int64, key, None)]].concat();
        let input = vec![Batch::new(columns, rows as usize)];
        let calls = values.columns(0..5).into_iter().map(|value| model::any_call(random, value, false)).collect();
        let aggregation = Aggregation { keys: vec![Expr::column(5, DataType::Int64)], calls };
        let halves = [Operator::PartialAggregate(aggregation.clone()), Operator::MergeAggregate(aggregation.clone())];
        let states = Chain::new(halves[..1].to_vec()).batches(Kernels::Fast, input.clone()).unwrap();
        assert_eq!(states.iter().map(Batch::rows).sum::<usize>(), rows as usize);
        let arrays = |batches: Vec<Batch>| {
            Batch::concat(&batches).columns().iter().map(|column| column.to_arrow().unwrap()).collect::<Vec<_>>()
        };
        let got = Chain::new(halves[1..].to_vec()).batches(Kernels::Fast, states).map(arrays);
        let want = Chain::new(vec![Operator::Aggregate(aggregation)]).batches(Kernels::Plain, input).map(arrays);
        assert_eq!(got.ok(), want.ok());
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
    let call =
        AggregateCall { function: AggregateFunction::Sum, argument, distinct: false, data_type: DataType::Int64 };
    let chain = Chain::new(vec![Operator::Aggregate(Aggregation { keys: Vec::new(), calls: vec![call] })]);
    for_seeds(20, |random| assert_eq!(chain.agreed_rows(random, &table).unwrap(), [[(i64::MAX - 7).into()]]));
}
