//! The functions that take a format, which DataFusion would ignore for a number, for a duration, or if it has no `%`.

use arrow::datatypes::DataType;
use baton_plan::Expr;

use super::Result;
use crate::{
    algebra::expr::{cast, constant_of},
    kernels::{as_strftime, strftime_formats},
    sql_error::SqlError,
    types::type_name,
};

/// Makes the formats count that the function `name` is given.
pub(super) fn apply_formats(name: &str, arguments: &mut [Expr]) -> Result<()> {
    let is_read = name.starts_with("to_timestamp") || matches!(name, "to_date" | "to_time" | "to_unixtime");
    let [value, formats @ ..] = arguments else { return Ok(()) };
    if formats.is_empty() || !is_read && name != "to_char" {
        return Ok(());
    }
    match &value.data_type {
        DataType::Duration(_) if !is_read => {
            if matches!(constant_text(&formats[0]), Some("pretty" | "ISO8601")) {
                return Ok(());
            }
            let cause = "the format of a duration is 'pretty' or 'ISO8601'";
            return Err(SqlError::new(cause, "write CAST(duration AS VARCHAR), or use `date_part`").near(name));
        }
        whole if is_read && (whole.is_integer() || matches!(whole, DataType::Decimal128(_, 0))) => {
            *value = cast(value.clone(), &DataType::Utf8);
        }
        number if is_read && number.is_numeric() => {
            let cause = format!("`{name}` reads a text by its format, and not a {}", type_name(number));
            return Err(SqlError::new(cause, "cast the number to BIGINT or to VARCHAR first").near(name));
        }
        _ => {}
    }
    for format in formats.iter_mut().filter(|format| format.data_type == DataType::Utf8) {
        if let Some(Err(message)) = constant_text(format).map(|it| as_strftime(it, is_read)) {
            let (cause, hint) = message.rsplit_once("; ").unwrap_or((&message, ""));
            return Err(SqlError::new(cause, hint).near(name));
        }
        *format = strftime_formats(is_read).apply(vec![format.clone()]);
    }
    Ok(())
}

pub(super) fn constant_text(value: &Expr) -> Option<&str> {
    constant_of(value)?.try_as_str()?
}
