//! Casts texts to intervals. Arrow takes a number without a unit for months, where `INTERVAL '3'` has seconds. And it
//! cuts a fraction of a year or a month off, and makes hours of a week's.

use arrow::{
    array::{ArrayRef, AsArray, StringArray},
    compute::{CastOptions, cast_with_options, kernels::cast_utils::parse_interval_month_day_nano},
    datatypes::{DataType, IntervalMonthDayNano, IntervalUnit},
    error::ArrowError,
    temporal_conversions::MICROSECONDS_IN_DAY,
};

use crate::{convert_leaves, partly_cast};

/// Whether a cast between these types makes an interval of some text, also inside a list, a struct or a map.
pub fn is_text_to_interval(from: &DataType, to: &DataType, is_try: bool) -> bool {
    partly_cast(from, to, is_try, reads_an_interval) != *from
}

/// The first step of such a cast: it converts those texts, and leaves the rest of the cast to the caller.
pub fn texts_to_intervals(values: &ArrayRef, to: &DataType, is_try: bool) -> Result<ArrayRef, ArrowError> {
    convert_leaves(values, &partly_cast(values.data_type(), to, is_try, reads_an_interval), &|texts, to| {
        let texts: StringArray = texts.as_string::<i32>().iter().map(|text| text.map(for_arrow)).collect();
        cast_with_options(&texts, to, &CastOptions { safe: is_try, ..Default::default() })
    })
}

fn reads_an_interval(from: &DataType, to: &DataType) -> bool {
    matches!((from, to), (DataType::Utf8, DataType::Interval(IntervalUnit::MonthDayNano)))
}

fn for_arrow(text: &str) -> String {
    Some(text).filter(|text| text.contains('.')).and_then(read_interval).map_or_else(|| with_unit(text), interval_text)
}

/// The interval that PostgreSQL and DuckDB take a text for.
pub fn read_interval(text: &str) -> Option<IntervalMonthDayNano> {
    let (text, parse) = (with_unit(text), |text: &str| parse_interval_month_day_nano(text).ok());
    parse(&text)?;
    let (mut words, mut sum) = (text.split_whitespace(), IntervalMonthDayNano::ZERO);
    while let Some(word) = words.next() {
        let (amount, unit) = match word.find(char::is_alphabetic) {
            Some(at) => word.split_at(at),
            None => (word, words.next()?),
        };
        let (one, count) = (parse(&format!("1 {unit}"))?, amount.parse::<f64>().ok()?);
        let mut part = parse(&format!("{amount} {unit}"))?;
        if one.months > 1 {
            part.months = (count * f64::from(one.months)).round_ties_even() as i32;
        } else if let days @ 2.. = one.months * 30 + one.days {
            let rest = (count.fract() * f64::from(days) * MICROSECONDS_IN_DAY as f64).round() as i64;
            part.days = (count as i64 * i64::from(one.days) + rest / MICROSECONDS_IN_DAY).try_into().ok()?;
            part.nanoseconds = rest % MICROSECONDS_IN_DAY * 1000;
        }
        sum = sum.checked_add(part)?;
    }
    Some(sum)
}

/// A text that Arrow takes for just this interval.
pub fn interval_text(interval: IntervalMonthDayNano) -> String {
    format!("{} months {} days {} nanoseconds", interval.months, interval.days, interval.nanoseconds)
}

/// Only the last number can lack a unit.
fn with_unit(text: &str) -> String {
    if text.ends_with(|last: char| last.is_ascii_digit()) { format!("{text} seconds") } else { text.to_owned() }
}
