//! Makes it an error if a text does not say which time of day it is. Arrow and DataFusion would make one up.

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray},
    compute,
    datatypes::DataType,
};
use baton_expr::EvalError;
use baton_types::{DroppedPart, dropped_part, is_count_of_ticks};
use datafusion_expr::ColumnarValue;

use super::conform;

/// The texts that a cast to a time of day may be given.
pub(super) fn without_numbers(texts: &ArrayRef, is_try: bool) -> Result<ArrayRef, EvalError> {
    let strings = texts.as_string::<i32>();
    if !is_try && let Some(text) = strings.iter().flatten().find(|text| is_count_of_ticks(text)) {
        return Err(EvalError::Invalid(format!("'{text}' is no time of day; `to_time(text, '%H%M')` reads 1430")));
    }
    Ok(compute::nullif(texts, &BooleanArray::from_unary(strings, is_count_of_ticks))?)
}

/// Checks the functions that read a text as a timestamp, by the first of some formats that fits.
pub(super) fn check_formats(name: &str, arguments: &[ColumnarValue], rows: usize) -> Result<(), EvalError> {
    let reads_a_time = name.starts_with("to_timestamp") || name == "to_unixtime";
    if !reads_a_time || arguments.len() < 2 || !arguments[0].data_type().is_string() {
        return Ok(());
    }
    let texts = arguments.iter().map(|argument| conform(argument.to_array(rows)?, &DataType::Utf8));
    let texts = texts.collect::<Result<Vec<_>, EvalError>>()?;
    for (row, text) in texts[0].as_string::<i32>().iter().enumerate() {
        let formats = texts[1..].iter().filter(|it| it.is_valid(row)).map(|it| it.as_string::<i32>().value(row));
        let Some(text) = text else { continue };
        let (found, hint) = match dropped_part(text, formats) {
            Some(DroppedPart::Time) => {
                ("only a part of a time", "a format with a time needs %M, and %H or both %I and %p")
            }
            Some(DroppedPart::Zone) => {
                ("no single instant", "a zone needs a time of day that its clocks neither skip nor repeat")
            }
            None => continue,
        };
        return Err(EvalError::Invalid(format!("`{name}` finds {found} in '{text}'; {hint}")));
    }
    Ok(())
}
