//! `sum` and `avg` of floats.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray},
    buffer::NullBuffer,
    datatypes::DataType,
};
use baton_columns::{Column, Kernels, Selection};

use super::result::float_results;
use crate::{
    Accumulator, Grouping, Result, Signature,
    exact::{FloatSum, Grid, UnroundedSums, float_terms},
    grouping::runs,
    unrounded_sum_type,
};

/// With fewer rows for each group than this, a batch is added a term at a time.
const ROWS_PER_GRID_GROUP: usize = 16;
/// The same if each group's rows are together.
const ROWS_PER_GRID_RUN: usize = 4;

pub(crate) struct FloatSums {
    is_mean: bool,
    sums: Vec<FloatSum>,
    kernels: Kernels,
}

impl FloatSums {
    /// Its state is the two floats of a [`FloatSum`], and the bytes of its rest.
    pub const WIDTH: usize = 3;

    pub fn new(is_mean: bool, kernels: Kernels) -> Self {
        Self { is_mean, sums: Vec::new(), kernels }
    }

    pub fn of(&self, group: usize) -> &FloatSum {
        &self.sums[group]
    }

    /// Adds up the batch by itself, with plain additions, so that the exact sums get two terms each.
    fn add_on_grid(&mut self, grouping: &Grouping, terms: &[f64], grid: Grid) {
        if let Grouping::Runs { groups, starts } = grouping
            && grouping.has_long_runs()
        {
            for (group, rows) in runs(groups, starts) {
                grid.total(&terms[rows]).into_iter().for_each(|part| self.sums[group].add(part));
            }
        } else if let Some((groups, starts)) = short_runs(grouping) {
            // No branch depends on the length of a run, which the processor could not guess.
            let totals = grid.running_totals(terms);
            for (group, rows) in runs(groups, starts) {
                let (before, after) = (totals[rows.start], totals[rows.end]);
                [0, 1].into_iter().for_each(|part| self.sums[group].add(after[part] - before[part]));
            }
        } else {
            let mut parts = vec![[0.0; 2]; self.sums.len()];
            grouping.each(&mut parts, terms, |parts, &term| grid.add(parts, term));
            for (sum, parts) in self.sums.iter_mut().zip(parts) {
                parts.into_iter().for_each(|part| sum.add(part));
            }
        }
        let inexact = grid.with_remainder(terms);
        if inexact.has_true() {
            let remainders = inexact.set_indices().map(|row| grid.remainder(terms[row]));
            grouping.take(&Selection::from_mask(&inexact)).each(&mut self.sums, remainders, FloatSum::add);
        }
    }
}

/// The groups and the starts of the runs, if those are long enough to be worth adding up by themselves.
fn short_runs(grouping: &Grouping) -> Option<(&[u32], &[u32])> {
    let Grouping::Runs { groups, starts } = grouping else { return None };
    (starts[groups.len()] as usize >= ROWS_PER_GRID_RUN * groups.len()).then_some((groups, starts))
}

impl Accumulator for FloatSums {
    fn width(&self) -> usize {
        Self::WIDTH
    }

    fn needs_counts(&self) -> bool {
        self.is_mean
    }

    fn reserve(&mut self, groups: usize) {
        self.sums.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.sums.resize_with(groups, FloatSum::default);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        let values = &arguments[0];
        let terms = float_terms(values)?;
        let is_worth_a_grid = self.kernels == Kernels::Fast
            && (short_runs(grouping).is_some() || terms.len() >= ROWS_PER_GRID_GROUP * self.sums.len());
        match is_worth_a_grid.then(|| Grid::new(&terms)).flatten() {
            Some(grid) => self.add_on_grid(grouping, &terms, grid),
            None => grouping.each(&mut self.sums, &terms, |sum, &term| sum.add(term)),
        }
        Ok(())
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.update(grouping, &state[0..=0])?;
        if state[1].as_constant() != Some(&0f64.into()) {
            self.update(grouping, &state[1..=1])?;
        }
        if !state[2].as_constant().is_some_and(|rest| rest.is_null()) {
            let rests = state[2].to_arrow()?;
            grouping.each(&mut self.sums, rests.as_binary::<i32>(), |sum, rest| {
                rest.into_iter().for_each(|rest| sum.add_rest(rest))
            });
        }
        Ok(())
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        let terms = |at: usize| self.sums.iter().map(|sum| sum.terms()[at]).collect::<Vec<_>>();
        let rests = match self.sums.iter().any(FloatSum::has_rest) {
            true => Column::from_arrow(
                &(Arc::new(self.sums.iter().map(FloatSum::rest).collect::<BinaryArray>()) as ArrayRef),
            ),
            false => Column::null(&DataType::Binary, self.sums.len()),
        };
        Ok(vec![Column::from_floats(terms(0), nulls), Column::from_floats(terms(1), None), rests])
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        let values = &arguments[0];
        let (terms, rows) = (Column::from_floats(float_terms(values)?, values.nulls().cloned()), values.rows());
        Ok(vec![terms, Column::constant(0f64.into(), rows), Column::null(&DataType::Binary, rows)])
    }

    fn into_results(
        self: Box<Self>,
        call: &Signature,
        counts: Option<Vec<i64>>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        if call.result == unrounded_sum_type() {
            return Ok(UnroundedSums::column(&self.sums));
        }
        float_results(call, self.sums.iter().map(FloatSum::round).collect(), counts.as_deref(), nulls)
    }
}
