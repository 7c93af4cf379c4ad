//! Values that must get one type: those of a comparison, a `CASE`, a `UNION` or a function such as `coalesce`.

use std::{collections::BTreeMap, sync::Arc};

use arrow::datatypes::DataType;
use datafusion_common::{DFSchema, Result, ScalarValue};
use datafusion_expr::{Expr, ExprSchemable, LogicalPlan, expr::ScalarFunction};

use super::{
    expression::{escape_bytes, typed},
    fractions::{compare_exactly, make_fractions_exact},
    items::Items,
    operand::{Operand, decimal, item_type},
    zones,
};
use crate::{
    algebra::fields::{ByName, in_order_of, misplaced_name},
    query::long_numbers::unpadded,
    sql_error::refusal,
    types::{is_quotient, with_leaves},
};

#[derive(Clone, Copy, PartialEq)]
pub enum Meeting {
    Comparison,
    /// One of them is the result, so neither may a number become a text, nor the text `012` a number.
    Choice,
    /// As a choice, but the result is from the first: `nullif`, `INTERSECT` and `EXCEPT`.
    FromFirst,
}

pub fn meet(values: &mut [&mut Operand], meeting: Meeting, schema: &DFSchema) -> Result<()> {
    match meeting {
        Meeting::Comparison => meet_inside(values, schema)?,
        Meeting::Choice => zones::share(values)?,
        Meeting::FromFirst => zones::follow_first(values),
    }
    order_fields(values);
    if has(values, |it| it.data_type == DataType::Binary) {
        values
            .iter_mut()
            .filter(|it| it.text().is_some())
            .for_each(|text| escape_bytes(text, &DataType::Binary, false));
    }
    let Some(number) = values.iter().map(|it| it.data_type.clone()).find(DataType::is_numeric) else {
        make_fractions_exact(values, schema)?;
        make_decimals_floats(values);
        return Ok(());
    };
    for value in values.iter_mut() {
        if let Some(known) = value.text().and_then(|text| read_number(text.trim(), &number)) {
            **value = Operand::constant(known);
        } else if meeting != Meeting::Comparison && value.data_type.is_string() {
            return Err(refusal(
                "numbers and texts cannot share a CASE, a UNION, a list or a call such as `coalesce`",
                "write NULL for a missing number, or give them one type with CAST(number AS VARCHAR) or CAST(text AS DOUBLE)",
            ));
        }
    }
    make_fractions_exact(values, schema)?;
    make_constants_unsigned(values);
    if meeting == Meeting::Comparison {
        compare_exactly(values, schema)?;
        widen_floats_beside_quotients(values);
    }
    make_decimals_floats(values);
    if meeting == Meeting::Comparison {
        narrow_constants(values);
    }
    Ok(())
}

/// The `FLOAT` that was written as 0.1 is not the `DOUBLE` 0.1.
pub fn narrow_constants(values: &mut [&mut Operand]) {
    let written = |value: &Expr| value.as_literal().cloned().or_else(|| Some(unpadded(value)?.into()));
    let constant = |it: &Operand| match &it.expr {
        Expr::Negative(value) => written(value)?.arithmetic_negate().ok(),
        value => written(value),
    };
    let is_float_or_constant = |it: &&mut Operand| it.data_type == DataType::Float32 || constant(it).is_some();
    if has(values, |it| it.data_type == DataType::Float32) && values.iter().all(is_float_or_constant) {
        for value in values.iter_mut() {
            if let Some(ScalarValue::Float64(Some(wide))) = constant(value)
                && (wide as f32).to_string() == wide.to_string()
            {
                **value = Operand::constant((wide as f32).into());
            }
        }
    }
}

/// Coercion would make a decimal of the float, also in a list.
pub fn make_decimals_floats(values: &mut [&mut Operand]) {
    let floats = values.iter().map(|it| item_type(&it.data_type).clone()).filter(DataType::is_floating);
    if let Some(float) = floats.max_by_key(DataType::primitive_width) {
        for value in values.iter_mut().filter(|it| item_type(&it.data_type).is_decimal()) {
            value.cast(with_leaves(&value.data_type, |_| float.clone()));
        }
    }
}

/// Coercion takes two structs for one type if their types are the same by place, although it pairs their fields by name.
fn order_fields(values: &mut [&mut Operand]) {
    let Some(first) = values.iter().map(|it| it.data_type.clone()).find(DataType::is_nested) else { return };
    if has(values, |it| misplaced_name(&it.data_type, &first, ByName::IfAllMatch).is_some()) {
        values.iter_mut().for_each(|value| value.cast(in_order_of(&value.data_type, &first)));
    }
}

/// Rows and structs that are written out meet field by field, and the items of such lists all meet each other.
fn meet_inside(values: &mut [&mut Operand], schema: &DFSchema) -> Result<()> {
    let written = |value: &&mut Operand| match &value.expr {
        Expr::ScalarFunction(call) if matches!(call.name(), "struct" | "named_struct" | "make_array") => {
            Some(call.clone())
        }
        _ => None,
    };
    let Some(calls) = values.iter().map(written).collect::<Option<Vec<_>>>() else { return Ok(()) };
    let parts = calls.iter().zip(&*values).map(|(call, value)| {
        call.args.iter().map(|part| typed(part.clone(), value.schema.as_deref().unwrap_or(schema))).collect()
    });
    let (mut parts, mut meetings) = (parts.collect::<Result<Vec<Vec<_>>>>()?, BTreeMap::<_, Vec<_>>::new());
    for (call, own) in calls.iter().zip(&mut parts) {
        for (place, part) in places(call, &values[0].data_type).into_iter().zip(own) {
            if let Some(place) = place {
                meetings.entry(place).or_default().push(part);
            }
        }
    }
    meetings.values_mut().try_for_each(|parts| meet(parts, Meeting::Comparison, schema))?;
    for ((value, call), parts) in values.iter_mut().zip(calls).zip(parts) {
        value.data_type = call.func.call(parts.iter().map(Operand::stand_in).collect()).get_type(schema)?;
        value.expr = call.func.call(parts.into_iter().map(|part| part.expr).collect());
    }
    Ok(())
}

/// For each argument but a name, the part of `first` that it is compared with.
fn places(call: &ScalarFunction, first: &DataType) -> Vec<Option<usize>> {
    let count = call.args.len();
    match (call.name(), first) {
        ("named_struct", DataType::Struct(fields)) => {
            let place = |name: &Expr| Some(fields.find(name.as_literal()?.try_as_str()??)?.0);
            let by_name: Option<Vec<_>> = call.args.iter().step_by(2).map(place).collect();
            let places = by_name.unwrap_or_else(|| (0..count / 2).collect());
            places.into_iter().flat_map(|place| [None, Some(place)]).collect()
        }
        ("struct", _) => (0..count).map(Some).collect(),
        _ => vec![Some(0); count],
    }
}

/// The same for one column of some queries, and perhaps a `value` that they are compared with.
pub fn meet_in_queries(
    value: Option<(&mut Operand, &DFSchema)>,
    queries: &mut [Arc<LogicalPlan>],
    column: usize,
    meeting: Meeting,
) -> Result<()> {
    let types = Vec::from_iter(queries.iter().map(|query| query.schema().field(column).data_type()));
    if types.iter().copied().chain(value.as_ref().map(|(it, _)| &it.data_type)).all(|it| it == types[0]) {
        return Ok(());
    }
    let mut items = queries.iter().map(|query| Items::of(query, column)).collect::<Result<Vec<_>>>()?;
    let (value, schema) = value.unzip();
    let mut all = Vec::from_iter(value.into_iter().chain(items.iter_mut().flat_map(|it| &mut it.operands)));
    meet(&mut all, meeting, schema.unwrap_or(&DFSchema::empty()))?;
    items.into_iter().zip(queries).try_for_each(|(items, query)| items.put_into(query))
}

/// To DuckDB a quotient of decimals is a `DOUBLE`, and PostgreSQL makes one of any decimal that meets a `FLOAT`.
pub fn widen_floats_beside_quotients(values: &mut [&mut Operand]) {
    if has(values, |it| is_quotient(&it.data_type)) {
        values.iter_mut().filter(|it| it.data_type == DataType::Float32).for_each(|it| it.cast(DataType::Float64));
    }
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
