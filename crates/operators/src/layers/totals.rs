//! Aggregates the rows of each group, a whole layer at a time.

use arrow::datatypes::DataType;
use baton_columns::{
    Column, Kernels,
    simd::{self, Side},
};
use baton_functions::{
    Grouping,
    ordering::{float_to_ordinal, ordinal_to_float},
    sum_layers,
};
use baton_plan::{AggregateCall, AggregateFunction};

use super::Layers;
use crate::{Result, aggregate::Call};

impl Layers {
    /// The result of `call` for each group.
    pub fn total(&self, call: &AggregateCall, arguments: &[Column]) -> Result<Column> {
        if let Some(totals) = self.total_of_floats(call, arguments) {
            return Ok(Column::from_floats(totals, None));
        }
        let mut state = Call::new(call, 0, Kernels::Fast);
        state.update(
            &Grouping::Ids(Vec::from_iter(0..self.groups as u32).repeat(self.count)),
            self.groups,
            arguments,
        )?;
        state.into_results()
    }

    fn total_of_floats(&self, call: &AggregateCall, arguments: &[Column]) -> Option<Vec<f64>> {
        let values = arguments.first().filter(|_| !call.distinct && call.data_type == DataType::Float64)?;
        let floats = values.floats().filter(|_| values.nulls().is_none())?;
        if call.function == AggregateFunction::SUM {
            return Some(sum_layers(floats, self.groups));
        }
        let flip =
            -([AggregateFunction::MIN, AggregateFunction::MAX].iter().position(|it| *it == call.function)? as i64);
        let least = floats.chunks(self.groups).fold(vec![i64::MAX; self.groups], |least, layer| {
            let step = move |least: i64, float| least.min(float_to_ordinal(float) ^ flip);
            simd::zip(Side::Slots(&least), Side::Slots(layer), self.groups, step)
        });
        Some(simd::map(&least, move |least| ordinal_to_float(least ^ flip)))
    }
}
