//! Fits the offsets of a `RANGE` frame to the `ORDER BY` value that they are measured on.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use baton_plan::SortKey;
use datafusion_common::ScalarValue;
use datafusion_expr::{
    WindowFrame,
    WindowFrameBound::{Following, Preceding},
    WindowFrameUnits,
};

use super::Result;
use crate::{query::LEAST_STEP, sql_error::SqlError, types::type_name};

pub(super) fn fitted_frame(written: &WindowFrame, order_by: &[SortKey]) -> Result<WindowFrame> {
    let mut frame = written.clone();
    for bound in [&mut frame.start_bound, &mut frame.end_bound] {
        if let (WindowFrameUnits::Range, Preceding(offset) | Following(offset), [key, ..]) =
            (written.units, bound, order_by)
            && !offset.is_null()
        {
            *offset = fitted_offset(offset, &key.value.data_type).map_err(|error| error.near("range"))?;
        }
    }
    Ok(frame)
}

fn fitted_offset(offset: &ScalarValue, key: &DataType) -> Result<ScalarValue> {
    use ScalarValue::{Decimal128, Float64, Int64, IntervalMonthDayNano};
    let is_negative = match *offset {
        Int64(Some(number)) => number < 0,
        Decimal128(Some(number), ..) => number < 0,
        Float64(Some(number)) => number < 0.0 || number.is_nan(),
        IntervalMonthDayNano(Some(it)) => it.months < 0 || it.days < 0 || it.nanoseconds < 0,
        _ => false,
    };
    if is_negative {
        return Err(SqlError::new("the offset of a RANGE frame is negative", "swap PRECEDING and FOLLOWING"));
    }
    match (offset, key) {
        (&Float64(Some(LEAST_STEP)), _) => match key {
            DataType::Date32 => Ok(ScalarValue::new_interval_mdn(0, 1, 0)),
            DataType::Timestamp(..) => Ok(ScalarValue::new_interval_mdn(0, 0, 1)),
            DataType::Decimal128(_, scale) => Ok(Decimal128(Some(1), DECIMAL128_MAX_PRECISION, *scale)),
            whole if whole.is_integer() => Ok(Int64(Some(1))),
            _ => {
                let cause = format!("EXCLUDE cannot be used in a RANGE frame that is measured on a {}", type_name(key));
                Err(SqlError::new(cause, "order by a cast of it to DECIMAL"))
            }
        },
        // By way of its digits, which gives the nearest float.
        (Int64(_) | Decimal128(..) | Float64(_), _) if key.is_floating() => {
            Ok(offset.cast_to(&DataType::Utf8)?.cast_to(key)?)
        }
        (Int64(_) | Decimal128(..), _) if key.is_numeric() => Ok(offset.clone()),
        (&Int64(Some(days)), DataType::Date32) if let Ok(days) = i32::try_from(days) => {
            Ok(ScalarValue::new_interval_mdn(0, days, 0))
        }
        (IntervalMonthDayNano(_), DataType::Date32 | DataType::Timestamp(..)) => Ok(offset.clone()),
        _ => {
            let cause = format!("this offset of a RANGE frame cannot be measured on a {}", type_name(key));
            Err(SqlError::new(cause, "write digits for a number, and INTERVAL '2' HOUR or the like for a timestamp"))
        }
    }
}
