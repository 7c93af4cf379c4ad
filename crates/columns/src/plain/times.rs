//! Makes it an error if a text does not say which time of day it is. Arrow and DataFusion would make one up.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, StringArray},
    compute,
    datatypes::DataType,
};
use baton_expr::EvalError;
use baton_types::{DroppedPart, dropped_part, is_count_of_ticks, with_fixed_offset};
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

/// Whether the function reads a text as a timestamp, by the first of some formats that fits if it is given any.
pub(super) fn reads_a_time(name: &str) -> bool {
    name.starts_with("to_timestamp") || name == "to_unixtime"
}

/// Gives the right offset to the texts that name a zone for a time after 2099. Further arguments are formats.
pub(super) fn fix_offsets(arguments: &mut [ColumnarValue], rows: usize) -> Result<(), EvalError> {
    if arguments.iter().any(|argument| argument.data_type() != DataType::Utf8) {
        return Ok(());
    }
    let arrays = arguments.iter().map(|argument| argument.to_array(rows)).collect::<Result<Vec<_>, _>>()?;
    let texts = arrays[0].as_string::<i32>();
    let fixed = |(row, text): (usize, Option<&str>)| with_fixed_offset(text?, formats_in(&arrays[1..], row));
    if texts.iter().enumerate().any(|row| fixed(row).is_some()) {
        let texts = texts.iter().enumerate().map(|row| fixed(row).or(row.1.map(String::from)));
        arguments[0] = ColumnarValue::Array(Arc::new(StringArray::from_iter(texts)));
    }
    Ok(())
}

fn formats_in(formats: &[ArrayRef], row: usize) -> impl Iterator<Item = &str> {
    formats.iter().filter(move |it| it.is_valid(row)).map(move |it| it.as_string::<i32>().value(row))
}

/// Checks that those functions drop no part of a text.
pub(super) fn check_formats(name: &str, arguments: &[ColumnarValue], rows: usize) -> Result<(), EvalError> {
    if !reads_a_time(name) || arguments.len() < 2 || !arguments[0].data_type().is_string() {
        return Ok(());
    }
    let texts = arguments.iter().map(|argument| conform(argument.to_array(rows)?, &DataType::Utf8));
    let texts = texts.collect::<Result<Vec<_>, EvalError>>()?;
    for (row, text) in texts[0].as_string::<i32>().iter().enumerate() {
        let Some(text) = text else { continue };
        let (found, hint) = match dropped_part(text, formats_in(&texts[1..], row)) {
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
