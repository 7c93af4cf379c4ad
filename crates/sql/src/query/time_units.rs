//! Keeps timestamps out of nanoseconds, which end in 2262, unless they are in that unit already or it was asked for.
//!
//! To DataFusion `TIMESTAMP` means nanoseconds, and it also casts to them wherever a date or a text meets a timestamp.
//! So 9999-12-31 would be an error. Once it has coerced a plan, each such cast becomes a [`ToTimestamp`], whose unit
//! follows its argument's type, and the plan is coerced again. What then meets real nanoseconds is still cast to them.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use datafusion_common::{
    Result, ScalarValue, internal_err,
    tree_node::{Transformed, TreeNode},
};
use datafusion_expr::{
    Cast, ColumnarValue, Expr, LogicalPlan, LogicalPlanBuilder, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, TryCast, Volatility, lit,
};

use super::written_types::is_written_in_full;

/// The plan says whether it has changed, and so must be coerced again.
pub fn in_plan(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up_with_subqueries(|operator| {
        operator.map_expressions(in_expression)?.map_data(|operator| match operator {
            // Coercion leaves their types as they are.
            LogicalPlan::Values(rows) if rows.values.iter().flatten().any(|value| ToTimestamp::of(value).is_some()) => {
                let untyped = |value| match value {
                    Expr::Literal(ScalarValue::TimestampNanosecond(None, _), _) => lit(ScalarValue::Null),
                    other => other,
                };
                let rows = rows.values.into_iter().map(|row| row.into_iter().map(untyped).collect());
                LogicalPlanBuilder::values(rows.collect())?.build()
            }
            other => Ok(other),
        })
    })
}

pub fn in_expression(expr: Expr) -> Result<Transformed<Expr>> {
    expr.transform_up(|expr| {
        let is_try = matches!(expr, Expr::TryCast(_));
        match expr {
            Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })
                if is_unasked(&field) && !needs_nanoseconds(&value) =>
            {
                let DataType::Timestamp(_, zone) = field.data_type() else { unreachable!("it is in nanoseconds") };
                let function =
                    ToTimestamp { zone: zone.clone(), is_try, signature: Signature::any(1, Volatility::Immutable) };
                Ok(Transformed::yes(ScalarUDF::from(function).call(vec![*value])))
            }
            other => Ok(Transformed::no(other)),
        }
    })
}

fn is_unasked(field: &FieldRef) -> bool {
    matches!(field.data_type(), DataType::Timestamp(TimeUnit::Nanosecond, _)) && !is_written_in_full(field)
}

fn needs_nanoseconds(value: &Expr) -> bool {
    let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = value else { return false };
    let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction);
    fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0')
}

/// A cast to a timestamp in microseconds, or in nanoseconds if its argument may count them.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct ToTimestamp {
    zone: Option<Arc<str>>,
    pub is_try: bool,
    signature: Signature,
}

impl ToTimestamp {
    /// The cast that `expr` is, if it is one, and its argument.
    pub fn of(expr: &Expr) -> Option<(&Self, &Expr)> {
        let Expr::ScalarFunction(call) = expr else { return None };
        Some((call.func.inner().downcast_ref()?, &call.args[0]))
    }
}

impl ScalarUDFImpl for ToTimestamp {
    fn name(&self) -> &str {
        "cast to timestamp"
    }

    /// As for any cast, so that the operators above still find their column.
    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(arguments[0].schema_name().to_string())
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        let is_fine = matches!(arguments[0], DataType::Timestamp(TimeUnit::Nanosecond, _)) || arguments[0].is_numeric();
        Ok(DataType::Timestamp(if is_fine { TimeUnit::Nanosecond } else { TimeUnit::Microsecond }, self.zone.clone()))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("a cast to a timestamp is lowered, and never called")
    }
}
