//! Casts texts to intervals. Arrow takes a number without a unit for months, where `INTERVAL '3'` has seconds.

use arrow::{
    array::{ArrayRef, AsArray, StringArray},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, IntervalUnit},
    error::ArrowError,
};

use crate::{convert_leaves, partly_cast};

/// Whether a cast between these types makes an interval of some text, also inside a list, a struct or a map.
pub fn is_text_to_interval(from: &DataType, to: &DataType, is_try: bool) -> bool {
    partly_cast(from, to, is_try, reads_an_interval) != *from
}

/// The first step of such a cast: it converts those texts, and leaves the rest of the cast to the caller.
pub fn texts_to_intervals(values: &ArrayRef, to: &DataType, is_try: bool) -> Result<ArrayRef, ArrowError> {
    convert_leaves(values, &partly_cast(values.data_type(), to, is_try, reads_an_interval), &|texts, to| {
        let texts: StringArray = texts.as_string::<i32>().iter().map(|text| text.map(with_unit)).collect();
        cast_with_options(&texts, to, &CastOptions { safe: is_try, ..Default::default() })
    })
}

fn reads_an_interval(from: &DataType, to: &DataType) -> bool {
    matches!((from, to), (DataType::Utf8, DataType::Interval(IntervalUnit::MonthDayNano)))
}

/// Only the last number can lack a unit.
fn with_unit(text: &str) -> String {
    if text.ends_with(|last: char| last.is_ascii_digit()) { format!("{text} seconds") } else { text.to_owned() }
}
