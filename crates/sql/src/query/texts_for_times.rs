//! Has a text keep all its digits wherever it is compared with a time of day. Coercion casts it to the time's unit.
//!
//! SQL's own `TIME` is in nanoseconds, so a cast to a coarser time can only be coercion's. A comparison that has one, also
//! to a row or a list of such times, is made in nanoseconds instead. Any other such cast is checked as it is lowered.

use std::{convert::Infallible, sync::Arc};

use arrow::{
    compute::kernels::cast_utils::string_to_time_nanoseconds,
    datatypes::{DataType, TimeUnit},
};
use baton_types::{map_leaves, names_a_zone};
use datafusion_common::{DFSchema, Result, tree_node::Transformed};
use datafusion_expr::{
    Case, Cast, Expr, ExprSchemable, LogicalPlan, Projection, Subquery, cast,
    expr::{InSubquery, SetComparison, in_subquery_tuple_values},
};

use super::time_units::is_comparison;
use crate::algebra::expr::is_whole_number;

/// Coercion would cut a function's constant text at once, or make a date or a time of a number, and leave no cast to be
/// found. It leaves a cast of a constant alone.
pub fn shield_constants(mut expr: Expr, schema: &DFSchema) -> Transformed<Expr> {
    let mut has_changed = false;
    // The names of fields must stay constants.
    if let Expr::ScalarFunction(call) = &mut expr
        && !matches!(call.name(), "named_struct" | "get_field")
    {
        let meets_a_time = matches!(call.name(), "nullif" | "least" | "greatest" | "nvl2" | "date_bin")
            && call.args.iter().any(|argument| argument.get_type(schema).is_ok_and(|it| it.is_temporal()));
        for argument in &mut call.args {
            if let Expr::Literal(known, _) = argument
                && (known.try_as_str().flatten().is_some_and(|text| has_part_of_a_second(text) || names_a_zone(text))
                    || meets_a_time && is_whole_number(known))
            {
                let own = known.data_type();
                *argument = cast(std::mem::take(argument), own);
                has_changed = true;
            }
        }
    }
    Transformed::new_transformed(expr, has_changed)
}

fn has_part_of_a_second(text: &str) -> bool {
    string_to_time_nanoseconds(text.trim_ascii()).is_ok_and(|nanoseconds| nanoseconds % 1_000_000_000 != 0)
}

/// `test` has been coerced. Its type stays as it is.
pub fn keep_digits(mut test: Expr) -> Result<Transformed<Expr>> {
    let coarse = match &mut test {
        Expr::BinaryExpr(it) if is_comparison(it.op) => refine(vec![&mut it.left, &mut it.right])?,
        Expr::Between(it) => refine(vec![&mut it.expr, &mut it.low, &mut it.high])?,
        Expr::InList(it) => refine([&mut *it.expr].into_iter().chain(&mut it.list).collect())?,
        Expr::Case(Case { expr: Some(value), when_then_expr: arms, .. }) => {
            refine([&mut **value].into_iter().chain(arms.iter_mut().map(|(when, _)| &mut **when)).collect())?
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => refine_with_subquery(expr, subquery)?,
        Expr::ScalarFunction(call) if call.name() == "nullif" && call.args.iter().any(|it| cut_to(it).is_some()) => {
            // The first argument is also the result, so it must fit the result's unit.
            let first = call.args[0].clone();
            let Some(coarse) = refine(call.args.iter_mut().collect())? else { return Ok(Transformed::no(test)) };
            call.args[0] = cast(first, in_nanoseconds(&coarse));
            return Ok(Transformed::yes(cast(test, coarse)));
        }
        _ => None,
    };
    Ok(Transformed::new_transformed(test, coarse.is_some()))
}

/// Puts operands of one type into nanoseconds if one of them is cut, and gives the type that they had.
fn refine(operands: Vec<&mut Expr>) -> Result<Option<DataType>> {
    let Some(coarse) = operands.iter().find_map(|operand| cut_to(operand)).cloned() else { return Ok(None) };
    for operand in operands {
        recast(operand, &in_nanoseconds(&coarse))?;
    }
    Ok(Some(coarse))
}

fn refine_with_subquery(value: &mut Expr, subquery: &mut Subquery) -> Result<Option<DataType>> {
    let is_row = in_subquery_tuple_values(value, &subquery.subquery)?.is_some();
    let values = match value {
        Expr::ScalarFunction(row) if is_row => &mut row.args[..],
        value => std::slice::from_mut(value),
    };
    let (mut items, input) = select_list(&subquery.subquery);
    let mut coarse = None;
    for (value, item) in values.iter_mut().zip(&mut items) {
        coarse = refine(vec![value, item])?.or(coarse);
    }
    if coarse.is_some() {
        subquery.subquery = LogicalPlan::Projection(Projection::try_new(items, input)?).into();
    }
    Ok(coarse)
}

/// The items of a query, and what they are computed from.
pub fn select_list(query: &Arc<LogicalPlan>) -> (Vec<Expr>, Arc<LogicalPlan>) {
    match &**query {
        LogicalPlan::Projection(select) => (select.expr.clone(), select.input.clone()),
        other => (other.schema().columns().into_iter().map(Expr::Column).collect(), query.clone()),
    }
}

/// The type that `operand` is cast to, if that has coarse times. Coercion puts a subquery's cast into its select list.
fn cut_to(operand: &Expr) -> Option<&DataType> {
    match operand {
        Expr::Cast(Cast { field, .. }) => Some(field.data_type()).filter(|it| in_nanoseconds(it) != **it),
        Expr::Alias(alias) => cut_to(&alias.expr),
        Expr::ScalarSubquery(it) if let LogicalPlan::Projection(select) = &*it.subquery => cut_to(&select.expr[0]),
        _ => None,
    }
}

fn recast(operand: &mut Expr, fine: &DataType) -> Result<()> {
    let is_cut = cut_to(operand).is_some();
    match operand {
        Expr::Alias(alias) => recast(&mut alias.expr, fine)?,
        Expr::ScalarSubquery(scalar) => {
            let (mut items, input) = select_list(&scalar.subquery);
            recast(&mut items[0], fine)?;
            scalar.subquery = LogicalPlan::Projection(Projection::try_new(items, input)?).into();
        }
        Expr::Cast(coarse) if is_cut => *operand = cast(std::mem::take(&mut *coarse.expr), fine.clone()),
        _ => *operand = cast(std::mem::take(operand), fine.clone()),
    }
    Ok(())
}

fn in_nanoseconds(data_type: &DataType) -> DataType {
    let Ok(finer) = map_leaves(data_type, &mut |leaf| {
        let is_time = matches!(leaf, DataType::Time32(_) | DataType::Time64(_));
        Ok::<_, Infallible>(if is_time { DataType::Time64(TimeUnit::Nanosecond) } else { leaf.clone() })
    });
    finer
}
