//! Arithmetic and functions of `Float64`. Most give a formula, which is computed once it is read.

use std::sync::Arc;

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_expr::RangeBuckets;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::both_valid;
use crate::{
    Column, Ints,
    column::{Step, constant_int},
    simd::{self, Op, Side},
};

pub(super) fn binary(operator: Operator, left: &Column, right: &Column) -> Option<Column> {
    match operator {
        Operator::Plus => zip(Op::Add, left, right),
        Operator::Minus => zip(Op::Subtract, left, right),
        Operator::Multiply => zip(Op::Multiply, left, right),
        Operator::Divide => zip(Op::Divide, left, right),
        _ => None,
    }
}

pub(super) fn negate(column: &Column) -> Option<Column> {
    apply(Op::Negate, column)
}

pub(super) fn from_ints(column: &Column) -> Option<Column> {
    let constant = |value: f64| Column::constant(value.into(), column.rows());
    if let Some((once, cycle)) = column.as_cycle() {
        return Some(from_ints(once)?.take(cycle));
    }
    match column.bools() {
        Some(bools) => blend(bools, &constant(1.0), &constant(0.0), column.nulls().cloned()),
        None => {
            let ints = column.ints().filter(|_| column.data_type().is_integer())?;
            Some(Column::formula(Step::Cast(ints.clone()), &[], column.nulls().cloned()))
        }
    }
}

/// `chosen` in the rows whose bit is set, and `other` in the rest.
pub(super) fn blend(
    mask: &BooleanBuffer,
    chosen: &Column,
    other: &Column,
    nulls: Option<NullBuffer>,
) -> Option<Column> {
    Some(Column::formula(Step::Blend(simd::Words::new(mask)), &[floats(chosen)?, floats(other)?], nulls))
}

pub(super) fn range_bucket(column: &Column, buckets: RangeBuckets) -> Option<Column> {
    let range_buckets = Ints::new(simd::map(column.floats()?, move |value| buckets.of(value)));
    Some(Column::from_ints(DataType::Int32, range_buckets.narrowed(), column.nulls().cloned()))
}

pub(super) fn function(name: &str, arguments: &[Column]) -> Option<Column> {
    match (name, arguments) {
        ("abs", [x]) => apply(Op::Abs, x),
        ("floor", [x]) => map(x, f64::floor),
        ("trunc", [x]) => map(x, f64::trunc),
        ("ceil", [x]) => map(x, f64::ceil),
        ("round", [x]) => map(x, f64::round),
        ("round", [x, digits]) => {
            let digits = constant_int(digits.as_constant()?).filter(|digits| (0..=15).contains(digits))?;
            let factor = 10u64.pow(digits as u32) as f64;
            map(x, move |x| if (x * factor).is_infinite() { x } else { (x * factor).round() / factor })
        }
        ("signum", [x]) => apply(Op::Sign, x),
        ("nanvl", [x, y]) if y.nulls().is_none() => {
            blend(&simd::bits(x.floats()?, f64::is_nan), y, x, x.nulls().cloned())
        }
        ("sqrt", [x]) if !simd::bits(x.floats()?, |x| x < 0.0).has_true() => apply(Op::Root, x),
        ("exp", [x]) => apply(Op::Exp, x),
        ("ln", [x]) => apply(Op::Ln, x),
        ("log2" | "log" | "log10" | "tanh", [x]) => {
            let kernel = simd::slice_kernel(name)?;
            let step = Step::Call(Arc::new(move |values| kernel(values, &[])));
            Some(Column::formula(step, &[floats(x)?], x.nulls().cloned()))
        }
        ("log", [base, x]) if let Some(&ScalarValue::Float64(Some(base))) = base.as_constant() => {
            let unit = Column::constant(simd::log10(base).into(), x.rows());
            zip(Op::Divide, &function("log10", std::slice::from_ref(x))?, &unit)
        }
        ("power", [x, y]) if y.as_constant() == Some(&ScalarValue::from(2.0)) => apply(Op::Square, x),
        ("power", [x, y]) => power(x, y),
        _ => None,
    }
}

fn power(bases: &Column, exponents: &Column) -> Option<Column> {
    let (x, y) = (bases.floats()?, exponents.floats()?);
    let poles = simd::zip_bits(Side::Slots(x), Side::Slots(y), x.len(), |x, y| (x == 0.0) & (y < 0.0));
    let mut powers = (!poles.has_true()).then(|| x.to_vec())?;
    simd::slice_kernel("power")?(&mut powers, y);
    Some(Column::from_floats(powers, both_valid(bases, exponents)))
}

pub(super) fn extreme(is_least: bool, left: &Column, right: &Column) -> Option<Column> {
    zip(if is_least { Op::Least } else { Op::Greatest }, left, right)
}

fn floats(column: &Column) -> Option<&Column> {
    (column.data_type() == &DataType::Float64).then_some(column)
}

fn apply(op: Op, column: &Column) -> Option<Column> {
    Some(Column::formula(Step::Apply(op), &[floats(column)?], column.nulls().cloned()))
}

fn zip(op: Op, left: &Column, right: &Column) -> Option<Column> {
    Some(Column::formula(Step::Apply(op), &[floats(left)?, floats(right)?], both_valid(left, right)))
}

/// For a function that has no instruction.
#[inline(always)]
fn map(column: &Column, f: impl Fn(f64) -> f64 + Copy + Send + Sync + 'static) -> Option<Column> {
    let kernel = move |values: &mut [f64]| {
        simd::vectorised(
            #[inline(always)]
            move |_| {
                // A copy of its own tells the compiler that writing a value cannot change what `f` has captured.
                let f = f;
                for value in values {
                    *value = f(*value);
                }
            },
        )
    };
    Some(Column::formula(Step::Call(Arc::new(kernel)), &[floats(column)?], column.nulls().cloned()))
}
