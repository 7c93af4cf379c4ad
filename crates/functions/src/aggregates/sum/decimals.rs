//! `sum` and `avg` of decimals. Nearly always their units fit in 64 bits, and then they are added as integers are.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Decimal128Array},
    buffer::NullBuffer,
    datatypes::{DataType, i256},
};
use baton_columns::{Column, Ints};
use datafusion_common::ScalarValue;

use super::wide::WideSums;
use crate::{Accumulator, Grouping, Result, Signature, int64_column};

/// A group's sum is its small one plus its wide one.
pub(super) struct DecimalSums {
    is_mean: bool,
    small: Vec<i64>,
    /// No small sum is further from zero, and this fits in 64 bits.
    reach: u64,
    /// It has no groups until some rows could not be added to the small sums.
    wide: WideSums,
}

impl DecimalSums {
    pub fn new(is_mean: bool) -> Self {
        Self { is_mean, small: Vec::new(), reach: 0, wide: WideSums::new(is_mean) }
    }

    /// `units` is a column of decimals or of integers.
    fn add(&mut self, grouping: &Grouping, units: &Column) -> Result<()> {
        let reach = |ints: &Ints| {
            let greatest = ints.min().unsigned_abs().max(ints.max().unsigned_abs());
            greatest.checked_mul(ints.len() as u64)?.checked_add(self.reach).filter(|reach| *reach <= i64::MAX as u64)
        };
        let Some((ints, reach)) = units.ints().and_then(|ints| Some((ints, reach(ints)?))) else {
            self.wide.resize(self.small.len());
            return self.wide.update(grouping, std::slice::from_ref(units));
        };
        self.reach = reach;
        grouping.add(&mut self.small, ints);
        Ok(())
    }

    /// The results, if they are decimals and follow from the small sums without any overflow.
    fn small_results(&self, call: &Signature, counts: Option<&[i64]>, nulls: &Option<NullBuffer>) -> Option<Column> {
        let (&DataType::Decimal128(_, own_scale), &DataType::Decimal128(digits, scale), true) =
            (&call.arguments[0], &call.result, self.wide.sums.is_empty())
        else {
            return None;
        };
        let factor = i128::from(10i64.checked_pow(scale.checked_sub(own_scale)?.try_into().ok()?)?);
        let fits = |units: i128| units.abs() < 10i128.pow(digits.into());
        if counts.is_none() && factor == 1 && fits(self.reach.into()) {
            return Some(Column::from_ints(call.result.clone(), Ints::new(self.small.clone()), nulls.clone()));
        }
        let mut results: Vec<i128> = self.small.iter().map(|&sum| i128::from(sum) * factor).collect();
        super::result::divide_by_counts(&mut results, counts);
        fits(results.iter().map(|units| units.abs()).max().unwrap_or(0)).then_some(())?;
        let results = Decimal128Array::new(results.into(), nulls.clone()).with_data_type(call.result.clone());
        Some(Column::from_arrow(&(Arc::new(results) as ArrayRef)))
    }
}

/// The state of wide sums that are all zero.
fn no_wide_sums(rows: usize) -> [Column; 2] {
    [Column::constant(wide_zero(), rows), Column::constant(0i64.into(), rows)]
}

fn wide_zero() -> ScalarValue {
    ScalarValue::Decimal256(Some(i256::ZERO), 76, 0)
}

impl Accumulator for DecimalSums {
    fn width(&self) -> usize {
        1 + self.wide.width()
    }

    fn needs_counts(&self) -> bool {
        self.is_mean
    }

    fn reserve(&mut self, groups: usize) {
        self.small.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.small.resize(groups, 0);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        self.add(grouping, &arguments[0])
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        if state[1].as_constant() != Some(&wide_zero()) || state[2].as_constant() != Some(&0i64.into()) {
            self.wide.resize(self.small.len());
            self.wide.merge(grouping, &state[1..])?;
        }
        self.add(grouping, &state[0])
    }

    fn into_state(mut self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        let wide = if self.wide.sums.is_empty() {
            no_wide_sums(self.small.len()).into()
        } else {
            self.wide.resize(self.small.len());
            Box::new(self.wide).into_state(None)?
        };
        Ok([vec![int64_column(self.small, nulls)], wide].concat())
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        let (values, rows) = (&arguments[0], arguments[0].rows());
        let (small, wide) = match values.ints() {
            Some(ints) => (ints.clone(), no_wide_sums(rows).into()),
            None => (Ints::repeat(0, rows), self.wide.state_of_rows(arguments)?),
        };
        Ok([vec![Column::from_ints(DataType::Int64, small, values.nulls().cloned())], wide].concat())
    }

    fn into_results(
        mut self: Box<Self>,
        call: &Signature,
        counts: Option<Vec<i64>>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        if let Some(results) = self.small_results(call, counts.as_deref(), &nulls) {
            return Ok(results);
        }
        self.wide.resize(self.small.len());
        self.wide.sums.iter_mut().zip(&self.small).for_each(|(sum, &small)| sum.add(small.into()));
        Box::new(self.wide).into_results(call, counts, nulls)
    }
}
