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
    // `to_date` and its kin are declared to take any types. They need no constants, so their types can be tried alone.
    if function.name().starts_with("to_") && function.signature().type_signature == TypeSignature::VariadicAny {
        try_without_values(function, arguments, data_type, |_| None)?;
    }
    // No function needs a list, a struct or a map to be constant, so those are always tried as columns.
    let is_column = |argument: &Expr| argument.data_type.is_nested() || !columns_of(argument).is_empty();
    // Anything else that names no column reaches the function as one value, which only the run knows.
    let is_unknown = |argument: &Expr| !is_column(argument) && constant_of(argument).is_none();
    if !arguments.iter().any(is_column) || arguments.iter().any(is_unknown) {
        return Ok(());
    }
    // It might be a length, for which the function would set memory aside.
    if arguments.iter().filter_map(constant_of).any(|known| matches!(known, ScalarValue::Int64(Some(1_000_000..)))) {
        return Ok(());
    }
    try_without_values(function, arguments, data_type, |argument| {
        constant_of(argument).filter(|_| !argument.data_type.is_nested())
    })
}

/// Refuses a call that fails both on no row and on one of NULLs. `known` gives the arguments that are constants.
fn try_without_values(
    function: &ScalarUDF,
    arguments: &[Expr],
    data_type: &DataType,
    known: fn(&Expr) -> Option<&ScalarValue>,
) -> Result<()> {
    let field = |data_type: &DataType| Arc::new(Field::new("value", data_type.clone(), true));
    let error_on = |rows| {
        let value = |argument: &Expr| match known(argument) {
            Some(known) => ColumnarValue::Scalar(known.clone()),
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
    let Some(error) = error_on(0).and_then(|_| error_on(1)) else { return Ok(()) };
    let name = function.name();
    let cause = format!("`{name}` cannot take these arguments: {}", SqlError::from(error).cause);
    Err(SqlError::new(cause, "check them against DataFusion's description of the function").near(name))
}
