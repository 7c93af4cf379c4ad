use std::sync::Arc;

use arrow::{
    array::{ArrayRef, StringArray},
    datatypes::DataType,
};
use baton_columns::{BATCH_ROWS, Batch, Column, Iteration, Kernels, RuleCache, Values};
use baton_operators::{Part, Program};
use baton_plan::{Aggregation, Expr, Join, JoinKind, Operator, Placement, Plan, Role, Scope, Source, Target};
use rand::{Rng, rngs::StdRng};

use crate::{
    harness::{Chain, KERNELS},
    model::{self, assert_same_rows},
    table::{Table, any_types, for_seeds, rows_of, schema},
};

fn with_prepared_table(mut plan: Plan, types: &[DataType]) -> Plan {
    let (role, scope, placement) = (Role::Rows, Scope::Once, Placement::Sharded);
    plan.tables.push(baton_plan::Table {
        role,
        scope,
        placement,
        schema: schema(types),
        fingerprint: 0,
        by_split: None,
        has_repeats: false,
    });
    plan
}

fn texts(random: &mut StdRng, distinct: u32, rows: usize) -> Batch {
    let text = |number: u32| (number > 0).then(|| format!("{}{number}", "long ".repeat(number as usize % 4)));
    let array: ArrayRef = Arc::new((0..rows).map(|_| text(random.random_range(0..distinct))).collect::<StringArray>());
    Batch::new(vec![Column::from_arrow(&array)], rows)
}

fn array(batches: &[Batch]) -> ArrayRef {
    Batch::concat(batches).column(0).to_arrow().unwrap()
}

/// What each of several lanes sends to a prepared table.
fn prepare(batches: &[Batch]) -> Vec<Batch> {
    let mut plan = with_prepared_table(Chain::new(Vec::new()).plan(), &[DataType::Utf8]);
    plan.edges[0].to = Target::Table(0);
    let iteration = Arc::new(Iteration::new(
        0,
        false,
        Vec::new(),
        RuleCache::new(plan.graph.predicates.clone(), plan.graph.state_names()).into(),
    ));
    let (program, mut outputs) = (Program::with_kernels(Arc::new(plan), Kernels::Fast), Vec::new());
    for batch in batches {
        let mut lane = program.lane(0, iteration.clone(), Vec::new(), Box::new(|_| Ok(())));
        lane.push(batch.clone(), &mut outputs).unwrap();
        lane.finish(&mut outputs).unwrap();
    }
    outputs.into_iter().map(|output| output.batch).collect()
}

#[test]
fn prepared_texts_share_a_dictionary_unless_they_are_too_many() {
    for_seeds(2, |random| {
        for (distinct, is_shared) in [(1, true), (9, true), (5000, true), (40_000, false), (u32::MAX, false)] {
            let batches: Vec<Batch> = (0..6).map(|_| texts(random, distinct, BATCH_ROWS)).collect();
            let prepared = prepare(&batches);
            assert_eq!(&array(&prepared), &array(&batches));
            let last_two = (prepared[4].column(0).values(), prepared[5].column(0).values());
            assert_eq!(
                matches!(last_two, (Values::Dictionary(_, a), Values::Dictionary(_, b)) if Arc::ptr_eq(a, b)),
                is_shared
            );
        }
    });
}

#[test]
fn large_dictionaries_are_grouped_and_looked_up_as_their_texts_are() {
    for_seeds(3, |random| {
        let batches = prepare(&(0..5).map(|_| texts(random, 9000, BATCH_ROWS)).collect::<Vec<_>>());
        let key = Expr::column(0, DataType::Utf8);
        let join = Join {
            kind: JoinKind::Semi,
            keys: vec![(key.clone(), key.clone())],
            nulls_match: false,
            condition: None,
            is_subquery: false,
            domain: vec![],
        };
        let count = model::any_call(random, key.clone(), true);
        let operators =
            vec![Operator::Join(0, join), Operator::Aggregate(Aggregation { keys: vec![key], calls: vec![count] })];
        let lookups = vec![Arc::new(Part::new(schema(&[DataType::Utf8]), vec![texts(random, 20_000, 30_000)]))];
        let chain = Chain { lookups, ..Chain::new(operators) };
        let [fast, plain] = KERNELS.map(|kernels| chain.rows(kernels, batches.clone()).unwrap());
        assert_same_rows(fast, plain);
    });
}

#[test]
fn a_shard_is_arranged_by_the_key_that_the_loop_groups_it_by() {
    for_seeds(200, |random| {
        let types = any_types(random, 3..4);
        let table = Table::random(random, types, 500);
        let swap = Operator::Project(vec![table.column(1), table.column(0)]);
        let keys = vec![Expr::column(1, table.types[0].clone()), Expr::column(0, table.types[1].clone())];
        let group = Operator::Aggregate(Aggregation { keys, calls: Vec::new() });
        let mut plan = with_prepared_table(Chain::new(vec![swap, group]).plan(), &table.types);
        plan.stages[0].source = Source::Table(0);
        let arranged = Program::with_kernels(Arc::new(plan), Kernels::Fast).arrange(0, table.batches(random));
        let rows: Vec<_> = arranged.iter().flat_map(rows_of).collect();
        assert!(rows.is_sorted_by(|a, b| model::compare_rows(&a[..2], &b[..2]).is_le()));
        assert_same_rows(rows, table.rows);
    });
}

#[test]
fn a_shard_is_arranged_in_the_descending_order_of_a_window() {
    let table = Table::of_ints((0..3000).map(|row| [row % 7, row * 7919 % 1000 - 300]));
    let order_by = vec![baton_plan::SortKey { value: table.column(1), descending: true, nulls_first: true }];
    let window = baton_plan::Window {
        partition_by: table.columns(0..1),
        domain: vec![],
        is_of_groups: false,
        implied_keys: 0,
        lane_share: None,
        order_by,
        tie_breakers: vec![],
        pruned: None,
        calls: vec![],
    };
    for_seeds(10, |random| {
        let mut plan = with_prepared_table(Chain::new(vec![Operator::Window(window.clone())]).plan(), &table.types);
        plan.stages[0].source = Source::Table(0);
        let arranged = Program::with_kernels(Arc::new(plan), Kernels::Fast).arrange(0, table.batches(random));
        let mut want = table.rows.clone();
        want.sort_by(|a, b| model::compare_rows(&a[..1], &b[..1]).then(model::compare_rows(&b[1..], &a[1..])));
        assert_eq!(Vec::from_iter(arranged.iter().flat_map(rows_of)), want);
    });
}
