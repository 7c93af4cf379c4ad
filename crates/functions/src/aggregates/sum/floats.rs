//! `sum` and `avg` of floats.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray},
    buffer::NullBuffer,
    datatypes::DataType,
};
use baton_columns::{Column, Kernels};

use super::result::float_results;
use crate::{
    Accumulator, Grouping, Result, Signature,
    exact::{FloatSum, GroupedSums, UnroundedSums, add_together, float_terms},
    unrounded_sum_type,
};

/// Until it has had so many rows for each group, terms are added one at a time.
const ROWS_PER_GRID_GROUP: usize = 3;
/// The same if each group's rows are together.
const ROWS_PER_GRID_RUN: usize = 4;

/// The state of a `sum` or an `avg` of floats.
pub struct FloatSums {
    is_mean: bool,
    groups: GroupedSums,
    rows: usize,
    kernels: Kernels,
}

impl FloatSums {
    /// Its state is the two floats of a [`FloatSum`], and the bytes of its rest.
    pub(crate) const WIDTH: usize = 3;

    pub(crate) fn new(is_mean: bool, kernels: Kernels) -> Self {
        Self { is_mean, groups: GroupedSums::default(), rows: 0, kernels }
    }

    pub(crate) fn sums(&mut self) -> &[FloatSum] {
        self.groups.settle()
    }

    /// As [`Accumulator::update`] of each with its column, in one pass over the rows. All have the same groups.
    pub fn update_together<'a>(
        grouping: &Grouping,
        all: impl IntoIterator<Item = (&'a mut Self, &'a Column)>,
    ) -> Result<()> {
        let (mut sums, mut terms) = (Vec::new(), Vec::new());
        for (own, column) in all {
            own.rows += column.rows();
            let has_runs =
                matches!(grouping, Grouping::Runs { groups, .. } if column.rows() >= ROWS_PER_GRID_RUN * groups.len());
            let is_worth_a_grid = has_runs || own.rows >= ROWS_PER_GRID_GROUP * own.groups.sums.len();
            if is_worth_a_grid && own.kernels == Kernels::Fast && column.data_type() == &DataType::Float64 {
                sums.push(&mut own.groups);
                terms.push(column);
            } else {
                grouping.each(&mut own.groups.sums, &float_terms(column)?, |sum, &term| sum.add(term));
            }
        }
        add_together(grouping, &mut sums, &terms);
        Ok(())
    }
}

impl Accumulator for FloatSums {
    fn width(&self) -> usize {
        Self::WIDTH
    }

    fn needs_counts(&self) -> bool {
        self.is_mean
    }

    fn reserve(&mut self, groups: usize) {
        self.groups.sums.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.groups.sums.resize_with(groups, FloatSum::default);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        Self::update_together(grouping, [(self, &arguments[0])])
    }

    fn as_float_sums(&mut self) -> Option<&mut FloatSums> {
        Some(self)
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.update(grouping, &state[0..=0])?;
        if state[1].as_constant() != Some(&0f64.into()) {
            self.update(grouping, &state[1..=1])?;
        }
        if !state[2].as_constant().is_some_and(|rest| rest.is_null()) {
            let rests = state[2].to_arrow()?;
            grouping.each(&mut self.groups.sums, rests.as_binary::<i32>(), |sum, rest| {
                rest.into_iter().for_each(|rest| sum.add_rest(rest))
            });
        }
        Ok(())
    }

    fn into_state(mut self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        let sums = self.sums();
        let terms = |at: usize| sums.iter().map(|sum| sum.terms()[at]).collect::<Vec<_>>();
        let rests = match sums.iter().any(FloatSum::has_rest) {
            true => {
                Column::from_arrow(&(Arc::new(sums.iter().map(FloatSum::rest).collect::<BinaryArray>()) as ArrayRef))
            }
            false => Column::null(&DataType::Binary, sums.len()),
        };
        Ok(vec![Column::from_floats(terms(0), nulls), Column::from_floats(terms(1), None), rests])
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        let values = &arguments[0];
        let (terms, rows) = (Column::from_floats(float_terms(values)?, values.nulls().cloned()), values.rows());
        Ok(vec![terms, Column::constant(0f64.into(), rows), Column::null(&DataType::Binary, rows)])
    }

    fn into_results(
        mut self: Box<Self>,
        call: &Signature,
        counts: Option<Vec<i64>>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        if call.result == unrounded_sum_type() {
            return Ok(UnroundedSums::column(self.sums()));
        }
        float_results(call, self.sums().iter().map(FloatSum::round).collect(), counts.as_deref(), nulls)
    }
}
