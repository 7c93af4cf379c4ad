//! `range` and `generate_series` of dates and timestamps.
//!
//! DataFusion's list functions refuse a step of hours between two dates, drop the last date of a `range` whose step does
//! not divide it, and drop the last timestamp if one more step would overflow. Its series of integers are sound.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Int64Array, ListArray, timezone::Tz},
    buffer::{NullBuffer, OffsetBuffer},
    compute::{CastOptions, cast_with_options},
    datatypes::{
        DataType, Date32Type, Field, FieldRef, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
        TimestampNanosecondType,
    },
};
use baton_types::{END_OF_LISTS, add_intervals, times_on_the_clock};
use datafusion_common::{Result, ScalarValue, exec_err, internal_err};
use datafusion_expr::{ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature};

/// Wraps one of DataFusion's two functions, and takes the same arguments.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct Series(pub Arc<ScalarUDF>);

impl ScalarUDFImpl for Series {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    /// A series between two dates has dates only if its step is known to be whole days.
    fn return_field_from_args(&self, call: ReturnFieldArgs) -> Result<FieldRef> {
        let types: Vec<_> = call.arg_fields.iter().map(|field| field.data_type().clone()).collect();
        let steps_by_days = matches!(
            call.scalar_arguments.get(2),
            Some(Some(ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano { nanoseconds: 0, .. }))))
        );
        let data_type = match self.return_type(&types)? {
            DataType::List(item) if item.data_type() == &DataType::Date32 && !steps_by_days => {
                DataType::new_list(DataType::Timestamp(TimeUnit::Nanosecond, None), true)
            }
            other => other,
        };
        Ok(Arc::new(Field::new(self.name(), data_type, true)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let item = match call.return_type() {
            DataType::List(item) if item.data_type().is_temporal() => item.clone(),
            _ => return self.0.invoke_with_args(call),
        };
        let [starts, stops, steps] = &call.args[..] else { return internal_err!("a series of times has a step") };
        let bounds = |bounds: &ColumnarValue| -> Result<Int64Array> {
            let mut bounds = bounds.to_array(call.number_rows)?;
            // A start without a zone is a time on the clock of the stop.
            if let DataType::Timestamp(_, None) = item.data_type() {
                bounds = times_on_the_clock(&bounds)?;
            }
            let bounds = exactly(&bounds, item.data_type())?;
            Ok(exactly(&bounds, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
        };
        let (starts, stops, steps) = (bounds(starts)?, bounds(stops)?, steps.to_array(call.number_rows)?);
        let calendar = Calendar::of(item.data_type())?;
        let (mut items, mut lengths) = (vec![], vec![]);
        for row in starts.iter().zip(&stops).zip(steps.as_primitive::<IntervalMonthDayNanoType>()) {
            let before = items.len();
            if let ((Some(start), Some(stop)), Some(step)) = row {
                self.extend(&mut items, &calendar, [start, stop], step)?;
            }
            lengths.push(items.len() - before);
        }
        let items = exactly(&(Arc::new(Int64Array::from(items)) as ArrayRef), item.data_type())?;
        let nulls = NullBuffer::union(NullBuffer::union(starts.nulls(), stops.nulls()).as_ref(), steps.nulls());
        Ok(ColumnarValue::Array(Arc::new(ListArray::try_new(item, OffsetBuffer::from_lengths(lengths), items, nulls)?)))
    }
}

impl Series {
    /// Adds one row's series to `items`.
    fn extend(
        &self,
        items: &mut Vec<i64>,
        calendar: &Calendar,
        [start, stop]: [i64; 2],
        step: IntervalMonthDayNano,
    ) -> Result<()> {
        let parts = [step.months.into(), step.days.into(), step.nanoseconds];
        let ascends = parts.iter().any(|&part| part > 0);
        if ascends == parts.iter().any(|&part| part < 0) {
            return exec_err!("the step of `{}` must not be zero, nor have both signs", self.name());
        }
        let includes_stop = self.name() == "generate_series";
        let is_within = |item: &i64| if *item == stop { includes_stop } else { (*item < stop) == ascends };
        let mut next = Some(start);
        while let Some(item) = next.filter(is_within) {
            items.push(item);
            next = calendar.add(item, step);
            // Samoa skipped a whole day, so a step back over it goes nowhere.
            if next.is_some_and(|next| if ascends { next <= item } else { next >= item }) {
                return exec_err!("the step of `{}` cannot get past a change of the clocks", self.name());
            }
        }
        Ok(())
    }
}

/// How a step is added to an item.
enum Calendar {
    /// Items are days since 1970.
    Dates,
    /// Items are nanoseconds since 1970, and days and months are those of this time zone, which has this name.
    Timestamps(Tz, Arc<str>),
}

impl Calendar {
    fn of(item: &DataType) -> Result<Self> {
        let DataType::Timestamp(_, zone) = item else { return Ok(Self::Dates) };
        let name = zone.clone().unwrap_or("+00".into());
        Ok(Self::Timestamps(name.parse()?, name))
    }

    /// `None` if the type has no such value.
    fn add(&self, item: i64, step: IntervalMonthDayNano) -> Option<i64> {
        let Self::Timestamps(zone, name) = self else {
            return Date32Type::add_month_day_nano_opt(item.try_into().ok()?, step).map(i64::from);
        };
        // Arrow's sum is the quicker, but has no result for a local time that the clocks skip or repeat, and a
        // wrong one where its list of their changes has ended.
        let sum = TimestampNanosecondType::add_month_day_nano(item, step, *zone);
        sum.filter(|&sum| sum.max(item) < END_OF_LISTS * 1_000_000_000).or_else(|| {
            let item = ScalarValue::TimestampNanosecond(Some(item), Some(name.clone())).to_array().ok()?;
            let sum = add_intervals(&item, &ScalarValue::IntervalMonthDayNano(Some(step)).to_array().ok()?, false);
            Some(sum.ok()?.as_primitive::<TimestampNanosecondType>().value(0))
        })
    }
}

fn exactly(array: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(array, data_type, &CastOptions { safe: false, ..Default::default() })?)
}
