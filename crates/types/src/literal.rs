//! Reads a text as a value, exactly: it is the inverse of how rows are shown, and rounds nothing but floats.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray, StringArray},
    compute::{CastOptions, cast_with_options},
    datatypes::{DataType, Float64Type, TimeUnit},
};

use crate::{is_count_of_ticks, temporal::shown_as, time_texts::DATE_BYTES};

/// An array of that one value, or `None` if the type has no such value.
pub fn parse_literal(text: &str, data_type: &DataType) -> Option<ArrayRef> {
    if data_type.is_temporal()
        && let Some(value) = shown_as(text, data_type)
    {
        return Some(value);
    }
    let texts = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
    let source = match data_type {
        DataType::Binary | DataType::FixedSizeBinary(_) => Arc::new(BinaryArray::from_iter_values([from_hex(text)?])),
        DataType::Decimal32(_, scale)
        | DataType::Decimal64(_, scale)
        | DataType::Decimal128(_, scale)
        | DataType::Decimal256(_, scale) => texts(&plain_decimal(text, *scale)?),
        DataType::Date32 | DataType::Date64 if text.trim().contains(['T', 't', ' ']) => return None,
        DataType::Timestamp(unit, _) | DataType::Time32(unit) | DataType::Time64(unit) if is_finer(text, unit) => {
            return None;
        }
        DataType::Time32(_) | DataType::Time64(_) if is_count_of_ticks(text) => return None,
        DataType::Duration(_) => return None,
        _ => texts(text),
    };
    let cast =
        |from: &ArrayRef, to| cast_with_options(from, to, &CastOptions { safe: false, ..Default::default() }).ok();
    let value = cast(&source, data_type)?;
    let is_kept = match data_type {
        // Arrow would move the clock to UTC.
        DataType::Timestamp(_, None) => *cast(&texts(without_zone(text)), data_type)? == *value,
        float if float.is_floating() => {
            is_in_range(text, cast(&value, &DataType::Float64)?.as_primitive::<Float64Type>().value(0))
        }
        _ => true,
    };
    is_kept.then_some(value)
}

fn without_zone(timestamp: &str) -> &str {
    let zone = timestamp.char_indices().skip(DATE_BYTES).find(|(_, it)| !matches!(it, '0'..='9' | ':' | '.'));
    zone.map_or(timestamp, |(at, _)| &timestamp[..at])
}

/// Whether a number has become neither an infinity nor a zero that it was not.
fn is_in_range(text: &str, float: f64) -> bool {
    let is_nonzero = text.chars().take_while(|it| !matches!(it, 'e' | 'E')).any(|it| matches!(it, '1'..='9'));
    !is_nonzero || (float.is_finite() && float != 0.0)
}

fn from_hex(text: &str) -> Option<Vec<u8>> {
    let digit = |byte: &u8| char::from(*byte).to_digit(16);
    text.as_bytes().chunks(2).map(|pair| Some((digit(&pair[0])? * 16 + digit(pair.get(1)?)?) as u8)).collect()
}

/// The number without an exponent, unless it has more than `scale` decimals that are not 0.
fn plain_decimal(text: &str, scale: i8) -> Option<String> {
    let (number, exponent) = text.trim().split_once(['e', 'E']).unwrap_or((text.trim(), "0"));
    let (sign, number) = number.strip_prefix('-').map_or(("", number.trim_start_matches('+')), |rest| ("-", rest));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let digits = [whole, fraction].concat();
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let padding = "0".repeat(128);
    let point = (padding.len() + whole.len()).checked_add_signed(exponent.parse::<i8>().ok()?.into())?;
    let padded = [padding.as_str(), &digits, &padding].concat();
    let (whole, fraction) = (padded[..point].trim_start_matches('0'), padded[point..].trim_end_matches('0'));
    (fraction.len() <= scale.max(0) as usize).then(|| format!("{sign}0{whole}.{fraction}0"))
}

/// Whether the text has a fraction of a second that the unit cannot hold.
fn is_finer(text: &str, unit: &TimeUnit) -> bool {
    let decimals = match unit {
        TimeUnit::Second => 0,
        TimeUnit::Millisecond => 3,
        TimeUnit::Microsecond => 6,
        TimeUnit::Nanosecond => 9,
    };
    let fraction = text.split_once('.').map_or("", |(_, fraction)| fraction);
    fraction.bytes().take_while(u8::is_ascii_digit).skip(decimals).any(|digit| digit != b'0')
}
