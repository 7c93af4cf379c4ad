//! Splits a `BETWEEN`, an `IN` or a simple `CASE` whose comparisons may go by different clocks.
//!
//! DataFusion gives all their operands one type. In `filed BETWEEN day AND cutoff`, `day` would then be read in the zone of
//! `cutoff`, although it is compared with `filed`.

use std::convert::Infallible;

use arrow::datatypes::DataType;
use baton_types::map_leaves;
use datafusion_common::{DFSchema, Result, tree_node::Transformed};
use datafusion_expr::{Between, Case, Expr, ExprSchemable, expr::InList, utils::disjunction};

/// `test` has not been coerced yet.
pub fn split(test: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let negate = |negated: bool, test: Expr| if negated { !test } else { test };
    Ok(Transformed::yes(match test {
        Expr::Between(Between { expr: value, negated, low, high }) if are_mixed([&*low, &*high], schema) => {
            negate(negated, value.clone().gt_eq(*low).and(value.lt_eq(*high)))
        }
        Expr::InList(InList { expr: value, list, negated }) if are_mixed(&list, schema) => {
            let tests = by_type(list, schema)?.into_iter().map(|items| value.clone().in_list(items, false));
            negate(negated, disjunction(tests).expect("it has items"))
        }
        Expr::Case(Case { expr: Some(value), when_then_expr: arms, else_expr })
            if are_mixed(arms.iter().map(|(when, _)| &**when), schema) =>
        {
            let arms = arms.into_iter().map(|(when, then)| (Box::new(Expr::eq(*value.clone(), *when)), then));
            Expr::Case(Case::new(None, arms.collect(), else_expr))
        }
        other => return Ok(Transformed::no(other)),
    }))
}

/// Whether one has a zone, and another has another type.
fn are_mixed<'a>(items: impl IntoIterator<Item = &'a Expr>, schema: &DFSchema) -> bool {
    let types: Result<Vec<_>> = items.into_iter().map(|item| item.get_type(schema)).collect();
    types.is_ok_and(|types| types.iter().any(has_zone) && types.iter().any(|it| *it != types[0]))
}

fn by_type(items: Vec<Expr>, schema: &DFSchema) -> Result<Vec<Vec<Expr>>> {
    let mut groups: Vec<(DataType, Vec<Expr>)> = vec![];
    for item in items {
        let data_type = item.get_type(schema)?;
        match groups.iter_mut().find(|(known, _)| *known == data_type) {
            Some((_, group)) => group.push(item),
            None => groups.push((data_type, vec![item])),
        }
    }
    Ok(groups.into_iter().map(|(_, group)| group).collect())
}

/// Whether it is a timestamp with a zone, or holds one.
pub fn has_zone(data_type: &DataType) -> bool {
    let mut found = false;
    _ = map_leaves(data_type, &mut |leaf| {
        found |= matches!(leaf, DataType::Timestamp(_, Some(_)));
        Ok::<_, Infallible>(leaf.clone())
    });
    found
}
