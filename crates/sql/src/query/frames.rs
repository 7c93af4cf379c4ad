//! Keeps the number in a `RANGE` frame, such as `RANGE 0.5 PRECEDING`, as it is written.
//!
//! DataFusion holds it as text, and then casts it to the type of the `ORDER BY`. That would round it to a decimal's
//! scale, read it as months for a date, and make the frame unbounded if it is too large for an `INT`. An offset that
//! has a type already is left alone, and lowering checks it against the `ORDER BY`.

use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::{
    WindowFrameBound::{Following, Preceding},
    planner::{ExprPlanner, PlannerResult, RawWindowExpr},
};

#[derive(Debug)]
pub struct ExactOffsets;

impl ExprPlanner for ExactOffsets {
    fn plan_window(&self, mut window: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        for bound in [&mut window.window_frame.start_bound, &mut window.window_frame.end_bound] {
            if let Preceding(offset) | Following(offset) = bound
                && let ScalarValue::Utf8(Some(written)) = offset
                && let Some(number) = number(written)
            {
                *offset = number;
            }
        }
        Ok(PlannerResult::Original(window))
    }
}

fn number(written: &str) -> Option<ScalarValue> {
    let decimal = || {
        let (whole, fraction) = written.split_once('.').unwrap_or((written, ""));
        let digits = format!("{whole}{fraction}");
        let value = digits.parse().ok().filter(|_| digits.len() <= usize::from(DECIMAL128_MAX_PRECISION))?;
        Some(ScalarValue::Decimal128(Some(value), DECIMAL128_MAX_PRECISION, fraction.len() as i8))
    };
    let whole = written.parse::<i64>().ok().map(ScalarValue::from);
    whole.or_else(decimal).or_else(|| written.parse::<f64>().ok().map(ScalarValue::from))
}
