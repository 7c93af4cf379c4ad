//! What the functions mean, on both paths.

use arrow::{
    array::{BooleanArray, Decimal128Array, Int32Array, Int64Array, ListArray},
    buffer::BooleanBuffer,
    datatypes::{
        DataType::{self, *},
        Int64Type,
    },
};
use baton_expr::{Expr, ExprKind};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::*;

use super::build::*;
use crate::{Batch, Column, Kernels};

/// `wanted` is the rows, joined by commas, or "!" and a part of the error.
#[track_caller]
fn check(input: &Column, expression: impl Fn(Expr) -> Expr, wanted: &str) {
    let expression = expression(Expr::column(0, input.data_type().clone()));
    let batch = Batch::new(vec![input.clone()], input.rows());
    for kernels in [Kernels::Plain, Kernels::Fast] {
        match (evaluate(&expression, &batch, &iteration(vec![], vec![]), kernels), wanted.strip_prefix('!')) {
            (Err(error), Some(part)) => assert!(error.to_string().to_lowercase().contains(part), "{error}"),
            (found, _) => assert_eq!(found.map(|value| show(&value).join(",")), Ok(wanted.into())),
        }
    }
}

#[test]
fn overflow_is_an_error() {
    let extremes = ints(&[i64::MAX, i64::MIN]);
    check(&extremes, |x| binary(x, Plus, lit(1i64)), "!overflow");
    check(&extremes, |x| binary(x, Minus, lit(1i64)), "!overflow");
    check(&extremes, |x| binary(x, Multiply, lit(2i64)), "!overflow");
    check(&extremes, |x| binary(x, Divide, lit(-1i64)), "!overflow");
    check(&extremes, |x| typed(ExprKind::Negate(x.into()), &Int64), "!overflow");
    check(&extremes, |x| call("abs", vec![x], &Int64), "!overflow");
    check(&column(Int32Array::from(vec![50_000])), |x| binary(x.clone(), Multiply, x), "!overflow");
    let decimals = column(Decimal128Array::from(vec![6 * 10i128.pow(37)]).with_precision_and_scale(38, 0).unwrap());
    check(&decimals, |x| binary(x.clone(), Plus, x), "!too large");
}

#[test]
fn narrow_storage_does_not_overflow() {
    check(&ints(&[100, -128]).compact(), |x| binary(x.clone(), Multiply, x), "10000,16384");
}

#[test]
fn integer_division_truncates_and_refuses_zero() {
    check(&ints(&[7, -7]), |x| binary(x, Divide, lit(2i64)), "3,-3");
    check(&ints(&[7, -7]), |x| binary(x, Modulo, lit(2i64)), "1,-1");
    check(&ints(&[1, 0]), |x| binary(lit(1i64), Divide, x), "!zero");
    check(&ints(&[1, 0]), |x| binary(lit(1i64), Modulo, x), "!zero");
}

#[test]
fn casts_round_or_fail() {
    check(&floats(&[2.9, -2.9, 2.5, 3.5, -0.5]), |x| cast(x, &Int64), "3,-3,2,4,0");
    check(&floats(&[f64::NAN]), |x| cast(x, &Int64), "!cast");
    check(&ints(&[1 << 40]), |x| cast(x, &Int32), "!cast");
    check(&texts(&["1", "x"]), |x| cast(x, &Int64), "!cast");
    check(&texts(&["1", "x"]), |x| typed(ExprKind::TryCast(x.into()), &Int64), "1,NULL");
}

#[test]
fn a_guard_keeps_rows_from_failing() {
    let input = ints(&[5, 0, 20]);
    let quotient = |x: &Expr| binary(lit(10i64), Divide, x.clone());
    let is_large = |x: &Expr| binary(quotient(x), Gt, lit(1i64));
    let zero = |x: &Expr, operator| binary(x.clone(), operator, lit(0i64));
    check(&input, |x| binary(zero(&x, NotEq), And, is_large(&x)), "true,false,false");
    check(&input, |x| binary(zero(&x, Eq), Or, is_large(&x)), "true,true,false");
    check(&input, |x| case(vec![(zero(&x, Eq), lit(-1i64))], quotient(&x)), "2,-1,0");
    check(&input, |x| binary(is_large(&x), And, zero(&x, NotEq)), "!zero");
    check(&input, |x| binary(Expr::literal(ScalarValue::Boolean(None)), And, is_large(&x)), "!zero");
}

#[test]
fn what_no_row_has_cannot_fail() {
    let hidden_zero = column(Int64Array::new(vec![5, 0].into(), Some(vec![true, false].into())));
    check(&hidden_zero, |x| binary(lit(10i64), Divide, x), "2,NULL");
    check(&ints(&[]), |_| binary(lit(1i64), Divide, lit(0i64)), "");
    let coded = Batch::new(vec![texts(&["1", "x", "1", "1"]).compact()], 4);
    let kept = coded.filter(&BooleanBuffer::from(vec![true, false, true, true]));
    check(kept.column(0), |x| cast(x, &Int64), "1,1,1");
    let lists = column(ListArray::from_iter_primitive::<Int64Type, _, _>([Some([Some(1)]), Some([Some(1 << 40)])]));
    check(&lists.slice(0, 1), |x| cast(x, &DataType::new_list(Int32, true)), "[1]");
}

#[test]
fn floats_compare_as_in_sql() {
    let input = floats(&[-0.0, 0.0, f64::NAN, -f64::NAN, f64::INFINITY]);
    check(&input, |x| binary(x, Eq, lit(0.0)), "true,true,false,false,false");
    check(&input, |x| binary(x, Eq, lit(f64::NAN)), "false,false,true,true,false");
    check(&input, |x| binary(x, Gt, lit(f64::INFINITY)), "false,false,true,true,false");
    check(&input, |x| call("nullif", vec![x, lit(0.0)], &Float64), "NULL,NULL,NaN,NaN,inf");
    let array = input.to_arrow().unwrap().to_data();
    assert_eq!(array.buffer::<u64>(0)[2], array.buffer::<u64>(0)[3]);
}

#[test]
fn logic_has_three_values() {
    let input = column(BooleanArray::from(vec![Some(true), Some(false), None]));
    let unknown = || Expr::literal(ScalarValue::Boolean(None));
    check(&input, |x| binary(x, And, unknown()), "NULL,false,NULL");
    check(&input, |x| binary(unknown(), Or, x), "true,NULL,NULL");
    let list = vec![1i64.into(), ScalarValue::Int64(None)];
    check(&ints(&[1, 2]), |x| typed(ExprKind::InList(x.into(), list.clone()), &Boolean), "true,NULL");
}

#[test]
fn a_function_that_panics_gives_an_error() {
    let panicking = datafusion_expr::create_udf(
        "panicking",
        vec![Int64],
        Int64,
        datafusion_expr::Volatility::Immutable,
        std::sync::Arc::new(|_| panic!("out of range")),
    );
    check(&ints(&[1, 2]), |x| typed(ExprKind::Function(panicking.clone().into(), vec![x]), &Int64), "!out of range");
}
