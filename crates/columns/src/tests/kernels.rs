//! The fast kernels against the plain path, on random expressions.

use std::sync::Arc;

use arrow::{
    buffer::BooleanBuffer,
    datatypes::{DataType, Field, FieldRef},
};
use baton_expr::{Expr, ExprKind};
use datafusion_expr::{Operator, ReturnFieldArgs, ScalarUDF, Volatility, type_coercion::functions::fields_with_udf};

use super::{
    build::{binary, call, case, cast, evaluate, ints, iteration, lit, show, typed},
    random::{COLUMNS, Random},
};
use crate::{
    Batch, Column, Kernels,
    simd::{self, at_each_level},
};

/// Each row's result is what the plain path gives for that row alone, and a batch fails only if one of its rows does.
pub fn check(expression: &Expr, batch: &Batch, at: &crate::Iteration, seed: u64) {
    let run = |batch: &Batch, kernels| evaluate(expression, batch, at, kernels).map(|value| show(&value)).ok();
    let whole = run(batch, Kernels::Plain);
    at_each_level(|| assert_eq!(run(batch, Kernels::Fast), whole, "seed {seed}: {expression:?}"));
    if batch.rows() > 200 {
        return;
    }
    let alone: Vec<_> = (0..batch.rows()).map(|row| run(&batch.slice(row, 1), Kernels::Plain)).collect();
    assert_eq!(whole.is_some(), !alone.contains(&None), "seed {seed}: {expression:?}");
    let good_rows = batch.filter(&BooleanBuffer::from_iter(alone.iter().map(Option::is_some)));
    let wanted = Some(alone.into_iter().flatten().flatten().collect());
    for kernels in [Kernels::Plain, Kernels::Fast] {
        assert_eq!(run(&good_rows, kernels), wanted, "seed {seed}, {kernels:?}: {expression:?}");
    }
}

#[test]
fn results_and_failures_depend_on_the_row_alone() {
    let at = iteration(vec![], vec![]);
    for seed in super::seeds(1000) {
        let mut random = Random::new(seed);
        let batch = random.batch();
        for depth in [1, 1, 1, 1, 2, 2, 3, 4] {
            let data_type = random.pick(&COLUMNS);
            check(&random.expression(&data_type, depth), &batch, &at, seed);
        }
    }
}

/// Such batches have few combinations of values, and their filters are dense enough to be compressed.
#[test]
fn joined_and_filtered_rows_agree_on_both_paths() {
    let at = iteration(vec![], vec![]);
    for seed in super::seeds(300) {
        let mut random = Random::new(seed);
        let (batch, plain) = random.joined_batch();
        for depth in [1, 2, 2, 3, 3, 4] {
            let data_type = random.pick(&COLUMNS);
            let expression = random.expression(&data_type, depth);
            let run =
                |batch: &Batch, kernels| evaluate(&expression, batch, &at, kernels).map(|value| show(&value)).ok();
            assert_eq!(run(&batch, Kernels::Fast), run(&plain, Kernels::Plain), "seed {seed}: {expression:?}");
        }
    }
}

#[test]
fn a_division_by_zero_counts_only_in_rows_that_reach_it() {
    let at = iteration(vec![], vec![]);
    let column = |position| Expr::column(position, DataType::Int64);
    for seed in super::seeds(2000) {
        let mut random = Random::new(seed);
        let mut values = || (0..4).map(|_| random.below(3) as i64).collect::<Vec<_>>();
        let batch = Batch::new(vec![ints(&values()), ints(&values())], 4);
        let mut expression = column(0);
        for _ in 0..4 {
            let quotient = binary(lit(7i64), Operator::Divide, column(random.below(2)));
            let mut part =
                || random.pick(&[quotient.clone(), expression.clone(), expression.clone(), column(0), column(1)]);
            let guard = binary(part(), Operator::Gt, lit(0i64));
            expression = case(vec![(guard, binary(part(), Operator::Plus, part()))], part());
            check(&expression, &batch, &at, seed);
        }
    }
}

#[test]
fn division_is_exact_beside_each_multiple() {
    let at = iteration(vec![], vec![]);
    for limit in [i64::from(i32::MAX), (1 << 50) - 1, (1 << 53) - 1] {
        for divisor in (1..300).chain((9..31).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << bits) + 1])) {
            let top = limit / divisor * divisor;
            let dividends = [0, divisor - 1, divisor, top - 1, top, limit, -limit, -top, 1 - top];
            let quotient = binary(Expr::column(0, DataType::Int64), Operator::Divide, lit(divisor));
            let found = evaluate(&quotient, &Batch::new(vec![ints(&dividends)], 9), &at, Kernels::Fast).unwrap();
            assert_eq!(show(&found), dividends.map(|dividend| (dividend / divisor).to_string()));
            let remainder = binary(Expr::column(0, DataType::Int64), Operator::Modulo, lit(divisor));
            let found = evaluate(&remainder, &Batch::new(vec![ints(&dividends)], 9), &at, Kernels::Fast).unwrap();
            assert_eq!(show(&found), dividends.map(|dividend| (dividend % divisor).to_string()));
        }
    }
}

#[test]
fn division_of_narrow_integers_is_exact_beside_each_multiple() {
    let at = iteration(vec![], vec![]);
    for (least, limit) in [(-128, 127), (-32_767, 32_767), (-32_768, 32_767)] {
        for divisor in (1..300).chain((9..17).flat_map(|bits| [(1 << bits) - 1, 1 << bits, (1 << bits) + 1])) {
            let top: i64 = limit / divisor * divisor;
            let dividends = [0, divisor.min(limit), top - 1, top, limit, least, -top, 1 - top].repeat(9);
            let narrow = Column::from_ints(DataType::Int64, crate::Ints::new(dividends.clone()).narrowed(), None);
            let quotient = binary(Expr::column(0, DataType::Int64), Operator::Divide, lit(divisor));
            let found = evaluate(&quotient, &Batch::new(vec![narrow], dividends.len()), &at, Kernels::Fast).unwrap();
            let want = Vec::from_iter(dividends.iter().map(|dividend| dividend / divisor));
            assert_eq!(found.ints().unwrap().to_buffer::<i64>(), want);
        }
    }
}

#[test]
fn powers_and_logarithms_are_almost_always_the_nearest_float() {
    let mut random = Random::new(0);
    let (mut tried, mut off) = (0, 0);
    let mut compare = |x: f64, found: f64, wanted: f64| {
        let apart = if found.is_nan() && wanted.is_nan() { 0 } else { found.to_bits().abs_diff(wanted.to_bits()) };
        assert!(apart <= 1, "at {x:e}: {found:e}, and not {wanted:e}");
        (tried, off) = (tried + 1, off + apart);
    };
    let mut fraction = || random.below(1 << 53) as f64 / (1u64 << 53) as f64;
    let edges = [0.0, -0.0, 1.0, -1.0, 5e-324, 709.78, 709.79, -745.1, -745.2, f64::MAX, f64::INFINITY, f64::NAN];
    let spread = (0..200_000).map(|at| (fraction() - 0.3) * [1e-9, 3.0, 40.0, 1500.0, 1e200][at % 5]);
    for x in spread.chain(edges).chain([f64::NEG_INFINITY]) {
        compare(x, simd::exp(x), x.exp());
        compare(x, simd::ln(x), x.ln());
        compare(x, simd::log2(x), x.log2());

        // The C library's log10 is itself off by up to two units.
        assert!(x <= 0.0 || x.is_nan() || simd::log10(x).to_bits().abs_diff(x.log10().to_bits()) <= 2);
        for y in [0.37, -7.9] {
            compare(x, simd::power(x, y), x.powf(y));
        }
        compare(x, simd::ln(1.0 + x), (1.0 + x).ln());
    }
    println!("{off} of {tried} differ from the C library's");
    assert!(off * 50 < tried);
    assert_eq!((simd::exp(0.0), simd::ln(1.0), simd::ln(8.0) / simd::ln(2.0)), (1.0, 0.0, 3.0));
}

#[test]
fn whole_powers_and_logarithms_are_exact() {
    for base in 1..20_000u64 {
        for (exponent, exact) in (0..20).map_while(|at| Some((at, base.checked_pow(at).filter(|&all| all < 1 << 53)?)))
        {
            assert_eq!(simd::power(base as f64, exponent.into()), exact as f64);
        }
        assert_eq!(simd::power((base * base) as f64, 0.5), base as f64);
    }
    (-22..=22).for_each(|at| assert_eq!(simd::log10(format!("1e{at}").parse().unwrap()), f64::from(at)));
    (-1000..1000).for_each(|at| assert_eq!(simd::log2(libm::scalbn(1.0, at)), f64::from(at)));
}

/// DataFusion's kernels were not written to this rule, so each is tried with every short list of common types.
#[test]
fn every_scalar_function_depends_on_the_row_alone() {
    // The first three would be given lengths in the billions, and no plan has a union.
    let is_tried = |function: &Arc<ScalarUDF>| {
        function.signature().volatility == Volatility::Immutable
            && !["repeat", "lpad", "rpad", "union_tag"].contains(&function.name())
    };
    let at = iteration(vec![], vec![]);

    for function in datafusion_functions::all_default_functions().into_iter().filter(is_tried) {
        let mut random = Random::new(0);
        let mut cases = 0;
        for _ in super::seeds(600) {
            let types = [DataType::Int64, DataType::Int32, DataType::Float64, DataType::Utf8, DataType::Utf8];
            let types: Vec<DataType> = (0..=random.below(4)).map(|_| random.pick(&types)).collect();
            let fields: Vec<FieldRef> = types.iter().map(|of| Field::new("", of.clone(), true).into()).collect();
            let arguments = ReturnFieldArgs { arg_fields: &fields, scalar_arguments: &vec![None; fields.len()] };
            if cases < 60
                && fields_with_udf(&fields, &*function).is_ok_and(|coerced| coerced == fields)
                && let Ok(result) = function.return_field_from_args(arguments)
            {
                let data_type = if result.data_type().is_string() { &DataType::Utf8 } else { result.data_type() };
                let arguments = types.iter().map(|of| random.expression(of, 0)).collect();
                let (call, batch) = (typed(ExprKind::Function(function.clone(), arguments), data_type), random.batch());
                check(&call, &batch.slice(0, batch.rows().min(20)), &at, cases);
                cases += 1;
            }
        }
    }
}

/// Some of the values have more digits than their type, and some do not fit in 64 bits.
#[test]
fn decimals_agree_on_both_paths() {
    use DataType::*;
    let (at, scales) = (iteration(vec![], vec![]), [2, 0, 4, 2]);
    let types = [Decimal128(7, 2), Decimal128(18, 0), Decimal128(30, 4), Decimal128(7, 2), Int64];
    for seed in super::seeds(600) {
        let mut random = Random::new(seed);
        let rows = random.rows();
        let batch = Batch::new(types.iter().map(|data_type| random.column(data_type, rows).0).collect(), rows);
        let column = |position: usize| Expr::column(position, types[position].clone());
        let (x, y, digits) = (random.below(4), random.below(4), random.pick(&[9, 19, 38]));
        let arithmetic = |operator, scale| {
            typed(ExprKind::Binary(operator, column(x).into(), column(y).into()), &Decimal128(digits, scale))
        };
        let places = random.below(4) as i8;
        let to = random.pick(&[
            Decimal128(4, 0),
            Decimal128(17, 0),
            Decimal128(12, 2),
            Decimal128(20, 6),
            Decimal128(38, 22),
            Float64,
        ]);
        let constant = Expr::literal(random.value(&types[x], 2));
        for expression in [
            arithmetic(random.pick(&[Operator::Plus, Operator::Minus]), scales[x].max(scales[y])),
            arithmetic(Operator::Multiply, scales[x] + scales[y]),
            cast(binary(cast(column(x), &Float64), Operator::Multiply, lit(random.pick(&[0.05, 0.0005, 1.0]))), &to),
            call("round", vec![column(2), lit(i32::from(places))], &Decimal128(30, places)),
            call("round", vec![column(2)], &Decimal128(30, 0)),
            call("abs", vec![column(x)], &types[x]),
            call(random.pick(&["least", "greatest"]), vec![column(0), column(3)], &types[0]),
            call("log", vec![lit(f64::from(places)), typed(ExprKind::Cast(column(0).into()), &Float64)], &Float64),
            typed(ExprKind::Cast(column(random.below(5)).into()), &to),
            typed(ExprKind::TryCast(column(random.below(5)).into()), &to),
            binary(column(0), random.pick(&[Operator::Lt, Operator::Eq]), column(3)),
            case(vec![(binary(column(x), Operator::Gt, constant.clone()), column(x))], constant),
        ] {
            check(&expression, &batch, &at, seed);
        }
    }
}

#[test]
fn a_decimal_hashes_alike_beside_one_that_needs_128_bits() {
    let hash_of_first = |units: Vec<i128>| {
        let (rows, array): (_, arrow::array::ArrayRef) =
            (units.len(), Arc::new(arrow::array::Decimal128Array::from(units)));
        crate::hash_rows(&[crate::Column::from_arrow(&array)], rows)[0]
    };
    assert_eq!(hash_of_first(vec![-7]), hash_of_first(vec![-7, 1 << 90]));
}
