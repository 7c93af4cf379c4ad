//! Compares intervals by their length.
//!
//! Arrow compares the months, then the days, then the rest, so 100 days would be less than a month.

use std::sync::Arc;

use arrow::{
    array::AsArray,
    datatypes::{DataType, Decimal128Type, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit},
    temporal_conversions::NANOSECONDS_IN_DAY,
};
use baton_plan::{Expr, ExprKind};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::{ColumnarValue, Operator, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility};

use super::operation::repeatable;
use crate::{
    algebra::{
        expr::{case, cast, is_null, null, test},
        instants::nanoseconds,
    },
    sql_error::SqlError,
};

/// As in PostgreSQL and DuckDB, a month counts as 30 days and a day as 24 hours.
const DAYS_IN_A_MONTH: i128 = 30;
const LENGTH: DataType = DataType::Decimal128(38, 0);

/// What a comparison looks at: the length of an interval in nanoseconds, and any other value as it is.
pub(super) fn comparable(value: Expr) -> Expr {
    if !matches!(value.data_type, DataType::Interval(_)) {
        return value;
    }
    let interval = cast(value, &DataType::Interval(IntervalUnit::MonthDayNano));
    match &interval.kind {
        ExprKind::Literal(ScalarValue::IntervalMonthDayNano(known)) => {
            return Expr::literal(ScalarValue::Decimal128(known.map(length), 38, 0));
        }
        ExprKind::Function(function, durations) if function.name() == "to_interval" => {
            return nanoseconds(durations[0].clone());
        }
        _ => {}
    }
    let function = Length(Signature::any(1, Volatility::Immutable));
    Expr { kind: ExprKind::Function(Arc::new(function.into()), vec![interval]), data_type: LENGTH }
}

/// Refuses an interval in a place that keeps one of several equal values. `1 month` and `30 days` are equal, but give
/// different dates when they are added to one, and nothing says which of them to keep.
pub fn refuse_as_key(data_type: &DataType, place: &str) -> super::Result<()> {
    if !matches!(data_type, DataType::Interval(_)) {
        return Ok(());
    }
    let hint = "use a number, such as `date_part('epoch', x)`, or the difference of two timestamps";
    Err(SqlError::new(format!("an INTERVAL in {place} is not supported"), hint))
}

/// `least` with [`Operator::Lt`] and `greatest` with [`Operator::Gt`]. They skip NULLs, and take the first of equals.
pub(super) fn extreme(operator: Operator, intervals: Vec<Expr>, data_type: &DataType) -> super::Result<Expr> {
    intervals.into_iter().try_fold(null(data_type), |best, next| {
        let (best, next) = (repeatable(best, 3)?, cast(repeatable(next, 2)?, data_type));
        let is_better = test(comparable(next.clone()), operator, comparable(best.clone()));
        Ok(case(vec![(test(is_null(best.clone()), Operator::Or, is_better), next)], best))
    })
}

fn length(interval: IntervalMonthDayNano) -> i128 {
    let days = i128::from(interval.months) * DAYS_IN_A_MONTH + i128::from(interval.days);
    days * i128::from(NANOSECONDS_IN_DAY) + i128::from(interval.nanoseconds)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Length(Signature);

impl ScalarUDFImpl for Length {
    fn name(&self) -> &str {
        "interval_length"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(LENGTH)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let intervals = call.args[0].to_array(call.number_rows)?;
        let lengths = intervals.as_primitive::<IntervalMonthDayNanoType>().unary::<_, Decimal128Type>(length);
        Ok(ColumnarValue::Array(Arc::new(lengths.with_data_type(LENGTH))))
    }
}
