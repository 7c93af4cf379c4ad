//! Keeps timestamps out of nanoseconds, which end in 2262, unless they are in that unit already or it was asked for.
//!
//! To DataFusion `TIMESTAMP` means nanoseconds, and it also casts to them wherever a date or a text meets a timestamp.
//! So 9999-12-31 would be an error. Once it has coerced a plan, each such cast becomes a [`ToTimestamp`], whose unit
//! follows its argument's type, and the plan is coerced again. What then meets real nanoseconds is still cast to them.

use std::{collections::HashMap, convert::Infallible};

use arrow::datatypes::{DataType, FieldRef, TimeUnit};
use baton_types::map_leaves;
use datafusion_common::{
    Result, ScalarValue, internal_err,
    tree_node::{Transformed, TreeNode, TreeNodeRecursion},
};
use datafusion_expr::{
    Cast, ColumnarValue, Expr, LogicalPlan, LogicalPlanBuilder, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, TryCast, Volatility, lit,
};

use super::written_types::is_written_in_full;

/// The plan says whether it has changed, and so must be coerced again.
pub fn in_plan(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    plan.transform_up_with_subqueries(|operator| {
        let changed = operator.map_expressions(in_expression)?;
        match changed.data {
            // Coercion leaves their types as they are.
            LogicalPlan::Values(rows) if changed.transformed => {
                Ok(Transformed::yes(LogicalPlanBuilder::values(rows.values)?.build()?))
            }
            _ => Ok(changed),
        }
    })
}

/// A subquery's reference to an outer column has a copy of the type that the column had at first. This corrects those
/// whose column is no longer in nanoseconds. It goes by the aliases of tables, which are unique.
pub fn in_outer_references(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mut fields = HashMap::new();
    plan.apply_with_subqueries(|operator| {
        if let LogicalPlan::SubqueryAlias(table) = operator {
            fields.extend(table.schema.columns().into_iter().zip(table.schema.fields().iter().cloned()));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    let correct = |expr| match expr {
        Expr::OuterReferenceColumn(copy, column)
            if let Some(field) = fields.get(&column)
                && has_nanoseconds(copy.data_type())
                && !has_nanoseconds(field.data_type()) =>
        {
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field.clone(), column)))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(|operator| operator.map_expressions(|expr| expr.transform_up(correct)))
}

pub fn in_expression(expr: Expr) -> Result<Transformed<Expr>> {
    let call = |value, wanted: &DataType, is_try| {
        let signature = Signature::any(1, Volatility::Immutable);
        let function = ToTimestamp { wanted: wanted.clone(), is_try, signature };
        Ok(Transformed::yes(ScalarUDF::from(function).call(vec![value])))
    };
    expr.transform_up(|expr| {
        let is_try = matches!(expr, Expr::TryCast(_));
        match expr {
            Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field })
                if is_unasked(&field) && !needs_nanoseconds(&value) =>
            {
                let is_repeated = ToTimestamp::of(&value).is_some_and(|(cast, _)| cast.wanted == *field.data_type());
                if is_repeated { Ok(Transformed::yes(*value)) } else { call(*value, field.data_type(), is_try) }
            }
            // Coercion has given a NULL this type.
            Expr::Literal(known, _) if known.is_null() && has_nanoseconds(&known.data_type()) => {
                call(lit(ScalarValue::Null), &known.data_type(), false)
            }
            Expr::BinaryExpr(mut sum) if is_fine_time(&sum.left) || is_fine_time(&sum.right) => {
                for side in [&mut sum.left, &mut sum.right] {
                    if let Some((cast, date)) = ToTimestamp::of(side) {
                        **side = Expr::Cast(Cast::new(Box::new(date.clone()), cast.wanted.clone()));
                    }
                }
                Ok(Transformed::yes(Expr::BinaryExpr(sum)))
            }
            other => Ok(Transformed::no(other)),
        }
    })
}

fn is_unasked(field: &FieldRef) -> bool {
    match field.data_type() {
        DataType::List(item) => is_unasked(item),
        DataType::Struct(fields) => {
            fields.iter().any(is_unasked) && fields.iter().all(|it| is_unasked(it) || !has_nanoseconds(it.data_type()))
        }
        other => has_nanoseconds(other) && !is_written_in_full(field),
    }
}

/// A number that is cast to a timestamp counts nanoseconds.
fn is_count(data_type: &DataType) -> bool {
    if let DataType::List(item) = data_type { is_count(item.data_type()) } else { data_type.is_numeric() }
}

fn has_nanoseconds(data_type: &DataType) -> bool {
    in_microseconds(data_type) != *data_type
}

fn in_microseconds(data_type: &DataType) -> DataType {
    let Ok(coarser) = map_leaves(data_type, &mut |leaf| {
        Ok::<_, Infallible>(match leaf {
            DataType::Timestamp(TimeUnit::Nanosecond, zone) => DataType::Timestamp(TimeUnit::Microsecond, zone.clone()),
            other => other.clone(),
        })
    });
    coarser
}

/// Whether it is what coercion makes of a time of day that is added to a date, and that time may have nanoseconds.
fn is_fine_time(value: &Expr) -> bool {
    let Expr::Cast(Cast { expr: count, field }) = value else { return false };
    let (Expr::Cast(Cast { expr: time, .. }), DataType::Duration(TimeUnit::Nanosecond)) = (&**count, field.data_type())
    else {
        return false;
    };
    let Expr::Cast(Cast { expr: text, .. }) = &**time else { return true };
    !matches!(**text, Expr::Literal(ScalarValue::Utf8(_), _)) || needs_nanoseconds(text)
}

fn needs_nanoseconds(value: &Expr) -> bool {
    let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = value else { return false };
    let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction);
    fraction.bytes().take_while(u8::is_ascii_digit).skip(6).any(|digit| digit != b'0')
}

/// A cast to a timestamp in microseconds, or in nanoseconds if its argument may count them. The timestamps may be inside
/// a list or a struct.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct ToTimestamp {
    /// In nanoseconds.
    pub wanted: DataType,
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
        let is_fine = has_nanoseconds(&arguments[0]) || is_count(&arguments[0]);
        Ok(if is_fine { self.wanted.clone() } else { in_microseconds(&self.wanted) })
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("a cast to a timestamp is lowered, and never called")
    }
}
