//! Rule sets.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray},
    buffer::NullBuffer,
    datatypes::DataType,
};
use baton_expr::{EvalError, Expr, ExprKind, RuleCall, RuleFunction, ScopeColumn};
use datafusion_expr::Operator;

use super::{
    build::*,
    kernels::check,
    random::{COLUMNS, Random},
};
use crate::{Batch, Column, Evaluator, Iteration, Kernels, RuleCache, Selection};

fn table(ids: Vec<Option<i64>>, predicates: Vec<String>, weights: ArrayRef) -> Vec<RecordBatch> {
    let (ids, predicates) = (Arc::new(Int64Array::from(ids)), Arc::new(StringArray::from(predicates)));
    vec![RecordBatch::try_from_iter([("weight", weights), ("rule_id", ids), ("predicate", predicates)]).unwrap()]
}

/// A call whose scope has these types, and whose plan has kept the first `kept` of its columns.
fn rules(function: RuleFunction, scope: &[DataType], kept: usize, data_type: &DataType) -> Expr {
    let columns = || scope.iter().cloned().enumerate();
    let call = RuleCall {
        is_newest: false,
        function,
        state: 0,
        scope: columns().map(|(at, data_type)| ScopeColumn::new(None, format!("c{at}"), data_type)).collect(),
        arguments: columns().map(|(at, data_type)| (at < kept).then(|| Expr::column(at, data_type))).collect(),
    };
    typed(ExprKind::Rules(call), data_type)
}

/// Predicate 0 is `c0 > 0`, 1 is `c0 > 5`, and 2 is `c1 > 0`.
fn version(rows: &[(Option<i64>, &str, i64)]) -> Iteration {
    let above = |column, bound: i64| binary(Expr::column(column, DataType::Int64), Operator::Gt, lit(bound));
    let weights = Arc::new(rows.iter().map(|row| row.2).collect::<Int64Array>());
    let state = table(rows.iter().map(|row| row.0).collect(), rows.iter().map(|row| row.1.into()).collect(), weights);
    iteration(state, vec![above(0, 0), above(0, 5), above(1, 0)])
}

fn score() -> Expr {
    rules(RuleFunction::Score, &[DataType::Int64, DataType::Int64], 1, &DataType::Int64)
}

#[test]
fn true_rules_are_added_and_listed_by_id() {
    let batch = Batch::new(vec![column(Int64Array::from(vec![Some(9), Some(1), Some(0), None]))], 4);
    let hit = rules(RuleFunction::Hit, &[DataType::Int64], 1, &DataType::new_list(DataType::Int64, true));
    for kernels in [Kernels::Plain, Kernels::Fast] {
        let run = |call: &Expr, at: &Iteration| evaluate(call, &batch, at, kernels).map(|value| show(&value).join(" "));
        let at = version(&[(Some(8), "0", 100), (Some(-3), "1", 200)]);
        assert_eq!(run(&score(), &at).unwrap(), "300 100 0 0");
        assert_eq!(run(&hit, &at).unwrap(), "[-3, 8] [8] [] []");
        assert_eq!(run(&score(), &version(&[])).unwrap(), "0 0 0 0");
        assert!(run(&score(), &version(&[(Some(1), "0", i64::MAX), (Some(2), "1", 1)])).is_err());
    }
}

#[test]
fn unread_hits_are_joined_end_to_end() {
    let hit = rules(RuleFunction::Hit, &[DataType::Int64], 1, &DataType::new_list(DataType::Int64, true));
    let with_id = |id| version(&[(Some(8), "0", 1), (Some(id), "1", 1)]);
    let hit = Evaluator::with_kernels(&[hit], Kernels::Fast);
    let hits = |values: &[i64], id| {
        hit.evaluate(&Batch::new(vec![ints(values)], values.len()), &with_id(id)).unwrap().remove(0)
    };
    let joined = |parts: &[Column]| show(&Column::concat(parts)).join(" ");
    assert_eq!(joined(&[hits(&[9, 0, 1], 3), hits(&[1, 7], 3)]), "[3, 8] [] [8] [8] [3, 8]");
    assert_eq!(joined(&[hits(&[9], 3), hits(&[9], 4)]), "[3, 8] [4, 8]");
}

#[test]
fn a_bad_rule_set_fails_without_a_row() {
    let bind = |rows| Evaluator::new(&[score()]).bind(&version(rows)).unwrap_err();
    let invalid = |cause: &str| EvalError::Invalid(format!("rule set `rules`: {cause}"));
    assert_eq!(bind(&[(Some(4), "0", 1), (Some(4), "1", 1)]), invalid("two rules have the rule_id 4"));
    assert_eq!(bind(&[(None, "0", 1)]), invalid("a rule's rule_id is NULL"));
    assert_eq!(bind(&[(Some(4), "nonsense", 1)]), invalid("rule 4: cannot read nonsense"));
    assert_eq!(bind(&[(Some(4), "2", 1)]), EvalError::PrunedColumn("c1".into()));
}

#[test]
fn random_rule_sets_agree_on_both_paths() {
    for seed in super::seeds(150) {
        let mut random = Random::new(seed);
        let (batch, count) = (random.batch(), random.pick(&[1, 3, 40]));
        let depth = if count > 3 { 1 } else { 3 };
        let predicates: Vec<_> = (0..count).map(|_| random.expression(&DataType::Boolean, depth)).collect();
        let scale = random.pick(&[1, 300, 1 << 20, 1 << 55]);
        let weights: Vec<i64> = (0..count).map(|_| (random.below(200) as i64 - 60) * scale).collect();
        let weights: ArrayRef = match random.below(3) {
            0 => Arc::new(weights.iter().map(|&weight| weight as f64 / 7.0).collect::<Float64Array>()),
            _ => Arc::new(Int64Array::from(weights)),
        };
        let score = rules(RuleFunction::Score, &COLUMNS, COLUMNS.len(), weights.data_type());
        let hit = rules(RuleFunction::Hit, &COLUMNS, COLUMNS.len(), &DataType::new_list(DataType::Int64, true));
        let ids = (0..count).map(|at| Some(at * 37 % 101)).collect();
        let state = table(ids, (0..count).map(|at| at.to_string()).collect(), weights);
        // From the second version on, columns of text remember their answers.
        for call in [&score, &hit, &score] {
            check(call, &batch, &iteration(state.clone(), predicates.clone()), seed);
        }
    }
}

#[test]
fn rules_that_stand_still_agree_on_both_paths() {
    for seed in super::seeds(60) {
        let mut random = Random::new(seed);
        let predicates = (0..6).map(|_| random.expression(&DataType::Boolean, 1)).collect();
        let cache = RuleCache::new(Arc::new(Numbered(predicates)), vec!["rules".into()]);
        let cache = Arc::new(cache.with_room(random.pick(&[1 << 10, 1 << 20])));
        let prepared = [random.batch(), random.batch()];
        let score = rules(RuleFunction::Score, &COLUMNS, COLUMNS.len(), &DataType::Int64);
        let mut texts = vec!["0".to_string(), "1".into(), "2".into()];
        for version in 1..16 {
            if random.below(3) == 0 {
                texts[random.below(3)] = random.below(6).to_string();
            }
            let weights = Arc::new(Int64Array::from(vec![version, 100, 1000]));
            let state = table(vec![Some(1), Some(2), Some(3)], texts.clone(), weights);
            let at = Iteration::new(version as u64, false, state, cache.clone());
            for batch in &prepared {
                // One column comes from the state, and is new in each version.
                let (mut columns, varying) = (batch.columns().to_vec(), random.below(COLUMNS.len()));
                columns[varying] = random.column(&COLUMNS[varying], batch.rows()).0;
                let batch = Batch::new(columns, batch.rows());
                let run = |kernels| evaluate(&score, &batch, &at, kernels).map(|value| show(&value)).ok();
                assert_eq!(run(Kernels::Fast), run(Kernels::Plain), "seed {seed}, version {version}");
            }
        }
    }
}

#[test]
fn a_remembered_condition_still_heeds_its_guard() {
    let (text, number) = (|| Expr::column(0, DataType::Utf8), Expr::column(1, DataType::Int64));
    let is_large = binary(cast(text(), &DataType::Int64), Operator::Gt, lit(5i64));
    let guarded = binary(binary(number, Operator::Gt, lit(0i64)), Operator::And, is_large);
    let predicates =
        vec![guarded, binary(text(), Operator::LikeMatch, lit("%x")), binary(text(), Operator::LikeMatch, lit("7%"))];
    let batch = Batch::new(vec![texts(&["7", "x", "3"]), ints(&[1, 0, 1])], 3);
    let score = rules(RuleFunction::Score, &[DataType::Utf8, DataType::Int64], 2, &DataType::Int64);
    for (predicate, wanted) in [(0, "1 0 0"), (0, "1 0 0"), (1, "0 1 0"), (2, "1 0 0"), (1, "0 1 0")] {
        let state = table(vec![Some(1)], vec![predicate.to_string()], Arc::new(Int64Array::from(vec![1])));
        let found = evaluate(&score, &batch, &iteration(state, predicates.clone()), Kernels::Fast).unwrap();
        assert_eq!(show(&found).join(" "), wanted);
    }
}

#[test]
fn rows_that_were_just_scored_have_the_same_hits_as_any_others() {
    let list = DataType::new_list(DataType::Int64, true);
    for seed in super::seeds(150) {
        let mut random = Random::new(seed);
        let (batch, other) = (random.batch(), random.batch());
        let mut version = || {
            let predicates = (0..3).map(|_| random.expression(&DataType::Boolean, 1)).collect();
            let texts = (0..3).map(|at| at.to_string()).collect();
            iteration(
                table(vec![Some(1), Some(2), Some(3)], texts, Arc::new(Int64Array::from(vec![1, 2, 4]))),
                predicates,
            )
        };
        let (at, other_rules) = (version(), version());
        let score = rules(RuleFunction::Score, &COLUMNS, COLUMNS.len(), &DataType::Int64);
        let hit = rules(RuleFunction::Hit, &COLUMNS, COLUMNS.len(), &list);
        let every = |batch: &Batch, first: usize, gap: usize| {
            batch.filter(&(0..batch.rows()).map(|row| row % gap == first).collect())
        };
        let half = batch.slice(0, batch.rows() / 2 * 2);
        let (even, odd) = (every(&half, 0, 2), every(&half, 1, 2));
        let mixed = (0..COLUMNS.len()).map(|column| random.pick(&[&even, &odd]).column(column).clone()).collect();
        let padding = NullBuffer::from_iter((0..half.rows()).map(|row| row % 3 > 0));
        let padded = half.take(&Selection::with_nulls((0..half.rows() as u32).rev().collect(), Some(padding)));
        let reversed = half.take(&Selection::new((0..half.rows() as u32).rev().collect()));
        let later = [every(&even, 0, 3), Batch::new(mixed, even.rows()), padded, reversed, even, other, half.clone()];
        for (rows, rules) in
            later.iter().filter(|rows| rows.rows() > 0).flat_map(|rows| [(rows, &at), (rows, &other_rules)])
        {
            _ = (half.rows() > 0).then(|| evaluate(&score, &half, &at, Kernels::Fast));
            let run = |kernels| evaluate(&hit, rows, rules, kernels).map(|value| show(&value)).ok();
            assert_eq!(run(Kernels::Fast), run(Kernels::Plain), "seed {seed}");
        }
    }
}
