//! `sum` and `avg` of integers, at the price of a 64-bit addition for each row.

use arrow::{
    buffer::NullBuffer,
    datatypes::{DataType, i256},
};
use baton_columns::{Column, Ints};

use super::result::{has_plain_results, plain_results, whole_results};
use crate::{Accumulator, Grouping, Result, Signature, exact::WideSum, int64_column};

/// A group's sum is `low + carries * 2^64`.
#[derive(Default)]
pub(super) struct IntSums {
    is_mean: bool,
    lows: Vec<i64>,
    /// Empty until some sum may have left 64 bits.
    carries: Vec<i64>,
    /// No sum is further from zero. While that fits in 64 bits, no addition needs a check.
    reach: u128,
}

impl IntSums {
    pub fn new(is_mean: bool) -> Self {
        Self { is_mean, ..Self::default() }
    }

    fn add(&mut self, grouping: &Grouping, ints: &Ints) {
        let greatest = ints.min().unsigned_abs().max(ints.max().unsigned_abs());
        self.reach = self.reach.saturating_add(u128::from(greatest) * ints.len() as u128);
        if self.reach <= i64::MAX as u128 {
            return grouping.add(&mut self.lows, ints);
        }
        self.carries.resize(self.lows.len(), 0);
        for (&group, &term) in grouping.ids().iter().zip(&ints.to_buffer::<i64>()) {
            let (low, wrapped) = self.lows[group as usize].overflowing_add(term);
            self.lows[group as usize] = low;
            if wrapped {
                self.carries[group as usize] += term.signum();
            }
        }
    }
}

fn ints(column: &Column) -> &Ints {
    column.ints().expect("an integer is stored as one")
}

impl Accumulator for IntSums {
    fn width(&self) -> usize {
        2
    }

    fn needs_counts(&self) -> bool {
        self.is_mean
    }

    fn reserve(&mut self, groups: usize) {
        self.lows.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.lows.resize(groups, 0);
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        let values = &arguments[0];
        self.add(grouping, ints(values));
        Ok(())
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        self.add(grouping, ints(&state[0]));
        if state[1].as_constant() != Some(&0i64.into()) {
            self.carries.resize(self.lows.len(), 0);
            grouping.add(&mut self.carries, ints(&state[1]));
        }
        Ok(())
    }

    fn into_state(mut self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        let carries = if self.carries.iter().all(|&carries| carries == 0) {
            Column::constant(0i64.into(), self.lows.len())
        } else {
            self.carries.resize(self.lows.len(), 0);
            int64_column(self.carries, None)
        };
        Ok(vec![int64_column(self.lows, nulls), carries])
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        let values = &arguments[0];
        let lows = Column::from_ints(DataType::Int64, ints(values).clone(), values.nulls().cloned());
        Ok(vec![lows, Column::constant(0i64.into(), values.rows())])
    }

    fn into_results(
        mut self: Box<Self>,
        call: &Signature,
        counts: Option<Vec<i64>>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        if has_plain_results(call, self.is_mean) && self.carries.iter().all(|&carries| carries == 0) {
            return plain_results(call, self.lows, counts.as_deref(), nulls);
        }
        self.carries.resize(self.lows.len(), 0);
        let wide = |(&low, &carries): (&i64, &i64)| WideSum {
            low: i256::from_i128(i128::from(low) + (i128::from(carries) << 64)),
            carries: 0,
        };
        whole_results(
            call,
            &self.lows.iter().zip(&self.carries).map(wide).collect::<Vec<_>>(),
            counts.as_deref(),
            nulls,
        )
    }
}
