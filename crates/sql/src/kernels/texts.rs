//! Casts to and from texts, where Arrow writes or reads another text than PostgreSQL and DuckDB do.

use std::{borrow::Cow, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, StringArray},
    compute::cast,
    datatypes::DataType,
    temporal_conversions::{NANOSECONDS, NANOSECONDS_IN_DAY},
};
use baton_types::cast_to_text;

use super::{
    Kernel,
    times::{intervals, ticks},
};

/// Whether [`to_text`] takes this type.
pub fn has_own_text(data_type: &DataType) -> bool {
    data_type.is_floating() || data_type.is_temporal() && !matches!(data_type, DataType::Date32 | DataType::Date64)
}

/// `CAST(... AS VARCHAR)`.
pub fn to_text() -> Kernel {
    Kernel::new("to_text", Some(DataType::Utf8), |arguments| as_texts(&arguments[0]))
}

/// The same for the leaves of lists, structs or maps that are texts in `wanted`.
pub fn to_text_inside(wanted: &DataType) -> Kernel {
    Kernel::of_leaves("inner_text", wanted, |values, _| as_texts(values))
}

fn as_texts(values: &ArrayRef) -> datafusion_common::Result<ArrayRef> {
    Ok(match values.data_type() {
        DataType::Interval(_) => texts(&intervals(values)?, |it| interval(it.months, it.days.into(), it.nanoseconds)),
        DataType::Duration(_) => {
            let (ticks, tick) = ticks(values)?;
            let day = NANOSECONDS_IN_DAY / tick;
            texts(&ticks, |it| interval(0, it / day, it % day * tick))
        }
        floats if floats.is_floating() => texts(cast(values, &DataType::Utf8)?.as_string::<i32>(), float),
        _ => texts(cast_to_text(values)?.as_string::<i32>(), time),
    })
}

fn texts<T, Text: AsRef<str>>(values: impl IntoIterator<Item = Option<T>>, text: impl Fn(T) -> Text) -> ArrayRef {
    Arc::new(values.into_iter().map(|value| value.map(&text)).collect::<StringArray>())
}

/// An exponent has a sign and two digits, and a number below 0.0001 has one.
fn float(text: &str) -> Cow<'_, str> {
    let small = Some(text).filter(|it| it.trim_start_matches('-').starts_with("0.0000"));
    let small = small.and_then(|it| Some(format!("{:e}", it.parse::<f64>().ok()?)));
    match small.as_deref().unwrap_or(text).split_once('e').map(|(digits, power)| (digits, power.parse::<i32>())) {
        Some((digits, Ok(power))) => format!("{digits}e{power:+03}").into(),
        _ => text.into(),
    }
}

/// From ISO 8601: `2024-02-29T23:59:59.500Z` becomes `2024-02-29 23:59:59.5+00`.
fn time(iso: &str) -> String {
    let (date, time) = iso.split_once('T').unwrap_or(("", iso));
    let (clock, zone) = time.split_at(time.rfind(['Z', '+', '-']).filter(|&at| at > 0).unwrap_or(time.len()));
    let zone = if zone == "Z" { "+00" } else { zone.strip_suffix(":00").unwrap_or(zone) };
    [date, if date.is_empty() { "" } else { " " }, without_last_zeros(clock), zone].concat()
}

fn interval(months: i32, days: i64, nanoseconds: i64) -> String {
    let counts = [((months / 12).into(), "year"), ((months % 12).into(), "month"), (days, "day")];
    let named = |(count, unit): (i64, &str)| format!("{count} {unit}{}", if count.abs() == 1 { "" } else { "s" });
    let mut parts = Vec::from_iter(counts.into_iter().filter(|(count, _)| *count != 0).map(named));
    if nanoseconds != 0 || parts.is_empty() {
        let (seconds, fraction) = ((nanoseconds / NANOSECONDS).abs(), (nanoseconds % NANOSECONDS).abs());
        let sign = if nanoseconds < 0 { "-" } else { "" };
        let clock = format!("{sign}{:02}:{:02}:{:02}.{fraction:09}", seconds / 3600, seconds / 60 % 60, seconds % 60);
        parts.push(without_last_zeros(&clock).into());
    }
    parts.join(" ")
}

fn without_last_zeros(clock: &str) -> &str {
    if clock.contains('.') { clock.trim_end_matches('0').trim_end_matches('.') } else { clock }
}
