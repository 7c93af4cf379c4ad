//! Tries a function call at submission.
//!
//! Many of DataFusion's functions check their arguments only when they are called: that a unit is constant and known,
//! that a regular expression compiles, that a type is one they handle.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use arrow::{
    array::new_null_array,
    datatypes::{DataType, Field},
};
use baton_plan::Expr;
use datafusion_common::ScalarValue;
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, TypeSignature};

use super::Result;
use crate::{
    algebra::expr::{columns_of, constant_of},
    query::options,
    sql_error::SqlError,
};

/// Refuses a call that fails whatever the rows are.
pub fn try_call(function: &ScalarUDF, arguments: &[Expr], data_type: &DataType) -> Result<()> {
    let error_with =
        |known: &dyn Fn(&Expr) -> Option<ScalarValue>| error_without_rows(function, arguments, data_type, known);
    // `to_date` and its kin are declared to take any types. They need no constants, so their types can be tried alone.
    let takes_any =
        function.name().starts_with("to_") && function.signature().type_signature == TypeSignature::VariadicAny;
    // Only the formats of `to_time` must be constants, so each is tried as an empty one.
    let format = |it: &Expr| {
        let is_format = function.name() == "to_time" && it.data_type.is_string() && !std::ptr::eq(it, &arguments[0]);
        is_format.then(|| ScalarValue::from(""))
    };
    let of_types = takes_any.then(|| error_with(&format)).flatten();
    // A unit that is not known fails for any time, so a constant one is tried like a column.
    let unit = |it: &Expr| known_value(it).filter(|_| std::ptr::eq(it, &arguments[0]));
    let has_unit = matches!(function.name(), "date_part" | "date_trunc")
        && arguments.first().and_then(unit).is_some_and(|it| !it.is_null());
    let of_types = of_types.or_else(|| has_unit.then(|| error_with(&unit))?);
    let of_values = || {
        // A call of constants has a value, which may be an error.
        arguments.iter().any(|it| is_column(it) || constant_of(it).is_none()).then_some(())?;
        let cause = error_with(&known_value)?;
        // An unknown value is not to blame if the call fails in the same way for a column and for a constant in its place.
        let made_up = |it: &Expr| {
            if is_column(it) { None } else { known_value(it).or_else(|| ScalarValue::new_default(&it.data_type).ok()) }
        };
        (error_with(&made_up)? == cause).then_some(cause)
    };
    let cause = of_types.or_else(|| cannot_search(function.name(), arguments)).or_else(of_values);
    let cause = cause.or_else(|| has_other_key(function.name(), arguments));
    let (Some(cause), name) = (cause, function.name()) else { return Ok(()) };
    if baton_scalars::Scalar::of(function).is_some() {
        let (cause, hint) = cause.split_once("; ").unwrap_or((&cause, "docs/functions.md describes it"));
        return Err(SqlError::new(cause, hint).near(name));
    }
    let cause = format!("`{name}` cannot take these arguments: {cause}");
    Err(SqlError::new(cause, "check them against DataFusion's description of the function").near(name))
}

/// `m[k]` fails for a number of another type than the map's keys, but no trial is given a large number.
fn has_other_key(name: &str, arguments: &[Expr]) -> Option<String> {
    let ("get_field", [map, key, ..]) = (name, arguments) else { return None };
    let DataType::Map(entries, _) = &map.data_type else { return None };
    let DataType::Struct(pair) = entries.data_type() else { return None };
    (key.data_type.is_numeric() && key.data_type != *pair[0].data_type())
        .then(|| "the key has another type than the map's keys; `map_extract` takes it".into())
}

/// These functions fail only once they have an item to compare, which no trial gives them.
fn cannot_search(name: &str, arguments: &[Expr]) -> Option<String> {
    let searches = ["array_position", "array_remove", "array_replace"].iter().any(|start| name.starts_with(start));
    (searches && matches!(arguments.get(1)?.data_type, DataType::Struct(_) | DataType::Map(..)))
        .then(|| "it cannot look for a struct or a map".into())
}

/// No function needs a list, a struct or a map to be constant, so those are always tried as columns.
fn is_column(argument: &Expr) -> bool {
    argument.data_type.is_nested() || !columns_of(argument).is_empty()
}

/// The value of a constant that can be tried. Anything else that is no column, such as `$iteration`, reaches the function
/// as one unknown value. A large number counts as such: it might be a length, for which the function would set memory aside.
fn known_value(argument: &Expr) -> Option<ScalarValue> {
    constant_of(argument)
        .filter(|known| !is_column(argument) && !matches!(known, ScalarValue::Int64(Some(1_000_000..))))
        .cloned()
}

/// Why a call fails, if it does both on no row and on one of NULLs. `known` gives the arguments that are constants.
fn error_without_rows(
    function: &ScalarUDF,
    arguments: &[Expr],
    data_type: &DataType,
    known: &dyn Fn(&Expr) -> Option<ScalarValue>,
) -> Option<String> {
    let field = |data_type: &DataType| Arc::new(Field::new("value", data_type.clone(), true));
    let error_on = |rows| {
        let value = |argument: &Expr| match known(argument) {
            Some(known) => ColumnarValue::Scalar(known),
            None => ColumnarValue::Array(new_null_array(&argument.data_type, rows)),
        };
        let call = ScalarFunctionArgs {
            args: arguments.iter().map(value).collect(),
            arg_fields: arguments.iter().map(|argument| field(&argument.data_type)).collect(),
            number_rows: rows,
            return_field: field(data_type),
            config_options: options(),
        };
        catch_unwind(AssertUnwindSafe(|| function.invoke_with_args(call))).ok()?.err()
    };
    // Baton's own functions check their constants when they are given no row.
    let error = error_on(0)?;
    if baton_scalars::Scalar::of(function).is_some() { Some(error) } else { error_on(1) }
        .map(|error| SqlError::from(error).cause)
}
