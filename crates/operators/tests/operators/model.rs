//! What SQL means by order, equality and aggregates, a value at a time.

use std::cmp::Ordering;

use arrow::{array::Array, datatypes::DataType};
use baton_plan::{AggregateCall, AggregateFunction, Expr, ExprKind, SortKey};
use datafusion_common::ScalarValue;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::table::{Row, null};

pub fn position(column: &Expr) -> usize {
    let ExprKind::Column(position) = column.kind else { panic!("the model knows only columns") };
    position
}

pub fn items(list: &ScalarValue) -> Row {
    let ScalarValue::List(list) = list else { panic!("this is no list") };
    (0..list.value(0).len()).map(|at| ScalarValue::try_from_array(&list.value(0), at).unwrap()).collect()
}

fn float(value: &ScalarValue) -> Option<f64> {
    match value {
        ScalarValue::Float64(float) => *float,
        ScalarValue::Float32(float) => float.map(f64::from),
        _ => None,
    }
}

/// Ascending, with NULLs last.
pub fn compare(a: &ScalarValue, b: &ScalarValue) -> Ordering {
    match (a, float(a).zip(float(b))) {
        _ if a.is_null() || b.is_null() => a.is_null().cmp(&b.is_null()),
        (_, Some((a, b))) => a.partial_cmp(&b).unwrap_or(a.is_nan().cmp(&b.is_nan())),
        (ScalarValue::List(_), _) => compare_rows(&items(a), &items(b)),
        _ => a.partial_cmp(b).unwrap(),
    }
}

pub fn compare_rows(a: &[ScalarValue], b: &[ScalarValue]) -> Ordering {
    a.iter().zip(b).map(|(a, b)| compare(a, b)).find(|order| order.is_ne()).unwrap_or(a.len().cmp(&b.len()))
}

pub fn compare_by(order: &[SortKey], a: &Row, b: &Row) -> Ordering {
    let by = |key: &SortKey| {
        let (a, b) = (&a[position(&key.value)], &b[position(&key.value)]);
        let is_reversed = if a.is_null() || b.is_null() { key.nulls_first } else { key.descending };
        if is_reversed { compare(b, a) } else { compare(a, b) }
    };
    order.iter().map(by).find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

/// The rows, in groups that are equal in their first `keys` columns.
pub fn groups(rows: &[Row], keys: usize) -> Vec<Vec<Row>> {
    let mut rows = rows.to_vec();
    rows.sort_by(|a, b| compare_rows(&a[..keys], &b[..keys]));
    rows.chunk_by(|a, b| compare_rows(&a[..keys], &b[..keys]).is_eq()).map(<[Row]>::to_vec).collect()
}

pub fn any_call(random: &mut StdRng, argument: Expr, may_be_distinct: bool) -> AggregateCall {
    let functions: &[_] = match argument.data_type {
        DataType::Boolean => &["count", "min", "bool_and", "bool_or"],
        ref number if number.is_numeric() => &["count", "min", "max", "sum", "sum", "avg"],
        _ => &["count", "min", "max"],
    };
    let function = *functions.choose(random).unwrap();
    let data_type = match (function, &argument.data_type) {
        ("sum", DataType::Decimal128(..)) => DataType::Decimal128(30, 2),
        ("avg", DataType::Decimal128(..)) => DataType::Decimal128(24, 6),
        ("sum", DataType::UInt32 | DataType::UInt64) => DataType::UInt64,
        ("count", _) | ("sum", DataType::Int8 | DataType::Int64) => DataType::Int64,
        ("sum" | "avg", _) => DataType::Float64,
        (_, same) => same.clone(),
    };
    let argument = (function != "count" || random.random()).then_some(argument);
    AggregateCall {
        function: AggregateFunction::named(function).unwrap(),
        distinct: may_be_distinct && argument.is_some() && random.random_bool(0.3),
        arguments: argument.into_iter().collect(),
        data_type,
    }
}

/// The result of `call`, or `None` if it overflows.
pub fn aggregate(call: &AggregateCall, rows: &[Row]) -> Option<ScalarValue> {
    let Some(argument) = call.arguments.first() else { return Some((rows.len() as i64).into()) };
    let mut values: Row =
        rows.iter().map(|row| row[position(argument)].clone()).filter(|value| !value.is_null()).collect();
    values.sort_by(compare);
    if call.distinct {
        values.dedup_by(|a, b| compare(a, b).is_eq());
    }
    let divisor = if call.function.name() == "avg" { values.len() as i128 } else { 1 };
    let whole = || values.iter().map(|value| value.to_string().replace('.', "").parse::<i128>().unwrap()).sum::<i128>();
    Some(match (call.function.name(), &call.data_type) {
        ("count", _) => (values.len() as i64).into(),
        _ if values.is_empty() => null(&call.data_type),
        ("min" | "bool_and", _) => values[0].clone(),
        ("max" | "bool_or", _) => values[values.len() - 1].clone(),
        (_, DataType::Int64) => i64::try_from(whole()).ok()?.into(),
        (_, DataType::UInt64) => u64::try_from(whole()).ok()?.into(),
        (_, &DataType::Decimal128(precision, scale)) => {
            let unscaled =
                |value: &ScalarValue| if let ScalarValue::Decimal128(Some(units), ..) = value { *units } else { 0 };
            let sum = values.iter().map(unscaled).sum::<i128>() * 10i128.pow(scale as u32 - 2);
            ScalarValue::Decimal128(Some((sum + sum.signum() * (divisor / 2)) / divisor), precision, scale)
        }
        _ if argument.data_type.is_floating() => {
            (exact_sum(values.iter().filter_map(float).collect()) / divisor as f64).into()
        }
        _ => (whole() as f64 / divisor as f64).into(),
    })
}

/// Exact for the floats of random tables: tenths, and a few that are far larger or far smaller than any sum of those.
fn exact_sum(terms: Vec<f64>) -> f64 {
    let count = |of: f64| terms.iter().map(|&term| i32::from(term == of) - i32::from(term == -of)).sum::<i32>();
    let special: f64 = terms.iter().filter(|term| !term.is_finite()).sum();
    let ordinary =
        terms.iter().filter(|term| term.abs() < 1e200).map(|term| (term * 2f64.powi(70)) as i128).sum::<i128>();
    // The small terms cannot change a sum, except to tip it when it is halfway between two floats.
    let tipped = |large: i128, small: i128, unit: f64| (2 * large + small.signum()) as f64 * (unit / 2.0);
    let (huge, tiny) = (count(1e300), count(1e-300));
    match () {
        _ if special != 0.0 => special,
        _ if huge != 0 => {
            let rest = if ordinary != 0 { ordinary } else { tiny.into() };
            tipped(i128::from(huge) * (1e300 / 2f64.powi(930)) as i128, rest, 2f64.powi(930))
        }
        _ if ordinary != 0 => tipped(ordinary, tiny.into(), 2f64.powi(-70)),
        _ => f64::from(tiny) * 1e-300,
    }
}

/// The rows must be equal as SQL sees them, in this order.
#[track_caller]
pub fn assert_same_order(got: &[Row], want: &[Row]) {
    assert_eq!(got.len(), want.len(), "the number of rows");
    for (got, want) in got.iter().zip(want) {
        let types = |row: &Row| row.iter().map(ScalarValue::data_type).collect::<Vec<_>>();
        assert!(types(got) == types(want) && compare_rows(got, want).is_eq(), "got {got:?}\nwant {want:?}");
    }
}

#[track_caller]
pub fn assert_same_rows(mut got: Vec<Row>, mut want: Vec<Row>) {
    got.sort_by(|a, b| compare_rows(a, b));
    want.sort_by(|a, b| compare_rows(a, b));
    assert_same_order(&got, &want);
}
