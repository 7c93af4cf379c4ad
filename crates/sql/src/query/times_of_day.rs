//! Lets times of day in different units be compared. DataFusion has no common type for them, and its `TIME '12:00:00'` is in
//! nanoseconds, where a file's column seldom is.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion_common::{DFSchema, Result, tree_node::Transformed};
use datafusion_expr::{
    Case, Expr, ExprSchemable, Operator, cast,
    planner::{ExprPlanner, PlannerResult, RawBinaryExpr},
};
use datafusion_sql::sqlparser::ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};

/// For the operators, whose types DataFusion checks as it plans them.
#[derive(Debug)]
pub struct TimesOfDay;

impl ExprPlanner for TimesOfDay {
    fn plan_binary_op(&self, mut test: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        if matches!(test.op, Eq | NotEq | Lt | LtEq | Gt | GtEq) {
            to_nanoseconds(vec![&mut test.left, &mut test.right], schema);
        }
        Ok(PlannerResult::Original(test))
    }
}

/// For the other comparisons, before they are coerced.
pub fn in_one_unit(mut test: Expr, schema: &DFSchema) -> Transformed<Expr> {
    // The result is cast back to its unit, which would cut a text that comes first.
    if matches!(&test, Expr::ScalarFunction(call) if call.name() == "nullif"
        && call.args.first().is_some_and(|first| unit(first, schema).is_some()))
        && let Ok(own) = test.get_type(schema)
        && let Expr::ScalarFunction(call) = &mut test
        && to_nanoseconds(call.args.iter_mut().collect(), schema)
    {
        return Transformed::yes(cast(test, own));
    }
    let operands = match &mut test {
        Expr::Between(it) => vec![&mut *it.expr, &mut *it.low, &mut *it.high],
        Expr::InList(it) => [&mut *it.expr].into_iter().chain(&mut it.list).collect(),
        Expr::BinaryExpr(it) if matches!(it.op, Operator::IsDistinctFrom | Operator::IsNotDistinctFrom) => {
            vec![&mut *it.left, &mut *it.right]
        }
        Expr::Case(Case { expr: Some(value), when_then_expr: arms, .. }) => {
            [&mut **value].into_iter().chain(arms.iter_mut().map(|(when, _)| &mut **when)).collect()
        }
        _ => vec![],
    };
    let has_changed = to_nanoseconds(operands, schema);
    Transformed::new_transformed(test, has_changed)
}

/// Casts the times among `operands` if their units differ, and says whether they do. A text counts as nanoseconds, so that
/// it keeps all its digits.
fn to_nanoseconds(operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let has_text = operands.iter().any(|operand| operand.get_type(schema).is_ok_and(|it| it.is_string()));
    let times: Vec<_> = operands.into_iter().filter_map(|operand| Some((unit(operand, schema)?, operand))).collect();
    if times.iter().all(|(unit, _)| *unit == if has_text { TimeUnit::Nanosecond } else { times[0].0 }) {
        return false;
    }
    for (_, time) in times {
        *time = cast(std::mem::take(time), DataType::Time64(TimeUnit::Nanosecond));
    }
    true
}

fn unit(value: &Expr, schema: &DFSchema) -> Option<TimeUnit> {
    if let Ok(DataType::Time32(unit) | DataType::Time64(unit)) = value.get_type(schema) { Some(unit) } else { None }
}
