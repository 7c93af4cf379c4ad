use arrow::datatypes::DataType;
use baton_columns::Kernels;
use baton_plan::{Aggregation, Expr, Operator, Route};
use rand::Rng;

use crate::{
    harness::{Chain, SHARDS},
    model::{self, assert_same_rows},
    table::{Row, Table, any_types, for_seeds, null, rows_of},
};

#[test]
fn equal_keys_go_to_one_shard_in_one_batch() {
    for_seeds(200, |random| {
        let types = any_types(random, 3..4);
        let table = Table::random(random, types, 300);
        let chain = Chain { route: Route::Hash(vec![0, 1]), ..Chain::new(Vec::new()) };
        let outputs = chain.outputs(Kernels::Fast, table.batches(random)).unwrap();
        assert!(outputs.len() <= SHARDS);
        let shards: Vec<Vec<Row>> = outputs.iter().map(|output| rows_of(&output.batch)).collect();
        let keys = shards.iter().map(|rows| model::groups(rows, 2).len()).sum::<usize>();
        assert_eq!(keys, model::groups(&table.rows, 2).len());
        assert_same_rows(shards.concat(), table.rows);
    });
}

#[test]
fn few_rows_are_joined_in_order_with_every_column_that_is_read() {
    for_seeds(100, |random| {
        let types = [any_types(random, 4..5), vec![DataType::Boolean]].concat();
        let table = Table::random(random, types, 3000);
        let picked: Vec<usize> = (0..3).map(|_| random.random_range(0..5)).collect();
        let first = Operator::Project(picked.iter().map(|&at| table.column(at)).collect());
        let second = Operator::Project(vec![Expr::column(1, table.types[picked[1]].clone())]);
        let chain = Chain::new(vec![Operator::Filter(table.column(4)), Operator::UnlessLast, first, second]);
        let batches = table.batches(random);
        let kept = batches.iter().flat_map(rows_of).filter(|row| row[4] == true.into());
        let want: Vec<Row> = kept.map(|row| vec![row[picked[1]].clone()]).collect();
        model::assert_same_order(&chain.rows(Kernels::Fast, batches).unwrap(), &want);
    });
}

#[test]
fn lists_are_unnested_side_by_side() {
    for_seeds(200, |random| {
        let items = [DataType::Float64, DataType::Utf8];
        let types = [DataType::Int64].into_iter().chain(items.clone().map(|item| DataType::new_list(item, true)));
        let table = Table::random(random, types.collect(), 50);
        let mut want = Vec::new();
        for row in &table.rows {
            let lists = [1, 2].map(|at| if row[at].is_null() { Vec::new() } else { model::items(&row[at]) });
            let item = |list: usize, at: usize| lists[list].get(at).cloned().unwrap_or(null(&items[list]));
            want.extend(
                (0..lists[0].len().max(lists[1].len())).map(|at| vec![row[0].clone(), item(0, at), item(1, at)]),
            );
        }
        assert_same_rows(Chain::new(vec![Operator::Unnest(vec![1, 2])]).agreed_rows(random, &table).unwrap(), want);
    });
}

#[test]
fn single_gives_one_row_or_an_error_that_names_its_query_once() {
    for_seeds(5, |random| {
        let chain = Chain { types: vec![DataType::Int64], ..Chain::new(vec![Operator::UnlessLast, Operator::Single]) };
        assert_eq!(chain.agreed_rows(random, &Table::of_ints::<1>([])).unwrap(), [[null(&DataType::Int64)]]);
        assert_eq!(chain.agreed_rows(random, &Table::of_ints([[4]])).unwrap(), [[4i64.into()]]);
        let error = chain.agreed_rows(random, &Table::of_ints([[4], [4]])).unwrap_err();
        assert!(error.to_string().starts_with("step `1`: a subquery"), "{error}");
    });
}

#[test]
fn in_the_last_iteration_the_readers_of_unless_last_do_not_even_finish() {
    let one_row = Operator::Aggregate(Aggregation { keys: Vec::new(), calls: Vec::new() });
    for_seeds(1, |random| {
        for (is_last, want) in [(false, [(3, 3), (3, 1), (1, 1)]), (true, [(3, 3), (0, 0), (0, 0)])] {
            let chain = Chain { is_last, ..Chain::new(vec![Operator::UnlessLast, one_row.clone()]) };
            let (mut lane, mut outputs) = (chain.lane(Kernels::Fast), Vec::new());
            for batch in Table::of_ints([[1], [2], [3]]).batches(random) {
                lane.push(batch, &mut outputs).unwrap();
            }
            let stats = lane.finish(&mut outputs).unwrap();
            assert_eq!(stats.iter().map(|stats| (stats.rows_in, stats.rows_out)).collect::<Vec<_>>(), want);
            assert_eq!(outputs.is_empty(), is_last);
        }
    });
}
