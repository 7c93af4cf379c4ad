//! `sum` and `avg` of integers, at the price of a 64-bit addition for each row.

use arrow::{
    buffer::NullBuffer,
    datatypes::{DataType, i256},
};
use baton_columns::{Column, Ints};
use baton_plan::AggregateCall;

use super::{fold::Fold, grouping::Grouping};
use crate::{
    Result,
    sum::{WideSum, has_plain_results, plain_results, whole_results},
};

/// A group's sum is `low + carries * 2^64`.
#[derive(Default)]
pub(super) struct IntSums {
    lows: Vec<i64>,
    /// Empty until some sum may have left 64 bits.
    carries: Vec<i64>,
    /// No sum is further from zero. While that fits in 64 bits, no addition needs a check.
    reach: u128,
}

impl IntSums {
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

pub(super) fn int64_column(values: Vec<i64>, nulls: Option<NullBuffer>) -> Column {
    Column::from_ints(DataType::Int64, Ints::new(values), nulls)
}

impl Fold for IntSums {
    fn width(&self) -> usize {
        2
    }

    fn reserve(&mut self, groups: usize) {
        self.lows.reserve(groups);
    }

    fn resize(&mut self, groups: usize) {
        self.lows.resize(groups, 0);
    }

    fn update(&mut self, grouping: &Grouping, values: &Column) -> Result<()> {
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

    fn state_of_rows(&self, values: &Column) -> Result<Vec<Column>> {
        let lows = Column::from_ints(DataType::Int64, ints(values).clone(), values.nulls().cloned());
        Ok(vec![lows, Column::constant(0i64.into(), values.rows())])
    }

    fn into_results(
        mut self: Box<Self>,
        call: &AggregateCall,
        counts: Option<&[i64]>,
        nulls: Option<NullBuffer>,
    ) -> Result<Column> {
        if has_plain_results(call) && self.carries.iter().all(|&carries| carries == 0) {
            return plain_results(call, self.lows, counts, nulls);
        }
        self.carries.resize(self.lows.len(), 0);
        let wide = |(&low, &carries): (&i64, &i64)| WideSum {
            low: i256::from_i128(i128::from(low) + (i128::from(carries) << 64)),
            carries: 0,
        };
        whole_results(call, &self.lows.iter().zip(&self.carries).map(wide).collect::<Vec<_>>(), counts, nulls)
    }
}
