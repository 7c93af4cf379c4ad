//! `sum` and `avg` of decimals, durations, and integers of any width.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Decimal256Array},
    buffer::NullBuffer,
    datatypes::{DataType, i256},
};
use baton_columns::Column;

use super::result::whole_results;
use crate::{
    Accumulator, Grouping, Result, Signature,
    exact::{WideSum, wide_terms},
    int64_column,
};

pub(super) struct WideSums {
    is_mean: bool,
    pub sums: Vec<WideSum>,
}

impl WideSums {
    pub fn new(is_mean: bool) -> Self {
        Self { is_mean, sums: Vec::new() }
    }
}

fn wide_column(values: Vec<i256>, nulls: Option<NullBuffer>) -> Column {
    let array = Decimal256Array::new(values.into(), nulls).with_data_type(DataType::Decimal256(76, 0));
    Column::from_arrow(&(Arc::new(array) as ArrayRef))
}

impl Accumulator for WideSums {
    fn width(&self) -> usize {
        2
    }

    fn needs_counts(&self) -> bool {
        self.is_mean
    }

    fn reserve(&mut self, groups: usize) {
        self.sums.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.sums.resize(groups, WideSum::default());
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        let values = &arguments[0];
        grouping.each(&mut self.sums, wide_terms(values)?, WideSum::add);
        Ok(())
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        let carries = state[1].ints().expect("an integer is stored as one").to_buffer::<i64>();
        grouping.each(&mut self.sums, &carries, |sum, carries| sum.carries += carries);
        self.update(grouping, &state[0..=0])
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        let (lows, carries) = self.sums.iter().map(|sum| (sum.low, sum.carries)).unzip();
        Ok(vec![wide_column(lows, nulls), int64_column(carries, None)])
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        let values = &arguments[0];
        Ok(vec![
            wide_column(wide_terms(values)?, values.nulls().cloned()),
            Column::constant(0i64.into(), values.rows()),
        ])
    }

    fn into_results(
        self: Box<Self>,
        call: &Signature,
        counts: Option<Vec<i64>>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        whole_results(call, &self.sums, counts.as_deref(), nulls)
    }
}
