//! Casts to and from texts, where Arrow writes or reads another text than PostgreSQL and DuckDB do.

use std::{borrow::Cow, collections::HashMap, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, LargeStringArray, StringArray},
    compute::cast,
    datatypes::DataType,
    temporal_conversions::{NANOSECONDS, NANOSECONDS_IN_DAY},
};
use baton_types::{cast_to_text, in_plan, unpadded};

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

/// Texts with spaces after them, up to so many characters. Unlike `rpad`, it cuts none.
pub fn padded(width: u32) -> Kernel {
    Kernel::new(format!("padded[{width}]"), Some(DataType::Utf8), move |arguments| {
        let pad = |text: &str| text.to_owned() + &" ".repeat((width as usize).saturating_sub(text.chars().count()));
        let texts = cast(&arguments[0], &DataType::Utf8View)?;
        Ok(cast(&LargeStringArray::from_iter(texts.as_string_view().iter().map(|it| it.map(pad))), &DataType::Utf8)?)
    })
}

/// The name of [`as_char`].
pub const AS_CHAR: &str = "as_char";

/// Makes a `char` of a text, or of each item of a list.
pub fn as_char() -> Kernel {
    Kernel::new(AS_CHAR, None, |arguments| Ok(unpadded(&cast(&arguments[0], &in_plan(arguments[0].data_type()))?)))
}

/// Makes a `text` of a constant or a `char`. That changes only how it is compared.
pub fn as_plain_text() -> Kernel {
    Kernel::new("as_text", None, |arguments| Ok(arguments[0].clone()))
}

/// For a `char` of this `width`, the one of a model's `labels` that equals it, or else NULL. `feature` must identify those.
pub fn as_label(feature: &str, labels: &[String], width: Option<u32>) -> Kernel {
    // Of several the last counts: the one that the database would give, or else the shortest.
    let mut labels = labels.to_vec();
    labels.sort_by_key(|label| (Some(label.chars().count() as u32) == width, std::cmp::Reverse(label.len())));
    let known: HashMap<_, _> = labels.into_iter().map(|it| (it.trim_end_matches(' ').to_owned(), it)).collect();
    Kernel::new(format!("as_label[{feature} {width:?}]"), Some(DataType::Utf8), move |arguments| {
        let texts = cast(&arguments[0], &DataType::Utf8View)?;
        let labels = LargeStringArray::from_iter(texts.as_string_view().iter().map(|text| known.get(text?)));
        Ok(cast(&labels, &DataType::Utf8)?)
    })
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
