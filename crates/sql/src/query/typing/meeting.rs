//! Values that must get one type: those of a comparison, a `CASE`, a `UNION` or a function such as `coalesce`.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::DataType;
use datafusion_common::{DFSchema, Result, ScalarValue};
use datafusion_expr::{Expr, ExprSchemable, LogicalPlan, Projection};

use super::{
    expression::{as_decimal, is_constant, typed},
    operand::{Operand, Origin, decimal},
};
use crate::{query::texts_for_times::select_list, sql_error::refusal};

#[derive(Clone, Copy, PartialEq)]
pub enum Meeting {
    Comparison,
    /// One of them is the result, so neither may a number become a text, nor the text `012` a number.
    Choice,
}

pub fn meet(values: &mut [&mut Operand], meeting: Meeting, schema: &DFSchema) -> Result<()> {
    if meeting == Meeting::Comparison {
        meet_inside(values, schema)?;
    }
    let Some(number) = values.iter().map(|it| it.data_type.clone()).find(DataType::is_numeric) else { return Ok(()) };
    for value in values.iter_mut() {
        if let Some(known) = value.text().and_then(|text| read_number(text.trim(), &number)) {
            **value = Operand::constant(known);
        } else if meeting == Meeting::Choice && value.data_type.is_string() {
            return Err(refusal(
                "numbers and texts cannot share a CASE, a UNION, a list or a call such as `coalesce`",
                "write NULL for a missing number, or give them one type with CAST(number AS VARCHAR) or CAST(text AS DOUBLE)",
            ));
        }
    }
    make_fractions_exact(values, schema)?;
    make_constants_unsigned(values);
    let floats = values.iter().map(|it| it.data_type.clone()).filter(DataType::is_floating);
    if let Some(float) = floats.max_by_key(DataType::primitive_width) {
        values.iter_mut().filter(|it| it.data_type.is_decimal()).for_each(|it| it.cast(float.clone()));
    }
    // The `FLOAT` that was written as 0.1 is not the `DOUBLE` 0.1.
    let is_float_or_constant = |it: &&mut Operand| it.data_type == DataType::Float32 || it.expr.as_literal().is_some();
    if meeting == Meeting::Comparison
        && has(values, |it| it.data_type == DataType::Float32)
        && values.iter().all(is_float_or_constant)
    {
        for value in values.iter_mut() {
            if let Some(&ScalarValue::Float64(Some(wide))) = value.expr.as_literal()
                && (wide as f32).to_string() == wide.to_string()
            {
                **value = Operand::constant((wide as f32).into());
            }
        }
    }
    Ok(())
}

/// Rows that are written out meet field by field, and the items of such lists all meet each other.
fn meet_inside(values: &mut [&mut Operand], schema: &DFSchema) -> Result<()> {
    let written = |value: &&mut Operand| match &value.expr {
        Expr::ScalarFunction(call) if matches!(call.name(), "struct" | "make_array") => Some(call.clone()),
        _ => None,
    };
    let Some(calls) = values.iter().map(written).collect::<Option<Vec<_>>>() else { return Ok(()) };
    let parts = calls.iter().map(|call| call.args.iter().map(|part| typed(part.clone(), schema)).collect());
    let (mut parts, mut meetings) = (parts.collect::<Result<Vec<Vec<_>>>>()?, BTreeMap::<_, Vec<_>>::new());
    for (place, part) in parts.iter_mut().flat_map(|own| own.iter_mut().enumerate()) {
        meetings.entry((calls[0].name() == "struct").then_some(place)).or_default().push(part);
    }
    meetings.values_mut().try_for_each(|parts| meet(parts, Meeting::Comparison, schema))?;
    for ((value, call), parts) in values.iter_mut().zip(calls).zip(parts) {
        value.data_type = call.func.call(parts.iter().map(Operand::stand_in).collect()).get_type(schema)?;
        value.expr = call.func.call(parts.into_iter().map(|part| part.expr).collect());
    }
    Ok(())
}

/// The same for one column of some queries, and perhaps a `value` that they are compared with.
pub fn meet_in_queries(
    value: Option<(&mut Operand, &DFSchema)>,
    queries: &mut [Arc<LogicalPlan>],
    column: usize,
    meeting: Meeting,
) -> Result<()> {
    let types = Vec::from_iter(queries.iter().map(|query| query.schema().field(column).data_type().clone()));
    if types.iter().chain(value.as_ref().map(|(it, _)| &it.data_type)).all(|it| *it == types[0]) {
        return Ok(());
    }
    let lists = Vec::from_iter(queries.iter().map(select_list));
    let item = |items: &[Expr]| items[column].clone().unalias_nested().data;
    let operand = |item: Expr, data_type: DataType| match data_type.is_floating() && is_constant(&item) {
        true => typed(item, &DFSchema::empty()),
        false => Ok(Operand::new(item, data_type)),
    };
    let operands = lists.iter().zip(types).map(|((items, _), data_type)| operand(item(items), data_type));
    let mut operands = operands.collect::<Result<Vec<_>>>()?;
    let (value, schema) = value.unzip();
    let mut all = Vec::from_iter(value.into_iter().chain(&mut operands));
    meet(&mut all, meeting, schema.unwrap_or(&DFSchema::empty()))?;
    for ((query, (mut items, input)), operand) in queries.iter_mut().zip(lists).zip(operands) {
        if operand.expr != item(&items) {
            let (table, field) = query.schema().qualified_field(column);
            items[column] = operand.expr.alias_qualified(table.cloned(), field.name());
            *query = LogicalPlan::Projection(Projection::try_new(items, input)?).into();
        }
    }
    Ok(())
}

/// Makes `0.5` a decimal where it meets one, unless a real float is there too.
pub fn make_fractions_exact(values: &mut [&mut Operand], schema: &DFSchema) -> Result<()> {
    if has(values, |it| it.data_type.is_decimal() && it.origin != Origin::Integers)
        && !has(values, |it| it.data_type.is_floating() && it.origin != Origin::Fractions)
    {
        for value in values.iter_mut().filter(|it| it.origin == Origin::Fractions) {
            **value = as_decimal(std::mem::take(&mut value.expr), schema)?;
        }
    }
    Ok(())
}

/// Gives `10` the type of a `BIGINT UNSIGNED` that it meets. Coercion would make decimals of both.
pub fn make_constants_unsigned(values: &mut [&mut Operand]) {
    if has(values, |it| it.data_type == DataType::UInt64) {
        for value in values {
            if let Some(&ScalarValue::Int64(Some(number @ 0..))) = value.expr.as_literal() {
                **value = Operand::constant(number.unsigned_abs().into());
            }
        }
    }
}

fn has(values: &[&mut Operand], is_it: impl Fn(&Operand) -> bool) -> bool {
    values.iter().any(|value| is_it(value))
}

/// The number in a text, with all its digits, where it meets a number of the type `beside`.
fn read_number(text: &str, beside: &DataType) -> Option<ScalarValue> {
    if let Ok(whole) = text.parse::<i64>() {
        return Some(ScalarValue::from(whole).cast_to(beside).unwrap_or(whole.into()));
    }
    let unsigned = text.parse::<u64>().ok().map(ScalarValue::from);
    let exact = unsigned.or_else(|| decimal(text).filter(|_| beside.is_decimal()));
    exact.or_else(|| Some(text.parse::<f64>().ok()?.into()))
}
