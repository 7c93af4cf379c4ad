//! Adds the row in which an error arose to its message.

use std::{fmt::Write, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, StringArray},
    buffer::BooleanBuffer,
    datatypes::DataType,
};
use baton_expr::EvalError;
use baton_types::{Style, formatter};

use crate::{Column, Selection, column::conform, plain::Attempt};

/// Stands between the cause and the row. The summary of a failure goes by what is before it.
const IN_THE_ROW: &str = ", in the row with ";
/// A longer value is cut to so many bytes.
const LONGEST_VALUE: usize = 60;

/// The `messages`, each with its row's `values`. One that an earlier operator has given a row keeps that.
pub(super) fn quote(messages: &Column, names: &[String], values: &[Column]) -> Result<Column, EvalError> {
    let failed = messages.nulls().map_or(BooleanBuffer::new_set(messages.rows()), |nulls| nulls.inner().clone());
    let selection = Selection::from_mask(&failed);
    let causes = conform(messages.take(&selection).to_arrow()?, &DataType::Utf8)?;
    let values = values.iter().map(|column| column.take(&selection).to_arrow()).collect::<Result<Vec<_>, _>>()?;
    let quoted = with_rows(causes.as_string::<i32>().iter().flatten(), names, &values)?;
    let quoted: ArrayRef = Arc::new(StringArray::from(quoted));
    Ok(Attempt::clean(Column::from_arrow(&quoted)).spread(&failed).values)
}

/// Each of the `causes`, followed by the row of the `values` that has its position.
pub fn with_rows<'a>(
    causes: impl Iterator<Item = &'a str>,
    names: &[String],
    values: &[ArrayRef],
) -> Result<Vec<String>, EvalError> {
    let texts = values.iter().map(|array| formatter(array, Style::Iso)).collect::<Result<Vec<_>, _>>()?;
    let with_row = |(row, cause): (usize, &str)| {
        let mut message = cause.to_owned();
        if cause.contains(IN_THE_ROW) {
            return message;
        }
        for (column, name) in names.iter().enumerate() {
            let text = texts[column].value(row).to_string();
            let (start, rest) = text.split_at(text.floor_char_boundary(LONGEST_VALUE));
            let before = if column == 0 { IN_THE_ROW } else { ", " };
            let quote = if values[column].data_type().is_string() && values[column].is_valid(row) { "'" } else { "" };
            let more = if rest.is_empty() { "" } else { "..." };
            write!(message, "{before}{name} = {quote}{start}{more}{quote}").expect("a string takes any text");
        }
        message
    };
    Ok(causes.enumerate().map(with_row).collect())
}
