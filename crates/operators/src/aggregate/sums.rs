//! `sum` and `avg` of everything but the integers that fit in 64 bits.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, Decimal256Array},
    buffer::NullBuffer,
    datatypes::{DataType, i256},
};
use baton_columns::{Column, Kernels, Selection};
use baton_plan::AggregateCall;

use super::{
    fold::Fold,
    grouping::{Grouping, runs},
    int_sum::int64_column,
};
use crate::{
    Result,
    sum::{FloatSum, Grid, WideSum, float_results, float_terms, unrounded, whole_results, wide_terms},
};

/// With fewer rows for each group than this, a batch is added a term at a time.
const ROWS_PER_GRID_GROUP: usize = 16;

pub(super) struct FloatSums {
    sums: Vec<FloatSum>,
    kernels: Kernels,
}

impl FloatSums {
    pub fn new(kernels: Kernels) -> Self {
        Self { sums: Vec::new(), kernels }
    }

    /// Adds up the batch by itself, with plain additions, so that the exact sums get two terms each.
    fn add_on_grid(&mut self, grouping: &Grouping, terms: &[f64], grid: Grid) {
        if let Grouping::Runs { groups, starts } = grouping
            && grouping.has_long_runs()
        {
            for (group, rows) in runs(groups, starts) {
                grid.total(&terms[rows]).into_iter().for_each(|part| self.sums[group].add(part));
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

impl Fold for FloatSums {
    fn width(&self) -> usize {
        3
    }

    fn reserve(&mut self, groups: usize) {
        self.sums.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.sums.resize_with(groups, FloatSum::default);
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
        let terms = float_terms(values)?;
        let is_worth_a_grid = self.kernels == Kernels::Fast
            && (grouping.has_long_runs() || terms.len() >= ROWS_PER_GRID_GROUP * self.sums.len());
        match is_worth_a_grid.then(|| Grid::new(&terms)).flatten() {
            Some(grid) => self.add_on_grid(grouping, &terms, grid),
            None => grouping.each(&mut self.sums, &terms, |sum, &term| sum.add(term)),
        }
        Ok(())
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.update(grouping, &state[0])?;
        if state[1].as_constant() != Some(&0f64.into()) {
            self.update(grouping, &state[1])?;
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

    fn state_of_rows(&self, values: &Column) -> Result<Vec<Column>> {
        let (terms, rows) = (Column::from_floats(float_terms(values)?, values.nulls().cloned()), values.rows());
        Ok(vec![terms, Column::constant(0f64.into(), rows), Column::null(&DataType::Binary, rows)])
    }

    fn into_results(
        self: Box<Self>,
        call: &AggregateCall,
        counts: Option<&[i64]>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        if call.data_type == DataType::Utf8 {
            return Ok(unrounded(&self.sums));
        }
        float_results(call, self.sums.iter().map(FloatSum::round).collect(), counts, nulls)
    }
}

#[derive(Default)]
pub(super) struct WideSums(Vec<WideSum>);

fn wide_column(values: Vec<i256>, nulls: Option<NullBuffer>) -> Column {
    let array = Decimal256Array::new(values.into(), nulls).with_data_type(DataType::Decimal256(76, 0));
    Column::from_arrow(&(Arc::new(array) as ArrayRef))
}

impl Fold for WideSums {
    fn width(&self) -> usize {
        2
    }

    fn reserve(&mut self, groups: usize) {
        self.0.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.0.resize(groups, WideSum::default());
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
        grouping.each(&mut self.0, wide_terms(values)?, WideSum::add);
        Ok(())
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        let carries = state[1].ints().expect("an integer is stored as one").to_buffer::<i64>();
        grouping.each(&mut self.0, &carries, |sum, carries| sum.carries += carries);
        self.update(grouping, &state[0])
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        let (lows, carries) = self.0.iter().map(|sum| (sum.low, sum.carries)).unzip();
        Ok(vec![wide_column(lows, nulls), int64_column(carries, None)])
    }

    fn state_of_rows(&self, values: &Column) -> Result<Vec<Column>> {
        Ok(vec![
            wide_column(wide_terms(values)?, values.nulls().cloned()),
            Column::constant(0i64.into(), values.rows()),
        ])
    }

    fn into_results(
        self: Box<Self>,
        call: &AggregateCall,
        counts: Option<&[i64]>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        whole_results(call, &self.0, counts, nulls)
    }
}
