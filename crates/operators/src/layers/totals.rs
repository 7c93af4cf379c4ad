//! Aggregates the rows of each group, a whole layer at a time.

use arrow::datatypes::DataType;
use baton_columns::{Column, Int, Ints, Kernels, Selection, simd, with_ints};
use baton_functions::{
    Decomposition, Grouping,
    ordering::{float_to_ordinal, ordinal_to_float},
    sum_layers,
};
use baton_plan::{AggregateCall, AggregateFunction};

use super::Layers;
use crate::{
    Result,
    aggregate::{Call, any_nulls},
    order::Direction,
};

impl Layers {
    /// The result of `call` for each group.
    pub fn total(&self, call: &AggregateCall, arguments: &[Column]) -> Result<Column> {
        if let Some(totals) = self.total_of_floats(call, arguments) {
            return Ok(Column::from_floats(totals, None));
        }
        if let Some(totals) = self.total_of_ints(call, arguments) {
            return Ok(Column::from_ints(call.data_type.clone(), totals, None));
        }
        if let Some(rows) = self.best_rows(call, arguments) {
            return Ok(arguments[0].take(&rows));
        }
        let mut state = Call::new(call, 0, Kernels::Fast);
        state.update(
            &Grouping::Ids(Vec::from_iter(0..self.groups as u32).repeat(self.count)),
            self.groups,
            arguments,
        )?;
        state.into_results()
    }

    /// The rows that an `arg_min` or an `arg_max` picks, unless some tie in both arguments.
    fn best_rows(&self, call: &AggregateCall, arguments: &[Column]) -> Option<Selection> {
        let descending = call.function == AggregateFunction::ARG_MAX;
        ((descending || call.function == AggregateFunction::ARG_MIN) && any_nulls(arguments).is_none()).then_some(())?;
        let directions = [Direction { descending, ..Direction::ASCENDING }, Direction::BY_BITS];
        self.only_rows(&self.firsts(&[arguments[1].clone(), arguments[0].clone()], &directions))
    }

    fn total_of_ints(&self, call: &AggregateCall, arguments: &[Column]) -> Option<Ints> {
        (!call.distinct && call.data_type.is_signed_integer() && any_nulls(arguments).is_none()).then_some(())?;
        if call.function == AggregateFunction::COUNT {
            return Some(Ints::repeat(self.count as i64, self.groups));
        }
        let [values] = arguments else { return None };
        let ints = values.ints().filter(|_| values.data_type().is_integer())?;
        let (min, max, count) = (ints.min(), ints.max(), self.count as i64);
        with_ints!(ints, |slots| match call.function {
            it if it == AggregateFunction::MIN => Some(Ints::bounded(self.fold(slots, |it| it, Ord::min), min, max)),
            it if it == AggregateFunction::MAX => Some(Ints::bounded(self.fold(slots, |it| it, Ord::max), min, max)),
            it if it == AggregateFunction::SUM && call.data_type == DataType::Int64 => {
                let (min, max) = (min.checked_mul(count)?, max.checked_mul(count)?);
                Some(Ints::bounded(self.fold(slots, Int::wide, |sum, term| sum + term), min, max))
            }
            _ => None,
        })
    }

    /// Combines the `measure` of each group's values by `step`.
    #[inline(always)]
    pub(super) fn fold<T: Copy, R: Copy>(
        &self,
        values: &[T],
        measure: impl Fn(T) -> R + Copy,
        step: impl Fn(R, R) -> R + Copy,
    ) -> Vec<R> {
        let mut totals = simd::map(&values[..self.groups], measure);
        for layer in values.chunks(self.groups).skip(1) {
            let totals = &mut totals[..];
            simd::vectorised(
                #[inline(always)]
                move |_| {
                    let (measure, step) = (measure, step);
                    for (total, &next) in totals.iter_mut().zip(layer) {
                        *total = step(*total, measure(next));
                    }
                },
            );
        }
        totals
    }

    fn total_of_floats(&self, call: &AggregateCall, arguments: &[Column]) -> Option<Vec<f64>> {
        let values = arguments.first().filter(|_| !call.distinct && call.data_type == DataType::Float64)?;
        let floats = values.floats().filter(|_| values.nulls().is_none())?;
        if call.function == AggregateFunction::SUM {
            return Some(sum_layers(floats, self.groups));
        }
        if call.function.decomposition() == Some(Decomposition::Mean) {
            let count = self.count as f64;
            return Some(simd::map(&sum_layers(floats, self.groups), move |sum| sum / count));
        }
        let flip =
            -([AggregateFunction::MIN, AggregateFunction::MAX].iter().position(|it| *it == call.function)? as i64);
        let least = self.fold(floats, move |float| float_to_ordinal(float) ^ flip, i64::min);
        Some(simd::map(&least, move |least| ordinal_to_float(least ^ flip)))
    }
}
