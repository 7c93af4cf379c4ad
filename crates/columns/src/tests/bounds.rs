//! Interval arithmetic against the ordinary evaluator: whatever a row is in some state of a box, its bounds hold that.

use std::cmp::Ordering;

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use baton_expr::Expr;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{
    build::{binary, evaluate, iteration, lit},
    random::{COLUMNS, Random},
};
use crate::{Batch, Bounds, BoundsContext, BoundsEvaluator, Column, Iteration, Kernels, Mask};

const ROWS: usize = 24;

fn column_of(values: impl IntoIterator<Item = ScalarValue>) -> Column {
    Column::from_arrow(&ScalarValue::iter_to_array(values).unwrap())
}

fn float(value: &ScalarValue) -> Option<f64> {
    if let ScalarValue::Float64(float) = value { *float } else { None }
}

/// The two zeros are equal, and NaN is equal to nothing.
fn order(a: &ScalarValue, b: &ScalarValue) -> Option<Ordering> {
    float(a).zip(float(b)).map_or_else(|| a.partial_cmp(b), |(a, b)| a.partial_cmp(&b))
}

/// A few values for each row of a column, and bounds that hold them all.
fn varying(random: &mut Random, data_type: &DataType) -> (Vec<Column>, Bounds) {
    let first = random.column(data_type, ROWS).0;
    if !Bounds::is_ordered(data_type) || random.below(3) == 0 {
        return (vec![first.clone()], Bounds::exact(first));
    }
    // Most intervals are narrow, as those of a state are, so that most comparisons have an answer.
    let (is_wild, is_uniform) = (random.below(4) == 0, random.below(3) == 0);
    let mut other = || match is_wild {
        true => random.column(data_type, ROWS).0,
        false => column_of((0..ROWS).map(|row| {
            let (value, step) = (first.scalar(row).unwrap(), random.value(data_type, 0));
            let moved = if data_type.is_numeric() { value.add_checked(&step).ok() } else { Some(step) };
            moved.filter(|_| !value.is_null() && row % 4 > 0).unwrap_or(value)
        })),
    };
    let choices = vec![other(), other(), first.clone()];
    let (mut low, mut high, mut unknown) = (Vec::new(), Vec::new(), Vec::new());
    for row in 0..ROWS {
        let mut values = Vec::from_iter(choices.iter().map(|choice| choice.scalar(row).unwrap()));
        let is_odd = |value: &ScalarValue| value.is_null() != values[0].is_null() || order(value, value).is_none();
        unknown.push(values.iter().any(is_odd));
        if !unknown[row] {
            values.sort_by(|a, b| order(a, b).unwrap());
        }
        low.push(values[0].clone());
        high.push(values[if unknown[row] { 0 } else { 2 }].clone());
    }
    if is_uniform {
        let first_row = |column: &Column| column.repeat(1, ROWS);
        let bounds =
            Bounds::between(first_row(&column_of(low)), first_row(&column_of(high)), Mask::uniform(unknown[1]));
        return (choices.iter().map(first_row).collect(), bounds);
    }
    (choices, Bounds::between(column_of(low), column_of(high), Mask::new(BooleanBuffer::from(unknown))))
}

/// Gives how many of the rows had bounds that were neither exact nor unknown.
fn check(expression: &Expr, columns: &[Bounds], states: &[Batch], at: &Iteration, seed: u64) -> usize {
    let context = BoundsContext { iteration: at, versions: &(0..=i64::MAX), rules: &[] };
    let (values, fails) = BoundsEvaluator::new(std::slice::from_ref(expression)).evaluate(columns, ROWS, context);
    let bounds = &values[0];
    let (fails, varies, unknown) = (fails.bits(ROWS), bounds.varying_rows().bits(ROWS), bounds.unknown.bits(ROWS));
    let safe = !&fails;
    for state in states.iter().filter(|_| safe.has_true()) {
        let truth = evaluate(expression, &state.filter(&safe), at, Kernels::Plain);
        let truth = truth.unwrap_or_else(|error| panic!("seed {seed}: {error} was ruled out for {expression:?}"));
        for (place, row) in safe.set_indices().enumerate().filter(|(_, row)| !unknown.value(*row)) {
            let [value, low, high] =
                [truth.scalar(place), bounds.low.scalar(row), bounds.high.scalar(row)].map(Result::unwrap);
            let is_unbounded = [&low, &high].iter().any(|end| float(end).is_some_and(|end| !end.is_finite()));
            let is_within = || {
                order(&low, &value).is_some_and(Ordering::is_le) && order(&value, &high).is_some_and(Ordering::is_le)
            };
            let holds = match varies.value(row) {
                false => format!("{value:?}") == format!("{low:?}"),
                true => value.is_null() == low.is_null() && (value.is_null() || is_unbounded || is_within()),
            };
            assert!(holds, "seed {seed}, row {row}: {value:?} is not from {low:?} to {high:?} in {expression:?}");
        }
    }
    (&(&safe & &varies) & &!&unknown).count_set_bits()
}

#[test]
fn bounds_hold_every_value_and_every_failure() {
    let at = iteration(vec![], vec![]);
    let (mut bounded, mut all) = (0, 0);
    for seed in super::seeds(1500) {
        let mut random = Random::new(seed);
        let (choices, columns): (Vec<_>, Vec<_>) =
            COLUMNS.iter().map(|data_type| varying(&mut random, data_type)).unzip();
        let state = |_| Batch::new(choices.iter().map(|choices| random.pick(choices)).collect(), ROWS);
        let states = Vec::from_iter((0..6).map(state));
        for depth in [1, 1, 1, 2, 2, 2, 3, 3, 4] {
            let data_type = random.pick(&[&COLUMNS[..], &[DataType::Float64, DataType::Boolean]].concat());
            bounded += check(&random.expression(&data_type, depth), &columns, &states, &at, seed);
            all += ROWS;
        }
    }
    assert!(bounded > all / 10, "only {bounded} rows of {all} had an interval, so little was tested");
}

/// `0 * inf` and `inf - inf` are NaN, which compares as the greatest number. So ends that are not finite need not be in
/// order, and a value between two states need not be between theirs.
#[test]
fn an_end_that_is_not_finite_decides_no_comparison() {
    let at = iteration(vec![], vec![]);
    let features = [f64::INFINITY, f64::NEG_INFINITY, f64::NAN, f64::MAX, f64::MIN, 1.0];
    let feature = |step: usize| column_of((0..ROWS).map(|row| features[row / step % features.len()].into()));
    let [weight, x, y] = [0, 1, 2].map(|position| Expr::column(position, DataType::Float64));
    let product = binary(weight, Operator::Multiply, x);
    for weights in [[-2.0, -1.0, 0.0], [-2.0, 0.0, 2.0], [0.0, 1.0, 2.0], [0.5, 1.0, 2.0]] {
        let weights = weights.map(|weight: f64| Column::constant(weight.into(), ROWS));
        let between = Bounds::between(weights[0].clone(), weights[2].clone(), Mask::None);
        let columns = [between, Bounds::exact(feature(1)), Bounds::exact(feature(features.len()))];
        let states = weights.map(|weight| Batch::new(vec![weight, feature(1), feature(features.len())], ROWS));
        for score in [product.clone(), binary(product.clone(), Operator::Minus, y.clone())] {
            for bar in [0.0, f64::INFINITY, f64::NEG_INFINITY] {
                for operator in [Operator::Gt, Operator::GtEq, Operator::Lt, Operator::LtEq, Operator::Eq] {
                    check(&binary(score.clone(), operator, lit(bar)), &columns, &states, &at, 0);
                }
            }
        }
    }
}
