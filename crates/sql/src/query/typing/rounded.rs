//! Keeps [`Origin::Rounding`] where the planner has made a column of a key, an aggregate or a window function.

use datafusion_common::{
    Column, Result,
    tree_node::{Transformed, TreeNode},
};
use datafusion_expr::{Expr, LogicalPlan, Operator, ScalarUDF, utils::grouping_set_to_exprlist};
use datafusion_functions::math::floor;

use super::{expression::typed, operand::Origin};
use crate::query::rounding::Rounding;

/// These give the type of their first argument.
const CALLS: [&str; 8] = ["sum", "min", "max", "first_value", "last_value", "nth_value", "lag", "lead"];

/// If `expr` divides, rounds each such column of `input` again, which changes no value.
pub fn show_roundings(expr: Expr, input: &LogicalPlan) -> Result<Expr> {
    let divides = expr.exists(|part| Ok(matches!(part, Expr::BinaryExpr(it) if it.op == Operator::Divide)))?;
    if divides { round_again(expr, input) } else { Ok(expr) }
}

fn round_again(expr: Expr, input: &LogicalPlan) -> Result<Expr> {
    let round = |part: Expr| match &part {
        Expr::Column(column) if origin(column, input) == Some(Origin::Rounding) => {
            Ok(Transformed::yes(ScalarUDF::from(Rounding::new(floor())).call(vec![part])))
        }
        _ => Ok(Transformed::no(part)),
    };
    Ok(expr.transform_up(round)?.data)
}

fn origin(column: &Column, operator: &LogicalPlan) -> Option<Origin> {
    let fields = operator.schema().fields();
    let place = operator.schema().maybe_index_of_column(column).filter(|&at| fields[at].data_type().is_integer())?;
    let (calls, keys, input) = match operator {
        LogicalPlan::Filter(it) => return origin(column, &it.input),
        LogicalPlan::Window(it) => (&it.window_expr, vec![], &it.input),
        LogicalPlan::Aggregate(it) => (&it.aggr_expr, grouping_set_to_exprlist(&it.group_expr).ok()?, &it.input),
        _ => return None,
    };
    let call = calls.iter().nth_back(fields.len() - 1 - place);
    let Some(maker) = call.or(keys.get(place).copied()) else { return origin(column, input) };
    let value = match maker.clone().unalias() {
        Expr::AggregateFunction(it) => it.params.args.first().filter(|_| CALLS.contains(&it.func.name()))?.clone(),
        Expr::WindowFunction(it) => it.params.args.first().filter(|_| CALLS.contains(&it.fun.name()))?.clone(),
        key => key,
    };
    Some(typed(round_again(value, input).ok()?, input.schema()).ok()?.origin)
}
