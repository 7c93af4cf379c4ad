//! Makes it an error if a text does not say which year or time of day it is. Arrow and DataFusion would make one up.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, StringArray},
    compute,
    datatypes::{DataType, Date32Type, Int32Type},
};
use baton_expr::EvalError;
use baton_types::{DroppedPart, dropped_part, is_count_of_ticks, missing_day, with_fixed_offset};
use datafusion_expr::ColumnarValue;

use super::{conform, groups::in_groups};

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

/// Makes a text with only a month or a year stand for its first day, as in PostgreSQL. Further arguments are formats.
pub(super) fn add_missing_days(arguments: &mut [ColumnarValue], rows: usize) -> Result<(), EvalError> {
    if arguments.len() < 2 || arguments.iter().any(|argument| argument.data_type() != DataType::Utf8) {
        return Ok(());
    }
    let arrays = arguments.iter().map(|argument| argument.to_array(rows)).collect::<Result<Vec<_>, _>>()?;
    let texts = arrays[0].as_string::<i32>().iter().enumerate();
    let prefixes = Vec::from_iter(texts.map(|(row, text)| missing_day(text?, formats_in(&arrays[1..], row))));
    if prefixes.iter().any(Option::is_some) {
        for (at, array) in arrays.iter().enumerate() {
            let pairs = array.as_string::<i32>().iter().zip(&prefixes);
            let whole = pairs.map(|(own, prefix)| Some([prefix.map_or("", |it| it[at.min(1)]), own?].concat()));
            arguments[at] = ColumnarValue::Array(Arc::new(StringArray::from_iter(whole)));
        }
    }
    Ok(())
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

/// `to_date` with formats, in which `%Y` fits only four digits. DataFusion's `invoke` would read `03/04/24` as in the year 24.
pub(super) fn with_whole_years(
    arguments: Vec<ColumnarValue>,
    rows: usize,
    invoke: impl Fn(Vec<ColumnarValue>, usize) -> Result<ColumnarValue, EvalError>,
) -> Result<ColumnarValue, EvalError> {
    const YEAR_1000: i32 = -354_285;
    let dates = invoke(arguments.clone(), rows)?.into_array(rows)?;
    let days = dates.as_primitive::<Date32Type>();
    if compute::min(days).is_none_or(|first| first >= YEAR_1000) {
        return Ok(dates.into());
    }
    let early_rows = days.iter().enumerate().map(|(row, day)| day.filter(|&day| day < YEAR_1000).map(|_| row));
    in_groups(early_rows.collect(), &arguments, |early_row, arguments, rows| {
        if early_row.is_none() {
            return invoke(arguments, rows);
        }
        let texts = conform(arguments[0].to_array(1)?, &DataType::Utf8)?;
        let text = texts.as_string::<i32>().value(0);
        let read = |format: &ColumnarValue| {
            let date = invoke(vec![arguments[0].clone(), format.clone()], 1).ok()?.into_array(1).ok()?;
            let years = compute::date_part(&date, compute::DatePart::Year).ok()?;
            let year = years.as_primitive::<Int32Type>().iter().next()??;
            (year >= 1000 || text.contains(&format!("{:04}", year.abs()))).then(|| date.into())
        };
        let short = || EvalError::Invalid(format!("`to_date` finds no year of four digits in '{text}'; %y reads two"));
        arguments[1..].iter().find_map(read).ok_or_else(short)
    })
}

fn formats_in(formats: &[ArrayRef], row: usize) -> impl Iterator<Item = &str> + Clone {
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
