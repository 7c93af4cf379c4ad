//! Adds up the weights of the rules that are true, 64 rows at a time, in the narrowest width that holds any sum.

use arrow::{buffer::BooleanBuffer, datatypes::DataType};
use datafusion_common::ScalarValue;

use super::operand::{int_column, within};
use crate::{
    Column, Int,
    column::{Hits, Width, with_width},
    simd::{self, Words},
};

/// How many rules are added while the sums of 64 rows stay in registers.
const RULES_AT_ONCE: usize = 16;

/// `None` if some choice of rules would overflow.
pub(crate) fn ints(hits: &[BooleanBuffer], weights: &[i64], rows: usize) -> Option<Column> {
    let total = |side: fn(i64, i64) -> i64| weights.iter().map(|&weight| i128::from(side(weight, 0))).sum();
    let bounds = within(&DataType::Int64, total(i64::min), total(i64::max))?;
    Some(with_width!(Width::holding(bounds.0, bounds.1), |T| {
        let weights: Vec<T> = weights.iter().map(|&weight| T::wrap(weight)).collect();
        int_column(&DataType::Int64, sums(hits, &weights, rows, T::wrapping_add), bounds, None)
    }))
}

pub(crate) fn floats(hits: &[BooleanBuffer], weights: &[f64], rows: usize) -> Column {
    Column::from_floats(sums(hits, weights, rows, |a, b| a + b), None)
}

/// The functions of `rules_hit` that need no lists. `rest` are their other arguments.
pub(crate) fn of_hits(function: &str, hits: &Hits, rest: &[Column], rows: usize) -> Option<Column> {
    match (function, rest) {
        ("array_length", []) => {
            let masks = hits.masks();
            let counts = ints(&masks, &vec![1; masks.len()], rows)?;
            Some(Column::from_ints(DataType::UInt64, counts.ints()?.clone(), None))
        }
        ("array_has", [id]) if let ScalarValue::Int64(Some(id)) = id.as_constant()? => {
            let mask = hits.of_rule(*id).cloned().unwrap_or_else(|| BooleanBuffer::new_unset(rows));
            Some(Column::from_bools(mask, None))
        }
        _ => None,
    }
}

fn sums<T: Copy + Default>(
    hits: &[BooleanBuffer],
    weights: &[T],
    rows: usize,
    add: impl Fn(T, T) -> T + Copy,
) -> Vec<T> {
    let terms: Vec<(Words, T)> = hits.iter().map(Words::new).zip(weights.iter().copied()).collect();
    let mut sums = vec![T::default(); rows.next_multiple_of(64)];
    terms.chunks(RULES_AT_ONCE).for_each(|terms| simd::add_where(&mut sums, terms, add));
    sums.truncate(rows);
    sums
}
