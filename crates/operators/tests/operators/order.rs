use arrow::datatypes::DataType;
use baton_columns::Batch;
use baton_plan::{Expr, ExprKind, Operator, Top};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator as Binary;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    harness::{Chain, KERNELS},
    model::{self, assert_same_order, assert_same_rows},
    table::{Row, Table, any_types, for_seeds, rows_of},
};

/// A few are large enough to be pruned on the way.
fn any_table(random: &mut StdRng) -> Table {
    let (types, most_rows) = (any_types(random, 4..5), if random.random_bool(0.05) { 30_000 } else { 300 });
    let has_lists = types.iter().any(|data_type| data_type.is_nested());
    Table::random(random, types, if has_lists { 300 } else { most_rows })
}

#[test]
fn top_gives_a_stretch_of_the_order() {
    for_seeds(1000, |random| {
        let table = any_table(random);
        let (skip, limit) =
            (random.random_range(0..3) * 5, *[None, Some(0), Some(1), Some(40)].choose(random).unwrap());
        let order_by = table.any_order(random, 0..4);
        let mut want = table.rows.clone();
        want.sort_by(|a, b| model::compare_by(&order_by, a, b));
        let want: Vec<Row> = want.into_iter().skip(skip).take(limit.unwrap_or(usize::MAX)).collect();
        let got =
            Chain::new(vec![Operator::Top(Top { order_by, written_keys: 0, skip, limit })]).agreed_rows(random, &table);
        assert_same_order(&got.unwrap(), &want);
    });
}

#[test]
fn a_partial_top_k_keeps_the_first_rows_and_their_ties() {
    for_seeds(1000, |random| {
        let table = any_table(random);
        let (keys, limit) = (random.random_range(0..3), *[1, 3, 20].choose(random).unwrap());
        let ordered = random.random_range(keys..5);
        let order_by = table.any_order(random, keys..ordered);
        let first_rows = |rows: &[Row]| {
            let first = |mut group: Vec<Row>| {
                group.sort_by(|a, b| model::compare_by(&order_by, a, b));
                let last = group[limit.min(group.len()) - 1].clone();
                group.retain(|row| model::compare_by(&order_by, row, &last).is_le());
                group
            };
            model::groups(rows, keys).into_iter().flat_map(first).collect::<Vec<_>>()
        };
        let chain = Chain::new(vec![Operator::PartialTopK {
            keys: table.columns(0..keys),
            order_by: order_by.clone(),
            limit: baton_plan::Limit::Rows(limit),
            share: None,
        }]);
        for kernels in KERNELS {
            assert_same_rows(first_rows(&chain.rows(kernels, table.batches(random)).unwrap()), first_rows(&table.rows));
        }
    });
}

/// So many rows get their thresholds by counting, and are dropped before any sort, unless too many of them tie.
#[test]
fn a_partial_top_k_of_many_rows_keeps_the_first_of_each_group() {
    for_seeds(16, |random| {
        let (spread, scale) = (*[3, 500, 100_000].choose(random).unwrap(), *[1, -1, 1 << 33].choose(random).unwrap());
        let (drift, limit) = (random.random_range(-1..=1), *[2, 40].choose(random).unwrap());
        let row = |row: i64| [row % 13, scale * (row * 7919 % spread + drift * row / 500), row];
        let mut table = Table::of_ints((0..40_000).map(row));
        if random.random_bool(0.3) {
            table.rows.iter_mut().step_by(997).for_each(|row| row[1] = ScalarValue::Int64(None));
        }
        let order_by = table.any_order(random, 1..3);
        let first_rows = |rows: &[Row]| {
            let first = |mut group: Vec<Row>| {
                group.sort_by(|a, b| model::compare_by(&order_by, a, b));
                group.into_iter().take(limit)
            };
            model::groups(rows, 1).into_iter().flat_map(first).collect::<Vec<_>>()
        };
        let (keys, limit) = (table.columns(0..1), baton_plan::Limit::Rows(limit));
        let chain = Chain::new(vec![Operator::PartialTopK { keys, order_by: order_by.clone(), limit, share: None }]);
        for kernels in KERNELS {
            assert_same_rows(first_rows(&chain.rows(kernels, table.batches(random)).unwrap()), first_rows(&table.rows));
        }
    });
}

/// The filter stands for a reserve, so the second version knows of a miss.
#[test]
fn a_lane_sends_its_share_and_marks_where_it_ends_until_a_reserve_has_had_rows() {
    const SHARE: usize = 3;
    const LIMIT: usize = 20;
    for_seeds(12, |random| {
        let (spread, gap) = (*[2, 500, 100_000].choose(random).unwrap(), random.random_range(1..12));
        // Groups 13 and 14 have fewer rows than a share, and just so many.
        let group = |row: i64| if row >= 69_995 { 13 + row % 2 } else { row % 13 };
        let is_kept = |row: i64| row % gap == 0 || row >= 69_995;
        let table = Table::of_ints((0..70_000).map(|row| [group(row), row * 7919 % spread, i64::from(is_kept(row))]));
        let order_by = table.any_order(random, 1..2);
        let kept = Vec::from_iter(table.rows.iter().filter(|row| row[2] == 1i64.into()).cloned());
        let first_rows = |rows: &[Row], limit: usize| {
            let first = |mut group: Vec<Row>| {
                group.sort_by(|a, b| model::compare_by(&order_by, a, b));
                let last = group[limit.min(group.len()) - 1].clone();
                group.retain(|row| model::compare_by(&order_by, row, &last).is_le());
                group
            };
            model::groups(rows, 1).into_iter().map(first).collect::<Vec<_>>()
        };
        let kind =
            ExprKind::Binary(Binary::Eq, table.columns(2..3).remove(0).into(), Expr::literal(1i64.into()).into());
        let reserve = Operator::Filter(Expr { kind, data_type: DataType::Boolean }.with_share(0.0));
        let (keys, limit) = (table.columns(0..1), baton_plan::Limit::Rows(LIMIT));
        let top_k = Operator::PartialTopK { keys, order_by: order_by.clone(), limit, share: Some(SHARE) };
        let versions = Chain::new(vec![reserve, top_k]).versions(2, &Batch::concat(&table.batches(random)));
        let rows = |version: usize| versions[version].as_ref().unwrap().iter().flat_map(|it| rows_of(&it.batch));
        let unmarked = |version| Vec::from_iter(rows(version).map(|row| row[..3].to_vec()));
        let marked =
            |version| Vec::from_iter(rows(version).filter(|row| !row[3].is_null()).map(|row| row[..3].to_vec()));

        let shares = first_rows(&kept, SHARE);
        assert_same_rows(unmarked(0), shares.concat());
        let ends = shares.iter().filter_map(|group| group.get(SHARE - 1).cloned());
        assert_same_rows(marked(0), ends.collect());
        assert_same_rows(first_rows(&unmarked(1), LIMIT).concat(), first_rows(&kept, LIMIT).concat());
        assert!(marked(1).is_empty());
    });
}

#[test]
fn many_rows_that_tie_with_the_bar_are_told_apart_by_the_next_column() {
    let firsts = [i64::MIN, 0, 1, i64::MAX];
    let mut table = Table::of_ints((0..40_000).map(|row: i64| [firsts[row as usize % 4], row * 7919 % 5000, row]));
    for (at, row) in table.rows.iter_mut().enumerate().filter(|(at, _)| at % 1999 < 2) {
        row[at % 1999] = ScalarValue::Int64(None);
    }
    for_seeds(12, |random| {
        let order_by = table.any_order(random, 0..3);
        let mut want = table.rows.clone();
        want.sort_by(|a, b| model::compare_by(&order_by, a, b));
        let top = Top { order_by, written_keys: 0, skip: 0, limit: Some(30) };
        assert_same_order(&Chain::new(vec![Operator::Top(top)]).agreed_rows(random, &table).unwrap(), &want[..30]);
    });
}
