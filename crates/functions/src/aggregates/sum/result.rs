//! From exact sums to the column that a `sum` or an `avg` gives.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, ArrowNativeTypeOp, Decimal256Array},
    buffer::NullBuffer,
    compute::{CastOptions, cast, cast_with_options},
    datatypes::{DataType, Decimal256Type, i256},
};
use baton_columns::{
    Column,
    simd::{self, Side},
};
use baton_expr::EvalError;

use crate::{
    Result, Signature,
    exact::{WideSum, decimal_scale},
    int64_column,
};

/// The results of `call`, from rounded sums. An `avg` has `counts`.
pub(super) fn float_results(
    call: &Signature,
    mut sums: Vec<f64>,
    counts: Option<&[i64]>,
    nulls: Option<NullBuffer>,
) -> Result<Column> {
    if let Some(counts) = counts {
        sums = simd::zip(Side::Slots(&sums), Side::Slots(counts), sums.len(), |sum, count| sum / count.max(1) as f64);
    }
    let results = Column::from_floats(sums, nulls);
    match &call.result {
        DataType::Float64 => Ok(results),
        other => Ok(Column::from_arrow(&cast(&results.to_arrow()?, other)?)),
    }
}

/// Whether [`plain_results`] can serve this `sum` or `avg` of integers.
pub(super) fn has_plain_results(call: &Signature, is_mean: bool) -> bool {
    call.result == if is_mean { DataType::Float64 } else { DataType::Int64 }
}

/// As [`whole_results`], from sums that fit in 64 bits.
pub(super) fn plain_results(
    call: &Signature,
    sums: Vec<i64>,
    counts: Option<&[i64]>,
    nulls: Option<NullBuffer>,
) -> Result<Column> {
    match counts {
        Some(_) => float_results(call, sums.into_iter().map(|sum| sum as f64).collect(), counts, nulls),
        None => Ok(int64_column(sums, nulls)),
    }
}

/// The results of `call`, from sums in the least unit of its argument. An `avg` has `counts`.
pub(super) fn whole_results(
    call: &Signature,
    sums: &[WideSum],
    counts: Option<&[i64]>,
    nulls: Option<NullBuffer>,
) -> Result<Column> {
    let overflow = || EvalError::Invalid(format!("overflow: a sum does not fit in {}", call.result));
    let mut sums = sums.iter().map(WideSum::get).collect::<Option<Vec<i256>>>().ok_or_else(overflow)?;
    let scale = decimal_scale(&call.arguments[0]).unwrap_or(0);
    if call.result.is_floating() {
        let float =
            |sum: &i256| sum.to_i128().map_or_else(|| sum.to_string().parse().unwrap_or(f64::NAN), |sum| sum as f64);
        let unit: f64 = format!("1e{scale}").parse().expect("this is a number");
        return float_results(call, sums.iter().map(|sum| float(sum) / unit).collect(), counts, nulls);
    }
    let result_scale = decimal_scale(&call.result).unwrap_or(0).max(scale);
    let factor = i256::from(10).checked_pow(result_scale.abs_diff(scale).into()).ok_or_else(overflow)?;
    if factor != i256::ONE {
        sums = sums.iter().map(|sum| sum.checked_mul(factor)).collect::<Option<_>>().ok_or_else(overflow)?;
    }
    divide_by_counts(&mut sums, counts);
    let exact = Decimal256Array::new(sums.into(), nulls).with_data_type(DataType::Decimal256(76, result_scale));
    exact
        .validate_decimal_precision(<Decimal256Type as arrow::datatypes::DecimalType>::MAX_PRECISION)
        .map_err(|_| overflow())?;
    let strictly = |array: &ArrayRef, to: &DataType| {
        cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() }).map_err(|_| overflow())
    };
    let mut results: ArrayRef = Arc::new(exact);
    if matches!(call.result, DataType::Duration(_)) {
        results = strictly(&results, &DataType::Int64)?;
    }
    Ok(Column::from_arrow(&strictly(&results, &call.result)?))
}

/// Makes means of whole `sums`, if there are `counts`. It rounds halves away from zero.
pub(super) fn divide_by_counts<T: ArrowNativeTypeOp + From<i64>>(sums: &mut [T], counts: Option<&[i64]>) {
    for (sum, &count) in sums.iter_mut().zip(counts.into_iter().flatten()) {
        let count = T::from(count.max(1));
        let rest = sum.mod_wrapping(count);
        *sum = sum.div_wrapping(count).add_wrapping(rest.add_wrapping(rest).div_wrapping(count));
    }
}
