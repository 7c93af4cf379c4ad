use std::sync::Arc;

use arrow::{
    array::{ArrayRef, BooleanArray, Int32Array, Int64Array},
    datatypes::DataType,
};
use baton_columns::{BATCH_ROWS, Batch, Column, Kernels};
use baton_operators::{Block, Part};
use baton_plan::{Expr, ExprKind, Join, JoinKind, Operator};
use datafusion_expr::Operator as Binary;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    fetch,
    harness::{Chain, KERNELS, Loaded},
    model::{self, assert_same_rows},
    table::{Row, Table, any_types, for_seeds, null, schema},
};

const KINDS: [JoinKind; 7] = {
    use JoinKind::*;
    [Inner, Left, Right, Full, Semi, Anti, Mark]
};

fn binary(left: Expr, operator: Binary, right: Expr, data_type: DataType) -> Expr {
    Expr { kind: ExprKind::Binary(operator, left.into(), right.into()), data_type }
}

fn chain(random: &mut StdRng, left: &Table, right: &Table, join: Join) -> Chain {
    let added = match join.kind {
        JoinKind::Semi | JoinKind::Anti => &[],
        JoinKind::Mark => &[DataType::Boolean][..],
        _ => &right.types,
    };
    let types = [&left.types[..], added].concat();
    Chain { types, lookups: vec![right.part(random)], ..Chain::new(vec![Operator::Join(0, join)]) }
}

/// The same, with each batch of the right side as a block.
fn in_blocks(chain: Chain) -> Chain {
    let blocks = chain.lookups[0].batches().iter().map(|batch| Box::new(Loaded(batch.clone())) as Box<dyn Block>);
    Chain { lookups: vec![Arc::new(Part::in_blocks(chain.lookups[0].schema().clone(), blocks.collect()))], ..chain }
}

/// Joins on all columns but the last, and perhaps on the left's last being less than the right's.
fn check(random: &mut StdRng, left: &Table, right: &Table) {
    let (last, kind, nulls_match) = (left.types.len() - 1, *KINDS.choose(random).unwrap(), random.random_bool(0.3));
    let right_last = Expr::column(2 * last + 1, DataType::Int64);
    let condition =
        random.random_bool(0.4).then(|| binary(left.column(last), Binary::Lt, right_last, DataType::Boolean));
    let matches = |a: &Row, b: &Row| {
        model::compare_rows(&a[..last], &b[..last]).is_eq()
            && (nulls_match || !a[..last].iter().any(|value| value.is_null()))
            && (condition.is_none() || (!b[last].is_null() && model::compare(&a[last], &b[last]).is_lt()))
    };
    let nulls: Row = left.types.iter().map(null).collect();
    let mut want = Vec::new();
    for a in &left.rows {
        let pairs: Vec<Row> = right.rows.iter().filter(|b| matches(a, b)).map(|b| [&a[..], b].concat()).collect();
        match kind {
            JoinKind::Left | JoinKind::Full if pairs.is_empty() => want.push([&a[..], &nulls].concat()),
            JoinKind::Semi | JoinKind::Anti => {
                want.extend((pairs.is_empty() == (kind == JoinKind::Anti)).then(|| a.clone()))
            }
            JoinKind::Mark => want.push([&a[..], &[(!pairs.is_empty()).into()]].concat()),
            _ => want.extend(pairs),
        }
    }
    if matches!(kind, JoinKind::Right | JoinKind::Full) {
        let alone = right.rows.iter().filter(|b| !left.rows.iter().any(|a| matches(a, b)));
        want.extend(alone.map(|b| [&nulls[..], b].concat()));
    }
    let keys = left.columns(0..last).into_iter().zip(right.columns(0..last)).collect();
    let join = Join { kind, keys, nulls_match, condition: condition.clone(), is_subquery: false, domain: vec![] };
    let whole = chain(random, left, right, join.clone());
    assert_same_rows(whole.agreed_rows(random, left).unwrap(), want.clone());
    assert_same_rows(in_blocks(whole).agreed_rows(random, left).unwrap(), want.clone());
    for kernels in KERNELS.into_iter().filter(|_| last > 0 && !kind.keeps_right_rows()) {
        assert_same_rows(fetch::rows(random, kernels, left, right, &join), want.clone());
    }
}

#[test]
fn any_kind_on_any_keys() {
    for_seeds(2000, |random| {
        let keys = random.random_range(0..4);
        let types = [any_types(random, keys..keys + 1), vec![DataType::Int64]].concat();
        let mut left = Table::random(random, types.clone(), 80);
        let mut right = Table { types, rows: left.rows.split_off(random.random_range(0..=left.rows.len())) };
        if random.random() {
            right.rows = model::groups(&right.rows, keys).into_iter().map(|group| group[0].clone()).collect();
        }
        if random.random_bool(0.3) {
            left.rows.retain(|a| right.rows.iter().any(|b| model::compare_rows(&a[..keys], &b[..keys]).is_eq()));
        }
        check(random, &left, &right);
    });
}

#[test]
fn many_rows_with_few_keys() {
    for_seeds(400, |random| {
        let keys = random.random_range(1..3);
        let types = [any_types(random, keys..keys + 1), vec![DataType::Int64]].concat();
        let left = Table::random(random, types.clone(), 600);
        let groups = model::groups(&left.rows, keys).into_iter().skip(random.random_range(0..2)).take(20);
        check(random, &left, &Table { types, rows: groups.map(|group| group[0].clone()).collect() });
    });
}

#[test]
fn long_runs_of_keys_with_a_few_matches_each() {
    for_seeds(100, |random| {
        let right = Table::of_ints([[0, 1], [0, 4], [0, 2], [1, 3], [3, 0], [3, 0]]);
        let mut left = Table::of_ints((0..3000).map(|at| [at / 700, at % 5]));
        left.rows[2800..].iter_mut().for_each(|row| row[0] = null(&DataType::Int64));
        check(random, &left, &right);
    });
}

#[test]
fn consecutive_keys() {
    for_seeds(500, |random| {
        let first = *[0, 1, -20, 1000, i64::MIN + 1, i64::MAX - 41].choose(random).unwrap();
        let (rows, stray) = (random.random_range(1..40), random.random_range(0..2));
        let right = Table::of_ints((0..rows).map(|at| [first + at, at % 5]));
        let left = Table::of_ints((0..60).map(|at| [first + random.random_range(-stray..rows + stray), at % 5]));
        check(random, &left, &right);
    });
}

#[test]
fn many_of_the_keys_in_a_wide_range() {
    for_seeds(60, |random| {
        let first = *[0, -40_000, i64::MIN + 200, i64::MAX - 80_200].choose(random).unwrap();
        let slip = [40, 200][random.random_range(0..2)];
        let right = Table::of_ints((0..1000).map(|at| [first + at * 80 + random.random_range(0..slip), at % 5]));
        let key = |random: &mut StdRng| match random.random() {
            true => first + random.random_range(-200..80_200),
            false => i64::try_from(right.rows.choose(random).unwrap()[0].clone()).unwrap(),
        };
        let mut left = Table::of_ints((0..200).map(|at| [key(random), at % 5]));
        left.rows[7][0] = null(&DataType::Int64);
        check(random, &left, &right);
    });
}

#[test]
fn many_rows_with_keys_that_repeat_and_are_far_apart() {
    for_seeds(24, |random| {
        let (first, step) = (*[-7, i64::MIN + 1].choose(random).unwrap(), 1 << *[0, 9, 27, 55].choose(random).unwrap());
        let right = Table::of_ints((0..40).map(|at| [first + at * 3 * step, at % 5]));
        let mut left = Table::of_ints((0..9000).map(|at| [first + random.random_range(0..100) * step, at % 5]));
        left.rows.iter_mut().step_by(50).for_each(|row| row[0] = null(&DataType::Int64));
        check(random, &left, &right);
    });
}

#[test]
fn few_of_the_keys_have_a_match() {
    for_seeds(60, |random| {
        let mut right = Table::of_ints((0..20).map(|at| [at / 2 * 1_000_003_000, at % 3, at % 5]));
        let key = |random: &mut StdRng| random.random_range(0..100i64) * 1_000_003_000;
        let mut left = Table::of_ints((0..1500).map(|at| [key(random), at % 4, at % 5]));
        right.rows[3][0] = null(&DataType::Int64);
        left.rows.iter_mut().step_by(50).for_each(|row| row[0] = null(&DataType::Int64));
        check(random, &left, &right);
    });
}

#[test]
fn a_condition_sees_only_rows_with_equal_keys() {
    let (left, right) = (Table::of_ints([[1, 1], [2, 0]]), Table::of_ints([[1, 1], [3, 0]]));
    let product = binary(left.column(1), Binary::Multiply, Expr::column(3, DataType::Int64), DataType::Int64);
    let quotient = binary(left.column(0), Binary::Divide, product, DataType::Int64);
    let condition = Some(binary(quotient, Binary::Eq, left.column(0), DataType::Boolean));
    for_seeds(30, |random| {
        let keys = vec![(left.column(0), right.column(0))];
        let join = Join {
            kind: *KINDS.choose(random).unwrap(),
            keys,
            nulls_match: false,
            condition: condition.clone(),
            is_subquery: false,
            domain: vec![],
        };
        chain(random, &left, &right, join).agreed_rows(random, &left).unwrap();
    });
}

#[test]
fn a_large_cross_join_comes_in_bounded_batches() {
    for_seeds(1, |random| {
        let (left, right) = (Table::of_ints((0..9).map(|at| [at])), Table::of_ints((0..50_000).map(|at| [at])));
        let join = Join {
            kind: JoinKind::Inner,
            keys: Vec::new(),
            nulls_match: false,
            condition: None,
            is_subquery: false,
            domain: vec![],
        };
        let batches = chain(random, &left, &right, join).batches(Kernels::Fast, left.batches(random)).unwrap();
        assert!(batches.iter().all(|batch| batch.rows() <= BATCH_ROWS));
        assert_eq!(batches.iter().map(|batch| batch.rows()).sum::<usize>(), 450_000);
    });
}

/// The plain kernels never pack a table, so they are the model here.
#[test]
fn a_large_table_of_numbers_before_the_loop() {
    const ROWS: i64 = 140_000;
    for_seeds(24, |random| {
        let first = *[0, -70_000, i64::MIN + 9, i64::MAX - 2 * ROWS - 9].choose(random).unwrap();
        let (least, span) =
            *[(0, 1), (-5, 300), (i64::MIN, 1 << 45), (i64::MAX - 9, 9), (0, i64::MAX)].choose(random).unwrap();
        let (step, repeats) = (random.random_range(1..3), random.random_bool(0.2));
        let keys = (0..ROWS).rev().map(|at| first + step * if repeats && at == 7 { 8 } else { at });
        let columns: [ArrayRef; 4] = [
            Arc::new(Int64Array::from_iter_values(keys)),
            Arc::new(Int64Array::from_iter_values((0..ROWS).map(|_| least + random.random_range(0..span)))),
            Arc::new(Int32Array::from_iter(
                (0..ROWS).map(|at| (at % 5 > 0 || at > 9999).then_some(at as i32 % 99 - 9)),
            )),
            Arc::new(BooleanArray::from_iter((0..ROWS).map(|at| (at % 7 > 0).then_some(at % 3 == 0)))),
        ];
        let right = Batch::new(columns.iter().map(Column::from_arrow).collect(), ROWS as usize);
        let types = Vec::from_iter(columns.iter().map(|column| column.data_type().clone()));
        let batches = (0..14).map(|at| right.slice(at * 10_000, 10_000).compact()).collect();
        let mut left = Table::of_ints(
            (-9..20).chain((0..500).map(|_| random.random_range(0..2 * ROWS + 9))).map(|at| [first + at]),
        );
        left.rows.extend([null(&DataType::Int64), i64::MIN.into(), i64::MAX.into()].map(|key| vec![key]));
        let (kind, nulls_match) = (*KINDS[..2].choose(random).unwrap(), random.random());
        let keys = vec![(left.column(0), left.column(0))];
        let chain = Chain {
            lookups: vec![Arc::new(Part::new(schema(&types), batches))],
            types: [&left.types[..], &types].concat(),
            version: 0,
            ..Chain::new(vec![Operator::Join(
                0,
                Join { kind, keys, nulls_match, condition: None, is_subquery: false, domain: vec![] },
            )])
        };
        assert!(chain.agreed_rows(random, &left).unwrap().len() > 100);
    });
}
